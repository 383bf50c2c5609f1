package optimize

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// order puts the joins from n down in order, and estimates the rows of every node.
func (o *optimizer) order(n *node) *node {
	if !isMovable(n) {
		for i, in := range n.inputs {
			n.inputs[i] = o.order(in)
		}
		if o.estimated(n); n.op == grouping {
			o.groupEarly(n)
		}
		return n
	}
	r := &region{optimizer: o, equal: classes{}, equated: classes{}, bytes: map[[2]*node]float64{}}
	r.gather(n)
	r.addImplied()
	for range len(r.leaves) - 1 {
		// Small tables thus filter each other first, and a large one meets the most selective of them first.
		r.apply(slices.MinFunc(r.moves(), func(a, b *move) int { return cmp.Compare(r.bytesAfter(a), r.bytesAfter(b)) }))
	}
	return r.leaves[0].part
}

func isMovable(n *node) bool {
	return n.op == joining && n.kind != sql.Full || n.op == filtering && isMovable(n.inputs[0])
}

// A region is joins whose order may change. Its leaves begin as a part each, and each move joins two parts.
// There always is a move: that of the lowest join of the text whose inputs are still apart.
type region struct {
	*optimizer
	leaves []*leaf
	links  []*link // that are not tested yet, in the text's order
	// equal has the columns that will be equal in the end, and equated those that are so far.
	equal, equated classes
	keyColumns     []*expr.Expr         // that equal has
	bytes          map[[2]*node]float64 // of joins that were considered
}

type leaf struct {
	own, part *node
	// waits, if not nil, is the left, semi or anti join whose right input it is.
	// It joins only by that, and only a part that has the leaves that it needs.
	waits *node
	needs []*leaf
}

// A link is a condition that is tested as soon as the leaves that it needs are in one part.
type link struct {
	*expr.Expr
	needs    []*leaf
	operands [2][]*leaf // of an equality that may be a key
}

type move struct {
	parts [2]*node
	keys  []*link
	leaf  *leaf // or that which waits
	// by is what that one's keys are compared with.
	by []*expr.Expr
}

// gather takes the joins from n down apart.
func (r *region) gather(n *node) {
	if !isMovable(n) {
		r.addLeaf(n)
		return
	}
	first := len(r.leaves)
	if n.op == joining && n.kind != sql.Inner {
		r.gather(n.inputs[left])
		needs := r.needs(first, slices.Concat(n.keys[left], n.conditions)...)
		l := r.addLeaf(n.inputs[right])
		l.own = r.keepExtremes(n, l.own)
		l.part, l.waits, l.needs = l.own, n, needs
		return
	}
	for side, in := range n.inputs {
		if slices.ContainsFunc(n.keys[side], (*expr.Expr).MayFail) {
			r.addLeaf(in)
		} else {
			r.gather(in)
		}
	}
	for i, key := range n.keys[left] {
		r.addEquality(key, n.keys[right][i])
	}
	for _, c := range n.conditions {
		r.links = append(r.links, &link{Expr: c, needs: r.needs(first, c)})
	}
}

func (r *region) addLeaf(n *node) *leaf {
	n = r.order(n)
	r.leaves = append(r.leaves, &leaf{own: n, part: n})
	return r.leaves[len(r.leaves)-1]
}

func (r *region) addEquality(a, b *expr.Expr) {
	l := &link{Expr: test(expr.OpEqual, a, b), needs: r.readBy(a, b), operands: [2][]*leaf{r.readBy(a), r.readBy(b)}}
	if r.links = append(r.links, l); l.isPlain() {
		r.equal.merge(a.Index, b.Index)
		r.keyColumns = append(r.keyColumns, a, b)
	}
}

// isPlain reports whether it may be a key, of two columns.
func (l *link) isPlain() bool {
	return l.operands[0] != nil && l.Args[0].Op == expr.OpColumn && l.Args[1].Op == expr.OpColumn
}

func (r *region) readBy(list ...*expr.Expr) []*leaf {
	columns := columnsOf(list...)
	return slices.DeleteFunc(slices.Clone(r.leaves), func(l *leaf) bool {
		return !slices.ContainsFunc(columns, func(c int) bool { return r.has(l.own, c) })
	})
}

