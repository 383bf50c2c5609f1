package exchange

import "lockstep/internal/proto/wire"

// maxOffer is the most batches that one frame offers.
const maxOffer = 256

// sendStream is one stream at its sender. Its cursors are batch numbers, and
// each divides the stream into the batches before it and the rest. Usually:
//
//	0 ── first ── acked ── next ── granted ── offered ── count
//	 discarded  held  in flight  may go   wait for room  not yet offered
//
// A replacement's receiver may have batches from its predecessor that it has yet
// to make again. So acked, next, granted and offered can lie beyond count.
type sendStream struct {
	to wire.Rank
	at position
	replayLog

	// acked: the receiver has the batches before it. It never falls, except to zero
	// when the receiver is replaced. Only then can it be less than first.
	acked uint32
	// next is the batch to send next. It goes back only on a Retransmit, to acked,
	// and for a new receiver, to first. Invariant: first <= next and acked <= next.
	next uint32
	// eager: the batches before it are within the initial credit, and need no
	// grant. Invariant: eager <= count.
	eager uint32
	// granted: the receiver has room for the batches before it. It never falls,
	// except to zero when the receiver is replaced.
	granted uint32
	// offered: the receiver has been told of the batches before it, by an Offer or
	// by their Data. It goes back to next if the receiver asks. Invariant: next <= offered.
	offered uint32

	closed  bool // count is final
	finSent bool // and the receiver has been told so
	// mergeable is set while the stream is an all-to-all's, and its receiver has yet
	// to ask for anything. Its frames then carry wire.Merge.
	mergeable bool

	queued  bool  // it is in the schedule
	backlog int64 // its part of the sender's backlog
}

// sendable reports whether the next batch exists and has credit.
func (s *sendStream) sendable() bool { return s.next < min(max(s.eager, s.granted), s.count()) }

// needsOffer reports whether the receiver is waiting for something that no Data will tell it.
func (s *sendStream) needsOffer() bool {
	switch {
	case s.next < s.eager:
		return false // An offer would overtake these batches.
	case s.offered < s.count():
		// While the receiver has offers in hand, its next Grant will prompt another.
		return s.offered <= max(s.granted, s.next)
	default:
		return s.closed && !s.finSent && s.next >= s.count() // No Data is left to carry the Fin.
	}
}

// takeOffer returns the next Offer, and counts its batches as offered.
func (s *sendStream) takeOffer() wire.OfferFrame {
	first := min(s.offered, s.count())
	end := min(first+maxOffer, s.count())
	o := wire.OfferFrame{First: first, Sent: min(s.next, s.count())}
	for n := first; n < end; n++ {
		o.Sizes = o.Sizes.Append(len(s.batch(n).data))
	}
	s.offered = max(s.offered, end)
	if s.closed && end == s.count() {
		o.Flags, o.Digest, s.finSent = wire.Fin, s.digest, true
	}
	if s.mergeable && first == end {
		o.Flags |= wire.Merge
	}
	return o
}

// takeData returns the next batch of a sendable stream, and counts it as sent.
func (s *sendStream) takeData() wire.DataFrame {
	b := s.batch(s.next)
	d := wire.DataFrame{Seq: s.next, Digest: b.digest, Batch: b.data}
	s.seek(s.next + 1)
	if s.closed && s.next == s.count() {
		d.Flags, s.finSent = wire.Fin, true
	}
	return d
}

// seek makes batch n the next to send.
func (s *sendStream) seek(n uint32) { s.next, s.offered = n, max(s.offered, n) }

// withdrawOffers forgets what was offered and not sent, so that it is offered again.
func (s *sendStream) withdrawOffers() { s.offered, s.finSent = s.next, false }

// rewind forgets all that a receiver was told and has said. A replacement gets a
// long stream only by asking for it.
func (s *sendStream) rewind(replaced bool, longestEager int64) {
	s.acked, s.granted, s.next = 0, 0, s.first
	s.withdrawOffers()
	if replaced {
		s.mergeable = false
		if s.bytes > longestEager || s.first > 0 {
			s.eager = 0
		}
	}
}
