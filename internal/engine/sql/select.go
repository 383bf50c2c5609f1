package sql

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A selectList is the columns of a SELECT, with each star written out.
type selectList struct {
	names   []string
	values  []*term        // resolved
	aliases map[string]int // the last column with each, by its lower case
	plain   []string       // the name of each that is just a column, with no alias
}

func (l *selectList) alias(name string) (place int, ok bool) {
	if l != nil {
		place, ok = l.aliases[name]
	}
	return place, ok
}

// use returns the value of the alias that t names.
func (l *selectList) use(t *term) *term {
	i := l.aliases[bareName(t)]
	if i >= len(l.values) {
		refuse(t.at, "the alias %q can be used only after the last column that has it", t.path[0])
	}
	value := l.values[i].movedTo(t.at)
	value.hasAlias = true
	return value
}

// widenNext makes room for several columns in place of the next, which has no alias then.
func (l *selectList) widenNext(columns int) {
	for alias, place := range l.aliases {
		if place == len(l.values) {
			delete(l.aliases, alias)
		} else if place > len(l.values) {
			l.aliases[alias] += columns - 1
		}
	}
}

// A block is a bound SELECT, in pieces, since that of a correlated subquery is put together in another way.
type block struct {
	resolver
	selection *selection

	input       Node         // FROM and WHERE
	correlation []*expr.Expr // the conditions of the WHERE that read the outer query, which input lacks
	borrowed    []*term      // the columns of the outer query that those read
	grouping    *grouping    // or nil
	filters     []*expr.Expr // HAVING
	values      []*expr.Expr
	unnesting   unnesting // of the rows, as against the groups
	windowing   windowing
	qualifies   []*expr.Expr
}

// block binds a SELECT, whose WHERE may use the columns of outer, unless that is nil.
func (b *binder) block(q *query, env environment, outer *scope) *block {
	s := q.single
	k := &block{resolver: resolver{binder: b, scope: &scope{}, stage: &stage{env: env}, unseen: env.outer, lateral: env.lateral}, selection: s}
	k.selecting = k
	var parts []Node
	for _, source := range withoutCommas(s.from) {
		node, names := b.source(source, env)
		parts, k.scope = append(parts, node), k.scope.beside(names)
		b.spend(source.at, len(k.scope.columns))
	}
	k.resolveList()
	k.bindWhere(parts, outer)
	k.bindGroups(q.order)
	if s.having != nil {
		r := k.resolver
		r.having = k.grouping
		having := r.resolve(s.having)
		checkOfRow(having, "HAVING")
		k.filters = b.condition(having, k.grouping).Conjuncts()
	}
	if s.qualify != nil {
		qualify := k.resolve(s.qualify)
		checkNoUnnest(qualify, "QUALIFY")
		k.qualifies = b.condition(qualify, k.grouping).Conjuncts()
	}
	for _, t := range k.list.values {
		value := b.typedItem(t, k.grouping)
		if k.values = append(k.values, value); value.Type.Kind == expr.Interval {
			refuse(t.at, "an interval can only be added to a date or a timestamp, or subtracted from one")
		}
	}
	return k
}

func (k *block) resolveList() {
	l := &selectList{aliases: map[string]int{}}
	k.list = l
	var items []selectItem
	for _, item := range k.selection.items {
		items = append(items, k.withoutStar(item)...)
		checkTerms(item.value.at, len(items))
	}
	if len(items) == 0 {
		refuse(k.selection.items[0].value.at, "the star stands for no columns")
	}
	for place, item := range items {
		if item.alias != "" && !item.isOfStar {
			l.aliases[columnar.LowerName(item.alias)] = place
		}
	}
	for _, item := range items {
		name, value, plain := item.name(), item.value, ""
		if !item.isOfStar {
			value = k.resolve(value)
		}
		if value.kind == columnTerm && !value.hasAlias && (item.alias == "" || item.isOfStar) {
			name, plain = value.text, value.text
		}
		columns := k.withoutStructs(column{name: name, value: value})
		if len(columns) > 1 {
			l.widenNext(len(columns))
		}
		for _, c := range columns {
			l.names, l.plain, l.values = append(l.names, c.name), append(l.plain, plain), append(l.values, c.value)
		}
	}
}

