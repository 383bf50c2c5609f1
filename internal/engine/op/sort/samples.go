package sort

import (
	"bytes"
	"context"
	"math"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
)

// Samples estimate what part of all rows comes before a key. They do not depend on the order in which they were
// read, and use only integers, so every machine computes the same places. Goroutines may share them.
type Samples struct {
	knots []knot
	heads []uint64 // the first bytes of each knot's key, for a quick search
	ruler ruler
	// step is the usual distance between two knots on the ruler.
	step uint64
	size int
}

// A knot is a key that was drawn.
type knot struct {
	key []byte
	// Rows that have the key get the places from first to last. Those before it, back to the last knot's, are its gap.
	first, last uint64
	// The keys in the gap agree in so many bytes. From there on they measure from low to low+span.
	shared    int
	low, span uint64
}

// ReadSamples reads what a Sample gave.
func ReadSamples(ctx context.Context, rows op.Rows) (*Samples, error) {
	var keys expr.Keys
	var passing []int32
	err := rows.Read(ctx, op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		for _, row := range stream.Passing(b, &passing) {
			keys.Append(b.Columns[0].Bytes(int(row)))
		}
		return nil
	}})
	if err != nil {
		return nil, err
	}
	drawn := tally(&keys)
	s := &Samples{ruler: newRuler(drawn)}
	s.tie(drawn)
	const knotBytes = 72
	s.size = keys.Size() + knotBytes*len(drawn) + len(s.ruler)*4*len(marks{})
	return s, nil
}

// Size returns about the bytes that they take.
func (s *Samples) Size() int { return s.size }

// A draw is a key that was drawn so many times, each of which has so much weight.
type draw struct {
	key           []byte
	times, weight uint64
}

// unit is the weight of a sample, which is large so that it can be divided.
const unit = 1 << 16

// tally returns the distinct keys in order. Whole long keys take over the weight of their beginning.
func tally(keys *expr.Keys) (drawn []draw) {
	var all []draw
	sorted := make([][]byte, keys.Len())
	for i := range sorted {
		sorted[i] = keys.At(i)
	}
	slices.SortFunc(sorted, bytes.Compare) // A sorter would not do, since one sample may begin with another.
	for _, key := range sorted {
		if len(all) > 0 && bytes.Equal(all[len(all)-1].key, key) {
			all[len(all)-1].times++
		} else {
			all = append(all, draw{key, 1, unit})
		}
	}
	for i, d := range all {
		end, times := i+1, uint64(0)
		for ; end < len(all) && bytes.HasPrefix(all[end].key, d.key); end++ {
			times += all[end].times
		}
		for j := i + 1; j < end; j++ {
			all[j].weight = unit * d.times / times
		}
		if times == 0 {
			drawn = append(drawn, d)
		}
	}
	return drawn
}

// tie makes the knots. A key that was drawn several times gets places for all its weight. One that was drawn once mostly
// stands for keys that were not drawn, which lie in the gaps. Good and Turing's estimate says how much is its own.
func (s *Samples) tie(drawn []draw) {
	var once, twice uint64
	for _, d := range drawn {
		once, twice = once+uint64(mem.Bit(d.times == 1)), twice+uint64(mem.Bit(d.times == 2))
	}
	const leastGap = unit / 16
	var at uint64
	for i, d := range drawn {
		own := d.weight * d.times
		if d.times == 1 {
			own = own * min(2*twice, once) / once
		}
		k := knot{key: d.key, first: at + leastGap + d.weight*d.times - own}
		if i > 0 {
			before := drawn[i-1].key
			for k.shared < min(len(before), len(d.key)) && before[k.shared] == d.key[k.shared] {
				k.shared++
			}
			k.low = s.ruler.measure(before, k.shared)
			k.span = s.ruler.measure(d.key, k.shared) - k.low
		}
		k.last = k.first + own
		s.knots, s.heads, at = append(s.knots, k), append(s.heads, mem.Head(d.key)), k.last
	}
	scale := math.MaxUint64 / (at + unit)
	for i := range s.knots {
		s.knots[i].first *= scale
		s.knots[i].last *= scale
	}
	if n := len(drawn); n > 0 {
		s.step = (s.ruler.measure(drawn[n-1].key, 0)-s.ruler.measure(drawn[0].key, 0))/uint64(n) + 1
	}
}

// place returns that of a row. Of the places that its key may have, luck picks one.
func (s *Samples) place(key []byte, luck uint64) uint64 {
	if len(s.knots) == 0 {
		return s.ruler.measure(key, 0) << (64 - rulerBits)
	}
	i, found := s.search(key)
	k := &s.knots[min(i, len(s.knots)-1)]
	switch {
	case found:
		offset, _ := bits.Mul64(k.last-k.first, luck)
		return k.first + offset
	case i == 0: // The outer gaps have no end, so their places thin out with the distance.
		return share(k.first, s.step, s.step+s.ruler.measure(k.key, 0)-s.ruler.measure(key, 0))
	case i == len(s.knots):
		return ^share(^k.last, s.step, s.step+s.ruler.measure(key, 0)-s.ruler.measure(k.key, 0))
	}
	from := s.knots[i-1].last
	return from + share(k.first-from, s.ruler.measure(key, k.shared)-k.low, k.span+1)
}

// search returns the first knot whose key is not less than the given one.
func (s *Samples) search(key []byte) (_ int, found bool) {
	head := mem.Head(key)
	from := countBelow(s.heads, head)
	if from == len(s.heads) || s.heads[from] != head {
		return from, false
	}
	alike := s.knots[from:]
	if head < math.MaxUint64 {
		alike = alike[:countBelow(s.heads[from:], head+1)]
	}
	i, found := slices.BinarySearchFunc(alike, key, func(k knot, key []byte) int { return bytes.Compare(k.key, key) })
	return from + i, found
}

// countBelow is a binary search, in at least one number, without a branch to mispredict.
func countBelow(sorted []uint64, x uint64) (n int) {
	for size := len(sorted); size > 1; size -= size / 2 {
		n += size / 2 & -mem.Bit(sorted[n+size/2-1] < x)
	}
	return n + mem.Bit(sorted[n] < x)
}

// share returns x*part/whole, for a part that is not above the whole.
func share(x, part, whole uint64) uint64 {
	high, low := bits.Mul64(x, part)
	quotient, _ := bits.Div64(high, low, whole)
	return quotient
}
