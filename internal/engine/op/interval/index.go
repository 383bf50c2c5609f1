package interval

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
)

// An Index has the partners of each key, sorted by one bound. So those that this allows are the first few, and they are
// walked from the last. Where a second bound rules one out, links lead past all others that it rules out too.
// The order of a key's matches depends only on that key's partners, unless a scale is a sample. Goroutines may share it.
type Index struct {
	scales []scale // by bound
	keys   []span
	// firsts and nodes go together. Both begin with a stand-in that no key has, and at which every chain of links ends.
	firsts []int64
	nodes  []node
	// A key's range of firsts is cut into as many equal bins as it has nodes. bins has the first node from each on.
	// That leaves a binary search few steps, unless they crowd into a few.
	bins []int32
	// words, by bound and row, is kept only if there are more than two bounds.
	words [][]int64
	// open says that a bound of some partner cannot be computed, or that a scale is a sample.
	open bool
}

// A span is the nodes of one key, and the two bounds that they go by.
type span struct {
	from, to      int32
	first, second uint8
	shift         uint8 // A bin is 1<<shift wide.
}

type node struct {
	second int64
	row    int32
	// parent is the nearest node before it whose second is less. jump is an ancestor further up,
	// chosen as in Myers's random-access stack, so that any ancestor is reached in log n steps.
	parent, jump, depth int32
}

// Partners are the rows that an Index is made of.
type Partners struct {
	Schema *columnar.Schema
	Rows   int
	Groups *index.Groups
	// Read returns some rows from one on, of which there is at least one. The batch has at least the columns that the bounds read.
	Read func(from int) (_ *columnar.Batch, rows int)
}

// Index leaves out the partners for which a bound is NULL.
func (bounds Bounds) Index(p Partners) (*Index, error) {
	x, null := &Index{scales: make([]scale, len(bounds)), keys: make([]span, p.Groups.Len())}, make([]bool, p.Rows)
	for i, b := range bounds {
		x.words, x.scales[i].room = append(x.words, make([]int64, p.Rows)), max(scaleBytes*p.Rows, leastScales)/len(bounds)
		if err := x.read(b, p, x.words[i], null, &x.scales[i]); err != nil {
			return nil, err
		}
	}
	x.firsts, x.nodes, x.bins = huge.Make[int64](1, p.Rows+2), huge.Make[node](1, p.Rows+1), huge.Make[int32](1, p.Rows+3)
	x.nodes[0].second = math.MinInt64
	var rows []int32
	var s sorter
	for key := range x.keys {
		rows = slices.DeleteFunc(append(rows[:0], p.Groups.Rows(int32(key))...), func(row int32) bool { return null[row] })
		first, second := choose(x.words, rows)
		s.sort(rows, x.words[first])
		from := len(x.nodes)
		x.link(rows, x.words[first], x.words[second])
		x.keys[key] = span{int32(from), int32(len(x.nodes)), uint8(first), uint8(second), x.cut(from)}
	}
	// A search reads where an empty span or bin begins.
	x.firsts, x.bins = append(x.firsts, 0), append(x.bins, int32(len(x.nodes)), int32(len(x.nodes)))
	if len(bounds) <= 2 {
		x.words = nil
	}
	return x, nil
}

func (x *Index) read(b bound, p Partners, words []int64, null []bool, s *scale) error {
	r, err := newReader(b.partner, b.inverted, p.Schema)
	if err != nil {
		return err
	}
	for at := 0; r.keys != nil && at < p.Rows; {
		batch, n := p.Read(at)
		around(n, func(from, to int) error {
			return r.eachKey(batch, expr.All(n)[from:to], null[at+from:], func(_ int, value []byte) { s.add(value) })
		})
		at += n
	}
	s.finish()
	x.open = x.open || s.isSample()
	for at := 0; at < p.Rows; {
		batch, n := p.Read(at)
		for _, i := range r.read(words[at:], null[at:], batch, expr.All(n), s) {
			words[at+i], x.open = math.MinInt64, true
		}
		at += n
	}
	return nil
}

// choose returns the two bounds that are most like the ends of intervals, by a sample of one key's partners. A later
// start goes with a later end, whose word is inverted. So those are the two that most often put partners in opposite orders.
func choose(words [][]int64, rows []int32) (first, second int) {
	const sampled = 64
	second, best := len(words)-1, 0
	for a := 0; a < len(words) && len(words) > 2; a++ {
		for b := a + 1; b < len(words); b++ {
			opposed, half := 0, len(rows)/2
			for i := 0; i < half; i += half/sampled + 1 {
				p, q := rows[i], rows[half+i]
				opposed += mem.Bit(cmp.Compare(words[a][p], words[a][q])*cmp.Compare(words[b][p], words[b][q]) < 0)
			}
			if opposed > best {
				first, second, best = a, b, opposed
			}
		}
	}
	return first, second
}

// link adds the nodes of one key's rows, which are sorted.
func (x *Index) link(rows []int32, firsts, seconds []int64) {
	before := int32(0)
	for _, row := range rows {
		n := node{second: seconds[row], row: row, parent: before}
		for n.parent != 0 && x.nodes[n.parent].second >= n.second {
			n.parent = x.nodes[n.parent].parent
		}
		parent := &x.nodes[n.parent]
		above := &x.nodes[parent.jump]
		if n.depth, n.jump = parent.depth+1, n.parent; parent.depth-above.depth == above.depth-x.nodes[above.jump].depth {
			n.jump = above.jump
		}
		before, x.nodes, x.firsts = int32(len(x.nodes)), append(x.nodes, n), append(x.firsts, firsts[row])
	}
}

// cut adds the bins of the last key, whose nodes begin at from, and returns their shift.
func (x *Index) cut(from int) (shift uint8) {
	firsts := x.firsts[from:]
	if n := len(firsts); n > 0 {
		shift = uint8(bits.Len64(uint64(firsts[n-1]-firsts[0]) / uint64(n)))
	}
	for i, word := range firsts {
		for bin := from + int(uint64(word-firsts[0])>>shift); len(x.bins) <= bin; {
			x.bins = append(x.bins, int32(from+i))
		}
	}
	for len(x.bins) < len(x.nodes) {
		x.bins = append(x.bins, int32(len(x.nodes)))
	}
	return shift
}

// A sorter holds scratch space.
type sorter struct{ packed, spare []uint64 }

// sort sorts rows by their words, and keeps the order of equal ones.
func (s *sorter) sort(rows []int32, words []int64) {
	const fewForRadix = 128
	byWord := func(a, b int32) int { return cmp.Compare(words[a], words[b]) }
	if len(rows) <= fewForRadix {
		slices.SortStableFunc(rows, byWord)
	}
	if slices.IsSortedFunc(rows, byWord) {
		return
	}
	least := words[slices.MinFunc(rows, byWord)]
	width := bits.Len64(uint64(words[slices.MaxFunc(rows, byWord)] - least))
	for shift := 0; shift < width; shift += 32 {
		packed := mem.Resize(&s.packed, len(rows))
		for i, row := range rows {
			packed[i] = uint64(words[row]-least)>>shift<<32 | uint64(row)
		}
		s.packed, s.spare = index.SortByHighHalf(packed, mem.Resize(&s.spare, len(rows)), min(width-shift, 32))
		for i, v := range s.packed {
			rows[i] = int32(v)
		}
	}
}
