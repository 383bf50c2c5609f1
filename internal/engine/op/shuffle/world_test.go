package shuffle

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

const batchRows, nullKey, rowBytes = 50, -1, 17

var schema = columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "row", Kind: columnar.Int, Width: 8})

// A world is some ranks that fill a set, in the fake time of package synctest.
type world struct {
	*testing.T
	Fill
	keys       []int64 // by row. Every 13th row is rejected
	morselRows int
	batchTime  time.Duration
	roundTrip  time.Duration // that the ranks are told of
	ranks      []*rank
	opened     atomic.Int64 // morsels
	reread     atomic.Int64 // rows
	shelves    *shelves     // or nil
}

type rank struct {
	*world
	number  int
	cache   *Cache
	asker   *ask.Asker
	filling *Filling
	ctx     context.Context
	end     context.CancelFunc
	diedAt  atomic.Pointer[time.Time]
	// latency is the most that a message to or from it takes, and pieceTime what it needs for a piece that it has fetched.
	latency, pieceTime time.Duration
	busy               time.Duration // before it fetches
	successor          bool
	mostUsed           int64
	calls, replied     atomic.Int64
}

// newWorld returns one in which each rank has so many morsels, and room for a part of their bytes.
func newWorld(t *testing.T, ranks, morsels, morselRows int, room float64) *world {
	routes, _ := skew.NewRouter(ranks, nil)
	w := &world{T: t, morselRows: morselRows, batchTime: 5 * time.Millisecond, Fill: Fill{
		Set:   &Set{Schema: schema, Format: key.Of(schema, []int{0}, schema, []int{0}, 1), Partitions: ranks, Routes: routes, Side: skew.Probe},
		Sizes: Sizes{Piece: 1000, Pending: 500 * ranks, Combiner: 2000}, Morsels: slices.Repeat([]int{morsels}, ranks), Unasked: true,
	}}
	w.Morsel = func(_ context.Context, maker, n int) (Morsel, error) {
		from := int64((maker*morsels + n) * morselRows)
		span := split.Span{From: from, To: from + int64(morselRows)}
		return Morsel{span, maker, w.kept(span), 0, func(_ context.Context, unasked bool) (op.Rows, error) { return rows{w, span, unasked}, nil }}, nil
	}
	w.Owners = func(yield func(split.BucketSpan, int) bool) {
		for partition := range w.Set.Partitions {
			(place.Servers{Buckets: w.Set.Partitions * place.Cut, Ranks: ranks, Away: w.Away}).Owners(partition)(yield)
		}
	}
	for row := range ranks * morsels * morselRows {
		w.keys = append(w.keys, int64(row))
	}
	for n := range ranks {
		w.ranks = append(w.ranks, &rank{world: w, number: n, latency: time.Millisecond, cache: NewCache(0)})
		w.ranks[n].cache.size = int64(room * float64(morsels*morselRows*rowBytes))
	}
	return w
}

func (w *world) batch(from, to int64) (b op.Batch) {
	b.Batch = columnar.NewBatch(schema)
	for row := from; row < to; row++ {
		if w.keys[row] == nullKey {
			b.Columns[0].AppendNull()
		} else {
			columnar.AppendValue(&b.Columns[0], w.keys[row])
		}
		if columnar.AppendValue(&b.Columns[1], row); row%13 == 0 {
			b.Rejected = append(b.Rejected, int32(row-from))
		}
	}
	return b
}

// kept returns a morsel's distinct keys for half of its makers, who must make the same pieces as those who read it.
func (w *world) kept(morsel split.Span) *key.Keys {
	if !w.KeysOnly || w.opened.Add(1)%2 == 0 {
		return nil
	}
	var keys key.Keys
	w.batch(morsel.From, morsel.To).Keys(w.Set.Format, &keys)
	distinct := index.NewSet(0)
	distinct.Add(nil, &keys)
	return &distinct.Keys
}

type rows struct {
	*world
	split.Span
	unasked bool
}

func (rows) Schema() *columnar.Schema { return schema }

