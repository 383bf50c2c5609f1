package rendezvous

import (
	"sync"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// News goes to every member of a job at once, so that both ends of a pair dial
// together. While the job is starting the gaps between updates grow, which
// keeps their number small however slowly workers come, and the last rank to
// arrive ends the wait. After that, a replacement is announced at once.
const (
	firstGap   = 200 * time.Millisecond
	longestGap = 5 * time.Second
	runningGap = 50 * time.Millisecond
)

// roster is one job's.
type roster struct {
	users int // guarded by the server's lock

	mu        sync.Mutex
	slots     []slot
	empty     int  // slots that nobody has held yet
	running   bool // every slot has been held, here or at an earlier server
	changes   uint64
	published uint64 // how many of the changes members may be told of
	gap       time.Duration
	last      time.Time   // of the last update
	timer     *time.Timer // of the next, if one is due
}

// slot is one rank's latest registration.
type slot struct {
	entry  Entry
	change uint64
	member *member // nil while its holder is not connected
	hidden bool    // it was left out of an update for that reason
}

// member is one registered connection.
type member struct {
	entry   Entry
	columns wire.Rank // as in its registration
	wake    chan struct{}
	hangUp  func()

	// Guarded by the roster's lock.
	told    uint64
	callers map[wire.Rank]struct{}
}

func newRoster(ranks int) *roster {
	return &roster{slots: make([]slot, ranks), empty: ranks, gap: firstGap, last: time.Now()}
}

func (m *member) linksTo(r wire.Rank) bool {
	return m.columns == 0 || route.Topology{Columns: m.columns}.Shared(m.entry.Peer.Rank, r) != route.Apart
}

func (m *member) notify() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// join gives m its rank's slot unless a later registration has it, and returns the slot's entry.
func (r *roster) join(m *member, running bool) Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.slots[m.entry.Peer.Rank]
	held, incoming := s.entry.Peer.Incarnation, m.entry.Peer.Incarnation
	if held > incoming || held == incoming && s.entry.Version > m.entry.Version {
		return s.entry
	}
	if s.change == 0 {
		r.empty--
	}
	if s.member != nil {
		s.member.hangUp() // it will connect again, and learn that it is replaced
	}
	if held == incoming && !s.hidden && s.entry.Address.Same(m.entry.Address) {
		// Its connection broke, as many do on a congested network. That is not news.
		s.entry, s.member = m.entry, m
		m.notify()
		return s.entry
	}
	r.changes++
	*s = slot{entry: m.entry, change: r.changes, member: m}

	wasRunning := r.running
	r.running = r.running || running || r.empty == 0
	if r.running {
		r.gap = runningGap
	}
	switch {
	case r.running != wasRunning:
		r.publish()
	case r.timer == nil:
		r.timer = time.AfterFunc(r.gap-time.Since(r.last), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.publish()
		})
	}
	return s.entry
}

func (r *roster) publish() {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer, r.published, r.last = nil, r.changes, time.Now()
	if !r.running {
		r.gap = min(r.gap*3/2, longestGap)
	}
	for i := range r.slots {
		if m := r.slots[i].member; m != nil {
			m.notify()
		}
	}
}

func (r *roster) leave(m *member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := &r.slots[m.entry.Peer.Rank]; s.member == m {
		s.member = nil
	}
}

func (r *roster) call(from *member, ranks []wire.Rank) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rank := range ranks {
		if uint32(rank) >= uint32(len(r.slots)) {
			continue
		}
		if m := r.slots[rank].member; m != nil {
			if m.callers == nil {
				m.callers = map[wire.Rank]struct{}{}
			}
			m.callers[from.entry.Peer.Rank] = struct{}{}
			m.notify()
		}
	}
}

// news returns what m has not been told. It is worked out when m is ready for
// it, so a slow member has no queue. Workers that have gone are left out, since
// their addresses may be somebody else's by now.
func (r *roster) news(m *member) update {
	r.mu.Lock()
	defer r.mu.Unlock()
	var u update
	var lastBrief wire.Peer
	for i := range r.slots {
		switch s := &r.slots[i]; {
		case s.change <= m.told || s.change > r.published:
		case s.member == nil:
			s.hidden = true
		case !m.linksTo(wire.Rank(i)):
			u.Briefs, lastBrief = u.Briefs.add(s.entry, lastBrief), s.entry.Peer
		default:
			u.Entries = u.Entries.add(s.entry)
		}
	}
	for rank := range m.callers {
		u.Callers = u.Callers.add(r.slots[rank].entry)
	}
	m.told, m.callers = r.published, nil
	return u
}
