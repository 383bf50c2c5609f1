package broadcast

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/huge"
	"lockstep/internal/engine/key"
)

// A dense numbers integers that lie close together, in their order. It has a bit for each in their range, so it is exact, and keys that
// come in order are found in order.
type dense struct {
	least uint64
	len   int32
	// A block has the bits of 32 integers in its low half, and in its high half how many bits are set before it. The last is empty.
	blocks []uint64
}

// newDense returns nil if the words are too far apart.
func newDense(words []uint64) *dense {
	// With 3 blocks for each row it is still smaller than a hash table. A few thousand stay in a core's cache.
	const blocksForARow, fewBlocks = 3, 4096
	var least, greatest int64
	for i, w := range words {
		if i == 0 {
			least, greatest = int64(w), int64(w)
		}
		least, greatest = min(least, int64(w)), max(greatest, int64(w))
	}
	blocks := uint64(greatest-least)/32 + 2
	if blocks > uint64(blocksForARow*len(words)+fewBlocks) {
		return nil
	}
	d := &dense{least: uint64(least), blocks: huge.Make[uint64](int(blocks), int(blocks))}
	for _, w := range words {
		d.blocks[(w-d.least)/32] |= 1 << ((w - d.least) % 32)
	}
	for i, block := range d.blocks {
		d.blocks[i] |= uint64(d.len) << 32
		d.len += int32(bits.OnesCount64(block))
	}
	return d
}

// number is for a word that it has.
func (d *dense) number(word uint64) int32 {
	at := word - d.least
	block := d.blocks[at/32]
	return int32(block>>32) + int32(bits.OnesCount32(uint32(block)&(1<<(at%32)-1)))
}

// keep fills dst with the places of the keys that it has.
func (d *dense) keep(dst *[]int32, k *key.Keys) []int32 {
	kept, n := mem.Resize(dst, len(k.Hashes)), 0
	blocks, least, last, null := d.blocks, d.least, uint64(len(d.blocks)-1), k.Null[:len(k.Hashes)]
	for i, word := range k.Hashes {
		at := word - least
		inside := -uint64(mem.Bit(at/32 < last)) // min would be a branch
		kept[n] = int32(i)
		n += int(uint32(blocks[last+(at/32-last)&inside])>>(at%32)&1) &^ mem.Bit(null[i])
	}
	return kept[:n]
}

// A sieve is a Bloom filter of one of a key's columns. It rules most absent keys out before the other columns are read.
type sieve struct {
	part   int
	blocks []uint64
	set    int // bits
}

// A word sets so many bits, all in one block. With at least 8 bits for each, at most 4% of absent words pass.
const bitsOfAWord, wordsToABlock = 3, 8

// at returns a word's block, and its bits in that.
func (s *sieve) at(word uint64) (*uint64, uint64) {
	high, low := bits.Mul64(word, 0x9e3779b97f4a7c15)
	h := (high ^ low) * 0xbf58476d1ce4e5b9
	return &s.blocks[h>>18&uint64(len(s.blocks)-1)], 1<<(h>>58) | 1<<(h>>52&63) | 1<<(h>>46&63)
}

// finestSieve returns that of the column with the most distinct words, or nil if none has any.
func finestSieve(columns [][]uint64) (finest *sieve) {
	for part, words := range columns {
		s := &sieve{part: part, blocks: make([]uint64, 1<<bits.Len(uint(len(words)/wordsToABlock)))}
		for _, word := range words {
			block, mask := s.at(word)
			*block |= mask
		}
		for _, block := range s.blocks {
			s.set += bits.OnesCount64(block)
		}
		if s.distinct() > finest.distinct() {
			finest = s
		}
	}
	return finest
}

// distinct returns a little more than the number of distinct words, which share some bits.
func (s *sieve) distinct() int {
	if s == nil {
		return 0
	}
	return (s.set + s.set/4) / bitsOfAWord
}

// keep fills dst with the places of the keys that it may have.
func (s *sieve) keep(dst *[]int32, k *key.Keys) []int32 {
	kept, n := mem.Resize(dst, len(k.Hashes)), 0
	for i, word := range k.Hashes {
		block, mask := s.at(word)
		kept[n] = int32(i)
		n += mem.Bit(*block&mask == mask)
	}
	return kept[:n]
}
