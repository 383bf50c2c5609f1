package exchange

import "lockstep/internal/proto/wire"

// receiveStream is one stream at its receiver. Nothing is buffered out of order,
// so one cursor says what has come, and the credit counts on from it:
//
//	0 ── accepted ── accepted+granted ── accepted+len(offered) ── end
//	 delivered   may come        wait for room          not yet offered
type receiveStream struct {
	from wire.Rank

	// accepted is how many batches have been delivered. It never falls, not even
	// when the sender is replaced. Bytes and digest cover just those batches.
	accepted uint32
	bytes    int64
	digest   uint64

	// end is the number of batches, once the present sender's Fin has said so.
	// Invariant: if endKnown, accepted <= end.
	end      uint32
	endKnown bool

	credit   credit
	recovery recoveryState

	grantDue   bool       // it is in the grantQueue
	grantFlags wire.Flags // of that Grant
}

// known returns how many batches have been accepted or offered.
func (s *receiveStream) known() uint32 { return s.accepted + uint32(len(s.credit.offered)) }

func (s *receiveStream) complete() bool { return s.endKnown && s.accepted == s.end }

func (s *receiveStream) accept(d wire.DataFrame) {
	s.accepted, s.bytes, s.digest = s.accepted+1, s.bytes+int64(len(d.Batch)), d.Digest
}

// takeGrant returns the Grant that is due.
func (s *receiveStream) takeGrant() wire.GrantFrame {
	g := wire.GrantFrame{Flags: s.grantFlags, Acked: s.accepted, Limit: s.accepted + s.credit.granted}
	if s.complete() {
		g.Acked = ackAll
	}
	s.grantDue, s.grantFlags = false, 0
	return g
}

// grantQueue is the streams whose sender is due a Grant. However many reasons a
// stream has between two flushes, they make one frame.
type grantQueue []*receiveStream

func (q *grantQueue) add(s *receiveStream, flags wire.Flags) {
	s.grantFlags |= flags
	if !s.grantDue {
		s.grantDue = true
		*q = append(*q, s)
	}
}
