package parquet

import (
	"errors"
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet/internal/rle"
)

// columnReader turns one column's pages into rows.
type columnReader struct {
	leaf        *columnar.Leaf
	chunk       *chunk
	in          *pageStream
	toSkip      int64 // rows, after seek
	unopened    int64 // slots in later pages, at most
	dictionary  dictionaryValues
	putOff      *laterPage // the dictionary's, until a page needs it
	mayPutOff   bool       // the next page is the first of a file's chunk, whose first row is not wanted
	sharedBytes int        // the pages of a smaller dictionary become dictionary vectors
	lends       bool       // see ReadOptions.Lends
	wholePage   int        // a larger one is expanded as it is read, if it can be
	exact       bool       // see exactWriters
	spareBlock  bool       // see repeatsIndexes
	limited     bool       // by ReadOptions.PageBytes
	row         *rowSize
	auditor     *auditor
	claim       claim
	overhead    int // what it takes beside its pages, unless it is the Reader's only column

	// The open page.
	left     int // slots
	slotSize int // bytes that a slot takes in a batch, on average or at most
	rep, def rle.Decoder
	values   values
	nextReps []byte // decoded, not yet used

	expanded, reps, defs []byte
	ahead                *lookAhead
	skipped              columnar.Column
}

const (
	repsAhead = 16 << 10
	// Runs let a few damaged bytes describe a list of any length.
	largestRow = 1 << 30
)

// A rowSize is what the columns of a Reader have decoded so far of one row that they read by itself.
type rowSize struct{ taken, limit int }

var errLevel = errors.New("a nesting level is out of range")

func (c *columnReader) start(chunk *chunk, in *pageStream, fromStart bool) {
	c.chunk, c.in, c.unopened, c.left, c.nextReps = chunk, in, chunk.slots, 0, nil
	c.values, c.putOff, c.mayPutOff = nil, nil, !fromStart && in.links == nil
	if c.dictionary.release(c.leaf); c.auditor != nil {
		c.auditor.begin(chunk.statistics)
	}
}

// mayWait reports whether its next rows may need bytes from the store.
func (c *columnReader) mayWait() bool {
	_, isStreamed := c.values.(*streamedValues)
	return (c.left == 0 || isStreamed || c.leaf.MaxRep > 0) && (c.in.more() || c.putOff != nil)
}

// finish checks that the row group's last row was the column's too.
func (c *columnReader) finish() error {
	if err := c.nextPage(new(int64)); err != nil || c.left == 0 {
		return err
	}
	return errors.New("there are more rows than the footer says")
}

// seek opens the page that has the row after so many, and leaves the rest of those to skip.
func (c *columnReader) seek(rows int64) error {
	if c.toSkip = rows; rows == 0 {
		return nil
	}
	defer c.skipAlone()()
	if c.leaf.MaxRep > 0 {
		return c.skipLists(&c.toSkip)
	}
	return c.nextPage(&c.toSkip)
}

// skipAlone gives the column a rowSize of its own, since others are skipping other rows.
func (c *columnReader) skipAlone() (end func()) {
	shared := c.row
	c.row = &rowSize{limit: shared.limit}
	return func() { c.row = shared }
}

func (c *columnReader) skip() error {
	defer c.skipAlone()()
	for rows := c.toSkip; rows > 0; {
		step, err := c.ready(int(min(rows, 4096)))
		if err != nil {
			return err
		}
		if c.skipper() == nil || c.leaf.MaxRep > 0 {
			const room = 256 << 10
			step, _ = fit(func(_, rows int) int { return c.sizeOf(rows, room) }, 0, step, room)
		} else {
			step = int(min(rows, int64(c.left)))
		}
		c.skipped.Reset(c.leaf)
		c.row.taken = 0
		if err := c.read(&c.skipped, step); err != nil {
			return err
		}
		rows -= int64(step)
	}
	c.skipped = columnar.Column{}
	return nil
}

// skipper returns the open page's values, if they can be passed over without being copied.
func (c *columnReader) skipper() skipper {
	if _, isStreamed := c.values.(*streamedValues); isStreamed && (c.leaf.Width == 0 || c.leaf.MaxRep > 0) {
		return nil
	}
	v, _ := c.values.(skipper)
	return v
}

