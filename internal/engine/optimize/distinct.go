package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// adoptAggregate leaves no DISTINCT in a call. The rows are grouped by its arguments too, and it is given those groups.
// Calls that cannot share such a pass each read the input again, and the passes' results are brought together by group.
func (o *optimizer) adoptAggregate(b *sql.Aggregate) *node {
	var inputs []*node
	var branches [][]*expr.Expr
	for _, p := range passesOf(b.Calls) {
		n, values := o.adoptPass(b, p)
		inputs, branches = append(inputs, n), append(branches, values)
	}
	if len(inputs) == 1 {
		return o.extend(inputs[0], branches[0], b.Out)
	}
	all := o.unite(inputs, branches)
	n := o.group(all, all.made[:len(b.Groups)])
	values := slices.Clone(n.made)
	for _, result := range all.made[len(b.Groups):] {
		values = append(values, o.callOn(n, "any_value", result)) // It is NULL in all passes but one.
	}
	return o.extend(n, values, b.Out)
}

// A pass computes some calls from one reading of the input.
type pass struct {
	distinct []*expr.Expr // the arguments of those that have DISTINCT, or nil
	calls    []int
}

func passesOf(calls []sql.Call) (passes []pass) {
	var plain pass
	for i, c := range calls {
		if !c.Distinct {
			plain.calls = append(plain.calls, i)
			continue
		}
		at := slices.IndexFunc(passes[:min(len(passes), maxScans)], func(p pass) bool { return slices.EqualFunc(p.distinct, c.Distinguished(), (*expr.Expr).Equal) })
		if at < 0 {
			at, passes = len(passes), append(passes, pass{distinct: c.Distinguished()})
		}
		passes[at].calls = append(passes[at].calls, i)
	}
	if passes == nil || slices.ContainsFunc(calls, func(c sql.Call) bool { return !c.Distinct && !c.RollsUp() }) {
		return append(passes, plain)
	}
	passes[0].calls = append(passes[0].calls, plain.calls...)
	return passes
}

// guarded returns one of the distinct values. If that may fail, it is NULL for the rows that pass no call's filter.
func (p pass) guarded(value *expr.Expr, calls []sql.Call) *expr.Expr {
	var filters []*expr.Expr
	for _, c := range pick(calls, p.calls) {
		if c.Distinct {
			filters = append(filters, c.Filter)
		}
	}
	if slices.Contains(filters, nil) || !value.MayFail() {
		return value
	}
	var branches []*expr.Expr
	for _, filter := range filters {
		branches = append(branches, filter, value)
	}
	return must(expr.Case(branches...))
}

// adoptPass returns a value for each of b's columns. Those of other passes' calls are NULL.
func (o *optimizer) adoptPass(b *sql.Aggregate, p pass) (n *node, values []*expr.Expr) {
	n = o.adopt(b.Input, false)
	groups := o.translateAll(b.Groups)
	var finer *node
	if p.distinct != nil {
		finer = o.group(n, append(groups, mapped(p.distinct, func(e *expr.Expr) *expr.Expr { return o.translate(p.guarded(e, b.Calls)) })...))
		n, groups = finer, finer.made[:len(groups)]
	}
	n = o.group(n, groups)
	results := mapped(b.Calls, func(c sql.Call) *expr.Expr { return must(expr.Cast(expr.NullValue(), c.Type)) })
	zero := must(expr.Number("0"))
	for _, i := range p.calls {
		switch c := b.Calls[i]; {
		case finer == nil:
			results[i] = o.call(n, c.Rewrite(o.translate))
		case c.Distinct:
			var passes *expr.Expr
			if c.Filter != nil {
				passes = o.call(finer, must(expr.NewAggregate("count", nil, o.translate(c.Filter))))
				passes = must(expr.Call(expr.OpGreater, passes, zero))
			}
			call := c.Rewrite(func(e *expr.Expr) *expr.Expr { return sql.InTermsOf(e, p.distinct, finer.made[len(groups):]) })
			call.Filter = passes
			results[i] = o.call(n, call)
		default:
			results[i] = o.total(n, c.Aggregate, o.call(finer, c.Rewrite(o.translate)))
		}
	}
	return n, slices.Concat(n.made, results)
}

func (o *optimizer) group(in *node, groups []*expr.Expr) *node {
	n := o.maker(grouping, in)
	for _, g := range groups {
		n.made = append(n.made, o.define(n, g))
	}
	return n
}

func (o *optimizer) call(n *node, call *expr.Aggregate) *expr.Expr {
	return o.add(column{maker: n, call: call}, call.Type)
}

func (o *optimizer) callOn(n *node, op expr.Op, arg *expr.Expr) *expr.Expr {
	return o.call(n, must(expr.NewAggregate(op, arg, nil)))
}

// total returns a call's result for n's groups, from its results for finer ones.
func (o *optimizer) total(n *node, call *expr.Aggregate, finer *expr.Expr) *expr.Expr {
	return call.RollUp(finer, func(a *expr.Aggregate) *expr.Expr { return o.call(n, a) })
}
