package run

import (
	"context"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/split"
)

// A Stage is a plan.Stage that is ready to run.
type Stage struct {
	Source    op.Source
	Operators []op.Operator
	Sink      op.Sink
	// Memory is for the morsels under way alone. One may wait for all of it, so sinks and buckets need another pool.
	Memory *memory.Pool
	// Idle, if not nil, is called when the sink must wait for its next morsel.
	Idle func()
}

// mostAhead bounds the morsels that wait for the sink, if they reserve too little for memory to do that.
const mostAhead = 16

// Run takes morsels until there are no more, so a rank that is late can stop giving them. morsels must not wait. While the sink takes
// one, the next are opened and looked up, which keeps the link busy both ways. After an error,
// what the sink has taken must be discarded. Either way, all of the morsels' memory has been released.
func (s *Stage) Run(ctx context.Context, morsels iter.Seq[split.Span]) error {
	var preparing atomic.Bool
	ready := make(chan *flight, mostAhead)
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error {
		defer close(ready)
		for span := range morsels {
			preparing.Store(true)
			f, err := s.begin(ctx, span)
			if preparing.Store(false); err != nil {
				return err
			}
			select {
			case ready <- f:
			case <-ctx.Done():
				f.end()
				return ctx.Err()
			}
		}
		return nil
	})
	running.Go(func() error {
		for f := range ready {
			if err := s.finish(ctx, f); err != nil {
				return err
			}
			if s.Idle != nil && len(ready) == 0 && preparing.Load() {
				s.Idle()
			}
		}
		return nil
	})
	err := running.Wait()
	for f := range ready {
		f.end()
	}
	return err
}

// A flight is a morsel that has been begun.
type flight struct {
	span   split.Span
	rows   op.Rows
	held   *memory.Reservation
	cancel context.CancelFunc
}

func (s *Stage) begin(ctx context.Context, span split.Span) (_ *flight, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	f := &flight{span: span, held: s.Memory.Reserve()}
	ctx, f.cancel = context.WithCancel(ctx)
	m := op.Morsel{Span: span, Memory: f.held}
	f.rows, err = s.Source.Open(ctx, m)
	for i := 0; err == nil && i < len(s.Operators); i++ {
		f.rows, err = s.Operators[i].Apply(ctx, m, f.rows)
	}
	if err != nil {
		f.end()
		return nil, err
	}
	return f, nil
}

func (s *Stage) finish(ctx context.Context, f *flight) error {
	defer f.end()
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Sink.Take(ctx, f.span, f.rows)
}

func (f *flight) end() {
	f.cancel()
	f.held.Release()
}
