package sim

import (
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/wire"
)

// quota is the platform's. The zero value is none.
type quota struct {
	// places returns how many workers may run now.
	places func() int
	// queues says that an invocation over the quota waits for up to a minute, as on Lambda, and is not refused.
	queues bool
}

// drawQuota gives the job any number of places at first, and from some time on at least what it needs.
func (w *world) drawQuota(needed func() int) {
	early, more, until := w.rng.IntN(w.config.Ranks+1), w.rng.IntN(w.config.Ranks), w.upTo(4*faultsEndAt)
	w.quota = quota{queues: pick(w, true, false), places: func() int {
		if w.now < until {
			return early
		}
		return needed() + more
	}}
}

func (w *world) atQuota() bool {
	if w.quota.places == nil {
		return false
	}
	running := 0
	for _, v := range w.workers {
		if !v.dead {
			running++
		}
	}
	return running >= w.quota.places()
}

// invoke returns the platform's answer to a launch.
func (w *world) invoke(ticket wire.Peer) error {
	if w.atQuota() && !w.quota.queues {
		return launch.ErrThrottled
	}
	dropAt := w.now + time.Minute
	var try func()
	try = func() {
		if !w.atQuota() {
			w.startWorker(ticket)
		} else if w.now < dropAt {
			w.after(w.upTo(time.Second), try)
		}
	}
	w.after(w.startTime(), try)
	return nil
}