func (c *columnReader) skipSlots(v skipper, slots int) error {
	values := 0
	for ; slots > 0; slots -= repsAhead {
		_, present, err := c.readLevels(min(slots, repsAhead))
		if err != nil {
			return err
		}
		values += present
	}
	return v.skip(values, c.leaf.Width)
}

// skipLists passes over pages of a repeated column by their repetition levels
// alone, and leaves one row at least to skip.
func (c *columnReader) skipLists(rows *int64) error {
	var levels [repsAhead]byte
	for {
		if err := c.advance(); err != nil || c.left == 0 {
			return err
		}
		starts, rep := mem.Count(c.nextReps, 0), new(rle.Decoder)
		rep.Follow(&c.rep)
		for left := c.left - len(c.nextReps); left > 0 && int64(starts) < *rows; left -= len(levels) {
			some := levels[:min(left, len(levels))]
			if err := rle.Read(rep, some); err != nil {
				return err
			}
			starts += mem.Count(some, 0)
		}
		if int64(starts) >= *rows {
			// The last row of a skipped page may go on in this one.
			c.skipped.Reset(c.leaf)
			c.row.taken = 0
			return c.read(&c.skipped, 0)
		}
		*rows, c.left, c.nextReps = *rows-int64(starts), 0, nil
	}
}

// ready returns how many rows, from 1 to limit, the open page has.
func (c *columnReader) ready(limit int) (int, error) {
	if err := c.advance(); err != nil {
		return 0, err
	}
	if c.left == 0 {
		return 0, errFewRows
	}
	if c.leaf.MaxRep == 0 {
		return min(c.left, limit), nil
	}
	if c.nextReps[0] != 0 {
		return 0, errors.New("a column starts in the middle of a row")
	}
	_, begun := mem.Pass(c.nextReps, 0, limit+1)
	return max(1, begun-1), nil // the last may go on
}

// sizeOf returns about the bytes that some ready rows take. A page of indexes has no useful average, so it
// assumes the longest entry in every slot. Only if that may be far off, and makes more than enough, does it decode them twice.
func (c *columnReader) sizeOf(rows, enough int) int {
	slots := rows
	if c.leaf.MaxRep > 0 {
		slots, _ = mem.Pass(c.nextReps, 0, rows)
	}
	if slots*c.slotSize > enough && c.leaf.Width == 0 && c.values == values(&c.dictionary) && c.dictionary.longest > columnar.OffsetSize {
		return slots*(c.slotSize-c.dictionary.longest) + c.measureEntries(slots)
	}
	return slots * c.slotSize
}

type lookAhead struct {
	def        rle.Decoder
	dictionary dictionaryValues
}

// measureEntries returns the length of the values in the next slots. It stops at any damage, which reading will report.
func (c *columnReader) measureEntries(slots int) (bytes int) {
	const atOnce = 256
	var levelBuffer [atOnce]byte
	var indexBuffer [atOnce]int32
	if c.ahead == nil {
		c.ahead = new(lookAhead)
	}
	def, d := &c.ahead.def, &c.ahead.dictionary
	def.Follow(&c.def)
	d.decoder.Follow(&c.dictionary.decoder)
	d.entries = c.dictionary.entries
	defer func() { d.entries = columnar.Column{} }()
	for offsets := d.entries.Offsets; slots > 0; slots -= atOnce {
		levels := levelBuffer[:min(atOnce, slots)]
		if c.leaf.MaxDef > 0 && rle.Read(def, levels) != nil {
			break
		}
		indexes := indexBuffer[:mem.Count(levels, c.leaf.MaxDef)]
		if d.decode(indexes) != nil {
			break
		}
		for _, i := range indexes {
			bytes += offsets[i+1] - offsets[i]
		}
	}
	return bytes
}

// advance opens a page if need be, and decodes repetition levels ahead.
func (c *columnReader) advance() error {
	if err := c.nextPage(new(int64)); err != nil {
		return err
	}
	kept := len(c.nextReps)
	if c.leaf.MaxRep == 0 || kept >= min(c.left, repsAhead/2) {
		return nil
	}
	if c.reps == nil {
		c.reps = make([]byte, repsAhead)
	}
	c.nextReps = append(c.reps[:0], c.nextReps...)[:min(c.left, repsAhead)]
	if err := rle.Read(&c.rep, c.nextReps[kept:]); err != nil {
		return err
	}
	if !mem.AllAtMost(c.nextReps[kept:], c.leaf.MaxRep) {
		return errLevel
	}
	return nil
}