func (r rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	for from := r.From; from < r.To; from += batchRows {
		b := r.batch(from, min(from+batchRows, r.To))
		if b.Offset = from - r.From; want.Fields != nil {
			b.Columns = b.Columns[:1]
		}
		if !r.unasked {
			r.reread.Add(int64(b.Rows()))
		}
		if err := sleep(ctx, r.batchTime); err != nil {
			return err
		}
		if err := to[0].Take(b); err != nil {
			return err
		}
	}
	return to[0].Done()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(max(d, 1)): // Fake timers that are due at once crash the race detector.
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (r *rank) Rank() lockstep.Rank { return lockstep.Rank(r.number) }
func (r *rank) Ranks() int          { return len(r.ranks) }

func (r *rank) Missing(other lockstep.Rank) bool {
	at := r.ranks[other].diedAt.Load()
	return at != nil && time.Since(*at) > 800*time.Millisecond
}

func (r *rank) Call(ctx context.Context, to lockstep.Rank, request []byte) ([]byte, error) {
	server := r.ranks[to]
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(r.ctx, end)() // A call ends with its round.
	travel := func() error { return sleep(ctx, (r.latency+server.latency)/2+rand.N(r.latency+server.latency)/2) }
	if err := travel(); err != nil {
		return nil, err
	}
	// A dead rank cancels nothing.
	serving, cancel := context.WithCancel(server.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if r.diedAt.Load() == nil {
			cancel()
		}
	})()
	reply, err := server.asker.Serve(serving, r.Rank(), request)
	r.calls.Add(1)
	r.replied.Add(int64(len(reply)))
	server.cache.mu.Lock()
	server.mostUsed = max(server.mostUsed, server.cache.used)
	server.cache.mu.Unlock()
	if server.ctx.Err() != nil {
		<-ctx.Done()
	}
	if err := travel(); err != nil {
		return nil, err
	}
	return reply, err
}

func (r *rank) dieAfter(d time.Duration) {
	time.AfterFunc(d, func() {
		r.diedAt.Store(new(time.Now()))
		r.end()
	})
}

// begin begins a round.
func (w *world) begin() {
	w.Tags = 0
	for maker, morsels := range w.Morsels {
		for n := range morsels {
			from := int64((maker*slices.Max(w.Morsels) + n) * w.morselRows)
			w.Tags += plan.Tag(maker, n, split.Span{From: from, To: from + int64(w.morselRows)})
		}
	}
	for _, r := range w.ranks {
		if r.diedAt.Load() == nil {
			r.ctx, r.end = context.WithTimeout(w.Context(), 10*time.Minute)
			r.asker = ask.New(r)
			r.asker.Latency = func() time.Duration { return w.roundTrip }
			fill := w.Fill
			if fill.Successor, fill.Unasked = func() bool { return r.successor }, w.Unasked && !r.successor; w.shelves != nil {
				fill.Shelf = shelf{w.shelves, r}
			}
			r.filling = New(r.ctx, r.asker, r.cache).Add(fill)
		}
	}
}

// A harvest is what a rank has fetched of some buckets.
type harvest struct {
	rank    *rank
	buckets split.BucketSpan
	rows    []int64
	weight  int64 // the rows that those stand for, if they are combined
	bare    []uint64
	count   Count
	took    time.Duration
}

// finish has each rank fetch the buckets that it owns, and ends the round. It returns what the living have got.
func (w *world) finish() (all []*harvest) {
	var fetching sync.WaitGroup
	for _, r := range w.ranks {
		for _, buckets := range (place.Servers{Buckets: w.Set.Partitions * place.Cut, Ranks: len(w.ranks), Away: w.Away}).Owned(r.number) {
			h := &harvest{rank: r, buckets: buckets}
			all = append(all, h)
			fetching.Go(func() {
				time.Sleep(r.busy)
				if err := h.fetch(); err != nil && r.diedAt.Load() == nil {
					w.Errorf("rank %d, buckets %v: %v", r.number, buckets, err)
				}
			})
		}
	}
	fetching.Wait()
	for _, r := range w.ranks {
		r.end()
	}
	synctest.Wait() // Offers and votes that were under way end with the round.
	return slices.DeleteFunc(all, func(h *harvest) bool { return h.rank.diedAt.Load() != nil })
}

