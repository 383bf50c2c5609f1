package mesh

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/proto/wire"
)

// forwarder sends frames towards their receivers, this rank's and other ranks'
// alike, and reports those that a broken link may have lost.
//
// The loop never stops reading, so what a rank holds for others is bounded by
// credit. A frame that the next rank must forward needs credit from it, and one on
// its last hop needs none. Each link has a virtual channel, with credit of its own,
// for each number of hops made. A frame then waits only for frames that have made
// more hops, so the waits cannot form a cycle.
type forwarder struct {
	*clock
	roster *roster
	routes *routeTable
	links  *transport
	// fence notes an incarnation, and reports whether it is its rank's latest.
	fence   func(wire.Peer) bool
	deliver func(wire.Frame)
	lost    func(wire.Rank)

	window     int       // of credit, for each virtual channel
	backlogs   []backlog // by peer.index
	unreported []flow    // of broken links, until lossTimer fires
	lossTimer  *timer
	parked     int // bytes
	parkTimer  *timer
	corner     *corner
	delays     *delayMeter
	overflow   *overflow
	gate       *shortcutGate
	traffic    traffic
	absent     []wire.Rank // as Mesh.Avoid was last told
}

// backlog is what waits for a route to one neighbour.
type backlog struct {
	frames []routedFrame
	losses []wire.Rank // with which frames may have been lost
}

// flow is the sender and the receiver of a frame.
type flow struct{ from, to wire.Rank }

// linkFlows is the forwarder's state for one link. Most links of a full mesh
// forward nothing, so both fields are made at their first use.
type linkFlows struct {
	channels *[maxHops]virtualChannel
	carried  map[flow]struct{} // other than between the link's own ends
}

// virtualChannel is one link's credit for frames that have made one number of hops.
type virtualChannel struct {
	blocked  []routedFrame // for want of credit
	inFlight int           // bytes sent and not yet credited
	held     int           // bytes received and not yet credited
	owed     int           // those of held that have left again
}

func (lf *linkFlows) channel(hops int) *virtualChannel {
	if lf.channels == nil {
		lf.channels = new([maxHops]virtualChannel)
	}
	return &lf.channels[hops]
}

func (lf *linkFlows) note(f flow) {
	if lf.carried == nil {
		lf.carried = map[flow]struct{}{}
	}
	lf.carried[f] = struct{}{}
}

// inChannel returns the channel that a forwarded frame came in on, and its hops.
func (f *routedFrame) inChannel() (*virtualChannel, int) {
	hops := f.trail.Hops() - 1
	return f.source.forwarding.channel(hops), hops
}

// isRoutable reports whether f is more than a message to the other end of one link.
func (f *routedFrame) isRoutable() bool {
	return f.Kind < wire.FirstLinkKind || f.Kind == wire.Loss || f.Kind == wire.Timing
}

func newForwarder(c *clock, r *roster, routes *routeTable, links *transport, fence func(wire.Peer) bool, config Config) *forwarder {
	fw := &forwarder{
		clock: c, roster: r, routes: routes, links: links, fence: fence, deliver: config.Deliver, lost: config.Lost,
		// Both ends of a link must agree on the window, so it depends on the job alone.
		window:   min(max(forwardMemory/int(r.Columns), minWindow), maxWindow),
		backlogs: make([]backlog, len(r.neighbours)),
	}
	fw.lossTimer, fw.delays = newTimer(fw.reportLosses), newDelayMeter(c, r, links, fw.avoid)
	fw.overflow = newOverflow(c, r, routes, config)
	fw.overflow.send, fw.overflow.lost = fw.route, fw.routeIsSlow
	fw.parkTimer, fw.corner = newTimer(fw.park), newCorner(c, r, routes, links, fw.delays)
	return fw
}

// route moves a frame towards its receiver.
func (fw *forwarder) route(f routedFrame) {
	if !fw.fence(f.To) {
		fw.release(&f)
		return
	}
	if f.To.Rank == fw.roster.self.Rank {
		f.Payload = append(wire.Buffer(len(f.Payload))[:0], f.Payload...)
		fw.deliver(f.Frame)
		return
	}
	if l := fw.shortcut(&f); l != nil {
		fw.links.send(l, f)
		return
	}
	next := fw.roster.peers[fw.routes.NextFor(f.Kind, f.To.Rank)]
	if f.source != nil {
		next = fw.roster.peers[fw.routes.NextAlong(f.source.peer.axis, f.To.Rank)]
	}
	if f.source != nil && f.Kind.IsOfCall() && next.Rank != f.To.Rank && slices.Contains(fw.absent, next.Rank) {
		// Only its sender can take a detour, and it chose this one before it knew.
		fw.unreported = append(fw.unreported, flow{f.From.Rank, f.To.Rank})
		fw.lossTimer.setBy(fw.now + checkInterval)
	}
	if fw.overflow.takes(next, &f) {
		fw.store(f)
		return
	}
	l := fw.routes.best(next)
	if l == nil {
		b := &fw.backlogs[next.index]
		b.frames = append(b.frames, f)
		return
	}
	lastHop := l.peer.Rank == f.To.Rank
	if !lastHop && f.trail.Hops() >= maxHops {
		// Multi-hop routes can form a loop for a moment while they change.
		fw.release(&f)
		if f.Kind != wire.Loss { // Its report would be answered with another, which would go the same way.
			fw.reportLoss(flow{f.From.Rank, f.To.Rank})
		}
		return
	}
	if !lastHop || f.source != nil {
		l.forwarding.note(flow{f.From.Rank, f.To.Rank})
	}
	if lastHop {
		fw.corner.send(l, f, fw.isShortOfCredit(&f))
		return
	}
	ch := l.forwarding.channel(f.trail.Hops())
	ch.blocked = append(ch.blocked, f)
	fw.spendCredit(l, ch)
	if f.Kind.IsOfCall() && l.peer == next {
		fw.delays.use(l)
	}
	if l.dirty || l.full || len(ch.blocked) > 0 { // Otherwise the frame is held, and the ping waits for its release.
		fw.delays.measure(l)
	}
}

