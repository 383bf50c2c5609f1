package bucket

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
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
		ranks              int
		missingAfter, want time.Duration
	}{{16, time.Hour, ownFill}, {1016, time.Hour, ownFill}, {16, 0, 0}, {16, time.Second, time.Second}, {1016, 0, 10 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{Config: Config{Layout: &Layout{}}, ctx: t.Context(), filled: newTask(), refetching: make(chan struct{}, 1)}
			s.Layout.Ranks = test.ranks
			s.start.Do(func() { time.AfterFunc(ownFill, func() { _ = s.filled.end(nil) }) })
			began := time.Now()
			if waited := s.awaitTurn(func() bool { return time.Since(began) >= test.missingAfter }); time.Since(began) != test.want || waited != (test.want > 0) {
				t.Errorf("%+v: it waited for %v", test, time.Since(began))
			}
		})
	}
}

func TestASecondCopyIsKeptForLaterRoundsOfLookupsWhileThereIsRoom(t *testing.T) {
	step := func(ctx context.Context, r *lockstep.Round) error {
		if r.Rank() != 1 {
			return nil
		}
		task := plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: 2 * place.Cut}}}}
		for name, c := range map[string]struct {
			change func(*Config, *holding)
			kept   bool
		}{
			"as it was":       {func(*Config, *holding) {}, true},
			"no room":         {func(c *Config, h *holding) { c.Pool.spare.limit = h.footprint - 1 }, false},
			"no lookups":      {func(c *Config, _ *holding) { c.Asked = false }, false},
			"more rows":       {func(c *Config, _ *holding) { c.Filling = new(plan.Work) }, false},
			"half loaded":     {func(_ *Config, h *holding) { h.complete = false }, false},
			"its round again": {func(_ *Config, h *holding) { h.validFrom = r.Number() + 1 }, false},
		} {
			h := &holding{Table: arrived(t, 1, 3), complete: true}
			s := &Server{others: map[split.BucketSpan]*holding{partition: h}}
			for range 2 { // Nobody asks for it in the first.
				config := Config{
					Set: someSet, Layout: NewLayout(&task, 0, 2), Round: r, Sizes: &task.Sizes, Pool: NewPool(&task.Sizes, r.Memory(), 0, false), Used: true, Asked: true,
					About: func(context.Context, int) (*plan.Share, []byte, error) { return new(plan.Share), nil, nil },
				}
				c.change(&config, h)
				s = NewServer(ctx, config, s)
			}
			if used := s.Pool.spare.used.Load(); (s.earlier[partition] != nil) != c.kept || (used == h.footprint) != c.kept {
				t.Errorf("%s: it holds %v, in %d bytes", name, s.earlier, used)
			}
			if c.kept {
				if table, err := s.Hold(ctx, partition); err != nil || table != h.Table {
					t.Errorf("the copy was not used: %v", err)
				}
				s.Pool = NewPool(&task.Sizes, r.Memory(), 0, false)
				if s = NewServer(ctx, s.Config, s); len(s.earlier) != 1 || !s.makeRoom(s.Pool.spare.limit) || len(s.earlier) > 0 {
					t.Error("the copy was not kept again, or did not give way")
				}
			}
		}
		return nil
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "copies", Step: step}, locksteptest.Options{Ranks: 2}).Wait(); err != nil {
		t.Fatal(err)
	}
}
