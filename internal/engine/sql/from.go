package sql

import (
	"cmp"
	"maps"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

func (b *binder) source(s *source, env environment) (Node, *scope) {
	if s.kind != "" {
		return b.join(s, env)
	}
	b.sources++
	checkTables(s.at, b.sources)
	var r relation
	if s.query != nil {
		r = b.query(s.query, env)
	} else if s.list != nil {
		r = b.elements(s, env)
	} else if s.rows != nil {
		r = b.values(s)
	} else {
		r = b.table(s, env)
	}
	b.spend(s.at, len(r.names))
	own := b.scopeOf(r.renamed(s.columns))
	if s.list != nil && s.columns == nil {
		own.columns[0].also = s.table
	}
	return r.node, &scope{tables: []table{{cmp.Or(s.alias, s.table), own}}, columns: own.columns}
}

func (b *binder) scopeOf(r relation) *scope {
	s, values := &scope{}, r.node.Columns()
	for i, name := range distinctNames(r.names) {
		s.columns = append(s.columns, column{name: name, value: b.resolved(term{kind: columnTerm, text: name, value: values[i]})})
	}
	return s
}

// renamed gives the first columns other names.
func (r relation) renamed(names []token) relation {
	for i, name := range names {
		if i == len(r.names) {
			refuse(name.at, "there are more names here than the table's %d columns", len(r.names))
		}
		r.names[i] = name.text
	}
	return r
}

// table binds a WITH table anew, or else scans a table that Bind was given.
func (b *binder) table(s *source, env environment) relation {
	for e := &env; e != nil; e = e.parent {
		for i, w := range e.with {
			if columnar.SameName(w.name.text, s.table) {
				r := b.query(w.query, environment{e.with[:i], e.parent, e.outer, nil}).renamed(w.columns)
				return relation{r.node, distinctNames(r.names)}
			}
		}
	}
	all := slices.Sorted(maps.Keys(b.tables))
	found := placesOf(all)[columnar.LowerName(s.table)]
	if len(found) != 1 {
		refuse(s.at, "%q does not name one of the tables, in any case of its letters: they are %s", s.table, cmp.Or(listed(all, "and"), "none"))
	}
	scan, names := &Scan{Table: all[found[0]]}, []string{}
	given := b.tables[scan.Table]
	for i, t := range given.Types {
		if c := t.Meaning(); c != nil && c.Conflict() != nil {
			t = expr.UnreadableType(c.Conflict())
		}
		scan.Out, names = append(scan.Out, b.newColumn(t)), append(names, given.Schema.Fields[i].Name)
	}
	return relation{scan, distinctNames(names)}
}

func (b *binder) join(s *source, env environment) (Node, *scope) {
	left, leftScope := b.source(s.left, env)
	earlier := leftScope.earlier
	if s.isComma {
		earlier, leftScope.earlier = len(leftScope.columns), 0
	}
	beside, around := env, &lateral{around: resolver{binder: b, scope: leftScope, lateral: env.lateral}}
	if s.right.mayBeLateral() {
		beside.lateral = around
	}
	right, rightScope := b.source(s.right, beside)
	isLateral := len(around.borrowed) > 0 || env.lateral != nil
	both := leftScope.beside(rightScope)
	both.earlier = earlier
	b.spend(s.at, len(both.columns))
	var conditions []*expr.Expr
	if s.on != nil {
		on := &stage{env: env}
		conditions = conjuncts(b.condition(resolver{binder: b, scope: both, stage: on, unseen: env.outer, lateral: env.lateral}.resolve(s.on), nil))
		left, right = on.ontoEither(s.at, left, right)
	}
	merged, hidden := map[*term]bool{}, map[*term]bool{}
	using := s.using
	for i := earlier; s.natural && i < len(leftScope.columns); i++ {
		if name := leftScope.columns[i].name; rightScope.candidates(name) != nil {
			using = append(using, token{at: s.at, text: name})
		}
	}
	if s.natural && using == nil {
		refuse(s.at, "the sides of this NATURAL JOIN have no column in common")
	}
	for _, name := range using {
		i, j := leftScope.place(name.at, name.text), rightScope.place(name.at, name.text)
		if i < 0 || j < 0 {
			refuse(name.at, "USING needs a column %q on both sides of the join", name.text)
		}
		if l, r := leftScope.columns[i], rightScope.columns[j]; !merged[r.value] {
			conditions = append(conditions, b.condition(operator(name.at, expr.OpEqual, l.value, r.value), nil))
			both.columns[i], merged[r.value] = b.merge(name.at, s.kind, l, r), true
			hidden[r.value] = columnar.SameName(r.name, name.text) // A star still has one that USING calls by its other name.
		}
	}
	var join Node
	switch {
	case !isLateral:
		join = newJoin(s.kind, left, right, conditions)
	case s.kind == Inner:
		join = filtered(b.joinLateral(s, left, right, around), conditions)
	default:
		join = b.joinLateral(s, left, filtered(right, slices.DeleteFunc(conditions, expr.Bool(true).Equal)), around)
	}
	for side, padded := range map[Node]bool{left: s.kind == Right || s.kind == Full, right: s.kind == Left || s.kind == Full} {
		for _, c := range side.Columns() {
			b.padded[c.Index] = b.padded[c.Index] || padded
		}
	}
	n := len(leftScope.columns)
	if s.kind.filters() {
		for _, t := range rightScope.tables {
			both.table(s.at, t.name) // DuckDB would hide a left table of the same name too.
		}
		return join, &scope{tables: leftScope.tables, columns: both.columns[:n], earlier: earlier}
	}
	both.columns = append(both.columns[:n], slices.DeleteFunc(both.columns[n:], func(c column) bool { return hidden[c.value] })...)
	return join, both
}

// merge returns the one column that USING makes of two.
func (b *binder) merge(at int, kind JoinKind, left, right column) column {
	c, sides := left, []column{left, right}
	if kind == Right {
		c = right
	} else if kind.filters() {
		sides = sides[:1]
	}
	c.merged = nil
	for _, side := range sides {
		if c.merged = append(c.merged, side.merged...); side.merged == nil {
			c.merged = append(c.merged, side)
		}
	}
	if kind == Full || c.value.kind != columnTerm {
		var values []*term
		for _, m := range c.merged {
			values = append(values, m.value)
		}
		c.name, c.value = c.merged[0].name, b.resolved(term{kind: functionTerm, at: at, text: "coalesce"}, values...)
	}
	return c
}

// newJoin makes keys of those conditions that can be.
func newJoin(kind JoinKind, left, right Node, conditions []*expr.Expr) *Join {
	j, sides := &Join{Kind: kind, Left: left, Right: right}, ownersOf(left, right)
	var further []*expr.Expr
	for _, c := range conditions {
		if first, second, ok := sides.equated(c); ok {
			j.LeftKeys, j.RightKeys = append(j.LeftKeys, c.Args[first]), append(j.RightKeys, c.Args[second])
		} else {
			further = append(further, c)
		}
	}
	j.Condition = expr.And(further...)
	return j
}

// owners says for each column which of some nodes has it.
type owners map[int]int

func ownersOf(nodes ...Node) owners {
	o := owners{}
	for i, node := range nodes {
		o.add(i, node)
	}
	return o
}

func (o owners) add(owner int, node Node) {
	for _, c := range node.Columns() {
		o[c.Index] = owner
	}
}

// of returns the owners of the columns that e reads, in order. That of an unknown column is -1.
func (o owners) of(e *expr.Expr) []int {
	all := e.Columns()
	for i, c := range all {
		if owner, known := o[c]; known {
			all[i] = owner
		} else {
			all[i] = -1
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// known is of without the columns that are unknown, such as those that a lateral borrows.
func (o owners) known(e *expr.Expr) []int {
	return slices.DeleteFunc(o.of(e), func(owner int) bool { return owner < 0 })
}

// equated returns the owners of a condition's two operands, if it is an equality between two owners.
func (o owners) equated(c *expr.Expr) (first, second int, ok bool) {
	if c.Op == expr.OpEqual {
		if a, b := o.of(c.Args[0]), o.of(c.Args[1]); len(a) == 1 && len(b) == 1 {
			return a[0], b[0], a[0] != b[0]
		}
	}
	return 0, 0, false
}

// joinCommas joins the parts of a FROM clause by the conditions of the WHERE, and filters by the rest.
// It goes from left to right as far as the equalities allow.
func joinCommas(parts []Node, conditions []*expr.Expr) Node {
	o := ownersOf(parts...)
	filters, pending := partition(conditions, func(c *expr.Expr) bool { return len(o.of(c)) < 2 })
	for range len(parts) - 1 {
		var pairs [][]int
		for _, c := range pending {
			if a, b, ok := o.equated(c); ok {
				pairs = append(pairs, []int{min(a, b), max(a, b)})
			}
		}
		if pairs == nil {
			pairs = [][]int{{0, 1 + slices.IndexFunc(parts[1:], func(n Node) bool { return n != nil })}}
		}
		var now []*expr.Expr
		pair := slices.MinFunc(pairs, slices.Compare)
		now, pending = partition(pending, func(c *expr.Expr) bool { return slices.Equal(o.of(c), pair) })
		o.add(pair[0], parts[pair[1]])
		parts[pair[0]], parts[pair[1]] = newJoin(Inner, parts[pair[0]], parts[pair[1]], now), nil
	}
	return filtered(parts[0], filters)
}

func partition[T any](all []T, test func(T) bool) (passed, failed []T) {
	for _, v := range all {
		if test(v) {
			passed = append(passed, v)
		} else {
			failed = append(failed, v)
		}
	}
	return passed, failed
}