// store sends a frame the rest of its way through the store.
func (fw *forwarder) store(f routedFrame) {
	var left func()
	if f.source != nil {
		left = func() { fw.links.inbox.postItem(inboxItem{call: func() { fw.release(&f) }}) }
	}
	fw.overflow.store.Send(f.Frame, left)
}

// isShortOfCredit reports whether the rank that f came from will soon have to wait.
func (fw *forwarder) isShortOfCredit(f *routedFrame) bool {
	if f.source == nil {
		return false
	}
	ch, _ := f.inChannel()
	return ch.held > fw.window*3/4
}

// spendCredit sends while any credit is left, so a frame larger than the window goes too.
func (fw *forwarder) spendCredit(l *link, ch *virtualChannel) {
	n := 0
	for ; n < len(ch.blocked) && ch.inFlight < fw.window; n++ {
		ch.inFlight += ch.blocked[n].size()
		fw.corner.send(l, ch.blocked[n], ch.inFlight > fw.window*3/4)
	}
	clear(ch.blocked[:n])
	if n == len(ch.blocked) {
		ch.blocked = ch.blocked[:0]
	} else {
		ch.blocked = ch.blocked[n:]
	}
}

func (fw *forwarder) receiveCredit(l *link, credit wire.CreditFrame) error {
	if credit.Hops >= maxHops || int(credit.Bytes) > l.forwarding.channel(int(credit.Hops)).inFlight {
		return errors.New("credit came for frames that were never sent")
	}
	ch := l.forwarding.channel(int(credit.Hops))
	ch.inFlight -= int(credit.Bytes)
	fw.spendCredit(l, ch)
	return nil
}

// receive takes a frame of a stream that has reached this rank.
func (fw *forwarder) receive(f *routedFrame) {
	fw.traffic.countDelivered(f)
	fw.deliver(f.Frame)
}

// forward takes a frame for another rank off l.
func (fw *forwarder) forward(l *link, f routedFrame) error {
	hops := f.trail.Hops()
	if hops >= maxHops || !f.isRoutable() {
		return fmt.Errorf("a frame of kind %d cannot be forwarded after %d hops", f.Kind, hops)
	}
	ch := l.forwarding.channel(hops)
	if ch.held >= fw.window {
		return fmt.Errorf("%v sent more than its credit", l.peer.Peer)
	}
	ch.held += f.size()
	f.trail++
	f.source = l
	if fw.isShortOfCredit(&f) {
		fw.parkTimer.setBy(fw.now + parkAfter)
	}
	fw.route(f)
	return nil
}

// sent takes a frame that has left on a link.
func (fw *forwarder) sent(f *routedFrame) {
	fw.traffic.countSent(f)
	fw.release(f)
}

// release returns the buffer and the credit of a frame, if it was being forwarded.
func (fw *forwarder) release(f *routedFrame) {
	switch {
	case f.source == nil:
		return
	case f.parked:
		fw.parked -= f.size()
	default:
		fw.returnCredit(f)
	}
	wire.Recycle(f.Payload)
}

func (fw *forwarder) returnCredit(f *routedFrame) {
	ch, hops := f.inChannel()
	ch.owed += f.size()
	if ch.owed >= fw.window/4 {
		fw.links.sendControl(f.source, wire.CreditFrame{Hops: uint32(hops), Bytes: uint32(ch.owed)}.Frame())
		ch.held, ch.owed = ch.held-ch.owed, 0
	}
}

// reroute empties a queue into whatever routes there are now.
func (fw *forwarder) reroute(queue *[]routedFrame) {
	frames := *queue
	*queue = nil
	for _, f := range frames {
		if f.isRoutable() {
			fw.route(f)
		}
	}
}

// retry routes again the frames and the losses that have waited for a route to p.
func (fw *forwarder) retry(p *peer) {
	b := &fw.backlogs[p.index]
	fw.reroute(&b.frames)
	losses := b.losses
	b.losses = nil
	for _, rank := range losses {
		fw.reportLoss(flow{fw.roster.self.Rank, rank})
	}
}

