package parquet

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/delta"
	"lockstep/internal/data/parquet/internal/rle"
)

const (
	// A page is compressed while it is still in the core's own cache.
	largestPage = 256 << 10
	// In a short chunk, trying a dictionary costs about as much as using one. So after
	// one has not paid there, this many chunks go without trying.
	dictionaryRest = 8
	shortChunk     = 16 * trialValues
	tellingValues  = trialValues / 4 // a chunk with fewer values says too little about the next
	// So many integers show how well their like take to delta coding.
	deltaSample = 257
)

// columnWriter makes one column's pages, which are of version 1. A chunk begins
// with a dictionary, and goes on without once that stops paying. Integers are
// then delta-coded where that is smaller. No plain values follow delta-coded ones in a chunk, since DuckDB before 1.3 misreads them.
//
// Strings keep their dictionary, or never have one: see WriteOptions.Unique and Repeated. fastparquet makes NULLs of a column's strings if
// some of its pages have one and others not, even in different files, and the writers of an output's files do not hear from each other.
type columnWriter struct {
	compressor
	leaf      *columnar.Leaf
	basic     bool
	mayIndex  bool // a chunk may have a dictionary
	mustIndex bool // and every page with values must use it
	// first are the entries that its dictionaries begin with, or nil. Not all need be used, so they are no bounds.
	first     *columnar.Column
	pageBytes int
	scratch   *pageScratch
	resting   int // chunks that will not try a dictionary
	// everRepeats is the verdict on repeats that each chunk starts with.
	everRepeats verdict
	searches    verdict // NeedsSearch for the entries of one of the last few chunks
	chunks      int

	// The open chunk.
	pages       [][]byte // in buffers from mem.Get; the dictionary's is put first at the end
	locations   []format.PageLocation
	indexer     indexer
	indexing    bool    // new values go into the dictionary
	indexed     bool    // a finished page refers to the dictionary
	deltas      bool    // a finished page is delta-coded
	repeats     verdict // its pages are plain, with a match for each repeat: see repeats.go
	bounds      bounds
	totals      chunkTotals
	rowsInPages int

	// The open page.
	rows, slots, size int
	valueBytes        int    // of strings
	rep, def          []byte // def is empty while there are no nulls
	plain             []byte
}

type chunkTotals struct{ slots, nulls, valueBytes, compressed, expanded int64 }

// pageScratch is shared by a RowGroupWriter's columns.
type pageScratch struct {
	present, flat                      columnar.Column
	body, coded, packed, other, header []byte
}

func (c *columnWriter) startChunk() {
	for _, page := range c.pages {
		mem.Put(page)
	}
	c.pages, c.locations, c.totals, c.rowsInPages, c.bounds = nil, nil, chunkTotals{}, 0, bounds{}
	c.indexing, c.indexed, c.deltas = c.mustIndex || c.mayIndex && c.resting == 0, false, false
	if c.repeats, c.chunks = c.everRepeats, c.chunks+1; c.chunks%chunksForEachVerdict == 0 {
		c.searches = undecided
	}
	if c.indexer.startChunk(c.leaf); c.first != nil {
		c.indexer.Add(c.first, &c.scratch.flat)
		c.indexer.startPage()
	}
}

func (c *columnWriter) release() {
	mem.Put(c.plain)
	c.plain = nil
}

// held returns the bytes that the open chunk takes.
func (c *columnWriter) held() int {
	const perEntry = 16 // in the hash table
	x, entries := &c.indexer, max(c.indexer.Len()-columnar.CachedEntries, 0)
	if c.mustIndex { // A wide table may have hundreds of columns with an entry for each row.
		entries = 2 * x.Len()
	}
	return int(c.totals.compressed) + len(c.plain) + len(x.Indexes) + len(x.Entries().Data) + perEntry*entries
}

// isFull reports whether the row group must end, since a dictionary that cannot be dropped is large enough.
func (c *columnWriter) isFull() bool {
	if !c.mustIndex {
		return false
	}
	size, values := len(c.indexer.Entries().Data), c.totals.slots+int64(c.slots)-c.totals.nulls
	return size >= maxDictionaryBytes || size >= maxUselessBytes && 2*int64(c.indexer.Len()) > values
}

