package run

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// A Stage is a plan.Stage that is ready to run.
type Stage struct {
	Source op.Source
	// Legs has at least one. Each is at another morsel, so that one lookup asks while the next reads its keys.
	Legs []Leg
	Sink op.Sink
}

// A Leg is some operators that one goroutine applies.
type Leg struct {
	Operators []op.Operator
	// Memory is for what they add to the morsels under way, and nothing else. A morsel may wait for all of it, which
	// only earlier ones have. With one pool for all legs, it could wait for a later one that waits behind it.
	Memory *memory.Pool
}

// mostAhead bounds the morsels that wait for a leg or the sink, if they reserve too little for memory to do that.
const mostAhead = 3

// Run takes morsels until there are no more. morsels must not wait. While the sink takes
// one, the next are opened and looked up, which keeps the link busy both ways. After an error,
// what the sink has taken must be discarded. Either way, all of the morsels' memory has been released.
func (s *Stage) Run(ctx context.Context, morsels iter.Seq[plan.Morsel]) error {
	var begun []*flight
	running, ctx := errgroup.WithContext(ctx)
	flights := func(yield func(*flight) bool) {
		for m := range morsels {
			f := &flight{morsel: m}
			f.ctx, f.cancel = context.WithCancel(ctx)
			begun = append(begun, f)
			if !yield(f) {
				return
			}
		}
	}
	for _, leg := range s.Legs {
		coming, going := flights, make(chan *flight, mostAhead)
		running.Go(func() error {
			defer close(going)
			for f := range coming {
				if err := s.fly(f, leg); err != nil {
					return err
				}
				select {
				case going <- f:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
		flights = func(yield func(*flight) bool) {
			for f := range going {
				if !yield(f) {
					return
				}
			}
		}
	}
	running.Go(func() error {
		for f := range flights {
			if err := s.finish(ctx, f); err != nil {
				return err
			}
		}
		return nil
	})
	err := running.Wait()
	for _, f := range begun {
		f.end()
	}
	return err
}

// A flight is a morsel that has been begun.
type flight struct {
	morsel plan.Morsel
	rows   op.Rows
	held   []*memory.Reservation // by leg
	ctx    context.Context
	cancel context.CancelFunc
}

// fly takes a morsel through a leg. The first opens it.
func (s *Stage) fly(f *flight, leg Leg) error {
	f.held = append(f.held, leg.Memory.Reserve())
	m, err := op.Morsel{Span: f.morsel.Span, Stay: f.morsel.Stay, Memory: f.held[len(f.held)-1]}, f.ctx.Err()
	if err == nil && len(f.held) == 1 {
		f.rows, err = s.Source.Open(f.ctx, m)
	}
	for i := 0; err == nil && i < len(leg.Operators); i++ {
		f.rows, err = leg.Operators[i].Apply(f.ctx, m, f.rows)
	}
	return err
}

func (s *Stage) finish(ctx context.Context, f *flight) error {
	defer f.end()
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Sink.Take(ctx, f.morsel.Position(), f.rows)
}

func (f *flight) end() {
	f.cancel()
	for _, held := range f.held {
		held.Release()
	}
	f.rows, f.held = nil, nil
}
