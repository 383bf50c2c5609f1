package parquet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/safethrift"
)

// Codec is a way to compress pages.
type Codec string

// The codecs that a Writer offers.
const (
	Snappy       Codec = "snappy"
	Zstd         Codec = "zstd"
	Uncompressed Codec = "none"
)

var codecs = map[Codec]format.CompressionCodec{Snappy: format.Snappy, Zstd: format.Zstd, Uncompressed: format.Uncompressed}

// WriteOptions shape a Writer. Zero means the default.
type WriteOptions struct {
	// For the codecs other than Snappy, see join.Args.Codec.
	Codec      Codec // default Snappy
	GroupBytes int   // a row group ends at about this many compressed bytes, which each RowGroupWriter holds; default 16 MiB
	// Basic keeps to plain pages and small dictionaries, as most writers do by default. The file is larger.
	// It is off because `annotated` then took 71.1 bytes a row for 59.2, and more CPU; no gain was measured. Turn it on to
	// make inputs like other writers', as gen does. See journal/dictionary-vectors.md.
	Basic bool
	// Plain keeps to plain pages alone, which every reader gets right. The file is larger still.
	// Off by default: see join.Args.PlainEncoding.
	Plain bool
	// Unique names the fields whose values are not expected to repeat. They get no dictionary, so nothing hashes them. All
	// writers of a table must name the same, since every page of any other strings uses one: see columnWriter.
	Unique map[string]bool
	// Repeated names the fields of strings of which a row group has many, each a few times. With Zstandard they get no dictionary
	// either, and their repeats are matches. All writers of a table must name the same. For numbers, each writer sees that itself.
	Repeated map[string]bool
	// Entries has, by leaf, the strings with which each of its dictionaries begins. Polars before 1.32 takes those for an enum's order,
	// so it overrules Unique and Repeated.
	Entries map[int][]string
	// Metadata goes into the footer.
	Metadata map[string]string
	// FooterChecksum gives the footer a checksum, as a job's output needs: see checksum.go.
	FooterChecksum bool
}

// Rows that compress very well must not make a row group that other readers cannot hold or split.
const (
	maxGroupRows      = 1 << 20
	maxGroupExpansion = 16
)

// MaxGroups is the most row groups that a file should be given. Its footer numbers them in 16 bits.
const MaxGroups = math.MaxInt16

// A reader holds a dictionary whole, and a lookup in a larger one would always miss the caches.
const (
	maxEntries         = 1 << 18
	maxDictionaryBytes = 16 << 20
	// Strings that seldom repeat gain nothing from theirs, so it stays small enough for the smallest reader.
	maxUselessBytes = 4 << 20
)

// RoomyColumn is the part of GroupBytes that a column needs for a full dictionary, which takes several times the bytes
// of its entries. A column with less has a dense one, of one number for each crampedEntry bytes at most.
const RoomyColumn, crampedEntry = 128 << 10, 16

// A page's size must fit in 31 bits, and a dictionary page has the entries that came before a large one too.
const largestCell = 2<<30 - 2*maxDictionaryBytes

// ErrLargeCell says that a row cannot be written, with any amount of memory.
var ErrLargeCell = fmt.Errorf("has a value of over %d MiB, which is too large for a Parquet page", largestCell>>20)

// RowGroupWriter.Write gives each column so many rows at a time, and then sees whether the row group is full.
const strideRows = 8 * trialValues

// Writer writes a Parquet file. Its own Write uses one RowGroupWriter.
type Writer struct {
	schema         *columnar.Schema
	codec          format.CompressionCodec
	groupBytes     int
	basic          bool
	plain          bool
	bare           bool
	footerChecksum bool
	unique         map[string]bool
	repeated       map[string]bool
	entries        map[int][]string
	first          *RowGroupWriter

	mu           sync.Mutex
	out          io.Writer
	groupWriters []*RowGroupWriter
	footer       format.FileMetaData
	indexes      []format.OffsetIndex // for each column of each group
	index        []byte               // of a bare file, whose rows have some size
	size         int64
	written      int64
	sealedAt     int64 // where the last footer ends
	err          error
}

func newWriter(w io.Writer, s *columnar.Schema, o WriteOptions) (*Writer, error) {
	codec, ok := codecs[cmp.Or(o.Codec, Snappy)]
	if !ok {
		return nil, fmt.Errorf("there is no codec %q: use %s, %s or %s", o.Codec, Snappy, Zstd, Uncompressed)
	}
	if len(s.Leaves) == 0 {
		return nil, errors.New("a Parquet file needs a column")
	}
	return &Writer{schema: s, codec: codec, groupBytes: cmp.Or(o.GroupBytes, 16<<20), basic: o.Basic || o.Plain, plain: o.Plain, footerChecksum: o.FooterChecksum, unique: o.Unique, repeated: o.Repeated, entries: o.Entries, out: w}, nil
}