// linkBroke reroutes what l had not sent, and has what it had sent reported as lost.
func (fw *forwarder) linkBroke(l *link) {
	fw.reroute(new(l.out.pending()))
	fw.unreported = append(fw.unreported, flow{fw.roster.self.Rank, l.peer.Rank})
	fw.divert(l, func(flow) bool { return true })
	fw.lossTimer.setBy(fw.now + lossDelay)
}

// routeIsSlow has what has left on the route to p reported as lost, so that it is sent again by a quicker one.
func (fw *forwarder) routeIsSlow(p *peer) {
	fw.unreported = append(fw.unreported, flow{fw.roster.self.Rank, p.Rank})
	fw.divert(fw.routes.best(p), func(f flow) bool { return f.to == p.Rank || fw.roster.corners() != nil })
	fw.lossTimer.setBy(fw.now)
}

// setAbsent takes the coordinator's word. A corner that was only slow may have been given frames by detours, whose senders now know better.
func (fw *forwarder) setAbsent(ranks []wire.Rank) {
	for _, r := range ranks {
		if !slices.Contains(fw.absent, r) {
			fw.routes.Avoid(r, false) // so that it is news
		}
	}
	fw.absent = ranks
	fw.avoid()
}

// avoid keeps frames away from the corners that are absent or slow now. What such a corner has been given for others counts as lost.
func (fw *forwarder) avoid() {
	avoided := make([]bool, fw.roster.Ranks)
	for _, r := range fw.absent {
		avoided[r] = true
	}
	var left []*link
	for r := range fw.roster.Ranks {
		p := fw.roster.neighbour(r)
		is := avoided[r] || p != nil && fw.delays.isSlow(p)
		if fw.routes.Avoid(r, is) && is && p != nil && fw.routes.best(p) != nil {
			left = append(left, fw.routes.best(p))
		}
	}
	for _, l := range left {
		fw.divert(l, func(f flow) bool { return f.to != l.peer.Rank })
		fw.lossTimer.setBy(fw.now)
	}
	for _, p := range fw.roster.neighbours {
		fw.retry(p)
	}
}

// leaveAvoided follows a change of routes. Frames go by an avoided rank while there is no other way, as when the links are
// still being made. Once there is one, those count as lost too.
func (fw *forwarder) leaveAvoided() {
	for _, p := range fw.roster.corners() {
		l := fw.routes.best(p)
		if l == nil || !fw.routes.IsAvoided(p.Rank) || len(l.forwarding.carried) == 0 {
			continue
		}
		leavesOn := func(kind wire.Kind, to wire.Rank) bool {
			return fw.routes.best(fw.roster.peers[fw.routes.NextFor(kind, to)]) == l
		}
		fw.divert(l, func(f flow) bool { return !leavesOn(wire.Request, f.to) && !leavesOn(wire.Reply, f.to) })
		fw.lossTimer.setBy(fw.now)
	}
}

// divert reroutes the frames that wait for l's credit, and notes some of the flows that l has carried for a report of their loss.
func (fw *forwarder) divert(l *link, lost func(flow) bool) {
	if channels := l.forwarding.channels; channels != nil {
		for i := range channels {
			fw.reroute(&channels[i].blocked)
		}
	}
	for f := range l.forwarding.carried {
		if lost(f) {
			fw.unreported = append(fw.unreported, f)
			delete(l.forwarding.carried, f)
		}
	}
}

func (fw *forwarder) reportLosses() {
	flows := fw.unreported
	fw.unreported = nil
	for _, f := range flows {
		fw.reportLoss(f)
	}
}

// reportLoss tells a flow's sender that frames may not have arrived. If that is
// this rank, it tells the receiver too, once there is a route to resend on.
func (fw *forwarder) reportLoss(f flow) {
	if f.from != fw.roster.self.Rank {
		fw.sendLoss(f.from, f.to)
		return
	}
	next := fw.roster.peers[fw.routes.Next(f.to)]
	if fw.routes.Has(next.Rank) || fw.routes.isStranded(next) {
		fw.lost(f.to)
		fw.sendLoss(f.to, f.from)
	} else if b := &fw.backlogs[next.index]; !slices.Contains(b.losses, f.to) {
		b.losses = append(b.losses, f.to)
	}
}

func (fw *forwarder) sendLoss(to, about wire.Rank) {
	receiver := wire.Peer{Rank: to, Incarnation: fw.roster.incarnations[to]}
	report := wire.LossFrame{About: about}.Frame().Addressed(fw.roster.job, fw.roster.self.Peer, receiver)
	report.Flags = wire.Merge // One corner has many flows.
	fw.route(routedFrame{Frame: report})
}

// receiveLoss hears that frames between this rank and another may have been lost:
// from a forwarder, or from that rank itself, which then needs no telling.
func (fw *forwarder) receiveLoss(from, about wire.Rank) {
	switch about {
	case fw.roster.self.Rank:
	case from:
		fw.lost(about)
	default:
		fw.reportLoss(flow{fw.roster.self.Rank, about})
	}
}
