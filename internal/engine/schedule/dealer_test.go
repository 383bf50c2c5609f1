package schedule

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// evenWorld has six ranks, each with five morsels that take two seconds.
func evenWorld(t *testing.T, shuffle bool) *world {
	w := newWorld(t, 0)
	w.ranks, w.shuffle, w.morsels, w.cost = 6, shuffle, 5, time.Second
	w.tables = [2]groups{{{Rows: 6}}, slices.Repeat(groups{{Rows: 1}}, 60)}
	w.p.Shape.Dispensable = true
	return w
}

// once returns a script that does something at some time of the first round.
func once(at time.Duration, do func(*run)) func(*run) {
	return func(r *run) {
		if r.now == at && !r.p.Begun() {
			do(r)
		}
	}
}

func TestWorkersThatAreAlikeAreDealtNothing(t *testing.T) {
	for _, shuffle := range []bool{false, true} {
		w := evenWorld(t, shuffle)
		if w.finish(1); w.deals > 0 || w.p.Shape.FlagsLost {
			t.Errorf("there were %d deals, and the flags were lost: %v", w.deals, w.p.Shape.FlagsLost)
		}
	}
}

func TestAFaultCostsOnlyItsPartOfTheWorkAndNoRound(t *testing.T) {
	for name, c := range map[string]struct {
		script  func(*run)
		heavy   split.Span
		shuffle bool
		most    float64 // times a clean run
	}{
		"a late death":     {script: once(9*time.Second, func(r *run) { r.workers[2] = nil }), most: 1.25},
		"an early death":   {script: once(time.Second, func(r *run) { r.workers[2] = nil }), most: 1.4},
		"half die":         {script: once(9*time.Second, func(r *run) { r.workers[0], r.workers[2], r.workers[4] = nil, nil, nil }), most: 1.3},
		"a frozen worker":  {script: once(5*time.Second, func(r *run) { r.workers[2].frozen = time.Hour }), most: 1.35},
		"a slow worker":    {script: once(0, func(r *run) { r.slow(2, 20) }), most: 1.5},
		"most are slow":    {script: once(0, func(r *run) { r.slow(0, 20); r.slow(1, 20); r.slow(2, 20); r.slow(3, 20) }), most: 3.8},
		"a heavy morsel":   {heavy: split.Span{From: 20, To: 30}, most: 2.6},
		"a takeover":       {script: once(5*time.Second, (*run).takeOver), most: 1.01},
		"a shuffle's dead": {script: once(9*time.Second, func(r *run) { r.workers[2] = nil }), shuffle: true, most: 1.4},
		"a shuffle's slow": {script: once(0, func(r *run) { r.slow(2, 20) }), shuffle: true, most: 1.6},
	} {
		clean, w := evenWorld(t, c.shuffle), evenWorld(t, c.shuffle)
		clean.finish(1)
		w.script, w.heavy, w.heavyWeight, w.noSuccessors = func(r *run) {
			if c.script != nil {
				c.script(r)
			}
			if frozen := r.workers[2]; frozen != nil && frozen.orders.Stop && frozen.frozen > 0 { // The coordinator evicts it.
				r.workers[2] = nil
			}
		}, c.heavy, 5, true
		if w.finish(1); float64(w.took) > c.most*float64(clean.took) {
			t.Errorf("%s: it took %v, and a clean run %v", name, w.took, clean.took)
		}
	}
}

func (r *run) slow(rank int, times int) {
	w := r.workers[rank]
	w.cost *= time.Duration(times)
	for _, j := range slices.Concat(w.lanes[:]...) {
		j.left *= time.Duration(times)
	}
}

func TestARoundEndsByTheClockAndLosesNoSealedRow(t *testing.T) {
	for _, life := range []time.Duration{0, 40 * time.Second} {
		w := evenWorld(t, false)
		w.tables[skew.Build], w.ranks, w.morsels, w.cost, w.life = nil, 2, 30, 5*time.Second, life
		r := w.newRun(w.plan()).finish()
		r.take()
		limit := RoundTime + 2*w.cost
		if life > 0 {
			limit = life
		}
		if done := w.p.Done(); r.now >= limit || done < int64(2*(r.now-w.cost)/w.cost) || w.p.Shape.FlagsLost {
			t.Errorf("with lives of %v, %d rows took %v, and the flags were lost: %v", life, done, r.now, w.p.Shape.FlagsLost)
		}
		w.finish(10)
	}
}

func TestTheClockWaitsForAFirstSeal(t *testing.T) {
	w := evenWorld(t, false)
	w.tables[skew.Build], w.morsels, w.cost = nil, 1, 20*time.Second
	w.finish(1)
}

func TestWorkThatEndsItsWorkersIsLeftToTheNextRound(t *testing.T) {
	w, ended := evenWorld(t, false), 0
	w.noSuccessors = true
	fatal := func(m plan.Morsel) bool { return plan.RangesOf(m.Span).Has(23) }
	w.script = func(r *run) {
		for rank, worker := range r.workers {
			if worker != nil && (rank == 2 && slices.ContainsFunc(r.seals, func(s Seal) bool { return s.Worker == worker.id && s.Units.Has(21) && s.Work == 1 }) && worker.id == 3 || slices.ContainsFunc(worker.orders.Deals, func(d plan.Deal) bool { return fatal(d.Morsel) })) {
				ended++
				r.start(rank)
			}
		}
	}
	if w.newRun(w.plan()).finish().take(); ended > 2*mostLosses || w.p.Tables[skew.Probe].Covered.Has(23) {
		t.Errorf("it has ended %d workers, and %v are covered", ended, w.p.Tables[skew.Probe].Covered)
	}
}

func TestARoundStopsOnceItHasWrittenTooManyRows(t *testing.T) {
	w := evenWorld(t, false)
	w.script = once(0, func(r *run) { r.dealer.MaxRows = 20 })
	if w.newRun(w.plan()).finish().take(); w.p.Written <= 20 || w.p.Written > 30 {
		t.Errorf("%d rows were written", w.p.Written)
	}
}

// A worker passes over a deal whose ID it has had, and each dealer's clock begins at zero.
func TestARoundEndsAlthoughTwoDealersHaveDealtAsTheyBegan(t *testing.T) {
	for _, shuffle := range []bool{false, true} {
		for second := 12 * time.Second; second < 40*time.Second; second += 2 * time.Second {
			w := evenWorld(t, shuffle)
			w.ranks, w.noSuccessors, w.tables[skew.Probe] = 3, true, w.tables[skew.Probe][:30]
			w.script = func(r *run) {
				once(time.Second, func(r *run) { r.workers[1], r.workers[2] = nil, nil })(r)
				once(11*time.Second, (*run).takeOver)(r)
				once(second, (*run).takeOver)(r)
			}
			w.finish(9)
		}
	}
}
