package interval

import (
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// A scale has distinct values of the partners in order, as expr.KeyOf writes them. It is for a type that does not fit a word.
// If it has no room for all, it has a sample. Values that differ may then have one word, so its bound lets some pairs too many through.
type scale struct {
	values []string
	room   int  // bytes that are left
	halved uint // how often
	draws  rand.PCG
}

// All scales of an Index may take so many bytes for each partner, or else leastScales.
const scaleBytes, leastScales = 8, 2 << 20

func valueBytes(length int) int {
	const header = 32 // of a string, in a slice that has just grown
	return header + length
}

func (s *scale) add(value []byte) {
	if s.draws.Uint64()&(1<<s.halved-1) != 0 {
		return
	}
	s.values, s.room = append(s.values, string(value)), s.room-valueBytes(len(value))
	if s.room >= 0 {
		return
	}
	s.halved++
	s.values = slices.DeleteFunc(s.values, func(v string) bool {
		drop := s.draws.Uint64()&1 == 0
		s.room += mem.Bit(drop) * valueBytes(len(v))
		return drop
	})
}

// finish comes after the last add.
func (s *scale) finish() {
	slices.Sort(s.values)
	s.values = slices.Compact(s.values)
}

func (s *scale) isSample() bool { return s.halved > 0 }

// word returns an odd number for a value that the scale has, and for any other the even one between its neighbours'.
func (s *scale) word(value []byte) int64 {
	place, found := slices.BinarySearch(s.values, string(value))
	return int64(2*place + mem.Bit(found))
}

// hasTies reports whether partners with a row's word may yet be less or greater than the row.
func (s *scale) hasTies(word int64, inverted bool) bool {
	return s.isSample() && (word&1 == 1) == inverted
}
