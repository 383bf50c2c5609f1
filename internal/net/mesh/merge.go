package mesh

import (
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// In an all-to-all on the grid, a corner gets a stream from each rank of its row
// for each rank of its column. It holds the frames for one receiver back, so that
// they leave in one write, until
//
//   - every rank of the row has ended its stream, which is the usual case, and
//     costs nothing, since the receiver waits for the last of them anyway;
//   - they fill a write, or a frame follows that must not wait; or
//   - they have waited for as long as the operation has lasted, within limits.
//     So a slow or dead sender, or one that took the other corner, delays the others
//     little, and senders that are spread over seconds still share writes.
const (
	mergeBytes                 = transferSize / 2
	minMergeWait, maxMergeWait = 100 * time.Millisecond, 400 * time.Millisecond
)

// Calls have no operation whose end a corner could wait for. Instead a rank holds their frames, its own too, for as long
// as it would need to catch up if it sent one in each callGap. So a few calls do not wait, and many share writes.
// The longest wait grows with the columns, as does what it can gain.
const callGap, callWaitPerColumn = 4 * time.Millisecond, 4 * time.Millisecond

// callWait is that rule for one rank.
type callWait struct{ until moment }

// next counts a frame, and returns until when it may wait.
func (w *callWait) next(columns wire.Rank, now moment) moment {
	due := min(max(w.until, now), now+callWaitPerColumn*time.Duration(columns))
	w.until = due + callGap
	return due
}

// merger decides when one link's frames have waited long enough.
type merger struct {
	// The latest all-to-all, when its first frame came, and the streams that have ended.
	attempt wire.Attempt
	op      uint32
	began   moment
	fins    int

	held int    // bytes since the last write
	due  moment // for those
}

// add counts a frame from one of so many senders, and reports whether it may wait.
func (m *merger) add(f *routedFrame, senders int, now moment) bool {
	if m.attempt.Before(f.Attempt) || m.attempt == f.Attempt && m.op < f.Op {
		m.attempt, m.op, m.began, m.fins = f.Attempt, f.Op, now, 0
	}
	if m.attempt != f.Attempt || m.op != f.Op {
		return false
	}
	if f.Flags.Has(wire.Fin) {
		m.fins++
	}
	if m.held == 0 {
		m.due = now + min(max(now-m.began, minMergeWait), maxMergeWait)
	}
	m.held += f.size()
	return f.Flags.Has(wire.Merge) && m.fins < senders && m.held < mergeBytes
}

// addCall counts a call's frame, and reports whether it may wait.
func (m *merger) addCall(f *routedFrame, due, now moment) bool {
	if m.held == 0 || due < m.due {
		m.due = due
	}
	m.held += f.size()
	return f.Flags.Has(wire.Merge) && now < m.due && m.held < mergeBytes
}

// corner holds frames back on the links of the grid, and lets them go.
type corner struct {
	*clock
	roster *roster
	routes *routeTable
	links  *transport
	delays *delayMeter
	timer  *timer
	calls  callWait
}

func newCorner(c *clock, r *roster, routes *routeTable, links *transport, delays *delayMeter) *corner {
	k := &corner{clock: c, roster: r, routes: routes, links: links, delays: delays}
	k.timer = newTimer(k.release)
	return k
}

// send puts a frame on a link, and holds it there if it may wait.
// It may not if its sender is short of credit.
func (c *corner) send(l *link, f routedFrame, shortOfCredit bool) {
	turnsHere := l.peer.Rank == f.To.Rank && l.peer.axis == route.Column && c.roster.Shared(f.From.Rank, c.roster.self.Rank) == route.Row
	mayWait := false
	switch {
	case l != c.routes.direct(l.peer) || c.roster.corners() == nil:
	case f.Kind.IsOfCall() && f.source == nil && l.peer.Rank == f.To.Rank && l.out.merger.held == 0: // It is for a neighbour, and only joins others.
	case f.Kind.IsOfCall() || f.Kind >= wire.FirstLinkKind:
		mayWait = l.out.merger.addCall(&f, c.calls.next(c.roster.Columns, c.now), c.now)
	case turnsHere && (f.Kind == wire.Data || f.Kind == wire.Offer):
		mayWait = l.out.merger.add(&f, len(c.roster.axes[route.Row])+1, c.now)
	}
	if mayWait && !shortOfCredit {
		l.out.push(f)
		c.timer.setBy(l.out.merger.due)
	} else {
		c.links.send(l, f)
	}
}

// onPing takes an answer, or gives one. That may wait as a call's frames do, since it would cost a write of its own.
func (c *corner) onPing(l *link, flags wire.Flags) {
	if flags.Has(wire.AckRequest) {
		answer := wire.Frame{Kind: wire.Ping, Flags: wire.Fin | wire.Merge}
		c.send(l, routedFrame{Frame: answer.Addressed(c.roster.job, c.roster.self.Peer, l.peer.Peer)}, false)
	} else if flags.Has(wire.Fin) {
		c.delays.onAnswer(l)
	}
}

// release lets out the frames that have waited long enough.
func (c *corner) release() {
	for _, p := range c.roster.corners() {
		switch l := c.routes.direct(p); {
		case l == nil || l.out.merger.held == 0:
		case l.out.merger.due <= c.now:
			c.links.markDirty(l)
			c.delays.measure(l)
		default:
			c.timer.setBy(l.out.merger.due)
		}
	}
}
