package expr

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"unsafe"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

func basicAggregates() []aggregate {
	ofBooleans := func(result Kind) func(*Aggregate) error {
		return func(a *Aggregate) (err error) {
			if a.Type.Kind = result; castCost(a.Args[0], Boolean) == never {
				return errTypes
			}
			a.Args[0], err = Condition(a.Args[0])
			return err
		}
	}
	return []aggregate{
		{
			Entry:  Entry{Name: "count", Usage: "count(x)", About: "The rows in which it is not NULL. `count(*)` counts all", Meaning: Ignores},
			values: 1, bind: func(a *Aggregate) error { a.Type.Kind = BigInt; return nil },
			start: func(a *Aggregate) (accumulator, Type) { return new(counts), a.Type }, states: "count", size: FixedState, rollup: "sum", counts: true,
		},
		{
			Entry:  Entry{Name: "count_if", Aliases: []Op{"countif"}, Usage: "count_if(condition)", Meaning: Ignores},
			values: 1, bind: ofBooleans(HugeInt), start: summing(false), states: "sum", size: FixedState, rollup: "sum",
		},
		{
			Entry:  Entry{Name: "sum", Usage: "sum(x)", Meaning: KeepsUnit},
			values: 1, bind: bindSum, start: summing(false), states: "sum", size: FixedState, rollup: "sum",
		},
		{
			Entry:  Entry{Name: "avg", Aliases: []Op{"mean"}, Usage: "avg(x)", Meaning: KeepsUnit},
			values: 1, bind: bindAverage, start: summing(true), states: "sum", size: FixedState,
		},
		{
			Entry:  Entry{Name: "min", Usage: "min(x)", Meaning: PicksExtreme},
			values: 1, bind: bindExtreme, start: keeping(-1), states: "min", size: OneRowState, rollup: "min",
		},
		{
			Entry:  Entry{Name: "max", Usage: "max(x)", Meaning: PicksExtreme},
			values: 1, bind: bindExtreme, start: keeping(1), states: "max", size: OneRowState, rollup: "max",
		},
		{
			Entry:  Entry{Name: "bool_and", Usage: "bool_and(condition)", Meaning: Ignores},
			values: 1, bind: ofBooleans(Boolean), start: keeping(-1), states: "min", size: OneRowState, rollup: "bool_and",
		},
		{
			Entry:  Entry{Name: "bool_or", Usage: "bool_or(condition)", Meaning: Ignores},
			values: 1, bind: ofBooleans(Boolean), start: keeping(1), states: "max", size: OneRowState, rollup: "bool_or",
		},
	}
}

func bindSum(a *Aggregate) error {
	switch t := a.Args[0].Type; {
	case t.Kind.isFloat():
		a.Type.Kind = Double
	case t.Kind == Decimal:
		a.Type = decimal(mostDigits, t.Scale)
	case t.Kind < Decimal:
		a.Type.Kind = HugeInt
	default:
		return errTypes
	}
	return nil
}

func bindAverage(a *Aggregate) error {
	if a.Type.Kind = Double; !a.Args[0].Type.Kind.isNumber() && !isUntyped(a.Args[0]) {
		return errTypes
	}
	return nil
}

func summing(average bool) func(*Aggregate) (accumulator, Type) {
	return func(a *Aggregate) (accumulator, Type) {
		if t := a.Args[0].Type; !t.Kind.isFloat() {
			return &exactSums{scale: t.Scale}, Type{Kind: Blob}
		}
		return &floatSums{average: average}, Type{Kind: Blob}
	}
}

func bindExtreme(a *Aggregate) error {
	if a.Type = a.Args[0].Type; !a.Type.Ordered() {
		return errTypes
	}
	return nil
}

// keeping starts min for -1, and max for 1.
func keeping(better int) func(*Aggregate) (accumulator, Type) {
	return func(a *Aggregate) (accumulator, Type) {
		if t := a.Type; !t.FitsWord() && t.Kind != Null {
			return &extremes{better: better, kept: newVector(t), t: t}, t
		}
		return &wordExtremes{flip: -int64(mem.Bit(better > 0))}, a.Type
	}
}

// byGroup holds a T for each group. That of a group without rows is zero.
type byGroup[T any] struct{ states []T }

func (g *byGroup[T]) resize(groups int) {
	if groups == 0 {
		g.states = g.states[:0]
	}
	clear(mem.Extend(&g.states, groups-len(g.states)))
}

func (g *byGroup[T]) size() int { return len(g.states) * int(unsafe.Sizeof(*new(T))) }

type counts struct{ byGroup[int64] }

func (c *counts) update(v *vector, groups []int32) {
	states := c.states
	if len(states) == 1 {
		states[0] += int64(len(groups))
	} else {
		for _, g := range groups {
			states[g]++
		}
	}
	for i, null := range v.null {
		states[groups[i]] -= int64(null)
	}
}

