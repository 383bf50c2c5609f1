package shuffle

import (
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

func TestEveryBucketGetsItsRowsOnceWithOffersToo(t *testing.T) { checkDrawnWorlds(t, ask.Patience) }

// farWorld returns one whose messages take between half of a trip and all of it.
func farWorld(t *testing.T, trip time.Duration) *world {
	w := newWorld(t, 8, 1, 100, 20)
	for _, r := range w.ranks {
		r.latency = trip / 2
	}
	w.roundTrip = 2 * trip
	w.begin()
	return w
}

func TestWhereTripsAreLongAFillTakesOnlyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 6 * time.Second
		w := farWorld(t, trip)
		all := w.finish()
		w.check(all)
		for _, h := range all {
			if h.took > trip+ask.Patience || w.reread.Load() > 0 {
				t.Errorf("rank %d took %v, and %d rows were read again", h.rank.number, h.took, w.reread.Load())
			}
		}
	})
}

func TestARequestThatCrossesAnOfferGetsThePageOnlyIfItIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := farWorld(t, time.Second)
		maker, owner := w.ranks[0], w.ranks[1]
		q := owner.filling.requestFor(split.BucketSpan{From: place.Cut, To: 2 * place.Cut})
		for _, wantsRows := range []bool{false, true} {
			data, _ := maker.asker.Serve(maker.ctx, owner.Rank(), q.marshal())
			if p, err := q.check(0, data); err != nil || len(p.pieces) > 0 != wantsRows {
				t.Errorf("got %d pieces and %v", len(p.pieces), err)
			}
		}
		w.check(w.finish())
	})
}

func TestAnOwnerWhosePredecessorTookTheOffersGetsItsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := farWorld(t, time.Second)
		for _, r := range w.ranks {
			r.filling.Start()
		}
		time.Sleep(time.Minute)
		w.ranks[1].filling.offers.got.Clear()
		w.check(w.finish())
		if copies := w.ranks[1].asker.Copies(); len(copies) > 0 {
			t.Errorf("it took second makers: %v", copies)
		}
	})
}
