package request

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A try may lag hedgeFactor times the 75th percentile of recent waits. A higher
	// quantile would need more requests than a worker makes, and a fat tail would spoil it.
	hedgeFactor = 3
	// A try keeps pace if it moves a third of its share: fair TCP flows differ by about that much.
	paceShare = 1.0 / 3
	// throughputMemory is how long a throughput is remembered, in the time of all tries together.
	// So one try that crawls is overdue before its rate has become usual, and many that slow down together are not.
	throughputMemory = time.Second
	// A link that has lately carried burstAbove times its rate is in a burst.
	burstAbove = 1.3
	// A hedge takes a token, or two if it copies a large body. The bucket fills with time, so that
	// a try that is stuck always gets its hedge, and with answers, so that a caller of thousands has enough.
	mostTokens, tokensPerSecond, tokensPerAnswer = 3, 0.5, 0.1
)

// A Kind of request has its own counter, and its own measure of what is slow.
type Kind struct {
	client       *Client
	window       *window
	counter      *atomic.Int64
	hedgeTokens  float64
	leastSilence time.Duration // before a try is cut off

	running atomic.Int64 // tries

	mu         sync.Mutex
	waits      []time.Duration // the last 24 that it has learned
	UsualWait  time.Duration   // a guess, until there are any
	throughput float64         // of all tries together, in bytes a second
	carried    float64         // the same, even where that is more than the link's rate
	spent      float64         // tokens
	refilled   time.Time
}

func (k *Kind) isWrite() bool { return k.counter == &k.client.Writes }

// learn takes in the longest silence of a try that came to a good end.
func (k *Kind) learn(wait time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waits = append(k.waits[max(len(k.waits)-23, 0):], wait)
	k.UsualWait = slices.Sorted(slices.Values(k.waits))[(3*len(k.waits)-1)/4]
	k.spent -= tokensPerAnswer
}

// threshold is the lag at which a try with a body of this size is overdue. It includes half the time that a copy
// would take at its share of the link, so a part is left alone for as long as others keep the link busy.
// But one that has room for a copy gets it at once.
func (k *Kind) threshold(size int64) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	copying := float64(size*k.running.Load()) / k.client.Budget.Load().usableRate()
	if k.isWrite() && k.hasRoom() {
		copying = 0
	}
	return max(hedgeFactor*k.UsualWait, leastHedgeDelay) + Seconds(copying/2)
}

// hasRoom reports whether one more try would take nothing from the others: the link is in a burst, or faster than all their connections. It needs k.mu.
func (k *Kind) hasRoom() bool {
	rate := k.client.Budget.Load().rate
	return rate > 0 && (k.carried > burstAbove*rate || float64(k.running.Load()+1)*ConnectionRate <= rate)
}

// EnterLane returns once a part of a sealed upload may be sent: when it has one of the budget's Lanes, or the link has room for more.
func (c *Client) EnterLane(ctx context.Context, b *Budget) (leave func(), _ error) {
	for k := c.Uploading; ctx.Err() == nil; {
		waiting, stop := context.WithTimeout(ctx, ReviewInterval)
		err := b.Lanes.Take(waiting, false)
		if stop(); err == nil {
			return b.Lanes.Give, nil
		}
		k.mu.Lock()
		hasRoom := k.hasRoom()
		k.mu.Unlock()
		if hasRoom {
			return func() {}, nil
		}
	}
	return nil, context.Cause(ctx)
}

// timeout is the silence at which a try is cut off. It doubles with each of the call's
// tries that was cut off, or a store that had become slower than that would never be heard.
func (k *Kind) timeout(cuts int) time.Duration {
	return Seconds(min(math.Ldexp(max(3*k.threshold(0), k.leastSilence).Seconds(), cuts), LongestSilence.Seconds()))
}

// progress takes in that a try has moved n bytes in some time, and returns the time that it may take for them.
func (k *Kind) progress(n int64, took time.Duration) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	all, memory, link := float64(n*max(k.running.Load(), 1)), throughputMemory.Seconds(), k.client.Budget.Load()
	k.throughput = min(cmp.Or(k.throughput, link.rate)*math.Exp(-took.Seconds()/memory)+all/memory, link.usableRate())
	k.carried = k.carried*math.Exp(-took.Seconds()/memory) + all/memory
	return Seconds(all / (paceShare * k.throughput))
}

// takeTokens reports whether a hedge may be sent.
func (k *Kind) takeTokens() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spent, k.refilled = max(k.spent-tokensPerSecond*time.Since(k.refilled).Seconds(), 0), time.Now()
	if k.spent+k.hedgeTokens > mostTokens {
		return false
	}
	k.spent += k.hedgeTokens
	return true
}

// returnTokens is for a hedge that was refused or never sent, and took nothing of the link. The window paces
// those. If they cost tokens too, none would be left when the store takes requests again.
func (k *Kind) returnTokens() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spent -= k.hedgeTokens
}

// Seconds returns s as a Duration.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
