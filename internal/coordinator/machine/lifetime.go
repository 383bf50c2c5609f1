package machine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// Workers live for a limited time, and two rules keep rounds within it. Before a
// round, workers that might reach their deadline during it are replaced: a handover.
// And a round that outlasts its workers all the same is planned again smaller.

const (
	handingOver = "it is handing over before its deadline"
	tooOld      = "it has too little life left for a spare"
	tooLong     = "it is too long for a worker's life"

	// maxReplans is how often in a row a round is planned again, and as often again for faults. Each costs a lifetime.
	maxReplans = 3
)

func (h *holder) active() bool { return h.incarnation != 0 && !h.leaving }

func (h *holder) life() time.Duration { return h.deadline - h.arrivedAt }

// hasWholeLife reports whether nearly all of a worker's life lies after a moment.
func (h *holder) hasWholeLife(after time.Duration) bool { return h.deadline-after > h.life()*4/5 }

// isAged reports whether a worker is so near its deadline that its end needs no other explanation.
func (m *Machine) isAged(h *holder) bool { return m.now > h.deadline-time.Second }

func (m *Machine) pastHalfLife(h holder) bool { return h.deadline-m.now < h.life()/2 }

// retire asks workers to hand over, between two rounds. Each is replaced once it
// has gone, so a handover needs no spare concurrency.
//
// New workers load their state in parallel, so many handovers delay a round no more
// than one does. If any worker must go, so do all that are past half of their life.
func (m *Machine) retire() {
	// A round may take half as long again as expected, and a second to open.
	needed := cmp.Or(m.log.Plan.Takes, m.now-m.opened)*3/2 + time.Second
	// One with nine tenths of its life left is as good as a new one.
	mightNotLast := func(h holder) bool { return h.deadline-m.now < min(needed, h.life()*9/10) }
	mustGo := func(s rankState) bool { return s.active() && mightNotLast(s.holder) }
	m.dismissSpares(tooOld, mightNotLast)
	if slices.ContainsFunc(m.ranks, mustGo) {
		m.handOver(func(h holder) bool { return mightNotLast(h) || m.pastHalfLife(h) })
	}
}

// handOver dismisses the ranks' workers that are too old.
func (m *Machine) handOver(isTooOld func(holder) bool) {
	for r := range wire.Rank(len(m.ranks)) {
		s := &m.ranks[r]
		if s.active() && isTooOld(s.holder) {
			s.leaving = true
			m.record(event.Event{Kind: event.Retired, Rank: r, Incarnation: s.incarnation})
			m.noteIncident(report.Handover, r, "")
			m.send(r, control.Down{Dismiss: handingOver})
		}
	}
}

// outlasted reports whether a rank's worker is about to end without finishing the round, although it has
// spent nearly all of its life on it. Less will do if the round would time out before a replacement had shown as much.
func (m *Machine) outlasted(r wire.Rank) bool {
	s := &m.ranks[r]
	ending := s.deadline-m.now < min(s.life()/20, time.Second)
	lastChance := s.deadline+s.life() > m.log.Advanced+m.config.RoundTimeout
	return s.active() && ending && !s.isRefused() && m.attempt.checkpoints[r] == nil && (s.hasWholeLife(m.opened) || lastChance)
}

// neverConnected reports whether a rank's worker has waited all its life for the rendezvous, or for routes that it needs.
// That says nothing of the round's size, so only the round's timeout ends such a wait.
func (m *Machine) neverConnected(r wire.Rank) bool {
	h := &m.ranks[r].heartbeat
	needsRoutes := m.config.Exchange != control.ViaStore && m.throttled() == 0 // No route leads to a rank that waits for the quota.
	return !h.Registered || needsRoutes && !m.ranks[r].hadRoutes && h.Routes.Missing > 0 && h.Routes.Arrived == 0
}

func (m *Machine) replanIfTooLong() {
	// A round that waits for the quota would be no shorter if it were smaller.
	if m.phase != running || m.throttled() > 0 && !m.hasEnough() {
		return
	}
	for r := range wire.Rank(len(m.ranks)) {
		if !m.outlasted(r) || m.neverConnected(r) {
			continue
		}
		heldUp, excused := m.wasHeldUp(r), m.log.DisturbedReplans()
		switch disturbed := heldUp && m.dependsOn(r, m.hasLostTime); {
		case disturbed && excused < maxReplans:
			m.replan(m.log.Plan, joblog.Disturbed)
		case !disturbed && m.log.Replans()-excused < maxReplans:
			m.replan(m.log.Plan, tooLong)
		case heldUp: // Only a life without a fault proves that the round cannot fit.
			continue
		default:
			m.fail(fmt.Sprintf("round %d outlasted its workers %d times, as they live for only %v: give them a longer lifetime, "+
				"or use more workers%s (%s)", m.log.Attempt.Round, maxReplans+1, m.config.Lifetime, m.toResize(), m.waitingFor()))
		}
		return
	}
}
