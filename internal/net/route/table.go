package route

import (
	"time"

	"lockstep/internal/proto/wire"
)

// Table is one rank's routing table.
type Table struct {
	Topology
	// Capacity, if not nil, chooses the corners of calls. A stream keeps to one, since its frames must keep their order.
	Capacity *Capacity

	self       wire.Rank
	neighbours []wire.Rank // in order of rank
	entries    []entry     // by rank
	missing    int
}

type entry struct {
	incarnation wire.Incarnation
	up, avoided bool
	// lostAt is when the route went, or the incarnation was first heard of.
	// waitingSince is that too, until routes that were lost with it come back.
	lostAt, waitingSince time.Duration
}

// sameOutage is how much later than one route another can be lost, and the two
// still count as lost together. Links are found dead only as they are used.
const sameOutage = 5 * time.Second

// MaxReported keeps the heartbeats of a large job small when it is split in
// two. Every worker names its lowest ranks, so some pair still names each other.
const MaxReported = 32

// Report is what a worker tells the coordinator of its routes.
type Report struct {
	// Missing is how many neighbours it has no route to just now.
	Missing int `json:"missing,omitempty"`
	// Unreachable are those of them that it has tried for long enough.
	Unreachable []wire.Peer `json:"unreachable,omitempty"`
	// Stuck are neighbours for which bytes wait on a link that has lately delivered none.
	Stuck []wire.Peer `json:"stuck,omitempty"`
	// Arrived is the bytes of Data frames that its links have brought, whether or not the frame is whole yet.
	// Wasted are those of frames that never will be, because their link has broken.
	Arrived int64 `json:"arrived,omitempty"`
	Wasted  int64 `json:"wasted,omitempty"`
	// Loss is the share of probes that have lately failed on its best link. It is nil unless it has been asked to probe for a while.
	Loss *float64 `json:"loss,omitempty"`
	// RelayLoss is the same for its best link to a relay, or nil if none answers.
	RelayLoss *float64 `json:"relay_loss,omitempty"`
	// NoRendezvous says that it has not lately heard from a rendezvous, which new routes need.
	NoRendezvous bool `json:"no_rendezvous,omitempty"`
}

// NewTable returns the table of a rank that has no route yet.
func NewTable(topology Topology, self wire.Rank) *Table {
	t := &Table{Topology: topology, self: self, entries: make([]entry, topology.Ranks)}
	for r := range topology.Ranks {
		if r != self && t.Shared(self, r) != Apart {
			t.neighbours = append(t.neighbours, r)
		}
	}
	t.missing = len(t.neighbours)
	return t
}

// Neighbours returns the ranks that this one needs a route to. The slice is shared.
func (t *Table) Neighbours() []wire.Rank { return t.neighbours }

// Has reports whether there is a route to a neighbour.
func (t *Table) Has(r wire.Rank) bool { return t.entries[r].up }

// Missing returns how many neighbours there is no route to.
func (t *Table) Missing() int { return t.missing }

// Meet notes that a neighbouring rank has a new worker, with no route to it yet.
func (t *Table) Meet(p wire.Peer, now time.Duration) {
	t.Down(p.Rank, now)
	t.entries[p.Rank] = entry{incarnation: p.Incarnation, avoided: t.entries[p.Rank].avoided, lostAt: now, waitingSince: now}
}

// Down notes that there is no route to a neighbour.
func (t *Table) Down(r wire.Rank, now time.Duration) {
	if e := &t.entries[r]; e.up {
		e.up, e.lostAt, e.waitingSince = false, now, now
		t.missing++
	}
}

// Up notes that there is a route to a neighbour.
//
// A worker that is still getting routes back is slow and not cut off, so the
// wait for those that were lost with this one starts again. Routes that were lost
// later do not count, or a steady stream of replacements would hide a failure.
func (t *Table) Up(r wire.Rank, now time.Duration) {
	regained := &t.entries[r]
	if regained.up {
		return
	}
	regained.up = true
	t.missing--
	for _, other := range t.neighbours {
		if e := &t.entries[other]; regained.lostAt < e.lostAt+sameOutage {
			e.waitingSince = now
		}
	}
}

// Avoid says whether frames for other ranks should keep away from a rank, which need
// not be a neighbour. It reports whether that is news.
func (t *Table) Avoid(r wire.Rank, avoided bool) (changed bool) {
	changed, t.entries[r].avoided = t.entries[r].avoided != avoided, avoided
	return changed
}

// IsAvoided returns what Avoid was last told of a rank.
func (t *Table) IsAvoided(r wire.Rank) bool { return t.entries[r].avoided }

func (t *Table) isUsable(r wire.Rank) bool { return t.Has(r) && !t.entries[r].avoided }

// lacksCorner reports whether two ranks are apart, and both of their corners are avoided.
func (t *Table) lacksCorner(from, to wire.Rank) bool {
	first, second := t.corners(from, to)
	return t.Shared(from, to) == Apart && t.entries[first].avoided && t.entries[second].avoided
}

// Next returns the neighbour that takes this rank's frame towards another: that rank itself, or a
// corner of the grid. It is the second corner only while that is the better one. If both are avoided, it is a
// neighbour that has a corner. Only a frame's sender takes such a detour, so ranks that disagree make no loop.
func (t *Table) Next(to wire.Rank) wire.Rank { return t.first(Row, to) }

// NextFor is Next for a kind of frame. What answers a call goes along the column first, and so back by the request's corner.
// Requests that came in one write are then answered in one, and a call depends on one corner.
func (t *Table) NextFor(kind wire.Kind, to wire.Rank) wire.Rank {
	axis := Row
	if kind == wire.Reply || kind == wire.Unknown {
		axis = Column
	}
	if t.Capacity != nil && kind.IsOfCall() {
		axis = t.Capacity.Lighter(t.self, to, axis)
	}
	return t.first(axis, to)
}

func (t *Table) first(axis Axis, to wire.Rank) wire.Rank {
	for i := 0; i < len(t.neighbours) && t.lacksCorner(t.self, to); i++ {
		if by := t.neighbours[(int(t.self+to)+i)%len(t.neighbours)]; t.isUsable(by) && !t.lacksCorner(by, to) {
			return by
		}
	}
	return t.NextAlong(axis, to)
}

// NextAlong is Next for a frame that has come along an axis, whose corner is then the first.
// A forwarder that chose another corner than the sender did would begin a third leg.
func (t *Table) NextAlong(axis Axis, to wire.Rank) wire.Rank {
	if t.Shared(t.self, to) != Apart {
		return to
	}
	first, second := t.corners(t.self, to)
	if axis == Column {
		first, second = second, first
	}
	if !t.isUsable(first) && t.isUsable(second) || !t.Has(first) && t.Has(second) {
		return second
	}
	return first
}

// Waited returns for how long a route to a neighbour has been awaited.
func (t *Table) Waited(r wire.Rank, now time.Duration) time.Duration {
	return now - t.entries[r].waitingSince
}

// Report names the neighbours that have been waited for longer than timeout
// gives for each.
func (t *Table) Report(now time.Duration, timeout func(wire.Rank) time.Duration) Report {
	report := Report{Missing: t.missing}
	for _, r := range t.neighbours {
		e := &t.entries[r]
		if !e.up && e.incarnation != 0 && len(report.Unreachable) < MaxReported && t.Waited(r, now) > timeout(r) {
			report.Unreachable = append(report.Unreachable, wire.Peer{Rank: r, Incarnation: e.incarnation})
		}
	}
	return report
}
