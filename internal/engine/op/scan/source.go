package scan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/compute"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/internal/engine/where"
)

// Open returns a table that is ready for a scan. It does no I/O, and a worker should keep it, with the footers that it has read.
func Open(t *plan.Table, s *plan.Scan) (*Table, error) {
	whole, err := columnar.ParseSchema(t.Schema)
	if err != nil {
		return nil, err
	}
	var own *columnar.Schema
	if t.Own != nil {
		if own, err = columnar.ParseSchema(t.Own); err != nil {
			return nil, err
		}
	}
	opened := &Table{Opener: table.NewOpener(whole, s.Fields).Declare(t.Declared)}
	if opened.Members = s.Members; s.Filter != nil {
		if opened.Condition, err = compute.NewFilter(s.Filter, opened.Schema); err != nil {
			return nil, err
		}
	}
	if opened.Filter, err = where.Compile(s.Where, opened.Schema, own); err != nil || !t.Skips {
		return opened, err
	}
	if opened.Audited = opened.Filter.Fields(); s.Filter != nil {
		opened.Audited = slices.Compact(slices.Sorted(slices.Values(append(opened.Audited, s.Filter.Columns()...))))
	}
	return opened, nil
}

// Limits bound the memory of one reading of a Source's rows.
type Limits struct {
	Window int // bytes that a reader takes at a time
	// BatchRows and BatchBytes are for the last reading, and KeyBytes is for a batch of an earlier one.
	BatchRows, BatchBytes, KeyBytes int
	// The rest are as in parquet.ReadOptions. The consumers share PageBytes.
	PageBytes, ColumnBytes, RowBytes int
	WaitBytes                        int
	Crowded                          bool
	Exceeding                        func()
	Spill                            func(context.Context) parquet.Spill
}

// A Source is a plan.Scan as an op.Source. Goroutines may share it, once all morsels are added.
type Source struct {
	Table  *Table
	Limits Limits
	// Keeps, if not nil, reports whether what was fetched for a morsel outlasts its context, with its room. Later morsels may then never be fetched.
	Keeps func(split.Span) bool

	added   map[split.Span][]*Input
	batches op.Spares[columnar.Batch]
}

// Add lets a morsel be opened, once. f fetches its pieces, unless ctx has ended by their turn.
func (s *Source) Add(ctx context.Context, f *Fetcher, m plan.Morsel) {
	if m.Rows() == 0 {
		return
	}
	if s.added == nil {
		s.added = map[split.Span][]*Input{}
	}
	inputs := s.Table.Inputs(m.Pieces)
	s.added[m.Span] = inputs
	f.Add(ctx, inputs)
}

// Open returns the rows of a morsel that was added. What was fetched for it is freed by the last reading, or when ctx ends.
func (s *Source) Open(ctx context.Context, m op.Morsel) (op.Rows, error) {
	inputs, added := s.added[m.Span]
	r := &rows{source: s, inputs: inputs}
	if !added && m.Rows() > 0 {
		return nil, fmt.Errorf("the rows %d to %d are not a morsel of this scan", m.From, m.To)
	}
	context.AfterFunc(ctx, func() {
		if s.Keeps == nil || !s.Keeps(m.Span) {
			r.release()
		}
	})
	return r.passing(), nil
}

// Fetched returns what has been fetched for a morsel and not freed, for a Fetcher's Had.
func (s *Source) Fetched(morsel split.Span) (downloads []table.Download) {
	for _, in := range s.added[morsel] {
		if e := in.fetched.Load(); e != nil {
			downloads = append(downloads, *e)
		}
	}
	return downloads
}

// Rows returns the rows of some pieces without a Fetcher. Each reading fetches what it needs as it goes.
func (s *Source) Rows(pieces []Piece) op.Rows {
	r := &rows{source: s, inputs: s.Table.Inputs(pieces)}
	for _, in := range r.inputs {
		in.Offset, in.Bytes = 0, 0
	}
	return r.passing()
}

type rows struct {
	source  *Source
	inputs  []*Input
	reading sync.RWMutex // keeps release from a reading that is being cancelled

	mu sync.Mutex // for what earlier readings have found
	// decoded has the fields that they have read.
	decoded []int
	// rejected is nil until one with a single consumer has ended.
	rejected *stream.Marks
}

func (r *rows) passing() op.Rows {
	if condition := r.source.Table.Condition; condition != nil {
		return condition.Of(r)
	}
	return r
}

func (r *rows) release() {
	r.reading.Lock()
	defer r.reading.Unlock()
	for _, in := range r.inputs {
		if in.Bytes == 0 {
			continue
		}
		select {
		case <-in.ready:
		case <-in.ctx.Done(): // Its fetch fails, if it ever begins.
		}
		select {
		case <-in.ready:
			Release(in)
		default:
		}
	}
}

func (r *rows) Schema() *columnar.Schema { return r.source.Table.Schema }

// plan returns a reading for so many consumers, and the fields that it decodes. The last one has all that no other has
// had, so that a damaged file fails the job whatever is wanted of it.
func (r *rows) plan(want op.Want, consumers int) (all reading, fields []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	schema, filter := r.Schema(), r.source.Table.Filter
	if all.known = r.rejected; all.known != nil {
		filter = nil
	} else if filter != nil && !want.Last && consumers == 1 {
		all.noting = new(stream.Marks)
	}
	wanted, needed := want.FieldsOf(schema), slices.Repeat([]bool{want.Last}, len(schema.Fields))
	for _, field := range r.decoded {
		needed[field] = false
	}
	for _, field := range slices.Concat(wanted, filter.Fields()) {
		needed[field] = true
	}
	for field, is := range needed {
		if is {
			fields = append(fields, field)
		}
	}
	for i, field := range wanted {
		wanted[i], _ = slices.BinarySearch(fields, field)
	}
	all.want, all.schema = want, schema.Select(fields...)
	all.filter, all.columns = filter.On(all.schema), all.schema.LeavesOf(wanted)
	return all, fields
}

