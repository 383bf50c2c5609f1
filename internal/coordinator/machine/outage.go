package machine

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Workers and coordinators wait for a store that is out. But to one process, the loss of its own way to the
// store looks the same. So one that does not reach the store is replaced, if others are answered meanwhile.

const (
	// cutOffPolls is how many of the coordinator's polls, one a second, must show that. After
	// an outage, a request may take half as long to find that it is over.
	cutOffPolls = 60
	// witnesses is how many workers try the store for a coordinator that does not reach it.
	witnesses = 3
)

// storeWatch is what a coordinator knows of the store.
type storeWatch struct {
	own store.Contact
	// isOut says that the last poll got no answer. A poll is too short for own to tell of that.
	isOut bool
	// cutOffFor counts the polls that got no answer though a worker did.
	cutOffFor int
	// workerAnswered says that one did since the last poll, and workersReach that one ever has.
	workerAnswered, workersReach bool
	// unmountedAt is when a worker first said that its machine lacks the output's directory.
	unmountedAt time.Duration
}

// isRefused reports whether the store keeps failing a worker's request, as it would any other worker's.
func (h *holder) isRefused() bool {
	return h.heartbeat.Store.Failure != "" && !h.heartbeat.Store.Unreached
}

// onContact is given a heartbeat, before that replaces the last.
func (m *Machine) onContact(s *rankState, now *control.Heartbeat) {
	if now.Store.Answers != s.heartbeat.Store.Answers {
		s.cutOffFor, m.store.workerAnswered, m.store.workersReach = 0, true, true
	}
	m.store.workersReach = m.store.workersReach || now.HasMount
	m.rendezvousWorks = m.rendezvousWorks || now.Registered
}

// onOutage replaces a worker that an outage or a pause has stopped. But a rendezvous that no worker has reached is more likely a wrong address.
func (m *Machine) onOutage(r wire.Rank, attempt wire.Attempt, f *control.Failure) {
	if attempt.Round == 0 && !m.rendezvousWorks {
		m.onError(r, f)
	} else {
		m.replace(r, f.Reason)
	}
}

// onUnmounted replaces a worker whose machine lacks the output's directory, unless no machine seems to have it.
func (m *Machine) onUnmounted(r wire.Rank, reason string) {
	w := &m.store
	if w.unmountedAt = cmp.Or(w.unmountedAt, m.now); !w.workersReach && m.now-w.unmountedAt > rosterTimeout {
		m.fail("no worker has the output: " + reason + ": mount it on the workers' machines, or write to S3")
	}
	m.evict(r, reason)
}

// StorePolled handles the result of the read that a coordinator makes once a second. It is also told how its other requests fare.
func (m *Machine) StorePolled(answered bool, own store.Contact) {
	w := &m.store
	switch {
	case answered || own.Answers != w.own.Answers:
		w.cutOffFor = 0
		m.replaceCutOff()
	case own.Unreached:
		m.resignIfCutOff()
	}
	w.own, w.isOut, w.workerAnswered = own, !answered, false
}

func (m *Machine) replaceCutOff() {
	var cutOff []wire.Rank
	for r := range wire.Rank(len(m.ranks)) {
		if s := &m.ranks[r]; s.heartbeat.Store.Unreached {
			cutOff = append(cutOff, r)
			s.cutOffFor++
		}
	}
	for _, r := range cutOff {
		switch s := &m.ranks[r]; {
		case s.cutOffFor < cutOffPolls || m.phase == over:
		case !m.store.workersReach:
			m.onError(r, &control.Failure{Reason: "no worker has reached the store, though the coordinator does: check their endpoint and their network: " + s.heartbeat.Store.Failure})
		case len(cutOff) <= max(len(m.ranks)/2, 1): // If most are, so would their successors be.
			m.evict(r, "it does not reach the store, though others do: "+s.heartbeat.Store.Failure)
		}
	}
}

// resignIfCutOff needs no witness if it has no workers to lose.
func (m *Machine) resignIfCutOff() {
	for r, asked := 0, 0; r < len(m.ranks) && asked < witnesses; r++ {
		if m.ranks[r].conn != 0 {
			m.send(wire.Rank(r), control.Down{TryStore: true})
			asked++
		}
	}
	if m.store.workerAnswered || len(m.conns) == 0 {
		m.store.cutOffFor++
	}
	if m.store.cutOffFor >= cutOffPolls && len(m.config.Coordinators) > 1 {
		m.Resign()
	}
}

// storeFailure returns an error that the store keeps giving, to the coordinator or to a worker, or nothing.
func (m *Machine) storeFailure() string {
	r := slices.IndexFunc(m.ranks, func(s rankState) bool { return s.heartbeat.Store.Failure != "" })
	switch {
	case m.entry != nil && m.entry.refusal != "":
		return m.entry.refusal
	case m.store.own.Failure == "" && r >= 0:
		return m.ranks[r].heartbeat.Store.Failure
	}
	return m.store.own.Failure
}
