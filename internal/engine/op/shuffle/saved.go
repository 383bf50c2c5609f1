package shuffle

import (
	"context"
	"iter"
	"slices"
	"strconv"

	"lockstep"
	"lockstep/store"
)

// A fetch needs every morsel, and a morsel dies with its maker. Where workers die faster than one is made again, some morsel is always
// lacking, and no fetch ends. So the makers then save their pieces. Whoever lacks a partition's loads just those.
// See journal/steady-deaths.md.

// A Shelf keeps saved morsels for one round.
type Shelf interface {
	// InUse is closed once morsels are worth saving.
	InUse() <-chan struct{}
	// Lost yields each rank that has lost a worker while it is in use, until ctx ends.
	Lost(ctx context.Context) iter.Seq[int]
	// Put saves the nth of a first maker.
	Put(ctx context.Context, maker, n int, head []byte, rest [][]byte) error
	// Find returns its head if one of some ranks has saved it, and otherwise nil. get reads a range of the rest, which has some hash.
	Find(ctx context.Context, maker, n int, ranks []int) (head []byte, get func(offset, size int64, hash string) ([]byte, error))
}

// A contents is the head of a saved morsel. The sections follow it in order.
type contents struct {
	Count    Count
	BareSums []uint64
	Sections []section // by partition
}

// A section is a partition's pieces, one after another.
type section struct {
	Sizes []int
	Sums  []uint64 // as in a piece
	Hash  string
}

func (s *section) size() (bytes int64) {
	for _, size := range s.Sizes {
		bytes += int64(size)
	}
	return bytes
}

const (
	// A morsel is saved only if it has at most one part in savedOneIn of the cache, and each section one in sectionOneIn. Both are held beside it while they travel.
	savedOneIn, sectionOneIn = 4, 32
	// So many sections are loaded at once.
	mostLoading = 8
	// savers are the first makers in a morsel's order that are asked whether they have saved it. It gets to later ones only if all of those are missing.
	savers = 4
)

func (f *Filling) usesShelf() bool {
	if f.Shelf == nil {
		return false
	}
	select {
	case <-f.Shelf.InUse():
		return true
	default:
		return false
	}
}

// save saves a morsel that this rank reads, if that comes to be worth it. Should it fail, the morsel is made again as it would have been anyway.
func (f *Filling) save(s *source) {
	defer close(s.saveEnded)
	c := f.cache
	for awaited := f.Shelf.InUse(); awaited != nil; {
		select {
		case <-awaited:
		case <-f.ctx.Done():
			return
		}
		c.mu.Lock()
		if awaited = nil; !s.complete {
			awaited = s.changed.next()
		}
		c.mu.Unlock()
	}
	c.saving <- struct{}{} // Whoever has the token ends with the round too.
	defer func() { <-c.saving }()
	head, pieces := c.contentsOf(s.made)
	if pieces == nil || f.ctx.Err() != nil {
		return
	}
	for partition, some := range pieces {
		head.Sections[partition].Hash = store.Hash(some...)
	}
	s.isSaved = f.Shelf.Put(f.ctx, s.maker, s.n, lockstep.Encode(head), slices.Concat(pieces...)) == nil
}

// remakeLost makes the lost morsels of which this rank is the second maker, until the round ends.
// Successors will need them, and nobody asks for those of a later fill before the first is in.
func (f *Filling) remakeLost() {
	if f.Shelf == nil {
		return
	}
	for maker := range f.Shelf.Lost(f.ctx) {
		for n := range f.Morsels[maker] {
			if ranks := f.firstMakers(maker, n, 2); !slices.Equal(ranks, []int{maker, f.asker.Rank()}) {
				continue
			}
			if s, err := f.source(maker, n); err == nil && f.findSaved(s) == nil {
				f.inherit(maker, n)
			}
		}
	}
}

// firstMakers returns at most so many of a morsel's, in the order in which they are asked.
func (f *Filling) firstMakers(maker, n, most int) (ranks []int) {
	makers, morsel := f.makersOf(maker, n)
	for rank := range makers.Of(morsel) {
		if ranks = append(ranks, rank); len(ranks) == most {
			break
		}
	}
	return ranks
}

// awaitSaved reports whether a request is better answered from the store. To send the pieces while
// they are saved would double the link's load, and with that the time in which the morsel can be lost.
func (f *Filling) awaitSaved(ctx context.Context, s *source, q request) bool {
	f.cache.mu.Lock()
	ended, complete := s.saveEnded, s.complete
	f.cache.mu.Unlock()
	if ended == nil || !complete || !f.usesShelf() {
		return false
	}
	select {
	case <-ended:
	case <-ctx.Done():
		return false
	}
	if s.isSaved {
		f.cache.mu.Lock()
		defer f.cache.mu.Unlock()
		f.forget(s, q)
	}
	return s.isSaved
}