func (c *counts) merge(v *vector, groups []int32) {
	for i, g := range groups {
		c.states[g] += v.ints[i]
	}
}

func (c *counts) absorb(into, from []int32) {
	for i, g := range into {
		c.states[g] += c.states[from[i]]
	}
}

func (c *counts) partial(out *vector, groups []int32) { c.finish(out, groups) }
func (c *counts) finish(out *vector, groups []int32)  { gather(&out.ints, c.states, groups) }

// exactSums is for sum and avg of integers and decimals.
type exactSums struct {
	byGroup[exactSum]
	scale int
}

type exactSum struct {
	sum   int128
	count int64
}

func (s *exactSum) add(x int128, count int64) {
	sum, ok := s.sum.add(x)
	if !ok {
		panic(sumOverflow)
	}
	s.sum, s.count = sum, s.count+count
}

var sumOverflow = failure{errors.New("overflow: a sum does not fit in 128 bits; CAST its operand to DOUBLE")}

func (a *exactSums) update(v *vector, groups []int32) {
	if v.isWide() {
		for i := range v.present {
			a.states[groups[i]].add(v.exact(i), 1)
		}
		return
	}
	states, null := a.states, v.null
	if len(states) <= fewGroups && len(null) == 0 && a.updateFew(v.ints, groups) {
		return
	}
	for i, x := range v.ints[:len(groups)] {
		s, count := &states[groups[i]], int64(1)
		if i < len(null) {
			count -= int64(null[i])
			x &= -count
		}
		sum, ok := s.sum.add(wide(x))
		if !ok {
			panic(sumOverflow)
		}
		s.sum, s.count = sum, s.count+count
	}
}

const fewGroups = 32

// updateFew is one addition for each value, to a word that has both a sum and a count. Neighbours use different
// words, so that none waits for another's store. It reports whether the values were small enough for that.
func (a *exactSums) updateFew(values []int64, groups []int32) bool {
	const lanes, countBits = 4, 11 // for chunkRows
	var words [fewGroups * lanes]int64
	var all int64
	for i, x := range values[:len(groups)] {
		words[uint(int(groups[i])*lanes+i&(lanes-1))%uint(len(words))] += x<<countBits + 1
		all |= x ^ x>>63
	}
	if all>>(63-2*countBits) != 0 {
		return false
	}
	for g := range a.states {
		var word int64
		for _, lane := range words[g*lanes:][:lanes] {
			word += lane
		}
		a.states[g].add(wide(word>>countBits), word&(1<<countBits-1))
	}
	return true
}

// partial gives varints, since most states that travel are of a few small values: the count, the low half, and the high half if that is no mere sign.
func (a *exactSums) partial(out *vector, groups []int32) {
	data := out.data[:0]
	for i, g := range groups {
		s := &a.states[g]
		out.starts[i], data = len(data), binary.AppendVarint(binary.AppendUvarint(data, uint64(s.count)), int64(s.sum.low))
		if !s.sum.isNarrow() {
			data = binary.AppendVarint(data, s.sum.high)
		}
		out.ends[i] = len(data)
	}
	out.data = data
}

func (a *exactSums) merge(v *vector, groups []int32) {
	for i, g := range groups {
		state := v.data[v.starts[i]:v.ends[i]]
		count, n := binary.Uvarint(state)
		low, m := binary.Varint(state[n:])
		sum := wide(low)
		if n+m < len(state) {
			sum.high, _ = binary.Varint(state[n+m:])
		}
		a.states[g].add(sum, int64(count))
	}
}

func (a *exactSums) absorb(into, from []int32) {
	for i, g := range into {
		a.states[g].add(a.states[from[i]].sum, a.states[from[i]].count)
	}
}

// setMembers fills in the ith of some partial states, which must be done in order.
func setMembers(out *vector, i int, values ...int64) {
	for j, member := range out.children {
		if i == 0 {
			member.reset(member.kind, out.n)
		}
		member.ints[i] = values[j]
	}
}

func (a *exactSums) finish(out *vector, groups []int32) {
	for i, g := range groups {
		switch s := a.states[g]; {
		case s.count == 0:
			out.nulls()[i] = 1
		case out.kind == Double:
			out.floats()[i] = s.average(floatPowers[a.scale])
		default:
			out.setExact(i, s.sum)
		}
	}
}

// average rounds twice, to 64 bits and then to 53, as DuckDB's long double does on x86.
// That matters only for a quotient that is almost halfway between two doubles.
func (s exactSum) average(power float64) float64 {
	sum, divisor := s.sum.float(), float64(s.count)*power
	quotient := sum / divisor
	if rest := math.FMA(-quotient, divisor, sum) / divisor; max(sum, -sum, divisor) < 1<<53 && quotient+1.01*rest == quotient {
		return quotient
	}
	x, y := new(big.Float).SetPrec(64).SetInt(s.sum.big()), new(big.Float).SetInt64(s.count)
	quotient, _ = x.Quo(x, y.Mul(y, big.NewFloat(power))).Float64()
	return quotient
}

