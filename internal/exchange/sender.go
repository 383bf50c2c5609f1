package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// backlogWindows is how far a program may run ahead of its link.
const backlogWindows = 16

// sender is the sending half of a Machine, in one attempt. Its streams outlive
// their operations, since a replacement may ask for any of them again.
type sender struct {
	*endpoint
	streams  [][]*sendStream // by receiver, in order of operation
	past     []pastStreams   // by receiver
	replay   replayBuffer
	schedule schedule
	pacer    pacer
	backlog  backlog
	ackTimer ackTimer
	totals   wire.Totals
	// repeating says that receivers may have had its streams from a predecessor.
	repeating bool
	// skipped is how many operations it has left to that predecessor.
	skipped uint32
	// ended is how many operations have all the streams that they ever will.
	ended uint32
}

// pastStreams has two operations' numbers. Each stands for one receiver's streams up to and including it.
type pastStreams struct {
	// done: the receiver wants no more of them. It is zero again when the receiver is replaced.
	done uint32
	// forgotten: they cannot be sent again. It never falls.
	forgotten uint32
}

// backlog is what the program has given and the sender has yet to send.
type backlog struct {
	bytes   int64 // the sum of the streams' backlogs
	streams int   // how many have any
}

func (b *backlog) update(s *sendStream) {
	bytes := s.bytesFrom(s.next)
	b.streams += int(min(bytes, 1) - min(s.backlog, 1))
	b.bytes += bytes - s.backlog
	s.backlog = bytes
}

func newSender(e *endpoint, t route.Topology, p pacer) sender {
	return sender{
		endpoint: e, streams: make([][]*sendStream, e.Ranks), past: make([]pastStreams, e.Ranks),
		replay: replayBuffer{limit: e.ReplayBuffer, freeStreams: freeStreamsPerRank * e.Ranks}, schedule: newSchedule(e.Self.Rank, t), pacer: p,
	}
}

// find returns the stream to a rank in an operation, or nil.
func (out *sender) find(to wire.Rank, at position) *sendStream {
	streams := out.streams[to]
	i, found := slices.BinarySearchFunc(streams, at.op, func(s *sendStream, op uint32) int { return cmp.Compare(s.at.op, op) })
	if !found || streams[i].at != at {
		return nil
	}
	return streams[i]
}

// open returns the open operation's stream to a rank, which it begins if need be.
func (out *sender) open(to wire.Rank) *sendStream {
	s := out.find(to, out.here)
	if s == nil {
		s = &sendStream{to: to, at: out.here, mergeable: out.schedule.corked, replayLog: replayLog{digest: out.tag}}
		out.streams[to] = append(out.streams[to], s)
		out.replay.streams++
	}
	return s
}

// forget drops the streams that a receiver has done with, if they take room that is needed.
func (out *sender) forget(to wire.Rank) {
	for len(out.streams[to]) > 0 && out.replay.mustForget() {
		s := out.streams[to][0]
		if s.at.op > out.past[to].done || s.at == out.here {
			return
		}
		s.seek(ackAll)
		out.backlog.update(s)
		out.replay.trim(&s.replayLog, ackAll)
		out.streams[to][0], out.streams[to] = nil, out.streams[to][1:]
		out.past[to].forgotten = s.at.op
		out.replay.streams--
	}
}

func (out *sender) all(yield func(*sendStream) bool) {
	for _, streams := range out.streams {
		for _, s := range streams {
			if !yield(s) {
				return
			}
		}
	}
}

func (out *sender) cork() {
	out.schedule.cork()
	if out.backlog.bytes > 0 {
		out.schedule.push() // An earlier operation's batches must not wait for this one's.
	}
}

func (out *sender) makeRoom(size int) bool {
	if !out.replay.fits(size) && !out.replay.overflowed {
		out.replay.overflowed = true
		for s := range out.all {
			out.replay.trim(&s.replayLog, s.acked)
		}
	}
	// While most receivers have batches waiting, making more only takes CPU from
	// sending those. If few have, they are slow or dead, and must hold nobody up.
	ahead := out.backlog.bytes > backlogWindows*out.Window && out.backlog.streams > out.Ranks/2
	blocked := ahead || !out.replay.fits(size)
	out.ackTimer.blocked = blocked
	if blocked {
		out.schedule.push()
	}
	return !blocked
}

// blockers returns the receivers whose acknowledgements the program waits for.
func (out *sender) blockers() (ranks []wire.Rank) {
	if !out.ackTimer.blocked || !out.replay.overflowed {
		return nil
	}
	for s := range out.all {
		if len(s.batches) > 0 {
			ranks = append(ranks, s.to)
		}
	}
	return slices.Compact(ranks)
}

func (out *sender) send(to wire.Rank, data []byte, sum uint64, fin bool) {
	s := out.open(to)
	out.replay.add(&s.replayLog, data, sum)
	if s.eager+1 == s.count() && out.withinInitialCredit(s.count(), s.bytes) && !(out.repeating && s.bytes > out.longestEagerReplay()) {
		s.eager++
	}
	out.replay.trim(&s.replayLog, s.acked)
	if fin {
		out.close(s)
	}
	out.advance(s)
	if out.backlog.bytes >= out.schedule.burst(out.Window) {
		out.schedule.push()
	}
}

func (out *sender) end(to wire.Rank) {
	s := out.open(to)
	if !s.closed {
		out.close(s)
		out.advance(s)
	}
}

