package run

import (
	"context"
	"iter"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// If an owner dies before it has saved its buckets, every wave needs all of its second servers. Each of those that dies then has all
// waves wait while the next one asks every maker. So while workers keep dying, a copy that came from the makers is saved for the next.

func savesFills(o *plan.Orders) bool { return o.SaveFills }

func (s *rankRound) noteFetched(buckets split.BucketSpan) {
	s.orders.change(func(*plan.Orders) { s.fetchedCopies = append(s.fetchedCopies, buckets) })
}

// saveCopies works until ctx ends.
func (s *rankRound) saveCopies(ctx context.Context) error {
	for {
		var buckets split.BucketSpan
		if !s.orders.await(ctx, func(o *plan.Orders) bool { return savesFills(o) && len(s.fetchedCopies) > 0 }) || ctx.Err() != nil {
			return nil
		}
		s.orders.change(func(*plan.Orders) { buckets, s.fetchedCopies = s.fetchedCopies[0], s.fetchedCopies[1:] })
		h := &holder{rankRound: s, of: s.buckets.Layout.Owner(int(buckets.From)), ranges: []split.BucketSpan{buckets}}
		if err := h.save(ctx, func() bool { return true }); err != nil {
			return s.unlessLeft(ctx, err)
		}
	}
}

// findCopy is a bucket.Config's. The ranks are in the order in which they serve the buckets.
func (s *rankRound) findCopy(ctx context.Context, buckets split.BucketSpan, ranks iter.Seq[int]) []byte {
	const mostAsked = 4
	if !s.orders.now().SaveFills {
		return nil
	}
	asked := 0
	for rank := range ranks {
		if asked++; asked > mostAsked {
			break
		}
		_, posted, _ := s.notes.of(ctx, rank)
		for _, c := range posted.Copies {
			if c.Buckets == buckets {
				return c.Where
			}
		}
	}
	return nil
}
