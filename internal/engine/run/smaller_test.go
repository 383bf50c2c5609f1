package run

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/front/query"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

func taskOf(common []byte) (task plan.Task) {
	must(0, exactjson.Unmarshal(common, &task))
	return task
}

// ask makes a query of the tables a, b and so on the job's argument.
func (w *world) ask(sql string) {
	args := query.Args{SQL: sql, Tables: map[string]query.Table{}, Plan: planner.PlanLookup}
	for i, t := range w.tables {
		args.Tables[string(rune('a'+i))] = query.Table{URL: t.URL}
	}
	w.Args = args.Encode()
}

// runOnlyWhatFits runs the job by the real planner. A round that is too much is planned again, as often as a coordinator would have it.
func (w *world) runOnlyWhatFits(crashes bool, isTooMuch func(*plan.Task) bool) {
	mostReplans, replanned := map[bool]int{false: 3, true: 2}[crashes], false
	w.runAs(lockstep.Program{Elastic: true, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if w.saving != nil {
			w.saving(s)
		}
		first, err := query.Plan(ctx, s)
		next := first
		for n := 0; err == nil && !next.Commit && isTooMuch(new(taskOf(next.Common))); n++ {
			if replanned = true; n == mostReplans {
				return nil, errors.New("a round stays too much for its workers")
			}
			again := *s
			again.Round, again.Reports, again.Seals, again.Plan, again.Crashed = 0, nil, nil, next.Last(), crashes
			next = must(query.Replan(ctx, &again))
			next.Keep, next.DiscardAll, next.SparedRounds = first.Keep, first.DiscardAll, first.SparedRounds
		}
		return next, err
	}})
	if !replanned {
		w.Fatal("no round was too much")
	}
}

func decidesManyBuckets(task *plan.Task) bool {
	return slices.ContainsFunc(task.Work, func(w plan.Work) bool { return w.Action == plan.Deciding && w.Buckets.Len() > 4*ranks })
}

func TestASortThatOutlastsItsWorkersIsWrittenInSeveralRoundsAndInOrder(t *testing.T) {
	eachExchange(t, func(w *world) {
		want := w.facts().rows
		slices.Reverse(want)
		w.Memory = 34 * plan.MiB // One rank cannot sort them all.
		w.ask("SELECT * FROM a ORDER BY n0 DESC")
		w.runOnlyWhatFits(false, decidesManyBuckets)
		w.expect(want, len(want))
	})
}

func TestGroupsThatOutlastTheirWorkersAreWrittenInSeveralRounds(t *testing.T) {
	eachExchange(t, func(w *world) {
		last := map[int64]row{}
		for _, r := range w.facts().rows {
			last[r[1]] = row{r[1], r[0]}
		}
		w.ask("SELECT n1, max(n0) FROM a GROUP BY n1")
		w.runOnlyWhatFits(false, decidesManyBuckets)
		w.expect(slices.Collect(maps.Values(last)), 0)
	})
}

// factsAndKeys makes two tables, and returns the pairs of their join and the keys that have none.
func (w *world) factsAndKeys() (pairs, alone []row) {
	pairs, alone = w.facts().rows, w.scan(5000, func(i int64) row { return row{i} }).rows
	for i, r := range alone {
		alone[i] = row{null, r[0]}
	}
	for _, r := range pairs {
		alone[r[1]] = nil
	}
	return pairs, slices.DeleteFunc(alone, func(r row) bool { return r == nil })
}

func TestUnmatchedRowsThatOutlastTheirWorkersAreWrittenInSeveralRoundsAlsoIfFlagsAreLost(t *testing.T) {
	eachExchange(t, func(w *world) {
		pairs, alone := w.factsAndKeys()
		w.calling = func(ctx context.Context, r *lockstep.Round, to lockstep.Rank, request []byte) {
			if to == victim && r.Rank() != victim && request[0] == ask.Lookup {
				<-ctx.Done()
			}
		}
		w.ask("SELECT a.n0, b.n0 AS k FROM a RIGHT JOIN b ON a.n1 = b.n0")
		w.runOnlyWhatFits(false, decidesManyBuckets)
		w.expect(append(pairs, alone...), 0)
	})
}

