package stream

import (
	"math/bits"
	"sort"
)

// yields has how many rows each row of an input gave, by its offset: in two bits for each, and 16 bytes for one that gave several.
type yields struct {
	gave    []uint64 // a bit for each row that gave any
	counts  []int64  // the bits that are set before each word of gave, and in all
	several []surplus
}

// A surplus is the rows that were given beside the first of each, for the input up to and with one offset.
type surplus struct{ offset, rows int64 }

// add notes one given row for each of from, which count from base.
func (y *yields) add(base int64, from []int32) {
	words := int((base+int64(from[len(from)-1]))/64) + 1
	y.gave = append(y.gave, make([]uint64, words-len(y.gave))...)
	for _, row := range from {
		offset := base + int64(row)
		if word, bit := &y.gave[offset>>6], uint64(1)<<(offset&63); *word&bit == 0 {
			*word |= bit
		} else if n := len(y.several); n > 0 && y.several[n-1].offset == offset {
			y.several[n-1].rows++
		} else {
			y.several = append(y.several, surplus{offset, y.surplusOf(n) + 1})
		}
	}
}

// surplusOf returns that of the first n rows that gave several.
func (y *yields) surplusOf(n int) int64 {
	if n == 0 {
		return 0
	}
	return y.several[n-1].rows
}

func (y *yields) finish() {
	y.counts = make([]int64, len(y.gave)+1)
	for i, word := range y.gave {
		y.counts[i+1] = y.counts[i] + int64(bits.OnesCount64(word))
	}
}

// before returns how many rows were given for those before an offset.
func (y *yields) before(offset int64) int64 {
	rows := y.surplusOf(sort.Search(len(y.several), func(i int) bool { return y.several[i].offset >= offset }))
	if at := int(offset >> 6); at < len(y.gave) {
		return rows + y.counts[at] + int64(bits.OnesCount64(y.gave[at]&(1<<(offset&63)-1)))
	}
	return rows + y.counts[len(y.gave)]
}

// givers appends those of n rows from an offset that gave any, counted from there.
func (y *yields) givers(rows []int32, offset int64, n int) []int32 {
	for at := offset >> 6; at < int64(len(y.gave)) && at<<6 < offset+int64(n); at++ {
		for word := y.gave[at]; word != 0; word &= word - 1 {
			if row := at<<6 + int64(bits.TrailingZeros64(word)) - offset; uint64(row) < uint64(n) {
				rows = append(rows, int32(row))
			}
		}
	}
	return rows
}
