// Package index finds a key's rows. A Set gives each distinct key a number, and
// Groups has the rows of each number.
package index

import (
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
)

// None is the number of a key that is Null, or not in the Set.
const None = -1

// What a Set that has grown takes for each key beside the key's bytes, and what it and Groups
// take for each row of a table whose keys are unique.
const (
	KeyBytes = 28
	RowBytes = KeyBytes + 8
)

// blockKeys is how many keys are looked up together: few enough for their buckets
// to stay in the nearest cache.
const blockKeys = 256

// Set numbers distinct keys from 0, in the order in which they were first added.
// Goroutines may share a Set that none of them adds to.
type Set struct {
	// Keys has them all, by number.
	Keys    key.Keys
	buckets []bucket
}

// A bucket is half a cache line. Its low six bytes of tags have a byte of each key's hash, or 0,
// so that one comparison tests all. The rest has a bit for keys that found the bucket full.
type bucket struct {
	tags    uint64
	numbers [6]int32
}

const lowBits, highBits, allTags = 0x010101010101, 0x808080808080, 1<<48 - 1

// The top of a hash chose the rank, so it is much the same for all the keys of a partition.
func home(hash uint64, buckets []bucket) int {
	return int(uint64(uint32(hash)) * uint64(len(buckets)) >> 32)
}
func tag(hash uint64) uint64      { return max(hash>>32&0xff, 1) }
func overflow(hash uint64) uint64 { return 1 << (48 + hash>>40&15) }

// matches has a bit in the byte of each tag that is the hash's, and seldom in a later one.
func (b *bucket) matches(hash uint64) uint64 {
	x := b.tags ^ tag(hash)*lowBits
	return (x - lowBits) &^ x & highBits
}

// NewSet returns a Set that has to grow only if it gets more keys than expected.
func NewSet(expected int) *Set {
	s := &Set{Keys: key.Keys{Null: make([]bool, 0, expected)}}
	s.resize(expected + blockKeys)
	return s
}

// Len returns how many keys there are.
func (s *Set) Len() int { return len(s.Keys.Hashes) }

// Size returns about how many bytes the keys take.
func (s *Set) Size() int { return SizeOf(&s.Keys) }

// SizeOf returns the Size of a set of some distinct keys.
func SizeOf(keys *key.Keys) int { return len(keys.Hashes)*KeyBytes + keys.Size() }

// keysToABucket leaves a third of the places free, so that few keys overflow.
const keysToABucket = 4

func (s *Set) resize(keys int) {
	s.buckets = huge.Make[bucket](keys/keysToABucket+1, keys/keysToABucket+1)
	s.Keys.Hashes = append(huge.Make[uint64](0, keys), s.Keys.Hashes...)
	var homes [blockKeys]int32
	for number, hash := range s.Keys.Hashes {
		if number%blockKeys == 0 {
			for i, hash := range s.Keys.Hashes[number:min(number+blockKeys, s.Len())] {
				homes[i] = int32(home(hash, s.buckets))
			}
			mem.Prefetch(s.buckets, homes[:])
		}
		s.place(hash, int32(number))
	}
}

func (s *Set) place(hash uint64, number int32) {
	for i := home(hash, s.buckets); ; i = (i + 1) % len(s.buckets) {
		b := &s.buckets[i]
		if used := (bits.Len64(b.tags&allTags) + 7) / 8; used < len(b.numbers) {
			b.tags, b.numbers[used] = b.tags|tag(hash)<<(8*used), number
			return
		}
		b.tags |= overflow(hash)
	}
}

// search returns the number of a row's key, which with add it adds if it is new.
func (s *Set) search(keys *key.Keys, row int, add bool) int32 {
	hash := keys.Hashes[row]
	for i := home(hash, s.buckets); ; i = (i + 1) % len(s.buckets) {
		b := &s.buckets[i]
		for m := b.matches(hash); m != 0; m &= m - 1 {
			n := b.numbers[bits.TrailingZeros64(m)/8]
			if s.Keys.Hashes[n] == hash && (keys.Words() || s.Keys.Equal(int(n), keys, row)) {
				return n
			}
		}
		if b.tags&overflow(hash) == 0 {
			break
		}
	}
	if !add {
		return None
	}
	s.place(hash, int32(s.Len()))
	s.Keys.AppendRow(keys, row)
	return int32(s.Len() - 1)
}

