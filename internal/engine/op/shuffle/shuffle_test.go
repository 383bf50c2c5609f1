package shuffle

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/engine/key"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

var seeds = flag.Int("seeds", 60, "how many worlds to draw")

// drawKeys gives a world NULLs, and hot keys with and without grids.
func (w *world) drawKeys(r *rand.Rand) {
	const hotKeys = 4
	hot, ranks := r.Float64(), w.Set.Partitions
	for row := hotKeys; row < len(w.keys); row++ {
		if r.Float64() < hot {
			w.keys[row] = r.Int64N(hotKeys+1) + nullKey
		}
	}
	var keys key.Keys
	var grids []skew.Grid
	w.Set.Format.Read(w.batch(0, r.Int64N(hotKeys+1)).Batch, &keys)
	for _, hash := range keys.Hashes {
		g := skew.Grid{Class: skew.ClassOf(hash), First: uint16(r.IntN(ranks)), Lines: 1, Columns: uint16(ranks), Stay: r.IntN(3) == 0}
		if lines := 1 + r.IntN(ranks); !g.Stay {
			g.Lines, g.Columns = uint16(lines), uint16(ranks/lines)
		}
		grids = append(grids, g)
	}
	w.Set.Routes, _ = skew.NewRouter(ranks, skew.Marshal(grids))
}

func TestEveryBucketGetsItsRowsOnceWhoeverIsSlowOrDeadAndHoweverLittleRoomThereIs(t *testing.T) {
	checkDrawnWorlds(t, 0)
}

func checkDrawnWorlds(t *testing.T, roundTrip time.Duration) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				w := newWorld(t, 1+r.IntN(9), 1+r.IntN(5), 5+r.IntN(1500), []float64{0, 0.2, 1, 20}[r.IntN(4)])
				w.Set.Side, w.Set.KeepsNull, w.Sizes.Compress, w.KeysOnly = skew.Side(r.IntN(2)), r.IntN(2) == 0, r.IntN(2) == 0, r.IntN(8) == 0
				w.roundTrip = roundTrip
				w.drawKeys(r)
				w.begin()
				var away []int
				for _, faulty := range w.ranks[1:] {
					switch d := time.Duration(r.Int64N(int64(700 * time.Millisecond))); r.IntN(8) {
					case 0:
						faulty.dieAfter(d)
					case 1:
						faulty.latency += d
					case 2:
						faulty.pieceTime = d
					default:
						continue
					}
					away = append(away, faulty.number)
				}
				w.check(w.finish())

				// The others take over their buckets.
				time.Sleep(time.Second)
				w.Away, w.Unasked = away, false
				w.begin()
				w.check(w.finish())
			})
		})
	}
}

func TestAFillIsFlowingAndThenNearlyInBeforeItsSlowestMakerIsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8, 3, 1000, 20)
		w.ranks[7].latency = 50 * time.Millisecond
		w.begin()
		began, f := time.Now(), w.ranks[0].filling
		var at [2]time.Duration
		var watching sync.WaitGroup
		for i, event := range []<-chan struct{}{f.Flowing(), f.NearlyIn()} {
			watching.Go(func() {
				select {
				case <-event:
					at[i] = time.Since(began)
				case <-w.ranks[0].ctx.Done():
				}
			})
		}
		all := w.finish()
		watching.Wait()
		if w.check(all); at[0] == 0 || at[1] <= at[0] || all[0].took <= at[1] {
			t.Errorf("it was flowing after %v, nearly in after %v, and in after %v", at[0], at[1], all[0].took)
		}
	})
}

// slowest returns the longest that a rank other than 0 took.
func slowest(all []*harvest) (took time.Duration) {
	for _, h := range all {
		if h.rank.number > 0 {
			took = max(took, h.took)
		}
	}
	return took
}