func TestABroadcastThatOutlastsItsWorkersIsGivenUp(t *testing.T) {
	t.Parallel()
	const scattering = 0x1e3779b97f4a7c15
	w := newWorld(t, lockstep.ExchangeDirect)
	for range 2 {
		w.scan(60_000, func(i int64) row { return row{i * i * scattering, i * i * i * scattering, i * i * i * i * scattering} })
	}
	w.ask("SELECT count(*) AS n FROM a JOIN b USING (n0, n1, n2)")
	w.runOnlyWhatFits(false, func(task *plan.Task) bool {
		return len(task.Work) > 0 && slices.ContainsFunc(task.Query.Sets, func(s plan.Set) bool { return s.Broadcast != nil })
	})
	w.expect([]row{{60_000}}, 0)
}

func TestAJobWhoseWorkersAreKilledGoesOnWithLessOfTheirMemory(t *testing.T) {
	t.Parallel()
	w, kills := newWorld(t, lockstep.ExchangeDirect), 0
	want := w.scan(2_000_000, func(i int64) row { return row{i} }).rows
	slices.Reverse(want)
	w.Memory = 256 * plan.MiB
	w.ask("SELECT * FROM a ORDER BY n0 DESC")
	spilled := false
	w.runOnlyWhatFits(true, func(task *plan.Task) bool {
		spilled = spilled || task.Query.Sets[0].Scale > 1
		if task.Query.Sets[0].Scale == 0 || task.Sizes.PlannedFor <= w.Memory/4 {
			return false
		}
		kills++
		return true
	})
	if w.expect(want, len(want)); kills != 2 || !spilled {
		t.Errorf("%d workers were killed. It spilled: %v", kills, spilled)
	}
}

func TestAWorkerReadsNothingOfSavedBucketsThatCannotFit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	w.factsAndKeys()
	w.ask("SELECT a.n0, b.n0 AS k FROM a RIGHT JOIN b ON a.n1 = b.n0")
	w.runAs(lockstep.Program{Elastic: true, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Round > 0 {
			if o := must(lockstep.Decode[plan.Result](s.Reports[0])).Overflow; o.Footprint < float64(s.Memory) {
				t.Errorf("it reports %+v", o)
			}
			return &lockstep.Plan{Commit: true}, nil
		}
		next := must(query.Plan(ctx, s))
		task := taskOf(next.Common)
		task.Work = task.Work[len(task.Work)-1:]
		share := plan.Share{Footprint: float64(s.Memory), Saved: []plan.Stored{{Buckets: task.Work[0].Buckets, Where: []byte("nowhere")}}}
		return &lockstep.Plan{State: next.State, Constant: next.Constant, Common: must(exactjson.Marshal(task)), Shares: slices.Repeat([][]byte{must(share.Encode())}, ranks)}, nil
	}})
}

func TestASortDrawsItsSamplesAgainIfAJoinGivesFarMoreRowsThanExpected(t *testing.T) {
	t.Parallel()
	const rows, heavy = 1200, 400
	w := newWorld(t, lockstep.ExchangeDirect)
	w.scan(rows, func(i int64) row { return row{i, max(i, heavy-1)} })
	var want []row
	for y := range int64(rows) {
		for x := range int64(rows) {
			if x == y || max(x, y) < heavy {
				want = append(want, row{x, y})
			}
		}
	}
	w.Memory = 64 * plan.MiB
	w.ask("SELECT a.n0 AS x, b.n0 AS y FROM a JOIN a b USING (n1) ORDER BY y, x")
	var samples float64
	w.runAs(lockstep.Program{Elastic: true, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next, err := query.Plan(ctx, s)
		if err != nil || next.Commit {
			return next, err
		}
		for _, set := range taskOf(next.Common).Query.Sets {
			if set.Broadcast != nil && set.Key == nil {
				samples = max(samples, set.Rows)
			}
		}
		return next, nil
	}})
	if w.expect(want, len(want)); samples == 0 || samples > heavy*heavy/10 {
		t.Errorf("every rank has held %v samples", samples)
	}
}

