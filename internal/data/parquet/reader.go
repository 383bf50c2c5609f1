package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/rare"
)

// ReadOptions shape a Reader. Zero means the default.
type ReadOptions struct {
	Fields     []int // to read: batches are of Schema.Select(Fields...). Default: all
	BatchRows  int   // at most; default 8,192
	BatchBytes int   // a batch ends soon after it has this Size; default 4 MiB
	Window     int   // bytes to fetch at a time; default 16 MiB. A Reader holds three times that, and a page of each column
	// PageBytes and RowBytes keep large pages and rows from killing a worker; no gain in time was measured. They are off
	// because only the caller knows its memory. Set them in a worker. See journal/large-pages.md and
	// journal/bugs/long-list-kills-workers.md.
	PageBytes int // for those pages. Past it, reading is slow; past 1.5 times it in one column, ErrLargePages. Default: no limit
	RowBytes  int // a larger row is ErrLargeRow. Default: no limit
	// ColumnBytes, if it is more than PageBytes, takes their place once columns are read one at a time. So it
	// decides whether a file can be read, but not where its batches end.
	ColumnBytes int
	// Exceeding, if not nil, is called before a Reader takes twice PageBytes, for a page that is larger than that.
	Exceeding func()
	// Spill, if not nil, begins a place for rows. Past PageBytes, a Reader then fetches each row twice, and not its pages for every few rows.
	// It is off because only the caller has such a place. Set it in a worker. See journal/wide-row-groups.md.
	Spill func(context.Context) Spill
	// LeastSpill is the size of rows that are not worth the memory which a Spill takes.
	LeastSpill int
	// Crowded leaves several columns only half of PageBytes. One that is read by itself has as much as ever.
	// It helps a shuffle of very many columns to fit a small worker; that gain was not measured by itself. It is off because
	// reading may be slower. The planner turns it on for such a shuffle. See journal/bugs/wide-table-kills-small-workers.md.
	Crowded bool
	// Near says that a request costs no wait, as for a local file. Windows are then small, which spares fresh memory.
	Near bool
	// Waste is how many bytes that are not wanted may be fetched to save requests. Default: 512 KiB.
	Waste int
	// WaitBytes could be fetched in the time that a request waits. If a page of each column takes less, those before
	// the wanted rows are fetched, and not hopped over. Default: few, as on a slow link.
	WaitBytes int
	// Encoded lets a batch have dictionary vectors, where the file has dictionary pages or a View a constant.
	// Together with the writer's larger dictionaries and deltas, it took a row of `nightly` from 488 ns to 392. It is off
	// because the caller must handle such vectors. Turn it on if it does. See journal/dictionary-vectors.md.
	Encoded bool
	// Lends lets those dictionaries be Lent, and so use their memory again. That takes a quarter off the memory of a scan of TPC-H. It is off
	// because a batch is then valid only until the next call of Next or Close. Turn it on if none is kept. See journal/cpu-of-queries.md.
	Lends bool

	exact   bool  // never fetch the columns that lie between the chosen ones
	audited []int // see View.Auditing
}

func (o ReadOptions) withDefaults() ReadOptions {
	o.BatchRows, o.BatchBytes = cmp.Or(o.BatchRows, 8192), cmp.Or(o.BatchBytes, 4<<20)
	o.RowBytes = cmp.Or(o.RowBytes, math.MaxInt)
	return o
}

// room returns the bytes for the pages of so many columns that are read together.
func (o ReadOptions) room(columns int) int {
	room := cmp.Or(o.PageBytes, math.MaxInt/2)
	if o.Crowded && columns > 1 {
		return room / 2
	}
	return room
}

// A dictionary that a batch refers to cannot have its memory used again. So if it is
// larger than this many batches, the Reader copies its values instead. So it does past
// this part of a column's room, since whoever has the batch may hold it beside the next one.
const sharedBatches, sharedPart = 4, 4

// columnBytes is about what a columnReader and its decoders take.
const columnBytes = 4 << 10

// Reader reads a range of rows in order, fetching ahead within the range.
type Reader struct {
	fetcher *fetcher
	options ReadOptions
	columns []columnReader

	row, stop int64 // the next row, and where to leave its group
	group     int
	rowBytes  int // in the last step
	longRow   rowSize
	room      *pageRoom
	part      *part
	ahead     future[*part]
	slab      *slab  // in place of columns, once their pages have proved too large
	sieve     *sieve // nil unless the file has deleted rows
	err       error
}

