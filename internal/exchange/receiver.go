package exchange

import (
	"fmt"
	"math"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// ackAll acknowledges all of a stream that has ended or is no longer wanted. The receiver has then
// done with that sender's earlier streams too.
const ackAll = math.MaxUint32

// receiver is the receiving half of a Machine, in one attempt. It has the streams
// of the open operation only.
type receiver struct {
	*endpoint
	streams    []*receiveStream // by sender; nil if none is expected or it has ended
	unfinished int              // how many are not nil
	flow       flowControl
	waiting    rotation // senders with an offer that is not granted yet
	grants     *grantQueue
	recovery   lossRecovery
	totals     wire.Totals
}

func newReceiver(e *endpoint, t route.Topology, rtt rttEstimate) receiver {
	grants := new(grantQueue)
	return receiver{
		endpoint: e, streams: make([]*receiveStream, e.Ranks), waiting: newRotation(e.Self.Rank, t), grants: grants,
		flow:     flowControl{limit: e.ReceiveBuffer / 2, window: e.Window, rtt: rtt},
		recovery: lossRecovery{grants: grants, ranks: e.Ranks, patience: e.patience, lastProbed: int(e.Self.Rank)},
	}
}

func (in *receiver) open(from []wire.Rank) {
	streams := make([]receiveStream, len(from))
	for i, r := range from {
		streams[i].from, streams[i].digest = r, in.tag
		in.streams[r] = &streams[i]
	}
	in.unfinished, in.recovery.heardAt = len(from), in.now
}

// streamOf returns the stream that f belongs to, or nil if that has ended or was
// never wanted.
func (in *receiver) streamOf(f *wire.Frame) *receiveStream {
	if f.Op != in.here.op {
		return nil
	}
	return in.streams[f.From.Rank]
}

// dismiss tells the sender of f that the rest of its stream is not wanted.
func (in *receiver) dismiss(f *wire.Frame) {
	in.emit(f.From.Rank, positionOf(f), wire.GrantFrame{Acked: ackAll}.Frame())
}

func (in *receiver) onOffer(f *wire.Frame) {
	s, o := in.streamOf(f), f.Offer()
	switch {
	case s == nil:
		if o.Flags.Has(wire.AckRequest) || len(o.Sizes) > 0 {
			in.dismiss(f)
		}
		return
	case o.Flags.Has(wire.AckRequest):
		in.grants.add(s, 0)
		return
	case o.First > s.known() || o.Sent > s.accepted:
		in.recovery.onGap(s)
		return
	}
	if o.First < s.accepted && o.Sizes.Len() > 0 {
		in.grants.add(s, 0) // A replacement, offering what we had from its predecessor.
	}
	end := o.First + o.Sizes.Len()
	if end > s.known() {
		s.credit.addOffers(o.Sizes, s.known()-o.First)
		in.waiting.add(s.from)
	}
	if o.Flags.Has(wire.Fin) {
		in.onFin(f, s, end, o.Digest)
	}
}

func (in *receiver) onData(f *wire.Frame, sum uint64) {
	s, d := in.streamOf(f), f.Data()
	switch {
	case s == nil:
		if d.Flags.Has(wire.AckRequest) {
			in.dismiss(f)
		}
	case d.Seq < s.accepted:
		in.onDuplicate(f, s)
	case d.Seq > s.accepted:
		in.recovery.onGap(s)
	case mix(s.digest, sum) != d.Digest:
		in.onWrongDigest(f, s)
	case s.credit.granted == 0 && !in.withinInitialCredit(s.accepted+1, s.bytes+int64(len(d.Batch))):
		in.drop(f, "no credit")
	default:
		in.accept(f, s)
	}
}

// accept delivers a stream's next batch.
func (in *receiver) accept(f *wire.Frame, s *receiveStream) {
	d := f.Data()
	s.accept(d)
	in.flow.arrived(&s.credit, len(d.Batch), in.far[s.from], in.now)
	in.recovery.onBatch(s, in.now)
	in.Batches = append(in.Batches, Batch{From: s.from, Data: d.Batch})
	in.recordOnce(event.Used, f, "")

	if d.Flags.Has(wire.AckRequest) {
		in.grants.add(s, 0)
	}
	if d.Flags.Has(wire.Fin) {
		s.endKnown, s.end = true, s.accepted
	}
	in.finishIfComplete(s)
}

// onDuplicate acknowledges a batch that was accepted before. It may still bring
// the only Fin that its stream will get.
func (in *receiver) onDuplicate(f *wire.Frame, s *receiveStream) {
	in.grants.add(s, 0)
	d := f.Data()
	if d.Flags.Has(wire.Fin) {
		in.onFin(f, s, d.Seq+1, d.Digest)
	}
}

// onFin takes a sender's word that its stream has so many batches, with this
// digest. A replacement's word may contradict what its predecessor delivered.
func (in *receiver) onFin(f *wire.Frame, s *receiveStream, end uint32, digest uint64) {
	if end < s.accepted || end == s.accepted && digest != s.digest {
		in.onWrongDigest(f, s)
		return
	}
	s.endKnown, s.end = true, end
	in.finishIfComplete(s)
}

func (in *receiver) finishIfComplete(s *receiveStream) {
	if !s.complete() {
		return
	}
	in.flow.revoke(&s.credit)
	in.totals.Add(totalsOf(s.from, in.Self.Rank, in.here.op, s.accepted, s.bytes, s.digest))
	in.streams[s.from] = nil
	in.unfinished--
	in.sendGrantIfDue(s) // By the next flush, another operation may be open.
}

func (in *receiver) onWrongDigest(f *wire.Frame, s *receiveStream) {
	if s.accepted == 0 { // No predecessor has a part in it.
		in.drop(f, "another collective")
		in.disagree(fmt.Sprintf("%v sent rank %d a batch of another collective, or changed one after it had sent it", f.From, in.Self.Rank))
		return
	}
	in.fail(&Failure{Diverged: true, Reason: fmt.Sprintf(
		"%v did not send rank %d the same batches as its predecessor", f.From, in.Self.Rank)})
}

// flush hands out credit in rotation, and sends the Grants that are due.
func (in *receiver) flush() {
	if in.flow.worthGranting() {
		for n := in.waiting.size; n > 0 && in.flow.canGrant(); n-- {
			in.grantTo(in.waiting.take())
		}
	}
	for _, s := range *in.grants {
		in.sendGrantIfDue(s)
	}
	*in.grants = (*in.grants)[:0]
}

func (in *receiver) grantTo(from wire.Rank) {
	s := in.streams[from]
	if s == nil {
		return
	}
	batches := in.flow.grant(&s.credit, in.far[from], in.now)
	if batches > 0 {
		in.grants.add(s, 0)
	}
	if s.credit.wantsMore() {
		in.waiting.add(from)
	}
}

func (in *receiver) sendGrantIfDue(s *receiveStream) {
	if s.grantDue {
		in.emit(s.from, in.here, s.takeGrant().Frame())
	}
}

// restart forgets what a rank's last holder promised, but not what it delivered.
func (in *receiver) restart(from wire.Rank) {
	if s := in.streams[from]; s != nil {
		in.flow.revoke(&s.credit)
		s.endKnown, s.recovery.requested = false, false
	}
}

// probe asks a rank where its stream stands, if one is expected.
func (in *receiver) probe(from wire.Rank) {
	if s := in.streams[from]; s != nil {
		in.recovery.probe(s)
	}
}

// tick probes the streams whose grants are overdue, and a few of all that are
// unfinished if the operation has stalled.
func (in *receiver) tick() {
	if in.flow.inFlight > 0 {
		for _, s := range in.streams {
			if s != nil && in.flow.overdue(&s.credit, in.now) {
				in.flow.expire(&s.credit)
				in.recovery.onOverdue(s, in.now)
			}
		}
	}
	if in.recovery.stalled(in.unfinished, in.now) {
		in.recovery.probeSome(in.streams, in.now)
	}
}
