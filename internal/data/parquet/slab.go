package parquet

import (
	"errors"
	"math"
	"sort"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// slab is how a Reader goes on when a dictionary and a page of every column are more than it may hold. It decodes as many
// rows as fit, one band of columns after another. Each slab would fetch those pages again, so the rows of many slabs are
// first spilled, if there is a place for that. Where batches end depends on neither the bands nor the spill.
type slab struct {
	rows, step columnar.Batch
	next       int
	size       int  // rows to try for
	exceeds    bool // see ReadOptions.Exceeding
	spilled    spilled
}

var errSlabFull = errors.New("the slab is full")

func (r *Reader) fillFromSlab(b *columnar.Batch) error {
	s := r.slab
	for s.next == s.rows.Rows() {
		err := r.loadSlab(b)
		if errors.Is(err, errSlabFull) {
			s.rows, s.size = columnar.Batch{}, max(s.size/2, 1)
		} else if err != nil {
			return err
		}
	}
	end, size := fit(s.rows.RangeSize, s.next, min(s.rows.Rows(), s.next+r.options.BatchRows), r.options.BatchBytes)
	b.Append(&s.rows, s.next, end)
	r.row, s.next = r.row+int64(end-s.next), end
	return r.checkRows(b, size)
}

// slabRoom is the most that a slab holds. The other half of the room is for a band's pages.
func (r *Reader) slabRoom() int { return r.options.room(len(r.fetcher.leaves)) / 2 }

func (r *Reader) loadSlab(like *columnar.Batch) error {
	s, f, room := r.slab, r.fetcher, r.slabRoom()
	g := &f.file.Groups[f.file.groupOf(r.row)]
	if s.size == 0 {
		s.size = max(1, room/2/int(max(g.Size/g.Rows, 1)))
	}
	end := min(f.to, g.First+g.Rows)
	to := min(end, r.row+int64(s.size))
	if s.next = 0; r.row >= s.spilled.end && r.isWorthSpilling(end) {
		s.rows = columnar.Batch{} // The writer takes its place.
		if err := r.spill(g, min(end, r.row+spilledSlabs*int64(s.size))); err != nil {
			return err
		}
	}
	for i := range mem.Resize(&s.rows.Columns, len(f.leaves)) {
		s.rows.Columns[i].Reset(like.Columns[i].Leaf)
	}
	if to == r.row+1 {
		room = math.MaxInt // a row cannot be divided
	}
	load := func(of band, in *Reader) error {
		columns := s.rows.Columns[of.first:][:len(of.leaves)]
		return s.eachStep(in, func(b *columnar.Batch) error {
			for i := range columns {
				c := &columns[i]
				room += c.RangeSize(0, c.Rows())
				c.AppendSlots(&b.Columns[i], 0, b.Columns[i].Slots())
				if room -= c.RangeSize(0, c.Rows()); room < 0 {
					return errSlabFull
				}
			}
			return nil
		})
	}
	middle := min(max(s.spilled.end, r.row), to)
	if err := r.readSpilled(middle, load); err != nil {
		return err
	}
	return r.readBands(r.bands(g, middle, to), load)
}

// isWorthSpilling reports whether the rows up to end take several slabs, and more bytes than a spill's own buffers.
func (r *Reader) isWorthSpilling(end int64) bool {
	slabs := float64(end-r.row) / float64(r.slab.size)
	return r.options.Spill != nil && slabs > 1 && slabs*float64(r.slabRoom()/2) > float64(r.options.LeastSpill)
}

// eachStep decodes all of a band's rows. The levels stay as they are stored, since only all columns together can be settled.
func (s *slab) eachStep(in *Reader, do func(*columnar.Batch) error) error {
	f, b := in.fetcher, &s.step
	for in.row < f.to {
		for i := range mem.Resize(&b.Columns, len(f.leaves)) {
			b.Columns[i].Reset(&f.file.Schema.Leaves[f.leaves[i]])
		}
		row := in.row
		if err := in.fill(b); err != nil {
			in.row = row
			return err
		}
		if err := do(b); err != nil {
			return err
		}
	}
	return nil
}

// A band is some rows of neighbouring columns of a Reader, from its first one on.
type band struct {
	first    int
	leaves   []int
	from, to int64
}

// UsualPages is what most writers' dictionary and page take together, at most.
const UsualPages = 2 << 20

func (c *chunk) usualPages() int { return int(min(c.expanded, UsualPages)) }

// bands divides the columns so that the pages of each band should fit beside a slab.
func (r *Reader) bands(g *Group, from, to int64) (bands []band) {
	leaves, left := r.fetcher.leaves, 0
	for i := 0; i < len(leaves) && from < to; i++ {
		need := columnBytes + windowsAtOnce*smallestFetch + new(g.chunk(leaves[i])).usualPages()
		if left -= need; left < 0 {
			bands, left = append(bands, band{first: i, from: from, to: to}), r.slabRoom()-need
		}
		last := &bands[len(bands)-1]
		last.leaves = leaves[last.first : i+1]
	}
	return bands
}

// readBands has do read each band from the file, while the next is being fetched.
// If its pages prove too large, do is called again for the rest of its rows, with fewer columns or more room.
func (r *Reader) readBands(bands []band, do func(band, *Reader) error) error {
	var ahead *Reader
	for i, b := range bands {
		in := ahead
		if in == nil {
			in = r.openBand(b)
		}
		if ahead = nil; i+1 < len(bands) {
			ahead = r.openBand(bands[i+1])
		}
		err := do(b, in)
		if in.Close(); errors.Is(err, ErrLargePages) {
			b.from = in.row
			err = r.readLargeBand(b, in.options.PageBytes, do)
		}
		if err != nil {
			if ahead != nil {
				ahead.Close()
			}
			return err
		}
	}
	return nil
}

// readLargeBand reads a band for which some room was too little.
func (r *Reader) readLargeBand(b band, tried int, do func(band, *Reader) error) error {
	if half := len(b.leaves) / 2; half > 0 {
		return r.readBands([]band{{b.first, b.leaves[:half], b.from, b.to}, {b.first + half, b.leaves[half:], b.from, b.to}}, do)
	}
	if s := r.slab; !s.exceeds {
		if s.exceeds = true; r.options.Exceeding != nil {
			r.options.Exceeding()
		}
	}
	if tried == r.columnRoom() {
		return ErrLargePages
	}
	return r.readBands([]band{b}, do)
}

// columnRoom is for the pages of a band of one column.
func (r *Reader) columnRoom() int {
	room := max(r.options.PageBytes, r.options.ColumnBytes)
	if r.slab.exceeds {
		return room * 3 / 2 // with the slab's half, twice PageBytes in all
	}
	return room
}

func (r *Reader) openBand(b band) *Reader {
	o := r.bandOptions()
	if o.PageBytes = r.slabRoom(); len(b.leaves) == 1 {
		o.PageBytes = r.columnRoom()
	}
	return r.fetcher.file.read(r.fetcher.ctx, b.from, b.to, b.leaves, o)
}

func (r *Reader) bandOptions() ReadOptions {
	const stepsToASlab = 8
	o := r.options
	o.Encoded, o.Crowded, o.exact, o.BatchBytes = false, false, true, min(o.BatchBytes, max(r.slabRoom()/stepsToASlab, 1))
	return o
}

func (f *File) groupOf(row int64) int {
	return sort.Search(len(f.Groups), func(i int) bool { return f.Groups[i].First > row }) - 1
}
