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
	w.cost, w.rate = w.cost*time.Duration(times), w.rate/int64(times)
	for _, j := range slices.Concat(w.lanes[:]...) {
		j.left *= time.Duration(times)
	}
}

func TestARoundIsEndedForSlowLinksOnlyIfTheyAreManyAndMuchIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		at                     time.Duration
		slow, times            int
		stalled                int
		ends, spares           bool
		shuffle, blip, allBusy bool
	}{
		"most from the start":       {slow: 4, times: 10, ends: true, spares: true},
		"most in a shuffle":         {slow: 4, times: 10, shuffle: true, ends: true, spares: true},
		"most half way":             {at: 5 * time.Second, slow: 4, times: 10, ends: true, spares: true},
		"one":                       {slow: 1, times: 10},
		"all alike":                 {slow: 6, times: 10},
		"most by a half":            {slow: 4, times: 2, ends: true, spares: true},
		"most by a half, late":      {at: 7 * time.Second, slow: 4, times: 2, spares: true},
		"most for a second":         {slow: 4, times: 10, blip: true},
		"while the others are busy": {slow: 4, times: 10, allBusy: true, spares: true},
		"after empty rounds":        {slow: 4, times: 10, stalled: patientStalls, spares: true},
	} {
		w := evenWorld(t, c.shuffle)
		w.gauged, w.allBusy, w.p.Stalled = true, c.allBusy, c.stalled
		w.script = func(r *run) {
			for rank := range c.slow {
				once(c.at, func(r *run) { r.slow(rank, c.times) })(r)
				if c.blip && r.now == c.at+time.Second {
					r.workers[rank].rate = r.workers[5].rate
				}
			}
		}
		r := w.newRun(w.plan()).finish()
		r.take()
		var relieved plan.Ranges // those that get nothing, or no more than their links are worth
		for rank, portion := range w.portions {
			if w.spared.Has(rank) || c.times*int(portion) < int(slices.Max(w.portions)) {
				relieved.Add(rank)
			} else if portion != slices.Max(w.portions) {
				t.Errorf("%s: the portions are %v", name, w.portions)
			}
		}
		if r.dealer.regroups != c.ends || c.ends && r.now > c.at+3*longWait || slices.Equal(relieved, plan.Below(c.slow)) != c.spares || !c.spares && len(relieved) > 0 {
			t.Errorf("%s: the round took %v, has spared %v, and given the portions %v", name, r.now, w.spared, w.portions)
		}
		if c.at > 0 && (w.p.Tables[skew.Probe].Done() < 30 || w.p.Shape.FlagsLost) {
			t.Errorf("%s: %d rows count, and the flags were lost: %v", name, w.p.Tables[skew.Probe].Done(), w.p.Shape.FlagsLost)
		}
		w.script = nil // The links recover, and the spared ranks may be fetched back.
		w.finish(2)
	}
}

func TestColdStartsDoNotMakeARoundWithSlowLinksSeemOverdue(t *testing.T) {
	w := evenWorld(t, false)
	w.gauged, w.noSuccessors, w.morsels = true, true, 1
	r := w.newRun(w.plan())
	clear(r.workers)
	w.script = once(15*time.Second, func(r *run) {
		for rank := range r.workers {
			if r.start(rank); rank < 4 {
				r.slow(rank, 10)
			}
		}
	})
	if r.finish(); !r.dealer.regroups || r.dealer.ending > 20*time.Second {
		t.Errorf("the round went on for %v", r.dealer.ending)
	}
}

func TestSparedRanksComeBackOnceTheOthersAreNoBetter(t *testing.T) {
	for _, othersSlow := range []bool{false, true} {
		w := evenWorld(t, false)
		w.gauged, w.spared = true, plan.Below(4)
		w.script = once(0, func(r *run) {
			for rank := range r.workers {
				if rank < 4 {
					r.start(rank)
				}
				if rank < 4 || othersSlow {
					r.slow(rank, 10)
				}
			}
		})
		r := w.newRun(w.plan()).finish()
		if r.take(); r.dealer.regroups != othersSlow || (len(w.spared) == 0) != othersSlow {
			t.Errorf("if the others are slow is %v, the round takes %v and spares %v", othersSlow, r.now, w.spared)
		}
	}
}

func TestARoundWithASurplusIsWoundUpEvenIfNothingIsSealedYet(t *testing.T) {
	w := evenWorld(t, false)
	w.tables[skew.Build], w.morsels, w.life = nil, 1, 10*time.Second
	woundUp := never
	w.script = func(r *run) {
		if r.dealer.HasSurplus = true; r.workers[0] != nil && r.workers[0].orders.WindUp {
			woundUp = min(woundUp, r.now)
		}
	}
	if w.newRun(w.plan()).finish(); woundUp < w.life/2 || woundUp > w.life*4/5 {
		t.Errorf("it was wound up after %v", woundUp)
	}
}

