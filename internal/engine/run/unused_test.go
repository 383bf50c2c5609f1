package run

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
)

// A stopper deals nothing, and ends a round once every rank is ready for that. One that has rested is.
type stopper struct{ ready sync.Map }

func (s *stopper) Sealed(_ time.Duration, seal lockstep.Seal) error {
	if must(planner.DecodeSeals([]lockstep.Seal{seal}))[0].Says == plan.Rested {
		s.ready.Store(seal.Rank, true)
	}
	return nil
}

func (s *stopper) Deal(time.Duration, []lockstep.RankState) (orders []lockstep.Order) {
	for rank := range lockstep.Rank(ranks) {
		if _, is := s.ready.Load(rank); !is {
			return nil
		}
		orders = append(orders, lockstep.Order{Rank: rank, Data: must(exactjson.Marshal(plan.Orders{WindUp: true, Stop: true}))})
	}
	return orders
}

// Each morsel fetches the whole file. Round 2 is wound up while all ranks ask for their first, and the file is gone before round 3.
func TestWhatARoundHasFetchedAndNotUsedIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, lockstep.ExchangeDirect)
	build := w.keyed(1)
	joined := w.facts().lookUp(plan.Lookup{Key: []int{1}, Pairs: true}, build, nil)
	for _, work := range []plan.Work{{Action: plan.Filling}, {Action: plan.Scanning, Stage: 1}, {Action: plan.Scanning, Stage: 1}} {
		w.add([]plan.Set{build.set(1)}, []plan.Stage{build.filling(), joined.writing()}, work)
	}
	var asking stopper
	w.calling = func(ctx context.Context, r *lockstep.Round, _ lockstep.Rank, request []byte) {
		if r.Number() == 2 && request[0] == ask.Lookup {
			asking.ready.Store(r.Rank(), true)
			<-ctx.Done()
		}
	}
	w.runAs(lockstep.Program{Plan: w.plan, Deal: func(saved *lockstep.Saved) (lockstep.Dealer, error) {
		switch len(w.results) {
		case 1:
			return &asking, nil
		case 2:
			return new(stopper), os.RemoveAll(w.tables[1].URL)
		}
		return w.dealer(saved)
	}})
	w.expect(joined.rows, len(joined.rows))
}