// settle numbers the rows from first on by the first tag that matches, and checks those numbers. It returns
// the rows that it leaves at None though they may be in the Set, or with add, all that it leaves but the Null ones.
func (s *Set) settle(found []int32, keys *key.Keys, first int, add bool, rest *[blockKeys]uint8) []uint8 {
	all, n := keys.Hashes, len(found)
	hashes, next := all[first:][:n], all[min(first+n, len(all)-n):][:n]
	held := s.Keys.Hashes[:max(s.Len(), 1)]
	if guess(found, hashes, next, s.buckets, held); keys.Words() {
		confirm(found, hashes, held)
	} else {
		s.Keys.Prefetch(found)
		for i, number := range found {
			if number >= 0 && !s.Keys.Equal(int(number), keys, first+i) {
				found[i] = doubtful
			}
		}
	}
	return rest[:unsettled(rest, found, keys.Null[first:][:n], None+int32(bit(add)))]
}

// addWords is search for some rows of keys that are words. Nearly all are new, and have room at home.
func (s *Set) addWords(found []int32, keys *key.Keys, first int, rows []uint8) {
	hashes := keys.Hashes[first:][:len(found)]
	for len(rows) > 0 {
		held, n := s.Keys.Hashes[:cap(s.Keys.Hashes)], s.Len()
		for ; len(rows) > 0 && n < len(held); rows, n = rows[1:], n+1 {
			hash := hashes[rows[0]]
			b := &s.buckets[home(hash, s.buckets)]
			used := uint(bits.Len64(b.tags&allTags)+7) / 8
			if b.matches(hash) != 0 || used >= uint(len(b.numbers)) {
				break
			}
			b.tags, b.numbers[used], held[n], found[rows[0]] = b.tags|tag(hash)<<(8*used), int32(n), hash, int32(n)
		}
		clear(mem.Extend(&s.Keys.Null, n-s.Len()))
		if s.Keys.Hashes = held[:n]; len(rows) > 0 {
			found[rows[0]], rows = s.search(keys, first+int(rows[0]), true), rows[1:]
		}
	}
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Add appends the number of each of keys to numbers, and adds those that are new.
func (s *Set) Add(numbers []int32, keys *key.Keys) []int32 { return s.number(numbers, keys, true) }

// AddRow adds the key of one row, which is not Null, and reports whether it was new.
func (s *Set) AddRow(keys *key.Keys, row int) bool {
	s.reserve(1)
	before := s.Len()
	return int(s.search(keys, row, true)) == before
}

// reserve makes room for n more keys.
func (s *Set) reserve(n int) {
	if s.Len()+n > keysToABucket*len(s.buckets) {
		s.resize(2 * (s.Len() + n))
	}
}

// Find appends the number of each of keys to numbers.
func (s *Set) Find(numbers []int32, keys *key.Keys) []int32 { return s.number(numbers, keys, false) }

func (s *Set) number(numbers []int32, keys *key.Keys, add bool) []int32 {
	before, n := len(numbers), len(keys.Hashes)
	numbers = slices.Grow(numbers, n)[:before+n]
	var buffer [blockKeys]uint8
	for first := 0; first < n; first += blockKeys {
		found := numbers[before:][first:min(first+blockKeys, n)]
		if add {
			s.reserve(blockKeys)
		}
		rest := s.settle(found, keys, first, add, &buffer)
		if add && keys.Words() {
			s.addWords(found, keys, first, rest)
			continue
		}
		for _, i := range rest {
			found[i] = s.search(keys, first+int(i), add)
		}
	}
	return numbers
}