// write returns about the rows' size in a flat batch.
func (c *columnWriter) write(src *columnar.Column, from, to int) (size int) {
	for from < to {
		end, _ := fit(src.SizeBound, from, min(to, from+trialValues), max(c.pageBytes-c.size, c.pageBytes/8))
		first, last := src.SlotRange(from, end)
		values := src.Present(first, last, &c.scratch.present)
		if c.indexing && !c.indexer.add(&values, &c.scratch.flat) {
			if len(c.indexer.Indexes) > 0 && c.repeatsPay() {
				c.writePage() // That makes room.
				continue
			}
			c.dropDictionary()
		}
		if c.indexing { // Our own entries are fewer than a vector's, or else have just been used.
			if values = c.indexer.values(values.Slots()); c.first != nil {
				flat, _, _ := values.Flat(0, values.Slots(), &c.scratch.flat)
				c.bounds.add(flat)
			}
		} else {
			values = c.addPlain(&values)
		}
		c.addLevels(src, first, last)
		valueBytes := values.VariableBytes()
		c.totals.nulls += int64(last - first - values.Slots())
		c.totals.valueBytes, c.valueBytes = c.totals.valueBytes+int64(valueBytes), c.valueBytes+valueBytes
		added := src.FixedSize(from, end) + valueBytes
		c.rows, c.size, size, from = c.rows+end-from, c.size+added, size+added, end
		if c.indexing && len(c.indexer.Indexes)-c.indexer.trial.indexes >= trialValues {
			c.endTrial()
		}
		if c.pageIsFull() {
			c.endPage(true)
		}
	}
	return size
}

func (c *columnWriter) pageIsFull() bool {
	switch {
	case c.size < c.pageBytes || !c.indexing:
		return c.size >= c.pageBytes
	case c.repeatsPay():
		return c.size >= repeatPages*c.pageBytes
	}
	return 8*c.slots >= c.pageBytes || c.size >= 8*c.pageBytes // Indexes are small, so a page of them stands for more.
}

// endTrial drops the dictionary if the latest values were better without.
func (c *columnWriter) endTrial() {
	x := &c.indexer
	if x.promising() || c.dictionaryPays(x.trial) {
		x.trial = x.mark()
	} else {
		c.dropDictionary()
	}
}

func (c *columnWriter) dictionaryPays(since mark) bool {
	x, plain := &c.indexer, float64(price(c.leaf))
	if c.mustIndex && x.Len() > 0 || c.everRepeats == yes {
		return true
	}
	sample := x.Indexes[max(since.indexes, len(x.Indexes)-deltaSample):]
	if c.mayUseDeltas() && len(sample) > 0 {
		values := &c.scratch.flat
		values.Reset(c.leaf)
		values.GatherValues(x.Entries(), sample)
		plain = min(plain, c.deltaBytes(values.Data))
	}
	return x.pays(since, plain, c.repeatsPay())
}

func (c *columnWriter) mayUseDeltas() bool {
	// Polars 2.2 panics on a required member of something nullable, if it is delta-coded and only some of its pages have NULLs.
	return !c.basic && !c.leaf.InheritsNulls && (c.leaf.Physical == format.Int32 || c.leaf.Physical == format.Int64)
}

// deltaBytes returns the bytes that each of some integers takes when they are delta-coded.
func (c *columnWriter) deltaBytes(integers []byte) float64 {
	var safe bool
	if c.scratch.packed, safe = c.appendDeltas(c.scratch.packed[:0], integers); !safe {
		return float64(c.leaf.Width)
	}
	return float64(len(c.scratch.packed)*c.leaf.Width) / float64(len(integers))
}

func (c *columnWriter) appendDeltas(dst, integers []byte) (_ []byte, safe bool) {
	if c.leaf.Width == 4 {
		return delta.Append(dst, mem.View[int32](integers))
	}
	return delta.Append(dst, mem.View[int64](integers))
}

func (c *columnWriter) addLevels(src *columnar.Column, first, end int) {
	if levels := src.Levels(first, end); levels != nil {
		mem.Fill(mem.Extend(&c.def, c.slots-len(c.def)), c.leaf.MaxDef)
		c.def = append(c.def, levels...)
	}
	if c.leaf.MaxRep > 0 {
		c.rep = append(c.rep, src.Rep[first:end]...)
	}
	c.slots += end - first
}

// addPlain returns the values as a flat column.
func (c *columnWriter) addPlain(values *columnar.Column) columnar.Column {
	if c.plain == nil && !c.indexer.Limits.Dense {
		c.plain = mem.Get(c.pageBytes + c.pageBytes/4)[:0]
	}
	values, _, _ = values.Flat(0, values.Slots(), &c.scratch.flat)
	c.bounds.add(values)
	c.plain = appendPlain(c.plain, values)
	return *values
}

