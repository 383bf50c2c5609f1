package exchange

import (
	"time"

	"lockstep/internal/proto/wire"
)

// lossRecovery decides when a receiver asks for batches again.
//
// No timer ever causes a retransmission, since that would double the load just
// when a link is slow. A receiver that misses something only probes the stream.
// The sender's answer follows whatever it has sent, so a gap in the answer is a
// real loss, and only a gap causes a request.
type lossRecovery struct {
	grants     *grantQueue // Probes and requests are flags on a Grant.
	ranks      int
	patience   func(wire.Rank) time.Duration
	heardAt    time.Duration // when the operation opened, or last got a batch
	lastProbed int           // the rank at which probeSome stopped
}

// recoveryState is one stream's part of loss recovery.
type recoveryState struct {
	// nextProbe is the earliest time at which a timer may probe the stream again.
	nextProbe time.Duration
	// requested is set from a request until the next batch or probe, so that the
	// frames behind a gap do not each ask again.
	requested bool
}

func (r *lossRecovery) onBatch(s *receiveStream, now time.Duration) {
	r.heardAt, s.recovery.requested = now, false
}

// onGap asks the sender to go back to the first batch that is missing.
func (r *lossRecovery) onGap(s *receiveStream) {
	if !s.recovery.requested {
		s.recovery.requested = true
		r.grants.add(s, wire.Retransmit|wire.AckRequest)
	}
}

// probe asks the sender where its stream stands.
func (r *lossRecovery) probe(s *receiveStream) {
	s.recovery.requested = false
	r.grants.add(s, wire.AckRequest)
}

// onOverdue probes a stream, unless a timer has done so lately.
func (r *lossRecovery) onOverdue(s *receiveStream, now time.Duration) {
	if now >= s.recovery.nextProbe {
		s.recovery.nextProbe = now + probeGap*time.Duration(r.ranks) + r.patience(s.from)
		r.probe(s)
	}
}

func (r *lossRecovery) stalled(unfinished int, now time.Duration) bool {
	return unfinished > 0 && now-r.heardAt >= stallTimeout+probeGap*time.Duration(unfinished)
}

// probeSome probes the next few of streams, which are by rank.
func (r *lossRecovery) probeSome(streams []*receiveStream, now time.Duration) {
	for tried, probes := 0, 0; tried < r.ranks && probes < probesPerTick; tried++ {
		r.lastProbed = (r.lastProbed + 1) % r.ranks
		if s := streams[r.lastProbed]; s != nil && now >= max(s.recovery.nextProbe, r.heardAt+r.patience(s.from)) {
			r.onOverdue(s, now)
			probes++
		}
	}
}

// hintedOpsAhead is how many operations a peer is taken to be ahead when a link
// reports a loss. A loss further on is found too, by the slower stallTimeout.
const hintedOpsAhead = 2

// lossHints has, for each rank, the last operation in which its frames may have
// been lost. Up to there, each of its streams begins with a probe.
type lossHints []position

func (h lossHints) add(r wire.Rank, until position) {
	if h[r].before(until) {
		h[r] = until
	}
}

func (h lossHints) covers(r wire.Rank, at position) bool { return !h[r].before(at) }

func (h lossHints) forget(r wire.Rank) { h[r] = position{} }

// ackTimer is the sender's part of loss recovery. It expires when the program is
// blocked and nothing moves: Grants have then been lost, or were never asked for.
type ackTimer struct {
	blocked    bool
	progressAt time.Duration // when a batch was last sent or acknowledged
}

func (t *ackTimer) reset(now time.Duration) { t.progressAt = now }

func (t *ackTimer) expired(now time.Duration) bool {
	return t.blocked && now-t.progressAt >= stallTimeout
}
