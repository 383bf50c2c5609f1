// Package abandon lets a step of Lockstep's own give up its sends, as the join's lookup does.
//
// A round in which a rank does so is excused from a part of the check that what was sent is what was
// received. The step must then make that check itself, which is why no other program can reach this package.
package abandon

import (
	"context"
	"errors"
	"time"
)

var errAbandoned = errors.New("the rank has abandoned its sends")

// Sends is a send function for an all-to-all that sends nothing, even if an earlier worker of
// this rank sent something. Each receiver keeps what it has had from that worker, which is the
// beginning of its batches or all of them, and must be able to tell which.
//
// The round is redone if a receiver's result lacks a rank's sends, and a later worker of that rank finishes
// without abandoning any. Through the store it may also be redone if the earlier worker had sent anything.
func Sends[Sender any](context.Context, Sender) error { return errAbandoned }

// Did reports whether a send function that returned err was [Sends].
func Did(err error) bool {
	return err == errAbandoned //nolint:errorlint // errors.Is would ask err, which a program may have made.
}

// A Step is one run of a program's step, as its worker sees it.
type Step struct {
	// Lost is what the function of that name returns.
	Lost time.Duration
	// Calls counts the collectives that the step has called so far.
	Calls func() int

	vouched int
}

type stepKey struct{}

// In returns the context in which to run the step.
func (s *Step) In(ctx context.Context) context.Context { return context.WithValue(ctx, stepKey{}, s) }

// MayAbandon reports whether all of the step's collectives are vouched for. They are not
// if a program has wrapped the join's step in one that has collectives of its own.
func (s *Step) MayAbandon() bool { return s.vouched == s.Calls() }

func stepOf(ctx context.Context) *Step {
	if s, ok := ctx.Value(stepKey{}).(*Step); ok {
		return s
	}
	return &Step{Calls: func() int { return 0 }}
}

// Vouch says that the caller itself checks the collectives that it calls until end.
func Vouch(ctx context.Context) (end func()) {
	s := stepOf(ctx)
	before := s.Calls()
	return func() { s.vouched = s.Calls() - before }
}

// Lost returns how long the round had run when the step's rank last lost a worker in it, or zero.
// If that is long, the step may do better to abandon its work than to redo it.
// In a replay it is zero, unless the worker that finished had abandoned its work too.
func Lost(ctx context.Context) time.Duration { return stepOf(ctx).Lost }
