package run

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

const victim = 2

var unmatched = plan.Unpaired{Unmatched: true}

// keyed makes a table whose keys come up to three times, each with a key for the next table.
func (w *world) keyed(seed int64) line {
	return w.scan(6000, func(i int64) row { return row{i * i % 4999 * seed % 4000, (i*31 + seed) % 4000} })
}

func (w *world) facts() line {
	return w.scan(40_000, func(i int64) row { return row{i, i * i % 7919 % 4100} })
}

func eachExchange(t *testing.T, test func(w *world)) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		t.Run(string(exchange), func(t *testing.T) {
			t.Parallel()
			test(newWorld(t, exchange))
		})
	}
}

// chain runs three steps. The last asks its own set and those of the first two, with local operators all around.
func (w *world) chain() {
	small, b, c := w.keyed(3).without(1, 7), w.keyed(7), w.keyed(11)
	a := w.keyed(1).lookUp(plan.Lookup{Set: 4, Key: []int{1}, Pairs: true}, small, nil).without(3, 5)
	joined := w.facts().without(0, 3).
		lookUp(plan.Lookup{Key: []int{1}, Pairs: true, Alone: unmatched}, a, nil).
		lookUp(plan.Lookup{Set: 4, Key: []int{5}, Pairs: true, Alone: unmatched}, small, nil).without(0, 4).
		lookUp(plan.Lookup{Set: 2, Key: []int{7}, Pairs: true, Alone: unmatched}, b, nil).
		lookUp(plan.Lookup{Set: 3, Key: []int{9}, Alone: unmatched}, c, new(1))
	fill := plan.Work{Action: plan.Filling}
	w.add([]plan.Set{b.set(1)}, []plan.Stage{b.filling()}, fill)
	w.add([]plan.Set{c.set(2), {}, b.set(1)}, []plan.Stage{c.filling()}, fill)
	w.add([]plan.Set{a.set(3), {}, b.set(1), c.set(2), w.broadcast(small, 4)}, []plan.Stage{a.filling(), joined.writing()}, fill, plan.Work{Action: plan.Scanning, Stage: 1})
	w.run()
	w.expect(joined.rows, len(joined.rows))
}

func inTheMiddle(request []byte) bool { return request[0] == ask.Lookup && request[1] == 1 }

func TestAChainGivesItsRowsInOrderAndLoadsNoSetThatItsWorkersHaveFilled(t *testing.T) {
	eachExchange(t, func(w *world) {
		w.chain()
		for rank, r := range w.results[2] {
			if r.Loading > 0 {
				w.Errorf("rank %d has loaded for %v", rank, r.Loading)
			}
		}
	})
}

func TestSecondCopiesStandInForASilentMakerAndForAServerInTheMiddleOfAChain(t *testing.T) {
	t.Parallel()
	for name, long := range map[string]bool{"short shares": false, "compressed shares": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var pages atomic.Int64
			w := newWorld(t, lockstep.ExchangeDirect)
			w.longShares = long
			w.calling = func(ctx context.Context, r *lockstep.Round, to lockstep.Rank, request []byte) {
				if to == victim && r.Rank() != victim && r.Number() == 3 && (inTheMiddle(request) || request[0] == ask.Fill && pages.Add(1) > 3) {
					<-ctx.Done()
				}
			}
			if w.chain(); w.won("rows") == 0 || w.won("answers") == 0 {
				t.Errorf("second makers have won %d times, and second servers %d", w.won("rows"), w.won("answers"))
			}
		})
	}
}

func TestAChainOutlastsAServerThatDiesInItsMiddle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	kill := sync.OnceFunc(func() { w.kill(victim) })
	w.calling = func(_ context.Context, r *lockstep.Round, to lockstep.Rank, request []byte) {
		if to == victim && r.Rank() != victim && inTheMiddle(request) {
			kill()
		}
	}
	if w.chain(); w.results[2][victim].Left != plan.Replaced {
		t.Error("no worker was replaced")
	}
}

func TestAStepMayHaveNoSet(t *testing.T) {
	eachExchange(t, func(w *world) {
		some := w.facts().without(1, 2)
		w.add(make([]plan.Set, 2), []plan.Stage{some.writing()}, plan.Work{Action: plan.Scanning})
		w.run()
		w.expect(some.rows, len(some.rows))
	})
}

func TestAReflaggingHasOnlyTheKeysThatReachItsLookup(t *testing.T) {
	eachExchange(t, func(w *world) {
		build, small := w.keyed(1), w.keyed(3)
		probe := w.facts().lookUp(plan.Lookup{Set: 2, Key: []int{1}, Pairs: true}, small, nil).without(3, 2)
		asked := map[int64]bool{}
		for _, r := range probe.rows {
			asked[r[3]] = true
		}
		alone := line{plan.Stage{Source: plan.Source{Load: &plan.Load{Only: unmatched}}}, slices.DeleteFunc(slices.Clone(build.rows), func(r row) bool { return asked[r[0]] })}.without(1, 3)
		stages := []plan.Stage{build.filling(), probe.lookUp(plan.Lookup{Key: []int{3}, Pairs: true}, build, nil).writing(), alone.writing()}
		w.add([]plan.Set{build.set(1), {}, w.broadcast(small, 2)}, stages,
			plan.Work{Action: plan.Filling}, plan.Work{Action: plan.Reflagging, Stage: 1}, plan.Work{Action: plan.Deciding, Stage: 2}).Undecided = []plan.Ranges{allBuckets}
		w.run()
		w.expect(alone.rows, 0)
	})
}

