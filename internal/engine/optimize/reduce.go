package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// A grouping that is joined by a key, as a correlated subquery is, need not make the groups that the other side cannot ask for.
// If that side takes the key from a filtered table, a semi join with a second scan of this table drops their rows first.
// Scans must be known before the survey, so each such join is proposed then, and withdrawn after it unless it pays.

// A reduction pays if the grouping has reducedRows, and the filter leaves at most one in keysToAKeptOne of its keys.
const reducedRows, keysToAKeptOne = 1 << 20, 8

// proposeReductions does so for the joins from n down.
func (o *optimizer) proposeReductions(n *node) {
	for side, in := range n.inputs {
		if o.proposeReductions(in); n.op != joining || n.keeps(side) {
			continue
		}
		for in.op == extending || in.op == filtering {
			in = in.inputs[0]
		}
		for i, key := range n.keys[side] {
			other := n.keys[1-side][i]
			if in.op != grouping || !slices.ContainsFunc(in.made, key.Equal) || !isColumn(other) {
				continue
			}
			if value := o.inline(in, key); isColumn(value) && o.columns[value.Index].maker.op == scanning {
				in.inputs[0] = o.reduced(in.inputs[0], value, o.filteredEquals(n.inputs[1-side], other))
			}
		}
	}
}

// filteredEquals returns the columns of filtered scans that a column of n's rows equals, unless it is NULL.
func (o *optimizer) filteredEquals(n *node, c *expr.Expr) (found []column) {
	equal, members := classes{}, []int{c.Index}
	var visit func(n *node)
	visit = func(n *node) {
		for i, a := range n.keys[left] {
			if b := n.keys[right][i]; (n.kind == sql.Inner || n.kind == sql.Semi) && !n.reduces && isColumn(a) && isColumn(b) {
				equal.merge(a.Index, b.Index)
				members = append(members, a.Index, b.Index)
			}
		}
		for _, in := range n.inputs {
			visit(in)
		}
	}
	visit(n)
	for _, m := range union(members) {
		if from := o.columns[m]; equal.find(m) == equal.find(c.Index) && from.maker.op == scanning && from.maker.scan.Filter != nil {
			found = append(found, from)
		}
	}
	return found
}

// reduced returns the rows whose key is among the values of some columns of scans.
func (o *optimizer) reduced(rows *node, key *expr.Expr, among []column) *node {
	const most = 2 // since each is sampled
	for _, c := range among[:min(len(among), most)] {
		if len(o.scans) >= sql.MaxTables || !o.afford(terms(c.maker.scan.Filter)) {
			break
		}
		again, copies := o.newScan(c.maker.scan.Table), map[int]*expr.Expr{}
		for _, i := range columnsOf(append(slices.Clip(c.maker.conditions), c.self)...) {
			copies[i] = o.add(column{name: o.columns[i].name, maker: again, value: o.columns[i].value}, o.self(i).Type)
		}
		o.pushScan(again, required(mapped(c.maker.conditions, func(e *expr.Expr) *expr.Expr {
			return expr.Lenient(e.MapColumns(func(i int) int { return copies[i].Index }))
		})))
		rows = over(joining, rows, again)
		rows.kind, rows.keys, rows.reduces = sql.Semi, [2][]*expr.Expr{{key}, {copies[c.self.Index]}}, true
	}
	return rows
}

// withdrawReductions returns n without those that do not pay.
func (o *optimizer) withdrawReductions(n *node) *node {
	for i, in := range n.inputs {
		n.inputs[i] = o.withdrawReductions(in)
	}
	if !n.reduces {
		return n
	}
	grouped, again := o.columns[n.keys[left][0].Index].maker.scan, n.inputs[right].scan
	if grouped.passing() < reducedRows || again.Rows > grouped.Rows || keysToAKeptOne*again.passing() > o.distinct(n.keys[left]) {
		return n.inputs[left]
	}
	return n
}
