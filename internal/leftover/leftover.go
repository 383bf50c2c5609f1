// Package leftover finds the goroutines that a step has left running, so that its round does not end while one could still make a result.
//
// A goroutine inherits the profiler's labels from the one that starts it, which tells whose it is. And it can make a
// result only through the step's Round, so the collector tells whether it matters. See journal/goroutines-that-a-step-leaves.md.
package leftover

import (
	"context"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
	"weak"
)

// Grace is how long a step's goroutines get to end. One that is only on its way out needs far less, also on a busy machine.
const Grace = 10 * time.Second

// The pause between two looks doubles, since each may take a collection.
const firstPause, longestPause = time.Millisecond, time.Second

const labelKey = "lockstep-step"

var steps atomic.Int64

// A Step is one call of a program's step.
type Step struct {
	label  string
	isHeld func() bool
	ctx    context.Context
	cancel context.CancelFunc
	// before is how many goroutines had been started when it began.
	before uint64
}

// Begin marks the calling goroutine as a step's, and all that it starts. It returns the step's context. round is what the step makes its results with.
func Begin[T any](ctx context.Context, round *T) (context.Context, *Step) {
	held := weak.Make(round)
	s := &Step{label: strconv.FormatInt(steps.Add(1), 10), before: created(), isHeld: func() bool {
		runtime.GC()
		return held.Value() != nil
	}}
	s.ctx, s.cancel = context.WithCancel(pprof.WithLabels(ctx, pprof.Labels(labelKey, s.label)))
	pprof.SetGoroutineLabels(s.ctx)
	return s.ctx, s
}

// Disown takes the mark off the calling goroutine, which may outlast the step, as a handler's does.
func Disown() { pprof.SetGoroutineLabels(context.Background()) }

// An Error names a function that a step has left running.
type Error struct{ Function string }

func (e Error) Error() string {
	return fmt.Sprintf("its step has returned, but %s still runs and could use the Round, and what it made would be lost: have the step wait for its goroutines", e.Function)
}

// Await follows the step. It returns once the step's goroutines have ended or nothing holds its round, or else an Error after grace.
//
// Goroutines that are all idle may wait for the step's context, so it ends then. Not before: one that is at work might
// give up without a word. And not if the step serves, since its handler may need them until the round ends. They are then let be.
func (s *Step) Await(ctx context.Context, serves bool, grace time.Duration) error {
	if created() == s.before { // The quickest rounds start none, and a profile would double their time.
		return nil
	}
	// Only pauses count as waiting, so that a worker which was frozen does not act on its first look.
	waited, wereIdle := time.Duration(0), false
	for pause := firstPause; ; waited, pause = waited+pause, min(2*pause, longestPause) {
		left := goroutinesOf(s.label)
		areIdle := !slices.ContainsFunc(left, func(g goroutine) bool { return !g.isIdle })
		staysIdle := areIdle && wereIdle // One that has just been woken still looks idle.
		switch {
		case len(left) == 0, staysIdle && serves:
			return nil
		case waited == 0: // Most are about to end, and need no collection.
		case staysIdle && s.ctx.Err() == nil:
			s.cancel()
		case !s.isHeld():
			return nil
		case waited > grace:
			return Error{left[0].function}
		}
		wereIdle = areIdle
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}
