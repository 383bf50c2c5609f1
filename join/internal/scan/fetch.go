// Package scan reads pieces of a table. A Fetcher brings them from the store, in order and
// in few requests, and a Scan decodes them.
package scan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep"
	"lockstep/internal/parquet"
	"lockstep/join/internal/key"
	"lockstep/join/internal/split"
	"lockstep/join/internal/table"
	"lockstep/store"
)

// A Table is an input as the join reads it.
type Table struct {
	*table.Opener
	Format *key.Format
}

// A Piece is rows of one file.
type Piece struct {
	table.File
	split.Span       // of the table
	Base       int64 // the number in the table of the file's first row
	// Offset and Bytes are the part of the file that is fetched ahead, in one request.
	// If Bytes is zero, a scan fetches what it needs as it goes.
	Offset, Bytes int64 `json:",omitempty"`
}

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
	room  *semaphore.Weighted
}

// Inputs returns the inputs for some pieces. Those that have Bytes must be added to a Fetcher.
func (t *Table) Inputs(pieces []Piece) (inputs []*Input) {
	for _, p := range pieces {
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
			in.room.Release(in.Bytes)
		}
	}
}

// A Fetcher fetches inputs in the order in which they were added.
//
// The first are needed first, so no more share the link than it takes to fill it. Two do on
// a store like S3: one runs while the other waits for its first byte. If the store is
// slower or the pieces are small, the link falls behind its rate, and more are started.
type Fetcher struct {
	// Room is the bytes that may be held until they are released. No input may have more.
	Room int64
	// LinkRate is zero if it is not known. All that there is room for is then asked for at once.
	LinkRate, LinkBurst int64

	inputs []*Input
}

// leastFetches and mostFetches bound the requests in flight.
const leastFetches, mostFetches = 2, 16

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
		room, ended := semaphore.NewWeighted(f.Room), make(chan struct{}, len(f.inputs))
		began, inFlight, bytes := time.Now(), 0, -f.LinkBurst
		for _, in := range f.inputs {
			due := began
			if f.LinkRate > 0 {
				due = began.Add(time.Duration(float64(bytes) / float64(f.LinkRate) * float64(time.Second)))
			}
			inFlight = awaitTurn(due, inFlight, ended) + 1
			in.room, in.err, bytes = room, room.Acquire(in.ctx, in.Bytes), bytes+in.Bytes
			running.Go(func() {
				in.fetch()
				ended <- struct{}{}
			})
		}
	})
	return running.Wait
}

// awaitTurn returns once another fetch may start, with the number that are still in flight.
func awaitTurn(due time.Time, inFlight int, ended <-chan struct{}) int {
	for ; inFlight >= leastFetches; inFlight-- {
		var linkIsFree <-chan time.Time
		if inFlight < mostFetches {
			linkIsFree = time.After(time.Until(due))
		}
		select {
		case <-ended:
		case <-linkIsFree:
			return inFlight
		}
	}
	return inFlight
}

func (in *Input) fetch() {
	defer close(in.ready)
	if in.err == nil {
		in.view, in.err = in.table.Load(in.ctx, in.File, in.Offset, in.Offset+in.Bytes)
	}
}

// markFatal makes an error in reading input end the job, if another worker would meet it too.
func markFatal(ctx context.Context, err error, url string) error {
	var corrupt *parquet.CorruptError
	switch {
	case ctx.Err() != nil:
	case errors.As(err, &corrupt):
		return lockstep.Fatal(corrupt)
	case errors.Is(err, parquet.ErrLargePages):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory, or write the file with smaller row groups", err))
	case errors.Is(err, parquet.ErrLargeRow):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory", err))
	case errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		return lockstep.Fatal(fmt.Errorf("%s was changed or removed after the job began: join into a new output location", url))
	}
	return err
}