// needs returns the leaves that must be joined before some expressions are computed. The text has them after those from first on.
func (r *region) needs(first int, list ...*expr.Expr) []*leaf {
	if read := r.readBy(list...); len(read) > 0 && !slices.ContainsFunc(list, (*expr.Expr).MayFail) {
		return read
	}
	return slices.Clone(r.leaves[first:])
}

// addImplied lets two tables be joined that each have a key equal to a third one's.
func (r *region) addImplied() {
	const most = 8 // columns of a class, since each pair is a link
	members := map[int][]*expr.Expr{}
	for _, l := range r.links {
		for i := 0; i < 2 && l.isPlain(); i++ {
			c := l.Args[i]
			class := r.equal.find(c.Index)
			if len(members[class]) == most || slices.ContainsFunc(members[class], c.Equal) {
				continue
			}
			for _, other := range members[class] {
				if len(r.readBy(other, c)) == 2 {
					r.addEquality(other, c)
				}
			}
			members[class] = append(members[class], c)
		}
	}
}

// partOf returns the part that has all of some leaves, if there is one and it may be joined to any other.
func partOf(leaves []*leaf) *node {
	if len(leaves) > 0 && all(leaves, func(l *leaf) bool { return l.part == leaves[0].part && l.waits == nil }) {
		return leaves[0].part
	}
	return nil
}

func (r *region) moves() (moves []*move) {
	between := map[[2]*node]*move{}
	for _, l := range r.links {
		a, b := partOf(l.operands[0]), partOf(l.operands[1])
		if a == nil || b == nil {
			continue
		}
		m := cmp.Or(between[[2]*node{a, b}], between[[2]*node{b, a}])
		if m == nil {
			m = &move{parts: [2]*node{a, b}}
			moves, between[m.parts] = append(moves, m), m
		}
		m.keys = append(m.keys, l)
	}
	for _, l := range r.leaves {
		if to := partOf(l.needs); l.waits != nil && to != nil {
			moves = append(moves, &move{parts: [2]*node{to, l.part}, leaf: l, by: l.waits.keys[left]})
		}
		moves = append(moves, r.movesByEquals(l)...)
	}
	return append(r.keylessMoves(between, len(moves) == 0), moves...) // Of equal moves, one with a single row costs least.
}

// movesByEquals returns those of a leaf that waits to other parts, whose columns will equal its join's keys. One of those may be far smaller.
func (r *region) movesByEquals(l *leaf) (moves []*move) {
	j := l.waits
	if j == nil || len(j.conditions) > 0 || len(j.keys[left]) == 0 || !all(j.keys[left], isColumn) {
		return nil
	}
	candidates := mapped(j.keys[left], func(key *expr.Expr) []*expr.Expr {
		return slices.DeleteFunc(slices.Clone(r.keyColumns), func(c *expr.Expr) bool { return r.equal.find(c.Index) != r.equal.find(key.Index) })
	})
	for _, part := range freeParts(r.readBy(candidates[0]...)) {
		m := &move{parts: [2]*node{part, l.part}, leaf: l}
		for _, equals := range candidates {
			if i := slices.IndexFunc(equals, func(c *expr.Expr) bool { return r.has(part, c.Index) }); i >= 0 {
				m.by = append(m.by, equals[i])
			}
		}
		if len(m.by) == len(candidates) && part != partOf(l.needs) {
			moves = append(moves, m)
		}
	}
	return moves
}

// keylessMoves returns those between parts that have a condition and no equality. Unless one of the two is a single row,
// they are a last resort. After them come the moves between parts that have no condition.
func (r *region) keylessMoves(keyed map[[2]*node]*move, lastResort bool) (moves []*move) {
	for _, l := range r.links {
		for i := 0; l.Op == expr.OpEqual && !l.isPlain() && i < len(l.Args); i++ { // A single row may be all that an operand lacks to be a key.
			if parts := freeParts(r.readBy(l.Args[i])); len(parts) > 1 {
				if single := slices.IndexFunc(parts, (*node).isSingle); single >= 0 {
					moves = append(moves, &move{parts: [2]*node{parts[1-min(single, 1)], parts[single]}})
				}
			}
		}
		parts := freeParts(l.needs)
		if len(parts) != 2 || keyed[[2]*node(parts)] != nil || keyed[[2]*node{parts[1], parts[0]}] != nil {
			continue
		}
		if m := (&move{parts: [2]*node(parts)}); m.settles(l) && (lastResort || slices.ContainsFunc(parts, (*node).isSingle)) {
			moves = append(moves, m)
		}
	}
	if !lastResort || moves != nil {
		return moves
	}
	parts := freeParts(r.leaves)
	slices.SortStableFunc(parts, func(a, b *node) int { return cmp.Compare(a.rows, b.rows) })
	return []*move{{parts: [2]*node(parts)}}
}