func (out *sender) close(s *sendStream) {
	s.closed = true
	out.totals.Add(totalsOf(out.Self.Rank, s.to, s.at.op, s.count(), s.bytes, s.digest))
}

// advance must follow every change to a stream. It schedules the stream if a
// batch may go, and sends an Offer if one is needed.
func (out *sender) advance(s *sendStream) {
	out.backlog.update(s)
	if out.roster[s.to] == 0 {
		return // restart will advance it when the rank has a holder.
	}
	if s.sendable() {
		out.schedule.add(s)
	}
	if s.needsOffer() {
		out.offer(s)
	}
}

func (out *sender) offer(s *sendStream) { out.emit(s.to, s.at, s.takeOffer().Frame()) }

// flush sends one batch from each scheduled stream at a time, while the window has room.
func (out *sender) flush() {
	for out.pacer.hasRoom() {
		s := out.schedule.next()
		if s == nil {
			return
		}
		if s.sendable() {
			out.transmit(s)
			out.advance(s)
		}
	}
}

func (out *sender) transmit(s *sendStream) {
	d := s.takeData()
	if !out.far[s.to] {
		d.Marker = out.pacer.send(cost(len(d.Batch)), out.now)
	}
	if out.replay.wantsAcks() {
		d.Flags |= wire.AckRequest
	} else if s.mergeable && d.Marker == 0 {
		d.Flags |= wire.Merge
	}
	out.ackTimer.reset(out.now)
	out.emit(s.to, s.at, d.Frame())
}

func (out *sender) onGrant(f *wire.Frame) {
	g, s := f.Grant(), out.find(f.From.Rank, positionOf(f))
	wantsOffer, retransmit := g.Flags.Has(wire.AckRequest), g.Flags.Has(wire.Retransmit)
	if s == nil {
		if wantsOffer {
			out.onMissing(f.From.Rank, positionOf(f))
		}
		return
	}
	if g.Acked == ackAll {
		out.past[s.to].done = max(out.past[s.to].done, s.at.op)
		defer out.forget(s.to)
	}
	s.mergeable, s.granted = false, max(s.granted, g.Limit)
	if g.Acked > s.acked {
		s.acked = g.Acked
		out.ackTimer.reset(out.now)
	}
	if s.acked < s.first { // The receiver may lack batches that have been discarded.
		if retransmit {
			out.failToReplay(s.to)
		} else if wantsOffer {
			out.offer(s) // It shows the gap, to a receiver that may not have seen it.
		}
		return
	}
	if s.next < s.acked || retransmit {
		s.seek(s.acked)
	}
	out.replay.trim(&s.replayLog, s.acked)
	if wantsOffer {
		s.withdrawOffers()
		out.offer(s)
	}
	out.advance(s)
}

// onMissing answers a receiver that waits for a stream which this rank does not have.
func (out *sender) onMissing(to wire.Rank, at position) {
	switch {
	case at.attempt != out.here.attempt || at.op > out.ended: // The receiver is ahead of us. Say that nothing has been sent.
		out.emit(to, at, wire.OfferFrame{}.Frame())
	case at.op <= out.past[to].done: // Its question was overtaken.
	case at.op <= out.skipped:
		out.fail(&Failure{Reason: fmt.Sprintf("rank %d began at a milestone, and rank %d needs what was sent before that", out.Self.Rank, to)})
	case at.op <= out.past[to].forgotten:
		out.failToReplay(to)
	default:
		out.disagree(fmt.Sprintf("rank %d waits for batches that %v, unlike its predecessor, has not sent", to, out.Self))
	}
}

func (out *sender) failToReplay(to wire.Rank) {
	out.fail(&Failure{Reason: fmt.Sprintf(
		"rank %d sent more than its replay buffer holds, and cannot send it again to the replacement of rank %d", out.Self.Rank, to)})
}

// restart begins every stream to a rank again, for its new holder.
func (out *sender) restart(to wire.Rank, replaced bool) {
	out.past[to].done = 0
	for _, s := range out.streams[to] {
		s.rewind(replaced, out.longestEagerReplay())
		if replaced {
			out.schedule.push()
		}
		if s.first > 0 {
			out.offer(s) // The gap makes the receiver say whether it needs what was discarded.
		}
		out.advance(s)
	}
}

func (out *sender) tick() {
	out.pacer.tick(out.now)
	out.schedule.tick()
	if out.ackTimer.expired(out.now) {
		out.ackTimer.reset(out.now)
		out.requestAcks()
	}
}

// lastPast returns a receiver's last stream before the open operation. An answer about it covers all the others.
func (out *sender) lastPast(to wire.Rank) *sendStream {
	for _, s := range slices.Backward(out.streams[to]) {
		if s.at != out.here {
			return s
		}
	}
	return nil
}

// requestAcks asks for a Grant on every stream that could be what blocks the
// program: it waits for credit, or it or those before it fill the replay buffer unacknowledged.
func (out *sender) requestAcks() {
	for s := range out.all {
		needsAck := out.replay.overflowed && s.acked < s.count() && len(s.batches) > 0
		needsCredit := s.backlog > 0 && !s.sendable()
		if needsAck || needsCredit || out.replay.mustForget() && s == out.lastPast(s.to) {
			out.emit(s.to, s.at, wire.OfferFrame{Flags: wire.AckRequest, First: s.first}.Frame())
		}
	}
}