func (h *harvest) fetch() (err error) {
	r, began := h.rank, time.Now()
	h.count, err = r.filling.Fetch(r.ctx, h.buckets, func(morsel int64, piece []byte) error {
		return cmp.Or(h.add(morsel, piece), sleep(r.ctx, r.pieceTime))
	})
	h.took = time.Since(began)
	return err
}

func (h *harvest) add(morsel int64, piece []byte) error {
	set := h.rank.Set
	batch, bare := set.NewBatch(), new(key.Keys)
	if err := set.Decode(piece, batch, bare); err != nil {
		return err
	}
	for i, row := range columnar.Values[int64](&batch.Columns[1]) {
		if h.rows = append(h.rows, row); row-row%int64(h.rank.morselRows) != morsel {
			return fmt.Errorf("row %d came in the morsel from %d", row, morsel)
		} else if set.Combines {
			h.weight += columnar.Values[int64](&batch.Columns[2])[i]
		}
	}
	h.bare = append(h.bare, bare.Hashes...)
	return nil
}

// expected routes the rows one by one. It returns the rows and the bare keys of each bucket.
func (w *world) expected() (rows [][]int64, bare [][]uint64) {
	s, keys := w.Set, new(key.Keys)
	rows, bare = make([][]int64, s.Partitions*place.Cut), make([][]uint64, s.Partitions*place.Cut)
	w.batch(0, int64(len(w.keys))).Keys(s.Format, keys)
	for row, hash := range keys.Hashes {
		stay, number := row/w.morselRows/w.Morsels[0], int64(row)
		each := func(targets skew.Targets, isBare bool) {
			for i := range targets.Count {
				if bucket := s.Routes.Nth(targets, i)*place.Cut + s.BucketOf(hash); isBare {
					bare[bucket] = append(bare[bucket], hash)
				} else {
					rows[bucket] = append(rows[bucket], number)
				}
			}
		}
		switch {
		case row%13 == 0 || keys.Null[row] && (!s.KeepsNull || w.KeysOnly):
		case keys.Null[row]:
			hash = 0
			each(skew.Targets{First: [2]int{skew.Build: s.Routes.Anywhere(number), skew.Probe: stay}[s.Side], Count: 1}, false)
		default:
			if w.KeysOnly {
				number = int64(stay)
			}
			each(s.Routes.Of(s.Side, hash, number, stay), w.KeysOnly)
			each(s.Routes.Deciders(s.Side, hash), true)
		}
	}
	return rows, bare
}

// check fails unless every harvest has exactly its buckets' rows and bare keys, and no cache has outgrown its bound.
func (w *world) check(all []*harvest) {
	w.Helper()
	rows, bare := w.expected()
	var total Count
	var received, buckets int64
	for _, h := range all {
		from, to := h.buckets.From, h.buckets.To
		if got, want := sorted(h.rows), sorted(slices.Concat(rows[from:to]...)); !slices.Equal(got, want) {
			w.Errorf("buckets %v have %d rows, which are not the %d expected", h.buckets, len(got), len(want))
		}
		if got, want := slices.Compact(sorted(h.bare)), slices.Compact(sorted(slices.Concat(bare[from:to]...))); !slices.Equal(got, want) {
			w.Errorf("buckets %v have %d bare keys, which are not the %d expected", h.buckets, len(got), len(want))
		}
		total.Add(h.count)
		received, buckets = received+int64(len(h.rows)), buckets+h.buckets.Rows()
	}
	if n := int64(len(w.keys)); int(buckets) == len(rows) && (total.Read != n || total.Sent != received || !w.KeysOnly && (total.Null+total.Keyed != n || total.Rejected != (n+12)/13)) {
		w.Errorf("of %d rows, %d were received, and the count is %+v", n, received, total)
	}
	for _, r := range w.ranks {
		// Each of two readers may always hold a load. The last loads of some earlier ones may still be held.
		if load := int64(w.Sizes.Pending + 4*w.Sizes.Piece); r.mostUsed > r.cache.size+4*load {
			w.Errorf("rank %d has kept %d bytes, with room for %d and loads of %d", r.number, r.mostUsed, r.cache.size, load)
		}
	}
}

func sorted[T int64 | uint64](s []T) []T { return slices.Sorted(slices.Values(s)) }
