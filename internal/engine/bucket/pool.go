package bucket

import (
	"sync"
	"sync/atomic"

	"lockstep/internal/engine/plan"
)

// A Pool is the memory for all sets of a rank in one round. It is goroutine-safe.
type Pool struct {
	// own is for what the rank was given, and spare for the buckets that it holds for others.
	own, spare room
	// most is the largest limit that own has in any round.
	most   float64
	denied sync.Once
}

// A room is the memory that some tables share. Pieces come in any order, but only their sum is tested, so a replacement decides the same.
type room struct {
	limit int64
	used  atomic.Int64
}

func (r *room) exceeded() bool { return r.used.Load() > r.limit }

// NewPool returns that of a worker with so much memory, whose buckets had some footprint before this round. grows says that the round adds new rows.
func NewPool(z *plan.Sizes, memory int64, saved float64, grows bool) *Pool {
	p := &Pool{most: z.Room(memory)}
	if p.own.limit = int64(p.most); grows {
		p.own.limit = int64(z.BuildRoom(memory))
	}
	p.spare.limit = int64(z.BuildRoom(memory) - max(z.Estimated, z.Outgrown, saved))
	return p
}

// Take counts the bytes of a set that has no buckets.
func (p *Pool) Take(bytes int64) { p.own.used.Add(bytes) }

// denySaved counts the saved rows of all sets, which are too many to be loaded.
func (p *Pool) denySaved(footprint float64) { p.denied.Do(func() { p.Take(int64(footprint) + 1) }) }

// TakeForPages counts what a reader needs beyond its own part. It leaves the sets half of their room, so that smaller ones will fit.
func (p *Pool) TakeForPages(bytes int64) { p.Take(min(bytes, p.own.limit/2)) }

// Wanted returns what the rank's own sets take, or would have taken, and whether that is too much.
func (p *Pool) Wanted() (bytes int64, exceeded bool) { return p.own.used.Load(), p.own.exceeded() }
