package parquet

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// pageRoom counts what the pages of a Reader's columns take. The columns move on in passes, side by side, and where batches
// end must not depend on which was first. So what one gives back counts only from the next pass on.
type pageRoom struct {
	mu      sync.Mutex
	left    int
	settled int // left, when the pass began
	// arriving bounds the compressed pages that are fetched at once, of which left has room for only the largest.
	arriving     *semaphore.Weighted
	mostArriving int
}

// arrivingPart of the room keeps a worker's link busy with pages of 1 MB, if it has 256 MiB.
const arrivingPart = 8

func newPageRoom(bytes int) *pageRoom {
	most := max(bytes/arrivingPart, 1)
	return &pageRoom{left: bytes, settled: bytes, arriving: semaphore.NewWeighted(int64(most)), mostArriving: most}
}

// A claim is one column's part of a pageRoom.
type claim struct {
	room          *pageRoom
	settled, held int // when the pass began, and now
	// most is what it has held in the pass, and peak the same with a compressed page.
	most, peak int
}

// hold replaces what the column holds, beside which it needs some bytes for a moment.
func (c *claim) hold(bytes, passing int) error {
	r := c.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left -= max(bytes-c.most, 0)
	c.held, c.most, c.peak = bytes, max(c.most, bytes), max(c.peak, bytes+passing)
	return c.check()
}

func (c *claim) check() error {
	if c.room.left < max(c.peak-c.most, 0) {
		return ErrLargePages
	}
	return nil
}

// spare returns what the other columns had left for this one when the pass began.
func (c *claim) spare() int { return c.room.settled + c.settled }

// endPass fails if some column would have, had it been the last.
func (r *pageRoom) endPass(columns []columnReader) error {
	freed := 0
	for i := range columns {
		c := &columns[i].claim
		if err := c.check(); err != nil {
			return err
		}
		freed += c.most - c.held
		c.settled, c.most, c.peak = c.held, c.held, c.held
	}
	r.left += freed
	r.settled = r.left
	return nil
}

// admit waits until a compressed page may be fetched. The caller must call done once it is expanded.
func (r *pageRoom) admit(ctx context.Context, bytes int) (done func(), _ error) {
	n := int64(min(bytes, r.mostArriving))
	if err := r.arriving.Acquire(ctx, n); err != nil {
		return nil, fetchError{context.Cause(ctx)}
	}
	return func() { r.arriving.Release(n) }, nil
}
