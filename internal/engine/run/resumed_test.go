package run

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/engine/front/query"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
	"lockstep/locksteptest"
)

// resumeWithAnOpenPass runs a query whose first round with output is saved without rank 1. The job then
// fails, and is resumed on so many smaller workers. It returns the label of the round that it resumes with.
func (w *world) resumeWithAnOpenPass(sql string, workers int) (label string) {
	const more, less = 8 * plan.GiB, 256 * plan.MiB
	args := query.Args{SQL: sql, Tables: map[string]query.Table{}, Plan: planner.PlanShuffle}
	for i, t := range w.tables {
		args.Tables[string(rune('a'+i))] = query.Table{URL: t.URL}
	}
	p := lockstep.Program{Name: "sql", Version: "1", Inputs: query.Inputs, Deal: planner.Deal, Elastic: true}
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Memory == more {
			loseJoinedRows(s)
		}
		return query.Plan(ctx, s)
	}
	p.Replan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next := must(query.Replan(ctx, s))
		label = next.Label
		return next, nil
	}
	p.Step = func(ctx context.Context, r *lockstep.Round) error {
		var task plan.Task
		must(0, exactjson.Unmarshal(r.Common(), &task))
		for _, work := range task.Work {
			if work.Again != nil && work.Again.PlannedFor == more {
				return lockstep.Fatal(errors.New("a pass has the sizes of large workers"))
			}
		}
		return Step(ctx, r)
	}
	w.Out, w.Args, w.Memory = w.TempDir(), args.Encode(), more
	if _, err := locksteptest.Run(w, p, w.Options).Wait(); err == nil {
		w.Fatal("no pass was left open")
	}
	w.Ranks, w.Memory = workers, less
	if _, err := locksteptest.Run(w, p, w.Options).Wait(); err != nil {
		w.Fatal(err)
	}
	return label
}

func TestAStepBeginsAgainIfItsOpenPassOfGroupsWasPlannedForLargerWorkers(t *testing.T) {
	t.Parallel()
	for _, workers := range []int{ranks, ranks + 1} {
		w, last := newWorld(t, lockstep.ExchangeDirect), map[int64]row{}
		for _, r := range w.facts().rows {
			last[r[1]] = row{r[1], r[0]}
		}
		if label := w.resumeWithAnOpenPass("SELECT n1, max(n0) FROM a GROUP BY n1", workers); label != "undo" {
			t.Errorf("it resumed with a %s round", label)
		}
		w.expect(slices.Collect(maps.Values(last)), 0)
	}
}

func TestAnOpenPassOfFilteredRowsGoesOnWithSmallerSizes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	facts, keys := w.facts(), w.scan(5000, func(i int64) row { return row{i} })
	var want []row
	alone := slices.Clone(keys.rows)
	for _, r := range facts.without(0, 3).rows {
		want, alone[r[1]] = append(want, r), nil
	}
	for _, r := range slices.Concat(alone...) {
		want = append(want, row{null, r})
	}
	if label := w.resumeWithAnOpenPass("SELECT x.n0, b.n0 AS k FROM (SELECT * FROM a WHERE n0 % 3 <> 0) x RIGHT JOIN b ON x.n1 = b.n0", ranks); label != "probe" {
		t.Errorf("it resumed with a %s round", label)
	}
	w.expect(want, 0)
}
