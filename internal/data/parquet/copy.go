package parquet

import (
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/rare"
)

// Copying saves encoding and compressing, and nothing else. The rows are still decoded and passed to Write,
// so damage is noticed as ever. Only the bodies of pages are taken from the input. Their headers and checksums,
// the statistics and the index of pages are made here. See journal/copied-chunks.md.

const (
	// So many of a chunk's rows, or an eighth of them, are encoded to see how large our own chunk would be.
	trialRows = 8 * trialValues
	// A trial's result holds for so many chunks, as long as their bytes a row stay this near.
	trialChunks, trialDrift = 16, 0.05
)

// copying is the state of a row group that has copied chunks.
type copying struct {
	source  *Stored
	columns []*copiedChunk // by column, and nil for one that is encoded
	room    int            // for those that are encoded
}

// A trial is what encoding the first rows of a stored chunk has shown.
type trial struct {
	stored, own float64 // bytes a row
	left        int     // chunks
}

// Copy says that the next rows to be written are exactly those of s: column i is leaf from[i] of its view, unless that is
// negative. They become a row group, which has each chunk of s that suits the file and is at most 1+slack times as
// large as encoding would make it. s must stay valid until its last row has been written.
func (gw *RowGroupWriter) Copy(s *Stored, from []int, slack float64) error {
	if err := gw.Flush(); err != nil {
		return err
	}
	if gw.trials == nil {
		gw.trials = make([]trial, len(gw.columns))
	}
	bytes, _ := s.view.Weigh(s.group)
	g := &copying{source: s, columns: make([]*copiedChunk, len(gw.columns)), room: max(gw.writer.groupBytes, 2*int(bytes))}
	for i, leaf := range from {
		if leaf < 0 {
			continue
		}
		c, t := &gw.columns[i], &gw.trials[i]
		chunk := s.chunk(leaf, c.leaf, c.codec)
		if chunk == nil || !c.accepts(chunk) {
			continue
		}
		if t.renew(s, chunk, c); t.stored <= t.own*(1+slack) {
			g.columns[i], gw.copying = &copiedChunk{storedChunk: chunk, page: mem.Bit(chunk.indexed)}, g
		}
	}
	return nil
}

// accepts reports whether a chunk keeps to the column's rule for dictionaries.
func (c *columnWriter) accepts(chunk *storedChunk) bool {
	if c.mustIndex {
		return !chunk.plain
	}
	// Should the rows have to be encoded after all, long values without their dictionary could take any amount of memory.
	const widest = 8
	return !chunk.indexed || c.mayIndex && c.leaf.Width > 0 && c.leaf.Width <= widest
}

// renew makes t hold for a chunk. c's own chunk must be empty, and is left so.
func (t *trial) renew(s *Stored, chunk *storedChunk, c *columnWriter) {
	stored := float64(chunk.bytes) / float64(s.group.Rows)
	if t.left--; t.left > 0 && math.Abs(stored-t.stored) <= trialDrift*t.stored {
		return
	}
	rows, resting := min(trialRows, int(s.group.Rows+7)/8), c.resting
	err := s.decode(chunk, rows, c)
	hopeful := c.indexing
	c.endChunk()
	*t = trial{stored: stored, own: float64(c.totals.compressed) / float64(rows), left: trialChunks}
	// Damage is for the rows' reader to report. A dictionary gains more with every row, so a trial cannot tell how much.
	if err != nil || hopeful && chunk.plain {
		t.own = 0
	}
	c.resting = resting
	c.startChunk()
}

