package shuffle

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lockstep/internal/data/rare"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/place"
)

// A source is a morsel of a fill, and what the worker has of it.
type source struct {
	Morsel
	*made
	maker, n int
	begun    bool // by a reader, in this round

	// saveEnded is closed once it has been saved, or will not be. It is nil unless it is begun, and the fill has a Shelf.
	saveEnded chan struct{}
	isSaved   bool

	shelved   atomic.Pointer[shelved]
	restoring singleflight.Group // by partition
}

// source returns the nth morsel of a first maker.
func (f *Filling) source(maker, n int) (*source, error) {
	once, _ := f.morsels.LoadOrStore([2]int{maker, n}, sync.OnceValues(func() (*source, error) {
		m, err := f.Morsel(f.ctx, maker, n)
		if err != nil {
			return nil, err
		}
		return &source{Morsel: m, maker: maker, n: n, made: f.cache.morsel(morselName{f.ID, m.Span, m.Stay}, f.Set.Partitions)}, nil
	}))
	return once.(func() (*source, error))()
}

// A reader makes the pieces of a rank's own morsels unasked, or those of one morsel for somebody who has missed a piece.
//
// It holds each piece for the buckets that it awaits, and stops when the cache can hold no more. So fetchers set its pace. But it
// never waits long for a few: it stops awaiting them, and if they come after their pieces are gone, they get a reader of their own.
type reader struct {
	*Filling
	unasked bool
	began   time.Time

	// The rest is guarded by the cache's mutex.
	turns     []*turn        // of which the first is being read
	holds     map[*piece]int // with their partitions
	waiting   int            // buckets whose requests wait for it
	askedAt   time.Time
	inherited bool // so its askers have yet to come
	// starved is by how much the time that most have waited for a few outweighs the rest, as of weighedAt.
	starved   time.Duration
	weighedAt time.Time
	err       error // why it has ended early
}

// A turn is one morsel of a reader.
type turn struct {
	*source
	next    []int  // by partition: the piece that comes next
	awaited []mask // by partition
}

// Start begins to make what the rank is sure to be asked for: its own morsels if it makes them
// unasked, and those that it inherits from ranks that are away. The first request does so too.
func (f *Filling) Start() {
	f.started.Do(func() {
		var own []*source
		for n := 0; f.Unasked && n < f.Morsels[f.asker.Rank()]; n++ {
			if s, err := f.source(f.asker.Rank(), n); err == nil { // Whoever asks for it gets the error.
				own = append(own, s)
			}
		}
		f.cache.dropUnused()
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		if f.ctx.Err() != nil {
			return
		}
		if len(own) > 0 {
			f.startReader(true, own...)
			f.makeOffers()
		} else {
			f.cache.running.Go(f.afterOwn)
		}
		for _, maker := range f.Away {
			for n := range f.Morsels[maker] {
				if makers, morsel := f.makersOf(maker, n); makers.Owner(morsel) == f.asker.Rank() {
					f.cache.running.Go(func() { f.inherit(maker, n) })
				}
			}
		}
	})
}

// afterOwn is for when the rank has made its own morsels. It may last until the round ends.
func (f *Filling) afterOwn() {
	if f.next != nil {
		f.next.Start()
	}
	f.remakeLost()
}

// inherit reads another rank's morsel, unless this one has begun to.
func (f *Filling) inherit(maker, n int) {
	s, err := f.source(maker, n)
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if err == nil && !s.complete && !s.begun {
		f.startReader(false, s).inherited = true
	}
}

func (f *Filling) startReader(unasked bool, sources ...*source) *reader {
	r := &reader{Filling: f, unasked: unasked, began: time.Now(), holds: map[*piece]int{}, askedAt: time.Now(), weighedAt: time.Now()}
	var morsels []Morsel
	var awaited mask
	if unasked {
		awaited = allBuckets
	}
	for _, s := range sources {
		if !s.begun && f.Shelf != nil {
			s.saveEnded = make(chan struct{})
			f.cache.running.Go(func() { f.save(s) })
		}
		morsels, s.begun = append(morsels, s.Morsel), true
		r.turns = append(r.turns, &turn{s, make([]int, f.Set.Partitions), slices.Repeat([]mask{awaited}, f.Set.Partitions)})
	}
	f.readers = append(f.readers, r)
	f.cache.running.Go(func() {
		if r.end(r.run(morsels)); unasked && f.ctx.Err() == nil {
			f.afterOwn()
		}
	})
	return r
}

// mostDecoding is more than a scan holds of common files.
const mostDecoding = 96 * mib

func (r *reader) run(morsels []Morsel) (err error) {
	c := r.cache
	locked := func(do func()) {
		c.mu.Lock()
		defer c.mu.Unlock()
		do()
	}
	if !r.unasked {
		locked(func() { c.queued++ })
		c.rereading <- struct{}{} // Those who have the tokens end with the round too.
		defer func() { <-c.rereading }()
		if locked(func() { c.queued, err = c.queued-1, r.checkWanted() }); err != nil {
			return err
		}
	}
	buffers := 2 * int64(r.Sizes.Pending)
	if !r.unasked { // No plan has left room for what it decodes.
		buffers += min(c.size/2, mostDecoding)
	}
	locked(func() { c.addBuffers(buffers) })
	defer locked(func() { c.addBuffers(-buffers) })
	if !r.unasked && !r.KeysOnly {
		rare.Note(r.ctx, rare.RemadeMorsel)
	}
	return r.sortMorsels(r.ctx, morsels, r.unasked, r.unload)
}

