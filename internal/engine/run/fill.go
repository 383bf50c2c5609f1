package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// filling returns the place of the round's Filling of a set, or -1.
func (s *rankRound) filling(id plan.SetID) int {
	return slices.IndexFunc(s.Work, func(w plan.Work) bool { return w.Action == plan.Filling && w.Set == id })
}

// addFills makes the rank a maker for the round's Fillings and its Reflagging.
func (s *rankRound) addFills(ctx context.Context) {
	exchange := shuffle.New(ctx, s.asker, s.pieces)
	s.fills = map[int]*filler{}
	for at, w := range s.Work {
		if w.Action == plan.Filling || w.Action == plan.Reflagging {
			f := &filler{rankRound: s, at: at}
			fill := f.describe(ctx)
			if fill.Successor = s.orders.isSuccessor; w.Action == plan.Filling {
				fill.Shelf = shelf{s.notes, at, s.orders.when(ctx, savesFills), s.orders}
			}
			s.fills[at], f.from = f, exchange.Add(fill)
		}
	}
}

// A filler is a Filling or a Reflagging at one rank. It makes morsels, and brings pieces.
type filler struct {
	*rankRound
	at     int // among the round's Work
	from   *shuffle.Filling
	source *scan.Source
	// ahead are the rank's own morsels, if they are fetched before anybody asks.
	ahead   []plan.Morsel
	refusal sync.Once
}

// sizes returns those that shape the pieces.
func (f *filler) sizes() *plan.Sizes { return cmp.Or(f.Work[f.at].Again, &f.Sizes) }

// atOnce returns how many morsels the plan lets a rank make at once, and how many this worker does.
func (f *filler) atOnce() (planned, here int) {
	if w := &f.Work[f.at]; w.Action == plan.Reflagging || !f.stages[w.Stage].computes() {
		return 1, 1
	}
	return f.sizes().Matchers, min(f.sizes().Matchers, f.matchers())
}

// scanLimits take all that decides where a Filling's batches end from its plan, since operators act between batches.
// The worker's own memory decides only what is too large to read. A Reflagging's pieces do not depend on batches.
func (f *filler) scanLimits() scan.Limits {
	z, fills := f.sizes(), f.Work[f.at].Action == plan.Filling
	l := f.limits(f.stages[f.Work[f.at].Stage], z, fills)
	if planned, here := f.atOnce(); fills {
		l.PageBytes, l.ColumnBytes = plan.PageBytes(z.PlannedFor, planned), l.PageBytes/here
	}
	return l
}

func (f *filler) describe(ctx context.Context) shuffle.Fill {
	w, own, z := &f.Work[f.at], f.share.Morsels[f.at], f.sizes()
	stage, fill := f.stages[w.Stage], shuffle.Fill{
		ID: w.ID, Tags: w.Tags, Name: "rows", Set: f.sets[w.Set].Set, Remaking: w.Remaking, Away: slices.Collect(f.Away.All), Unasked: w.Again == nil && !f.newcomer, Progress: f.advancing(own),
		Sizes: shuffle.Sizes{Piece: z.BatchBytes, Pending: z.Pending, Combiner: combinerRoom(z), Wave: z.LargestWave(), Compress: z.Compress}, Owners: f.owners,
	}
	var asked map[split.Span]*key.Keys
	if w.Action == plan.Reflagging {
		if fill.Name, fill.Set, fill.KeysOnly, fill.Unasked, fill.Progress = "keys", stage.links[0].keyed, true, false, nil; f.asked != nil {
			asked = f.asked.byMorsel
		}
	}
	for rank := range f.round.Ranks() {
		fill.Morsels = append(fill.Morsels, w.Morsels(rank))
	}
	f.source = &scan.Source{Table: stage.table, Limits: f.scanLimits()}
	if w.Action == plan.Filling && w.Set == flow.Own {
		f.source.Limits.Exceeding = sync.OnceFunc(func() { f.pool.TakeForPages(int64(plan.PageBytes(f.round.Memory(), 1))) })
	}
	if fill.Unasked {
		f.ahead = own
	}
	for _, m := range f.ahead {
		f.source.Add(ctx, f.fetcher, m)
	}
	planned, cores := f.atOnce()
	copies, round := planned > 1, ctx
	var begun []*early
	var spares op.Spares[op.Batch]
	begin := func(ctx context.Context, m plan.Morsel, isAhead bool, progress func(int64)) *early {
		return readEarly(ctx, fill.Set.Schema, &spares, progress, func(ctx context.Context) (op.Rows, error) { return f.open(ctx, m, isAhead) })
	}
	fill.Morsel = func(ctx context.Context, maker, n int) (_ shuffle.Morsel, err error) {
		share := &f.share
		if maker != f.rank {
			if share, _, err = f.about(ctx, maker); err != nil {
				return shuffle.Morsel{}, err
			}
		}
		m := share.Morsels[f.at][n]
		return shuffle.Morsel{Span: m.Span, Stay: m.Stay, Keys: asked[m.Span], Asked: m.Asked, Open: func(ctx context.Context, unasked bool) (op.Rows, error) {
			switch unasked = unasked && f.ahead != nil; {
			case !copies:
				return f.open(ctx, m, unasked)
			case !unasked: // It is copied all the same, so that its batches are just like the first maker's.
				return begin(ctx, m, false, nil), nil
			}
			for len(begun) < min(n+cores, len(own)) {
				begun = append(begun, begin(round, own[len(begun)], true, fill.Progress))
			}
			return begun[n], nil
		}}, nil
	}
	return fill
}

