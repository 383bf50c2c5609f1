package exchange

import (
	"time"

	"lockstep/internal/proto/wire"
)

// All of the exchange's timers. None of them matters to correctness.
const (
	// TickEvery is how often a driver should call Tick.
	TickEvery = 100 * time.Millisecond

	// Bytes in flight stop counting against a sender's window, or a receiver's,
	// once they have taken this long and also timeoutRTTs round-trip times.
	minEchoTimeout, minGrantTimeout = 200 * time.Millisecond, time.Second
	timeoutRTTs                     = 3

	// stallTimeout is how long a receiver gets no batch before it probes its
	// senders, and how long a blocked sender waits before it asks for Grants.
	stallTimeout = 500 * time.Millisecond
	// probeGap, times the ranks, is the least time between two probes of one
	// sender. Everybody waits for the slowest rank, and probing it more often
	// would take all of its network. Each stream that an operation waits for also
	// adds this much to stallTimeout: when many are silent, their senders are only late.
	probeGap = 5 * time.Millisecond
	// probesPerTick is about the streams that one corner of a large grid carries to a rank.
	probesPerTick = 32
	// queriesPerGap bounds a whole job's questions about calls, however many ranks wait. Otherwise a job that
	// is slow for want of cores would spend more of them on asking why.
	queriesPerGap = 8

	// farPatience is long since the store's route reports its losses, and a question may cost requests.
	farPatience = 2 * time.Second

	// disagreementGrace is how long a stream that can never come is left to the coordinator. Most
	// often the ranks have called different collectives, which it can name and a redo cannot cure.
	disagreementGrace = 5 * time.Second

	// gridCorkTicks is how long a corked batch may wait on the grid, where every push
	// costs a write for each column. The link loses no more than a burst by waiting.
	gridCorkTicks = 10
)

// queryGap is how long a rank waits for another's reply or Echo before it asks about it, and then between two questions.
func (c *Config) queryGap() time.Duration { return stallTimeout + probeGap*time.Duration(c.Ranks) }

// patience returns how much longer a rank is waited for, before any question, because it is far.
func (e *endpoint) patience(r wire.Rank) time.Duration {
	if e.far[r] {
		return farPatience + e.FarRoundTrip
	}
	return 0
}

// rttEstimate is the round-trip time of the slower frames: it rises fast and
// falls slowly.
type rttEstimate time.Duration

func (r *rttEstimate) sample(took time.Duration) {
	gap := rttEstimate(took) - *r
	if gap > 0 {
		*r += gap / 2
	} else {
		*r += gap / 8
	}
}

func (r rttEstimate) timeout(least time.Duration) time.Duration {
	return max(least, timeoutRTTs*time.Duration(r))
}
