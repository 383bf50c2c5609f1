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
	var steps []filter
	var last *rangeFilter
	for _, conjunct := range e.Conjuncts() {
		r := c.asRange(conjunct)
		switch {
		case r == nil:
			steps, last = append(steps, c.byEntry(conjunct, whereTrue(c.condition(conjunct)))), nil
		case last != nil && last.column == r.column:
			last.least, last.greatest = max(last.least, r.least), min(last.greatest, r.greatest)
		default:
			steps, last = append(steps, r.run), r
		}
	}
	return func(columns []columnar.Column, rows []int32) []int32 {
		for i := 0; i < len(steps) && len(rows) > 0; i++ {
			if passed := steps[i](columns, rows); len(passed) < len(rows) { // Otherwise they may still be known to be consecutive.
				rows = passed
			}
		}
		return rows
	}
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

// byEntry returns a filter that asks another once for each entry of a dictionary, if their condition reads one column.
func (c compiler) byEntry(e *Expr, general filter) filter {
	input := e.onlyInput()
	if input == nil || input.Type.Kind.isNested() || !c.chunks.takeCache() {
		return general
	}
	return (&entryFilter{general: general, column: c.layout(input.Path()).first}).run
}

// An entryFilter asks about an entry when a row first has it, as an entryCache does. After that a row costs one look at a table.
type entryFilter struct {
	general    filter
	column     int
	dictionary *columnar.Dictionary
	verdicts   []byte  // by entry
	judged     []int32 // the entries that have one

	passed, entries, fresh []int32
}

// The bits of a verdict.
const isJudged, passes = 1, 2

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
	clear(mem.Extend(&f.verdicts, max(c.Dictionary.Len()-len(f.verdicts), 0)))
	entries, passed := entriesOf(c, rows, &f.entries), mem.Resize(&f.passed, len(rows))
	if n, all := byVerdict(passed, rows, entries, f.verdicts); all {
		return passed[:n]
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
	n, _ := byVerdict(passed, rows, entries, f.verdicts)
	return passed[:n]
}

// byVerdict puts in passed the n rows whose entries pass, and reports whether all entries were judged.
//
//go:noinline
func byVerdict(passed, rows, entries []int32, verdicts []byte) (n int, all bool) {
	common := byte(isJudged)
	for i, entry := range entries[:len(rows)] {
		verdict := verdicts[entry]
		passed[n] = rows[i]
		n, common = n+int(verdict/passes), common&verdict
	}
	return n, common != 0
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
	values, slots := c, rows
	if c.Dictionary != nil {
		values, slots = &c.Dictionary.Entries, entriesOf(c, rows, &r.entries)
	}
	if c.Leaf.Width == 4 {
		passed = within(passed, rows, slots, columnar.Values[int32](values), r.least, r.greatest)
	} else {
		passed = within(passed, rows, slots, columnar.Values[int64](values), r.least, r.greatest)
	}
	if top := int64(c.Leaf.MaxDef); len(c.Def) > 0 {
		passed = within(passed, passed, passed, c.Def, top, top)
	}
	return passed
}

// within puts in passed the rows whose slots have a value in a range.
func within[T byte | int32 | int64](passed, rows, slots []int32, values []T, least, greatest int64) []int32 {
	n, width := 0, uint64(greatest-least)
	for i, slot := range slots[:len(rows)] {
		passed[n] = rows[i]
		n += mem.Bit(uint64(int64(values[slot])-least) <= width)
	}
	return passed[:n]
}
