package bucket

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// Start begins to get the rank's own tables, unless it has.
func (s *Server) Start() {
	s.start.Do(func() { s.running.Go(func() { _ = s.complete.end(s.getOwn()) }) })
}

// Filled returns once the round's Filling needs nothing more from its makers.
func (s *Server) Filled(ctx context.Context) error { return s.filled.wait(ctx) }

// FillEnded is closed when Filled would return. After Start, that is with the round at the latest.
func (s *Server) FillEnded() <-chan struct{} { return s.filled.done }

// given returns the rank's own tables among some buckets, in order.
func (s *Server) given(buckets plan.Ranges) (holdings []*holding) {
	for _, r := range s.Layout.Given(int(s.Round.Rank()), buckets) {
		holdings = append(holdings, s.own[r])
	}
	return holdings
}

func (s *Server) getOwn() error {
	err := s.filled.end(s.fillOwn())
	began, saved, lacking := time.Now(), s.ofSet(s.Share.Saved), false
	for _, h := range s.own {
		lacking = lacking || slices.ContainsFunc(saved, h.lacks)
	}
	// Only lookups need the rows of earlier rounds. A new worker, which may not live to see those, goes on from their size.
	loads := s.Used || s.Share.Footprint+s.fetchedFootprint() > float64(s.Pool.own.limit)
	if err == nil && lacking && s.Share.Footprint > s.Pool.most { // They were saved by larger or more workers. One object alone might kill this one.
		s.Pool.denySaved(s.Share.Footprint)
		err = ErrOverflow
	}
	var running errgroup.Group
	for _, h := range s.own {
		running.Go(func() error {
			if err != nil || !loads || s.Idle.Has(int(h.buckets.From)) {
				return h.ready.end(err)
			}
			if err := h.ready.end(s.prepare(h)); err != nil || !s.Used {
				return err
			}
			return s.loadFlags(s.ctx, h, s.Share)
		})
	}
	if err = running.Wait(); lacking && loads {
		s.loading = time.Since(began)
	}
	return err
}

func (s *Server) fetchedFootprint() float64 {
	footprint := s.posted.Footprint
	for _, h := range s.own {
		if h.unsaved != nil {
			footprint += h.unsaved.done.Footprint
		}
	}
	return footprint
}

func (s *Server) fillOwn() (err error) {
	if s.Filling == nil {
		return nil
	}
	if s.Saves && len(s.given(s.Filling.Buckets)) > 0 {
		if _, s.posted, err = s.about(int(s.Round.Rank())); err != nil || s.posted.Where != nil {
			return err
		}
	}
	return s.fetch(&s.Pool.own, slices.DeleteFunc(s.given(s.Filling.Buckets), func(h *holding) bool { return slices.Contains(h.passes, s.Filling.Pass) })...)
}

func (s *Server) prepare(h *holding) error {
	switch err := s.load(h, s.Share, s.posted, &s.Pool.own); {
	case err != nil:
		return err
	case s.Pool.own.exceeded():
		return ErrOverflow
	case !s.Used:
		return nil
	}
	return h.group()
}

