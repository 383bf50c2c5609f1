package expr

import (
	"math"
	"slices"
	"strconv"

	"lockstep/internal/data/columnar/mem"
)

// opposites has the inequalities, each with the one that is true where it is false.
var opposites = map[Op]Op{OpLess: OpGreaterEqual, OpLessEqual: OpGreater, OpGreater: OpLessEqual, OpGreaterEqual: OpLess}

// Inequalities returns some that are true wherever a condition is, unless they fail. It knows the other ways to spell a range:
// a = b, NOT (a < b OR c > d), and for integers a - b <= c, abs(a - b) <= c and greatest(a, b) <= least(c, d).
// Of an OR it finds those between the two sides of a join, given which columns the first has.
func (e *Expr) Inequalities(ofFirst func(column int) bool) []*Expr {
	return e.inequalities(true, ofFirst)
}

func (e *Expr) inequalities(holds bool, ofFirst func(int) bool) (all []*Expr) {
	switch {
	case e.Op == OpNot:
		return e.Args[0].inequalities(!holds, ofFirst)
	case holds && (e.Op == OpAnd || e.Op == OpTrueIfFails), !holds && e.Op == OpOr:
		for _, arg := range e.Args {
			all = append(all, arg.inequalities(holds, ofFirst)...)
		}
		return all
	case e.Op == OpOr, e.Op == OpAnd:
		var arms [][]*Expr
		for _, arg := range e.Args {
			if holds { // Equalities of different columns would give bounds that rule out little.
				arg = test(OpAnd, slices.DeleteFunc(arg.Conjuncts(), func(c *Expr) bool { return c.Op == OpEqual })...)
			}
			arms = append(arms, arg.inequalities(holds, ofFirst))
		}
		return slices.Concat(hull(arms, ofFirst), hull(arms, func(column int) bool { return !ofFirst(column) }))
	case holds && e.Op == OpEqual:
		return []*Expr{test(OpLessEqual, e.Args...), test(OpGreaterEqual, e.Args...)}
	case opposites[e.Op] == "":
		return nil
	case !holds:
		e = test(opposites[e.Op], e.Args...)
	}
	low, high := uncast(e.Args[0]), uncast(e.Args[1])
	if outcomes[e.Op]&greater != 0 {
		low, high = high, low
	}
	switch {
	case !e.Args[0].Type.Kind.isInteger():
	case low.Op == "abs" && isDifference(uncast(low.Args[0])):
		terms := uncast(low.Args[0]).Args
		all = slices.Concat(atMost(terms[0], terms[1], OpAdd, high), atMost(terms[1], terms[0], OpAdd, high))
	case isDifference(low):
		all = atMost(low.Args[0], low.Args[1], OpAdd, high)
	case isDifference(high):
		all = atMost(high.Args[1], high.Args[0], OpSubtract, low)
	case low.Op == "greatest" || high.Op == "least":
		all = atMost(low, high, OpAdd, bigConstant(0))
	}
	return append(all, e)
}

// hull returns an inequality that holds if those of any arm do, if each arm has one whose lesser operand is of one side and the greater of the other.
func hull(arms [][]*Expr, isLesser func(column int) bool) []*Expr {
	isOf := func(e *Expr, lesser bool) bool {
		columns := e.Columns()
		return len(columns) > 0 && !slices.ContainsFunc(columns, func(column int) bool { return isLesser(column) != lesser })
	}
	var lows, highs []*Expr
	for _, arm := range arms {
		i := slices.IndexFunc(arm, func(e *Expr) bool {
			low := mem.Bit(outcomes[e.Op]&greater != 0)
			return isOf(e.Args[low], true) && isOf(e.Args[1-low], false) && (lows == nil || isAlike(e.Args[0].Type, lows[0].Type))
		})
		if i < 0 {
			return nil
		}
		low := mem.Bit(outcomes[arm[i].Op]&greater != 0)
		lows, highs = append(lows, arm[i].Args[low]), append(highs, arm[i].Args[1-low])
	}
	return []*Expr{must(Call(OpLessEqual, must(Call("least", lows...)), must(Call("greatest", highs...))))}
}

// isAlike reports whether values of two types can be compared without rounding.
func isAlike(a, b Type) bool { return a.Equal(b) || a.Kind.isInteger() && b.Kind.isInteger() }

// atMost returns inequalities that hold if low is at most high, plus or minus a margin.
func atMost(low, high *Expr, op Op, margin *Expr) (all []*Expr) {
	shifted := func(e *Expr) *Expr { return must(Call(op, asBig(e), asBig(margin))) }
	for _, l := range contenders(uncast(low), "greatest", math.MinInt64, asBig) {
		for _, h := range contenders(uncast(high), "least", math.MaxInt64, shifted) {
			all = append(all, test(OpLessEqual, l, h))
		}
	}
	return all
}

// contenders returns a value for the two operands of a least or a greatest, or else for e. Those functions pass over a NULL, so that becomes a number that loses.
func contenders(e *Expr, function Op, loser int64, value func(*Expr) *Expr) (all []*Expr) {
	if e.Op != function || len(e.Args) != 2 {
		return []*Expr{value(e)}
	}
	for _, arg := range e.Args {
		all = append(all, must(Call("coalesce", value(arg), bigConstant(loser))))
	}
	return all
}

func asBig(e *Expr) *Expr { return must(Cast(e, Type{Kind: BigInt})) }

func bigConstant(n int64) *Expr { return constant(Type{Kind: BigInt}, strconv.FormatInt(n, 10)) }

func isDifference(e *Expr) bool {
	return e.Op == OpSubtract && len(e.Args) == 2 && e.Args[0].Type.Kind.isInteger()
}

// uncast leaves out the casts from one integer to another.
func uncast(e *Expr) *Expr {
	for e.Op == OpCast && e.Type.Kind.isInteger() && e.Args[0].Type.Kind.isInteger() {
		e = e.Args[0]
	}
	return e
}
