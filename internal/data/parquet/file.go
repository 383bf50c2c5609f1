package parquet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unique"
	"unsafe"

	"github.com/parquet-go/parquet-go/format"
	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/meta"
	"lockstep/store"
)

const (
	magic          = "PAR1"
	encryptedMagic = "PARE"
	trailerSize    = 8 // the footer's length, and the magic
	maxFooter      = 256 << 20
)

// CorruptError says that a file is not valid Parquet, or uses a part of the
// format that is not supported. Trying again will not help. Every other error
// from reading is ErrLargePages, ErrLargeRow, the store's or the context's.
type CorruptError struct {
	File   string
	Reason string
}

func (e *CorruptError) Error() string { return e.File + " is not a readable Parquet file: " + e.Reason }

// ErrLargePages says that a file cannot be read within ReadOptions.PageBytes.
var ErrLargePages = errors.New("it has a page that is larger than there is room for")

// ErrLargeRow says that a file has a row of more than ReadOptions.RowBytes.
var ErrLargeRow = errors.New("it has a row that is too large")

// fetchError marks what the store said, on its way up through the decoders.
type fetchError struct{ error }

// File is a Parquet file whose footer has been read.
type File struct {
	Schema *columnar.Schema
	Rows   int64
	Groups []Group // those that have rows
	// Metadata is what the writer added to the footer, by key.
	Metadata map[string]string
	// Writer is the program that wrote the file, in its own words.
	Writer string
	// Footprint is the memory that f would hold unpacked, which leaves room for reading it. While it was opened, its footer's FooterBytes were held too.
	Footprint, FooterBytes int64
	// FooterHash is of those bytes, and EndHash of the last FooterEnd of them.
	FooterHash, EndHash uint64

	skips     bool // see gate
	extents   records
	blanks    unique.Handle[string] // says which leaves have no values, and how that is known
	held      []response            // see Hold
	shortened *shortened            // see Without
	recuts    []recut               // see WithRecut
	store     store.Store
	object    store.Object
}

// Group describes a row group.
type Group struct {
	First, Rows int64 // of the file's rows
	Offset      int64 // of its first byte in the file
	End         int64 // the next one's Offset, or the file's size
	Bytes       int64 // in the file
	Size        int64 // in batches: an estimate, which can be low for strings in a dictionary

	chunks  records
	deleted int64 // the rows that it stores beside Rows
}

// chunk is one column of a row group.
type chunk struct {
	span
	index      span // of the page offsets, if any
	codec      format.CompressionCodec
	slots      int64
	physical   format.Type
	expanded   int64 // bytes in all its pages, at most
	summary    ChunkSummary
	statistics statistics
}

// span is a range of a file's bytes.
type span struct{ from, to int64 }

func (s span) size() int64 { return s.to - s.from }

// cover returns the least span that holds both.
func (s span) cover(t span) span {
	if s.size() == 0 {
		return t
	}
	return span{min(s.from, t.from), max(s.to, t.to)}
}

func (s span) holds(t span) bool { return s.from <= t.from && t.from < t.to && t.to <= s.to }

// Open reads a file's footer, in one request unless it is large.
func Open(ctx context.Context, s store.Store, o store.Object) (*File, error) {
	return new(Series).Open(ctx, s, o)
}

// FooterOffset returns where a footer of some length begins in a file of some size.
func FooterOffset(size, length int64) int64 { return size - trailerSize - length }

// In returns a copy of f that reads from another store, which must have the same object.
func (f *File) In(s store.Store) *File {
	moved := *f
	moved.store = s
	return &moved
}

// Holding returns a copy of f that Holds its bytes from an offset on, which it reads into data.
func (f *File) Holding(ctx context.Context, offset int64, data []byte) (*File, error) {
	held := f.In(f.store)
	held.Hold(offset, data)
	return held, f.store.ReadAt(ctx, f.object, data, offset)
}

// Hold gives f its bytes from an offset on, before it is read. Readers decode the row groups that lie there in place.
func (f *File) Hold(offset int64, data []byte) {
	f.held = []response{{span{offset, offset + int64(len(data))}, data}}
}

func (f *File) holds(s span) bool {
	return slices.ContainsFunc(f.held, func(r response) bool { return r.holds(s) })
}

// URL returns the file's name for people.
func (f *File) URL() string { return f.store.URL(f.object.Key) }

// Resembles reports whether an object begins or ends as a Parquet file does.
func Resembles(ctx context.Context, s store.Store, o store.Object) (bool, error) {
	mark := make([]byte, len(magic))
	if o.Size < int64(len(mark)) {
		return false, nil
	}
	for _, offset := range []int64{0, o.Size - int64(len(mark))} {
		if err := s.ReadAt(ctx, o, mark, offset); err != nil {
			return false, err
		}
		if string(mark) == magic || string(mark) == encryptedMagic {
			return true, nil
		}
	}
	return false, nil
}