func TestWorkThatIsUnluckyAmongSteadyDeathsIsStillDoneInItsRound(t *testing.T) {
	w, unlucky := evenWorld(t, false), 0
	w.noSuccessors = true
	w.script = func(r *run) {
		for rank, worker := range r.workers {
			holds := worker.id == 3 && r.now > 3*time.Second || slices.ContainsFunc(worker.orders.Deals, func(d plan.Deal) bool { return plan.RangesOf(d.Morsel.Span).Has(23) })
			if holds && unlucky < mostLosses {
				unlucky++
				r.start(rank)
			} else if rank > 2 && r.now == 2500*time.Millisecond {
				r.start(rank)
			}
		}
		if hasty := r.workers[0].orders.Hasty; hasty != (r.now > 2500*time.Millisecond) {
			t.Fatalf("after %v, haste is %v", r.now, hasty)
		}
	}
	if w.finish(1); unlucky < mostLosses {
		t.Errorf("row 23 has lost only %d workers", unlucky)
	}
}

// All wait long for something that they share, as for the cores of one machine. Then most stay behind, and no copy is any quicker.
func TestCopiesThatDoNotWinStayFew(t *testing.T) {
	const ranks = 400
	p := &Progress{Shape: Shape{NoDeciding: true}}
	table := slices.Repeat(groups{{Rows: 1000}}, ranks)
	p.Attend(Attendance{Ranks: ranks}, [2]Source{groups{}, table})
	_, shares := p.Plan(Wish{Stages: stages, Reads: [2]bool{skew.Probe: true}, Parts: 1, Morsels: func(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }})
	d := NewDealer(p, Terms{
		Divide: func(s split.Span, n int) []split.Span { return table.Offsets().Divide(s, n, 0) },
		Pieces: func(split.Span) []plan.Piece { return nil },
	})
	present := make([]Presence, ranks)
	for rank := range present {
		present[rank].Worker = uint64(1 + rank)
	}
	d.Deal(0, present)
	for rank := range ranks * 9 / 10 {
		must(t, d.Sealed(20*time.Second, Seal{Rank: rank, Worker: uint64(1 + rank), Seal: plan.Seal{Share: rank, Units: plan.RangesOf(shares[rank].Morsels[0][0].Span)}}))
	}
	deals := map[uint64]bool{}
	for now := 20 * time.Second; now < 30*time.Second; now += tick {
		for _, o := range d.Deal(now, present) {
			for _, deal := range o.Deals {
				deals[deal.ID] = true
			}
		}
	}
	if len(deals) == 0 || len(deals) > ranks/8+Helpers {
		t.Errorf("there were %d deals", len(deals))
	}
}

