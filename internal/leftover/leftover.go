// Package leftover finds the goroutines that a step has left running, so that its round does not end while one could still make a result.
//
// A goroutine inherits the profiler's labels from the one that starts it, which tells whose it is. And it can make a
// result only through the step's Round, so the collector tells whether it matters. See journal/goroutines-that-a-step-leaves.md.
package leftover

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"sync/atomic"
	"time"
	"weak"
)

// Grace is how long a step's goroutines get to end. One that is only on its way out needs far less, also on a busy machine.
const Grace = 10 * time.Second

// The pause between two looks doubles, since each may take a collection.
const firstPause, longestPause = time.Millisecond, time.Second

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
	s := &Step{label: fmt.Sprintf("step-%d-of-lockstep", steps.Add(1)), before: created(), isHeld: func() bool {
		runtime.GC()
		return held.Value() != nil
	}}
	s.ctx, s.cancel = context.WithCancel(pprof.WithLabels(ctx, pprof.Labels("lockstep", s.label)))
	pprof.SetGoroutineLabels(s.ctx)
	return s.ctx, s
}

// Disown takes the mark off the calling goroutine, which may outlast the step, as a handler's does.
func Disown() { pprof.SetGoroutineLabels(context.Background()) }

// Await follows the step. It returns once none of the step's goroutines will go on by itself, or nothing holds its round.
// It fails if they are at work for all of grace. What still sleeps after grace is taken for a periodic chore.
//
// Goroutines that only wait or sleep may do so until the step's context ends, and then make a result, so it ends now. Not before:
// one that is at work might give up without a word. And not if the step serves, since its handler may need them until the round ends.
func (s *Step) Await(ctx context.Context, serves bool, grace time.Duration) error {
	if created() == s.before { // The quickest rounds start none, and a look would double their time.
		return nil
	}
	var rested time.Duration
	// Only pauses count as waiting, so that a worker which was frozen does not act on its first look.
	for waited, pause := time.Duration(0), firstPause; ; waited, pause = waited+pause, min(2*pause, longestPause) {
		left := busiest(s.label)
		if left.activity != working {
			rested = waited
		}
		switch {
		case left.activity == none:
			return nil
		case left.activity != working && !serves && s.ctx.Err() == nil:
			s.cancel()
		case left.activity == waiting: // as for a stopped ticker, or in a pool whose channel stays open
			return nil
		case waited == 0: // Most are about to end, and need no collection.
		case !s.isHeld(), rested > grace:
			return nil
		case waited > rested+grace:
			return fmt.Errorf("its step has returned, but %s still runs, and what it made with the Round would be lost: "+
				"have the step wait for its goroutines, and start in main those that are to outlast it", left.function)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// created returns how many goroutines the process has ever started.
func created() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
