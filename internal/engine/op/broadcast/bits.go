package broadcast

import (
	"math/bits"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
)

// A dense numbers integers that lie close together, in their order. It has a bit for each in their range, so it is exact, and keys that
// come in order are found in order.
type dense struct {
	part  int // of the key
	least uint64
	len   int32
	// blocks has the bits, and before how many are set before each block. The last is empty.
	blocks []uint64
	before []int32
}

// newDense returns nil if the words are so far apart that it would take more than so many bytes for each, and than a core's cache.
func newDense(words []uint64, wordBytes int) *dense {
	const blockBytes = 8 + 4
	var least, greatest int64
	for i, w := range words {
		if i == 0 {
			least, greatest = int64(w), int64(w)
		}
		least, greatest = min(least, int64(w)), max(greatest, int64(w))
	}
	blocks := int(uint64(greatest-least)/64 + 2)
	if blockBytes*blocks > max(wordBytes*len(words), columnar.CachedBytes) {
		return nil
	}
	d := &dense{least: uint64(least), blocks: huge.Make[uint64](blocks, blocks)}
	for _, w := range words {
		d.blocks[(w-d.least)/64] |= 1 << ((w - d.least) % 64)
	}
	return d
}

// count must come before number.
func (d *dense) count() {
	d.before = huge.Make[int32](0, len(d.blocks))[:len(d.blocks)]
	for i, block := range d.blocks {
		d.before[i] = d.len
		d.len += int32(bits.OnesCount64(block))
	}
}

// number is for a word that it has.
func (d *dense) number(word uint64) int32 {
	at := word - d.least
	return d.before[at/64] + int32(bits.OnesCount64(d.blocks[at/64]&(1<<(at%64)-1)))
}

// keep fills dst with the places of the keys that it has.
func (d *dense) keep(dst *[]int32, k *key.Keys) []int32 {
	kept := mem.InBitmap(mem.Resize(dst, len(k.Hashes)), expr.All(len(k.Hashes)), k.Hashes, d.least, d.blocks)
	if null := mem.Bytes(k.Null); mem.Count(null, 1) > 0 {
		return mem.Within(kept, kept, kept, null, 0, 0)
	}
	return kept
}

// A sieve is a Bloom filter of one of a key's columns. It rules most absent keys out before the other columns are read.
type sieve struct {
	part   int
	blocks []uint64
	set    int // bits
	// exact takes the place of blocks, if the column is dense and that stays in a core's cache.
	exact *dense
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
	if finest != nil && len(columns) > 1 {
		finest.exact = newDense(columns[finest.part], 0)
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
	if s.exact != nil {
		return s.exact.keep(dst, k)
	}
	kept, n := mem.Resize(dst, len(k.Hashes)), 0
	for i, word := range k.Hashes {
		block, mask := s.at(word)
		kept[n] = int32(i)
		n += mem.Bit(*block&mask == mask)
	}
	return kept[:n]
}
