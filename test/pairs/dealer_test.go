package pairs_test

import (
	"math"
	"slices"
	"time"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/exactjson"
)

// A wayward dealer is the program's own, with a clock that is wrong and a memory that fails. Its orders are only hints, so no answer may change.
type wayward struct {
	lockstep.Dealer
	anew   func() (lockstep.Dealer, error)
	befell func(recovery)
	seals  []lockstep.Seal
	// With a high speed, a worker that is some milliseconds behind loses its work to others.
	speed int64
	// After so many seals the round's time is up, and after so many a new dealer takes over. Zero is never.
	timeUp, takeover int
	origin           time.Duration
	// After slowAfter seals, it takes the links of the ranks with a bit in slow for nearly dead. With haste, every morsel is sealed.
	slowAfter         int
	slow              uint64
	haste, hasOrdered bool
}

func (f *faults) dealer(s *lockstep.Saved, deal func(*lockstep.Saved) (lockstep.Dealer, error)) (lockstep.Dealer, error) {
	own, err := deal(s)
	f.mu.Lock()
	defer f.mu.Unlock()
	if own == nil || f.rounds <= 0 {
		return own, err
	}
	d := &wayward{Dealer: own, anew: func() (lockstep.Dealer, error) { return deal(s) }, speed: oneOf[int64](f.random, 1, 10, 100, 100)}
	d.befell = func(how recovery) {
		f.probes.note("  %s after %d seals", how, len(d.seals))
		f.probes.locked(func() { f.probes.stepOf(taskOf(s.Plan.Common)).recoveries[how] = true })
	}
	for _, after := range []*int{&d.timeUp, &d.takeover} {
		if oneIn(f.random, 3) {
			*after = 1 + f.random.IntN(3*s.Ranks)
		}
	}
	if d.haste = oneIn(f.random, 3); oneIn(f.random, 3) {
		d.slowAfter, d.slow = f.random.IntN(2*s.Ranks), f.random.Uint64()
	}
	f.probes.note("  the dealer's clock runs %d times as fast", d.speed)
	return d, nil
}

func (d *wayward) clock(now time.Duration) time.Duration {
	return now*time.Duration(d.speed) - d.origin
}

func (d *wayward) Sealed(now time.Duration, s lockstep.Seal) (err error) {
	d.seals = append(d.seals, s)
	news := d.seals[len(d.seals)-1:]
	if len(d.seals) == d.takeover {
		d.befell(newDealer)
		news, d.origin = d.seals, now*time.Duration(d.speed)
		d.Dealer, err = d.anew()
	}
	if len(d.seals) == d.timeUp {
		d.befell(timeUp)
		d.origin -= schedule.LongestRound
	}
	for i := 0; i < len(news) && err == nil; i++ {
		err = d.Dealer.Sealed(d.clock(now), news[i])
	}
	return err
}

func (d *wayward) Deal(now time.Duration, ranks []lockstep.RankState) []lockstep.Order {
	for rank := range ranks {
		switch halvings := d.slow >> (32 + 2*rank%30) & 3; {
		case len(d.seals) >= d.slowAfter && d.slow>>rank&1 == 1:
			ranks[rank].Rate, ranks[rank].Busy = 1, true
		case len(d.seals) >= d.slowAfter && d.slow>>63 == 1: // The others are slow too, and so far apart that each is worth another portion.
			ranks[rank].Rate, ranks[rank].Busy = 1024>>halvings, halvings > 0
		default:
			ranks[rank].Rate = 1e9
		}
	}
	orders := d.Dealer.Deal(d.clock(now), ranks)
	if d.haste && !d.hasOrdered { // A worker that nobody overtakes has no order until the end.
		for rank := range ranks {
			orders = slices.Insert(orders, 0, lockstep.Order{Rank: lockstep.Rank(rank), Data: must(exactjson.Marshal(plan.Orders{Keep: math.MaxInt}))})
		}
	}
	d.hasOrdered = true
	for i := range orders {
		var o plan.Orders
		if err := exactjson.Unmarshal(orders[i].Data, &o); err != nil {
			panic(err)
		}
		if o.Hasty = o.Hasty || d.haste; o.Slow {
			d.befell(slowLinks)
		}
		orders[i].Data = must(exactjson.Marshal(o))
	}
	return orders
}
