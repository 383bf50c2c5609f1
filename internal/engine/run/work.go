package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/memory"
	"lockstep/internal/engine/op/lookup"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/plan"
)

// An ownWork is a rank's own work in a round: first its rows and its buckets side by side, and then what is to become of its match flags.
// No rank depends on another's own work, so a rank may leave its own at any time. It goes on serving.
type ownWork struct {
	*rankRound
	// endAll ends the work that is under way, and endRows that on its rows. The cause is a leaving, or a failure.
	endAll, endRows context.CancelCauseFunc
	output          atomic.Pointer[output] // the last that was begun
	// complete says that the rank's buckets have all their rows, and the flags of earlier rounds.
	complete bool
	// denied is the set of the lookup at which it has left its rows.
	denied plan.SetID
}

// leaving is a plan.Reason as an error.
type leaving plan.Reason

func (l leaving) Error() string { return "the rank has left its work: " + string(l) }

// refusals are the ways in which other ranks fail to give a rank what its work needs.
var refusals = []error{bucket.ErrOverflow, shuffle.ErrRefused, lookup.ErrRefused, lookup.ErrSwamped, lookup.ErrUnserved}

// unlessLeft returns the error of some work under ctx, or nil if the rank has left that, or should for this error.
// One look decides both that the error is dropped and that the result says why, since the rank may be found late at any moment.
func (s *ownWork) unlessLeft(ctx context.Context, err error) error {
	left, _ := errors.AsType[leaving](context.Cause(ctx))
	why := plan.Reason(left)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, memory.ErrTooLarge):
		why = plan.NoRoom
	case slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }):
		why = plan.Unanswered
	case why == "":
		s.endAll(err)
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.Left, s.result.Refused = cmp.Or(s.result.Left, why), s.result.Refused || errors.Is(err, lookup.ErrRefused)
	if in, ok := errors.AsType[*lookup.Error](err); ok {
		s.denied = in.Set
	}
	return nil
}

func (s *rankRound) work(ctx context.Context) error {
	if s.ThroughStore { // The fill is then a collective, which must not outlast the step.
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer func() {
			cancel()
			_ = s.buckets.Filled(context.WithoutCancel(ctx))
		}()
	}
	all, endAll := context.WithCancelCause(ctx)
	defer endAll(nil)
	rows, endRows := context.WithCancelCause(all)
	defer endRows(nil)
	own := &ownWork{rankRound: s, endAll: endAll, endRows: endRows}
	if s.newcomer {
		endRows(leaving(plan.Replaced))
	}
	s.setUp(ctx)
	doRows := own.prepareRows(rows)
	s.fetched = s.fetcher.Start()
	if !s.ThroughStore {
		if s.round.ServeConfined(s.asker.Serve); s.round.Replaying() {
			if s.find(plan.Scanning) >= 0 { // Every asker of the next round would wait for them.
				s.startSets()
			}
			return nil
		}
		if at := s.filling(s.buckets.ID); at >= 0 {
			s.fills[at].from.Start()
		}
	}
	s.startSets()

	stop := own.watch(all)
	var running errgroup.Group
	running.Go(func() error { return own.unlessLeft(all, own.keepSets(all)) })
	tell := func() error { return own.unlessLeft(all, own.tell(all)) }
	running.Go(func() error {
		err := own.unlessLeft(rows, doRows())
		if endRows(nil); err != nil || !s.ThroughStore {
			return err
		}
		return tell() // Collectives take turns.
	})
	if !s.ThroughStore {
		running.Go(tell)
	}
	err := running.Wait()
	if cause := context.Cause(all); errors.Is(err, context.Canceled) && cause != nil {
		err = cause // Work that a failure has ended may return before the work that failed.
	}
	if stop(); err == nil && own.complete && !s.round.Replaying() {
		err = own.settle(ctx)
	}
	if at := s.filling(s.buckets.ID); at >= 0 && !s.buckets.Saves && !s.result.Done[s.find(plan.Deciding)].OK {
		s.result.Done[at] = plan.Done{} // The rows are needed again after all.
	}
	if !s.result.Overflow.Any() {
		s.result.Overflow.Set = own.denied
	}
	return err
}

// watch ends all of the rank's work once others would do it sooner, unless stop is called first.
func (s *ownWork) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped, saved, catchesUp := make(chan struct{}), s.buckets.Bytes(), s.newcomer && !s.complete
	w := watch{unfinished: s.unfinished, othersDid: s.othersDid, busy: s.busy(), cost: s.LeftoverCost, takes: s.Takes, short: s.LostLimit == 0 || s.CatchesUp, done: s.progress, bytes: func() int64 { return s.output.Load().bytes() + s.buckets.Bytes() - saved }}
	leave := s.endAll
	if s.ThroughStore { // Nobody else can keep its buckets.
		leave = s.endRows
	}
	go func() {
		defer close(stopped)
		if catchesUp { // It gets as far with its buckets as it can without holding the round up.
			select {
			case <-s.round.Rest():
				s.endAll(leaving(plan.Replaced))
			case <-ctx.Done():
			}
		} else if w.late(ctx) {
			leave(leaving(plan.Late))
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// unfinished is Round.Unfinished once the rank may be late. Through the store that is when a Scanning
// has all its answers, so that what the rank sends does not depend on time.
func (s *rankRound) unfinished() int {
	if s.ThroughStore && (s.find(plan.Scanning) < 0 || !s.chain.Exchanged() || s.round.Replaying()) {
		return 0
	}
	return s.round.Unfinished()
}

// busy returns how many ranks have work that takes time.
func (s *rankRound) busy() int {
	var ranks plan.Ranges
	for _, w := range s.Work {
		if w.Action == plan.Scanning && len(w.Makers) > 0 {
			ranks = append(ranks, w.Makers[0]...)
		}
		for _, r := range s.buckets.Layout.Ranges {
			if w.Stage != plan.NoStage && w.Buckets.Has(int(r.From)) {
				ranks = append(ranks, plan.Range{From: r.Owner, To: r.Owner + 1})
			}
		}
	}
	return plan.Ranges(nil).Union(ranks).Len()
}

// progress returns about the part of its rows that the rank is through with. In a round that only fills, those are its buckets'.
func (s *ownWork) progress() float64 {
	if o := s.output.Load(); o != nil {
		return float64(o.Taken()) / max(o.expected, 1)
	}
	if s.buckets.Used {
		return 0
	}
	return float64(s.buckets.Received()) / max(s.expected(s.buckets.Filling), 1)
}

// othersDid returns the work of the busiest rank that has finished, as a part of all that this one has. It is 0 if that is not known.
func (s *ownWork) othersDid() float64 {
	rows, rowsOut := s.round.MostDone()
	if o := s.output.Load(); o != nil {
		// Until it knows better, each row gives one.
		taken, made := float64(o.Taken()+1), float64(o.made.Load()+1)
		all := max(o.expected, taken)
		return min(float64(rows)/all, float64(rowsOut+1)/(all*made/taken))
	}
	if s.buckets.Used {
		return 0
	}
	return float64(rows) / max(s.expected(s.buckets.Filling), float64(s.buckets.Received()), 1)
}

// expected returns about how many rows a Filling brings to the rank.
func (s *rankRound) expected(w *plan.Work) (rows float64) {
	for _, buckets := range s.given(w) {
		rows += w.Expected * float64(buckets.Rows()) / float64(s.buckets.Layout.Buckets)
	}
	return rows
}
