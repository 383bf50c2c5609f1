package run

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// filling returns the place of the round's Filling of a set, or -1.
func (s *step) filling(id plan.SetID) int {
	return slices.IndexFunc(s.Work, func(w plan.Work) bool { return w.Action == plan.Filling && w.Set == id })
}

// addFills makes the rank a maker for the round's Fillings and its Telling.
func (s *step) addFills(ctx context.Context) {
	exchange := shuffle.New(ctx, s.asker, s.pieces)
	s.fills = map[int]*shuffle.Filling{}
	for at, w := range s.Work {
		if w.Action == plan.Filling || w.Action == plan.Telling {
			s.fills[at] = exchange.Add(s.fill(ctx, at))
		}
	}
}

func (s *step) fill(ctx context.Context, at int) shuffle.Fill {
	w, own := &s.Work[at], s.share.Morsels[at]
	z, stage := cmp.Or(w.Again, &s.Sizes), s.stages[w.Stage]
	f := shuffle.Fill{
		ID: w.ID, Name: "rows", Set: stage.keyed, Remaking: w.Remaking, Away: slices.Collect(s.Away.All), Unasked: w.Again == nil && !s.newcomer, Progress: s.advancing(own),
		Sizes: shuffle.Sizes{Piece: z.BatchBytes, Pending: z.Pending, Combiner: max(z.Lookup/2, z.Combiner), Compress: z.Compress},
	}
	if w.Action == plan.Telling {
		f.Name, f.KeysOnly, f.Unasked, f.Progress = "keys", true, false, nil
	}
	for rank := range s.round.Ranks() {
		f.Morsels = append(f.Morsels, w.Morsels(rank))
	}
	source := &scan.Source{Table: stage.table, Limits: s.limits(z, !f.KeysOnly)}
	var ahead []split.Span
	for n := 0; f.Unasked && n < len(own); n++ {
		ahead = append(ahead, source.Add(ctx, &s.fetcher, own[n].Pieces))
	}
	var asked map[split.Span]*key.Keys
	if f.KeysOnly && s.asked != nil {
		asked = s.asked.byMorsel
	}
	f.Morsel = func(ctx context.Context, maker, n int) (_ shuffle.Morsel, err error) {
		share := &s.share
		if maker != s.rank {
			if share, _, err = s.about(ctx, maker); err != nil {
				return shuffle.Morsel{}, err
			}
		}
		m := share.Morsels[at][n]
		return shuffle.Morsel{Span: m.Span, Stay: m.Stay, Keys: asked[m.Span], Open: func(ctx context.Context, unasked bool) (op.Rows, error) {
			if unasked && ahead != nil {
				return source.Open(ctx, op.Morsel{Span: ahead[n]})
			}
			return source.Rows(m.Pieces), nil
		}}, nil
	}
	return f
}

// advancing returns the function that is told of the rows that the rank reads of some morsels. If the first
// are not fetched ahead, and the planner can shorten the round, it notes how long it took to reach them.
func (s *step) advancing(own []plan.Morsel) func(rows int64) {
	readers := len(slices.DeleteFunc(slices.Clone(s.Work), func(w plan.Work) bool { return w.Rows == 0 }))
	if len(own) == 0 || len(own[0].Pieces) == 0 || own[0].Pieces[0].Bytes > 0 || readers > 1 {
		return s.round.Advance
	}
	first := sync.OnceFunc(func() { s.seeking.Store(int64(time.Since(s.began))) })
	return func(rows int64) {
		first()
		s.round.Advance(rows)
	}
}

// askedKeys are the distinct keys of a round's morsels, as far as there is room. If the match flags that they
// have set are lost, the next round can tell them without reading the table again.
type askedKeys struct {
	room     int
	byMorsel map[split.Span]*key.Keys
}

// newAskedKeys takes a small part of the memory for a shuffle's pieces, of which a lookup has few.
func newAskedKeys(memory int64) *askedKeys {
	return &askedKeys{int(memory / 64), map[split.Span]*key.Keys{}}
}

func (a *askedKeys) keep(morsel split.Span, keys *key.Keys) {
	if a.room -= 8*cap(keys.Hashes) + cap(keys.Null) + 2*keys.Size(); a.room >= 0 {
		a.byMorsel[morsel] = keys
	}
}

// A feed brings the pieces of a fill, by requests or through the store.
type feed struct {
	*step
	from *shuffle.Filling
}

// fetch calls each with the pieces for some ranges of buckets, at most one at a time for each range. The sum of
// its counts is the rank's part of the fill's. Through the store every rank must call it, once.
func (f feed) fetch(ctx context.Context, ranges []split.Span, each func(i int, morsel int64, piece []byte) error) ([]plan.Count, error) {
	if f.ThroughStore {
		return f.exchange(ctx, ranges, each)
	}
	counts := make([]plan.Count, len(ranges))
	running, ctx := errgroup.WithContext(ctx)
	for i, buckets := range ranges {
		running.Go(func() error {
			count, err := f.from.Fetch(ctx, buckets, func(morsel int64, piece []byte) error { return each(i, morsel, piece) })
			counts[i] = made(count)
			return err
		})
	}
	return counts, running.Wait()
}

func (f feed) exchange(ctx context.Context, ranges []split.Span, each func(i int, morsel int64, piece []byte) error) ([]plan.Count, error) {
	servers, cutter := f.buckets.Layout.Servers, f.from.Set.NewCutter(f.from.Sizes.Piece)
	owned := servers.Owned(f.rank)
	byBucket, err := f.from.AllToAll(ctx, f.round, servers, func(first int, morsel int64, piece []byte) error {
		if i := rangeOf(ranges, first); i >= 0 && ranges[i] == owned[rangeOf(owned, first)] {
			return each(i, morsel, piece)
		}
		err := cutter.Add(piece) // Only some of its buckets want it.
		cutter.Drain(false, func(bucket int, piece []byte) {
			if i := rangeOf(ranges, first-first%place.Cut+bucket); i >= 0 && err == nil {
				err = each(i, morsel, piece)
			}
		})
		return err
	})
	counts := make([]plan.Count, len(ranges))
	for i, buckets := range ranges {
		counts[i] = made(byBucket[int(buckets.From)])
	}
	return counts, err
}

// rangeOf returns which of some ranges in order has a bucket, or -1.
func rangeOf(ranges []split.Span, bucket int) int {
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > int64(bucket) })
	if i == len(ranges) || ranges[i].From > int64(bucket) {
		return -1
	}
	return i
}

func made(c shuffle.Count) plan.Count {
	return plan.Count{Read: c.Read, Sent: c.Sent, Outcomes: plan.Outcomes{Unmatched: c.Unmatched, Rejected: c.Rejected}}
}
