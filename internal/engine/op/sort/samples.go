package sort

import (
	"bytes"
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
)

// Samples estimate what part of all rows comes before a key. They do not depend on the order in which they were
// read, and use only integers, so every machine computes the same places. Goroutines may share them.
type Samples struct {
	// knots ends with one that is beyond all keys.
	knots []knot
	// All keys that were drawn begin with prefix. heads has what follows in each, for a quick search.
	prefix []byte
	heads  []head
	ruler  ruler
	size   int
}

// A knot is a key that was drawn.
type knot struct {
	key []byte
	// Rows that have the key get the places from first to last.
	first, last uint64
	before      gap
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
	drawn = weigh(drawn)
	if s.tie(drawn); len(drawn) > 0 {
		s.prefix = commonPrefix(drawn[0].key, drawn[len(drawn)-1].key)
	}
	for _, d := range drawn {
		s.heads = append(s.heads, s.headOf(d.key))
	}
	const knotBytes = 96
	s.size = keys.Size() + knotBytes*len(drawn) + len(s.ruler)*4*len(marks{})
	return s, nil
}

// Size returns about the bytes that they take.
func (s *Samples) Size() int { return s.size }

// A draw is a key that was drawn so many times. It stands for a weight of rows, of which some are its own. The rest are in the gap before it.
type draw struct {
	key                []byte
	times, weight, own uint64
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
			all[len(all)-1].weight += unit
		} else {
			all = append(all, draw{key: key, times: 1, weight: unit})
		}
	}
	for i, d := range all {
		end, times := i+1, uint64(0)
		for ; end < len(all) && bytes.HasPrefix(all[end].key, d.key); end++ {
			times += all[end].times
		}
		for j := i + 1; j < end; j++ {
			all[j].weight = d.weight * all[j].times / times
		}
		if times == 0 {
			drawn = append(drawn, d)
		}
	}
	return drawn
}

// weigh says how much of each key's weight is its own: all if it was drawn several times, and else what Good and Turing's estimate gives.
// It also joins each few keys that were drawn once, since the gaps between single ones differ widely by chance.
func weigh(drawn []draw) (kept []draw) {
	const few = 4
	var once, twice, carried uint64
	for _, d := range drawn {
		once, twice = once+uint64(mem.Bit(d.times == 1)), twice+uint64(mem.Bit(d.times == 2))
	}
	for i, d := range drawn {
		if d.own = d.weight; d.times == 1 {
			d.own = d.weight * min(2*twice, once) / once
		}
		if carried += d.weight; i%few == 0 || d.times > 1 || i == len(drawn)-1 {
			d.weight, carried = carried, 0
			kept = append(kept, d)
		}
	}
	return kept
}

// tie makes the knots.
func (s *Samples) tie(drawn []draw) {
	const leastGap = unit / 16
	var at uint64
	for i, d := range drawn {
		at += leastGap + d.weight
		s.knots = append(s.knots, knot{d.key, at - d.own, at, s.ruler.gapBefore(drawn, i)})
	}
	s.knots = append(s.knots, knot{first: at + unit, before: s.ruler.gapBefore(drawn, len(drawn))})
	scale := math.MaxUint64 / (at + unit)
	for i := range s.knots {
		s.knots[i].first *= scale
		s.knots[i].last *= scale
	}
}

// A head is 16 bytes of a key, as a number.
type head struct{ high, low uint64 }

func (s *Samples) headOf(key []byte) head {
	rest, ok := bytes.CutPrefix(key, s.prefix)
	if !ok {
		beyond := -uint64(mem.Bit(bytes.Compare(key, s.prefix) > 0))
		return head{beyond, beyond}
	}
	return head{mem.Head(rest), mem.Head(rest[min(len(rest), 8):])}
}

// below returns 1 if h is less than another, and else 0.
func (h head) below(other head) uint64 {
	_, borrow := bits.Sub64(h.low, other.low, 0)
	_, borrow = bits.Sub64(h.high, other.high, borrow)
	return borrow
}

// place gives each key a place. Of those that it may have, luck picks one.
func (s *Samples) place(places []uint64, keys *expr.Keys, luck *rand.PCG, scratch *[]head) {
	heads := mem.Resize(scratch, len(places))
	for i := range heads {
		heads[i], places[i] = s.headOf(keys.At(i)), 0
	}
	// All binary searches take each step together, so that none waits for its last load, or has a branch to mispredict.
	for size := len(s.heads) + 1; size > 1; size -= size / 2 {
		half := uint64(size / 2)
		for i, h := range heads {
			places[i] += half & -s.heads[places[i]+half-1].below(h)
		}
	}
	for i, h := range heads {
		key, at, found := keys.At(i), int(places[i]), false
		if at < len(s.heads) && s.heads[at] == h {
			at, found = s.search(key, at)
		}
		k, from := &s.knots[at], uint64(0)
		if found {
			offset, _ := bits.Mul64(k.last-k.first, luck.Uint64())
			places[i] = k.first + offset
			continue
		}
		if at > 0 {
			from = s.knots[at-1].last
		}
		places[i] = from + k.before.divide(k.first-from, s.ruler.measure(key, k.before.shared))
	}
}

// search returns the first knot, from some one on, whose key is not less than the given one.
func (s *Samples) search(key []byte, from int) (_ int, found bool) {
	if order := bytes.Compare(s.knots[from].key, key); order >= 0 {
		return from, order == 0
	}
	i, found := slices.BinarySearchFunc(s.knots[from:len(s.heads)], key, func(k knot, key []byte) int { return bytes.Compare(k.key, key) })
	return from + i, found
}
