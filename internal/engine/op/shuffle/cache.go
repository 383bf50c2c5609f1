package shuffle

import (
	"container/list"
	"errors"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Cache is the pieces that a worker keeps, from round to round. A piece is held for the buckets that are expected to fetch
// it. After that it is spare, and stays while there is room: those buckets may yet be given to other ranks.
type Cache struct {
	size int64
	// rereading and cutting have a token for each goroutine that does that, since each needs buffers.
	rereading, cutting chan struct{}
	// saving and loading have one for each morsel that is being saved, and for each section that is being loaded.
	saving, loading chan struct{}
	running         sync.WaitGroup // the round's readers

	// mu guards the rest, and all morsels, pieces and readers.
	mu         sync.Mutex
	used, held int64     // bytes of all pieces, and of those that are not spare
	buffers    int64     // bytes that the readers take from its size
	spare      list.List // of *piece, in the order in which they became spare
	morsels    map[morselName]*made
	fills      map[uint64]bool // of the round
	queued     int             // readers that wait for a token
	released   signal          // when a piece has become spare
}

// NewCache returns the cache for a worker with so much memory. It takes the part that collectives would have for replays.
func NewCache(memory int64) *Cache {
	// A reader's pages may take much of a small worker.
	const memoryToAReader, mostReaders = 1024 * mib, 4
	readers := min(max(memory/memoryToAReader, 1), mostReaders)
	// A sixth of that part is left for the replies that the worker fetches, and some more for a second reader's codecs, which do not shrink with it.
	const codecs = 16 * mib
	size := max(memory/4-codecs, plan.Divisible(memory)/8)
	return &Cache{
		size: size, morsels: map[morselName]*made{},
		rereading: make(chan struct{}, readers), cutting: make(chan struct{}, readers), saving: make(chan struct{}, 1), loading: make(chan struct{}, mostLoading),
	}
}

// A signal wakes all goroutines that wait for it. It is guarded by the cache's mutex.
type signal struct{ c chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

func (s *signal) fire() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

type morselName struct {
	fill uint64
	split.Span
	stay int
}

// made is what a worker knows of a morsel's pieces.
type made struct {
	pieces   [][]*piece // by partition, in order: all that were ever made
	complete bool
	count    Count    // if it is complete
	bareSums bareSums // likewise
	changed  signal   // when it has more pieces, or its reader has ended
}

// A mask has a bit for each bucket of a partition.
type mask uint16

const allBuckets mask = 1<<place.Cut - 1

func (m mask) count() int { return bits.OnesCount16(uint16(m)) }

type piece struct {
	data []byte // nil once it is dropped
	// sum is the hash of this piece and of all before it, by which a second maker shows that it has made the same.
	sum uint64

	// A piece that has data is either held by a reader for some buckets, or has a place among the spare ones.
	heldFor mask
	holder  *reader
	place   *list.Element

	cutting sync.Mutex
	cut     *[place.Cut][][]byte // by bucket, if a part of the partition has been asked for
	bytes   int64                // of data and cut
}

// beginRound waits for the last round's readers, and drops what that round did not use.
func (c *Cache) beginRound() {
	// Readers begin under the mutex, and only while their round lasts. A fetch for another rank's buckets may be beginning one now.
	c.mu.Lock()
	c.mu.Unlock() //nolint:staticcheck // It only waits for that.
	c.running.Wait()
	c.dropUnused()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fills = map[uint64]bool{}
	for _, m := range c.morsels {
		for _, pieces := range m.pieces {
			c.release(allBuckets, pieces...)
		}
	}
}

func (c *Cache) use(fill uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fills[fill] = true
}

func (c *Cache) dropUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, m := range c.morsels {
		if c.fills[name.fill] {
			continue
		}
		delete(c.morsels, name)
		for _, pieces := range m.pieces {
			c.release(allBuckets, pieces...)
			for _, p := range pieces {
				c.dropIfSpare(p)
			}
		}
	}
}

// morsel returns what is known of one, which may be nothing.
func (c *Cache) morsel(name morselName, partitions int) *made {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.morsels[name] == nil {
		c.morsels[name] = &made{pieces: make([][]*piece, partitions), complete: name.Rows() == 0}
	}
	return c.morsels[name]
}

var errDiverged = errors.New("a morsel has given other pieces than it did before")

// A fresh piece is one that is not yet in the cache.
type fresh struct {
	partition int
	data      []byte
	hash      uint64
}

func newFresh(partition int, data []byte) fresh { return fresh{partition, data, xxh3.Hash(data)} }

// put stores the nth piece of a partition, and returns it. If it was not there it is spare.
func (c *Cache) put(m *made, n int, f fresh) (*piece, error) {
	sum := m.sumBefore(f.partition, n)*0x9e3779b97f4a7c15 + f.hash
	if n == len(m.pieces[f.partition]) {
		m.pieces[f.partition] = append(m.pieces[f.partition], &piece{sum: sum})
	}
	p := m.pieces[f.partition][n]
	if p.sum != sum {
		return nil, errDiverged
	}
	if p.data == nil {
		p.data, p.place = f.data, c.spare.PushBack(p)
		c.grow(p, int64(cap(f.data)))
	}
	return p, nil
}

func (m *made) sumBefore(partition, n int) uint64 {
	if n == 0 {
		return 0
	}
	return m.pieces[partition][n-1].sum
}

func (c *Cache) grow(p *piece, bytes int64) {
	p.bytes, c.used = p.bytes+bytes, c.used+bytes
	if p.holder != nil {
		c.held += bytes
	}
}

// hold keeps a piece that has data until some buckets have fetched it.
func (c *Cache) hold(p *piece, partition int, buckets mask, r *reader) {
	if p.heldFor |= buckets; p.heldFor != 0 && p.holder == nil {
		c.spare.Remove(p.place)
		p.holder, p.place, r.holds[p], c.held = r, nil, partition, c.held+p.bytes
	}
}

// release notes that some buckets will not fetch some pieces again.
func (c *Cache) release(buckets mask, pieces ...*piece) {
	for _, p := range pieces {
		if p.heldFor &^= buckets; p.heldFor == 0 && p.holder != nil {
			delete(p.holder.holds, p)
			p.holder, p.place, c.held = nil, c.spare.PushBack(p), c.held-p.bytes
			c.released.fire()
		}
	}
}

func (c *Cache) dropIfSpare(p *piece) {
	if p.place != nil {
		c.spare.Remove(p.place)
		c.grow(p, -p.bytes)
		p.data, p.cut, p.place = nil, nil, nil
	}
}

// makeRoom drops spare pieces until so many bytes are free, and reports whether they are.
func (c *Cache) makeRoom(bytes int64) bool {
	for c.used+bytes > c.size-c.buffers && c.spare.Len() > 0 {
		c.dropIfSpare(c.spare.Front().Value.(*piece))
	}
	return c.used+bytes <= c.size-c.buffers
}

// canHold reports whether so many more bytes can be held. The other half is for the readers' buffers, and for spare
// pieces: those who turn to a second maker do so at slightly different times, and it should read the morsel once for them all.
func (c *Cache) canHold(bytes int64) bool { return c.held+bytes <= min(c.size/2, c.size-c.buffers) }

func (c *Cache) addBuffers(bytes int64) {
	c.buffers += bytes
	c.makeRoom(0)
}