// freeParts returns the parts of some leaves that do not wait, each once.
func freeParts(leaves []*leaf) (parts []*node) {
	seen := map[*node]bool{}
	for _, l := range leaves {
		if l.waits == nil && !seen[l.part] {
			parts, seen[l.part] = append(parts, l.part), true
		}
	}
	return parts
}

// isSingle reports whether n has at most one row, whatever the tables hold.
func (n *node) isSingle() bool {
	switch n.op {
	case grouping:
		return len(n.made) == 0
	case listing:
		return len(n.branches[0]) == 1
	case extending, filtering, joining:
		return n.kind != sql.Full && all(n.inputs, (*node).isSingle)
	}
	return false
}

func (m *move) settles(l *link) bool {
	return all(l.needs, func(l *leaf) bool { return l.part == m.parts[left] || l.part == m.parts[right] })
}

// joined returns the part that a move would make.
func (r *region) joined(m *move) *node {
	n := over(joining, m.parts[:]...)
	var conditions []*expr.Expr
	for _, l := range r.links {
		if m.settles(l) && (partOf(l.operands[0]) == nil || partOf(l.operands[1]) == nil) {
			conditions = append(conditions, l.Expr)
		}
	}
	if conditions = safeFirst(r.withoutCopies(conditions)); m.leaf != nil {
		n.kind, n.keys, n.conditions = m.leaf.waits.kind, [2][]*expr.Expr{m.by, m.leaf.waits.keys[right]}, m.leaf.waits.conditions
		return r.estimated(filtered(r.estimated(n), conditions))
	}
	// An equality that may fail is a key too, as it is in DuckDB. As a condition it could take quadratic time.
	n.kind, n.conditions = sql.Inner, slices.DeleteFunc(conditions, func(c *expr.Expr) bool { return r.addKey(n, c) })
	now := classes{}
	for _, l := range m.keys {
		if !l.isPlain() || now.merge(r.equated.find(l.Args[0].Index), r.equated.find(l.Args[1].Index)) {
			r.addKey(n, l.Expr)
		}
	}
	return r.estimated(n)
}

// withoutCopies leaves out the conditions that have got no further down than those which imply them.
func (o *optimizer) withoutCopies(conditions []*expr.Expr) []*expr.Expr {
	present := map[*expr.Expr]bool{}
	for _, c := range conditions {
		present[c] = true
	}
	return slices.DeleteFunc(conditions, func(c *expr.Expr) bool { return present[o.originals[c]] })
}

// A row of up to narrowRow bytes costs a join the same cache misses, whatever it carries.
const narrowRow = 64

// bytesAfter weighs what a move would make. Wide tables thus join late, and fewer joins carry their columns.
func (r *region) bytesAfter(m *move) float64 {
	if _, known := r.bytes[m.parts]; !known {
		n := r.joined(m)
		if n.op == filtering { // What that keeps is a mere guess, and no reason to make a left join early.
			n = n.inputs[0]
		}
		r.bytes[m.parts] = n.rows * max(narrowRow, carriedBytes(n))
	}
	return r.bytes[m.parts]
}

func (r *region) apply(m *move) {
	n := r.joined(m)
	for _, l := range m.keys {
		if l.isPlain() {
			r.equated.merge(l.Args[0].Index, l.Args[1].Index)
		}
	}
	r.links = slices.DeleteFunc(r.links, m.settles)
	for _, l := range r.leaves {
		if slices.Contains(m.parts[:], l.part) {
			l.part, l.waits = n, nil
		}
	}
}

// classes has for a column another that it equals, unless it stands for its class.
type classes map[int]int

func (c classes) find(column int) int {
	if next, ok := c[column]; ok {
		c[column] = c.find(next)
		return c[column]
	}
	return column
}

// merge reports whether the two were apart.
func (c classes) merge(a, b int) bool {
	if a, b = c.find(a), c.find(b); a != b {
		c[b] = a
	}
	return a != b
}
