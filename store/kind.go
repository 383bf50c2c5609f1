package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A try is overdue when its lag is hedgeFactor times the 75th percentile of the worst lags
	// of recent tries that succeeded. A higher quantile would need more requests than a worker
	// makes, and would be spoilt by a fat tail.
	hedgeFactor = 3
	// A try is cut off when it has been silent for timeoutFactor times as long.
	timeoutFactor = 8
	// A try keeps pace if it moves bytes at this share of the usual rate. Fair
	// TCP flows on one link differ by a factor of two or three.
	paceShare = 0.25
	// firstPace is the pace, in bytes a second, until a rate has been measured.
	firstPace = 256 << 10
	// A transfer shorter than this measures socket buffers, not a rate.
	leastMeasuredBytes = 2 << 20

	// Hedges that do not help are rationed: a kind may have leastHedgeAllowance counted against
	// it, or one for every connectionsPerHedge connections if that is more. Every callsPerHedge
	// calls take one off the count.
	leastHedgeAllowance = 3
	connectionsPerHedge = 8
	callsPerHedge       = 20
)

// A kind of request has its own counter, and its own statistics of what is slow.
type kind struct {
	client       *Client
	counter      *atomic.Int64
	firstDelay   time.Duration // before a hedge, until a request has been answered
	leastSilence time.Duration // always allowed

	running atomic.Int64 // tries

	mu        sync.Mutex
	lags      samples // the worst of each good try, in nanoseconds
	rates     samples // of one try, in bytes a second
	totals    samples // each rate, times the tries that were running
	debt      float64 // hedges
	throttled time.Time
}

// writingOf returns the kind of a request that sends body.
func (c *Client) writingOf(body [][]byte) *kind {
	if totalSize(body) > chunkSize {
		return c.uploading
	}
	return c.writing
}

// learn takes in a try that was answered. Its rate is zero if it has none.
func (k *kind) learn(lag time.Duration, rate float64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lags.add(float64(lag))
	if rate > 0 {
		k.rates.add(rate)
		k.totals.add(rate * float64(k.running.Load()))
	}
	k.debt = max(k.debt-1.0/callsPerHedge, 0)
}

// hedgeDelay is the lag at which a try is overdue.
func (k *kind) hedgeDelay() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.lags.count == 0 {
		return k.firstDelay
	}
	return max(hedgeFactor*time.Duration(k.lags.upperQuartile), leastHedgeDelay)
}

// timeout is the silence at which a try is cut off. It doubles with each of the call's tries
// that was cut off.
func (k *kind) timeout(cuts int) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return min(max(timeoutFactor*time.Duration(k.lags.upperQuartile), k.leastSilence)<<cuts, longestSilence)
}

// pace is the least rate at which a try does not fall behind. It drops when more
// tries share the link than did when the rates were measured.
func (k *kind) pace() float64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rates.count == 0 {
		return firstPace
	}
	return paceShare * min(k.rates.median, k.totals.median/float64(max(k.running.Load(), 1)))
}

// takeHedge reports whether the ration has room for a hedge, and counts it if so.
func (k *kind) takeHedge() bool {
	allowance := max(leastHedgeAllowance, k.client.budget.Load().connections.size()/connectionsPerHedge)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.debt+1 > float64(allowance) {
		return false
	}
	k.debt++
	return true
}

// refundHedge takes a hedge that helped off the ration.
func (k *kind) refundHedge() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.debt = max(k.debt-1, 0)
}

func (k *kind) noteThrottled() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.throttled = time.Now()
}

// isThrottled reports whether the store has lately asked for fewer requests.
func (k *kind) isThrottled() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.throttled) < throttleMemory
}

// samples are the latest measurements of one quantity.
type samples struct {
	latest                [24]float64
	count                 int
	median, upperQuartile float64
}

func (s *samples) add(value float64) {
	s.latest[s.count%len(s.latest)] = value
	s.count++
	all := s.latest
	sorted := all[:min(s.count, len(all))]
	slices.Sort(sorted)
	quantile := func(q float64) float64 { return sorted[int(math.Ceil(q*float64(len(sorted))))-1] }
	s.median, s.upperQuartile = quantile(0.5), quantile(0.75)
}