func appendPlain(dst []byte, values *columnar.Column) []byte {
	if values.Leaf.Width > 0 {
		return append(dst, values.Data...)
	}
	return mem.AppendPrefixed(dst, values.Data, values.Offsets)
}

// dropDictionary makes the rest of the chunk plain, and the open page too unless it is better as it is.
func (c *columnWriter) dropDictionary() {
	x := &c.indexer
	if len(x.Indexes) > 0 && c.dictionaryPays(x.page) {
		c.writePage()
	}
	c.spellOut()
	x.Truncate(x.page.entries)
	x.startPage()
	c.indexing = false
	if !c.indexed { // a wide table has many such columns
		*x = indexer{DictionaryEncoder: columnar.DictionaryEncoder{Limits: x.Limits}}
	}
	if c.basic {
		c.resting = dictionaryRest
	}
}

// spellOut adds the values that the open page has indexed as plain ones.
func (c *columnWriter) spellOut() { c.addPlain(new(c.indexer.values(len(c.indexer.Indexes)))) }

// endPage ends the open page. If more are to follow, a dictionary may stay for their sake.
func (c *columnWriter) endPage(more bool) {
	// Readers expect a dictionary from the first page or not at all, so a page of nulls alone keeps it too.
	x := &c.indexer
	hopeful := more && (len(x.Indexes) == 0 || x.promising())
	if c.indexing && !hopeful && !c.dictionaryPays(x.page) {
		c.dropDictionary()
	}
	c.writePage()
}

// encodeValues returns the open page's values, which may be in the scratch.
func (c *columnWriter) encodeValues() ([]byte, format.Encoding) {
	// Deltas must save this much to be worth decoding.
	const worthwhile = 0.96
	switch s, width := c.scratch, c.leaf.Width; {
	case c.indexing && c.repeats != yes:
		c.indexed, s.coded = true, rle.Append(append(s.coded[:0], byte(c.indexer.width())), c.indexer.Indexes, c.indexer.width())
		return s.coded, format.RLEDictionary
	case c.leaf.Physical == format.Boolean:
		s.coded = rle.AppendBits(s.coded[:0], c.plain)
		return s.coded, format.Plain
	case c.mayUseDeltas() && len(c.plain) > 0 && (c.deltas || c.deltaBytes(c.plain[:min(len(c.plain), deltaSample*width)]) < worthwhile*float64(width)):
		var safe bool
		if s.coded, safe = c.appendDeltas(s.coded[:0], c.plain); safe {
			c.deltas = true
			return s.coded, format.DeltaBinaryPacked
		}
	}
	return c.plain, format.Plain
}

func (c *columnWriter) writePage() {
	at := c.totals.compressed
	size, encoding := c.compressPage()
	page := c.finishPage(size, format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(format.DataPageHeader{
		NumValues: int32(c.slots), Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		Statistics: format.Statistics{NullCount: int64(len(c.def) - mem.Count(c.def, c.leaf.MaxDef))},
	})})
	c.pages = append(c.pages, page)
	c.locations = append(c.locations, format.PageLocation{Offset: at, CompressedPageSize: int32(len(page)), FirstRowIndex: int64(c.rowsInPages)})
	if c.deltas && encoding == format.Plain && len(c.plain) > 0 { // Its differences are too large to be safe.
		c.makeDeltasPlain()
	}
	c.totals.slots, c.rowsInPages = c.totals.slots+int64(c.slots), c.rowsInPages+c.rows
	c.rows, c.slots, c.size, c.valueBytes = 0, 0, 0, 0
	c.rep, c.def, c.plain = c.rep[:0], c.def[:0], c.plain[:0]
	if c.indexing && c.repeats == yes {
		c.indexer.startChunk(c.leaf)
	}
	c.indexer.startPage()
}

// compressPage compresses the open page into the scratch, and returns its size before that.
func (c *columnWriter) compressPage() (size int, encoding format.Encoding) {
	s := c.scratch
	s.body = c.appendLevels(c.appendLevels(s.body[:0], c.rep, c.leaf.MaxRep), c.def, c.leaf.MaxDef)
	levels := len(s.body)
	if c.repeatsPay() {
		c.repeats = yes
		if size, ok := c.compressRepeats(s.body); ok {
			return size, format.Plain
		}
		c.spellOut()
	}
	values, encoding := c.encodeValues()
	c.compressData(s, c.leaf, values, encoding)
	return levels + len(values), encoding
}

