package schedule

import (
	"fmt"
	"slices"

	"lockstep/internal/engine/plan"
)

// A Set is how far the job has got with the buckets of a saved plan.Set.
type Set struct {
	Buckets int
	// Passes counts the groups of morsels that have begun to fill it, and Saved says where their rows are.
	Passes int
	Saved  []Saved

	// Undecided are the buckets whose rows have yet to be counted as having a partner or none. Flags has the last match flags of each, if any.
	Undecided plan.Ranges
	Flags     []plan.Stored
	// An undecided bucket's flags have the keys of all rows that were looked up in it and have counted, but for its Gaps.
	Gaps []Gap
	// Each of these gives a rank half as much at once: of the morsels to tell, and of the buckets to decide.
	ReflaggingHalvings, DecidingHalvings Halvings
}

// Saved is one pass of some buckets, which take so much memory.
type Saved struct {
	plan.Stored
	Footprint float64
}

// replaceFlags puts new flags in place of the last ones of their buckets, and forgets those of decided buckets.
func (s *Set) replaceFlags(flags []plan.Stored) {
	var replaced plan.Ranges
	for _, f := range flags {
		replaced = append(replaced, f.Buckets...)
	}
	kept := s.Undecided.Without(plan.Ranges(nil).Union(replaced))
	for _, f := range s.Flags {
		if f.Buckets = f.Buckets.Within(kept); len(f.Buckets) > 0 {
			flags = append(flags, f)
		}
	}
	s.Flags = flags
}

// Footprint returns the memory that all of its rows take.
func (s *Set) Footprint() (bytes float64) {
	for _, saved := range s.Saved {
		bytes += saved.Footprint
	}
	return bytes
}

// Locate tells each rank where the rows and the flags of its buckets of a set are. Plan does so for the step's own.
func (p *Progress) Locate(s *Set, id plan.SetID, shares []plan.Share) {
	server := make([]int, s.Buckets)
	for rank, buckets := range p.served(s) {
		for bucket := range buckets.All {
			server[bucket] = rank
		}
	}
	byServer := func(whole plan.Stored) map[int]plan.Stored {
		parts := map[int]plan.Stored{}
		for bucket := range whole.Buckets.All {
			part := whole
			part.Set, part.Buckets = id, parts[server[bucket]].Buckets
			part.Buckets.Add(bucket)
			parts[server[bucket]] = part
		}
		return parts
	}
	for _, saved := range s.Saved {
		for rank, part := range byServer(saved.Stored) {
			if len(part.Where) > 0 { // Otherwise nothing can need it again.
				shares[rank].Saved = append(shares[rank].Saved, part)
				shares[rank].Footprint += saved.Footprint * float64(part.Buckets.Len()) / float64(saved.Buckets.Len())
			}
		}
	}
	for _, flags := range s.Flags {
		for rank, part := range byServer(flags) {
			shares[rank].Flags = append(shares[rank].Flags, part)
		}
	}
}

func (s *Set) check() error {
	passes := make([]int, s.Buckets)
	for _, saved := range s.Saved {
		for bucket := range saved.Buckets.All {
			if passes[bucket] != saved.Pass {
				return fmt.Errorf("bucket %d got pass %d of its rows when pass %d was due", bucket, saved.Pass, passes[bucket])
			}
			passes[bucket]++
		}
	}
	if bucket := slices.IndexFunc(passes, func(n int) bool { return n != s.Passes }); bucket >= 0 {
		return fmt.Errorf("bucket %d has %d of the %d passes of its rows", bucket, passes[bucket], s.Passes)
	}
	if len(s.Undecided) > 0 {
		return fmt.Errorf("the rows of %d buckets were not found to have a partner or none", s.Undecided.Len())
	}
	return nil
}
