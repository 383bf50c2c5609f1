package request

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// spareRoom cuts a window to about what is in use at a refusal, and what has been freed since the last poll.
const spareRoom = 1.25

// reopenedSize lets the requests that a short refusal has held up go together, and costs little if they are refused again.
// A sender that is refused every second needs more than the limit gives, and would gain nothing.
const reopenedSize, reopenInterval = 24, 10 * time.Second

// A window limits the requests that await the store's answer, as TCP's congestion window limits
// packets. A refusal takes one off its size and an answer adds a half, so it shrinks only while over
// a third is refused, and a store that refuses at random does not close it. When it has closed, it
// lets one probe through at a time. A prefix's limit begins anew each second, so an answer that ends a first spell of refusals undoes them.
type window struct {
	turn PrioritySemaphore // held by the request that is next
	held atomic.Int64      // by requests that await an answer

	mu       sync.Mutex
	size     float64
	refused  time.Time
	before   float64 // the greatest size that a refusal has cut since it was reopened
	reopened time.Time
}

func (w *window) open(size float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size = size
}

// enter waits for room in the window, and for a connection. The caller passes its result to leave, which frees both.
func (w *window) enter(ctx context.Context, connections PrioritySemaphore, isUrgent bool) (leave func(error), err error) {
	if err := w.turn.Take(ctx, isUrgent); err != nil {
		return nil, err
	}
	defer w.turn.Give()
	for !w.hasRoom() && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	if err := connections.Take(ctx, isUrgent); err != nil {
		return nil, err
	}
	w.held.Add(1)
	sent := time.Now()
	release := sync.OnceFunc(func() { w.held.Add(-1) })
	expiry := time.AfterFunc(probeInterval, release) // a long transfer must not keep others out
	return func(err error) {
		expiry.Stop()
		w.resize(sent, err)
		release()
		connections.Give()
	}, nil
}

func (w *window) hasRoom() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := float64(w.held.Load())
	return held < w.size || held == 0 && time.Since(w.refused) >= probeInterval
}

func (w *window) resize(sent time.Time, result error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(result, ErrThrottled) {
		w.before = max(w.before, w.size)
		w.size, w.refused = min(w.size, spareRoom*float64(w.held.Load()))-1, time.Now()
	} else if isAnswer(result) {
		w.size = max(w.size, 1) + 0.5
		if w.before > 0 && sent.After(w.refused) && time.Since(w.reopened) > reopenInterval {
			w.size, w.before, w.reopened = max(w.size, min(w.before, reopenedSize)), 0, time.Now()
		}
	}
}