// Read returns a Reader of the file's rows from to to, which may span row groups.
func (f *File) Read(ctx context.Context, from, to int64, o ReadOptions) *Reader {
	return f.read(ctx, from, to, f.Schema.LeavesOf(o.Fields), o)
}

func (f *File) read(ctx context.Context, from, to int64, leaves []int, o ReadOptions) *Reader {
	if f.shortened != nil && 0 <= from && from < to && to <= f.Rows {
		return f.readShortened(ctx, from, to, leaves, o)
	}
	r := &Reader{options: o.withDefaults(), row: from}
	r.fetcher = &fetcher{file: f, to: to, window: int64(cmp.Or(o.Window, 16<<20)), waste: int64(cmp.Or(o.Waste, cheapFetch)), leaves: leaves, exact: o.exact}
	if o.Near {
		r.fetcher.window = min(r.fetcher.window, max(nearWindow, nearColumnWindow*int64(len(leaves))))
	}
	r.fetcher.least, r.fetcher.atOnce = leastWindow(len(leaves), o.room(len(leaves))), columnsAtOnce(o.room(len(leaves)))
	if !o.Near {
		r.fetcher.waitBytes, r.fetcher.lateBytes = int64(o.WaitBytes), int64(min(o.PageBytes, o.room(len(leaves)))/latePart)
	}
	r.fetcher.ctx, r.fetcher.cancel = context.WithCancel(ctx)
	if from < 0 || from > to || to > f.Rows {
		r.err = fmt.Errorf("%s has no rows %d to %d", f.URL(), from, to)
	} else if from < to {
		r.begin()
	}
	return r
}

// begin starts to read at r.row.
func (r *Reader) begin() {
	r.fetcher.from, r.stop, r.group = r.row, r.row, r.fetcher.file.groupOf(r.row)
	r.ahead = r.fetcher.startPart(r.group)
}

// makeColumns waits for the first batch, since those of a wide table are large and several Readers may be fetching ahead.
func (r *Reader) makeColumns(wholePages bool) {
	f, room := r.fetcher.file, r.options.room(len(r.fetcher.leaves))
	r.longRow, r.room = rowSize{limit: r.options.RowBytes}, newPageRoom(room)
	r.columns = make([]columnReader, len(r.fetcher.leaves))
	for i, leaf := range r.fetcher.leaves {
		c := &r.columns[i]
		c.row, c.limited, c.lends = &r.longRow, r.options.PageBytes > 0, r.options.Lends
		c.auditor = r.auditorOf(leaf)
		c.exact, c.spareBlock = isExact(f.Writer), repeatsIndexes(f.Writer)
		c.leaf, c.claim.room, c.wholePage = &f.Schema.Leaves[leaf], r.room, min(largePage, room/len(r.columns)/2)
		if len(r.columns) > 1 { // It adds up, and the columns can be read one at a time instead.
			c.overhead = columnBytes + windowsAtOnce*int(r.fetcher.least)
		}
		if wholePages {
			c.wholePage = math.MaxInt
		}
		if r.options.Encoded && c.leaf.MaxRep == 0 {
			c.sharedBytes = min(sharedBatches*r.options.BatchBytes, room/len(r.columns)/sharedPart)
		}
	}
}

// Next replaces b's rows with the next ones, or returns io.EOF. Where batches
// end depends only on the file, the range and the options.
func (r *Reader) Next(b *columnar.Batch) error {
	for {
		if err := r.nextStored(b); err != nil || r.sieve == nil {
			return err
		}
		if r.sieve.sift(b); b.Rows() > 0 {
			return nil
		}
	}
}

func (r *Reader) nextStored(b *columnar.Batch) error {
	b.Reset()
	for i := range r.columns {
		r.columns[i].dictionary.reclaim()
	}
	switch {
	case r.err != nil:
	case r.row == r.fetcher.to:
		r.err = io.EOF
	case r.fetcher.ctx.Err() != nil:
		r.err = context.Cause(r.fetcher.ctx)
	default:
		err := r.next(b)
		if err == nil {
			err = r.settleNesting(b)
		}
		if err != nil {
			r.err = r.fetcher.file.explain(err)
		}
	}
	return r.err
}

