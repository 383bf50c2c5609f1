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
const RecutPart = 32 << 10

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
		h, n, err := newProbe(ctx, f, span{c.from + bytes, c.to}).header()
		if err != nil {
			return 0, f.explain(err)
		}
		if bytes += int64(n) + int64(h.CompressedPageSize); h.Type != format.DictionaryPage || bytes >= c.size() {
			break
		}
	}
	return min(bytes, c.size()), nil
}

// A Stretch is the rows of a chunk from one fraction of them to another.
type Stretch struct {
	ChunkID
	Start, Stop float64
}

// A Recut has a stretch, which is the rows of its chunk from FirstRow to EndRow. It says where in its bytes the index is.
type Recut struct {
	Stretch
	FirstRow, EndRow int64
	IndexAt, End     int64
}

// A RecutWriter takes the bytes of one recut after another.
type RecutWriter interface {
	io.Writer
	// IsFull reports whether the present one should end, and End says that it has.
	IsFull() bool
	End(Recut) error
}

// WriteRecuts writes those of a stretch of f in order, with the rows that are deleted too. After an error, the ones that have ended are good.
func (f *File) WriteRecuts(ctx context.Context, s Stretch, out RecutWriter, o ReadOptions, codec Codec) error {
	f, id := f.whole(), s.ChunkID
	at := slices.IndexFunc(f.Groups, func(g Group) bool { return g.chunkID(id.Leaf) == id })
	if at < 0 {
		return f.explain(errors.New("it has no such chunk"))
	}
	g, schema := &f.Groups[at], &columnar.Schema{Leaves: f.Schema.Leaves[id.Leaf : id.Leaf+1]}
	w, err := NewBareWriter(out, schema, WriteOptions{Codec: codec, GroupBytes: RecutPart})
	if err != nil {
		return err
	}
	first, end := int64(s.Start*float64(g.Rows)), int64(s.Stop*float64(g.Rows))
	open, index, parts := Recut{Stretch: s, FirstRow: first, EndRow: first}, []byte(nil), w.NewRowGroupWriter()
	var rows, bytes int64
	parts.Deliver = func(put func(*Writer) error) error {
		err := put(w)
		allRows, allBytes := w.Written()
		index, open.EndRow, open.IndexAt = mem.AppendNumbers(index, allRows-rows, allBytes-bytes), first+allRows, open.IndexAt+allBytes-bytes
		if rows, bytes = allRows, allBytes; err != nil || open.EndRow < end && !out.IsFull() {
			return err
		}
		ended, tail := open, append(mem.AppendNumbers(nil, int64(w.codec)), index...)
		if ended.End = ended.IndexAt + int64(len(tail)); ended.EndRow < end {
			ended.Stop = (float64(ended.EndRow) + 0.5) / float64(g.Rows) // which no rounding takes for another row
		}
		open.Start, open.FirstRow, open.IndexAt, index = ended.Stop, ended.EndRow, 0, nil
		if _, err := out.Write(tail); err != nil {
			return err
		}
		return out.End(ended)
	}
	o.Encoded, o.exact = true, true
	r, b := f.read(ctx, g.First+first, g.First+end, []int{id.Leaf}, o), columnar.NewBatch(schema)
	defer r.Close()
	for r.row < r.fetcher.to { // The levels stay as they are stored, since only all columns together can be settled.
		b.Reset()
		if err := r.fill(b); err != nil {
			return f.explain(err)
		}
		if err := parts.Write(b); err != nil {
			return err
		}
	}
	return parts.Close()
}

// A recut is one that a File reads in place of some rows of a chunk.
type recut struct {
	Recut
	source store.Store
}

// WithRecut returns a copy of f that may read a recut, which is the one object of a store.
func (f *File) WithRecut(r Recut, s store.Store) *File {
	with := *f
	with.recuts = append(slices.Clip(f.recuts), recut{r, s})
	return &with
}

// recutsOf returns those that have a chunk's rows from to to, in order, or none if some row is in none.
func (f *File) recutsOf(g *Group, leaf int, from, to int64) (chain recutChain) {
	for from < to {
		at := slices.IndexFunc(f.recuts, func(r recut) bool {
			begins := r.FirstRow == from || r.FirstRow < from && chain.links == nil // Only the first rows of a stream can be skipped.
			return r.Leaf == leaf && begins && from < r.EndRow && r.ChunkID == g.chunkID(leaf)
		})
		if at < 0 {
			return recutChain{}
		}
		chain.links, from = append(chain.links, f.recuts[at]), f.recuts[at].EndRow
	}
	return chain
}

// A recutChain is a store of one object, in which some recuts lie linkBytes apart.
type recutChain struct {
	store.Store
	links []recut
}

const linkBytes = 1 << 48

func (c recutChain) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	return c.links[offset/linkBytes].source.ReadAt(ctx, o, p, offset%linkBytes)
}

// seekInRecuts makes it the stream of those parts of some recuts that hold rows from to to.
func (s *pageStream) seekInRecuts(chain recutChain, from, to int64) error {
	s.file, s.spans, s.chunk.span, s.chunk.expanded = &File{store: chain}, nil, span{0, math.MaxInt64}, math.MaxInt64
	for i, r := range chain.links {
		at, row, wanted := int64(i)*linkBytes, r.FirstRow, span{}
		index, err := s.file.fetch(s.fetcher.ctx, span{at + r.IndexAt, at + r.End})
		if err != nil {
			return err
		}
		in := mem.Cursor{Rest: index}
		codec := format.CompressionCodec(in.Number())
		for len(in.Rest) > 0 && !in.Failed && row < to {
			rows, bytes := in.Number(), in.Number()
			if row <= from {
				s.firstRow = row
			}
			if row+rows > from {
				wanted = wanted.cover(span{at, at + bytes})
			}
			row, at = row+rows, at+bytes
		}
		mem.Put(index)
		s.spans, s.links, s.expected = append(s.spans, wanted), append(s.links, link{wanted.size(), codec}), s.expected+wanted.size()
	}
	return nil
}

// A link is what is left of one recut in a stream. Workers of different sizes may have written a chunk's, with different codecs.
type link struct {
	bytes int64
	codec format.CompressionCodec
}

// enterLink gives the chunk the codec of the next page, which takes so many bytes.
func (s *pageStream) enterLink(bytes int64) {
	if len(s.links) > 1 && s.links[0].bytes <= 0 {
		s.links = s.links[1:]
	}
	if len(s.links) > 0 {
		s.chunk.codec, s.links[0].bytes = s.links[0].codec, s.links[0].bytes-bytes
	}
}
