package heal

import "time"

const (
	// stallTimeout is how long the kernel may retransmit without an acknowledgement.
	stallTimeout = 2500 * time.Millisecond
	// suspectTimeout replaces it for a link that other evidence suggests is dead.
	suspectTimeout = 400 * time.Millisecond
	// idleTimeout replaces it while nobody waits for the link. It is as long as the kernel tries
	// its keep-alives, which it does not send while a ping is unacknowledged.
	idleTimeout = 10 * time.Second
)

// Sample is what the kernel says of a connection. A peer that is frozen or short
// of CPU still has a kernel that acknowledges, so it never looks like a dead path.
type Sample struct {
	Unacknowledged bool          // something written has not been acknowledged
	Retransmitting bool          // and the kernel has had to send it again
	Silence        time.Duration // since the last acknowledgement
	Idle           bool          // what is unacknowledged is only a ping of an idle link
	Optional       bool          // its frames have another way, which closing it gives them
}

// Verdict is what a Sample shows.
type Verdict uint8

// The verdicts.
const (
	Acknowledged Verdict = iota // the link needs no checking until it is written to again
	Waiting                     // check it again
	Stalled                     // close it
)

// Link is what is remembered of one link between samples.
type Link struct {
	// Suspect shortens the link's timeout until all that it has sent is acknowledged.
	Suspect bool

	sampled   bool          // since it last had nothing unacknowledged
	healthyAt time.Duration // when it was last seen not to be retransmitting
	silence   time.Duration // how long it had been retransmitting at the last sample
}

// StallDetector tells a dead link from a congested one. The difference is that a
// congested link recovers by itself, and one that a gateway has forgotten never
// does. So every recovery lengthens the timeout of all of a worker's links:
// closing links during congestion only adds to it. The zero value is ready for use.
type StallDetector struct {
	worstSilence time.Duration // the longest that a link has recovered from
	worstAt      time.Duration
}

// Check judges a link to a peer with that history.
func (d *StallDetector) Check(l *Link, peer History, s Sample, now time.Duration) Verdict {
	// The kernel's silence includes time in which the link was merely idle.
	if !s.Retransmitting || !l.sampled {
		l.sampled, l.healthyAt = true, now
	}
	silence := min(s.Silence, now-l.healthyAt)
	if s.Idle && s.Unacknowledged {
		l.Suspect, l.silence = false, 0 // All before the ping has arrived, and its delay is no congestion.
		if silence >= idleTimeout {
			return Stalled
		}
		return Waiting
	}
	if silence < l.silence && l.silence > d.congestion(now) {
		d.worstSilence, d.worstAt = l.silence, now
	}
	l.silence = silence
	// Such a link is not kept alive with care, and each step of a chain of calls would wait for one in turn.
	l.Suspect = l.Suspect || s.Optional && s.Silence > minInterval

	switch {
	case !s.Unacknowledged:
		*l = Link{}
		return Acknowledged
	case silence >= d.timeout(l, peer, now):
		return Stalled
	}
	return Waiting
}

// congestion returns the worst silence, halved for every steadyTime since.
func (d *StallDetector) congestion(now time.Duration) time.Duration {
	return d.worstSilence >> ((now - d.worstAt) / steadyTime)
}

func (d *StallDetector) timeout(l *Link, peer History, now time.Duration) time.Duration {
	if l.Suspect {
		return suspectTimeout + min(d.congestion(now), stallTimeout)
	}
	timeout := stallTimeout
	if peer.stalls > 0 {
		timeout *= 2 // in case the last stall was a false alarm
	}
	return min(timeout+3*d.congestion(now), MaxBackoff)
}