// NewWriter begins a file.
func NewWriter(w io.Writer, s *columnar.Schema, o WriteOptions) (*Writer, error) {
	writer, err := newWriter(w, s, o)
	if err != nil {
		return nil, err
	}
	// Java's reader distrusts the statistics of a writer whose name is not in this form.
	writer.footer = format.FileMetaData{Version: 1, Schema: s.Elements(), RowGroups: []format.RowGroup{}, CreatedBy: "lockstep version 1.0.0"}
	for _, key := range slices.Sorted(maps.Keys(o.Metadata)) {
		writer.footer.KeyValueMetadata = append(writer.footer.KeyValueMetadata, format.KeyValue{Key: key, Value: o.Metadata[key]})
	}
	for range s.Leaves {
		writer.footer.ColumnOrders = append(writer.footer.ColumnOrders, format.ColumnOrder{Value: &format.TypeDefinedOrder{}})
	}
	writer.put([]byte(magic))
	return writer, writer.err
}

// Write encodes b's rows, and keeps no reference to b.
func (w *Writer) Write(b *columnar.Batch) error {
	if w.first == nil {
		w.first = w.NewRowGroupWriter()
	}
	return w.first.Write(b)
}

// NewRowGroupWriter returns a way for one more goroutine to write at the same time, into
// row groups of its own. It is goroutine-safe.
func (w *Writer) NewRowGroupWriter() *RowGroupWriter {
	gw := &RowGroupWriter{writer: w, columns: make([]columnWriter, len(w.schema.Leaves))}
	pageBytes := min(max(w.groupBytes/len(gw.columns)/4, 8<<10), largestPage)
	limits := columnar.DictionaryLimits{Entries: maxEntries, Bytes: min(max(w.groupBytes, columnar.CachedBytes), maxDictionaryBytes)}
	if w.basic {
		limits = columnar.DictionaryLimits{Entries: columnar.CachedEntries, Bytes: columnar.CachedBytes}
	}
	if room := w.groupBytes / len(gw.columns); room < RoomyColumn {
		limits.Entries, limits.Dense = room/crampedEntry, true
	}
	for i := range gw.columns {
		c, leaf := &gw.columns[i], &w.schema.Leaves[i]
		*c = columnWriter{compressor: compressor{codec: w.codec, matchesSnappy: w.codec == format.Snappy && !w.basic}, leaf: leaf, basic: w.basic, pageBytes: pageBytes, scratch: &gw.scratch, everRepeats: no}
		first := firstEntries(leaf, w.entries[i])
		c.mayIndex, c.indexer.Limits = !w.plain && leaf.Physical != format.Boolean && (first != nil || !w.unique[leaf.Path[0]]), limits
		switch mayMatch := w.codec == format.Zstd && mayRepeat(leaf); {
		case !c.mayIndex || w.basic || w.bare:
		case leaf.Kind != columnar.String && mayMatch:
			c.everRepeats = undecided
		case leaf.Kind != columnar.String:
		case mayMatch && w.repeated[leaf.Path[0]] && first == nil:
			c.everRepeats, c.indexer.Private = yes, true
		default: // The row group ends once such a dictionary has taken its room.
			c.mustIndex, c.indexer.Limits.Soft, c.first = true, true, first
		}
		c.startChunk()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.groupWriters = append(w.groupWriters, gw)
	return gw
}

// firstEntries returns some strings as a column. It is nil if there are none, or so many that they would fill each row group.
func firstEntries(leaf *columnar.Leaf, entries []string) *columnar.Column {
	var c columnar.Column
	c.Reset(&columnar.Leaf{Physical: leaf.Physical, Kind: leaf.Kind})
	for _, entry := range entries {
		c.AppendBytes([]byte(entry))
	}
	if len(entries) == 0 || len(c.Data) > maxUselessBytes/4 {
		return nil
	}
	return &c
}

// Written returns the rows and bytes passed to the io.Writer so far. It is goroutine-safe.
func (w *Writer) Written() (rows, bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.footer.NumRows, w.written
}

// Close writes what the RowGroupWriters hold, and the footer. It does not close the io.Writer.
func (w *Writer) Close() error {
	for len(w.groupWriters) > 0 {
		if err := w.groupWriters[0].Close(); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sealedAt != w.written {
		w.put(w.tail())
	}
	err := w.err
	w.err = cmp.Or(err, errors.New("the Parquet file is closed"))
	return err
}

// Seal writes a footer for the row groups so far, so that the bytes up to here are a whole file. More row groups may follow,
// and no reader of the longer file then looks at this footer. Rows that the RowGroupWriters hold are not in it. It is goroutine-safe.
func (w *Writer) Seal() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sealedAt != w.written {
		w.put(w.tail())
		w.sealedAt = w.written
	}
	return w.err
}

// Unsealed returns the bytes that have been written since the last seal, and about how many the next would add. It is goroutine-safe.
func (w *Writer) Unsealed() (bytes, footer int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.written - w.sealedAt, int64(len(w.tail()))
}

// tail returns what ends the file: the pages' offsets, and the footer.
func (w *Writer) tail() (tail []byte) {
	for i := range w.indexes {
		c, at := &w.footer.RowGroups[i/len(w.schema.Leaves)].Columns[i%len(w.schema.Leaves)], len(tail)
		tail = safethrift.Append(tail, &w.indexes[i])
		c.OffsetIndexOffset, c.OffsetIndexLength = w.written+int64(at), int32(len(tail)-at)
	}
	at := len(tail)
	tail = safethrift.Append(tail, &w.footer)
	tail = append(binary.LittleEndian.AppendUint32(tail, uint32(len(tail)-at)), magic...)
	if w.footerChecksum {
		return slices.Concat(WithFooterChecksum(tail)...)
	}
	return tail
}

func (w *Writer) put(b []byte) {
	if w.err == nil && len(b) > 0 {
		_, w.err = w.out.Write(b)
		w.written += int64(len(b))
	}
}

func (w *Writer) putGroup(columns []columnWriter, rows int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bare {
		return w.putBareGroup(columns, int64(rows))
	}
	g := format.RowGroup{NumRows: int64(rows), FileOffset: w.written, Ordinal: int16(len(w.footer.RowGroups))}
	g.Columns = make([]format.ColumnChunk, 0, len(columns))
	for i := range columns {
		c := &columns[i]
		m, pages := c.describe(w.written)
		for _, page := range c.pages {
			w.put(page)
		}
		g.Columns = append(g.Columns, format.ColumnChunk{MetaData: m})
		g.TotalByteSize += m.TotalUncompressedSize
		g.TotalCompressedSize += m.TotalCompressedSize
		w.indexes = append(w.indexes, format.OffsetIndex{PageLocations: pages})
	}
	w.footer.RowGroups, w.footer.NumRows = append(w.footer.RowGroups, g), w.footer.NumRows+int64(rows)
	return w.err
}

// RowGroupWriter encodes row groups for a Writer.
type RowGroupWriter struct {
	// Deliver, if not nil, decides when each row group is passed on, and to which file. It must
	// call put once, with a Writer of the same schema and options.
	Deliver func(put func(*Writer) error) error

	writer  *Writer
	columns []columnWriter
	scratch pageScratch
	rows    int // in the open row group
	size    int // of those rows in a batch
}

// Write encodes b's rows, and keeps no reference to b.
func (gw *RowGroupWriter) Write(b *columnar.Batch) error {
	rows, limit := b.Rows(), gw.writer.groupBytes
	if len(b.Columns) != len(gw.columns) {
		return fmt.Errorf("a batch of %d columns was given to a file of %d", len(b.Columns), len(gw.columns))
	}
	for i := range b.Columns {
		if n := b.Columns[i].Rows(); n != rows {
			return fmt.Errorf("column %q has %d rows in a batch of %d", gw.columns[i].leaf.Name(), n, rows)
		}
	}
	var to, bound int
	for from := 0; from < rows; from = to {
		to, bound = fit(b.SizeBound, from, min(rows, from+strideRows, from+maxGroupRows-gw.rows), limit/8)
		held, full := 0, false
		for i := range gw.columns {
			if bound > largestCell && b.Columns[i].RangeSize(from, to) > largestCell {
				return fmt.Errorf("column %q %w", gw.columns[i].leaf.Name(), ErrLargeCell)
			}
			gw.size += gw.columns[i].write(&b.Columns[i], from, to)
			held, full = held+gw.columns[i].held(), full || gw.columns[i].isFull()
		}
		gw.rows += to - from
		if full || held >= limit || gw.rows == maxGroupRows || gw.size >= maxGroupExpansion*limit {
			if err := gw.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Rows returns those of the open row group.
func (gw *RowGroupWriter) Rows() int { return gw.rows }

// fit shortens a range of rows until its size is within limit, or it is one row. It returns the end and the size.
func fit(size func(from, to int) int, from, to, limit int) (end, n int) {
	for n = size(from, to); to > from+1 && n > limit; n = size(from, to) {
		to -= (to - from) / 2
	}
	return to, n
}

// Flush ends the open row group. The Writer's Close does that too, but for one RowGroupWriter after another.
func (gw *RowGroupWriter) Flush() error {
	if gw.rows == 0 {
		return nil
	}
	for i := range gw.columns {
		gw.columns[i].endChunk()
	}
	var err error
	if put := func(w *Writer) error { return w.putGroup(gw.columns, gw.rows) }; gw.Deliver != nil {
		err = gw.Deliver(put)
	} else {
		err = put(gw.writer)
	}
	for i := range gw.columns {
		gw.columns[i].startChunk()
	}
	gw.rows, gw.size = 0, 0
	return err
}

// Close flushes a RowGroupWriter that is no longer needed, and frees its memory.
func (gw *RowGroupWriter) Close() error {
	if err := gw.Flush(); err != nil {
		return err
	}
	for i := range gw.columns {
		gw.columns[i].release()
	}
	w := gw.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	w.groupWriters = slices.DeleteFunc(w.groupWriters, func(other *RowGroupWriter) bool { return other == gw })
	return nil
}