// settleNesting leaves b with levels that describe rows, or refuses it. Against the format,
// DuckDB gives a NULL array of a fixed size a slot for each element that it would have.
func (r *Reader) settleNesting(b *columnar.Batch) error {
	f := r.fetcher.file
	leaf := func(i int) *columnar.Leaf { return &f.Schema.Leaves[r.fetcher.leaves[i]] }
	if strings.HasPrefix(f.Writer, "DuckDB") {
		for i := range b.Columns {
			b.Columns[i].DropRepeatedNulls(leaf(i))
		}
	}
	return columnar.CheckNesting(b, leaf)
}

func (r *Reader) next(b *columnar.Batch) error {
	if r.slab == nil {
		row := r.row
		if err := r.fill(b); !errors.Is(err, ErrLargePages) {
			return err
		}
		rare.Note(r.fetcher.ctx, rare.Slabs)
		r.release()
		r.row, r.slab = row, &slab{}
		b.Reset()
	}
	return r.fillFromSlab(b)
}

func (r *Reader) fill(b *columnar.Batch) error {
	row := r.row
	if err := r.fillInSteps(b); !errors.Is(err, errNotStreamed) {
		return err
	}
	r.release()
	b.Reset()
	r.row = row
	r.begin()
	r.makeColumns(true)
	return r.fillInSteps(b)
}

// fillInSteps moves all columns on together, in steps that are sure to stay near the batch's size.
func (r *Reader) fillInSteps(b *columnar.Batch) error {
	rows, bytes := r.options.BatchRows, r.options.BatchBytes
	for rows > 0 && bytes > 0 && r.row < r.fetcher.to {
		if r.row == r.stop {
			if err := r.enterGroup(); err != nil {
				return err
			}
		}
		step, err := r.nextStep(int(min(int64(rows), r.stop-r.row)), max(bytes, r.options.BatchBytes/4))
		if err == nil {
			r.longRow.taken = 0
			// The columns of a single row share its limit, so they take turns.
			err = r.pass(step > 1, func(c *columnReader, i int) error { return c.readAudited(&b.Columns[i], step) })
		}
		r.row += int64(step)
		g := &r.fetcher.file.Groups[r.group]
		if err == nil && r.row == g.First+g.Rows {
			err = r.pass(true, func(c *columnReader, _ int) error { return c.finish() })
			r.group++
		}
		if err != nil {
			return err
		}
		before := r.options.BatchRows - rows
		rows, bytes = rows-step, bytes-b.RangeSize(before, before+step)
		// Going on would merge two dictionaries, which costs more than a short batch after several whole ones.
		if r.options.Encoded && r.row == r.stop && g.Rows >= 2*int64(r.options.BatchRows) {
			break
		}
		if before == 0 && bytes > 0 {
			r.reserve(b, r.options.BatchBytes-bytes)
		}
	}
	return r.checkRows(b, r.options.BatchBytes-bytes)
}

// nextStep returns how many rows, up to limit, all columns have ready that fit in room. The columns share
// that, since among hundreds there is always one whose next value is long.
func (r *Reader) nextStep(limit, room int) (step int, err error) {
	guess := func() int { return min(max(room/(r.rowBytes+r.rowBytes/8+1), 1), limit) }
	if err := r.pass(true, func(c *columnReader, _ int) error { return c.advance() }); err != nil {
		return 0, err
	}
	r.widen(r.room.left)
	step = guess()
	err = r.pass(false, func(c *columnReader, _ int) (err error) {
		step, err = c.ready(step)
		return err
	})
	for err == nil {
		size := 0
		for i := range r.columns {
			size += r.columns[i].sizeOf(step, room/len(r.columns)/4) // so that worst cases alone never keep steps short
		}
		if r.rowBytes = size / step; size <= room || step == 1 {
			break
		}
		step = min(guess(), step-1)
	}
	return step, err
}

// checkRows measures the rows of a batch of some size, if one could be too large.
func (r *Reader) checkRows(b *columnar.Batch, size int) error {
	limit := r.options.RowBytes
	if size <= limit {
		return nil
	}
	for row := range b.Rows() {
		if n := b.RowSize(row); n > limit {
			return fmt.Errorf("%w (%d KiB, and there is room for %d)", ErrLargeRow, n>>10, limit>>10)
		}
	}
	return nil
}