// abandon encodes the rows that the copied columns have had so far, for a row group that must end early.
func (g *copying) abandon(columns []columnWriter, rows int) error {
	for i, c := range g.columns {
		if c != nil {
			if err := g.source.decode(c.storedChunk, rows, &columns[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// endChunks ends the chunks of the open row group, whether they are copied or encoded.
func (gw *RowGroupWriter) endChunks() error {
	g := gw.copying
	gw.copying = nil
	if g != nil && int64(gw.rows) < g.source.group.Rows {
		if err := g.abandon(gw.columns, gw.rows); err != nil {
			return err
		}
		g = nil
	} else if g != nil {
		rare.Note(g.source.ctx, rare.CopiedChunks)
	}
	for i := range gw.columns {
		if c := g.column(i); c != nil {
			c.become(&gw.columns[i])
		} else {
			gw.columns[i].endChunk()
		}
	}
	return nil
}

// limits returns the rows at which the open row group ends, and the bytes for its encoded columns.
func (gw *RowGroupWriter) limits() (rows, bytes int) {
	if g := gw.copying; g != nil {
		return int(g.source.group.Rows), g.room
	}
	return maxGroupRows, gw.writer.groupBytes
}

func (g *copying) column(i int) *copiedChunk {
	if g == nil {
		return nil
	}
	return g.columns[i]
}

// A copiedChunk gathers a stored chunk's statistics from its rows.
type copiedChunk struct {
	*storedChunk
	page, row int // where the next row is
	bounds    bounds
	totals    chunkTotals

	dictionary *columnar.Dictionary
	bounded    []bool // by its entries
	fresh      []int32
}

func (c *copiedChunk) write(src *columnar.Column, from, to int, scratch *pageScratch) {
	for from < to {
		p := &c.pages[c.page]
		n := min(to-from, p.values-c.row, trialValues)
		values := src.Present(from, from+n, &scratch.present)
		p.nulls += n - values.Slots()
		c.totals.valueBytes += int64(values.VariableBytes())
		c.bounds.add(c.unbounded(&values, &scratch.flat))
		if from, c.row = from+n, c.row+n; c.row == p.values {
			c.page, c.row = c.page+1, 0
		}
	}
}

// unbounded returns values as a flat column, but for entries of a dictionary that it has returned before.
func (c *copiedChunk) unbounded(values, flat *columnar.Column) *columnar.Column {
	d := values.Dictionary
	if d == nil {
		return values
	}
	if d != c.dictionary {
		c.dictionary, c.bounded = d, c.bounded[:0]
	}
	clear(mem.Extend(&c.bounded, d.Len()-len(c.bounded)))
	c.fresh = c.fresh[:0]
	for _, entry := range values.Indexes {
		if !c.bounded[entry] {
			c.bounded[entry], c.fresh = true, append(c.fresh, entry)
		}
	}
	flat.Reset(values.Leaf)
	flat.GatherValues(&d.Entries, c.fresh)
	return flat
}

// become makes c the finished chunk of a columnWriter that has had no rows.
func (c *copiedChunk) become(w *columnWriter) {
	own := w.scratch.packed
	w.bounds, w.totals, w.indexed = c.bounds, c.totals, c.indexed
	at := int64(0) // from the first data page
	for i, p := range c.pages {
		w.scratch.packed = p.body
		if i == 0 && c.indexed {
			w.pages = append(w.pages, w.finishPage(p.expanded, dictionaryHeader(p.values)))
			continue
		}
		page := w.finishPage(p.expanded, dataHeader(p.values, p.nulls, p.encoding))
		w.pages = append(w.pages, page)
		w.locations = append(w.locations, format.PageLocation{Offset: at, CompressedPageSize: int32(len(page)), FirstRowIndex: w.totals.slots})
		at, w.totals.slots, w.totals.nulls = at+int64(len(page)), w.totals.slots+int64(p.values), w.totals.nulls+int64(p.nulls)
	}
	w.scratch.packed = own
}

func dictionaryHeader(entries int) format.PageHeader {
	return format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: int32(entries), Encoding: format.Plain})}
}

func dataHeader(slots, nulls int, e format.Encoding) format.PageHeader {
	return format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(format.DataPageHeader{
		NumValues: int32(slots), Encoding: e, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		Statistics: format.Statistics{NullCount: int64(nulls)},
	})}
}