func (s *Server) loadFlags(ctx context.Context, h *holding, share *plan.Share) error {
	for _, flags := range s.ofSet(share.Flags) {
		if h.within(flags) == nil || h.flagsFrom == string(flags.Where) || s.Round.Replaying() {
			continue
		}
		saved, err := get(ctx, s.Round, flags.Where, h.within(flags))
		if err == nil {
			err = h.addFlags(saved)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Complete returns once the rank's own tables have all their rows and flags, as far as the round needs them, or ErrOverflow.
func (s *Server) Complete(ctx context.Context) error { return s.complete.wait(ctx) }

// Loading returns how long Complete tables took to load from the store.
func (s *Server) Loading() time.Duration { return s.loading }

// Footprint returns what the rank's own tables take, or would have taken. It is for when Complete has returned nil or ErrOverflow.
func (s *Server) Footprint() (bytes int64) {
	for _, h := range s.own {
		bytes += h.footprint
	}
	return bytes
}

// Lines is as in a plan.Overflow, for the same time.
func (s *Server) Lines() map[skew.KeyClass]int {
	all := map[skew.KeyClass]int{}
	for _, h := range s.own {
		for class, lines := range h.weigh().lines(s.Set.Routes, s.Set.Partitions, s.Sizes.Room(s.Round.Memory())) {
			all[class] = max(all[class], lines)
		}
	}
	return all
}

// holdings returns those of some ranges: all the rank's own, or one for which it stands in.
func (s *Server) holdings(ranges []split.BucketSpan) (holdings []*holding, own bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range ranges {
		holdings, own = append(holdings, cmp.Or(s.own[r], s.others[r])), s.own[r] != nil
	}
	return holdings, own
}

// Built returns what the round's Filling has brought to some ranges, once they are Filled. It does not know if there are none,
// or if they are a copy that was loaded from the store.
func (s *Server) Built(ranges []split.BucketSpan) (done plan.Done, known bool) {
	holdings, own := s.holdings(ranges)
	if own && s.posted.Where != nil {
		return s.posted, true
	}
	for _, h := range holdings {
		if h.unsaved == nil {
			return plan.Done{}, false
		}
		done.Add(h.unsaved.done.Count)
		done.Footprint += h.unsaved.done.Footprint
	}
	return done, len(holdings) > 0
}

// Save is Built, once the rows are in the store. It returns no Where if it has had no need to save them.
func (s *Server) Save(ctx context.Context, ranges []split.BucketSpan) (plan.Done, error) {
	holdings, own := s.holdings(ranges)
	if own && s.Pool.own.exceeded() {
		return plan.Done{}, ErrOverflow
	}
	done, known := s.Built(ranges)
	if !known || !s.Saves || done.Where != nil {
		return plan.Done{}, nil
	}
	if h := holdings[0]; !own {
		h.saving.Lock()
		defer h.saving.Unlock()
		if done.Where = h.saved; done.Where != nil {
			return done, nil
		}
	}
	var sections []section
	for _, h := range holdings {
		// Every new worker loads the rows, so on a slow link they are compressed even if the shuffle is not.
		cut, err := h.cut(s.Sizes.BatchBytes, max(s.Sizes.Matchers, 1), s.Sizes.Compress || plan.IsSlowLink(s.Round.LinkRate()))
		if sections = append(sections, cut...); err != nil {
			return plan.Done{}, err
		}
	}
	w, err := put(ctx, s.Round, sections)
	if err != nil {
		return plan.Done{}, err
	}
	if done.Where = lockstep.Encode(w); own {
		if err := s.Post(ctx, lockstep.Encode(done), w.Object); err != nil {
			return plan.Done{}, err
		}
	}
	for _, h := range holdings {
		h.unsaved.pieces, h.unsaved.sections, h.saved = nil, nil, done.Where
	}
	return done, nil
}

// SaveFlags saves the match flags of some ranges, which must be Complete.
func (s *Server) SaveFlags(ctx context.Context, ranges []split.BucketSpan) ([]byte, error) {
	var sections []section
	holdings, _ := s.holdings(ranges)
	for _, h := range holdings {
		sections = append(sections, h.flags()...)
	}
	w, err := put(ctx, s.Round, sections)
	if err != nil {
		return nil, err
	}
	encoded := lockstep.Encode(w)
	for _, h := range holdings {
		h.flagsFrom = string(encoded)
	}
	return encoded, nil
}

// Tables returns those of some ranges, for use once they are Complete.
func (s *Server) Tables(ranges []split.BucketSpan) (tables []*Table) {
	holdings, _ := s.holdings(ranges)
	for _, h := range holdings {
		tables = append(tables, h.Table)
	}
	return tables
}
