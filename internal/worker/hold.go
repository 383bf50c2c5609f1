package worker

import (
	"sync"
	"time"
)

// A coordinator shakes hands with a thousand workers in longestHold. shortestHold leaves a worker of a small job the time to come through a relay.
const shortestHold, holdPerRank, longestHold = redialAfter / 2, 2 * time.Millisecond, 2 * time.Second

// relayHold keeps a worker from the relays while a new connection awaits its answer, so that a coordinator has one handshake for each worker.
// Each way gets one hold in a search, which ends if its connection fails: what accepts there may be no coordinator of the job.
type relayHold struct {
	mu    sync.Mutex
	until map[way]time.Time
}

// begin takes no ranks from a new worker, which does not know how many there are.
func (h *relayHold) begin(w way, ranks int) {
	length := longestHold
	if ranks > 0 {
		length = min(max(time.Duration(ranks)*holdPerRank, shortestHold), longestHold)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.until == nil {
		h.until = map[way]time.Time{}
	}
	if _, had := h.until[w]; !had {
		h.until[w] = time.Now().Add(length)
	}
}

// end reports whether the way still had its hold to lose.
func (h *relayHold) end(w way) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.until[w].IsZero() {
		return false
	}
	h.until[w] = time.Time{}
	return true
}

func (h *relayHold) lasts() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, until := range h.until {
		if time.Now().Before(until) {
			return true
		}
	}
	return false
}
