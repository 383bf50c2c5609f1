package interval

import (
	"math"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/index"
)

// A Search finds the partners of rows, batch after batch. One goroutine owns it.
type Search struct {
	bounds  Bounds
	readers []*reader

	index *Index
	keys  []int32
	words [][]int64 // by bound and row
	null  []bool
	// next has, for each row, the node from which its walk goes on.
	next []int32
}

// Search returns one for rows of a schema.
func (bounds Bounds) Search(schema *columnar.Schema) (*Search, error) {
	s := &Search{bounds: bounds, words: make([][]int64, len(bounds))}
	for _, b := range bounds {
		r, err := newReader(b.row, b.inverted, schema)
		if err != nil {
			return nil, err
		}
		s.readers = append(s.readers, r)
	}
	return s, nil
}

// Begin begins with some rows of a batch, and the numbers of their keys. It reports false if a bound cannot be computed, which
// another conjunct may guard against. Take then also gives the pairs that only such a bound could rule out.
func (s *Search) Begin(x *Index, b *columnar.Batch, rows, keys []int32) (exact bool) {
	s.index, s.keys, exact = x, keys, !x.open
	null := mem.Resize(&s.null, len(rows))
	clear(null)
	for i, r := range s.readers {
		words := mem.Resize(&s.words[i], len(rows))
		failed := r.read(words, null, b, rows, &x.scales[i])
		for row := 0; s.bounds[i].strict && row < len(words); row++ {
			if x.scales[i].hasTies(words[row], s.bounds[i].inverted) {
				continue
			}
			null[row] = null[row] || words[row] == math.MinInt64
			words[row]--
		}
		for _, row := range failed {
			words[row], exact = math.MaxInt64, false
		}
	}
	mem.Resize(&s.next, len(rows))
	for from := 0; from < len(rows); from += blockRows {
		s.bisect(from, min(from+blockRows, len(rows)))
	}
	return exact
}

// blockRows is how many binary searches go on together, so that their cache misses overlap.
const blockRows = 64

// bisect finds, for some rows, the last node that the first bound allows. No branch waits for a bin or a node.
func (s *Search) bisect(from, to int) {
	var limits [blockRows]int64
	var lengths [blockRows]int32 // At first they have all bits set for the rows that have a bin.
	firsts, bins, at, longest := s.index.firsts, s.index.bins, s.next[from:to], int32(0)
	for i, key := range s.keys[from:to] {
		span := s.index.keys[key]
		least, limit, isOpen := firsts[span.from], s.words[span.first][from+i], !s.null[from+i] && span.from < span.to
		at[i], limits[i] = span.from, limit
		if isOpen && limit >= least {
			at[i], lengths[i] = span.from+int32(min(uint64(limit-least)>>(span.shift%64), uint64(span.to-span.from-1))), -1
		}
	}
	for i, bin := range at {
		at[i] = bins[bin]
		lengths[i%blockRows] &= bins[bin+1] - bins[bin]
		longest |= lengths[i%blockRows]
	}
	for ; longest > 1; longest -= longest / 2 {
		for i, base := range at {
			half := lengths[i%blockRows] >> 1
			at[i] = base + half&-int32(mem.Bit(firsts[base+half] <= limits[i%blockRows]))
			lengths[i%blockRows] -= half
		}
	}
	for i, base := range at {
		at[i] = base - 1 + lengths[i%blockRows]&int32(mem.Bit(firsts[base] <= limits[i%blockRows]))
	}
}

// Take appends to p the next partners of some rows, at most so many of each, until p is at its capacity. The rows, and the pairs' Places,
// are places among those of Begin. It returns how many of the rows it has dealt with.
func (s *Search) Take(p *index.Pairs, rows []int32, each int) (done int) {
	nodes, n := s.index.nodes, p.Len()
	places, partners := p.Places[:cap(p.Rows)], p.Rows[:cap(p.Rows)]
	for ; done < len(rows); done++ {
		if done%blockRows == 0 {
			s.prefetch(rows[done:min(done+blockRows, len(rows))])
		}
		row := rows[done]
		span, at, most := s.index.keys[s.keys[row]], s.next[row], n+min(each, len(partners)-n)
		for limit := s.words[span.second][row]; at >= span.from && n < most; {
			switch node := &nodes[at]; {
			case node.second <= limit:
				places[n], partners[n] = row, node.row
				n, at = n+mem.Bit(s.index.words == nil || s.allows(row, node.row)), at-1
			case nodes[node.jump].second > limit:
				at = node.jump
			default:
				at = node.parent
			}
		}
		if s.next[row] = at; n == len(partners) {
			break
		}
	}
	*p = index.Pairs{Places: places[:n], Rows: partners[:n]}
	return done
}

// HasMore reports whether Take may find another partner for a row.
func (s *Search) HasMore(row int32) bool { return s.next[row] >= s.index.keys[s.keys[row]].from }

// allows tests all bounds.
func (s *Search) allows(row, partner int32) bool {
	for i, words := range s.index.words {
		if words[partner] > s.words[i][row] {
			return false
		}
	}
	return true
}

// prefetch reads the nodes with which some walks begin. The result is only there so that the reads are not optimised away.
//
//go:noinline
func (s *Search) prefetch(rows []int32) (sum int64) {
	for _, row := range rows {
		node := &s.index.nodes[s.next[row]]
		sum += node.second + int64(node.jump)
	}
	return sum
}
