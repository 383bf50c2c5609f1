package bucket

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

func TestBucketsAreCopiedAtOnceIfAllAskAndSeldomForOneBriefDoubt(t *testing.T) {
	const buckets = 200
	for _, c := range []struct{ ranks, askers, least, most int }{{16, 1, buckets, buckets}, {1000, 1000, buckets, buckets}, {1000, 1, 0, buckets / 4}} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{Config: Config{Layout: &Layout{Servers: place.Servers{Ranks: c.ranks}}}, wanted: map[split.BucketSpan]*task{}}
			copied := 0
			for b := range int64(buckets) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
				var others sync.WaitGroup
				for range c.askers - 1 {
					others.Go(func() { _ = s.hesitate(ctx, split.BucketSpan{From: b, To: b + 1}) })
				}
				if s.hesitate(ctx, split.BucketSpan{From: b, To: b + 1}) == nil {
					copied++
				}
				others.Wait()
				cancel()
			}
			if copied < c.least || copied > c.most {
				t.Errorf("%d of %d ranks ask, and %d of %d buckets are copied", c.askers, c.ranks, copied, buckets)
			}
			if err := s.hesitate(t.Context(), split.BucketSpan{From: buckets, To: buckets + 1}); err != nil {
				t.Errorf("an asker that stays gets %v", err)
			}
		})
	}
}

func TestALateOwnersRowsAreFetchedOnlyAfterTheOwnAndAMissingOnesSooner(t *testing.T) {
	const ownFill = time.Minute
	for _, test := range []struct {
		ranks   int
		missing bool
		want    time.Duration
	}{{16, false, ownFill}, {1016, false, ownFill}, {16, true, 0}, {1016, true, 10 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{Config: Config{Layout: &Layout{}}, ctx: t.Context(), filled: newTask(), refetching: make(chan struct{}, 1)}
			s.Layout.Ranks = test.ranks
			s.start.Do(func() { time.AfterFunc(ownFill, func() { _ = s.filled.end(nil) }) })
			began := time.Now()
			if waited := s.awaitTurn(test.missing); time.Since(began) != test.want || waited != (test.want > 0) {
				t.Errorf("%+v: it waited for %v", test, time.Since(began))
			}
		})
	}
}