// floatSums adds floats in a way that does not depend on their order, so that work that is done twice gives the same bits.
//
// All doubles lie on one long fixed-point number, which is cut into bins of 63 bits. A value has bits in at most two. Each bin is summed
// by itself, exactly, and a group keeps the highest bin that any of its values reaches and the one below. So a value loses only what
// is under 2^-63 of the group's largest. See journal/sql-sums-of-floats.md.
type floatSums struct {
	byGroup[floatSum]
	average bool
}

type floatSum struct {
	upper, lower int128
	bin, count   int64 // Bin is that of upper.
}

const (
	binBits = 63
	// The lowest bit of bin 0 is 2^-binBias. The bin below it then has the least double.
	binBias = 1023
	// infiniteBin is well above all others. Upper counts the infinities and lower the negative ones. A NaN counts as both.
	infiniteBin = 63
)

// binScales has the factors that move each bin to just before the point. That of infiniteBin is 0.
var binScales = func() (scales [infiniteBin + 1]float64) {
	for bin := range scales {
		scales[bin] = math.Ldexp(1, binBias-binBits*bin)
	}
	return scales
}()

func (s *floatSum) add(t floatSum) {
	s.count += t.count
	if t.bin > s.bin {
		s.upper, s.lower, s.bin, t = t.upper, t.lower, t.bin, *s
	}
	switch t.bin {
	case s.bin:
		s.upper, _ = s.upper.add(t.upper)
		s.lower, _ = s.lower.add(t.lower)
	case s.bin - 1:
		s.lower, _ = s.lower.add(t.upper)
	}
}

func (a *floatSums) update(v *vector, groups []int32) {
	states, null := a.states, v.null
	for i, f := range v.floats()[:len(groups)] {
		if i < len(null) && null[i] != 0 {
			continue
		}
		s := &states[groups[i]]
		scaled := f * binScales[s.bin&infiniteBin]
		if !(math.Abs(scaled) < 1<<binBits) {
			scaled = s.raise(f)
		}
		whole := int64(scaled)
		s.upper, _ = s.upper.add(wide(whole))
		s.lower, _ = s.lower.add(wide(int64((scaled - float64(whole)) * (1 << binBits))))
		s.count++
	}
}

// raise moves s up to the bin of f, and returns what is still to be added, scaled for that bin.
func (s *floatSum) raise(f float64) (scaled float64) {
	if !isFinite(f) {
		s.add(floatSum{upper: wide(int64(mem.Bit(!(f < 0)))), lower: wide(int64(mem.Bit(!(f > 0)))), bin: infiniteBin})
		return 0
	}
	s.add(floatSum{bin: int64(math.Ilogb(f)+binBias) / binBits})
	return f * binScales[s.bin]
}

func (s floatSum) float() float64 {
	switch {
	case s.bin != infiniteBin:
	case s.lower.isZero():
		return math.Inf(1)
	case s.upper.isZero():
		return math.Inf(-1)
	default:
		return math.NaN()
	}
	// Keep the first 55 to 63 bits of the 192, and in the last of them whether any other is set. That rounds as the whole would.
	lower, _ := s.lower.add(s.lower) // It is then a whole word below upper.
	head, _ := s.upper.add(wide(lower.high))
	x, exponent := int128{int64(head.low), lower.low}, int(binBits*s.bin-binBias-64)
	for above := head.high; above != x.high>>63 || !x.isNarrow(); above, exponent = above>>8, exponent+8 {
		x = int128{above<<56 | int64(uint64(x.high)>>8), uint64(x.high)<<56 | x.low>>8 | uint64(mem.Bit(byte(x.low) != 0))}
	}
	return math.Ldexp(x.float(), exponent)
}

// partial gives few bytes, since most states that travel are of one value: the count, the bin, the low halves, and the high ones unless they are mere signs.
func (a *floatSums) partial(out *vector, groups []int32) {
	data := out.data[:0]
	for i, g := range groups {
		s := &a.states[g]
		out.starts[i], data = len(data), append(binary.AppendUvarint(data, uint64(s.count)), byte(s.bin))
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, s.upper.low), s.lower.low)
		if !s.upper.isNarrow() || !s.lower.isNarrow() {
			data = binary.AppendVarint(binary.AppendVarint(data, s.upper.high), s.lower.high)
		}
		out.ends[i] = len(data)
	}
	out.data = data
}

