package index

import (
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
)

// A Filter is a Bloom filter of keys: it passes all that were added, and few others. A key's bits lie in one block, which
// the high half of its hash chooses as it does a bucket. So a range of buckets has a range of blocks.
type Filter []uint64

// KeysToABlock lets about 2% of absent keys pass.
const KeysToABlock = 6

// BlockOf returns which of so many blocks has a hash.
func BlockOf(hash uint64, blocks int) int { return int(hash >> 32 * uint64(blocks) >> 32) }

func bitsOf(hash uint64) uint64 {
	return 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63) | 1<<(hash>>26&63)
}

// Part returns the blocks from to to of a filter that has so many in all, for the keys of a set that belong there.
func (s *Set) Part(from, to, blocks int) Filter {
	f := make(Filter, to-from)
	for _, hash := range s.Keys.Hashes {
		if at := uint(BlockOf(hash, blocks) - from); at < uint(len(f)) {
			f[at] |= bitsOf(hash)
		}
	}
	return f
}

// Open lets all keys of the blocks pass.
func (f Filter) Open() { mem.Fill(mem.Bytes(f), 0xff) }

// Has reports whether a key may have been added.
func (f Filter) Has(hash uint64) bool { return bitsOf(hash)&^f[BlockOf(hash, len(f))] == 0 }

// Passing returns, in the memory of rows, those whose keys are not Null and may have been added.
// One in 64 of the others is among them, so that whoever looks those up would notice a wrong filter.
func (f Filter) Passing(rows []int32, keys *key.Keys) []int32 {
	// A processor has about so many misses under way, and drops any further prefetch.
	const step = 64
	all, n := keys.Hashes, 0
	passing := mem.Resize(&rows, len(all)) // It has each row's block until then.
	for row, hash := range all {
		passing[row] = int32(BlockOf(hash, len(f)))
	}
	var blocks [step]uint64
	for first := 0; first < len(all); first += step {
		end := min(first+step, len(all))
		mem.Prefetch(f, passing[end:min(end+step, len(all))])
		for i, at := range passing[first:end] {
			blocks[i%step] = f[at]
		}
		nulls := keys.Null[first:end]
		for i, hash := range all[first:end] {
			passing[n] = int32(first + i)
			n += (bit(bitsOf(hash)&^blocks[i%step] == 0) | bit(hash%64 == 0)) &^ bit(nulls[i])
		}
	}
	return passing[:n]
}
