package lookup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
)

// The set has keys below setKeys. Each has up to three rows, but for hotKey, whose rows fill dozens of pages.
const ranks, setKeys, hotKey, hotRows = 4, 6000, 0, 10_000

var schema = columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "nth", Kind: columnar.Int, Width: 8})

func partnersOf(k int64) int64 {
	switch {
	case k == hotKey:
		return hotRows
	case k >= setKeys:
		return 0
	}
	return 1 + k%3
}

// keysOf returns what a rank looks up. Between them the ranks have the even keys.
func keysOf(rank int) []int64 {
	keys := []int64{hotKey}
	for k := int64(2 + 2*rank); k < setKeys+100; k += 2 * ranks {
		keys = append(keys, k)
	}
	return keys
}

func batchOf(keys []int64, copies func(int64) int64) *columnar.Batch {
	b := columnar.NewBatch(schema)
	for _, k := range keys {
		for nth := range copies(k) {
			columnar.AppendValue(&b.Columns[0], k)
			columnar.AppendValue(&b.Columns[1], nth)
		}
	}
	return b
}

type rows struct{ batch *columnar.Batch }

func (rows) Schema() *columnar.Schema { return schema }

func (r rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	return op.Feed(ctx, to, func(_ context.Context, c op.Consumer) error {
		return c.Take(op.Batch{Batch: op.Choose(new(columnar.Batch), r.batch, schema.LeavesOf(want.Fields))})
	})
}

// A trial is one round in which every rank looks up its keys. The owner of the hot key answers
// a few requests, and then no more until all have their answers. If they cannot do without it, it only pauses.
type trial struct {
	pairs, heirsDecline bool
	answersBeforeLate   int64
	// firstWave, if not zero, is how many of its keys a rank looks up before all, with so much room.
	firstWave int
	room      int64
	// flagless says that no bucket keeps match flags, so owners do not compare the keys that they hear.
	flagless bool
	// filterBlocks is as in the Config. With filter, no rank has to get one, so that no part of it can be late.
	filterBlocks int
	filter       index.Filter
	// These, if not nil, are applied to every message on its way.
	changeRequest func(*request)
	changeReply   func(*reply)

	set    *bucket.Set
	pieces map[int][][]byte // by bucket
	late   int

	answered, askedFor, matched, secondsWon atomic.Int64
	asking                                  sync.WaitGroup
}

func (x *trial) fill() {
	routes, _ := skew.NewRouter(ranks, nil)
	x.set = &bucket.Set{Held: []int{0, 1}, Rows: 2 * setKeys, RowBytes: 16, Set: &shuffle.Set{
		Schema: schema, Format: key.Of(schema, []int{0}, schema, []int{0}, 1), Partitions: ranks, Routes: routes,
	}}
	layout, _ := columnar.NewLayout(schema, x.set.Held, []columnar.Code{{}, {Bits: 8}}) // Most rows of the hot key escape.
	x.set.Pack(layout)
	x.pieces = map[int][][]byte{}
	for k := range int64(setKeys) {
		var keys key.Keys
		b := batchOf([]int64{k}, partnersOf)
		x.set.Format.Read(b, &keys)
		b, _ = new(shuffle.Packer).Pack(x.set.Set, b)
		at := place.BucketOf(keys.Hashes[0], ranks*place.Cut)
		if x.pieces[at] = append(x.pieces[at], append(b.Frame(nil, 0, b.Rows()), 0)); k == hotKey {
			x.late = at / place.Cut
		}
	}
}

func (x *trial) fetch(_ context.Context, ranges []split.BucketSpan, each func(int, int64, []byte) error) (_ []plan.Count, err error) {
	for i, buckets := range ranges {
		for b := buckets.From; b < buckets.To; b++ {
			for _, piece := range x.pieces[int(b)] {
				if err == nil {
					err = each(i, 0, piece)
				}
			}
		}
	}
	return nil, err
}

