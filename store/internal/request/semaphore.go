package request

import "context"

// PrioritySemaphore is a counting semaphore that serves waiters in order, the urgent ones first.
type PrioritySemaphore struct {
	held   chan struct{}
	urgent chan struct{} // passes a slot on while it stays held
}

func newPrioritySemaphore(n int) PrioritySemaphore {
	return PrioritySemaphore{make(chan struct{}, max(n, 1)), make(chan struct{})}
}

func (s PrioritySemaphore) Size() int { return cap(s.held) }

func (s PrioritySemaphore) Take(ctx context.Context, isUrgent bool) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var passed chan struct{}
	if isUrgent {
		passed = s.urgent
	}
	select {
	case s.held <- struct{}{}:
		return nil
	case <-passed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s PrioritySemaphore) Give() {
	select {
	case s.urgent <- struct{}{}:
	default:
		<-s.held
	}
}
