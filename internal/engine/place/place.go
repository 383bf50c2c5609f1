// Package place says which bucket has a hash, and which ranks serve a bucket.
// It does no I/O and has no clock, so every rank and every coordinator gets the same answer.
package place

import (
	"iter"
	"slices"
	"sort"

	"lockstep/internal/engine/split"
)

// Cut is how many buckets a partition is cut into, and so how many ranks can share the work of one that is late.
// Partition p has the buckets from p*Cut.
const Cut = 16

// BucketOf returns which of so many buckets has a hash. Each has one range of hashes.
// A heavy key's copy in another partition lies in that partition's bucket BucketOf % Cut.
func BucketOf(hash uint64, buckets int) int { return int(hash >> 32 * uint64(buckets) >> 32) }

// Servers places a set's buckets on a round's ranks. Either number may be the larger.
type Servers struct {
	Buckets, Ranks int
	// Away has, in order, the ranks that are asked only after all others.
	Away []int
	// Starts, unless it is nil, has the first bucket of each rank, and then Buckets. Otherwise all ranks get as many.
	Starts []int
	// Together, unless it is zero, is how many of a rank's neighbouring buckets have the same servers.
	Together int
}

// Starts returns those of Servers whose ranks get buckets in proportion to their portions, or nil if there are none.
func Starts(portions []byte, buckets int) []int {
	if len(portions) == 0 {
		return nil
	}
	starts := make([]int, len(portions)+1)
	for rank, portion := range portions {
		starts[rank+1] = starts[rank] + int(portion)
	}
	all := starts[len(portions)]
	for rank := range starts {
		starts[rank] = (starts[rank]*buckets + all/2) / all
	}
	return starts
}

// Start returns the first bucket for which a rank comes first if nobody is away.
func (s Servers) Start(rank int) int {
	if s.Starts != nil {
		return s.Starts[rank]
	}
	return (rank*s.Buckets + s.Ranks - 1) / s.Ranks
}

// Owner returns the rank that is asked first for a bucket.
func (s Servers) Owner(bucket int) (owner int) {
	for owner = range s.Of(bucket) {
		break
	}
	return owner
}

// Heir returns a bucket's second server, or its Owner if there is only one rank.
func (s Servers) Heir(bucket int) (heir int) {
	asked := 0
	for heir = range s.Of(bucket) {
		if asked++; asked == 2 {
			break
		}
	}
	return heir
}

// Owned returns the buckets of which a rank is the Owner, in order. Each range is within one partition.
func (s Servers) Owned(rank int) (owned []split.BucketSpan) {
	for partition := range (s.Buckets + Cut - 1) / Cut {
		for buckets, owner := range s.Owners(partition) {
			if owner == rank {
				owned = append(owned, buckets)
			}
		}
	}
	return owned
}

// Owners yields a partition's buckets, in ranges that have one Owner.
func (s Servers) Owners(partition int) iter.Seq2[split.BucketSpan, int] {
	return func(yield func(split.BucketSpan, int) bool) {
		for to, end := partition*Cut, min((partition+1)*Cut, s.Buckets); to < end; {
			from, owner := to, s.Owner(to)
			for to < end && s.Owner(to) == owner {
				to++
			}
			if !yield(split.BucketSpan{From: int64(from), To: int64(to)}, owner) {
				return
			}
		}
	}
}

// Of yields every rank once, in the order in which they are asked for a bucket: its owner, its second server, and so on.
// A rank that goes Away changes the order of no others, so its buckets' heirs are their second servers.
func (s Servers) Of(bucket int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, last := range []bool{false, true} {
			for rank := range s.order(bucket) {
				if _, away := slices.BinarySearch(s.Away, rank); away == last && !yield(rank) {
					return
				}
			}
		}
	}
}

// order is Of with nobody away. A rank comes first for neighbouring buckets, which are one range of any object that has them.
//
// The second servers of those are spread evenly over all the other ranks. So each loads little when the first is late, and
// neighbours that fail together seldom have both. From there each bucket goes on in strides of its own: in steps of one,
// the rank after a run of absent ones would inherit from them all.
func (s Servers) order(bucket int) iter.Seq[int] {
	return func(yield func(int) bool) {
		first, others := bucket*s.Ranks/s.Buckets, s.Ranks-1
		if s.Starts != nil {
			first = sort.SearchInts(s.Starts, bucket+1) - 1
		}
		if !yield(first) || others == 0 {
			return
		}
		from, to := s.Start(first), s.Start(first+1)
		together := max(s.Together, 1)
		part, parts := (bucket-from)/together, (to-from+together-1)/together
		second := (2*part + 1) * others / (2 * parts) // the middle of this bucket's part of the others
		stride := 1 + BucketOf(uint64(1+part)*0x9e3779b97f4a7c15, others)
		for !coprime(stride, others) {
			stride++
		}
		for i := range others {
			if !yield((first + 1 + (second+i*stride)%others) % s.Ranks) {
				return
			}
		}
	}
}

func coprime(a, b int) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}

// Quarter is the buckets of a partition that a successor seals together. No deal of the same work may cross their edges, since seals that overlap in part leave gaps.
const Quarter = Cut / 4