func (x *trial) step(ctx context.Context, r *lockstep.Round) error {
	rank, all := int(r.Rank()), plan.Below(ranks*place.Cut)
	task := plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: all.Len()}}}, Undecided: []plan.Ranges{all}, Sizes: plan.Sizes{Lookup: cmp.Or(x.room, 64*plan.MiB), Message: plan.KiB}}
	if x.flagless {
		task.Undecided[0] = nil
	}
	if x.heirsDecline {
		task.Sizes.Estimated = float64(r.Memory())
	}
	buckets := bucket.NewServer(ctx, bucket.Config{
		Set: x.set, Layout: bucket.NewLayout(&task, 0, ranks), Round: r, Sizes: &task.Sizes, Share: &plan.Share{}, Filling: &plan.Work{Buckets: all}, Fetch: x.fetch, Used: true,
		Pool:  bucket.NewPool(&task.Sizes, r.Memory(), 0, true),
		About: func(context.Context, int) (*plan.Share, []byte, error) { return &plan.Share{}, nil, nil },
	}, nil)
	p, out := &plan.Lookup{Key: []int{0}, Pairs: true}, schema.Concat(schema)
	if !x.pairs {
		p.Pairs, p.Alone.Matched, out = false, true, schema
	}
	matcher, err := pair.New(p, schema, schema, out, plan.MiB)
	if err != nil {
		return err
	}
	waves := 1 + min(x.firstWave, 1)
	l := New(ctx, Config{
		Plan: p, Work: &plan.Work{Rows: int64(ranks * waves)}, Sizes: &task.Sizes,
		Format:  x.set.Format,
		Matcher: matcher, Buckets: buckets, Asker: ask.New(r), Answerers: 2, FilterBlocks: x.filterBlocks, Mark: func(plan.Mark) {},
	})
	l.Begin(func(split.Span, Wave) {})
	l.filter = x.filter
	silence := x.asking.Wait
	if x.heirsDecline {
		silence = sync.OnceFunc(func() { time.Sleep(3 * ask.Patience) })
	}
	l.Asker.Handle(ask.Lookup, func(ctx context.Context, from int, data []byte) ([]byte, error) {
		if rank == x.late && x.answered.Add(1) > x.answersBeforeLate {
			silence()
		}
		var q request
		if err := q.unmarshal(data); err != nil {
			return nil, err
		}
		x.askedFor.Add(int64(q.End - q.Offset))
		return x.serve(ctx, l, from, q)
	})
	r.Serve(l.Asker.Serve)
	keys := keysOf(rank)
	if waves > 1 {
		err = x.lookUp(ctx, l, append([]int64{keys[len(keys)-1]}, keys[:x.firstWave-1]...)) // The last has no partner.
	}
	err = cmp.Or(err, x.lookUp(ctx, l, keys))
	if x.asking.Done(); err != nil {
		return lockstep.Fatal(err)
	}
	if x.filterBlocks > 0 && slices.Min(l.filter) == math.MaxUint64 { // No owner is late before another has answered.
		return lockstep.Fatal(errors.New("the filter rules nothing out"))
	}
	for _, c := range l.Asker.Copies() {
		x.secondsWon.Add(int64(c.Won))
	}
	select {
	case <-l.HeardAll():
	case <-ctx.Done():
	}
	if x.flagless {
		return ctx.Err()
	}
	var decided plan.Done
	buckets.Tables(buckets.Layout.Given(rank, all))[0].Decide(plan.Unpaired{}, &decided)
	x.matched.Add(decided.Outcomes.Matched)
	return ctx.Err()
}

func (x *trial) serve(ctx context.Context, l *Lookup, from int, q request) ([]byte, error) {
	if x.changeRequest != nil {
		x.changeRequest(&q)
	}
	data, err := q.marshal()
	if err != nil {
		return nil, err
	}
	if data, err = l.Serve(ctx, from, data[1:]); err != nil || x.changeReply == nil {
		return data, err
	}
	var r reply
	if err := r.unmarshal(data); err != nil {
		return nil, err
	}
	x.changeReply(&r)
	return r.marshal()
}

// lookUp fails unless each key comes once with each of its partners, or by itself if it has any.
func (x *trial) lookUp(ctx context.Context, l *Lookup, keys []int64) error {
	from := int64(l.waves*ranks + l.Asker.Rank())
	morsel := op.Morsel{Span: split.Span{From: from, To: from + 1}, Stay: l.Asker.Rank(), Memory: memory.NewPool(l.Sizes.Lookup).Reserve()}
	paired, err := l.Apply(ctx, morsel, rows{batchOf(keys, func(int64) int64 { return 1 })})
	if err != nil {
		return err
	}
	got, want := map[[2]int64]int{}, map[[2]int64]int{}
	for _, k := range keys {
		for nth := range partnersOf(k) {
			if x.pairs || nth == 0 {
				want[[2]int64{k, nth}]++
			}
		}
	}
	err = paired.Read(ctx, op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		flat := columnar.NewBatch(paired.Schema())
		if err := flat.AppendFrame(b.Frame(nil, 0, b.Rows())); err != nil {
			return err
		}
		column := func(i int) []int64 { return columnar.Values[int64](&flat.Columns[i]) }
		last := len(flat.Columns) - 1
		if !slices.Equal(column(0), column(last-1)) {
			return errors.New("a wrong answer was given: a row has the partner of another")
		}
		for row, k := range column(0) {
			got[[2]int64{k, column(last)[row]}]++
		}
		return nil
	}})
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("a wrong answer was given: %d distinct rows came, which are not each of the %d once", len(got), len(want))
	}
	return err
}

