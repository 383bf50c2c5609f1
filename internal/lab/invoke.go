//go:build linux

package lab

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lockstep/internal/lab/function"
	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
)

// The model of Lambda. docs/lab.md has the sources.
const (
	// coldStartSigma spreads Config.ColdStart as cold functions were: a median of 2.4 s, and 98% within 3.4.
	coldStartSigma = 0.17

	// maxEventAge is how long an invocation stays queued, as deploy/lambda/template.yaml sets it.
	maxEventAge = time.Minute
	// keepWarm is how long a sandbox with no invocation is kept.
	keepWarm = 5 * time.Minute
)

// coldStart draws how long a new sandbox takes to get its invocation.
func (c *Config) coldStart(draws *rand.Rand) time.Duration {
	from, to := limits.FastestStart, limits.UsualStart
	switch {
	case c.ColdStart > 0:
		return time.Duration(float64(c.ColdStart) * math.Exp(coldStartSigma*draws.NormFloat64()))
	case !c.Cloud:
		return 0
	case draws.Float64() < limits.SlowShare:
		from, to = limits.UsualStart, limits.SlowestStart
	}
	return time.Duration((from + draws.Float64()*(to-from)) * float64(time.Second))
}

// startDraws gives each rank's nth cold start draws of its own, so that they do not depend on the order of the ranks' invocations.
type startDraws struct {
	mu    sync.Mutex
	count map[wire.Rank]uint32
}

// next returns the draws for a rank's next cold start. Without a seed they differ from job to job.
func (s *startDraws) next(seed uint64, rank wire.Rank) *rand.Rand {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == nil {
		s.count = map[wire.Rank]uint32{}
	}
	s.count[rank]++
	return rand.New(rand.NewPCG(cmp.Or(seed, rand.Uint64()), uint64(rank)<<32|uint64(s.count[rank])))
}

// Invoke implements function.Platform. Over the quota, the model of AWS queues
// the invocation where the plain lab refuses it.
func (sv *supervisor) Invoke(call function.Invocation) error {
	if !tryAcquire(sv.accepted) {
		return function.ErrThrottled
	}
	placed := tryAcquire(sv.quota)
	if !placed && !sv.config.Cloud {
		<-sv.accepted
		return function.ErrThrottled
	}
	go func() {
		defer func() { <-sv.accepted }()
		if !placed {
			select {
			case sv.quota <- struct{}{}:
			case <-time.After(maxEventAge):
				return
			}
		}
		defer func() { <-sv.quota }()
		logError("starting a worker", sv.run(call))
	}()
	return nil
}

// AtQuota implements function.Platform.
func (sv *supervisor) AtQuota() bool { return len(sv.quota) == cap(sv.quota) }

// Capacity implements function.Platform.
func (sv *supervisor) Capacity() int { return min(sv.config.Workers, cap(sv.quota)) }

// Quota implements function.Platform.
func (sv *supervisor) Quota() int { return sv.config.Concurrency }

// Memory implements function.Platform.
func (sv *supervisor) Memory() int64 { return sv.config.Memory }

func tryAcquire(tokens chan<- struct{}) bool {
	select {
	case tokens <- struct{}{}:
		return true
	default:
		return false
	}
}

// run serves an invocation that has its place in the quota. The plain lab never
// uses a sandbox again, so that a replacement always has a new address.
func (sv *supervisor) run(call function.Invocation) (err error) {
	s, ready := sv.warm.take(), time.Now()
	if s == nil {
		ready = ready.Add(sv.config.coldStart(sv.starts.next(sv.config.Faults.Seed, call.Rank)))
		s, err = sv.newSandbox(call)
		if err != nil {
			return err
		}
	}
	time.Sleep(time.Until(ready))
	if sv.deliver(s, call) && sv.config.Cloud {
		sv.warm.put(s)
	} else {
		s.destroy()
	}
	return nil
}

// warmPool holds the frozen sandboxes whose handlers have returned.
type warmPool struct {
	mu        sync.Mutex
	sandboxes []*sandbox
}

func (w *warmPool) put(s *sandbox) {
	s.freezeIdle()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sandboxes = append(w.sandboxes, s)
	s.expiry = time.AfterFunc(keepWarm, func() {
		if w.remove(s) {
			s.destroy()
		}
	})
}

func (w *warmPool) remove(s *sandbox) (found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.sandboxes, s)
	if i >= 0 {
		w.sandboxes = slices.Delete(w.sandboxes, i, i+1)
	}
	return i >= 0
}

// take returns the sandbox that was used last, or nil.
func (w *warmPool) take() *sandbox {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.sandboxes) > 0 {
		last := len(w.sandboxes) - 1
		s := w.sandboxes[last]
		w.sandboxes = w.sandboxes[:last]
		s.expiry.Stop()
		if s.Alive() {
			return s
		}
	}
	return nil
}
