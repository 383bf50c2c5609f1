package schedule

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// sealAll has a rank's worker seal all of the round's work for some of its buckets.
func sealAll(t *testing.T, d *Dealer, rank int, worker uint64, buckets plan.Ranges, where []byte) {
	t.Helper()
	for at, w := range d.progress.Planned.Work {
		if w.Action != plan.Scanning {
			seal := plan.Seal{Work: at, Share: rank, Units: buckets, Done: plan.Done{Where: where}}
			if err := d.Sealed(d.now, Seal{seal, rank, worker}); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestFillsAreSavedOnlyAfterManyLossesAndWhileTheyAreNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		ranks, losses   int
		shuffle, isSafe bool
		saves           bool
	}{
		"a shuffle": {8, 2, true, false, true}, "a lookup": {8, 2, false, false, true}, "one loss": {8, 1, true, false, false},
		"a machine": {64, 7, true, false, false}, "all buckets are saved": {8, 4, false, true, false}, "too many requests": {400, 200, true, false, false},
	} {
		w := evenWorld(t, c.shuffle)
		w.ranks = c.ranks
		w.plan()
		d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks)
		d.Deal(0, present)
		for rank := 0; c.isSafe && rank < w.ranks; rank++ {
			sealAll(t, d, rank, 1, d.served[rank], []byte("object"))
		}
		for rank := range c.losses {
			present[rank].Missing = true
		}
		if got := d.Deal(time.Second, present)[w.ranks-1].SaveFills; got != c.saves {
			t.Errorf("%s: fills are to be saved: %v", name, got)
		}
	}
}

func TestALostWorkersBucketsAreSharedByItsSuccessorAndWhoeverIsThrough(t *testing.T) {
	w := evenWorld(t, true)
	w.plan()
	d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks)
	d.Deal(0, present)
	first := plan.Below(4)
	sealAll(t, d, 0, 1, first, nil)
	sealAll(t, d, 1, 1, d.served[1], nil)
	if err := d.Sealed(0, Seal{plan.Seal{Says: plan.Rested}, 1, 1}); err != nil {
		t.Fatal(err)
	}
	present[0].Worker++
	orders := d.Deal(time.Second, present)
	if !slices.Equal(orders[0].Done, first) {
		t.Errorf("the successor is told that %v are done", orders[0].Done)
	}
	if deals := orders[1].Deals; len(deals) != mostDeals || int(deals[0].Buckets.To) != d.served[0][0].To {
		t.Errorf("the one who is through is dealt %+v", deals)
	}
}

// Seals that overlap without being nested would leave gaps in the cover.
func TestNoDealCrossesASuccessorsQuartersAndManyLossesMakeThemWhole(t *testing.T) {
	for _, losses := range []int{1, 2} {
		w := evenWorld(t, true)
		w.ranks = 7
		w.plan()
		d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks)
		d.Deal(0, present)
		for rank := range losses {
			present[rank].Worker++
		}
		orders, parts := d.Deal(time.Second, present), d.buckets.divide(0)
		for _, part := range parts {
			if part.Buckets.From/place.Quarter != (part.Buckets.To-1)/place.Quarter {
				t.Errorf("after %d losses, a deal has %v", losses, part.Buckets)
			}
		}
		if lost := orders[w.ranks-1].Lost; len(parts) == 4 != (losses == 2) || lost.Len() != 2*(losses-1) {
			t.Errorf("after %d losses there are %d deals, and the second makers are told of %v", losses, len(parts), lost)
		}
	}
}