func (c *columnReader) readAudited(dst *columnar.Column, rows int) error {
	if err := c.read(dst, rows); err != nil || c.auditor == nil {
		return err
	}
	return c.auditor.check(dst, rows)
}

// read appends as many rows as ready allowed, or fewer.
func (c *columnReader) read(dst *columnar.Column, rows int) error {
	if c.leaf.MaxRep == 0 {
		return c.readSlots(dst, rows)
	}
	// Several rows have been seen to fit in a batch, but the end of a single one may not be in sight.
	readSlots := c.readSlots
	if rows <= 1 {
		readSlots = c.readWithinRow
	}
	// Only the start of the next row, perhaps pages later, shows where the last one ends.
	for size := 0; c.left > 0; {
		n, begun := mem.Pass(c.nextReps, 0, rows)
		rows -= begun
		size += n * (max(c.leaf.Width, columnar.OffsetSize) + 2)
		if size > largestRow || len(dst.Data) > 4*largestRow {
			return errors.New("a row is too large to hold")
		}
		dst.AppendRep(c.nextReps[:n])
		c.nextReps = c.nextReps[n:]
		if err := readSlots(dst, n); err != nil || len(c.nextReps) > 0 {
			return err
		}
		if err := c.advance(); err != nil {
			return err
		}
	}
	return nil
}

// readWithinRow is readSlots, but gives up on a row that is too large before that has taken the memory.
func (c *columnReader) readWithinRow(dst *columnar.Column, n int) error {
	const parts = 4
	size := func() int { return len(dst.Data) + columnar.OffsetSize*len(dst.Offsets) }
	for n > 0 {
		some, before := min(n, max(c.row.limit/parts/max(c.slotSize, 1), 1)), size()
		if err := c.readSlots(dst, some); err != nil {
			return err
		}
		n, c.row.taken = n-some, c.row.taken+some+size()-before
		if c.row.taken > c.row.limit {
			return fmt.Errorf("%w (there is room for %d KiB)", ErrLargeRow, c.row.limit>>10)
		}
	}
	return nil
}

// readLevels returns the definition levels of n slots, if any is null, and how many are not.
func (c *columnReader) readLevels(n int) (nulls []byte, present int, err error) {
	c.left -= n
	if c.leaf.MaxDef == 0 || n == 0 || c.def.SkipRun(int32(c.leaf.MaxDef), n) {
		return nil, n, nil
	}
	levels := mem.Resize(&c.defs, n)
	if err := rle.Read(&c.def, levels); err != nil {
		return nil, 0, err
	}
	if !mem.AllAtMost(levels, c.leaf.MaxDef) {
		return nil, 0, errLevel
	}
	if present = mem.Count(levels, c.leaf.MaxDef); present == n {
		return nil, n, nil
	}
	return levels, present, nil
}

func (c *columnReader) readSlots(dst *columnar.Column, n int) error {
	err := c.decodeSlots(dst, n)
	if err == nil && c.left == 0 && c.exact && !(c.spareBlock && c.values == values(&c.dictionary)) && hasLeftOver(c.values) {
		return errLeftOver
	}
	return err
}

func (c *columnReader) decodeSlots(dst *columnar.Column, n int) error {
	if dst == &c.skipped && c.skipper() != nil {
		return c.skipSlots(c.skipper(), n)
	}
	nulls, present, err := c.readLevels(n)
	if err != nil {
		return err
	}
	dst.AppendDef(nulls, n)
	if c.values == values(&c.dictionary) && len(c.dictionary.entries.Data) < c.sharedBytes {
		return c.dictionary.readIndexes(dst, nulls, present)
	}
	dst.Flatten()
	if present > 0 {
		if err := c.values.read(dst, present); err != nil {
			return err
		}
	}
	if nulls != nil {
		dst.Spread(nulls, present)
	}
	if v, ok := c.values.(*streamedValues); ok && c.left == 0 { // Whoever has the next rows may never see this page.
		return v.close()
	}
	return nil
}