func (k *block) bindWhere(parts []Node, outer *scope) {
	var terms, later []*term
	if where := k.selection.where; where != nil {
		terms = operands(nil, where, expr.OpAnd)
	}
	r, own := k.resolver, ownersOf(parts...)
	if r.inWhere = true; outer != nil {
		r.correlated = &correlated{outer: outer}
	}
	var conditions []*expr.Expr
	guarded := map[int][]*expr.Expr{}
	for _, t := range terms {
		t = r.resolve(t)
		if checkOfRow(t, "WHERE"); t.hasSubquery {
			later = append(later, t)
			continue
		}
		for _, c := range k.ownConditions(t, own) {
			if later != nil && len(own.of(c)) == 1 && c.MayFail() { // It waits for the subqueries before it, which may guard it.
				guarded[len(later)-1] = append(guarded[len(later)-1], c)
			} else {
				conditions = append(conditions, c)
			}
		}
	}
	if k.input = parts[0]; k.lateral == nil {
		k.input = joinCommas(parts, conditions)
	} else { // It has one part, and the conditions may read what it borrows.
		k.input = filtered(k.input, conditions)
	}
	for i, t := range later {
		if !isFilter(t) || !k.semiJoin(t) {
			conditions := k.ownConditions(t, nil)
			k.input = filtered(k.input, conditions)
		}
		k.input = filtered(k.input, guarded[i])
	}
	if outer != nil {
		k.borrowed = r.correlated.borrowed
	}
}

// ownConditions returns those of a term that read only the block's own columns, and adds the rest to its correlation.
// If own is nil, the term has subqueries, and these are first joined to the input.
func (k *block) ownConditions(t *term, own owners) []*expr.Expr {
	all := conjuncts(k.condition(t, nil))
	if own == nil {
		k.input = k.joinWaiting(k.stage, k.input)
		own = ownersOf(k.input)
	}
	outer, rest := partition(all, func(c *expr.Expr) bool { return k.lateral == nil && slices.Contains(own.of(c), -1) })
	k.correlation = append(k.correlation, outer...)
	return rest
}

// bindGroups decides whether the rows are grouped, and by what.
func (k *block) bindGroups(order []orderItem) {
	var groups []*term
	for _, t := range k.selection.groups {
		groups = append(groups, k.resolveGroup(t))
	}
	grouped := k.selection.having != nil || k.selection.sets != nil || slices.ContainsFunc(order, func(item orderItem) bool { return item.value.hasAggregates })
	for _, t := range k.list.values {
		if grouped = grouped || t.hasAggregates; !k.selection.groupByAll || !t.hasColumn || t.hasWindow {
			continue
		}
		if groups = append(groups, t); t.hasAggregates {
			refuse(t.at, "with GROUP BY ALL, an expression cannot have both an aggregate and a column outside of one: list the groups")
		}
	}
	if !grouped && groups == nil {
		return
	}
	k.grouping = k.groupingBy(groups, k.selection.sets)
}

// groupingBy returns the grouping by some resolved terms. If there are sets, those have places in the terms.
func (b *binder) groupingBy(groups []*term, sets []groupingSet) *grouping {
	g := &grouping{columns: map[int]*expr.Expr{}, places: map[int]int{}}
	var firsts []*term
	for _, t := range groups {
		if _, known := g.places[t.shape]; known {
			continue
		}
		if g.places[t.shape] = len(g.groups); t.hasWindow {
			checkOfRow(t, "GROUP BY")
		}
		value := b.typed(t, nil)
		firsts, g.written, g.standIns = append(firsts, t), append(g.written, value), append(g.standIns, b.groupBy(t.at, g, value))
	}
	if sets != nil && groups != nil {
		b.bindSets(groups[0].at, g, sets, mapped(groups, func(t *term) int { return g.places[t.shape] }))
	}
	for i, t := range firsts {
		value, isInAll := g.standIns[i], g.sets == nil || !slices.Contains(g.sets.has[i], false)
		switch _, isConstant := g.written[i].Constant(); {
		case isConstant && isInAll: // The same literal may stand elsewhere, where only a constant will do.
			value = cast(t.at, g.written[i], value.Type)
		case g.sets != nil && value != g.groupsOut[i]: // The spelling that stands for a key is NULL with it.
			value = meaning.Padded(choice(t.at, call(t.at, expr.OpIsNull, g.groupsOut[i]), expr.NullValue(), value))
		case g.sets != nil:
			value = meaning.Padded(value)
		}
		g.columns[t.shape], g.standIns[i] = value, value
	}
	return g
}

// resolveGroup takes a name for an alias only if it stands alone and nothing else has it.
func (k *block) resolveGroup(t *term) *term {
	i, ok := ordinal(t, len(k.list.values))
	if name := bareName(t); name != "" && k.scope.candidates(name) == nil && k.scope.table(t.at, name) == nil {
		i, ok = k.list.alias(name)
	}
	if !ok {
		r := k.resolver
		r.list = nil
		return r.resolve(t)
	}
	if k.list.values[i].hasAlias {
		refuse(t.at, "GROUP BY cannot name a column that uses another's alias: write that out, or use GROUP BY ALL")
	}
	return k.list.values[i].movedTo(t.at)
}