// decidesWholeTable reports whether a round writes any bucket of a set that has all rows of an input.
func decidesWholeTable(task *plan.Task) bool {
	writes := func(w plan.Work) bool { return w.Action == plan.Deciding && w.Stage != plan.NoStage }
	return slices.ContainsFunc(task.Work, writes) && task.Query.Tables[skew.Build].URL != "the rows of an earlier step"
}

func TestASetIsDividedIfOneOfItsBucketsOutlastsAWorker(t *testing.T) {
	t.Run("sort", func(t *testing.T) {
		eachExchange(t, func(w *world) {
			want := w.facts().rows
			slices.Reverse(want)
			w.ask("SELECT * FROM a ORDER BY n0 DESC")
			w.runOnlyWhatFits(false, decidesWholeTable)
			w.expect(want, len(want))
		})
	})
	t.Run("groups", func(t *testing.T) {
		eachExchange(t, func(w *world) {
			want := w.facts().rows
			w.ask("SELECT DISTINCT * FROM a")
			w.runOnlyWhatFits(false, decidesWholeTable)
			w.expect(want, 0)
		})
	})
	t.Run("unmatched rows", func(t *testing.T) {
		eachExchange(t, func(w *world) {
			pairs, alone := w.factsAndKeys()
			w.ask("SELECT a.n0, b.n0 AS k FROM a RIGHT JOIN b ON a.n1 = b.n0")
			w.runOnlyWhatFits(false, decidesWholeTable)
			w.expect(append(pairs, alone...), 0)
		})
	})
}

// Round 1 is saved without the buckets of rank 1, as when it is ended with their worker's life. No round can then give them its pass.
func TestASetIsDividedIfABucketsOpenPassOutlastsAWorker(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	want := w.facts().rows
	w.ask("SELECT DISTINCT * FROM a")
	w.saving = func(s *lockstep.Saved) {
		for i, seal := range must(planner.DecodeSeals(s.Seals)) {
			if s.Round == 1 && seal.Share == 1 {
				s.Seals[i].Note, s.Seals[i].Rows = encode(plan.Seal{Says: plan.Dropped}), 0
			}
		}
	}
	w.runOnlyWhatFits(false, func(task *plan.Task) bool {
		isOpen := func(w plan.Work) bool { return w.Again != nil }
		return slices.ContainsFunc(task.Work, isOpen) && task.Query.Tables[skew.Build].URL != "the rows of an earlier step"
	})
	w.expect(want, 0)
}

// Such a part cannot be divided, so a shortage in its round would fail the job. One is reported for the first set, and for any empty part.
func TestTheEmptyPartsOfADividedSetHaveNoRounds(t *testing.T) {
	for _, sql := range []string{"SELECT * FROM a ORDER BY n0 DESC", "SELECT DISTINCT * FROM a"} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, lockstep.ExchangeDirect)
			want, divided := w.scan(3, func(i int64) row { return row{-i} }).rows, 0
			w.Memory = plan.GiB
			w.ask(sql)
			w.runAs(lockstep.Program{Elastic: true, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				if s.Round > 0 {
					task := taskOf(s.Plan.Common)
					scale, rows := task.Query.Sets[flow.Own].Scale, task.Query.Tables[skew.Build].Rows
					if scale == 1 || scale > 1 && rows == 0 {
						divided++
						s.Reports[0] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: 8 * plan.PartitionRoom(s.Memory), Memory: s.Memory}})
					}
				}
				return query.Plan(ctx, s)
			}})
			if divided == 0 {
				t.Error("no set was divided")
			}
			w.expect(want, len(want)*strings.Count(sql, "ORDER BY"))
		})
	}
}
