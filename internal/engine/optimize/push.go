package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// A condition is on its way down the tree. In a list, each is tested on the rows that pass those before it.
type condition struct {
	*expr.Expr
	// hint says that a join above drops the rows that do not pass. It may make an outer join inner, and is not worth testing.
	hint bool
	// among, of a hint that a key IS NOT NULL, is the other key of that join, if it comes straight from a scan.
	among *expr.Expr
}

func (c condition) as(e *expr.Expr) condition {
	c.Expr = e
	return c
}

func required(list []*expr.Expr) []condition {
	return mapped(list, func(e *expr.Expr) condition { return condition{Expr: e} })
}

func tested(conditions []condition) (list []*expr.Expr) {
	for _, c := range conditions {
		if !c.hint {
			list = append(list, c.Conjuncts()...)
		}
	}
	return safeFirst(list)
}

func filtered(n *node, conditions []*expr.Expr) *node {
	if len(conditions) == 0 {
		return n
	}
	n = over(filtering, n)
	n.conditions = conditions
	return n
}

// push returns the rows of n that pass some conditions, with those and n's own as far down as they may go.
func (o *optimizer) push(n *node, conditions []condition) *node {
	if !o.unwanted && n.isEmpty() {
		o.unwanted = true
		defer func() { o.unwanted = false }()
	}
	if o.unwanted { // Scripts ask for no rows to learn the columns. Nothing is read then.
		conditions = []condition{{Expr: expr.Bool(false)}}
	}
	defer func() { n.empty = nil }() // It has more conditions then.
	return n.traits().push(o, n, conditions)
}

// passes reports whether a condition on n's rows may be tested on its input instead. It must then keep or drop all rows that n needs together.
func (o *optimizer) passes(n *node, e *expr.Expr) bool {
	switch scope, keys := n.together(); scope {
	case eachRow:
		return o.affordInline(n, e)
	case equalKeys:
		return all(e.Columns(), func(c int) bool { return slices.ContainsFunc(keys, o.self(c).Equal) }) && o.affordInline(n, e)
	}
	return false
}

// pushThrough is push for any node of one input that has no conditions of its own.
func (o *optimizer) pushThrough(n *node, conditions []condition) *node {
	below, conditions := divide(conditions, func(e *expr.Expr) bool { return o.passes(n, e) })
	n.inputs[0] = o.push(n.inputs[0], mapped(below, func(c condition) condition { return c.as(o.inline(n, c.Expr)) }))
	return filtered(n, tested(conditions))
}

func (o *optimizer) pushScan(n *node, conditions []condition) *node {
	n.conditions = tested(conditions)
	n.scan.Filter = o.inline(n, expr.And(n.conditions...))
	o.noteSources(n, conditions)
	return n
}

func (o *optimizer) pushFilter(n *node, conditions []condition) *node {
	return o.push(n.inputs[0], append(required(n.conditions), conditions...))
}

func (o *optimizer) pushUnion(n *node, conditions []condition) *node {
	if o.unwanted {
		n.shared = 0
	}
	scope, _ := n.together()
	below, conditions := divide(conditions, func(e *expr.Expr) bool { return scope == eachRow && o.afford(terms(e)*(len(n.inputs)-1)) })
	for i, in := range n.inputs {
		n.inputs[i] = o.push(in, mapped(below, func(c condition) condition { return c.as(n.inBranch(i, c.Expr)) }))
	}
	o.dropEmptyInputs(n)
	return filtered(n, tested(conditions))
}

// dropEmptyInputs leaves a union one at least. Each would take steps.
func (o *optimizer) dropEmptyInputs(n *node) {
	for i := len(n.inputs) - 1; i >= 0 && len(n.inputs) > 1; i-- {
		if n.inputs[i].isEmpty() {
			n.inputs, n.branches = slices.Delete(n.inputs, i, i+1), slices.Delete(n.branches, i, i+1)
		}
	}
	for i, c := range n.made {
		o.columns[c.Index].value = n.branches[0][i]
	}
}