func (a *floatSums) merge(v *vector, groups []int32) {
	for i, g := range groups {
		count, n := binary.Uvarint(v.bytes(i))
		state := v.bytes(i)[n:]
		s := floatSum{count: int64(count), bin: int64(state[0])}
		s.upper, s.lower = wide(int64(binary.LittleEndian.Uint64(state[1:]))), wide(int64(binary.LittleEndian.Uint64(state[9:])))
		if highs := state[17:]; len(highs) > 0 {
			s.upper.high, n = binary.Varint(highs)
			s.lower.high, _ = binary.Varint(highs[n:])
		}
		a.states[g].add(s)
	}
}

func (a *floatSums) absorb(into, from []int32) {
	for i, g := range into {
		a.states[g].add(a.states[from[i]])
	}
}

func (a *floatSums) finish(out *vector, groups []int32) {
	for i, g := range groups {
		switch s := a.states[g]; {
		case s.count == 0:
			out.nulls()[i] = 1
		case a.average:
			out.floats()[i] = s.float() / float64(s.count)
		default:
			out.floats()[i] = s.float()
		}
	}
}

// wordExtremes is for min and max of values that fit in 64 bits. Of the two zeros of floats, the negative one is the less.
type wordExtremes struct {
	byGroup[wordExtreme]
	flip int64 // all ones for max, which reverses the order
}

type wordExtreme struct {
	below uint64 // how far the least key is below the greatest int64
	seen  bool
}

func (a *wordExtremes) update(v *vector, groups []int32) {
	states, null, flip, isFloat := a.states, v.null, a.flip, v.kind.isFloat()
	for i, x := range v.ints[:len(groups)] {
		if isFloat {
			x = floatKey(math.Float64frombits(uint64(x)))
		}
		if s, below := &states[groups[i]], uint64(math.MaxInt64-(x^flip)); below >= s.below && (i >= len(null) || null[i] == 0) {
			*s = wordExtreme{below, true}
		}
	}
}

func (a *wordExtremes) absorb(into, from []int32) {
	for i, g := range into {
		if s := a.states[from[i]]; s.seen && s.below >= a.states[g].below {
			a.states[g] = s
		}
	}
}

func (a *wordExtremes) merge(v *vector, groups []int32)     { a.update(v, groups) }
func (a *wordExtremes) partial(out *vector, groups []int32) { a.finish(out, groups) }

func (a *wordExtremes) finish(out *vector, groups []int32) {
	for i, g := range groups {
		if out.ints[i] = (math.MaxInt64 - int64(a.states[g].below)) ^ a.flip; out.kind.isFloat() {
			out.ints[i] = orderedBits(out.ints[i])
		}
		if !a.states[g].seen {
			out.nulls()[i] = 1
		}
	}
}

// extremes is for min and max of any type. A group's state is a place in kept, whose first value is NULL.
type extremes struct {
	byGroup[int32]
	t      Type
	better int
	kept   *vector // It also has values that were beaten.
	tidy   int     // its size when it last had none

	winners []int32
	picked  vector
}

func (a *extremes) resize(groups int) {
	if a.byGroup.resize(groups); groups == 0 || a.kept.n == 0 {
		a.kept, a.tidy, a.picked = oneNull(a.t), 0, vector{}
	}
}

func (a *extremes) size() int { return a.byGroup.size() + a.kept.size() }

func (a *extremes) update(v *vector, groups []int32) {
	// A place beyond kept is one in winners, so that a group copies at most one value from v.
	a.winners = a.winners[:0]
	for i := range v.present {
		switch best := int(a.states[groups[i]]); {
		case best >= a.kept.n:
			if winner := &a.winners[best-a.kept.n]; compareValues(v, i, v, int(*winner)) == a.better {
				*winner = int32(i)
			}
		case best == 0 || compareValues(v, i, a.kept, best) == a.better:
			a.states[groups[i]], a.winners = int32(a.kept.n+len(a.winners)), append(a.winners, int32(i))
		}
	}
	a.kept.append(a.picked.pick(v, a.winners))
	if a.kept.size() > 2*a.tidy+a.byGroup.size()+columnar.CachedBytes {
		old := a.kept
		a.kept = oneNull(a.t)
		for g, best := range a.states {
			if best != 0 {
				a.states[g] = int32(a.kept.n)
				a.kept.appendRange(old, int(best), int(best)+1)
			}
		}
		a.tidy = a.kept.size()
	}
}

func (a *extremes) absorb(into, from []int32) {
	for i, g := range into {
		if best, other := a.states[g], a.states[from[i]]; best == 0 || other != 0 && compareValues(a.kept, int(other), a.kept, int(best)) == a.better {
			a.states[g] = other
		}
	}
}

func (a *extremes) merge(v *vector, groups []int32)     { a.update(v, groups) }
func (a *extremes) partial(out *vector, groups []int32) { a.finish(out, groups) }
func (a *extremes) finish(out *vector, groups []int32) {
	out.pick(a.kept, gather(&a.winners, a.states, groups))
}
