package sort

import (
	"bytes"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// A Sorter is a stable radix sort that begins with the highest bits. It moves 8 bytes of each key along
// with its row, and goes back to the keys only for rows that agree in those.
type Sorter struct {
	keys           *expr.Keys
	entries, spare []entry
	rows           []int32
}

type entry struct {
	head uint64 // 8 bytes of the key, from the depth at which it is being sorted
	row  int32
}

const (
	// sorterBytes is what it needs for each row.
	sorterBytes = 36
	// fewEntries are sorted by insertion.
	fewEntries = 24
	// Keys that are still together after mostPasses, as when each pass parts only one from the rest, are compared instead.
	mostPasses = 32
)

// First returns the rows of the limit least keys, in order. They are valid until the next call.
func (s *Sorter) First(keys *expr.Keys, limit int) []int32 {
	s.keys = keys
	entries := mem.Resize(&s.entries, keys.Len())
	for row := range entries {
		entries[row] = entry{mem.Head(keys.At(row)), int32(row)}
	}
	s.sort(entries, mem.Resize(&s.spare, len(entries)), limit, 0, mostPasses)
	rows := mem.Resize(&s.rows, min(limit, len(entries)))
	for i := range rows {
		rows[i] = entries[i].row
	}
	return rows
}

// sort puts the limit least of some entries first, in order. Their keys agree in depth bytes, and go on beyond those.
func (s *Sorter) sort(entries, spare []entry, limit, depth, passes int) {
	if len(entries) <= fewEntries {
		s.insert(entries, depth)
		return
	}
	if passes == 0 {
		slices.SortStableFunc(entries, func(a, b entry) int { return s.compare(a, b, depth) })
		return
	}
	differing := differingBits(entries)
	for ; differing == 0; differing = differingBits(entries) {
		if depth += 8; len(s.keys.At(int(entries[0].row))) <= depth {
			return // All are equal, since no key begins with another.
		}
		for i, e := range entries {
			entries[i].head = mem.Head(s.keys.At(int(e.row))[depth:])
		}
	}
	var room [256]int32
	width := min(bits.Len(uint(len(entries))), 8)
	ends, shift, mask := room[:1<<width], max(bits.Len64(differing)-width, 0)&63, byte(1<<width-1)
	for _, e := range entries {
		room[byte(e.head>>shift)&mask]++
	}
	at := int32(0)
	for digit, count := range ends {
		ends[digit], at = at, at+count
	}
	for _, e := range entries {
		end := &room[byte(e.head>>shift)&mask]
		spare[*end] = e
		*end++
	}
	copy(entries, spare)
	from := 0
	for _, end := range ends {
		if int(end) > from+1 && from < limit {
			s.sort(entries[from:end], spare, limit-from, depth, passes-1)
		}
		from = int(end)
	}
}

func differingBits(entries []entry) (differing uint64) {
	for _, e := range entries {
		differing |= e.head ^ entries[0].head
	}
	return differing
}

func (s *Sorter) insert(entries []entry, depth int) {
	for i := 1; i < len(entries); i++ {
		e, at := entries[i], i
		for ; at > 0 && (entries[at-1].head > e.head || entries[at-1].head == e.head && s.compare(entries[at-1], e, depth) > 0); at-- {
			entries[at] = entries[at-1]
		}
		entries[at] = e
	}
}

func (s *Sorter) compare(a, b entry, depth int) int {
	return bytes.Compare(s.keys.At(int(a.row))[depth:], s.keys.At(int(b.row))[depth:])
}
