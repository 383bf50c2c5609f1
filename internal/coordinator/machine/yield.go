package machine

import (
	"math/rand/v2"
	"slices"
	"time"

	"lockstep/internal/proto/wire"
)

// Jobs that share a quota can each hold a part of it, and wait for the rest for ever. So a job that
// the quota leaves too few workers yields: it dismisses those that it has, and asks for all again
// after a pause. Both waits are drawn at random, so that one job yields first and the other gets its places.
// Under a batch scheduler it keeps them: they come free one at a time, so it would never have all.

const (
	// A job yields after one or two firstPatience. Once it has had enough workers, it has work to lose, and waits longPatience.
	firstPatience, longPatience = 2 * time.Second, 2 * time.Minute
	// The pause is one or two firstPause, which doubles so many times.
	firstPause, pauseDoublings = 2 * time.Second, 3

	yielding = "the job has given its places in the quota back, since it could not get enough"
)

// yielder says when a job gives its places back, and when it asks for them again.
type yielder struct {
	random *rand.Rand
	// dueAt is when to yield, or zero while the quota does not hold the job up.
	dueAt time.Duration
	// pausedUntil is when the last pause ends, and throttledAt when the quota last held the job up.
	pausedUntil, throttledAt time.Duration
	// yields is how many there were since the job last had enough workers, and hadEnough whether it has had since the last.
	yields    int
	hadEnough bool
}

func (y *yielder) oneOrTwo(d time.Duration) time.Duration {
	return d + time.Duration(y.random.Int64N(int64(d)))
}

// gain notes that a rank has got a worker.
func (y *yielder) gain(enough bool) {
	y.dueAt = 0
	if enough {
		y.yields, y.hadEnough = 0, true
	}
}

func (m *Machine) isPaused() bool { return m.now < m.yielder.pausedUntil }

// awaitsQuota reports whether the round cannot be saved until the quota has room. After a yield, a
// finished rank needs a worker too, since all others are new and lack what it sent.
func (m *Machine) awaitsQuota() bool {
	able, refused := 0, false
	for r := range wire.Rank(len(m.ranks)) {
		if s := &m.ranks[r]; s.incarnation != 0 || m.attempt.checkpoints[r] != nil && m.yielder.hadEnough {
			able++
		} else {
			refused = refused || s.throttled
		}
	}
	return refused && able < m.needed()
}

func (m *Machine) yieldIfStuck() {
	y := &m.yielder
	if m.phase == over || !m.awaitsQuota() {
		y.dueAt = 0
		return
	}
	y.throttledAt = m.now
	switch {
	case m.config.Platform.Scheduled, !slices.ContainsFunc(m.ranks, func(s rankState) bool { return s.active() }):
		y.dueAt = 0
	case y.dueAt == 0 && y.hadEnough:
		y.dueAt = m.now + y.oneOrTwo(longPatience)
	case y.dueAt == 0:
		y.dueAt = m.now + y.oneOrTwo(firstPatience)
	case m.now >= y.dueAt:
		y.pausedUntil = m.now + y.oneOrTwo(firstPause<<min(y.yields, pauseDoublings))
		y.yields, y.hadEnough = y.yields+1, false
		m.handOver(func(holder) bool { return true })
		for r := range m.ranks {
			m.ranks[r].launches, m.ranks[r].absent = 0, false
		}
	}
}