// owners is the fill's shuffle.Fill.Owners.
func (f *filler) owners(yield func(split.BucketSpan, int) bool) {
	w := &f.Work[f.at]
	for _, r := range bucket.NewLayout(&f.Task, w.Set, f.round.Ranks()).Ranges {
		if w.Buckets.Has(int(r.From)) && !yield(r.BucketSpan, r.Owner) {
			return
		}
	}
}

// open returns what a morsel gives. If that is fetched ahead, it can be opened only once.
func (f *filler) open(ctx context.Context, m plan.Morsel, isAhead bool) (op.Rows, error) {
	operators, err := f.operators(ctx)
	rows := f.source.Rows(m.Pieces)
	if err == nil && isAhead {
		rows, err = f.source.Open(ctx, op.Morsel{Span: m.Span})
	}
	if err != nil {
		return nil, err
	}
	return operators.Of(entire{rows, m.Rows()}), nil
}

// operators returns those that come before the set. Each morsel gets new ones, so that its pieces cannot depend on what its maker has made before.
// If a set that they need does not fit, the rank refuses the fill.
func (f *filler) operators(ctx context.Context) (pipe, error) {
	stage := f.stages[f.Work[f.at].Stage]
	end := len(stage.Operators)
	if len(stage.links) > 0 {
		end = stage.links[0].at
	}
	operators, err := f.pipe(ctx, stage, 0, end, f.sizes())
	if !errors.Is(err, bucket.ErrOverflow) {
		return operators, err
	}
	f.refusal.Do(func() {
		f.from.Refuse()
		unread, release := context.WithCancel(ctx)
		defer release()
		for _, m := range f.ahead { // Later downloads wait for their room.
			_, _ = f.source.Open(unread, op.Morsel{Span: m.Span})
		}
	})
	return nil, shuffle.ErrRefused
}

// advancing returns the function that is told of the rows that the rank reads of some morsels. If the first
// are not fetched ahead, and the planner can shorten the round, it notes how long it took to reach them.
func (s *rankRound) advancing(own []plan.Morsel) func(rows int64) {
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

// fetch calls each with the pieces for some ranges of buckets, at most one at a time for each range. The sum of
// its counts is the rank's part of the fill's.
func (f *filler) fetch(ctx context.Context, ranges []split.BucketSpan, each func(i int, morsel int64, piece []byte) error) ([]plan.Count, error) {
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

func made(c shuffle.Count) plan.Count {
	return plan.Count{
		Read: c.Read, Passed: c.Keyed + c.Null - c.Rejected, Sent: c.Sent, KeyBalance: c.KeyBalance, PieceBalance: c.PieceBalance,
		Outcomes: plan.Outcomes{Unmatched: c.Unmatched, Rejected: c.Rejected},
	}
}
