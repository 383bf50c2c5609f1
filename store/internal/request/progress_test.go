package request

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/store/contract"
)

// breakingAfter moves bytes for some seconds, which the next try must move again, as for a part or a whole object.
func breakingAfter(seconds int) try {
	return func(ctx context.Context, w *Watch) (err error) {
		for i := 0; i < seconds && err == nil; i++ {
			err = errors.Join(Sleep(ctx, time.Second), w.Moved(ProgressBytes))
		}
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
}

func TestTheTimeOfALongTransferIsNotTakenForAnOutage(t *testing.T) {
	onFakeClock(t, 1, func(t caller) {
		t.within(5*time.Minute, inOrder(breakingAfter(0), breakingAfter(100), breakingAfter(70), breakingAfter(0), waiting(0)))
	})
}

func TestALongTransferThatAlwaysFailsIsGivenUp(t *testing.T) {
	for _, seconds := range []int{1, 20, 100} {
		onFakeClock(t, 6, func(t caller) {
			each := time.Duration(seconds)*time.Second + LongestPause
			most := (mostLongTransfers+2)*each + RetryTimeout
			ctx, cancel := context.WithTimeout(t.Context(), most)
			defer cancel()
			if took, err := t.run(ctx, 1, breakingAfter(seconds)); !errors.Is(err, contract.ErrUnavailable) {
				t.Errorf("with tries of %d s, it ended after %s: %v", seconds, took, err)
			}
		})
	}
}

func TestATryGetsNoLessTimeAfterAnyNumberOfCuts(t *testing.T) {
	k := NewClient(contract.Limits{}).Reading
	for cuts := range 2000 {
		if next := k.timeout(cuts + 1); next < k.timeout(cuts) || next > LongestSilence {
			t.Fatalf("after %d cuts a try may be silent for %s", cuts+1, next)
		}
	}
}

func TestHedgesDoNotStarveWholeObjectsThatShareASlowLink(t *testing.T) {
	const rate, piece = 64_000 / 8, 1 << 10
	for _, transfers := range []int{3, 4} {
		onFakeClock(t, 32, func(t caller) {
			var sharing atomic.Int64
			t.load(transfers, 1, func(ctx context.Context, w *Watch) (err error) {
				sharing.Add(1)
				defer sharing.Add(-1)
				for i := 0; i < 300 && err == nil; i++ {
					err = errors.Join(Sleep(ctx, Seconds(float64(piece*sharing.Load())/rate)), w.Moved(piece))
				}
				return err
			})
		})
	}
}
