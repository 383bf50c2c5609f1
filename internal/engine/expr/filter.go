package expr

import (
	"math"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A filter returns those of some rows for which a condition is true. They are valid until its next call.
type filter func(columns []columnar.Column, rows []int32) []int32

// filter tests each conjunct on the rows that passed those before it.
func (c compiler) filter(e *Expr) filter {
	var all conjunction
	var last *rangeFilter
	for _, conjunct := range e.Conjuncts() {
		r := c.asRange(conjunct)
		switch {
		case r == nil:
			all.add(c.step(conjunct), conjunct)
			last = nil
		case last != nil && last.column == r.column:
			last.least, last.greatest = max(last.least, r.least), min(last.greatest, r.greatest)
		default:
			all.add(step{filter: r.run, cost: 1, column: noColumn}, conjunct)
			last = r
		}
	}
	if len(all.steps) == 1 {
		return all.steps[0].filter
	}
	return all.run
}

// step returns the test of a conjunct that is no range.
func (c compiler) step(e *Expr) step {
	if pair := c.asPair(e); pair != nil {
		return step{filter: pair.run, cost: 3, column: noColumn}
	}
	s := step{cost: costOf(e), column: noColumn}
	if input := e.onlyInput(); input != nil && !input.Type.Kind.isNested() && c.chunks.takeCache() {
		s.column = c.layout(input.Path()).first
	}
	if e.Op == OpOr {
		s.filter = c.either(e.operandsOf(OpOr))
	} else {
		s.filter = whereTrue(c.condition(e))
	}
	if s.column != noColumn {
		s.filter = (&entryFilter{general: s.filter, column: s.column}).run
	}
	return s
}

// either tests each arm on the rows that have passed none before it.
//
//go:noinline
func (c compiler) either(arms []*Expr) filter {
	var filters []filter
	var rooms [2][]int32
	for _, arm := range arms {
		filters = append(filters, c.filter(arm))
	}
	return func(columns []columnar.Column, rows []int32) []int32 {
		left := rows
		for i := 0; i < len(filters) && len(left) > 0; i++ {
			left = allBut(&rooms[0], left, filters[i](columns, left))
		}
		return allBut(&rooms[1], rows, left)
	}
}

// allBut returns some rows less some of them, which are in the same order. The first may be in room already.
func allBut(room *[]int32, rows, others []int32) []int32 {
	if len(others) == 0 {
		return rows
	}
	kept, i, n := mem.Resize(room, len(rows)), 0, 0
	for ; i-n < len(others); i++ {
		kept[n] = rows[i]
		n += mem.Bit(rows[i] != others[i-n])
	}
	return kept[:n+copy(kept[n:], rows[i:])]
}

//go:noinline
func whereTrue(condition kernel) filter {
	var room []int32
	return func(columns []columnar.Column, rows []int32) []int32 {
		v, passed, n := condition(columns, rows), mem.Resize(&room, len(rows)), 0
		null := v.null
		for i, x := range v.ints[:len(rows)] {
			if i < len(null) {
				x &^= int64(null[i])
			}
			passed[n] = rows[i]
			n += int(x & 1)
		}
		return passed[:n]
	}
}

// An entryFilter is for a condition that reads one column. It asks another filter about an entry of a dictionary when a row first has it, as an
// entryCache does. After that a row costs one look at a table.
type entryFilter struct {
	general    filter
	column     int
	dictionary *columnar.Dictionary
	verdicts   []byte  // by entry
	judged     []int32 // the entries that have one

	passed, entries, fresh []int32
}

// The bits of a verdict.
const isJudged, passes = 1, 128

func (f *entryFilter) run(columns []columnar.Column, rows []int32) []int32 {
	c := &columns[f.column]
	if c.Dictionary == nil || len(c.Def) > 0 {
		return f.general(columns, rows)
	}
	if f.dictionary != c.Dictionary {
		for _, entry := range f.judged {
			f.verdicts[entry] = 0
		}
		f.dictionary, f.judged = c.Dictionary, f.judged[:0]
	}
	clear(mem.Extend(&f.verdicts, max(c.Dictionary.Len()+mem.FlagMargin-len(f.verdicts), 0)))
	entries, passed := entriesOf(c, rows, &f.entries), mem.Resize(&f.passed, len(rows))
	if passed, common := mem.Flagged(passed, rows, entries, f.verdicts); common&isJudged != 0 {
		return passed
	}
	f.dictionary, f.fresh = nil, f.fresh[:0] // If a value fails, the verdicts are forgotten.
	for i, entry := range entries {
		if f.verdicts[entry] == 0 {
			f.verdicts[entry], f.judged, f.fresh = isJudged, append(f.judged, entry), append(f.fresh, rows[i])
		}
	}
	for _, row := range f.general(columns, f.fresh) {
		f.verdicts[c.Indexes[row]] |= passes
	}
	f.dictionary = c.Dictionary
	passed, _ = mem.Flagged(passed, rows, entries, f.verdicts)
	return passed
}

// againstConstant takes a comparison apart, if one side is a constant that can be
// computed. It returns the other side, and the outcomes for which it is true if that side comes first.
func againstConstant(e *Expr) (side *Expr, constant *vector, accepted byte) {
	if accepted = outcomes[e.Op]; accepted == 0 {
		return nil, nil, 0
	}
	if v, err := fold(e.Args[1]); err == nil {
		return e.Args[0], v, accepted
	}
	if v, err := fold(e.Args[0]); err == nil {
		return e.Args[1], v, accepted&equal | accepted&less<<2 | accepted&greater>>2
	}
	return nil, nil, 0
}

// A rangeFilter compares a column of integers, decimals or times with constants, in place.
type rangeFilter struct {
	column          int
	least, greatest int64
	passed, entries []int32
}

// asRange returns nil if e is no such comparison.
func (c compiler) asRange(e *Expr) *rangeFilter {
	const mostExact = 1 << 62 // A constant below this is no infinity, and has neighbours.
	side, constant, accepted := againstConstant(e)
	if side == nil || side.Type.Kind.isNested() || accepted == less|greater || constant.isNull(0) || constant.magnitude() > mostExact {
		return nil
	}
	factor := int64(1)
	if side.Op == OpCast {
		factor, side = castFactor(side.Args[0].Type, side.Type), side.Args[0]
	}
	if factor == 0 || side.Path() == nil || side.Type.Kind.isFloat() {
		return nil
	}
	r := &rangeFilter{column: c.layout(side.Path()).first, least: math.MinInt64, greatest: math.MaxInt64}
	if !isPlain(&c.input.Leaves[r.column]) {
		return nil
	}
	excluded := int64(mem.Bit(accepted&equal == 0))
	if accepted&less == 0 {
		below, _ := floorDivide(constant.ints[0]+excluded-1, factor)
		r.least = below + 1
	}
	if accepted&greater == 0 {
		r.greatest, _ = floorDivide(constant.ints[0]-excluded, factor)
	}
	return r
}

// castFactor returns the number by which a cast multiplies, if that is all that it does, or else 0.
func castFactor(from, to Type) int64 {
	switch digits := to.Scale - from.Scale; {
	case from.Kind == Date && (to.Kind == Timestamp || to.Kind == TimestampTZ):
		return microsInDay
	case from.Kind.isExact() && to.Kind.isExact() && widens(from.Kind, to.Kind) && to.wholeDigits() >= from.wholeDigits() && 0 <= digits && digits <= wordDigits:
		return int64(powersOfTen[digits].low)
	}
	return 0
}

func (r *rangeFilter) run(columns []columnar.Column, rows []int32) []int32 {
	if r.least > r.greatest {
		return nil
	}
	c, passed := &columns[r.column], mem.Resize(&r.passed, len(rows))
	if values, slots := slotsOf(c, rows, &r.entries); c.Leaf.Width == 4 {
		passed = mem.Within(passed, rows, slots, columnar.Values[int32](values), r.least, r.greatest)
	} else {
		passed = mem.Within(passed, rows, slots, columnar.Values[int64](values), r.least, r.greatest)
	}
	return withoutNulls(c, passed)
}

// slotsOf returns a flat column that has the values of some rows, and where.
func slotsOf(c *columnar.Column, rows []int32, room *[]int32) (*columnar.Column, []int32) {
	if c.Dictionary == nil {
		return c, rows
	}
	return &c.Dictionary.Entries, entriesOf(c, rows, room)
}

// withoutNulls changes the rows.
func withoutNulls(c *columnar.Column, rows []int32) []int32 {
	if top := int64(c.Leaf.MaxDef); len(c.Def) > 0 {
		return mem.Within(rows, rows, rows, c.Def, top, top)
	}
	return rows
}

// A pairFilter compares two columns of integers, decimals or times that are stored alike, in place.
type pairFilter struct {
	columns  [2]int
	accepted byte
	entries  [2][]int32
	passed   []int32
}

// asPair returns nil if e is no such comparison.
func (c compiler) asPair(e *Expr) *pairFilter {
	if outcomes[e.Op] == 0 {
		return nil
	}
	p := &pairFilter{accepted: outcomes[e.Op]}
	for i, side := range e.Args {
		if side.Path() == nil || side.Type.Kind.isNested() || side.Type.Kind.isFloat() || side.Type.Kind == Null {
			return nil
		}
		p.columns[i] = c.layout(side.Path()).first
	}
	if a, b := &c.input.Leaves[p.columns[0]], &c.input.Leaves[p.columns[1]]; !isPlain(a) || !isPlain(b) || a.Width != b.Width {
		return nil
	}
	return p
}

func (p *pairFilter) run(columns []columnar.Column, rows []int32) []int32 {
	a, b, passed := &columns[p.columns[0]], &columns[p.columns[1]], mem.Resize(&p.passed, len(rows))
	xs, xSlots := slotsOf(a, rows, &p.entries[0])
	if ys, ySlots := slotsOf(b, rows, &p.entries[1]); a.Leaf.Width == 4 {
		passed = compared(passed, rows, xSlots, ySlots, columnar.Values[int32](xs), columnar.Values[int32](ys), p.accepted)
	} else {
		passed = compared(passed, rows, xSlots, ySlots, columnar.Values[int64](xs), columnar.Values[int64](ys), p.accepted)
	}
	return withoutNulls(a, withoutNulls(b, passed))
}

// compared puts in passed the rows whose two values have an accepted outcome.
func compared[T int32 | int64](passed, rows, xSlots, ySlots []int32, xs, ys []T, accepted byte) []int32 {
	n, ySlots := 0, ySlots[:len(rows)]
	for i, slot := range xSlots[:len(rows)] {
		x, y := xs[slot], ys[ySlots[i]]
		passed[n] = rows[i]
		n += int(accepted) >> (uint(mem.Bit(x >= y)+mem.Bit(x > y)) & 3) & 1
	}
	return passed[:n]
}
