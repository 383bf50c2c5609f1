package exchange

import (
	"container/list"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

const (
	// lanesPerWindow is how many receivers it takes to fill a rank's window, so that fewer dead ones cannot.
	lanesPerWindow = 4
	// A message of up to smallMessage bytes does not wait for the window. It is mostly a request
	// for data, and while it waited for this rank's uplink, the downlink would stand idle.
	smallMessage = 512
	// Of spareMarkers receivers one is alive, also when a third of all have died.
	spareMarkers = 8
)

// lanes sends the requests and replies of one attempt. Two bounds hold a message back: the pacer's window,
// which spares this rank's link, and a part of that for each receiver. So what a slow or dead
// receiver does not take stays here, where it is in nobody's way and can still be withdrawn.
type lanes struct {
	*endpoint
	pacer  *pacer
	to     []*lane // by receiver; nil until it is used
	ready  turns   // has every lane that may send a large message, and perhaps others
	queued int     // messages in all lanes
	stall  stallWatch
}

// stallWatch decides when to suspect that all of the window's markers have gone to dead or slow receivers.
type stallWatch struct {
	acked   int64  // the pacer's, at the last tick
	ticks   int    // for which the window has been full, and that has not changed
	doubted uint32 // the last marker before the latest suspicion
	// quietUntil follows a suspicion that proved wrong, since spare markers only add load when all ranks are slow.
	quietUntil time.Duration
}

// begins takes a tick, and reports whether a suspicion begins with it.
func (w *stallWatch) begins(p *pacer, now time.Duration) bool {
	if w.ticks++; p.hasRoom() || p.acked != w.acked {
		w.acked, w.ticks = p.acked, 0
	}
	if w.ticks != 1 || now < w.quietUntil {
		return false
	}
	w.doubted = p.number
	return true
}

// lane is what goes to one receiver.
type lane struct {
	small, large list.List // of *parcel, oldest first
	// The cursors count the cost of what was sent. An Echo has been asked for up to marked, and
	// has come up to acked. Invariant: acked <= marked <= sent.
	sent, marked, acked uint64
	markedAt            time.Duration
}

// parcel is a message, which is a request or a reply, at its sender.
type parcel struct {
	wire.CallFrame // whose Offset is set when it is sent
	to             wire.Rank
	place          *list.Element // in its lane; nil unless it waits there
	// onSend, if not nil, is called just before it is sent.
	onSend func()
}

func newLanes(e *endpoint, t route.Topology, p *pacer) lanes {
	return lanes{endpoint: e, pacer: p, to: make([]*lane, e.Ranks), ready: newTurns(e.Self.Rank, t)}
}

func (l *lane) queueFor(m *parcel) *list.List {
	if len(m.Payload) <= smallMessage {
		return &l.small
	}
	return &l.large
}

func (ls *lanes) share() uint64 { return uint64(max(ls.Window/lanesPerWindow, 1)) }

func (ls *lanes) isFull(l *lane) bool { return l != nil && l.sent-l.acked >= ls.share() }

func (ls *lanes) maySend(to wire.Rank) bool { return ls.roster[to] != 0 && !ls.isFull(ls.to[to]) }

// add sends a message as soon as it may go.
func (ls *lanes) add(m *parcel) {
	ls.queue(m)
	ls.advance(m.to)
}

// queue puts a message in its lane, unless it is there.
func (ls *lanes) queue(m *parcel) {
	if m.place != nil {
		return
	}
	if ls.to[m.to] == nil {
		ls.to[m.to] = new(lane)
	}
	m.place = ls.to[m.to].queueFor(m).PushBack(m)
	ls.queued++
}

// withdraw takes a message out of its queue, if it is in it.
func (ls *lanes) withdraw(m *parcel) {
	if m.place != nil {
		ls.to[m.to].queueFor(m).Remove(m.place)
		m.place = nil
		ls.queued--
	}
}

// advance must follow every change that may let a lane send.
func (ls *lanes) advance(to wire.Rank) {
	l := ls.to[to]
	for l.small.Len() > 0 && ls.maySend(to) {
		ls.transmit(l.small.Front().Value.(*parcel), 0)
	}
	for l.large.Len() > 0 && ls.maySend(to) && ls.far[to] {
		ls.transmit(l.large.Front().Value.(*parcel), 0)
	}
	if l.large.Len() > 0 && ls.maySend(to) {
		ls.ready.add(to, l.large.Front().Value.(*parcel).Kind)
	}
}

// next takes the next lane out of the rotation, and returns its first large message, or nil if no lane may send one.
func (ls *lanes) next() *parcel {
	for ls.ready.size() > 0 {
		if to := ls.ready.take(); ls.to[to].large.Len() > 0 && ls.maySend(to) {
			return ls.to[to].large.Front().Value.(*parcel)
		}
	}
	return nil
}

// flush sends one message from each lane at a time, while the window has room.
func (ls *lanes) flush() {
	for ls.pacer.hasRoom() {
		m := ls.next()
		if m == nil {
			return
		}
		ls.transmit(m, ls.pacer.send(cost(len(m.Payload)), ls.now))
		ls.advance(m.to)
	}
}

func (ls *lanes) transmit(m *parcel, marker uint32) {
	ls.withdraw(m)
	l := ls.to[m.to]
	l.sent += uint64(cost(len(m.Payload)))
	if ls.far[m.to] {
		l.marked, l.acked = l.sent, l.sent
	}
	stateful := m.Flags & wire.Stateful
	m.Flags, m.Marker, m.Offset = stateful|wire.Merge, marker, l.sent
	if marker != 0 || l.sent-l.marked >= ls.share()/2 || ls.isFull(l) {
		m.Flags, l.marked, l.markedAt = stateful|wire.AckRequest, l.sent, ls.now
	}
	if m.onSend != nil {
		m.onSend()
	}
	ls.emitCall(m.to, m.CallFrame)
}

func (ls *lanes) onEcho(f *wire.Frame) {
	if marker := f.Echo().Marker; marker != 0 && marker <= ls.stall.doubted {
		ls.stall.quietUntil = ls.now + ls.queryGap()
	}
	if l := ls.to[f.From.Rank]; l != nil && f.Attempt == ls.here.attempt {
		l.acked = max(l.acked, min(f.Echo().Offset, l.marked))
		ls.advance(f.From.Rank)
	}
}

// probe asks for an Echo, with a Query about no call.
func (ls *lanes) probe(to wire.Rank, marker uint32) {
	l := ls.to[to]
	l.marked, l.markedAt = l.sent, ls.now
	ls.emitCall(to, wire.CallFrame{Kind: wire.Query, Flags: wire.AckRequest, Marker: marker, Offset: l.sent})
}

// onLoss sees to it that a lane does not wait for an Echo that was lost.
func (ls *lanes) onLoss(to wire.Rank) {
	if ls.isFull(ls.to[to]) {
		ls.probe(to, 0)
	}
}

// restart stops waiting for what was sent to a rank: it has a new holder, or has become far.
func (ls *lanes) restart(to wire.Rank) {
	if l := ls.to[to]; l != nil {
		l.marked, l.acked = l.sent, l.sent
		ls.advance(to)
	}
}

// sendMarkers gives bare markers to the next receivers in line, since all of the window's may have gone to slow or dead ones.
func (ls *lanes) sendMarkers() {
	for range min(spareMarkers, ls.ready.size()) {
		if m := ls.next(); m != nil {
			ls.probe(m.to, ls.pacer.send(frameCost, ls.now))
			ls.advance(m.to)
		}
	}
}

func (ls *lanes) tick() {
	if ls.stall.begins(ls.pacer, ls.now) {
		ls.sendMarkers()
	}
	if ls.queued == 0 {
		return
	}
	for to, l := range ls.to {
		if ls.isFull(l) && l.small.Len()+l.large.Len() > 0 && ls.now-l.markedAt >= ls.queryGap() {
			ls.probe(wire.Rank(to), 0)
		}
	}
}