func (r *rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	r.reading.RLock()
	defer r.reading.RUnlock()
	finish := byPositions(&want, r.inputs)
	all, fields := r.plan(want, len(to))
	limits, batches := &r.source.Limits, &r.source.batches
	options := limits.forRows(want, len(to))
	if !want.Last && len(want.Fields) > 0 {
		options, batches = limits.forKeys(len(to)), new(op.Spares[columnar.Batch])
	}
	options.Fields = fields
	if len(r.inputs) > 0 && r.inputs[0].Text != nil && want.GroupBytes == 0 {
		options.SegmentBytes = min(options.SegmentBytes, cachedText)
	}
	all.scan = Start(ctx, r.inputs, options)
	defer all.scan.Close()
	err := op.Feed(ctx, to, func(ctx context.Context, c op.Consumer) error {
		defer context.AfterFunc(ctx, all.scan.Cancel)()
		one := all
		one.to, one.batch = c, batches.Get()
		defer batches.Put(one.batch)
		for i := range mem.Resize(&one.batch.Columns, len(all.schema.Leaves)) {
			one.batch.Columns[i].Reset(&all.schema.Leaves[i])
		}
		return all.scan.EachSegment(func(s *Segment) error { return one.segment(ctx, s) })
	})
	if err == nil {
		finish()
	}
	if err == nil && !want.Last {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.decoded, r.rejected = append(r.decoded, fields...), cmp.Or(r.rejected, all.noting)
	}
	return err
}

// A reading is one consumer's part of a Read.
type reading struct {
	want    op.Want
	scan    *Scan
	schema  *columnar.Schema // of batch
	columns []int            // of batch, that are wanted
	// The rejected rows are known, or else filter finds them. They then go into noting, unless that is nil.
	filter        *where.Filter
	known, noting *stream.Marks

	to       op.Consumer
	batch    *columnar.Batch
	chosen   columnar.Batch
	rejected []int32
}

// reject finds the rejected rows of the batch, which has some offset.
func (r *reading) reject(offset int64) []int32 {
	if r.known != nil {
		r.rejected = r.known.Among(r.rejected[:0], offset, r.batch.Rows())
	} else if r.rejected = r.filter.Reject(r.rejected[:0], r.batch); r.noting != nil {
		r.noting.Add(offset, r.rejected)
	}
	return r.rejected
}

func (r *reading) segment(ctx context.Context, s *Segment) error {
	part := op.Part{Wait: func() error {
		select {
		case <-s.Previous:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}}
	err := s.Read(ctx, r.batch, func(first int64) error {
		if first == s.From && r.to.Begin != nil {
			if err := r.to.Begin(part); err != nil {
				return err
			}
		}
		defer r.want.Advance(r.batch.Rows())
		offset := s.Offset + first - s.From
		return r.to.Take(op.Batch{Batch: op.Choose(&r.chosen, r.batch, r.columns), Offset: offset, Rejected: r.reject(offset)})
	})
	if err != nil || r.to.End == nil {
		return err
	}
	if err := r.to.End(); err != nil {
		return err
	}
	defer close(s.Done)
	return part.Wait()
}

// leastSpill is a few slabs of the smallest workers, which have no memory to spare for an upload.
const leastSpill = 12 * plan.MiB

// segmentsAhead lets one segment be decoded while the others wait for their first byte.
const segmentsAhead = 3

// segmentBytes is large because a batch does not span segments, and the more rows are regrouped at once, the smaller
// the output. Rows take twice as much in a batch, and a segment goes on to the end of a row group.
func (l *Limits) segmentBytes() int { return max(l.Window*3/4, l.BatchBytes*3/8) }

// forRows returns how some readers read all fields.
func (l *Limits) forRows(want op.Want, readers int) Options {
	// No row group spans segments. One holds several times its input, with the partners and its dictionaries.
	return Options{SegmentBytes: max(l.segmentBytes(), want.GroupBytes/4), Ahead: segmentsAhead, Release: want.Last, ReadOptions: parquet.ReadOptions{
		BatchRows: l.BatchRows, BatchBytes: l.BatchBytes, Window: l.Window, PageBytes: l.PageBytes / readers, ColumnBytes: l.ColumnBytes,
		RowBytes: l.RowBytes, Encoded: true, Crowded: l.Crowded, Exceeding: l.Exceeding, Spill: l.Spill, LeastSpill: leastSpill, WaitBytes: l.WaitBytes,
	}}
}

// forKeys returns how some readers read a few fields. Those of a row group are a small read, and only segments are fetched side by side.
func (l *Limits) forKeys(readers int) Options {
	return Options{SegmentBytes: 1 << 20, Ahead: mostFetches, ReadOptions: parquet.ReadOptions{
		BatchBytes: l.KeyBytes, Window: l.Window / 4, PageBytes: l.PageBytes / readers, RowBytes: l.RowBytes, Encoded: true, Spill: l.Spill, LeastSpill: leastSpill, WaitBytes: l.WaitBytes,
	}}
}
