package spent

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachMomentCountsForTheFirstActivityUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, clock := Start(t.Context())
		time.Sleep(time.Second)
		endStep, endDownload := On(ctx, Step), On(ctx, Download)
		time.Sleep(2 * time.Second)
		endFirst, endSecond := On(ctx, Upload), On(ctx, Upload)
		time.Sleep(time.Second)
		endFirst()
		time.Sleep(3 * time.Second)
		endSecond()
		endDownload()
		time.Sleep(5 * time.Second)
		endStep()
		if got, want := clock.Times(), (Times{Idle: 1, Download: 2, Upload: 4, Step: 5}); got != want {
			t.Errorf("the times are %v, not %v", got, want)
		}
	})
}

func TestTheSummaryHasTheTypicalRequestAndTheSlowest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, clock := Start(t.Context())
		var all Lengths
		for took, n := range map[time.Duration]int{time.Millisecond: 300, 87 * time.Millisecond: 680, 1010 * time.Millisecond: 19, 9405 * time.Millisecond: 1} {
			for range n {
				end := On(ctx, Peers)
				time.Sleep(took)
				end()
			}
			all.Add(clock.TakeLengths())
		}
		calledOff, cancel := context.WithCancel(ctx)
		end := On(calledOff, Download)
		cancel()
		end()
		all.Add(clock.TakeLengths())
		if got, want := all.Summaries(), []Summary{{"peers", 1000, 0.087, 1.01, 9.404}}; !slices.Equal(got, want) {
			t.Errorf("the summaries are %v, not %v", got, want)
		}
	})
}
