package run

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// A holder does all the round's work for some buckets of the step's own set: the rank's own, or a second copy that it was dealt.
// They are filled, take their rows and keys, and are then decided or have their match flags saved.
type holder struct {
	*rankRound
	// of is the share that they are in.
	of     int
	ranges []split.BucketSpan
	// heard is which of the round's keys their flags have.
	heard plan.Heard
}

func (s *rankRound) ownBuckets() *holder {
	return &holder{rankRound: s, of: s.rank, ranges: s.buckets.Layout.Given(s.rank, plan.Below(s.buckets.Layout.Buckets))}
}

// A worker that takes over in mid-round may be lost in its turn, and others may have time for some of its buckets. So it seals them by quarters.
// While one output is uploaded the next is made, which makes mostWriting.
const mostWriting = 2

// worksInParts reports whether it does so. No rank asks for keys in such a round.
func (s *rankRound) worksInParts() bool {
	return s.newcomer && !s.round.Replaying() && s.find(plan.Loading) >= 0
}

// takeBuckets does those that the rank is dealt. They go side by side, since each mostly waits for the slowest maker.
func (s *rankRound) takeBuckets(ctx context.Context) error {
	taking, ctx := errgroup.WithContext(ctx)
	_ = s.orders.eachDeals(ctx, false, func(deals []plan.Deal) error {
		for _, deal := range deals {
			taking.Go(func() error {
				ctx, end := s.orders.until(ctx, lacks(deal.ID))
				defer end()
				err := (&holder{rankRound: s, of: deal.Share, ranges: []split.BucketSpan{deal.Buckets}}).standIn(ctx)
				if err == nil {
					s.say(plan.Seal{Says: plan.Dropped, Deal: deal.ID}) // in case any of it is not sealed
				}
				return err
			})
		}
		return nil
	})
	return taking.Wait()
}

// parts returns the holders among which the rank's own rows and decisions are divided.
func (h *holder) parts() (parts []*holder) {
	if !h.worksInParts() {
		return []*holder{h}
	}
	for i := range h.ranges {
		parts = append(parts, &holder{rankRound: h.rankRound, of: h.of, ranges: h.ranges[i : i+1]})
	}
	return parts
}

// isDone is the condition that others have sealed all of the holder's work.
func (h *holder) isDone(o *plan.Orders) bool {
	return len(o.Done) > 0 && o.Done.Covers(plan.RangesOf(h.ranges...))
}

// among returns the holder's ranges that are among some buckets.
func (h *holder) among(buckets plan.Ranges) (ranges []split.BucketSpan) {
	for _, r := range h.ranges {
		if buckets.Has(int(r.From)) {
			ranges = append(ranges, r)
		}
	}
	return ranges
}

// sealOf returns that of the work at some place, with nothing done.
func (h *holder) sealOf(at int) plan.Seal {
	return plan.Seal{Work: at, Share: h.of, Units: plan.RangesOf(h.among(h.Work[at].Buckets)...)}
}

// do is for the rank's own buckets.
func (h *holder) do(ctx context.Context) error {
	working, ctx := errgroup.WithContext(ctx)
	held, fits := make(chan struct{}), false
	working.Go(func() error {
		defer close(held)
		err := h.held(ctx)
		if fits = err == nil; fits || errors.Is(err, bucket.ErrOverflow) {
			h.result.Overflow, h.result.Loading = h.overflow(), h.loading()
		}
		if fits && h.buckets.Filling != nil {
			h.mark(plan.MarkBuilt)
		}
		return h.unlessLeft(ctx, err)
	})
	// Nothing is sealed before all sets are known to fit, or the round might end without having found that they do not.
	allFit := func() bool {
		<-held
		return fits
	}
	built := make(chan struct{})
	working.Go(func() error {
		defer close(built)
		if allFit() {
			h.sealBuilt()
		}
		return nil
	})
	working.Go(func() error {
		if h.buckets.Filling == nil {
			return nil
		}
		err := h.buckets.Filled(ctx)
		if err == nil {
			err = h.save(store.WithLeisure(ctx, h.scanned), func() bool {
				<-built
				return fits
			})
		}
		return h.unlessLeft(ctx, err)
	})
	working.Go(func() error {
		parts, ctx := errgroup.WithContext(ctx)
		parts.SetLimit(mostWriting)
		for _, part := range h.parts() {
			parts.Go(func() error {
				ctx, end := h.orders.until(ctx, part.isDone)
				defer end()
				err := part.takeRows(ctx)
				if <-built; err == nil && fits {
					err = part.settle(ctx)
				}
				return h.unlessLeft(ctx, err)
			})
		}
		return parts.Wait()
	})
	return working.Wait()
}