func (o *optimizer) pushSort(n *node, conditions []condition) *node {
	if scope, _ := n.together(); scope == allRows {
		return filtered(limited(o.push(n.inputs[0], nil), *n.order.Limit, n.offset), tested(conditions))
	}
	n.inputs[0] = o.push(n.inputs[0], conditions)
	return n
}

// isEmpty reports whether n gives no rows, whatever the tables hold.
func (n *node) isEmpty() bool {
	if n.empty != nil {
		return *n.empty
	}
	never := n.order.Limit != nil && *n.order.Limit == n.offset || slices.ContainsFunc(n.conditions, func(c *expr.Expr) bool {
		return len(c.Columns()) == 0 && !must(expr.NewPruner(c, nil)).MayPass(1, nil)[0]
	})
	switch scope, _ := n.together(); {
	case n.op == joining:
		alone := func(side int) bool { return n.keeps(side) && !n.inputs[side].isEmpty() }
		never = (never || slices.ContainsFunc(n.inputs, (*node).isEmpty)) && !alone(left) && !alone(right)
	case n.traits().summarizes && scope == allRows: // It has a row even if there is none.
	case len(n.inputs) > 0:
		never = never || all(n.inputs, (*node).isEmpty)
	}
	n.empty = &never
	return never
}

// divide returns the conditions that move and those that stay. One that may fail stays behind any that might guard it.
func divide(conditions []condition, moves func(*expr.Expr) bool) (moved, stayed []condition) {
	guarded := false
	for _, c := range conditions {
		if (c.hint || !guarded || !c.MayFail()) && moves(c.Expr) {
			moved = append(moved, c)
		} else {
			stayed, guarded = append(stayed, c), guarded || !c.hint
		}
	}
	return moved, stayed
}

// afford takes some of copiedTerms, and reports whether there were so many.
func (o *optimizer) afford(terms int) bool {
	o.spare -= terms
	return o.spare >= 0
}

// mostRepeated is how many terms a condition may grow to by repeating values. Workers compute each term for each row.
const mostRepeated = 1 << 10

// affordInline reports whether the values of n's columns may be written into a condition.
func (o *optimizer) affordInline(n *node, e *expr.Expr) bool {
	added, repeats, sizes := 0, false, map[int]int{}
	lacksValue := contains(e, func(e *expr.Expr) bool {
		if e.Op != expr.OpColumn || o.columns[e.Index].maker != n {
			return false
		}
		value := o.columns[e.Index].value
		if value == nil || o.spare < 0 {
			return true
		}
		if repeats = repeats || sizes[e.Index] > 1; sizes[e.Index] == 0 {
			sizes[e.Index] = terms(value)
		}
		added += sizes[e.Index] - 1
		return false
	})
	if lacksValue || repeats && terms(e)+added > mostRepeated {
		return false
	}
	return added == 0 || o.afford(added)
}

// keeps reports whether a join gives the rows of an input that have no partner.
func (n *node) keeps(side int) bool {
	return n.kind == sql.Full || side == left && (n.kind == sql.Left || n.kind == sql.Anti)
}

// pads reports whether a join may give NULL in place of an input's row.
func (n *node) pads(side int) bool { return n.kind == sql.Full || side == right && n.kind == sql.Left }

func (n *node) pairs() bool { return n.kind != sql.Semi && n.kind != sql.Anti }

func (o *optimizer) pushJoin(n *node, after []condition) *node {
	o.narrowKind(n, after)
	on := required(n.conditions)
	if n.kind == sql.Inner {
		on, after = append(on, after...), nil
	}
	var below [2][]condition
	for side, in := range n.inputs {
		if !n.keeps(side) {
			on = o.sink(on, in, false, &below[side])
		}
		if side == left && !n.pads(side) {
			after = o.sink(after, in, n.kind == sql.Left, &below[side])
		}
	}
	n.conditions = nil
	for _, c := range tested(on) {
		if c.MayFail() || !o.addKey(n, c) {
			n.conditions = append(n.conditions, c)
		}
	}
	for side := range n.inputs { // The right input also learns what the left one has learnt from its own joins.
		if !n.keeps(side) {
			below[side] = o.acrossKeys(n, side, below)
		}
		n.inputs[side] = o.push(n.inputs[side], below[side])
	}
	return filtered(n, tested(after))
}