// appendLevels encodes the open page's levels. Those after the last of levels equal limit.
func (c *columnWriter) appendLevels(dst, levels []byte, limit uint8) []byte {
	if limit == 0 {
		return dst
	}
	at := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	if len(levels) == 0 {
		dst = rle.AppendRun(dst, int32(limit), c.slots, bits.Len8(limit))
	} else {
		mem.Fill(mem.Extend(&levels, c.slots-len(levels)), limit)
		dst = rle.Append(dst, levels, bits.Len8(limit))
	}
	binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at-4))
	return dst
}

// finishPage returns a whole page in a buffer from mem.Get, and counts it. Its body of so many bytes is in the scratch, compressed.
func (c *columnWriter) finishPage(size int, h format.PageHeader) []byte {
	s := c.scratch
	h.UncompressedPageSize, h.CompressedPageSize = int32(size), int32(len(s.packed))
	h.CRC = int32(crc32.ChecksumIEEE(s.packed))
	s.header = safethrift.Append(s.header[:0], &h)
	page := append(append(mem.Get(len(s.header) + len(s.packed))[:0], s.header...), s.packed...)
	c.totals.compressed += int64(len(page))
	c.totals.expanded += int64(len(s.header) + size)
	return page
}

func (c *columnWriter) endChunk() {
	if c.slots > 0 {
		c.endPage(false)
	}
	if c.resting > 0 {
		c.resting--
	} else if !c.indexed && c.repeats != yes && c.totals.slots < shortChunk && c.totals.slots-c.totals.nulls >= tellingValues {
		c.resting = dictionaryRest
	}
	if c.indexed && c.codec == format.Uncompressed && c.indexer.Entries().Slots() == 0 {
		c.makeNullsPlain()
	}
	if c.indexed {
		c.pages = slices.Insert(c.pages, 0, c.dictionaryPage())
	}
}

// plainBytes returns a function that gives the size of some flat values in the plain encoding.
func plainBytes(values *columnar.Column) func(first, end int) int {
	return func(first, end int) int {
		return len(values.SlotData(first, end)) + 4*(end-first)*mem.Bit(values.Leaf.Width == 0)
	}
}

func (c *columnWriter) dictionaryPage() []byte {
	entries, s := c.indexer.Entries(), c.scratch
	n, bytesOf := entries.Slots(), plainBytes(entries)
	size := bytesOf(0, n)
	c.compressEntries(s, entries, size, func(yield func([]byte) bool) {
		for from := 0; from < n; {
			to, _ := fit(bytesOf, from, n, 2*largestPage)
			piece := entries.Present(from, to, nil)
			if c.first == nil {
				c.bounds.add(&piece)
			}
			s.body = appendPlain(s.body[:0], &piece)
			if !yield(s.body) {
				return
			}
			from = to
		}
	})
	return c.finishPage(size, format.PageHeader{
		Type:                 format.DictionaryPage,
		DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: int32(n), Encoding: format.Plain}),
	})
}

// describe returns what the footer says of a finished chunk that starts at an offset.
func (c *columnWriter) describe(offset int64) (format.ColumnMetaData, []format.PageLocation) {
	m := format.ColumnMetaData{
		Type: c.leaf.Physical, Encoding: []format.Encoding{format.Plain, format.RLE}, PathInSchema: c.leaf.Path, Codec: c.codec,
		NumValues: c.totals.slots, TotalUncompressedSize: c.totals.expanded, TotalCompressedSize: c.totals.compressed,
		DataPageOffset: offset, Statistics: format.Statistics{NullCount: c.totals.nulls},
	}
	m.Statistics.MinValue, m.Statistics.MaxValue = c.bounds.result(c.leaf)
	if c.leaf.Width == 0 {
		m.SizeStatistics.UnencodedByteArrayDataBytes = c.totals.valueBytes
	}
	if c.deltas {
		m.Encoding = append(m.Encoding, format.DeltaBinaryPacked)
	}
	if c.indexed {
		m.Encoding = append(m.Encoding, format.RLEDictionary)
		m.DictionaryPageOffset, m.DataPageOffset = offset, offset+int64(len(c.pages[0]))
	}
	for i := range c.locations {
		c.locations[i].Offset += m.DataPageOffset
	}
	return m, c.locations
}
