package op

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
)

// Rows are a morsel's rows at one point of a stage. They are computed as they are read, from
// the compressed input, and can be read any number of times. So a lookup reads only the keys
// before it asks for their partners, and nobody holds a morsel decoded.
//
// An operator's Read reads its own input: it changes the Want on its way to the source, and wraps each Consumer.
type Rows interface {
	Schema() *columnar.Schema
	// Read divides the rows among some consumers, and runs each in a goroutine. A single one gets them all, in order.
	// Every reading gives the same rows, though in other batches. Only the last may count them.
	Read(ctx context.Context, want Want, to ...Consumer) error
}

// A Want says what a reading is for. The zero value reads all fields, in order.
type Want struct {
	// Fields are distinct, and a batch has only their columns. None means all.
	Fields []int
	// Last says that the rows will not be read again, so their input can go as it is read.
	Last bool
	// Again says that the reader knows the rows by their Offset from an earlier reading, which had one consumer.
	Again bool
	// Regroup allows any order within a batch that makes the output smaller. It excludes Again.
	Regroup bool
	// Added is the bytes that the reader adds to each row, which count towards the size of a batch.
	Added int
	// GroupBytes is the size of the row groups that are made of the rows, if any are. A part should fill one.
	GroupBytes int
	// Enough, if not nil, is set once the reader drops all further rows. Those then need not be made. The source is still read to its end, since it is counted.
	Enough *atomic.Bool
	// Progress, if not nil, is told of the source's rows when they have been consumed. Goroutines call it at once.
	Progress func(rows int64)
}

// A Batch is some rows. It is valid until the call that got it returns, and must not be changed.
type Batch struct {
	*columnar.Batch
	// Offset is how many rows of the morsel come before it, rejected ones included. With several consumers it needs Want.Again.
	Offset int64
	// Rejected lists, in order, the rows that a filter has removed. They stay, since moving
	// the others would copy every column. They are the same in every reading.
	Rejected []int32
	// Bucket, for the rows of a set, is the first of the buckets that they were fetched for.
	Bucket int
	// Blank is how many rows it has if it has no columns.
	Blank int
}

// Rows returns how many it has.
func (b Batch) Rows() int {
	if len(b.Columns) == 0 {
		return b.Blank
	}
	return b.Batch.Rows()
}

// Keys reads the batch's keys. Those of rejected rows are Null.
func (b Batch) Keys(format *key.Format, keys *key.Keys) {
	format.Read(b.Batch, keys)
	keys.Rejected = append(keys.Rejected[:0], b.Rejected...)
	for _, row := range b.Rejected {
		keys.Null[row] = true
	}
}

// A Consumer is one goroutine's way to the sink. All but Take may be nil.
type Consumer struct {
	Take func(Batch) error
	// Begin and End are called around the batches of each Part, by a source whose rows have an order.
	Begin func(Part) error
	End   func() error
	// Done is called after the consumer's last batch, unless there was an error.
	Done func() error
	// Groups is set if the rows are written.
	Groups Groups
}

// A Part is a run of rows that one consumer gets.
type Part struct {
	// Wait returns when all parts before it have ended.
	Wait func() error
}

// Groups are the row groups that a consumer's rows go to. Whoever makes dictionaries does well to fit them to those.
type Groups interface {
	// BetweenGroups reports whether the next rows begin a row group.
	BetweenGroups() bool
	EndGroup() error
}

// Feed is a source's part of Read: it runs feed for all consumers at once, and then their Done.
func Feed(ctx context.Context, to []Consumer, feed func(context.Context, Consumer) error) error {
	running, ctx := errgroup.WithContext(ctx)
	for _, c := range to {
		running.Go(func() error {
			if err := feed(ctx, c); err != nil || c.Done == nil {
				return err
			}
			return c.Done()
		})
	}
	return running.Wait()
}

// Advance tells Progress of some rows.
func (w *Want) Advance(rows int) {
	if w.Progress != nil {
		w.Progress(int64(rows))
	}
}

// HasEnough reports whether Enough is set.
func (w *Want) HasEnough() bool { return w.Enough != nil && w.Enough.Load() }

// FieldsOf returns the fields that are wanted of a schema, in a new slice.
func (w *Want) FieldsOf(s *columnar.Schema) []int {
	fields := slices.Clone(w.Fields)
	for field := 0; len(w.Fields) == 0 && field < len(s.Fields); field++ {
		fields = append(fields, field)
	}
	return fields
}

// Keep returns some distinct rows of src, given in order: src itself if those are all, or else scratch, which is valid only as long as src.
func Keep(scratch, src *columnar.Batch, rows []int32) *columnar.Batch {
	if len(rows) == src.Rows() {
		return src
	}
	scratch.Borrow(src, rows)
	return scratch
}

// Take returns any rows of src, in scratch.
func Take(scratch, src *columnar.Batch, rows []int32) *columnar.Batch {
	for i := range mem.Resize(&scratch.Columns, len(src.Columns)) {
		scratch.Columns[i].Reset(src.Columns[i].Leaf)
	}
	scratch.Gather(src, rows)
	return scratch
}

// Choose makes dst some columns of src, in their memory, and returns it.
func Choose(dst, src *columnar.Batch, columns []int) *columnar.Batch {
	dst.Columns = slices.Grow(dst.Columns[:0], len(columns))
	for _, column := range columns {
		dst.Columns = append(dst.Columns, src.Columns[column])
	}
	return dst
}

// Spares keep buffers from one morsel to the next, since fresh memory is dear. A sync.Pool
// would drop them at collections, and hold more than were ever in use. They are goroutine-safe.
type Spares[T any] struct {
	mu   sync.Mutex
	free []*T
}

// Get returns one that was put back, or else a zero one.
func (s *Spares[T]) Get() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.free) == 0 {
		return new(T)
	}
	last := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return last
}

// Put gives one back.
func (s *Spares[T]) Put(spare *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, spare)
}
