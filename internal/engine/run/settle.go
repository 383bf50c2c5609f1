package run

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// lastWords is how long a rank that was late may take to save its flags. That spares all others reading their keys again.
const lastWords = 300 * time.Millisecond

// settle decides the rank's buckets if they have heard all keys that there will be, and otherwise saves their flags.
func (s *ownWork) settle(ctx context.Context) error {
	undecided, at := s.undecided(), s.find(plan.Deciding)
	if at >= 0 {
		undecided = undecided.Union(s.Work[at].Buckets)
	}
	if !s.buckets.Used || len(s.buckets.Layout.Given(s.rank, undecided)) == 0 {
		return nil
	}
	flags := &flagSaver{ctx: ctx, save: func(ctx context.Context) ([]byte, error) { return s.buckets.SaveFlags(ctx, undecided) }}
	defer flags.stop()
	unheard, err := s.hear(ctx, flags)
	if err != nil {
		return err
	}
	ctx, s.endAll = context.WithCancelCause(ctx)
	defer s.endAll(nil)
	s.output.Store(nil)
	defer s.watch(ctx)()
	if s.result.Left == plan.Late && !s.ThroughStore {
		end := s.endAll // A stopped timer lingers, and must not keep the tables.
		defer time.AfterFunc(lastWords, func() { end(leaving(plan.Late)) }).Stop()
	}
	if at >= 0 && unheard == nil && s.didAllFor(at) {
		flags.stop()
		return s.unlessLeft(ctx, s.decide(ctx, at))
	}
	if s.buckets.Set.Placed {
		return nil
	}
	flags.begin(unheard)
	where, err := flags.wait(ctx)
	if err == nil {
		s.result.Flags = []plan.Flags{{Set: s.buckets.ID, Where: where, Unheard: unheard.Coarsened(plan.MostUnheard)}}
	}
	return s.unlessLeft(ctx, err)
}

// undecided returns the buckets of the step's own set whose match flags are needed.
func (s *rankRound) undecided() plan.Ranges {
	if len(s.Undecided) == 0 {
		return nil
	}
	return s.Undecided[flow.Own]
}

// hear waits until the rank's buckets have heard all keys of the round, or no more will come. It returns the askers of those that they lack.
func (s *ownWork) hear(ctx context.Context, flags *flagSaver) (unheard plan.Ranges, _ error) {
	if s.lookup == nil {
		return nil, nil
	}
	// It rests only if it must wait. Until then it counts as unfinished, and can learn that it is late.
	for unheard = s.lookup.Unheard(); unheard != nil && !s.ThroughStore; {
		select {
		case <-s.lookup.Heard():
		case <-s.round.Rest():
		case <-ctx.Done():
		case <-time.After(checkInterval):
			if unheard = s.lookup.Unheard(); unheard != nil && s.doubts(unheard) {
				flags.begin(unheard)
			}
			continue
		}
		break
	}
	return s.lookup.Unheard(), ctx.Err()
}

// doubts reports whether all of some ranks are late, or have been missing. They are then likely to leave their rows.
func (s *rankRound) doubts(ranks plan.Ranges) bool {
	copies := s.asker.Copies()
	for rank := range ranks.All {
		if !s.asker.Late(rank) && !slices.ContainsFunc(copies, func(c ask.Copy) bool { return c.Rank == rank && c.Why == ask.Missing }) {
			return false
		}
	}
	return true
}

// A flagSaver lets a rank save its flags while it waits for the others. Otherwise all would
// begin when the last has finished, and the round would wait for the slowest of those writes.
type flagSaver struct {
	ctx  context.Context
	save func(context.Context) ([]byte, error)

	// The rest is of the last saving that was begun.
	unheard plan.Ranges
	cancel  context.CancelFunc
	running sync.WaitGroup
	where   []byte
	err     error
}

// begin saves the flags, which have the keys of all but some askers, unless it has begun to since it heard the last of the others.
func (f *flagSaver) begin(unheard plan.Ranges) {
	if f.cancel != nil && slices.Equal(unheard, f.unheard) {
		return
	}
	f.stop()
	ctx, cancel := context.WithCancel(f.ctx)
	f.unheard, f.cancel = unheard, cancel
	f.running.Go(func() { f.where, f.err = f.save(ctx) })
}

func (f *flagSaver) wait(ctx context.Context) (where []byte, _ error) {
	defer context.AfterFunc(ctx, f.cancel)()
	f.running.Wait()
	return f.where, f.err
}

func (f *flagSaver) stop() {
	if f.cancel != nil {
		f.cancel()
	}
	f.running.Wait()
}

// didAllFor reports whether the rank has done all that its buckets need before some work.
func (s *ownWork) didAllFor(at int) bool {
	for i := range s.Work[:at] {
		w := &s.Work[i]
		if passing := w.Action == plan.Filling && w.Set != s.buckets.ID; !passing && !s.result.Done[i].OK && len(s.given(w)) > 0 {
			return false
		}
	}
	return true
}