// loadsItself reports whether a fetcher would as soon use saved pieces as ask a live maker. It loads all of a partition's, so they must be its own.
func (f *Filling) loadsItself(q request) bool {
	return int(q.Partition) == f.asker.Rank() && f.usesShelf()
}

// contentsOf returns a complete morsel's, without their hashes, and its pieces by partition. Those are nil if any is gone, or they are too large.
func (c *Cache) contentsOf(m *made) (_ contents, pieces [][][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	head, all := contents{Count: m.count, BareSums: m.bareSums}, int64(0)
	for _, some := range m.pieces {
		var s section
		var data [][]byte
		for _, p := range some {
			s.Sizes, s.Sums, data = append(s.Sizes, len(p.data)), append(s.Sums, p.sum), append(data, p.data)
		}
		if all += s.size(); slices.Contains(s.Sizes, 0) || s.size() > c.size/sectionOneIn || all > c.size/savedOneIn {
			return head, nil
		}
		head.Sections, pieces = append(head.Sections, s), append(pieces, data)
	}
	return head, pieces
}

// restore puts a saved morsel's pieces for a partition in the cache, and reports whether it could. All who ask meanwhile share one loading.
func (f *Filling) restore(ctx context.Context, s *source, partition int) bool {
	select {
	case loaded := <-s.restoring.DoChan(strconv.Itoa(partition), func() (any, error) { return f.load(s, partition), nil }):
		return loaded.Val.(bool)
	case <-ctx.Done():
		return false
	}
}

// A shelved morsel has been found on the Shelf.
type shelved struct {
	contents
	get func(offset, size int64, hash string) ([]byte, error)
}

func (f *Filling) findSaved(s *source) *shelved {
	if found := s.shelved.Load(); found != nil {
		return found
	}
	head, get := f.Shelf.Find(f.ctx, s.maker, s.n, f.firstMakers(s.maker, s.n, savers))
	saved, err := lockstep.Decode[contents](head)
	if err != nil || len(saved.Sections) != f.Set.Partitions {
		return nil
	}
	s.shelved.Store(&shelved{saved, get})
	return s.shelved.Load()
}

func (f *Filling) load(s *source, partition int) bool {
	saved, c := f.findSaved(s), f.cache
	if saved == nil {
		return false
	}
	var offset int64
	for _, earlier := range saved.Sections[:partition] {
		offset += earlier.size()
	}
	wanted := &saved.Sections[partition]
	c.loading <- struct{}{} // Those who have the tokens end with the round too.
	defer func() { <-c.loading }()
	var data []byte
	var err error
	if len(wanted.Sizes) > 0 {
		if data, err = saved.get(offset, wanted.size(), wanted.Hash); err != nil {
			return false
		}
	}
	var pieces []fresh
	for _, size := range wanted.Sizes {
		pieces, data = append(pieces, newFresh(partition, slices.Clone(data[:size]))), data[size:]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.ctx.Err() != nil || !s.learn(&saved.contents) {
		return false
	}
	c.makeRoom(wanted.size())
	for n, p := range pieces {
		if _, err := c.put(s.made, n, p); err != nil {
			return false
		}
	}
	s.changed.fire()
	return true
}

// learn completes what is known of a morsel, as if all its pieces had been made and dropped. It reports false if other ones have been made.
func (m *made) learn(saved *contents) bool {
	for partition, s := range saved.Sections {
		if n := len(m.pieces[partition]); n > len(s.Sums) || n > 0 && m.sumBefore(partition, n) != s.Sums[n-1] {
			return false
		}
	}
	for partition, s := range saved.Sections {
		for _, sum := range s.Sums[len(m.pieces[partition]):] {
			m.pieces[partition] = append(m.pieces[partition], &piece{sum: sum})
		}
	}
	m.complete, m.count, m.bareSums = true, saved.Count, saved.BareSums
	return true
}

// restoredPage returns a page, if the rank has the morsel's pieces for that or can load them. That spares another rank's link.
func (f *Filling) restoredPage(ctx context.Context, q request) (_ page, ok bool, _ error) {
	if !f.usesShelf() {
		return page{}, false, nil
	}
	s, err := f.source(int(q.Maker), int(q.N))
	if err != nil {
		return page{}, false, err
	}
	f.cache.mu.Lock()
	has := s.complete && !slices.ContainsFunc(s.pieces[q.Partition], func(p *piece) bool { return p.data == nil })
	f.cache.mu.Unlock()
	if !has && !f.restore(ctx, s, int(q.Partition)) {
		return page{}, false, nil
	}
	q.Insists = true
	p, err := f.page(ctx, q, true)
	return p, true, err
}
