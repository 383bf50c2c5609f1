// Package schedule decides which ranks serve a bucket, and which copies of
// some work count. It does no I/O and has no clock, so every rank and every coordinator gets the same answer.
package schedule

import (
	"iter"

	"lockstep/internal/engine/split"
)

// BucketOf returns which of so many buckets has a hash. Each has one range of hashes.
func BucketOf(hash uint64, buckets int) int { return int(hash >> 32 * uint64(buckets) >> 32) }

// Servers places a set's buckets on a round's ranks. Either number may be the larger.
type Servers struct{ Buckets, Ranks int }

// Owner returns the rank that is asked first for a bucket.
func (s Servers) Owner(bucket int) int { return bucket * s.Ranks / s.Buckets }

// Owned returns a rank's buckets. They are neighbours, so they are one range of each object that has some, whatever ranks saved them.
func (s Servers) Owned(rank int) split.Span {
	first := func(rank int) int64 { return int64((rank*s.Buckets + s.Ranks - 1) / s.Ranks) }
	return split.Span{From: first(rank), To: first(rank + 1)}
}

// Of yields every rank once, in the order in which they are asked for a bucket: its owner, its second server, and so on.
//
// The second servers of one owner's buckets are spread over all the other ranks. So each loads little
// when that owner is late, and a run of neighbours that fail together seldom has both servers of a bucket.
func (s Servers) Of(bucket int) iter.Seq[int] {
	return func(yield func(int) bool) {
		owner, others := s.Owner(bucket), s.Ranks-1
		if !yield(owner) {
			return
		}
		owned := s.Owned(owner)
		// The middle of this bucket's part of the other ranks.
		second := (2*(bucket-int(owned.From)) + 1) * others / (2 * int(owned.Rows()))
		for i := range others {
			if !yield((owner + 1 + (second+i)%others) % s.Ranks) {
				return
			}
		}
	}
}
