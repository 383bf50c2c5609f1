package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// traced are rows that know only what they have passed through.
type traced struct {
	op.Rows
	path string
	ctx  context.Context
}

type (
	source   func(context.Context, op.Morsel) (op.Rows, error)
	operator func(context.Context, op.Morsel, op.Rows) (op.Rows, error)
	sink     func(context.Context, split.PositionSpan, op.Rows) error
)

func (f source) Open(ctx context.Context, m op.Morsel) (op.Rows, error) { return f(ctx, m) }
func (f operator) Apply(ctx context.Context, m op.Morsel, in op.Rows) (op.Rows, error) {
	return f(ctx, m, in)
}
func (f sink) Take(ctx context.Context, s split.PositionSpan, in op.Rows) error { return f(ctx, s, in) }

// stage reserves 3 bytes of 10 for each morsel, and calls visit at each place that one passes.
func stage(visit func(place string, morsel int64, in traced) error) *Stage {
	step := func(name string) operator {
		return func(ctx context.Context, m op.Morsel, in op.Rows) (op.Rows, error) {
			if err := m.Memory.Grow(ctx, 1); err != nil {
				return nil, err
			}
			return traced{path: in.(traced).path + name, ctx: ctx}, visit(name, m.From, in.(traced))
		}
	}
	return &Stage{
		Source: source(func(ctx context.Context, m op.Morsel) (op.Rows, error) { return step("s")(ctx, m, traced{}) }),
		Legs:   []Leg{{[]op.Operator{step("a"), step("b")}, memory.NewPool(10)}},
		Sink: sink(func(_ context.Context, s split.PositionSpan, in op.Rows) error {
			return visit("sink", s.From, in.(traced))
		}),
	}
}

func spans(n int64) (all []plan.Morsel) {
	for i := range n {
		all = append(all, plan.Morsel{Span: split.Span{From: i, To: i + 1}, Pieces: []plan.Piece{{Span: split.Span{From: i, To: i + 1}}}})
	}
	return all
}

func TestLaterMorselsArePreparedAsFarAsMemoryAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var prepared atomic.Int64
		var taken []string
		var last traced
		s := stage(func(place string, morsel int64, in traced) error {
			switch place {
			case "b":
				prepared.Add(1)
			case "sink":
				synctest.Wait()
				if got, want := prepared.Load(), min(morsel+3, 6); got != want {
					t.Errorf("%d morsels are prepared while the sink takes number %d, not %d", got, morsel, want)
				}
				if in.ctx.Err() != nil || last.ctx != nil && last.ctx.Err() == nil {
					t.Error("a morsel's context should last just until the sink has taken it")
				}
				taken, last = append(taken, fmt.Sprint(morsel, in.path)), in
			}
			return nil
		})
		if err := s.Run(t.Context(), slices.Values(spans(6))); err != nil || fmt.Sprint(taken) != "[0sab 1sab 2sab 3sab 4sab 5sab]" {
			t.Errorf("the sink took %v: %v", taken, err)
		}
	})
}

func TestAnErrorAnywhereEndsTheStageAndFreesItsMemory(t *testing.T) {
	broken := errors.New("broken")
	for _, where := range []string{"s", "a", "b", "sink"} {
		for failing := range int64(40) {
			for _, room := range []int64{3, 10, 1000} {
				s := stage(func(place string, morsel int64, _ traced) error {
					if place == "sink" && morsel > failing {
						t.Errorf("the sink took morsel %d after a gap", morsel)
					}
					if place == where && morsel == failing {
						return broken
					}
					return nil
				})
				s.Legs[0].Memory = memory.NewPool(room)
				if err := s.Run(t.Context(), slices.Values(spans(40))); !errors.Is(err, broken) || !s.Legs[0].Memory.Reserve().TryHold(room) {
					t.Fatalf("%s fails at morsel %d with room for %d: got %v, or memory is still held", where, failing, room, err)
				}
			}
		}
	}
}

func TestAStageThatIsCancelledDoesNotSucceed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := stage(func(place string, morsel int64, _ traced) error {
		if place == "sink" && morsel == 1 {
			cancel()
		}
		return nil
	})
	if err := s.Run(ctx, slices.Values(spans(3))); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAMorselDoesNotWaitForMemoryThatItHoldsItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stage(func(string, int64, traced) error { return nil })
		s.Legs[0].Memory = memory.NewPool(2)
		if err := s.Run(t.Context(), slices.Values(spans(1))); !errors.Is(err, memory.ErrTooLarge) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALegGoesOnWhileTheNextWaitsAndNeverTakesItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		s := stage(func(place string, morsel int64, _ traced) error {
			switch place {
			case "a":
				begun.Add(1)
			case "b":
				if synctest.Wait(); begun.Load() != min(morsel+5, 9) {
					t.Errorf("%d morsels are through the first leg while the second is at number %d", begun.Load(), morsel)
				}
			}
			return nil
		})
		both := s.Legs[0].Operators
		s.Legs = []Leg{{both[:1], memory.NewPool(10)}, {both[1:], memory.NewPool(1)}}
		if err := s.Run(t.Context(), slices.Values(spans(9))); err != nil {
			t.Error(err)
		}
	})
}
