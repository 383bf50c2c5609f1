// Package interval finds, among the many partners of a key, those that a condition's inequalities allow. That takes about
// log n steps for a row and one for each match, also if some intervals span all others.
//
// Each inequality between a row and a partner becomes a bound: the partner's word is at most the row's. One that points
// the other way has both words inverted. A position within an interval, whichever side has it, and two intervals that
// overlap are then the same thing: two bounds.
//
//	bounds.go  finding the bounds in a condition, and their values as words
//	scale.go   the words of values that do not fit one
//	index.go   sorting each key's partners by one bound, and linking them by another
//	search.go  finding the partners of rows
package interval

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

// Bounds compare a value of the row with one of the partner, by <, <=, > or >=. They are conjuncts of a condition, or follow from those.
type Bounds []bound

type bound struct {
	// The columns of partner count from the partner's first field.
	row, partner *expr.Expr
	// inverted says that the partner's value must be the greater.
	inverted, strict bool
}

// mostBounds limits the words that an Index has for each partner.
const mostBounds = 8

// Split returns the bounds of a condition, and the rest of it, which may be nil. The first own of its columns are the row's.
func Split(condition *expr.Expr, own int) (bounds Bounds, rest *expr.Expr) {
	ofRow := func(e *expr.Expr) bool { c := e.Columns(); return len(c) > 0 && c[len(c)-1] < own }
	ofPartner := func(e *expr.Expr) bool { c := e.Columns(); return len(c) > 0 && c[0] >= own }
	add := func(e *expr.Expr) bool {
		less, greater := e.Op == expr.OpLess || e.Op == expr.OpLessEqual, e.Op == expr.OpGreater || e.Op == expr.OpGreaterEqual
		row, partner := slices.IndexFunc(e.Args, ofRow), slices.IndexFunc(e.Args, ofPartner)
		if !less && !greater || row < 0 || partner < 0 || len(bounds) == mostBounds {
			return false
		}
		bounds = append(bounds, bound{
			row: e.Args[row], partner: e.Args[partner].MapColumns(func(field int) int { return field - own }),
			inverted: less == (row == 0), strict: e.Op == expr.OpLess || e.Op == expr.OpGreater,
		})
		return true
	}
	var others []*expr.Expr
	for _, e := range condition.Conjuncts() {
		if !add(e) {
			others = append(others, e)
		}
	}
	written := len(bounds)
	for _, e := range others {
		for _, implied := range e.Inequalities(func(field int) bool { return field < own }) {
			add(implied)
		}
	}
	// Those that follow from one conjunct, such as an equality, belong together. An Index takes the first two that look best.
	return slices.Concat(bounds[written:], bounds[:written]), expr.And(others...)
}

// A reader computes one side of a bound. One goroutine owns it.
type reader struct {
	value *expr.Evaluator
	// keys is nil if the values fit words.
	keys     *columnar.Batch
	inverted bool
}

func newReader(e *expr.Expr, inverted bool, schema *columnar.Schema) (_ *reader, err error) {
	r := &reader{inverted: inverted}
	if !e.Type.FitsWord() {
		if e, err = expr.KeyOf(e); err != nil {
			return nil, err
		}
		r.keys = columnar.NewBatch(columnar.SchemaOf(e.Type.Field("")))
	}
	r.value, err = expr.Compile(e, schema)
	return r, err
}

// eachKey is for values that do not fit words. For a NULL it only sets null.
func (r *reader) eachKey(b *columnar.Batch, rows []int32, null []bool, do func(i int, value []byte)) error {
	r.keys.Reset()
	if err := r.value.Eval(r.keys.Columns, b, rows); err != nil {
		return err
	}
	for i := range rows {
		if c := &r.keys.Columns[0]; c.Null(i) {
			null[i] = true
		} else {
			do(i, c.Bytes(i))
		}
	}
	return nil
}

// around calls do for ranges that cover those of so many rows for which it does not fail. It returns the others.
func around(rows int, do func(from, to int) error) (failed []int) {
	if do(0, rows) == nil {
		return nil
	}
	for i := range rows {
		if do(i, i+1) != nil {
			failed = append(failed, i)
		}
	}
	return failed
}

// read fills words with those of some rows, and sets null where the value is NULL. It returns the places of those
// that cannot be computed. That is an error only if the whole condition gets to them, so the bound must allow them.
func (r *reader) read(words []int64, null []bool, b *columnar.Batch, rows []int32, s *scale) (failed []int) {
	failed = around(len(rows), func(from, to int) error {
		if r.keys == nil {
			return r.value.Words(words[from:to], null[from:to], b, rows[from:to])
		}
		return r.eachKey(b, rows[from:to], null[from:to], func(i int, value []byte) { words[from+i] = s.word(value) })
	})
	for i := 0; r.inverted && i < len(rows); i++ {
		words[i] = ^words[i]
	}
	for _, i := range failed {
		words[i] = 0
	}
	return failed
}
