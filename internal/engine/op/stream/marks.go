package stream

import (
	"math/bits"
	"sort"
)

// Marks count something for each row of a morsel, by its offset, such as the rows that it gave. They take
// two bits for a row, and 16 bytes for one with several marks. The zero value has none.
type Marks struct {
	marked  []uint64 // a bit for each row that has any
	counts  []int64  // the bits that are set before each word of marked, and in all
	several []surplus
}

// A surplus is the marks beside the first of each row, up to and with one offset.
type surplus struct{ offset, rows int64 }

// Add marks some rows, which count from base. They may repeat but never fall, from one call to the next either.
func (m *Marks) Add(base int64, from []int32) {
	if len(from) == 0 {
		return
	}
	words := int((base+int64(from[len(from)-1]))/64) + 1
	m.marked = append(m.marked, make([]uint64, words-len(m.marked))...)
	for _, row := range from {
		offset := base + int64(row)
		if word, bit := &m.marked[offset>>6], uint64(1)<<(offset&63); *word&bit == 0 {
			*word |= bit
		} else if n := len(m.several); n > 0 && m.several[n-1].offset == offset {
			m.several[n-1].rows++
		} else {
			m.several = append(m.several, surplus{offset, m.surplusOf(n) + 1})
		}
	}
}

// surplusOf returns that of the first n rows that have several.
func (m *Marks) surplusOf(n int) int64 {
	if n == 0 {
		return 0
	}
	return m.several[n-1].rows
}

func (m *Marks) finish() {
	m.counts = make([]int64, len(m.marked)+1)
	for i, word := range m.marked {
		m.counts[i+1] = m.counts[i] + int64(bits.OnesCount64(word))
	}
}

// before returns the marks of the rows before an offset.
func (m *Marks) before(offset int64) int64 {
	rows := m.surplusOf(sort.Search(len(m.several), func(i int) bool { return m.several[i].offset >= offset }))
	if at := int(offset >> 6); at < len(m.marked) {
		return rows + m.counts[at] + int64(bits.OnesCount64(m.marked[at]&(1<<(offset&63)-1)))
	}
	return rows + m.counts[len(m.marked)]
}

// Among appends those of n rows from an offset that have a mark, counted from there.
func (m *Marks) Among(rows []int32, offset int64, n int) []int32 {
	for at := offset >> 6; at < int64(len(m.marked)) && at<<6 < offset+int64(n); at++ {
		for word := m.marked[at]; word != 0; word &= word - 1 {
			if row := at<<6 + int64(bits.TrailingZeros64(word)) - offset; uint64(row) < uint64(n) {
				rows = append(rows, int32(row))
			}
		}
	}
	return rows
}
