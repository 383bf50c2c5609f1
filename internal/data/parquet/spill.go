package parquet

// A Reader that goes on in slabs reads each band of columns once, and writes it again as a bare file with a row group for each slab.
// A slab then takes one request for each band. See journal/wide-row-groups.md.

import (
	"io"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/store"
)

// A Spill takes bytes that a Reader has no room for.
type Spill interface {
	io.Writer
	// Codec says how they should be compressed.
	Codec() Codec
	// Commit returns a store whose one object has what was written. Discard is called in any case.
	Commit() (store.Store, error)
	Discard()
}

// spilledSlabs are spilled at once, at most. No row is given meanwhile, and the next spill fetches the open pages again.
const spilledSlabs = 64

// spilled has the rows of all columns, up to end.
type spilled struct {
	end   int64
	bands []spilledBand // those of one column are in the order of their rows
	// ahead are fetching the bands of the slab that should be next, which is the rows from to to.
	ahead    []*Reader
	from, to int64
}

// A spilledBand has a file of its own columns and rows.
type spilledBand struct {
	band
	file *File
	own  []int // its leaves there
}

// countedSpill knows where the next band begins.
type countedSpill struct {
	Spill
	written int64
}

func (s *countedSpill) Write(p []byte) (int, error) {
	n, err := s.Spill.Write(p)
	if s.written += int64(n); err != nil {
		return n, fetchError{err}
	}
	return n, nil
}

// spill writes the rows of a row group from the next one up to end.
func (r *Reader) spill(g *Group, end int64) error {
	s, out := &r.slab.spilled, &countedSpill{Spill: r.options.Spill(r.fetcher.ctx)}
	defer out.Discard()
	s.closeAhead()
	*s = spilled{}
	if err := r.readBands(r.bands(g, r.row, end), func(b band, in *Reader) error { return r.spillBand(b, in, out) }); err != nil {
		return err
	}
	source, err := out.Commit()
	if err != nil {
		return fetchError{err}
	}
	for _, b := range s.bands {
		b.file.store = source
	}
	s.end = end
	return nil
}

// spillBand keeps the rows that it has read before an error.
func (r *Reader) spillBand(b band, in *Reader, out *countedSpill) error {
	const heldPerGroup = 4 // A writer holds so many times its row group.
	s, file, start := r.slab, &File{Schema: new(columnar.Schema)}, out.written
	own := make([]int, len(b.leaves))
	for i, leaf := range b.leaves {
		own[i], file.Schema.Leaves = i, append(file.Schema.Leaves, r.fetcher.file.Schema.Leaves[leaf])
	}
	w, err := NewBareWriter(out, file.Schema, WriteOptions{Codec: out.Codec(), GroupBytes: max(r.slabRoom()/heldPerGroup, 1)})
	if err != nil {
		return err
	}
	groups := w.NewRowGroupWriter()
	endOfSlab := func() bool { // It ends the next step there at the latest.
		rest := s.size - int(in.row-r.row)%s.size
		in.options.BatchRows = min(rest, r.options.BatchRows)
		return rest == s.size
	}
	endOfSlab()
	stopped := s.eachStep(in, func(step *columnar.Batch) error {
		if err := groups.Write(step); err != nil || !endOfSlab() {
			return err
		}
		return groups.Flush()
	})
	if err := groups.Close(); err != nil {
		return err
	}
	index := mem.Cursor{Rest: w.Index()}
	file.addBareGroups(&index, format.CompressionCodec(index.Number()), start)
	b.to = b.from + file.Rows
	s.spilled.bands = append(s.spilled.bands, spilledBand{b, file, own})
	return stopped
}

// readSpilled has do read each band of the spilled rows from the next one up to some row. It then begins to fetch as many more.
func (r *Reader) readSpilled(to int64, do func(band, *Reader) error) error {
	s := &r.slab.spilled
	if s.from != r.row || s.to != to {
		r.openSpilled(r.row, to)
	}
	for i, in := range s.ahead {
		if in == nil {
			continue
		}
		err := do(s.bands[i].band, in)
		if in.Close(); err != nil {
			s.closeAhead()
			return err
		}
	}
	r.openSpilled(to, min(to+int64(r.slab.size), s.end))
	return nil
}

func (r *Reader) openSpilled(from, to int64) {
	s, o := &r.slab.spilled, r.bandOptions()
	s.closeAhead()
	s.from, s.to, s.ahead = from, to, make([]*Reader, len(s.bands))
	all := 0
	for _, b := range s.bands {
		all += b.bytesOf(from, to)
	}
	for i, b := range s.bands {
		if bytes := b.bytesOf(from, to); bytes > 0 {
			// The pages are our own, and small. The windows share the room that the file's had.
			o.audited, o.PageBytes, o.Near, o.Window = nil, 0, false, max(int(float64(bytes)*min(float64(r.slabRoom()/2)/float64(all), 1)), 1)
			s.ahead[i] = b.file.read(r.fetcher.ctx, max(from, b.from)-b.from, min(to, b.to)-b.from, b.own, o)
		}
	}
}

// bytesOf returns those of the row groups that have some of the rows from to to.
func (b *spilledBand) bytesOf(from, to int64) int {
	if from, to = max(from, b.from), min(to, b.to); from >= to {
		return 0
	}
	f := b.file
	return int(f.Groups[f.groupOf(to-1-b.from)].End - f.Groups[f.groupOf(from-b.from)].Offset)
}

func (s *spilled) closeAhead() {
	for _, in := range s.ahead {
		if in != nil {
			in.Close()
		}
	}
	s.ahead, s.from, s.to = nil, 0, 0
}
