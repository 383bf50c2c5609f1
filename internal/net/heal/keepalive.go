package heal

import "time"

const (
	// probeRate is the keep-alives a second that a worker starts with, over all its links.
	probeRate   = 16
	minInterval = time.Second
	// PingInterval is for a gateway that drops mappings even at minInterval, the least that the kernel takes.
	PingInterval = minInterval / 3
	// waveShare: one dead link may be a dead peer or a bad path, but if one in this
	// many dies within an interval, the gateway is dropping them.
	waveShare = 8
	// reviewDelay is how long after a wave the connection to the rendezvous has to
	// show whether it broke too.
	reviewDelay = 4 * time.Second
)

// KeepAlive chooses how long a link may be idle before the kernel probes it.
//
// Nobody knows after how long a gateway drops an idle mapping, and probing a
// million link ends every second would take whole cores. So a worker starts with
// the interval that its number of links can afford, and shortens it after each
// wave of silent deaths. It does not if its connection to the rendezvous broke
// too: that one is never idle, so the gateway must have been flushed.
type KeepAlive struct {
	links    int
	interval time.Duration
	pings    bool

	waveBegan   time.Duration
	deaths      int // since then
	reviewAt    time.Duration
	ignoreUntil time.Duration // waves reviewed before this have another explanation
}

// NewKeepAlive returns the policy for a worker with that many links.
func NewKeepAlive(links int) *KeepAlive {
	return &KeepAlive{links: links, interval: Affordable(links), reviewAt: Never}
}

// Affordable returns the interval that so many links start with.
func Affordable(links int) time.Duration {
	return max(minInterval, time.Duration(links)*time.Second/probeRate)
}

// Interval returns the current interval.
func (k *KeepAlive) Interval() time.Duration { return k.interval }

// Pings reports whether the kernel's probes have proved too few, so that the worker must ping its idle links itself.
// It does not wait for the review of a wave, or the links that replace the dead ones would die too.
func (k *KeepAlive) Pings() bool { return k.pings || k.interval == minInterval && k.reviewAt != Never }

// LinkDied records a link that ended in silence.
func (k *KeepAlive) LinkDied(now time.Duration) {
	if now > k.waveBegan+k.interval {
		k.waveBegan, k.deaths = now, 0
	}
	k.deaths++
	if k.deaths == k.links/waveShare+1 {
		k.reviewAt = min(k.reviewAt, now+reviewDelay)
	}
}

// RendezvousLost records that the connection to the rendezvous broke.
func (k *KeepAlive) RendezvousLost(now time.Duration) { k.ignoreUntil = now + steadyTime/2 }

// ReviewAt returns when Review is due, or Never.
func (k *KeepAlive) ReviewAt() time.Duration { return k.reviewAt }

// Review judges the last wave, and reports whether it shortened the interval.
func (k *KeepAlive) Review(now time.Duration) (shortened bool) {
	k.reviewAt = Never
	if now < k.ignoreUntil {
		return false
	}
	if k.interval == minInterval {
		k.pings = true
		return false
	}
	// Links that were dropped under the old interval are still to be found dead.
	k.ignoreUntil = now + k.interval/2
	k.interval = max(minInterval, k.interval/4)
	return true
}
