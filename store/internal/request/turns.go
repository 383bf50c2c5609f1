package request

import (
	"context"
	"time"
)

// turns keeps a process's large writes an interval apart, in the order in which they come. See journal/paced-writes.md.
type turns struct {
	interval time.Duration
	first    PrioritySemaphore // held by the write that is next, and guards the time from which that may begin
	next     time.Time
}

// await returns when a write may begin. One that gives up before that has delayed no other.
func (t *turns) await(ctx context.Context, isUrgent bool) error {
	if t.interval == 0 {
		return nil
	}
	if err := t.first.Take(ctx, isUrgent); err != nil {
		return err
	}
	defer t.first.Give()
	if err := Sleep(ctx, time.Until(t.next)); err != nil {
		return err
	}
	t.next = time.Now().Add(t.interval)
	return nil
}