func withPlace(fields ...columnar.Field) []byte {
	return columnar.SchemaOf(append(fields, expr.Type{Kind: expr.UBigInt}.Field("place"))...).Marshal()
}

// gathered returns the set that some rows with places fill, and the stages that fill and load it.
func gathered(placed line, o plan.Operator, rows []row) (plan.Set, []plan.Stage) {
	set := plan.Set{Name: 1, Schema: placed.Operators[len(placed.Operators)-1].Schema, Buckets: allBuckets.Len(), Saved: true, Scale: 1}
	return set, []plan.Stage{placed.filling(), line{Stage: plan.Stage{Source: plan.Source{Load: new(plan.Load)}}}.then(o, rows).writing()}
}

func TestGroupsAreMergedInTheRoundThatCombinesThemAndNeverSaved(t *testing.T) {
	eachExchange(t, func(w *world) {
		facts, last := w.facts(), map[int64]row{}
		for _, r := range facts.rows {
			last[r[1]] = row{r[1], r[0]}
		}
		a := &plan.Aggregate{Groups: []*expr.Expr{column(1)}, Calls: []*expr.Aggregate{must(expr.NewAggregate("max", column(0), nil))}}
		groups := slices.Collect(maps.Values(last))
		set, stages := gathered(facts.then(plan.Operator{Combine: a, Schema: withPlace(numbers(1).Fields[0], a.Calls[0].Partial().Field("state"))}, nil), plan.Operator{Merge: a}, groups)
		w.add([]plan.Set{set}, stages, plan.Work{Action: plan.Filling}, plan.Work{Action: plan.Deciding, Stage: 1})
		w.run()
		if w.expect(groups, 0); w.saved[1][0].Where != nil {
			w.Error("the partial groups were saved")
		}
	})
}

func TestSortedFilesAreInOrderAlsoIfRanksInheritScatteredBuckets(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	facts, keys := w.facts(), []plan.SortKey{{Value: column(1)}, {Value: column(0)}}
	sorted := slices.SortedStableFunc(slices.Values(facts.rows), func(a, b row) int { return int(a[1] - b[1]) })
	few := w.scan(1000, func(i int64) row { return facts.rows[37*i] }) // All ranks must have the same, so none draws at random.
	samples := few.then(plan.Operator{Sample: &plan.Order{Keys: keys, Every: 1}, Schema: columnar.SchemaOf(expr.Type{Kind: expr.Blob}.Field("at")).Marshal()}, facts.rows)
	placed := facts.then(plan.Operator{Place: &plan.Order{Keys: keys, Samples: new(plan.SetID(2))}, Schema: withPlace(numbers(2).Fields...)}, nil)
	set, stages := gathered(placed, plan.Operator{Sort: &plan.Order{Keys: keys}}, sorted)
	sets := []plan.Set{set, {}, w.broadcast(samples, 2)}
	w.add(sets, stages, plan.Work{Action: plan.Filling})
	w.add(sets, stages, plan.Work{Action: plan.Deciding, Stage: 1}).Away.Add(victim)
	w.run()
	w.expect(sorted, len(sorted))
	var inShare [ranks]int
	for _, s := range w.kept[1] {
		inShare[s.Share] += int(s.Written)
	}
	for rank, written := range inShare {
		if rank != victim && written < len(sorted)/5 {
			t.Errorf("rank %d has written only %d rows", rank, written)
		}
	}
}

func TestAnOverflowNamesTheBroadcastThatDoesNotFit(t *testing.T) {
	eachExchange(t, func(w *world) {
		w.Memory = 128 * plan.MiB
		large, lookup := w.scan(2_000_000, func(i int64) row { return row{i, i} }), plan.Lookup{Set: 2, Key: []int{1}, Pairs: true}
		build := w.keyed(1).lookUp(lookup, large, nil)
		sets := []plan.Set{build.set(1), {}, w.broadcast(large, 2)}
		stages := []plan.Stage{build.filling(), w.keyed(3).lookUp(plan.Lookup{Key: []int{1}, Pairs: true}, build, nil).writing()}
		// The probe rows are fetched only once the build rows, which nobody will read, have made room.
		w.add(sets, stages, plan.Work{Action: plan.Filling}, plan.Work{Action: plan.Scanning, Stage: 1}).Sizes.Prefetch = 2 * w.files[1].Size
		w.add([]plan.Set{{}, {}, sets[2]}, []plan.Stage{build.writing()}, plan.Work{Action: plan.Scanning})
		w.run()
		for _, r := range slices.Concat(w.results...) {
			if o := r.Overflow; o.Set != 2 || o.Footprint < 16*float64(len(large.rows)) || len(slices.Concat(w.kept...)) > 0 {
				w.Errorf("a rank reports %+v", r)
			}
		}
	})
}