func TestACleanShuffleReadsNothingTwiceAndAFaultHoldsTheOthersUpLittle(t *testing.T) {
	faults := map[string]func(*rank){
		"death":       func(r *rank) { r.dieAfter(time.Second) },
		"slow link":   func(r *rank) { r.latency = 400 * time.Millisecond },
		"slow writer": func(r *rank) { r.pieceTime *= 20 },
	}
	for _, room := range []float64{0.1, 0.5, 4} {
		run := func(fault func(*rank)) (took time.Duration, reread int64) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 8, 16, 1000, room)
				for _, r := range w.ranks {
					r.pieceTime = time.Duration(9000+200*r.number) * time.Microsecond // slower than the makers, and not all alike
				}
				w.begin()
				fault(w.ranks[0])
				all := w.finish()
				w.check(all)
				took, reread = slowest(all), w.reread.Load()
			})
			return took, reread
		}
		clean, reread := run(func(*rank) {})
		if reread > 0 {
			t.Errorf("with room for %v of a share, a clean shuffle reads %d rows twice", room, reread)
		}
		for name, fault := range faults {
			took, reread := run(fault)
			t.Logf("room %v, %s: %v, clean %v; %.1f shares read again", room, name, took, clean, float64(reread)/16000)
			if took > clean+2*time.Second {
				t.Errorf("with room for %v of a share, a %s costs the others %v", room, name, took-clean)
			}
		}
	}
}

func TestAMakerOutOfRoomDoesNotDropTheManyForOneThatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8, 4, 1000, 0.4)
		w.Remaking = time.Minute // The one that is ahead asks no second makers.
		for _, r := range w.ranks[1:] {
			r.busy = 2 * time.Second
		}
		w.begin()
		if w.check(w.finish()); w.reread.Load() > 0 {
			t.Errorf("%d rows were read again", w.reread.Load())
		}
	})
}

func TestBucketsThatAreGivenToOthersComeFromTheCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const morsels, morselRows = 4, 500
		w := newWorld(t, 6, morsels, morselRows, 4)
		w.begin()
		w.finish()
		w.Unasked = false
		w.begin()
		h := &harvest{rank: w.ranks[1], buckets: split.BucketSpan{From: 3, To: 9}}
		if err := h.fetch(); err != nil {
			t.Fatal(err)
		}
		w.check([]*harvest{h})
		if n := w.reread.Load(); n != morsels*morselRows {
			t.Errorf("%d rows were read again, and only rank 0 lacks what it made for itself", n)
		}
	})
}

func TestCombinedRowsStandForAllThatWereRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4, 2, 2000, 1)
		w.Set.Side, w.Set.Combines = skew.Build, true
		for row := range w.keys {
			w.keys[row] = int64(row/100*10+row%10) + nullKey
		}
		w.begin()
		var total Count
		var weight int64
		for _, h := range w.finish() {
			total.Add(h.count)
			weight += h.weight
		}
		if weight != total.Keyed || total.Keyed+total.Rejected+total.Unmatched != int64(len(w.keys)) || total.Unmatched != 9 || total.Sent > weight/4 {
			t.Errorf("the rows stand for %d, and the count is %+v", weight, total)
		}
	})
}

func TestARefusalStopsThoseWhoFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3, 1, 100, 1)
		w.begin()
		w.ranks[2].filling.Refuse()
		if err := (&harvest{rank: w.ranks[0], buckets: split.BucketSpan{To: place.Cut}}).fetch(); !errors.Is(err, ErrRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASecondMakerThatMakesOtherPiecesIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2, 1, 5000, 4)
		w.begin()
		w.ranks[0].filling.Sizes.Pending *= 2
		w.ranks[1].dieAfter(50 * w.batchTime)
		if err := (&harvest{rank: w.ranks[0], buckets: split.BucketSpan{To: place.Cut}}).fetch(); !errors.Is(err, errDiverged) {
			t.Errorf("got %v", err)
		}
	})
}

func TestRepliesStayWithinBoundsAndASmallMorselTakesOneRequest(t *testing.T) {
	for _, hot := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const ranks = 40
			w := newWorld(t, ranks, 1, 1000, 4)
			w.Sizes.Piece = 4000
			if hot {
				w.keys = slices.Repeat([]int64{7}, len(w.keys))
			}
			w.begin()
			rows, _ := w.expected()
			r := w.ranks[slices.IndexFunc(rows, func(rows []int64) bool { return len(rows) > 0 })/place.Cut]
			ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
			defer cancel()
			_, _ = r.filling.Fetch(ctx, split.BucketSpan{From: int64(r.number * place.Cut), To: int64((r.number + 1) * place.Cut)}, func(int64, []byte) error {
				if hot { // It takes nothing, so the replies pile up.
					<-ctx.Done()
				}
				return ctx.Err()
			})
			if calls, bytes := r.calls.Load(), r.replied.Load(); !hot && calls != ranks-1 || bytes > int64(3*w.Sizes.Pending) {
				t.Errorf("%d requests have brought %d bytes", calls, bytes)
			}
		})
	}
}