func TestARoundEndsByTheClockAndLosesNoSealedRow(t *testing.T) {
	for _, life := range []time.Duration{0, 40 * time.Second} {
		w := evenWorld(t, false)
		w.tables[skew.Build], w.ranks, w.morsels, w.cost, w.life = nil, 2, 30, 5*time.Second, life
		if life == 0 {
			w.script = func(r *run) { r.dealer.Timeout = LongestRound } // so that it may not run on
		}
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

func TestARoundRunsOnOnlyWhileThatMayFinishItsStep(t *testing.T) {
	for name, c := range map[string]struct {
		cost, firstLate, timeout, stuckAt time.Duration
		laterRows                         int64
		isRetry                           bool
		woundUp                           time.Duration // at the latest, or zero if it finishes
	}{
		"a step of 90 s":            {cost: 3 * time.Second},
		"one of 165 s":              {cost: 5500 * time.Millisecond},
		"a first seal after 70 s":   {cost: 3 * time.Second, firstLate: 67 * time.Second},
		"one of five minutes":       {cost: 10 * time.Second, woundUp: 105 * time.Second},
		"one of half an hour":       {cost: time.Minute, woundUp: 75 * time.Second},
		"a tenth of a step":         {cost: 3 * time.Second, laterRows: 540, woundUp: 72 * time.Second},
		"a timeout of four minutes": {cost: 3 * time.Second, timeout: 4 * time.Minute, woundUp: 80 * time.Second},
		"a second attempt":          {cost: 3 * time.Second, isRetry: true, woundUp: RoundTime},
		"a round that is stuck":     {cost: 2 * time.Second, stuckAt: 50 * time.Second, woundUp: 66 * time.Second},
	} {
		w := evenWorld(t, false)
		w.tables[skew.Build], w.ranks, w.morsels, w.cost = nil, 2, 30, c.cost
		w.script = func(r *run) {
			for _, worker := range r.workers {
				if r.now == 0 {
					worker.lanes[0][0].left += c.firstLate
				} else if r.now == c.stuckAt {
					worker.lanes[0][0].left += time.Minute
				}
			}
		}
		work, shares := w.plan()
		splits := &w.p.Tables[skew.Probe].Splits
		*splits = append(*splits, split.Span{From: 60, To: 60 + c.laterRows})
		r := w.newRun(work, shares)
		r.dealer.Timeout, r.dealer.IsRetry = c.timeout, c.isRetry
		if d := r.finish().dealer; d.rows.areCovered() != (c.woundUp == 0) || c.woundUp > 0 && (d.ending < RoundTime || d.ending > c.woundUp) {
			t.Errorf("%s: it was wound up after %v, and has %d rows", name, d.ending, d.rows.counted)
		}
	}
}

func TestARoundThatLeavesRowsAnywayDoesNotWaitForItsLastWorkers(t *testing.T) {
	w := evenWorld(t, false)
	w.tables[skew.Build], w.morsels, w.cost, w.p.Shape = nil, 10, 7*time.Second, Shape{NoDeciding: true}
	w.script = once(RoundTime-time.Second, func(r *run) { r.slow(2, 10); r.dealer.Timeout = LongestRound })
	if r := w.newRun(w.plan()).finish(); r.now > RoundTime+2*w.cost {
		t.Errorf("it took %v", r.now)
	}
}

// A share's first morsel waits for the whole pipeline, and the others follow it closely. Some workers begin a little later than others.
func TestWorkersThatAreOnlyALittleBehindAreNotRaced(t *testing.T) {
	w := evenWorld(t, false)
	w.cost = 200 * time.Millisecond
	w.script = once(0, func(r *run) {
		for rank, worker := range r.workers {
			worker.lanes[0][0].left = 20*time.Second + time.Duration(rank)*250*time.Millisecond
		}
	})
	if w.finish(1); w.deals > 0 {
		t.Errorf("there were %d deals", w.deals)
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

func TestAPassWhoseFillsAreNotSavedEndsOnceHalfHaveDiedHoweverShortItIs(t *testing.T) {
	w := evenWorld(t, true)
	w.ranks = 400
	w.plan()
	d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks)
	d.Deal(0, present)
	for death := range w.ranks / 2 {
		present[death].Worker++
		if d.Deal(time.Duration(1+death)*time.Second, present); d.buckets.savesFills || d.stops != (1+death == w.ranks/2) {
			t.Fatalf("after %d deaths the round has ended: %v, and saves its fills: %v", 1+death, d.stops, d.buckets.savesFills)
		}
	}
}

func TestOnlyARunOfDeathsEndsAPassThatNoBucketHasTaken(t *testing.T) {
	for name, c := range map[string]struct {
		deaths  int
		gap     time.Duration
		stalled int
		takes   time.Duration
		ends    bool
	}{
		"a run": {4, 2 * time.Second, 0, time.Hour, true}, "a few": {3, 3 * time.Second, 0, time.Hour, false}, "at once": {6, tick, 0, time.Hour, false},
		"in vain":                         {6, 2 * time.Second, patientStalls, time.Hour, false},
		"with lives as long as the round": {23, 2 * time.Second, 0, 12 * time.Second, false}, "after four such lives": {24, 2 * time.Second, 0, 12 * time.Second, true},
	} {
		w := evenWorld(t, true)
		w.plan()
		w.p.Stalled = c.stalled
		d, present, lasting := NewDealer(w.p, Terms{Takes: c.takes}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks), time.Duration(0)
		d.Deal(0, present)
		for death := range c.deaths {
			present[death%w.ranks].Worker++
			if o := d.Deal(time.Duration(1+death)*c.gap, present)[0]; o.Stop {
				lasting = o.Lasting
			}
		}
		if want := c.gap * time.Duration(w.ranks); d.stops != c.ends || c.ends && lasting != want {
			t.Errorf("%s: the round has ended: %v, and workers are said to last %v", name, d.stops, lasting)
		}
	}
}

func TestTheLatencyOfAMissingWorkerMakesNoDealDearer(t *testing.T) {
	for _, missing := range []bool{false, true} {
		p := &Progress{Shape: Shape{NoDeciding: true}}
		p.Attend(Attendance{Ranks: 2}, [2]Source{groups{}, groups{{Rows: 1}, {Rows: 1}}})
		p.Plan(Wish{Stages: stages, Reads: [2]bool{skew.Probe: true}, Parts: 1, Morsels: func(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }})
		d := NewDealer(p, Terms{})
		d.Deal(0, []Presence{{Worker: 1}, {Worker: 2, Missing: missing}})
		must(t, d.Sealed(time.Second, Seal{Rank: 1, Worker: 2, Seal: plan.Seal{Says: plan.Encoded, Latency: 8 * time.Second}}))
		if cost := d.rows.dealCost(); (cost < 8) != missing {
			t.Errorf("missing: %v; a deal costs %v s", missing, cost)
		}
	}
}
