// Package watchdog ends work that has stopped making progress, also if it is stuck
// in a call that takes no context: a program's own code, or a read from a hung mount.
package watchdog

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// grace is how long work gets to notice that its context has ended.
	grace = time.Second
	// Work that polls for something which never comes would be fed for ever. So it
	// gets mostTimeouts times its timeout in all, or leastLimit if that is more.
	mostTimeouts, leastLimit = 10, time.Hour
)

// ErrStalled is the error of work that Run has given up.
var ErrStalled = errors.New("got nowhere")

// ErrExited is the error of work that has neither returned nor panicked.
var ErrExited = errors.New("the program ended its goroutine with runtime.Goexit, as t.Fatal does, instead of returning")

// A signal is the key of a channel in a context.
type signal int

const feeding, renewing signal = 0, 1

func (s signal) send(ctx context.Context) {
	if c, ok := ctx.Value(s).(chan struct{}); ok {
		select {
		case c <- struct{}{}:
		default:
		}
	}
}

// Feed says that the work which ctx belongs to has made progress. A store does so for each request that succeeds.
func Feed(ctx context.Context) { feeding.send(ctx) }

type obstacleKey struct{}

// Explain says what holds the work up. If it is not fed again, its error has that.
func Explain(ctx context.Context, obstacle error) {
	if last, ok := ctx.Value(obstacleKey{}).(*atomic.Pointer[error]); ok {
		last.Store(&obstacle)
	}
}

// Renew says that a part of the work is done for good. So it is not polling, and its limit begins again.
func Renew(ctx context.Context) { renewing.send(ctx) }

// Run is Await, and ends the context of work that is not fed for so long. The error then begins with what.
func Run[T any](ctx context.Context, what string, timeout time.Duration, work func(context.Context) (T, error)) (T, error) {
	fed, renewed := make(chan struct{}, 1), make(chan struct{}, 1)
	var obstacle atomic.Pointer[error]
	ctx = context.WithValue(ctx, obstacleKey{}, &obstacle)
	ctx, cancel := context.WithCancelCause(context.WithValue(context.WithValue(ctx, feeding, fed), renewing, renewed))
	defer cancel(nil)
	stalled := func(d time.Duration) {
		known := ""
		if err := obstacle.Load(); err != nil {
			known = fmt.Sprintf(" (%v)", *err)
		}
		cancel(fmt.Errorf("%s %w for %v: check what it waits for%s, or raise --round-timeout, and run the same command again", what, ErrStalled, d, known))
	}
	go func() {
		limit := max(mostTimeouts*timeout, timeout, leastLimit) // The product may overflow.
		for end := time.After(limit); ctx.Err() == nil; {
			select {
			case <-fed:
				obstacle.Store(nil)
			case <-renewed:
				end = time.After(limit)
			case <-ctx.Done():
			case <-time.After(timeout):
				stalled(timeout)
			case <-end:
				stalled(limit)
			}
		}
	}()
	return Await(ctx, work)
}

// Await returns the result of work. If ctx ends, the error is its cause, unless the
// work succeeds after all. Work that has not returned soon after that is left behind.
func Await[T any](ctx context.Context, work func(context.Context) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		r := result{err: ErrExited}
		defer func() {
			if p := recover(); p != nil {
				panic(p) // That ends the process, which must not act on ErrExited meanwhile.
			}
			done <- r
		}()
		r.value, r.err = work(ctx)
	}()
	var r result
	select {
	case r = <-done:
	case <-ctx.Done():
		select {
		case r = <-done:
		case <-time.After(grace):
			r.err = ctx.Err()
		}
	}
	if r.err != nil && ctx.Err() != nil {
		r.err = context.Cause(ctx)
	}
	return r.value, r.err
}

// Wait is Await for work that has no result.
func Wait(ctx context.Context, work func()) {
	_, _ = Await(ctx, func(context.Context) (any, error) {
		work()
		return nil, nil
	})
}

// CallStep is Call for a step or a part of one, whose panic is an error too.
func CallStep(step func() error) error {
	return Call(func() (err error) {
		Guard(step, func(result error) { err = result })
		return err
	})
}

// Guard is CallStep without another goroutine. It calls ended however the step ends, even if the caller's goroutine ends with it.
func Guard(step func() error, ended func(error)) {
	err := ErrExited
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the step panicked: %v\n%s", p, debug.Stack())
		}
		ended(err)
	}()
	err = step()
}

// Call calls a program's own code, and returns ErrExited if that ends its goroutine. The caller's would end unseen.
func Call(work func() error) error {
	_, err := Await(context.Background(), func(context.Context) (any, error) { return nil, work() })
	return err
}
