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