// resolveOrder takes a name that stands alone for a column of the result, if it can.
func (k *block) resolveOrder(t *term, plain map[string][]int) *term {
	if i, ok := ordinal(t, len(k.list.values)); ok {
		return k.list.values[i]
	}
	name := bareName(t)
	if len(t.path) == 2 && columnar.SameName(t.path[0], "alias") { // DuckDB ignores this prefix, even if it is a table's name.
		name = columnar.LowerName(t.path[1])
	}
	if i, ok := k.list.alias(name); ok {
		return k.list.values[i]
	}
	if found := plain[name]; len(found) == 1 {
		return k.list.values[found[0]]
	}
	if t.isLiteral() {
		refuse(t.at, "ORDER BY a literal has no effect; a name has double quotes")
	}
	return k.resolve(t)
}

// finish puts the block together, with the ORDER BY and the LIMIT of its query.
func (k *block) finish(q *query) relation {
	all := k.project(k.input, k.values)
	q = q.withoutAll(len(k.values))
	keys, distinctOn := k.sortKeys(q.order, all), k.sortKeys(k.selection.distinctOn, all)
	all.Input = k.joinWaiting(k.stage, k.input) // Only now are all subqueries and calls known.
	last := &k.unnesting
	if g := k.grouping; g != nil {
		all.Input, last = last.onto(all.Input), &g.unnesting
		if k.follow(g.calls, all.Input); g.sets != nil {
			all.Input = k.overSets(q.at, g, all.Input)
		} else {
			all.Input = g.over(all.Input)
		}
		all.Input = filtered(k.joinWaiting(&g.after, all.Input), k.filters)
	}
	all.Input = last.onto(filtered(k.overWindows(&k.windowing, all.Input), k.qualifies))
	var node Node = all
	if k.selection.distinct {
		node = k.distinct(q, all)
	} else if distinctOn != nil {
		node = k.firstOfEach(q.at, all, distinctOn, sortKeys(q.order, keys))
	}
	if !k.windowing.isEmpty() || distinctOn != nil {
		node = k.shared(node, k.origin(k.selection, ofWindows))
	}
	return relation{k.trimmed(k.sorted(node, q, keys), len(k.values)), k.list.names}
}

// distinct returns one of each set of equal rows, with the same columns. If the rows had an order, further columns keep that.
func (k *block) distinct(q *query, all *Project) Node {
	var order []SortKey
	if q.order == nil && k.lateral == nil { // A list keeps its own.
		order = k.orderOf(all.Input, toDerive)
	}
	asStored := order == nil
	for i, t := range k.list.values {
		all.Out[i].Type = groupType(all.Out[i])
		asStored = groupKey(t.at, all.Out[i]).Equal(all.Out[i]) && asStored
	}
	if asStored {
		return &Distinct{all}
	}
	g, chosen := &grouping{}, &Project{Out: all.Out}
	for i, t := range k.list.values {
		chosen.Values = append(chosen.Values, k.groupBy(t.at, g, all.Values[i]))
	}
	var node Node = chosen
	if order != nil {
		order = k.orderOfGroups(q.at, g, order)
		for i, key := range order {
			order[i].Value = k.passOn(chosen, key.Value)
		}
		node = &Sort{Input: chosen, Keys: order, derived: true, unshown: k.orderOf(all.Input, toShow) == nil}
	}
	chosen.Input = g.over(all.Input)
	return node
}

// sortKeys returns expressions of the columns of all. A key that is not selected may be added to those.
func (k *block) sortKeys(order []orderItem, all *Project) (keys []*expr.Expr) {
	selected, plain := &grouping{columns: map[int]*expr.Expr{}}, placesOf(k.list.plain)
	for i, t := range k.list.values {
		if !t.isLiteral() { // In a key it must still take the type of what it meets.
			selected.columns[t.shape] = all.Out[i]
		}
	}
	var follows func(*term) bool // from what is selected
	follows = func(t *term) bool {
		isLeaf := t.kind == columnTerm || t.kind == aggregateTerm || t.kind == subqueryTerm || t.kind == groupingTerm || t.kind == unnestTerm || t.kind == windowTerm
		return selected.columns[t.shape] != nil || !isLeaf && !slices.ContainsFunc(t.args, func(arg *term) bool { return !follows(arg) })
	}
	for _, item := range order {
		t := k.resolveOrder(item.value, plain)
		key := selected.columns[t.shape]
		switch {
		case key != nil:
		case k.selection.groupByAll && t.hasColumn && !t.hasWindow, k.selection.distinct && !follows(t):
			refuse(t.at, "with DISTINCT or GROUP BY ALL, this must be selected to be in ORDER BY")
		case k.selection.distinct:
			key = k.typed(t, selected)
		default:
			value := k.typed(t, k.grouping)
			key = k.newColumn(value.Type)
			all.Values, all.Out = append(all.Values, value), append(all.Out, key)
		}
		keys = append(keys, key)
	}
	return keys
}
