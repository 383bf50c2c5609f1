package socket

import "time"

// firstResend is the least time after which the kernel sends a segment again.
const firstResend = 200 * time.Millisecond

// queues is what the kernel says of a connection even where TCP_INFO is denied.
type queues struct {
	connected bool
	// These count bytes. Those that are unsent are unacknowledged too.
	unacknowledged, unsent, unread int
}

// A Tally stands in for TCP_INFO where a sandbox denies that. It compares what its owner has written and read with the kernel's
// queues. Its times are those of any one clock, and only as exact as it is asked often. journal/without-tcp-info.md says what that costs.
type Tally struct {
	Written uint64
	ReadAt  time.Duration

	acked   uint64
	ackedAt time.Duration // when that was last seen to rise
	owed    bool
	movedAt time.Duration // or since when bytes are owed, if that is later
}

// Estimate leaves out what the queues do not show: HalfOpen and Resent.
func (t *Tally) Estimate(s Socket, now time.Duration) TCPInfo { return t.estimate(s.queues(), now) }

func (t *Tally) estimate(q queues, now time.Duration) TCPInfo {
	if acked := t.Written - min(t.Written, uint64(q.unacknowledged)); acked != t.acked {
		t.acked, t.ackedAt, t.movedAt = acked, now, now
	}
	if !t.owed {
		t.movedAt = now
	}
	t.owed = q.unacknowledged > q.unsent
	info := TCPInfo{
		Connected: q.connected, Waiting: q.unacknowledged > 0, Owed: t.owed, Acked: t.acked,
		TimedOut: t.owed && now-t.movedAt >= firstResend, Silent: now - max(t.ackedAt, t.ReadAt),
	}
	if q.unread == 0 { // Otherwise it is this process that is late.
		info.SinceData = now - t.ReadAt
	}
	return info
}