// narrowKind keeps a join from padding rows that would be dropped afterwards.
func (o *optimizer) narrowKind(n *node, after []condition) {
	dropped := func(side int) bool {
		return slices.ContainsFunc(after, func(c condition) bool { return o.rejects(n.inputs[side], c.Expr) })
	}
	if n.kind == sql.Full && dropped(left) {
		n.kind = sql.Left
	} else if n.kind == sql.Full && dropped(right) {
		n.mirror()
	}
	if n.kind == sql.Left && dropped(right) {
		n.kind = sql.Inner
	}
}

// sink adds to below what some conditions say of one input of a join, and returns those that must still be tested.
// GivenAll says that they would be given every row of that input anyway.
func (o *optimizer) sink(conditions []condition, in *node, givenAll bool, below *[]condition) []condition {
	moved, stayed := divide(conditions, func(e *expr.Expr) bool { return o.within(in, e) && (givenAll || !e.MayFail()) })
	*below = append(*below, moved...)
	for _, c := range stayed {
		if part := o.implied(in, c.Expr); part != nil && o.afford(terms(part)) {
			*below, o.originals[part] = append(*below, condition{Expr: part, hint: c.hint}), c.Expr
		}
	}
	return stayed
}

// addKey makes a key of a condition, if that is an equality between a join's inputs.
func (o *optimizer) addKey(n *node, c *expr.Expr) bool {
	if c.Op != expr.OpEqual || len(c.Args[0].Columns()) == 0 || len(c.Args[1].Columns()) == 0 {
		return false
	}
	for first := range c.Args {
		if a, b := c.Args[first], c.Args[1-first]; o.within(n.inputs[left], a) && o.within(n.inputs[right], b) {
			n.keys[left], n.keys[right] = append(n.keys[left], a), append(n.keys[right], b)
			return true
		}
	}
	return false
}

// acrossKeys returns the conditions for one input of a join, with what its keys must be to find a partner.
func (o *optimizer) acrossKeys(n *node, side int, below [2][]condition) []condition {
	own := below[side]
	for i, key := range n.keys[side] {
		if !o.afford(terms(key) + len(below[1-side])) {
			break
		}
		other := n.keys[1-side][i]
		own = append(own, condition{test(expr.OpNot, test(expr.OpIsNull, key)), true, o.ofScan(other)})
		if other.Op != expr.OpColumn || !key.Type.IsExact() || key.MayFail() {
			continue
		}
		for _, fact := range append(about(other.Index, tested(below[1-side])), o.known(n.inputs[1-side], other.Index)...) {
			if !o.afford(terms(fact)*terms(key) + len(own)) {
				break
			}
			fact = replaceColumns(fact, func(*expr.Expr) *expr.Expr { return key })
			if !slices.ContainsFunc(own, func(c condition) bool { return c.Equal(fact) }) {
				own = append(own, condition{Expr: fact})
			}
		}
	}
	return own
}

// about returns the conditions that read just one column, and cannot fail.
func about(column int, conditions []*expr.Expr) []*expr.Expr {
	return slices.DeleteFunc(slices.Clone(conditions), func(e *expr.Expr) bool { return !slices.Equal(e.Columns(), []int{column}) || e.MayFail() })
}

// known returns conditions that are true of a column in all rows of n. Each reads one column, which stands for it.
func (o *optimizer) known(n *node, column int) (facts []*expr.Expr) {
	if n.op != joining && o.afford(len(n.conditions)) {
		facts = about(column, n.conditions)
	}
	if c := o.columns[column]; c.maker == n {
		if !n.traits().summarizes || c.value == nil || c.value.Op != expr.OpColumn {
			return facts
		}
		column = c.value.Index
	}
	for side, in := range n.inputs {
		if o.has(in, column) && !n.pads(side) {
			facts = append(facts, o.known(in, column)...)
		}
	}
	return facts
}
