package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	slowdown = 10
	// slowEvicted counts evictions of stragglers among a world's events.
	// heldUpEvicted counts those that were healthy, and only held up, and alikeEvicted those
	// that were slow when all had become so. Both verdicts are wrong.
	slowEvicted   event.Kind = "evicted as slow"
	heldUpEvicted event.Kind = "evicted though only held up"
	alikeEvicted  event.Kind = "evicted though all were as slow"
)

func (v *worker) slowDown() { v.slow = true }

func (v *worker) slowness() int {
	if v.slow {
		return slowdown
	}
	return 1
}

// transfer calls done after work with the store that takes a healthy worker up to d.
func (v *worker) transfer(d time.Duration, done func()) {
	w := v.w
	w.wasFast = w.wasFast || !v.slow
	w.after(w.upTo(d*time.Duration(v.slowness())), func() { v.run(done) })
}

func (v *worker) heartbeat() *control.Heartbeat {
	return &control.Heartbeat{Registered: v.table != nil, Routes: v.routes(), Waiting: v.m.IsWaiting() || v.waitsCorked, Milestone: v.passed, Rested: v.rested}
}

// lossLingers is how long streams may take to recover once frames are no longer lost.
const lossLingers = 3 * time.Second

// isHeldUp reports whether a healthy worker may be slow through a fault that no heartbeat shows:
// a fifth of its frames are lost, a peer has stopped and still holds its rank, or a link has died unnoticed.
func (b *leader) isHeldUp(p wire.Peer) bool {
	w := b.w
	for r, incarnation := range b.holders {
		v := w.byPeer[wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation}]
		if v == nil {
			continue
		}
		hasDied := func(l link) bool { return l.to != nil && !connected(v, l.to) }
		if v.self != p && (v.frozen || v.dead) || slices.ContainsFunc(v.links, hasDied) {
			return true
		}
	}
	return w.loss == heavyLoss && w.now < faultsEndAt+lossLingers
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
	case !w.wasFast:
		w.violate("%v was replaced as a straggler, though all workers have always been as slow", p)
	case b.areAllSlow():
		w.seen[alikeEvicted]++
	}
}

func (b *leader) areAllSlow() bool {
	for r, incarnation := range b.holders {
		if v := b.w.byPeer[wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation}]; v == nil || !v.slow {
			return false
		}
	}
	return true
}

// slowJob runs a lookup whose only fault is that some of its first workers are slow,
// and returns how many were replaced for that.
func slowJob(t *testing.T, seed uint64, slow int) int {
	const ranks = 7
	w := newWorld(seed, setup{program: newLookup, ranks: ranks}, nil)
	w.config.Lifetime, w.tooLong, w.loss, w.rounds = time.Hour, 0, 0, 5
	w.now = faultsEndAt
	w.startCoordinator(false)
	w.after(time.Second, func() {
		for _, v := range w.workers[:slow] {
			v.slow = true
		}
	})
	if w.run(); w.violation != nil {
		t.Errorf("seed %d: %v", seed, w.violation)
	}
	return w.seen[slowEvicted]
}

func TestOnlyAWorkerThatIsSlowerThanTheOthersIsReplaced(t *testing.T) {
	const seeds = 40
	var replaced int
	for seed := range uint64(seeds) {
		replaced += slowJob(t, seed, 1)
		if none, all := slowJob(t, seed, 0), slowJob(t, seed, 7); none+all > 0 {
			t.Errorf("seed %d: %d were replaced though none was slow, and %d though all were", seed, none, all)
		}
	}
	// Its work may happen to be so little that it holds nobody up for long.
	if replaced < seeds/2 {
		t.Errorf("the slow worker was replaced in %d jobs of %d", replaced, seeds)
	}
}
