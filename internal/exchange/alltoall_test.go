package exchange

import (
	"context"
	"testing"
	"testing/synctest"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// The simulator's steps may stay corked, and its heartbeats then say what this one says.
func TestACorkedStepSaysThatItWaitsOnceItHasSentEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := New(opened(one, 2).Config, func([]wire.Frame) {}, func(event.Event) {})
		x.Meet(zero)
		x.Begin(attempt)
		computed, other := make(chan error), []wire.Rank{zero.Rank}
		go func() {
			_ = x.AllToAll(t.Context(), Shuffle{From: other, To: other,
				Send: func(context.Context, Outlet) error { return <-computed },
				Receive: func(ctx context.Context, in Inlet) error {
					_, _, err := in(ctx)
					return err
				},
			})
		}()
		if synctest.Wait(); x.Status().Waiting {
			t.Error("it says that it waits while it computes")
		}
		close(computed)
		if synctest.Wait(); !x.Status().Waiting {
			t.Error("it does not say that it waits for a silent rank")
		}
	})
}