// Where a heavy key is spread, every rank has one quarter that may outlast all its workers, and three that take no time.
func TestAPassThatOnlySomeBucketsCanTakeEndsFourLivesAfterTheLastOfThose(t *testing.T) {
	for name, wholeLot := range map[string]bool{"a quarter": false, "all of a rank's buckets": true} {
		w := evenWorld(t, true)
		w.plan()
		d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, w.ranks)
		d.Deal(0, present)
		sealAll(t, d, 0, 1, plan.Below(place.Quarter), nil)
		lastGain := 3 * w.ranks
		for deaths := 1; deaths <= lastGain+4*w.ranks; deaths++ {
			present[deaths%w.ranks].Worker++
			o := d.Deal(time.Duration(deaths)*time.Second, present)[0]
			if ends := deaths == lastGain+4*w.ranks; o.Stop != ends || ends && o.Lasting != time.Duration(w.ranks)*time.Second {
				t.Fatalf("%s: after %d deaths the round has ended: %v, and workers are said to last %v", name, deaths, o.Stop, o.Lasting)
			}
			if gained := d.served[1]; deaths == lastGain {
				if !wholeLot {
					gained = gained.Within(plan.Below(place.Cut + place.Quarter))
				}
				sealAll(t, d, 1, present[1].Worker, gained, nil)
			}
		}
	}
}

func TestTheOnlyOwnerWithWorkLeftIsHelpedIfItsLinkIsSlow(t *testing.T) {
	for rate, isHelped := range map[int64]bool{1e5: true, 5e5: false} {
		w := evenWorld(t, true)
		w.plan()
		d, present := NewDealer(w.p, Terms{TakesAt: func(float64) time.Duration { return time.Second }}), slices.Repeat([]Presence{{Worker: 1, Rate: 1e6}}, w.ranks)
		present[0].Rate = rate
		d.Deal(0, present)
		for rank := 1; rank < w.ranks; rank++ { // as if an earlier round had done theirs
			d.buckets.lots[rank].lacking, d.buckets.busy = nil, d.buckets.busy-1
			must(t, d.Sealed(0, Seal{plan.Seal{Says: plan.Rested}, rank, 1}))
		}
		if deals := d.Deal(5*time.Second, present)[1].Deals; len(deals) > 0 != isHelped {
			t.Errorf("beside a link of %d, an idle worker is dealt %+v", rate, deals)
		}
	}
}

func TestEachMorselIsSealedIfTheRoundTakesMuchOfAShortLife(t *testing.T) {
	for terms, hasty := range map[[2]time.Duration]bool{
		{10 * time.Second, 6 * time.Second}: true, {10 * time.Second, 4 * time.Second}: false, {15 * time.Minute, time.Hour}: false, {0, time.Hour}: false,
	} {
		w := evenWorld(t, false)
		w.plan()
		d := NewDealer(w.p, Terms{Life: terms[0], Takes: terms[1]})
		if got := d.Deal(0, slices.Repeat([]Presence{{Worker: 1}}, w.ranks))[0].Hasty; got != hasty {
			t.Errorf("with lives of %v and a round of %v, it is hasty: %v", terms[0], terms[1], got)
		}
	}
}

func TestNoDealCrossesAQuarterAmongAnyNumberOfRanks(t *testing.T) {
	for ranks := 2; ranks < 40; ranks++ {
		w := evenWorld(t, true)
		w.ranks = ranks
		w.plan()
		d, present := NewDealer(w.p, Terms{}), slices.Repeat([]Presence{{Worker: 1}}, ranks)
		d.Deal(0, present)
		for lost := range ranks / 2 {
			present[lost].Worker++
			d.Deal(time.Duration(1+lost)*time.Second, present)
			var dealt int64
			for _, part := range d.buckets.divide(0) {
				if dealt += part.Buckets.To - part.Buckets.From; part.Buckets.From/place.Quarter != (part.Buckets.To-1)/place.Quarter {
					t.Errorf("after %d of %d are lost, a deal has %v", 1+lost, ranks, part.Buckets)
				}
			}
			if int(dealt) != d.served[0].Len() {
				t.Errorf("after %d of %d are lost, %d buckets of %v are dealt", 1+lost, ranks, dealt, d.served[0])
			}
		}
	}
}
