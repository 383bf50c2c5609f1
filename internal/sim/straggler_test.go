package sim

import (
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	slowdown = 10
	// storeRate is the bytes a second that a healthy worker moves to or from the store, at best.
	storeRate = 10e6
	// slowEvicted counts evictions of stragglers among a world's events.
	// heldUpEvicted counts those that were healthy, and only held up.
	slowEvicted, heldUpEvicted event.Kind = "evicted as slow", "evicted though only held up"
)

// meter counts the bytes that a worker moves, in frames and in its one transfer with the store.
type meter struct {
	moved int64
	// The transfer lasts until a time, and its bytes have been counted up to another.
	rate           float64
	counted, until time.Duration
}

func (m *meter) count(now time.Duration, noise float64) {
	m.moved += int64(noise * m.rate * max(min(now, m.until)-m.counted, 0).Seconds())
	m.counted = now
}

func (v *worker) slowness() time.Duration {
	if v.slow {
		return slowdown
	}
	return 1
}

// transfer calls done after work with the store that takes a healthy worker up to d.
func (v *worker) transfer(d time.Duration, done func()) {
	w := v.w
	v.count(w.now, 1)
	v.rate, v.until = storeRate/float64(v.slowness()), w.now+w.upTo(d*v.slowness())
	w.after(v.until-w.now, func() { v.run(done) })
}

func (v *worker) heartbeat() *control.Heartbeat {
	v.count(v.w.now, 0.6+0.4*v.w.rng.Float64())
	return &control.Heartbeat{Registered: v.table != nil, Routes: v.routes(), WaitsFor: v.m.WaitsFor(), Moved: v.moved}
}

// isHeldUp reports whether a healthy worker may be slow through a fault that no heartbeat
// shows: a fifth of its frames are lost, or a peer has stopped and still holds its rank.
func (b *leader) isHeldUp(p wire.Peer) bool {
	w := b.w
	for r, incarnation := range b.holders {
		if v := w.byPeer[wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation}]; v != nil && v.self != p && (v.frozen || v.dead) {
			return true
		}
	}
	return w.loss == heavyLoss && w.now < faultsEndAt+time.Second
}

// checkStraggler looks at a worker that was evicted for being slow.
func (b *leader) checkStraggler(p wire.Peer) {
	w := b.w
	w.seen[slowEvicted]++
	switch {
	case !w.byPeer[p].slow && b.isHeldUp(p):
		w.seen[heldUpEvicted]++
	case !w.byPeer[p].slow:
		w.violate("%v was replaced as a straggler, and is not slow", p)
	case !w.beganFast[b.log.Attempt]:
		w.violate("%v was replaced as a straggler, though all workers were as slow", p)
	}
}