func TestALateOwnerAmongManyReadsNothingAgainForItsSecondServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2*fewPartitions, 1, 500, 8)
		w.begin()
		w.finish()
		w.Unasked = false
		w.begin()
		h := &harvest{rank: w.ranks[1], buckets: split.BucketSpan{From: 3, To: 9}}
		if err := h.fetch(); err != nil {
			t.Fatal(err)
		}
		if w.check([]*harvest{h}); w.reread.Load() > 0 {
			t.Errorf("%d rows were read again", w.reread.Load())
		}
	})
}

func TestAMakerOfAnotherMorselThanThePlanHasIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2, 1, 100, 4)
		w.begin()
		w.ranks[1].filling.Morsel = func(ctx context.Context, _, n int) (Morsel, error) { return w.Morsel(ctx, 0, n) }
		if err := (&harvest{rank: w.ranks[0], buckets: split.BucketSpan{To: place.Cut}}).fetch(); !errors.Is(err, errOtherMorsels) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReflaggingOfOtherKeysThanWereAskedForIsNoticed(t *testing.T) {
	for askedOf, want := range map[split.Span]error{{To: 100}: nil, {To: 99}: errOtherKeys} {
		for opened := range int64(2) { // The keys are kept, or are read again.
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 1, 100, 4)
				w.KeysOnly = true
				asked, morsel := w.kept(askedOf).Sum(), w.Morsel
				w.Morsel = func(ctx context.Context, maker, n int) (Morsel, error) {
					m, err := morsel(ctx, maker, n)
					m.Asked = asked
					return m, err
				}
				w.opened.Store(opened)
				w.begin()
				if err := (&harvest{rank: w.ranks[0], buckets: split.BucketSpan{To: place.Cut}}).fetch(); !errors.Is(err, want) {
					t.Errorf("after the keys of %v were asked for: %v", askedOf, err)
				}
			})
		}
	}
}

func TestAReflaggingRemembersNoMoreKeysThanItHasRoomForWhetherItReadsThemOrNot(t *testing.T) {
	const distinct = toldBytes / 16
	for wave, isBounded := range map[int64]bool{0: true, 4 * toldBytes: false} {
		var told [2][]uint64
		for opened := range int64(2) { // The keys are kept, or are read again.
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 1, distinct+100, 4)
				copy(w.keys[distinct:], w.keys)
				w.KeysOnly, w.batchTime, w.Sizes = true, 0, Sizes{Piece: mib, Pending: mib, Wave: wave}
				asked, morsel := w.kept(split.Span{To: distinct + 100}), w.Morsel
				w.Morsel = func(ctx context.Context, maker, n int) (Morsel, error) {
					m, err := morsel(ctx, maker, n)
					m.Asked = asked.Sum()
					return m, err
				}
				w.opened.Store(opened)
				w.begin()
				if told[opened] = w.finish()[0].bare; len(told[opened]) > len(asked.Hashes) != isBounded {
					t.Errorf("with %d bytes for a wave, it told %d keys of %d", wave, len(told[opened]), len(asked.Hashes))
				}
			})
		}
		if !slices.Equal(told[0], told[1]) {
			t.Errorf("with %d bytes for a wave, two makers told different keys", wave)
		}
	}
}

func TestASecondMakerIsExpectedToBeNoQuickerThanTheRankItself(t *testing.T) {
	for planned, want := range map[time.Duration]time.Duration{time.Second: 4 * time.Second, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 4, 3, 4*batchRows, 4)
			w.batchTime, w.Remaking = time.Second, planned
			w.begin()
			w.check(w.finish())
			if got := w.ranks[0].filling.newFetch(split.BucketSpan{To: 1}, nil).tiers[0].siblings.Effort(); (got - want).Abs() > want/10 {
				t.Errorf("a morsel takes 4 s, the plan says %v, and a second maker gets %v", planned, got)
			}
		})
	}
}