func TestAnswersAndFlagsAreExactWheneverTheOwnerFallsSilentAndWhetherOrNotHeirsHaveRoom(t *testing.T) {
	var matched int64
	for k := int64(0); k < setKeys; k += 2 {
		matched += partnersOf(k)
	}
	for name, x := range map[string]*trial{
		"at once":             {pairs: true},
		"within a hot key":    {pairs: true, answersBeforeLate: 20},
		"in two waves":        {pairs: true, answersBeforeLate: 20, firstWave: 100},
		"those without pairs": {answersBeforeLate: 1, firstWave: 100},
		"without pairs":       {answersBeforeLate: 1},
		"without flags":       {pairs: true, answersBeforeLate: 20, firstWave: 100, flagless: true},
		"behind a filter":     {pairs: true, answersBeforeLate: 20, firstWave: 100, filterBlocks: 16},
		"before its filter":   {pairs: true, firstWave: 100, filterBlocks: 16},
		"heirs out of room":   {pairs: true, answersBeforeLate: 20, heirsDecline: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x.fill()
			x.asking.Add(ranks)
			if _, err := locksteptest.Run(t, lockstep.Program{Name: "lookup", Step: x.step}, locksteptest.Options{Ranks: ranks}).Wait(); err != nil {
				t.Fatal(err)
			}
			if !x.flagless && x.matched.Load() != matched || x.secondsWon.Load() > 0 == x.heirsDecline {
				t.Errorf("%d rows have their flag, of %d. Second servers won %d times", x.matched.Load(), matched, x.secondsWon.Load())
			}
		})
	}
}

func TestKeysThatAFilterRulesOutAreNotAskedFor(t *testing.T) {
	x, present := &trial{pairs: true, heirsDecline: true, answersBeforeLate: 1 << 40}, int64(ranks+setKeys/2-1)
	x.fill()
	var keys key.Keys
	set := index.NewSet(setKeys)
	for k := range int64(setKeys) {
		x.set.Format.Read(batchOf([]int64{k}, partnersOf), &keys)
		set.Add(nil, &keys)
	}
	x.filter = set.Part(0, setKeys, setKeys)
	x.asking.Add(ranks)
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "lookup", Step: x.step}, locksteptest.Options{Ranks: ranks}).Wait(); err != nil {
		t.Fatal(err)
	}
	if absent := x.askedFor.Load() - present; absent > 2 {
		t.Errorf("%d of the 50 absent keys were asked for", absent)
	}
}

func TestAWaveAsksOnlyForKeysThatTheLastLackedIfThereIsRoomForBoth(t *testing.T) {
	const firstWave = 100
	for room, again := range map[int64]int{64 * plan.MiB: 0, plan.MiB / 2: firstWave} {
		x, want := &trial{pairs: true, heirsDecline: true, answersBeforeLate: 1 << 40, firstWave: firstWave, room: room}, 0
		for rank := range ranks {
			want += len(keysOf(rank)) + again
		}
		x.fill()
		x.asking.Add(ranks)
		if _, err := locksteptest.Run(t, lockstep.Program{Name: "lookup", Step: x.step}, locksteptest.Options{Ranks: ranks}).Wait(); err != nil {
			t.Fatal(err)
		}
		if got := x.askedFor.Load(); got != int64(want) {
			t.Errorf("with room for %d bytes, %d keys were asked for, not %d", room, got, want)
		}
	}
}

func TestANewcomerLeavesItsBucketsToOthersUnlessTripsAreLong(t *testing.T) {
	x := new(trial)
	x.fill()
	step := func(ctx context.Context, r *lockstep.Round) error {
		task, all := plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: ranks * place.Cut}}}}, plan.Below(ranks*place.Cut)
		buckets := bucket.NewServer(ctx, bucket.Config{
			Set: x.set, Layout: bucket.NewLayout(&task, 0, ranks), Round: r, Sizes: &task.Sizes, Share: &plan.Share{}, Filling: &plan.Work{Buckets: all}, Used: true,
			Pool: bucket.NewPool(&task.Sizes, r.Memory(), 0, true),
		}, nil)
		l, own := &Lookup{Config: Config{Buckets: buckets, Asker: ask.New(r), Newcomer: true}}, buckets.Layout.Given(int(r.Rank()), all)[0]
		q := &request{header: header{From: uint32(own.From), To: uint32(own.To)}}
		overLinks := l.leavesToOthers(q)
		if l.Asker.Latency = func() time.Duration { return time.Second }; !overLinks || l.leavesToOthers(q) {
			return lockstep.Fatal(fmt.Errorf("it declines over links: %t, and through the store: %t", overLinks, l.leavesToOthers(q)))
		}
		return nil
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "newcomer", Step: step}, locksteptest.Options{Ranks: ranks}).Wait(); err != nil {
		t.Fatal(err)
	}
}
