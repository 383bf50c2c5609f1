package verify

import (
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	shardBits = 8
	slotBytes = 32
	// This many slots are fetched from memory side by side.
	prefetched = 64
)

// An index holds the smaller input's digest for each key. Inserts may run side
// by side, and so may matches once the last insert has returned.
type index struct {
	memory int64 // of the worker that it is in, if any
	shards [1 << shardBits]shard
}

// A shard is a hash table with linear probing, in which a slot with no rows is
// free. Go's own map took a third of a check's time, in cache misses.
type shard struct {
	sync.Mutex
	slots []slot
	used  int
}

// A slot has all the rows of one key. Once they have found a partner, match may add isMatched to their Sum.
type slot struct {
	key fingerprint
	digest
}

const isMatched = 1 << 63

const indexName = "its share of the smaller input's keys, which more workers would shrink"

// newIndex returns an index for the keys of about so many rows. They may have
// far fewer keys, so it begins with no more bytes than a limit, and grows if it must.
func newIndex(rows, limit int64) *index {
	x := new(index)
	size := int(min(indexBytes(rows), limit)/slotBytes)/len(x.shards) + 16
	all := newSlots(size * len(x.shards))
	for i := range x.shards {
		x.shards[i].slots = all[i*size:][:size]
	}
	return x
}

// indexBytes is the size of an index that need not grow for so many keys.
func indexBytes(keys int64) int64 { return keys * 3 / 2 * slotBytes }

func newSlots(n int) []slot {
	slots := make([]slot, n)
	adviseHugePages(slots)
	return slots
}

func shardOf(key fingerprint) uint64 { return key[0] >> (64 - shardBits) }

// home returns where the search for a key begins.
func (s *shard) home(key fingerprint) int {
	at, _ := bits.Mul64(key[0]<<shardBits, uint64(len(s.slots)))
	return int(at)
}

// find returns key's slot, or the free one that it would take.
func (s *shard) find(key fingerprint) *slot {
	for at := s.home(key); ; at++ {
		if at == len(s.slots) {
			at = 0
		}
		if slot := &s.slots[at]; slot.key == key || slot.Rows == 0 {
			return slot
		}
	}
}

func (s *shard) grow() error {
	old := s.slots
	s.slots = newSlots(2 * len(old))
	for _, kept := range old {
		if kept.Rows > 0 {
			*s.find(kept.key) = kept
		}
	}
	return nil
}

func (s *shard) insert(e entry, memory int64) error {
	if s.used >= len(s.slots)*3/4 {
		if err := withRoom(memory, indexName, 2*slotBytes*int64(len(s.slots)), s.grow); err != nil {
			return err
		}
	}
	at := s.find(e.key)
	if at.Rows == 0 {
		s.used++
	}
	*at = slot{e.key, at.plus(e.digest)}
	return nil
}

// prefetch reads the entries' slots in a loop where no read waits for another.
func (x *index) prefetch(entries []entry) {
	var rows int64
	for i := range entries {
		s := &x.shards[shardOf(entries[i].key)]
		rows += s.slots[s.home(entries[i].key)].Rows
	}
	runtime.KeepAlive(rows)
}

// shardLists is room in which one goroutine sorts entries.
type shardLists [1 << shardBits][]entry

// insert adds entries. It sorts them into byShard, to take each lock once.
func (x *index) insert(entries []entry, byShard *shardLists) (err error) {
	for _, e := range entries {
		byShard[shardOf(e.key)] = append(byShard[shardOf(e.key)], e)
	}
	// Goroutines that all began at one shard would queue behind the slowest.
	first := rand.IntN(len(byShard))
	for n := range byShard {
		i := (first + n) % len(byShard)
		s, own := &x.shards[i], byShard[i]
		s.Lock()
		for batch := range slices.Chunk(own, prefetched) {
			x.prefetch(batch)
			for i := 0; i < len(batch) && err == nil; i++ {
				err = s.insert(batch[i], x.memory)
			}
		}
		s.Unlock()
		byShard[i] = own[:0]
	}
	return err
}

// hits describe what some entries of the larger input found: the pairs, their
// own rows that have a partner, and the index's rows that had none before.
type hits struct{ pairs, probe, build digest }

// match looks entries up. It leaves out the index's rows unless it is asked for them.
func (x *index) match(entries []entry, withBuild bool) (found hits) {
	for batch := range slices.Chunk(entries, prefetched) {
		x.prefetch(batch)
		for _, e := range batch {
			at := x.shards[shardOf(e.key)].find(e.key)
			if at.Rows == 0 {
				continue
			}
			sum := atomic.LoadUint64(&at.Sum)
			partners := digest{at.Rows, sum &^ isMatched}
			found.pairs, found.probe = found.pairs.plus(e.times(partners)), found.probe.plus(digest{e.Rows, e.alone})
			if !withBuild || sum&isMatched != 0 {
				continue
			}
			isFirst := atomic.CompareAndSwapUint64(&at.Sum, sum, sum|isMatched)
			if isFirst {
				found.build = found.build.plus(partners)
			}
		}
	}
	return found
}
