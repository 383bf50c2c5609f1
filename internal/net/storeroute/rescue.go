package storeroute

import (
	"context"
	"slices"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// When a worker on the way fails, the ends of a call would need six trips to agree on what is lost and to send it again.
// But what was left for that worker is still in the store. So the rank before it reads that back, and sends the requests and
// replies on by another way. Many have arrived already, which does no harm: a call takes each only once, and in any order.
// The loss is reported all the same, since this only saves time. See journal/fewer-trips-through-the-store.md.

// rescueTime is how long after a range was left the news of its reader's failure may still come, with the frames not yet passed on.
const rescueTime = 10 * time.Second

// A deposit is a range with calls that its reader has to pass on.
type deposit struct {
	route.Pointer
	at      time.Time
	written <-chan struct{}
}

func isRescued(f *wire.Frame, reader wire.Rank) bool {
	return f.To.Rank != reader && (f.Kind == wire.Request || f.Kind == wire.Reply)
}

func isOld(d deposit) bool { return time.Since(d.at) > rescueTime }

// noteDeposit keeps a part's pointer for rescueTime. Its reader may have failed since the part was cut.
func (r *Route) noteDeposit(p *part, written <-chan struct{}) {
	if !slices.ContainsFunc(p.frames, func(q queued) bool { return isRescued(&q.Frame, p.pointer.Peer.Rank) }) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	l := p.lane
	l.deposits = append(slices.DeleteFunc(l.deposits, isOld), deposit{p.pointer, time.Now(), written})
	if to := l.to.Rank; r.lanes[to] != l || r.absent[to] {
		r.orphan(l)
	}
}

// orphan has a lane's recent deposits rescued, each only once.
func (r *Route) orphan(l *lane) {
	r.orphans, l.deposits = append(r.orphans, slices.DeleteFunc(l.deposits, isOld)...), nil
	wake(r.orphaned)
}

// rescue takes the newest orphans first, since those are the likeliest to be lost.
func (r *reader) rescue(ctx context.Context, s store.Store) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.orphaned:
		}
		var orphans []deposit
		r.do(func() { orphans, r.orphans = r.orphans, nil })
		slices.SortFunc(orphans, func(a, b deposit) int { return b.at.Compare(a.at) })
		for _, d := range orphans {
			if err := r.sendAgain(ctx, s, d); err != nil {
				return err
			}
		}
	}
}

func (r *reader) sendAgain(ctx context.Context, s store.Store, d deposit) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-d.written:
	}
	room := r.roomFor(d.Pointer)
	if r.memory.Acquire(ctx, room) != nil {
		return context.Cause(ctx)
	}
	data, _, err := read(ctx, s, d.Pointer)
	if err != nil {
		return err
	}
	return r.unpack(data, func(f *wire.Frame) bool { return isRescued(f, d.Peer.Rank) }, func() { r.memory.Release(room) })
}