// standIn is do for another rank's. Beside a Scanning they are only filled, since just their owner hears its keys.
func (h *holder) standIn(ctx context.Context) error {
	err := h.buckets.StandIn(ctx, h.ranges[0])
	if errors.Is(err, ask.ErrDeclined) || errors.Is(err, bucket.ErrOverflow) {
		return nil
	} else if err != nil {
		return h.unlessLeft(ctx, err)
	}
	h.sealBuilt()
	working, both := errgroup.WithContext(ctx)
	working.Go(func() error { return h.save(both, func() bool { return true }) })
	if h.find(plan.Scanning) < 0 {
		working.Go(func() error {
			if err := h.takeRows(both); err != nil {
				return err
			}
			return h.settle(both)
		})
	}
	return h.unlessLeft(ctx, working.Wait())
}

// sealBuilt seals the counts of the round's Filling, which are all that it takes if no later round needs the rows.
func (h *holder) sealBuilt() {
	if at := h.filling(h.buckets.ID); at >= 0 {
		if done, known := h.buckets.Built(h.among(h.Work[at].Buckets)); known {
			seal := h.sealOf(at)
			seal.Done = done
			h.say(seal)
		}
	}
}

// save saves the rows of the round's Filling if a later round may need them, and seals them if it then may.
func (h *holder) save(ctx context.Context, may func() bool) (err error) {
	at := h.filling(h.buckets.ID)
	if at < 0 {
		return nil
	}
	seal := h.sealOf(at)
	if seal.Done, err = h.buckets.Save(ctx, h.among(h.Work[at].Buckets)); len(seal.Where) == 0 || !may() {
		return err
	}
	if h.say(seal); h.of == h.rank {
		return nil
	}
	// Whoever loads the copy cannot seal it, so this comes second.
	return h.notes.add(ctx, func(own *note) { own.Copies = append(own.Copies, savedCopy{h.ranges[0], seal.Where}) })
}

// takeRows does the Loading and the Reflagging, side by side.
func (h *holder) takeRows(ctx context.Context) error {
	both, ctx := errgroup.WithContext(ctx)
	if at := h.find(plan.Loading); at >= 0 {
		both.Go(func() error { return h.load(ctx, at) })
	}
	if at := h.find(plan.Reflagging); at >= 0 {
		both.Go(func() error { return h.tell(ctx, at) })
	}
	err := both.Wait()
	h.heard.Loaded, h.heard.Told = err == nil, err == nil
	return err
}

// undecided returns the buckets of the step's own set whose match flags are needed.
func (s *rankRound) undecided() plan.Ranges {
	if len(s.Undecided) == 0 {
		return nil
	}
	return s.Undecided[flow.Own]
}

// settle decides the buckets if they have heard all keys that there will be, and otherwise saves their flags.
func (h *holder) settle(ctx context.Context) (err error) {
	at, undecided, heardAll := h.find(plan.Deciding), h.among(h.undecided()), true
	if h.lookup != nil && len(undecided) > 0 {
		waiting, end := h.orders.until(ctx, func(o *plan.Orders) bool { return o.Settle })
		defer end()
		select {
		case <-h.lookup.HeardAll():
		case <-waiting.Done():
		}
		h.heard.Scanned, heardAll = h.lookup.Heard() // before the flags are read, which can only gain
	}
	switch {
	case ctx.Err() != nil || !h.buckets.Used:
		return ctx.Err()
	case at >= 0 && heardAll:
		return h.decide(ctx, at)
	case len(undecided) == 0:
		return nil
	}
	seal := plan.Seal{Says: plan.Flagged, Share: h.of, Units: plan.RangesOf(undecided...), Heard: h.heard}
	if seal.Where, err = h.buckets.SaveFlags(ctx, undecided); err == nil {
		h.say(seal)
	}
	return err
}

// write does some work whose rows fill gives to an output, and seals it with all of its files.
func (h *holder) write(ctx context.Context, seal plan.Seal, fill func(*output, *plan.Done) error) error {
	select {
	case h.writing <- struct{}{}:
		defer func() { <-h.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	h.sink.Lock()
	unlock := sync.OnceFunc(h.sink.Unlock)
	defer unlock()
	out, err := h.newOutput(ctx, seal.Work, h.of != h.rank, func(*plan.Orders) bool { return false })
	if err != nil {
		return err
	}
	defer out.close()
	if err := fill(out, &seal.Done); err != nil || len(seal.Units) == 0 {
		return err
	}
	sent := out.end(seal)
	unlock()
	return out.await(sent)
}
