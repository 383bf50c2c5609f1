package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// unsampled is the guess at the part of the rows that pass conditions which are on no one table.
const unsampled = 1.0 / 3

// mostRows keeps products of estimates finite.
const mostRows = 1e18

// estimated sets the rows of a node, from those of its inputs.
func (o *optimizer) estimated(n *node) *node {
	n.rows = 0
	for _, in := range n.inputs {
		n.rows += in.rows
	}
	n.rows = n.traits().rows(o, n)
	n.rows = min(max(n.rows, 1), mostRows)
	return n
}

func (o *optimizer) groupRows(n *node) float64 {
	return min(n.rows, o.distinct(mapped(n.made, func(c *expr.Expr) *expr.Expr { return o.inline(n, c) })))
}

func (*optimizer) sortRows(n *node) float64 {
	if n.order.Limit == nil {
		return n.rows
	}
	return min(n.rows, float64(*n.order.Limit)) - float64(n.offset)
}

// joinRows also sets matched. It takes the keys of the table that has fewer to be among the other's, and earlier joins to have dropped keys at random.
func (o *optimizer) joinRows(n *node) float64 {
	var rows, keys [2]float64
	matched := &n.matched
	for side, in := range n.inputs {
		most := in.rows // The parts of a key that come from several tables are seldom independent.
		for _, s := range o.sources(n.keys[side]) {
			most = max(most, s.maker.rows)
		}
		rows[side], keys[side] = in.rows, min(o.distinct(n.keys[side]), most)
	}
	domain := max(keys[left], keys[right])
	pairs := rows[left] * rows[right] / domain
	if len(n.conditions) > 0 {
		pairs *= unsampled
	}
	if o.isRange(n) {
		pairs = min(pairs, max(rows[left], rows[right]))
	}
	for side := range matched {
		matched[side] = min(pairs, rows[side]*min(rows[1-side], keys[1-side])/domain)
	}
	switch n.kind {
	case sql.Semi:
		return matched[left]
	case sql.Anti:
		return max(rows[left]-matched[left], rows[left]*unsampled) // Nobody asks for them who expects none.
	}
	for side := range matched {
		if n.keeps(side) {
			pairs += rows[side] - matched[side]
		}
	}
	return pairs
}

// isRange reports whether the conditions of a join have two bounds. Few intervals overlap, however many have the same key.
func (o *optimizer) isRange(n *node) bool {
	return len(n.conditions) > 0 && len(expr.And(n.conditions...).Inequalities(func(c int) bool { return o.has(n.inputs[left], c) })) >= 2
}

// distinct estimates how many values some expressions have together, before any join drops rows.
func (o *optimizer) distinct(list []*expr.Expr) float64 {
	product := 1.0
	for _, s := range o.sources(list) {
		switch n := s.maker; n.op {
		case scanning:
			product *= n.scan.distinct(mapped(s.values, func(e *expr.Expr) *expr.Expr { return o.inline(n, e) }))
		case unnesting:
			product *= min(n.rows, o.distinctElements(n, s.values))
		default:
			values := mapped(columnsOf(s.values...), func(c int) *expr.Expr { return o.columns[c].value })
			if all(values, func(e *expr.Expr) bool { return e != nil }) {
				product *= min(n.rows, o.distinct(values)*float64(len(n.inputs)))
			} else {
				product *= n.rows
			}
		}
	}
	return min(max(product, 1), mostRows)
}

// A source is some expressions of the columns of one scan, grouping or union.
type source struct {
	maker  *node
	values []*expr.Expr
}

// sources returns what decides the values of some expressions.
func (o *optimizer) sources(list []*expr.Expr) (sources []*source) {
	of, seen := map[*node]*source{}, map[int]bool{}
	var visit func(e *expr.Expr)
	visit = func(e *expr.Expr) {
		columns := e.Columns()
		if len(columns) == 0 {
			return
		}
		if n := o.columns[columns[0]].maker; n.op != extending && all(columns, func(c int) bool { return o.columns[c].maker == n }) {
			if of[n] == nil {
				of[n] = &source{maker: n}
				sources = append(sources, of[n])
			}
			of[n].values = append(of[n].values, e)
			return
		}
		for _, number := range columns {
			if c := o.columns[number]; !seen[number] {
				if seen[number] = true; c.maker.op == extending {
					visit(c.value)
				} else {
					visit(c.self)
				}
			}
		}
	}
	for _, e := range list {
		visit(e)
	}
	return sources
}

// flags returns one for each column, and a function that sets those which some expressions read.
func (o *optimizer) flags() ([]bool, func(...*expr.Expr)) {
	flags := make([]bool, len(o.columns))
	return flags, func(list ...*expr.Expr) {
		for _, c := range columnsOf(list...) {
			flags[c] = true
		}
	}
}

// weighCarried sets each scan's carried.
func (o *optimizer) weighCarried(output []*expr.Expr) {
	wanted, want := o.flags()
	want(output...)
	for i, c := range slices.Backward(o.columns) { // A value reads only earlier columns.
		switch {
		case !wanted[i] && !c.maker.traits().summarizes:
		case c.maker.op == windowing:
			want(c.maker.window.Inputs()...)
		case c.call != nil:
			want(c.call.Inputs()...)
		case c.maker.op != scanning:
			want(c.value)
		case isColumn(c.value):
			c.maker.scan.carried += c.maker.scan.FieldBytes(c.value.Index)
		}
	}
}

// carriedBytes adds up that of the scans from n down, as far as groupings.
func carriedBytes(n *node) (bytes float64) {
	if n.op == scanning {
		return n.scan.carried
	}
	for i := 0; i < len(n.inputs) && !n.traits().summarizes; i++ {
		bytes += carriedBytes(n.inputs[i])
	}
	return bytes
}

// chooseSampled finds the fields that decide the filters of scans, and the keys and the groups from n down.
func (o *optimizer) chooseSampled(n *node) {
	wanted, want := o.flags()
	var visit func(n *node)
	visit = func(n *node) {
		if n.op == scanning {
			want(n.conditions...)
		}
		_, keys := n.together()
		if want(keys...); n.op == windowing {
			want(n.window.Partition...)
		}
		for _, c := range n.conditions {
			if c.Op == expr.OpEqual { // It may yet become a key.
				want(c)
			}
		}
		for _, in := range n.inputs {
			visit(in)
		}
	}
	visit(n)
	for i := len(wanted) - 1; i >= 0; i-- { // A value reads only earlier columns.
		if c := o.columns[i]; wanted[i] && c.maker.op == scanning {
			c.maker.scan.Sampled = append(c.maker.scan.Sampled, c.value.Columns()...)
		} else if wanted[i] && c.maker.op == unnesting {
			want(c.maker.unnest.lists...)
		} else if wanted[i] {
			want(c.value)
		}
	}
	for _, s := range o.scans {
		s.Sampled = union(s.Sampled)
	}
}
