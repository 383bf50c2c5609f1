package parquet

// Whoever wants any row of a compressed page must fetch it from its start, and the chunk's dictionary too. If many readers share
// such a chunk, one of them can write it again in small parts, of which each then fetches only its own. See journal/recut-chunks.md.
//
//	recut:  parts, index
//	part:   a chunk of its own, which may have a dictionary
//	index:  codec, and for each part its rows and its bytes, as varints

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/store"
)

// RecutPart is about the bytes of one part.
const RecutPart = 128 << 10

// A ChunkID names a chunk of a file, by its leaf and its bytes.
type ChunkID struct {
	Leaf     int
	From, To int64
}

// Bytes returns the chunk's size in the file.
func (id ChunkID) Bytes() int64 { return id.To - id.From }

func (g *Group) chunkID(leaf int) ChunkID {
	c := g.chunk(leaf)
	return ChunkID{leaf, c.from, c.to}
}

// Chunks returns those of a row group that the view reads.
func (v *View) Chunks(g *Group) (ids []ChunkID) {
	for leaf := range v.conversion.FileLeaves {
		ids = append(ids, g.chunkID(leaf))
	}
	return ids
}

// LeastFetch returns about how many bytes of a row group's chunk it may take to read any one row. It goes by the first pages.
func (f *File) LeastFetch(ctx context.Context, g *Group, leaf int) (bytes int64, _ error) {
	c := g.chunk(leaf)
	if f.Schema.Leaves[leaf].MaxRep > 0 && c.index.size() == 0 { // Only their levels show where the rows are.
		return c.size(), nil
	}
	for range 2 {
		const headerBytes = 1 << 10
		probe := pageStream{fetcher: &fetcher{ctx: ctx, least: headerBytes}, file: f, spans: []span{{c.from + bytes, c.to}}}
		h, n, err := probe.header()
		if err != nil {
			return 0, f.explain(err)
		}
		if bytes += int64(n) + int64(h.CompressedPageSize); h.Type != format.DictionaryPage || bytes >= c.size() {
			break
		}
	}
	return min(bytes, c.size()), nil
}

// A Recut says where in its bytes the index is.
type Recut struct {
	ChunkID
	IndexAt, End int64
}

// WriteRecut writes the recut of one of f's chunks, with the rows that are deleted too.
func (f *File) WriteRecut(ctx context.Context, id ChunkID, out io.Writer, o ReadOptions, codec Codec) (Recut, error) {
	f = f.whole()
	at := slices.IndexFunc(f.Groups, func(g Group) bool { return g.chunkID(id.Leaf) == id })
	if at < 0 {
		return Recut{}, f.explain(errors.New("it has no such chunk"))
	}
	g, schema := &f.Groups[at], &columnar.Schema{Leaves: f.Schema.Leaves[id.Leaf : id.Leaf+1]}
	w, err := NewBareWriter(out, schema, WriteOptions{Codec: codec, GroupBytes: RecutPart})
	if err != nil {
		return Recut{}, err
	}
	index, parts := mem.AppendNumbers(nil, int64(w.codec)), w.NewRowGroupWriter()
	var rows, bytes int64
	parts.Deliver = func(put func(*Writer) error) error {
		err := put(w)
		allRows, allBytes := w.Written()
		index, rows, bytes = mem.AppendNumbers(index, allRows-rows, allBytes-bytes), allRows, allBytes
		return err
	}
	o.Encoded, o.exact = true, true
	r, b := f.read(ctx, g.First, g.First+g.Rows, []int{id.Leaf}, o), columnar.NewBatch(schema)
	defer r.Close()
	for r.row < r.fetcher.to { // The levels stay as they are stored, since only all columns together can be settled.
		b.Reset()
		if err := r.fill(b); err != nil {
			return Recut{}, f.explain(err)
		}
		if err := parts.Write(b); err != nil {
			return Recut{}, err
		}
	}
	if err := parts.Close(); err != nil {
		return Recut{}, err
	}
	_, err = out.Write(index)
	return Recut{id, bytes, bytes + int64(len(index))}, err
}

// A recut is one that a File reads in place of a part of a chunk.
type recut struct {
	Recut
	source *File // which has only its bytes
}

// WithRecut returns a copy of f that may read a recut, which is the one object of a store.
func (f *File) WithRecut(r Recut, s store.Store) *File {
	with := *f
	with.recuts = append(slices.Clip(f.recuts), recut{r, &File{store: s}})
	return &with
}

func (f *File) recutOf(g *Group, leaf int) *recut {
	if len(f.recuts) == 0 {
		return nil
	}
	id := g.chunkID(leaf)
	if at := slices.IndexFunc(f.recuts, func(r recut) bool { return r.ChunkID == id }); at >= 0 {
		return &f.recuts[at]
	}
	return nil
}

// seekInRecut makes it the stream of those parts of a recut that hold rows from to to, of so many.
func (s *pageStream) seekInRecut(r *recut, from, to, rows int64) error {
	index, err := r.source.fetch(s.fetcher.ctx, span{r.IndexAt, r.End})
	if err != nil {
		return err
	}
	defer mem.Put(index)
	in, row, at, wanted := mem.Cursor{Rest: index}, int64(0), int64(0), span{}
	s.chunk.codec = format.CompressionCodec(in.Number())
	for len(in.Rest) > 0 && !in.Failed {
		if row <= from {
			s.firstRow, wanted.from = row, at
		}
		isWanted := row < to
		if row, at = row+in.Number(), at+in.Number(); isWanted {
			wanted.to = at
		}
	}
	if in.Failed || row != rows || at != r.IndexAt {
		return errors.New("a chunk has other rows than its copy")
	}
	s.chunk.span, s.chunk.expanded = span{0, at}, math.MaxInt64
	s.file, s.spans, s.expected = r.source, []span{wanted}, wanted.size()
	return nil
}