// explain names the file in an error, and calls it corrupt unless the store or a limit is the cause.
func (f *File) explain(err error) error {
	name := f.URL()
	if failed, ok := errors.AsType[fetchError](err); ok {
		return fmt.Errorf("reading %s: %w", name, failed.error)
	}
	if errors.Is(err, ErrLargePages) {
		return fmt.Errorf("reading %s: %w", name, ErrLargePages)
	}
	if errors.Is(err, ErrLargeRow) {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	return &CorruptError{name, err.Error()}
}

// fetch returns a span's bytes in a buffer from mem.Get.
func (f *File) fetch(ctx context.Context, s span) ([]byte, error) {
	b := mem.Get(int(s.size()))
	if f.holds(s) {
		copy(b, f.held[0].data[s.from-f.held[0].from:])
		return b, nil
	}
	if err := f.store.ReadAt(ctx, f.object, b, s.from); err != nil {
		return nil, fetchError{err}
	}
	return b, nil
}

func (f *File) readFooter(ctx context.Context, series *Series) error {
	end := f.object.Size - trailerSize
	if end <= int64(len(magic)) {
		_, err := Resembles(ctx, f.store, f.object) // It may be a link that leads nowhere.
		if err != nil {
			return fetchError{err}
		}
		return fmt.Errorf("it has only %d bytes", f.object.Size)
	}
	// The magic at the start is left out, so whoever has loaded the row groups of a small file has all of this.
	tail, err := f.fetch(ctx, span{max(int64(len(magic)), f.object.Size-series.guess()), f.object.Size})
	if err != nil {
		return err
	}
	tail, trailer := tail[:len(tail)-trailerSize], tail[len(tail)-trailerSize:]
	length := int64(binary.LittleEndian.Uint32(trailer))
	switch {
	case string(trailer[4:]) == encryptedMagic:
		return errors.New("it is encrypted")
	case string(trailer[4:]) != magic:
		return errors.New("it does not end as one, so it is cut short or in another format")
	case length > min(maxFooter, end-int64(len(magic))):
		return fmt.Errorf("its footer claims %d bytes", length)
	}
	if from := max(end-length-checksumSize, int64(len(magic))); end-from > int64(len(tail)) {
		if tail, err = f.fetch(ctx, span{from, end}); err != nil {
			return err
		}
	}
	before, tail := tail[:int64(len(tail))-length], tail[int64(len(tail))-length:]
	if failsChecksum(before, tail) {
		return errors.New("its footer does not match its checksum")
	}
	series.largest.Store(max(series.largest.Load(), length)) // Losing a race costs only a request.
	f.FooterHash, f.EndHash = xxh3.Hash(tail), xxh3.Hash(tail[max(len(tail)-FooterEnd, 0):])
	// All row groups together would take several times the footer's length, so they are decoded one by one.
	var footer meta.Footer
	rest, groups, err := safethrift.CutList(tail, meta.RowGroupsField)
	if err == nil {
		_, err = safethrift.Decode(rest, &footer)
	}
	if err == nil {
		err = mendRepetitions(footer.Schema, rest)
	}
	if err != nil {
		return fmt.Errorf("in its footer, %w", err)
	}
	f.Schema, err = series.schemaOf(&footer)
	if err != nil {
		return err
	}
	f.Metadata, f.Writer = series.metadataOf(&footer), series.text(footer.CreatedBy)
	extents, gate := newExtents(len(f.Schema.Leaves)), newGate(&footer)
	f.FooterBytes, f.Footprint, f.skips = length, int64(len(rest)), gate.skips
	for i, encoded := range groups {
		var group meta.RowGroup
		err := encoded.Decode(&group)
		if err == nil {
			err = f.addGroup(&group, extents, span{int64(len(magic)), end - length}, gate)
		}
		if err != nil {
			return fmt.Errorf("in row group %d, %w", i, err)
		}
	}
	if f.Rows != footer.NumRows && footer.NumRows != 0 { // an early writer left it at 0
		return fmt.Errorf("it claims %d rows but its row groups hold %d", footer.NumRows, f.Rows)
	}
	f.setExtents(extents)
	return nil
}

// mendRepetitions gives a repetition to each column that seems to have none. Otherwise the levels of an
// optional one would be taken for values, and the output would lack a repetition too, which other readers need.
func mendRepetitions(schema []format.SchemaElement, footer []byte) error {
	var stated meta.BooleanRepetitions
	for i := 1; i < len(schema); i++ { // The root needs none.
		if schema[i].RepetitionType.Valid {
			continue
		}
		if stated.Schema == nil {
			if _, err := safethrift.Decode(footer, &stated); err != nil {
				return err
			}
		}
		schema[i].RepetitionType.Set(format.Required)
		if stated.Schema[i].Optional {
			schema[i].RepetitionType.Set(format.Optional)
		}
	}
	return nil
}

func (f *File) addGroup(rg *meta.RowGroup, extents []extent, body span, gate gate) error {
	if rg.NumRows == 0 {
		return nil
	}
	if rg.NumRows < 0 || rg.NumRows > 1<<40 || len(rg.Columns) != len(f.Schema.Leaves) {
		return fmt.Errorf("there are %d rows of %d columns", rg.NumRows, len(rg.Columns))
	}
	g, chunks := Group{First: f.Rows, Rows: rg.NumRows, Offset: body.to, End: f.object.Size}, make([]chunk, len(rg.Columns))
	for i := range rg.Columns {
		leaf, m := &f.Schema.Leaves[i], &rg.Columns[i].MetaData
		c, err := newChunk(&rg.Columns[i], leaf, g.Rows, body)
		if leaf.MaxDef == 0 && m.Statistics.NullCount.V > 0 && isExact(f.Writer) {
			err = errors.New("has NULLs, but the schema calls it required")
		}
		if err != nil {
			return fmt.Errorf("column %q %w", leaf.Name(), err)
		}
		admitted, isConsistent := gate.admit(m, leaf)
		c.summary, c.statistics = summarize(m, leaf, g.Rows), admitted
		extents[i].add(admitted, isConsistent, leaf)
		extents[i].note(&m.Statistics, m.NumValues)
		f.Footprint += int64(unsafe.Sizeof(c)) + int64(len(c.statistics.least)+len(c.statistics.greatest))
		g.Offset = min(g.Offset, c.from)
		chunks[i], g.Bytes, g.Size = c, g.Bytes+c.size(), g.Size+c.summary.Size
	}
	g.chunks = packChunks(chunks)
	if n := len(f.Groups); n > 0 {
		f.Groups[n-1].End = g.Offset
	}
	f.Groups, f.Rows = append(f.Groups, g), f.Rows+g.Rows
	return nil
}

func newChunk(cc *meta.ColumnChunk, leaf *columnar.Leaf, rows int64, body span) (chunk, error) {
	m := &cc.MetaData
	from := m.DataPageOffset
	if m.DictionaryPageOffset > 0 {
		from = min(from, m.DictionaryPageOffset)
	}
	c := chunk{span: span{from, from + m.TotalCompressedSize}, codec: m.Codec, slots: m.NumValues, physical: m.Type}
	index := (span{cc.OffsetIndexOffset, cc.OffsetIndexOffset + int64(cc.OffsetIndexLength)})
	if body.holds(index) {
		c.index = index
	}
	switch {
	case cc.FilePath != "":
		return c, errors.New("is kept in another file")
	case cc.CryptoMetadata.Value != nil:
		return c, errors.New("is encrypted")
	case m.Type != leaf.Physical:
		return c, errors.New("does not have the schema's type")
	case !codec.Supported(m.Codec):
		return c, fmt.Errorf("is compressed with %v, which is not supported (its number is %[1]d)", m.Codec)
	case !body.holds(c.span):
		return c, errors.New("lies outside the file")
	case c.slots < rows || (leaf.MaxRep == 0 && c.slots != rows):
		return c, fmt.Errorf("has %d values for %d rows", c.slots, rows)
	case countsAnotherLevel(m, leaf):
		return c, errors.New("was written as optional, but the schema calls it required")
	}
	return c, nil
}

// countsAnotherLevel reports whether a chunk's values are counted under one more definition level than the schema has.
func countsAnotherLevel(m *meta.ColumnMetaData, leaf *columnar.Leaf) bool {
	counts, sum := m.SizeStatistics.DefinitionLevelHistogram, int64(0)
	for _, n := range counts {
		sum += n
	}
	return len(counts) == int(leaf.MaxDef)+2 && sum == m.NumValues && counts[len(counts)-1] > 0
}

func estimateSize(m *meta.ColumnMetaData, leaf *columnar.Leaf, rows int64) int64 {
	slot, starts := int64(leaf.Width)+int64(min(leaf.MaxDef, 1)), int64(0)
	if leaf.MaxRep > 0 { // which has definition levels only if some list is empty or has a NULL
		slot, starts = int64(leaf.Width)+1+min(max(m.Statistics.NullCount.V, 0), 1), rows*columnar.OffsetSize
	}
	if leaf.Width > 0 {
		return m.NumValues*slot + starts
	}
	data := m.SizeStatistics.UnencodedByteArrayDataBytes
	if data <= 0 {
		// A dictionary hides the values' size, and the least and greatest are the only samples at hand.
		typical := int64(len(m.Statistics.MinValue)+len(m.Statistics.MaxValue)) / 2
		data = max(m.TotalUncompressedSize, m.TotalCompressedSize, typical*(m.NumValues-m.Statistics.NullCount.V))
	}
	return m.NumValues*(slot+columnar.OffsetSize) + starts + data
}

// FooterEnd is as much of a footer as is cheap to fetch again beside any read. Most footers are shorter.
const FooterEnd = 64 << 10

// HasFieldIDs reports whether the schema numbers its fields, as Iceberg's and some of Delta's do.
func (f *File) HasFieldIDs() bool {
	return slices.ContainsFunc(f.Schema.Elements(), func(e format.SchemaElement) bool { return e.FieldID > 0 })
}
