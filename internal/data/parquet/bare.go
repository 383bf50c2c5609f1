package parquet

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet/internal/meta"
	"lockstep/store"
)

// A bare file is row groups and nothing else, for data that only this package reads. In place of a footer, which takes
// some hundred bytes of a writer's memory for each chunk, it has an index of about ten. The caller keeps that, and the schema.
//
//	index:  codec, a byte for each field that is 1 if it is required, groups
//	group:  rows, a chunk for each leaf
//	chunk:  bytes, bytes before compression, slots beyond the rows, size in a batch
//
// The numbers are varints.

// NewBareWriter begins a bare file. It needs no Close.
func NewBareWriter(w io.Writer, s *columnar.Schema, o WriteOptions) (*Writer, error) {
	writer, err := newWriter(w, s, o)
	if err != nil {
		return nil, err
	}
	writer.bare, writer.index = true, binary.AppendUvarint(nil, uint64(writer.codec))
	for _, field := range s.Fields {
		writer.index = append(writer.index, byte(mem.Bit(field.IsRequired())))
	}
	return writer, nil
}

// Index describes the row groups that a bare file has so far. It is goroutine-safe.
func (w *Writer) Index() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.index
}

// Size returns the sum of their Sizes, as in a Group. It is goroutine-safe.
func (w *Writer) Size() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size
}

func (w *Writer) putBareGroup(columns []columnWriter, rows int64) error {
	w.index, w.footer.NumRows = mem.AppendNumbers(w.index, rows), w.footer.NumRows+rows
	for i := range columns {
		c := &columns[i]
		m := meta.ColumnMetaData{NumValues: c.totals.slots, TotalCompressedSize: c.totals.compressed, TotalUncompressedSize: c.totals.expanded}
		m.Statistics.NullCount.V, m.SizeStatistics.UnencodedByteArrayDataBytes = c.totals.nulls, c.totals.valueBytes
		for _, page := range c.pages {
			w.put(page)
		}
		size := estimateSize(&m, c.leaf, rows)
		w.index, w.size = mem.AppendNumbers(w.index, m.TotalCompressedSize, m.TotalUncompressedSize, m.NumValues-rows, size), w.size+size
	}
	return w.err
}

// OpenBare returns a bare file, and reads nothing. The schema is the writer's, in which more fields may have been made nullable.
func OpenBare(s store.Store, o store.Object, schema *columnar.Schema, index []byte) (*File, error) {
	in := mem.Cursor{Rest: index}
	codec, required := format.CompressionCodec(in.Number()), in.Take(len(schema.Fields))
	f := &File{store: s, object: o, Schema: schema.Requiring(func(field int) bool { return !in.Failed && required[field] == 1 })}
	if end := f.addBareGroups(&in, codec, 0); in.Failed || end != o.Size {
		return nil, f.explain(errors.New("its index does not suit its schema"))
	}
	f.setExtents(slices.Repeat([]extent{{claims: claims{valued: true}, uncounted: true, least: math.MinInt64, most: math.MaxInt64}}, len(f.Schema.Leaves)))
	return f, nil
}

// addBareGroups takes the groups of an index, which begin at some offset. It returns where they end.
func (f *File) addBareGroups(in *mem.Cursor, codec format.CompressionCodec, at int64) (end int64) {
	for len(in.Rest) > 0 && !in.Failed {
		g, chunks := Group{First: f.Rows, Rows: in.Number(), Offset: at}, make([]chunk, len(f.Schema.Leaves))
		for i := range chunks {
			c := chunk{span: span{at, at + in.Number()}, codec: codec}
			expanded := in.Number()
			c.slots = g.Rows + in.Number()
			c.summary = ChunkSummary{Bytes: c.size(), Size: in.Number(), Encoded: expanded, least: math.MinInt64, greatest: math.MaxInt64}
			c.statistics = unknownStatistics(&f.Schema.Leaves[i])
			chunks[i], g.Size, at = c, g.Size+c.summary.Size, c.to
		}
		g.End, g.Bytes, g.chunks = at, at-g.Offset, packChunks(chunks)
		f.Groups, f.Rows, f.Footprint = append(f.Groups, g), f.Rows+g.Rows, f.Footprint+int64(len(chunks))*int64(unsafe.Sizeof(chunk{}))
	}
	return at
}
