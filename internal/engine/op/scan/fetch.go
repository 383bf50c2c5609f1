// Package scan reads pieces of a table. A Fetcher brings them from the store, in order and
// in few requests, and a Scan decodes them.
package scan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op/compute"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/where"
	"lockstep/store"
)

// A Table is an input as a query reads it.
type Table struct {
	*table.Opener
	// Filter rejects some of a Source's rows, which a join then counts. Condition drops some.
	Filter    *where.Filter
	Condition *compute.Filter
	Format    *key.Format
}

// A Piece is rows of one file.
type Piece = plan.Piece

// Rows returns the rows of some pieces.
func Rows(pieces []Piece) (rows int64) {
	for _, p := range pieces {
		rows += p.Rows()
	}
	return rows
}

// An Input is a piece that can be scanned, any number of times until it is released.
type Input struct {
	Piece
	table *Table

	// These are for a piece that has Bytes.
	ctx   context.Context
	ready chan struct{} // closed once view or err is set
	view  *parquet.View
	err   error
	room  *memory.Reservation
}

// Inputs returns the inputs for some pieces. Those that have Bytes must be added to a Fetcher.
func (t *Table) Inputs(pieces []Piece) (inputs []*Input) {
	for _, p := range pieces {
		if len(t.Members) > 0 { // The other members lie between them.
			p.Offset, p.Bytes = 0, 0
		}
		inputs = append(inputs, &Input{Piece: p, table: t, ready: make(chan struct{})})
	}
	return inputs
}

func (in *Input) open(ctx context.Context) (*parquet.View, error) {
	if in.Bytes == 0 {
		return in.table.Open(ctx, in.File)
	}
	select {
	case <-in.ready:
		return in.view, in.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Release frees the memory of inputs that have been scanned.
func Release(inputs ...*Input) {
	for _, in := range inputs {
		if in.view != nil {
			in.view = nil
			in.room.Release()
		}
	}
}

// A Fetcher fetches inputs in the order in which they were added.
//
// The first are needed first, and connections share a link unevenly. So a request starts
// only when those before it would not keep the link busy: when they are small, or have
// ended, or when the store is so slow that the link has been idle for half of the time.
type Fetcher struct {
	// Room is the bytes that may be held until they are released. No input may have more.
	Room int64
	// LinkRate is zero if it is not known. All that there is room for is then asked for at once.
	LinkRate, LinkBurst int64

	inputs []*Input
	began  time.Time
	ended  chan int64 // has the bytes of each request that has ended
	// requests are in flight, for pending bytes. asked is the bytes of all so far.
	requests       int
	pending, asked int64
}

const (
	// busySeconds of the link's time are enough to have asked for. They are many times a request's wait.
	busySeconds = 0.2
	// leastLinkUse is the part of its rate below which the link is not what holds the requests back.
	leastLinkUse = 0.5
	mostFetches  = 16
)

// Add has some inputs fetched, unless ctx has ended by their turn.
func (f *Fetcher) Add(ctx context.Context, inputs []*Input) {
	for _, in := range inputs {
		if in.Bytes > 0 {
			in.ctx, f.inputs = ctx, append(f.inputs, in)
		}
	}
}

// Start begins to fetch. The caller must end the inputs' contexts, and then call wait.
func (f *Fetcher) Start() (wait func()) {
	var running sync.WaitGroup
	running.Go(func() {
		f.ended, f.began = make(chan int64, len(f.inputs)), time.Now()
		pool := memory.NewPool(f.Room)
		for _, in := range f.inputs {
			f.awaitTurn()
			in.room = pool.Reserve()
			in.err = in.room.Hold(in.ctx, in.Bytes)
			f.requests, f.pending, f.asked = f.requests+1, f.pending+in.Bytes, f.asked+in.Bytes
			running.Go(func() {
				in.fetch()
				f.ended <- in.Bytes
			})
		}
	})
	return running.Wait
}

func (f *Fetcher) awaitTurn() {
	for rate := float64(f.LinkRate); f.requests == mostFetches || rate > 0 && float64(f.pending) > busySeconds*rate; {
		var overdue <-chan time.Time
		if f.requests < mostFetches {
			overdue = time.After(time.Duration(float64(f.asked-f.LinkBurst)/(leastLinkUse*rate)*float64(time.Second)) - time.Since(f.began))
		}
		select {
		case bytes := <-f.ended:
			f.requests, f.pending = f.requests-1, f.pending-bytes
		case <-overdue:
			return
		}
	}
}

func (in *Input) fetch() {
	defer close(in.ready)
	if in.err != nil {
		return
	}
	in.view, in.err = in.table.Load(in.ctx, in.File, in.Offset, in.Offset+in.Bytes)
	if in.err != nil {
		in.room.Release()
	}
}

// markFatal makes an error in reading input end the job, if another worker would meet it too.
func markFatal(ctx context.Context, err error, url string) error {
	switch corrupt, isCorrupt := errors.AsType[*parquet.CorruptError](err); {
	case ctx.Err() != nil:
	case isCorrupt:
		return lockstep.Fatal(corrupt)
	case errors.Is(err, parquet.ErrLargePages):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory, or write the file with smaller row groups", err))
	case errors.Is(err, parquet.ErrLargeRow):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory", err))
	case errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		return lockstep.Fatal(fmt.Errorf("%s was changed or removed after the job began: start again, into a new output location", url))
	}
	return err
}
