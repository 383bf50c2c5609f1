package bucket

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
)

func TestAnotherRanksRowsAreFetchedOnceTheOwnAreFlowingOrIn(t *testing.T) {
	for _, test := range []struct{ flowing, in time.Duration }{{time.Second, time.Minute}, {time.Hour, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			flowing := make(chan struct{})
			defer time.AfterFunc(test.flowing, func() { close(flowing) }).Stop()
			s := &Server{Config: Config{Flowing: flowing}, ctx: t.Context(), filled: newTask(), refetching: make(chan struct{}, 1)}
			s.start.Do(func() { time.AfterFunc(test.in, func() { _ = s.filled.end(nil) }) })
			began := time.Now()
			if waited := s.awaitTurn(); time.Since(began) != min(test.flowing, test.in) || !waited {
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