// end wakes those who wait for the reader. They get its error, or start another.
func (r *reader) end(err error) {
	r.cache.mu.Lock()
	defer r.cache.mu.Unlock()
	if !errors.Is(err, errUnwanted) {
		r.err = err
	}
	r.readers = slices.DeleteFunc(r.readers, func(other *reader) bool { return other == r })
	for _, t := range r.turns {
		t.changed.fire()
	}
}

// unload makes the pieces of a load, once there is room for them. All appear at once, with the end of the morsel if that
// has come. So a morsel that fits in one load costs each fetcher one request.
func (r *reader) unload(ctx context.Context, l load) error {
	if err := r.awaitRoom(ctx, int64(l.size())); err != nil {
		return err
	}
	var pieces []fresh
	for partition := range r.Set.Partitions {
		for l.waits(partition) {
			data := l.take(partition, r.Sizes.Compress && partition != l.stay)
			if err := CheckSize(data); err != nil {
				return err
			}
			pieces = append(pieces, newFresh(partition, data))
		}
	}
	c := r.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	t := r.turns[0]
	for _, f := range pieces {
		p, err := c.put(t.made, t.next[f.partition], f)
		if err != nil {
			return err
		}
		c.hold(p, f.partition, t.awaited[f.partition], r)
		t.next[f.partition]++
	}
	if l.last {
		for partition, n := range t.next {
			l.count.PieceBalance += place.Cut * t.sumBefore(partition, n)
		}
		t.complete, t.count, t.bareSums, r.turns = true, l.count, l.bareSums, r.turns[1:]
		if made := r.Morsels[r.asker.Rank()] - len(r.turns); r.unasked && made > 0 {
			r.making.Store(int64(time.Since(r.began)) / int64(made))
		}
	}
	c.makeRoom(0)
	t.changed.fire()
	return nil
}

const (
	// A reader that waits for room looks at who waits for it so often.
	lookEvery = 25 * time.Millisecond
	// longestStall is how long a few wait for the many, if those fetch nothing at all. The many may be busy with an
	// earlier stage, or stalled by the store, and to drop their pieces costs reading them again.
	longestStall = 3 * time.Second
)

// awaitRoom returns when the cache can hold so many bytes, or the reader holds nothing. So no reader waits for the
// fetchers of another, who may well be waiting for this one.
func (r *reader) awaitRoom(ctx context.Context, bytes int64) error {
	c := r.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	r.weigh(false)
	for stalled := time.Duration(0); ; {
		if err := r.checkWanted(); err != nil || c.canHold(bytes) || len(r.holds) == 0 {
			c.makeRoom(bytes)
			return err
		}
		behind, n := r.behind()
		if r.starved >= ask.Patience || stalled >= longestStall {
			r.stopAwaiting(behind)
			continue
		}
		released, held := c.released.next(), len(r.holds)
		mostWait, anyWait := r.waiting >= 2*n, r.waiting > 0 || !r.unasked && c.queued > 0
		c.mu.Unlock()
		select {
		case <-released:
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
		c.mu.Lock()
		if stalled += r.weigh(mostWait); len(r.holds) < held || !anyWait {
			stalled = 0
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// weigh counts the time since its last call for or against starved. It returns that time, less any pause of this worker.
func (r *reader) weigh(mostWaited bool) time.Duration {
	passed := time.Since(r.weighedAt)
	if r.weighedAt = time.Now(); mostWaited {
		r.starved += min(passed, lookEvery)
	} else {
		r.starved = max(r.starved-passed, 0)
	}
	return min(passed, lookEvery)
}

// behind returns the buckets for which the reader holds pieces, by partition, and how many they are.
func (r *reader) behind() (buckets []mask, n int) {
	buckets = make([]mask, r.Set.Partitions)
	for p, partition := range r.holds {
		n += (p.heldFor &^ buckets[partition]).count()
		buckets[partition] |= p.heldFor
	}
	return buckets, n
}

// stopAwaiting lets go of all pieces, and holds no more for some buckets until they ask again.
func (r *reader) stopAwaiting(buckets []mask) {
	for p := range r.holds {
		r.cache.release(allBuckets, p)
	}
	for _, t := range r.turns {
		for partition := range buckets {
			t.awaited[partition] &^= buckets[partition]
		}
	}
	r.starved = 0
}

var errUnwanted = errors.New("nobody wants the morsel any more")

// checkWanted ends a reading whose askers have all turned away. They may turn back for the next page, so it lingers.
func (r *reader) checkWanted() error {
	if !r.unasked && !r.inherited && r.waiting == 0 && slices.Max(r.turns[0].awaited) == 0 && time.Since(r.askedAt) > ask.Patience {
		return errUnwanted
	}
	return r.ctx.Err()
}
