package index

import (
	"bytes"
	"iter"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// Groups has the rows of each key, by the key's number. Goroutines may share it.
type Groups struct {
	// rows has each key's rows together, from starts[key] to starts[key+1]. If no
	// key has several there are no starts, and rows[key+1] is its row or None.
	rows, starts []int32
	// The one row of each of the first inOrder keys has the key's number, which spares a cache miss.
	inOrder int32
}

// Range is the rows From to To, not including To.
type Range struct{ From, To int32 }

// NewGroups groups rows by their keys, which are numbers below n. A key's rows
// come as they do in order, which must cover each row once.
func NewGroups(keyOf []int32, n int, order []Range) *Groups {
	g := &Groups{rows: slices.Repeat([]int32{None}, n+1)}
	for row, key := range keyOf {
		if g.rows[key+1] != None {
			return sortIntoGroups(keyOf, n, order)
		}
		g.rows[key+1], g.inOrder = int32(row), g.inOrder+int32(bit(int(key) == row)&bit(int(g.inOrder) == row))
	}
	return g
}

// sortIntoGroups is a counting sort.
func sortIntoGroups(keyOf []int32, n int, order []Range) *Groups {
	// next[key+1] moves from where the key's rows begin to where they end.
	next := make([]int32, n+2)
	for _, key := range keyOf {
		next[key+2]++
	}
	for key := range n {
		next[key+2] += next[key+1]
	}
	g := &Groups{rows: make([]int32, len(keyOf)), starts: next[:n+1]}
	for _, r := range order {
		for row := r.From; row < r.To; row++ {
			at := &next[keyOf[row]+1]
			g.rows[*at] = row
			*at++
		}
	}
	return g
}

// Rows returns the rows of a key, in order.
func (g *Groups) Rows(key int32) []int32 {
	if g.starts != nil {
		return g.rows[g.starts[key]:g.starts[key+1]]
	}
	return g.rows[key+1:][:bit(g.rows[key+1] != None)]
}

// only returns the row of a key, or None, if no key has several.
func (g *Groups) only(key int32) int32 {
	isInOrder := (key - g.inOrder) >> 31
	return g.rows[(key+1)&^isInOrder] & (key | ^isInOrder)
}

// Prefetch has what Count reads of some keys brought to the cache.
func (g *Groups) Prefetch(keys []int32) {
	if g.starts != nil {
		mem.Prefetch(g.starts, keys)
	} else if int(g.inOrder) < g.Len()/2 {
		mem.Prefetch(g.rows[1:], keys)
	}
}

// Count returns how many rows a key has, which may be None.
func (g *Groups) Count(key int32) int32 {
	if g.starts == nil {
		return int32(bit(g.only(key) != None))
	}
	return g.starts[key+1] - g.starts[max(key, 0)]
}

// NotEmpty flags those of the first n keys that have a row.
func (g *Groups) NotEmpty(n int) Bitset {
	flags := NewBitset(n)
	for i := range flags {
		first, end, word := max(32*i, 1), min(32*i+32, n+1), uint32(0) // Bit 0 is None's.
		for at := end - 1; at >= first && g.starts == nil; at-- {
			word = word<<1 | ^uint32(g.rows[at])>>31
		}
		for at := end - 1; at >= first && g.starts != nil; at-- {
			word = word<<1 | uint32(g.starts[at-1]-g.starts[at])>>31
		}
		flags[i].Store(word << (first % 32))
	}
	return flags
}

// Len returns how many keys there are.
func (g *Groups) Len() int {
	if g.starts == nil {
		return len(g.rows) - 1
	}
	return len(g.starts) - 1
}

// Most returns a number of rows that no key exceeds.
func (g *Groups) Most() int {
	most := int32(1)
	for key := 1; key < len(g.starts); key++ {
		most = max(most, g.starts[key]-g.starts[key-1])
	}
	return int(most)
}

// AreSingle reports whether no key has several rows.
func (g *Groups) AreSingle() bool { return g.starts == nil }

// ByRow replaces some keys, but for negative ones, with their rows, of which there are n in all. It returns the groups in which
// each row is its own key. No key may have several.
func (g *Groups) ByRow(keys []int32, n int) *Groups {
	for i, key := range keys {
		keys[i] = g.only(key)
	}
	rows := make([]int32, n+1)
	for i := range rows {
		rows[i] = int32(i - 1)
	}
	return &Groups{rows: rows, inOrder: int32(n)}
}

// Pairs are matches: each is a place in a list of keys, and a row of that key.
type Pairs struct{ Places, Rows []int32 }

// Len returns how many there are.
func (p Pairs) Len() int { return len(p.Rows) }

// Slice returns the pairs from to to.
func (p Pairs) Slice(from, to int) Pairs { return Pairs{p.Places[from:to], p.Rows[from:to]} }

// Match calls do with the matches of keys, which may be None, in order. There may be
// millions, so do gets about most pairs at a time, in the memory of room. It may reorder
// them.
func (g *Groups) Match(keys []int32, most int, room *Pairs, do func(Pairs) error) error {
	most = max(most, len(keys))
	room.Places, room.Rows = slices.Grow(room.Places[:0], most+1), slices.Grow(room.Rows[:0], most+1)
	p, n := room.Slice(0, most+1), 0
	if g.starts == nil {
		return do(p.Slice(0, g.matchUnique(keys, p)))
	}
	for place, key := range keys {
		if key == None {
			continue
		}
		for _, row := range g.rows[g.starts[key]:g.starts[key+1]] {
			p.Places[n], p.Rows[n] = int32(place), row
			n++
			if n == most {
				if err := do(p.Slice(0, n)); err != nil {
					return err
				}
				n = 0
			}
		}
	}
	return do(p.Slice(0, n))
}

// matchUnique loads all rows before it uses any, so that its cache misses overlap. Inlined,
// its first loop would be short of registers and longer, and fewer would.
//
//go:noinline
func (g *Groups) matchUnique(keys []int32, p Pairs) (n int) {
	found := p.Rows[:len(keys)]
	if int(g.inOrder) == g.Len() {
		found = keys
	} else {
		for place, key := range keys {
			found[place] = g.only(key)
		}
	}
	for first, some := range Occupied(found) {
		for i, row := range some {
			p.Places[n], p.Rows[n] = int32(first+i), row
			n += bit(row != None)
		}
	}
	return n
}

var nones = bytes.Repeat([]byte{0xff}, 4*64)

// Occupied yields stretches of some numbers, each with its place. It leaves out those that have only None, as most do if few rows match.
func Occupied(numbers []int32) iter.Seq2[int, []int32] {
	return func(yield func(int, []int32) bool) {
		for first, step := 0, len(nones)/4; first < len(numbers); first += step {
			some := numbers[first:min(first+step, len(numbers))]
			if !bytes.Equal(mem.Bytes(some), nones[:4*len(some)]) && !yield(first, some) {
				return
			}
		}
	}
}
