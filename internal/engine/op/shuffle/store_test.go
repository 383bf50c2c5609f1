package shuffle

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"lockstep"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
)

// viaStore runs a job of one round with the world's fill, in which rank 1 is killed and must send the same again.
func (w *world) viaStore(step func(context.Context, *lockstep.Round, *Filling, place.Servers) error, ranks int) {
	program := lockstep.Program{Name: "fill", Step: func(ctx context.Context, r *lockstep.Round) error {
		fill := w.Fill
		fill.Morsels = slices.Repeat([]int{len(w.ranks) / ranks}, ranks)
		fill.Morsel = func(ctx context.Context, maker, n int) (Morsel, error) { return w.Morsel(ctx, n*ranks+maker, 0) }
		for i := range w.ranks {
			fill.Tags += plan.Tag(i%ranks, i/ranks, split.Span{From: int64(i * w.morselRows), To: int64((i + 1) * w.morselRows)})
		}
		return step(ctx, r, New(ctx, ask.New(r), NewCache(r.Memory())).Add(fill), place.Servers{Buckets: w.Set.Partitions * place.Cut, Ranks: ranks})
	}}
	options := locksteptest.Options{Ranks: ranks, Exchange: lockstep.ExchangeStore, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}}}
	if _, err := locksteptest.Run(w.T, program, options).Wait(); err != nil {
		w.Fatal(err)
	}
}

func TestAnAllToAllBringsTheSameRowsAlsoToFewerRanksThanPartitions(t *testing.T) {
	for _, ranks := range []int{6, 3, 2} {
		w := newWorld(t, 6, 1, 700, 1)
		w.Set.KeepsNull, w.Sizes.Compress = true, true
		w.drawKeys(rand.New(rand.NewPCG(uint64(ranks), 0)))
		var mu sync.Mutex
		all := map[int]*harvest{}
		w.viaStore(func(ctx context.Context, r *lockstep.Round, f *Filling, servers place.Servers) error {
			if ranks == 3 { // This cuts two partitions.
				servers.Away = []int{2}
			}
			own := map[int]*harvest{}
			for _, buckets := range servers.Owned(int(r.Rank())) {
				own[int(buckets.From)] = &harvest{rank: w.ranks[0], buckets: buckets}
			}
			counts, err := f.AllToAll(ctx, r, servers, func(bucket int, morsel int64, piece []byte) error { return own[bucket].add(morsel, piece) })
			for _, h := range own {
				for bucket := h.buckets.From; bucket < h.buckets.To; bucket++ {
					h.count.Add(counts[int(bucket)])
				}
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, own)
			return err
		}, ranks)
		w.check(slices.Collect(maps.Values(all)))
	}
}

func TestARefusalEndsAnAllToAllForEveryRank(t *testing.T) {
	newWorld(t, 3, 1, 100, 1).viaStore(func(ctx context.Context, r *lockstep.Round, f *Filling, servers place.Servers) error {
		if r.Rank() == 2 {
			f.Refuse()
		}
		if _, err := f.AllToAll(ctx, r, servers, func(int, int64, []byte) error { return nil }); !errors.Is(err, ErrRefused) {
			return fmt.Errorf("rank %d was not refused: %w", r.Rank(), err)
		}
		return nil
	}, 3)
}

func TestAnAllToAllOfOtherMorselsThanThePlanHasIsNoticed(t *testing.T) {
	w := newWorld(t, 3, 1, 100, 1)
	planned := w.Morsel
	w.Morsel = func(ctx context.Context, maker, n int) (Morsel, error) { return planned(ctx, maker%2, n) }
	w.viaStore(func(ctx context.Context, r *lockstep.Round, f *Filling, servers place.Servers) error {
		if _, err := f.AllToAll(ctx, r, servers, func(int, int64, []byte) error { return nil }); !errors.Is(err, errOtherMorsels) && !r.Replaying() {
			return fmt.Errorf("rank %d took them: %w", r.Rank(), err)
		}
		return nil
	}, 3)
}
