package index

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// Most of a search goes in waiting for memory. In these loops many loads are under way at once, since no branch depends on one.

// doubtful stands for the number of a key that may be beyond its home, or behind another with its tag.
const doubtful = None - 1

// guessInGo gives each hash the number behind the first tag that matches at its home, or else None or doubtful.
// It has the homes of the next ones, which are as many, brought to the cache, and what held has for the numbers.
func guessInGo(found []int32, hashes, next []uint64, buckets []bucket, held []uint64) {
	for i, hash := range next {
		found[i] = int32(home(hash, buckets))
	}
	mem.Prefetch(buckets, found)
	for i, hash := range hashes {
		b := &buckets[home(hash, buckets)]
		m := b.matches(hash)
		n := b.numbers[bits.TrailingZeros64(m|1<<47)/8]
		if absent := None - int32(bit(b.tags&overflow(hash) != 0)); m == 0 {
			n = absent
		}
		found[i] = n
	}
	mem.Prefetch(held, found)
}

// confirmInGo makes doubtful the numbers that are those of other hashes. held is not empty.
func confirmInGo(found []int32, hashes, held []uint64) {
	for i, n := range found {
		if bit(held[n&^(n>>31)] != hashes[i])&bit(n >= 0) != 0 {
			n = doubtful
		}
		found[i] = n
	}
}

// unsettledInGo lists the places of the numbers below some least one, unless their keys are null. It makes those, and all that are negative, None.
func unsettledInGo(rest *[blockKeys]uint8, found []int32, nulls []bool, least int32) (left int) {
	for i, n := range found {
		found[i], rest[left%blockKeys] = n|n>>31|-int32(bit(nulls[i])), uint8(i)
		left += bit(n < least) & bit(!nulls[i])
	}
	return left
}
