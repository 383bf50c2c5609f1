package bucket

import (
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
			return s.loadFlags(h)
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
	if s.About != nil && s.Saves && len(s.given(s.Filling.Buckets)) > 0 {
		if _, s.posted, err = s.about(int(s.Round.Rank())); err != nil || s.posted.OK {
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

func (s *Server) loadFlags(h *holding) error {
	for _, flags := range s.ofSet(s.Share.Flags) {
		if h.within(flags) == nil || h.flagsFrom == string(flags.Where) || s.Round.Replaying() {
			continue
		}
		saved, err := get(s.ctx, s.Round, flags.Where, h.within(flags))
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

// Save returns the rank's part of the round's Filling, once that is in the store if it must be.
func (s *Server) Save(ctx context.Context) (done plan.Done, err error) {
	if err := s.Filled(ctx); err != nil {
		return done, err
	}
	if s.posted.OK {
		return s.posted, nil
	}
	if s.Pool.own.exceeded() {
		return done, ErrOverflow
	}
	var sections []section
	holdings := s.given(s.Filling.Buckets)
	for _, h := range holdings {
		done.Add(h.unsaved.done.Count)
		if done.Footprint += h.unsaved.done.Footprint; !s.Saves {
			continue
		}
		// Every new worker loads the rows, so on a slow link they are compressed even if the shuffle is not.
		cut, err := h.cut(s.Sizes.BatchBytes, max(s.Sizes.Matchers, 1), s.Sizes.Compress || plan.IsSlowLink(s.Round.LinkRate()))
		if sections = append(sections, cut...); err != nil {
			return plan.Done{}, err
		}
	}
	if done.OK = true; sections == nil {
		return done, nil
	}
	w, err := s.put(ctx, sections)
	if err != nil {
		return plan.Done{}, err
	}
	done.Where = lockstep.Encode(w)
	s.Round.Post(lockstep.Encode(done), w.Object)
	for _, h := range holdings {
		h.unsaved.pieces, h.unsaved.sections = nil, nil
	}
	return done, nil
}

// SaveFlags saves the match flags of the rank's undecided buckets, which must be Complete. It returns nil if it has none.
func (s *Server) SaveFlags(ctx context.Context, undecided plan.Ranges) ([]byte, error) {
	var sections []section
	for _, h := range s.given(undecided) {
		sections = append(sections, h.flags()...)
	}
	if sections == nil {
		return nil, nil
	}
	w, err := s.put(ctx, sections)
	if err != nil {
		return nil, err
	}
	encoded := lockstep.Encode(w)
	for _, h := range s.given(undecided) {
		h.flagsFrom = string(encoded)
	}
	return encoded, nil
}

func (s *Server) put(ctx context.Context, sections []section) (where, error) {
	for _, section := range sections {
		s.uploading.Add(sizeOf(section.parts))
	}
	return put(ctx, s.Round, sections)
}

// Bytes returns how many it has begun to save.
func (s *Server) Bytes() int64 { return s.uploading.Load() }

// Received returns how many rows it has fetched.
func (s *Server) Received() int64 { return s.received.Load() }

// Own returns the tables of some of the rank's ranges, for use once they are Complete.
func (s *Server) Own(ranges []split.BucketSpan) (tables []*Table) {
	for _, buckets := range ranges {
		tables = append(tables, s.own[buckets].Table)
	}
	return tables
}