// reserve makes room for a whole batch like the rows that b has, which take so
// many bytes. Growing step by step would touch twice the memory.
func (r *Reader) reserve(b *columnar.Batch, size int) {
	rows := min(int64(r.options.BatchRows), int64(b.Rows())+r.fetcher.to-r.row)
	factor := min(float64(rows)/float64(b.Rows()), float64(r.options.BatchBytes)/float64(size))
	for i := range b.Columns {
		b.Columns[i].Reserve(factor)
	}
}

// pass does something for each column. Those that may wait for the store do so together, if that is allowed:
// a request takes tens of milliseconds, and there may be hundreds of columns.
func (r *Reader) pass(together bool, do func(c *columnReader, i int) error) error {
	named := func(i int) error {
		if err := do(&r.columns[i], i); err != nil {
			return fmt.Errorf("in column %q near row %d, %w", r.columns[i].leaf.Name(), r.row, err)
		}
		return nil
	}
	var err error
	if together && r.part.streams != nil && !r.options.Near && len(r.columns) > 1 {
		err = r.waitTogether(named)
	} else {
		for i := 0; i < len(r.columns) && err == nil; i++ {
			err = named(i)
		}
	}
	if err != nil {
		return err
	}
	return r.room.endPass(r.columns)
}

func (r *Reader) waitTogether(do func(column int) error) (err error) {
	waiting, failed := errgroup.WithContext(context.Background())
	waiting.SetLimit(r.fetcher.atOnce)
	for i := 0; i < len(r.columns) && err == nil && failed.Err() == nil; i++ {
		if r.columns[i].mayWait() {
			waiting.Go(func() error { return do(i) })
		} else {
			err = do(i)
		}
	}
	return cmp.Or(waiting.Wait(), err)
}

func (r *Reader) enterGroup() (err error) {
	if r.columns == nil {
		r.makeColumns(false)
	}
	groups := r.fetcher.file.Groups
	if r.part == nil || r.group == r.part.end {
		r.part.release()
		if r.part, err = r.ahead(); err == nil && r.part.late {
			err = r.fetcher.fetchBlocks(r.part)
		}
		if err != nil {
			return err
		}
		if next := r.part.end; next < len(groups) && groups[next].First < r.fetcher.to {
			r.ahead = r.fetcher.startPart(next)
		}
	}
	g := &groups[r.group]
	r.stop = min(r.fetcher.to, g.First+g.Rows)
	spare := r.options.room(len(r.columns))
	for i := range r.columns {
		in := r.part.stream(i, new(g.chunk(r.fetcher.leaves[i])))
		r.columns[i].start(in.chunk, in, r.row == g.First)
		spare -= in.chunk.usualPages()
	}
	r.widen(spare)
	if r.row > g.First {
		if err := r.pass(true, func(c *columnReader, _ int) error { return c.seek(r.row - g.First - c.in.firstRow) }); err != nil {
			return err
		}
		r.widen(r.room.left)
		return r.pass(true, func(c *columnReader, _ int) error { return c.skip() })
	}
	for i := 0; i < len(r.columns) && err == nil && r.part.streams != nil; i++ {
		err = r.columns[i].reserveFirst()
	}
	return err
}

// widen gives the columns' windows two thirds of some room that their pages leave, as far as larger ones save time.
func (r *Reader) widen(spare int) {
	if r.options.PageBytes > 0 && !r.options.Near {
		r.fetcher.spare = int64(min(spare/3/len(r.columns), cheapFetch))
	}
}

// Close stops fetching. It must be called.
func (r *Reader) Close() {
	r.fetcher.cancel()
	if r.release(); r.slab != nil {
		r.slab.spilled.closeAhead()
	}
	r.slab, r.err = nil, cmp.Or(r.err, io.ErrClosedPipe)
}

func (r *Reader) release() {
	r.fetcher.running.Wait()
	r.part.release()
	for i := range r.columns {
		mem.Put(r.columns[i].expanded)
		r.columns[i].dictionary.release(r.columns[i].leaf)
		r.columns[i].dictionary.reclaim()
	}
	r.part, r.ahead, r.columns = nil, nil, nil
}
