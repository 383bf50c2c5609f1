package expr

import (
	"math"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// The quantile of a group that no worker has room for takes two passes. The first keeps one value in bracketStride, and finds
// two that surely lie on either side of the quantile. The second keeps the few values between those, and counts the others.
// Which two are found depends on how the rows were divided, but the quantile does not. See journal/aggregates-without-order.md.

const bracketStride = 64

// bracketType has the two values, as a wordSelector keeps them.
var bracketType = Type{Kind: Struct, Names: []string{"low", "high"}, Children: []Type{{Kind: BigInt}, {Kind: BigInt}}}

func bracketAggregate() aggregate {
	return aggregate{
		Entry: Entry{Name: "bracket", Meaning: Internal}, values: 1, parameter: true, states: "bracket", size: AllRowsState,
		bind: func(*Aggregate) error { return errTypes },
		start: func(a *Aggregate) (accumulator, Type) {
			return &brackets{wordSelector: wordSelector{filler: filler{heap: new(heap)}}, fraction: a.fraction()}, Type{Kind: Blob}
		},
	}
}

// Bracket returns the first of two passes, or nil if a cannot be computed so.
func (a *Aggregate) Bracket() *Aggregate {
	if aggregates[a.Op].states != "quantile" || len(a.Args) > 1 || !a.Args[0].Type.FitsWord() {
		return nil
	}
	return &Aggregate{Op: "bracket", Type: bracketType, Args: a.Args, Parameter: a.Parameter, Filter: a.Filter}
}

// Within returns the second pass. Each row has the result of the Bracket of its group in a column.
func (a *Aggregate) Within(column int) *Aggregate {
	second := *a
	second.Args = []*Expr{a.Args[0], Column(column, bracketType)}
	return &second
}

// sendWords fills in partial states. Each has what appendOne makes of a group's words, which it may reorder.
func (s *wordSelector) sendWords(out *vector, groups []int32, appendOne func(dst, words []int64, group int32) []int64) {
	var sent []int64
	for i, g := range groups {
		words := s.few[0][:0]
		for data := range s.of(g) {
			words = append(words, mem.View[int64](data)...)
		}
		if s.few[0], out.starts[i] = words, 8*len(sent); len(words) > 0 {
			sent = appendOne(sent, words, g)
		} else {
			out.nulls()[i] = 1
		}
		out.ends[i] = 8 * len(sent)
	}
	copy(mem.View[int64](mem.Resize(&out.data, 8*len(sent))), sent)
}

// brackets is the first pass. A partial state has the number of its words, and then the last of each full stride of them.
type brackets struct {
	wordSelector
	fraction float64
}

func (b *brackets) partial(out *vector, groups []int32) {
	b.sendWords(out, groups, func(dst, words []int64, _ int32) []int64 {
		if dst = append(dst, int64(len(words))); len(words) >= bracketStride {
			slices.Sort(words)
		}
		for at := bracketStride - 1; at < len(words); at += bracketStride {
			dst = append(dst, words[at])
		}
		return dst
	})
}

func (b *brackets) finish(out *vector, groups []int32) {
	for i, g := range groups {
		n, samples, slack := 0, 0, 0
		b.pieces = b.pieces[:0]
		for data := range b.of(g) {
			state := mem.View[int64](data)
			n, samples, slack, b.pieces = n+int(state[0]), samples+len(state)-1, slack+min(int(state[0]), bracketStride-1), append(b.pieces, state[1:])
		}
		// A sample at a place p has at least (p+1) strides of words up to it, and at most p strides and the slack below it.
		// Every kind of quantile needs only words that are within one of its place.
		place, low, high := int(float64(n)*b.fraction), int64(math.MinInt64), int64(math.MaxInt64)
		if below := place - 2 - slack; below >= 0 && samples > 0 {
			low, _ = b.at(b.pieces, samples, min(below/bracketStride, samples-1))
		}
		if p := (place + 2) / bracketStride; p < samples {
			high, _ = b.at(b.pieces, samples, p)
		}
		setMembers(out, i, low, high)
	}
}

// A bracketSelector is the second pass. A partial state has a head, and then the words between its bounds.
type bracketSelector struct {
	wordSelector
	bounds byGroup[[2]int64]
}

// The places in the head of a state: its bounds, and how many words it has in all, below the low one, up to that, and up to the high one.
const headLow, headHigh, headAll, headBelow, headToLow, headToHigh, headWords = 0, 1, 2, 3, 4, 5, 6

func (s *bracketSelector) resize(groups int) {
	s.wordSelector.resize(groups)
	s.bounds.resize(groups)
}

func (s *bracketSelector) size() int { return s.wordSelector.size() + s.bounds.size() }

func (s *bracketSelector) update(tuple *vector, groups []int32) {
	low, high := tuple.children[1].children[0].ints, tuple.children[1].children[1].ints
	for i, g := range groups {
		s.bounds.states[g] = [2]int64{low[i], high[i]}
	}
	s.wordSelector.update(tuple.children[0], groups)
}

func (s *bracketSelector) partial(out *vector, groups []int32) {
	s.sendWords(out, groups, func(dst, words []int64, group int32) []int64 {
		low, high, start := s.bounds.states[group][0], s.bounds.states[group][1], len(dst)
		head := [headWords]int64{headLow: low, headHigh: high, headAll: int64(len(words))}
		dst = append(dst, head[:]...)
		for _, x := range words {
			head[headBelow] += int64(mem.Bit(x < low))
			head[headToLow] += int64(mem.Bit(x <= low))
			if head[headToHigh] += int64(mem.Bit(x <= high)); low < x && x < high {
				dst = append(dst, x)
			}
		}
		copy(dst[start:], head[:])
		return dst
	})
}

func (s *bracketSelector) choose(dst *vector, group int32, places func(n int) (low, high int)) {
	var head [headWords]int64
	between := 0
	s.pieces = s.pieces[:0]
	for data := range s.of(group) {
		state := mem.View[int64](data)
		copy(head[:headAll], state)
		for count := headAll; count < headWords; count++ {
			head[count] += state[count]
		}
		between, s.pieces = between+len(state)-headWords, append(s.pieces, state[headWords:])
	}
	if head[headAll] == 0 {
		dst.appendNull()
		dst.appendNull()
		return
	}
	low, high := places(int(head[headAll]))
	if int64(low) < head[headBelow] || int64(high) >= head[headToHigh] {
		fail("the two passes of a quantile have not seen the same rows")
	}
	for _, place := range [...]int{low, high} {
		word := head[headHigh]
		if place -= int(head[headToLow]); place < 0 {
			word = head[headLow]
		} else if place < between {
			word, _ = s.at(s.pieces, between, place)
		}
		dst.appendWord(word)
	}
}
