package sql

import (
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/data/columnar"
)

func (p *parser) query() *query {
	p.descend()
	defer p.ascend()
	defer func(outer map[string]*windowSpec) { p.windows = outer }(p.windows)
	with := p.with()
	q := p.queryAfter(p.queryPart())
	if with != nil {
		if q.with != nil {
			refuse(q.with[0].name.at, "a query has only one WITH")
		}
		q.with = with
	}
	return q
}

// queryAfter parses what follows the first part of a query.
func (p *parser) queryAfter(q *query) *query {
	q = p.unions(q)
	if q.order != nil || q.limit != nil { // It was in parentheses, and has its own.
		return q
	}
	if p.accept("order by") {
		if p.skip("all") {
			q.order = append(q.order, p.orderItemOf(true))
		} else {
			q.order = list(p, p.orderItem)
		}
	}
	at, rows, limited, skips := p.peek().at, int64(noLimit), false, false
	for range 2 {
		if !limited && p.accept("limit") {
			if limited = true; !p.skip("all") {
				rows = p.rowCount()
			}
		} else if !limited && p.skip("fetch") {
			limited, rows = p.skip("next") || p.accept("first"), 1
			if p.peek().kind == numberToken {
				rows = p.rowCount()
			}
			if !limited || !p.skip("row only") && !p.accept("rows only") {
				p.unexpected()
			}
		} else if !skips && p.accept("offset") {
			q.offset, skips = p.rowCount(), true
			_ = p.skip("rows") || p.skip("row")
		}
	}
	if rows < noLimit || q.offset > 0 {
		q.limit, q.limitAt = &rows, at
	}
	return q
}

// unions parses the parts that follow a first one. INTERSECT binds more tightly than UNION and EXCEPT.
func (p *parser) unions(first *query) *query {
	q, open := p.intersections(first), ""
	for parts := 1; p.peek().key == "union" || p.peek().key == "except"; parts++ {
		checkTables(p.peek().at, parts)
		operator := p.setOperator()
		byName := strings.HasPrefix(operator, union) && p.skip("by name")
		if operator != open || strings.HasPrefix(operator, except) || byName != q.byName { // The parts of one union get their types together.
			q, open = &query{at: q.at, operator: operator, byName: byName, parts: []*query{q}}, operator
		}
		q.parts = append(q.parts, p.intersections(p.queryPart()))
	}
	return q
}

func (p *parser) intersections(q *query) *query {
	for parts := 1; p.peek().key == "intersect"; parts++ {
		checkTables(p.peek().at, parts)
		q = &query{at: q.at, operator: p.setOperator(), parts: []*query{q, p.queryPart()}}
	}
	return q
}

func (p *parser) setOperator() string {
	t := p.next()
	operator := strings.ToUpper(t.key)
	if !p.skip("all") {
		p.skip("distinct")
		return operator
	}
	return operator + " ALL"
}

// noLimit is more rows than any table has. Limits and offsets can be added up without an overflow.
const noLimit = 1 << 50

func (p *parser) rowCount() int64 {
	rows, err := strconv.ParseInt(strings.ReplaceAll(p.peek().text, "_", ""), 10, 63)
	if err != nil || p.peek().kind != numberToken {
		p.unexpected("a whole number of rows")
	}
	p.next()
	return min(rows, noLimit)
}

func (p *parser) with() []withTable {
	if !p.accept("with") {
		return nil
	}
	if p.peek().key == "recursive" {
		refuse(p.peek().at, "RECURSIVE is not supported: a WITH table can use only those before it")
	}
	taken := map[string]bool{}
	return list(p, func() withTable {
		w := withTable{name: p.name("a name for the table")}
		name := columnar.LowerName(w.name.text)
		if taken[name] {
			refuse(w.name.at, "WITH has two tables called %q", w.name.text)
		}
		taken[name] = true
		if p.peek().key == "(" {
			w.columns = p.columnNames()
		}
		p.expect("as")
		_ = p.skip("materialized") || p.skip("not materialized") // It changes no answer.
		w.query = parenthesized(p, p.query)
		return w
	})
}

func (p *parser) queryPart() *query {
	if p.peek().key == "(" {
		return parenthesized(p, p.query)
	}
	at, s := p.peek().at, &selection{}
	if p.peek().key == "values" {
		s.items, s.from = []selectItem{{value: &term{kind: starTerm, at: at}}}, []*source{{at: at, rows: p.values()}}
		return &query{at: at, single: s}
	}
	p.windows = nil
	if p.skip("from") {
		s.from, s.items = list(p, p.joins), []selectItem{{value: &term{kind: starTerm, at: at}}}
	}
	if s.from == nil || p.peek().key == "select" {
		p.expect("select")
		if s.distinct = p.accept("distinct"); s.distinct && p.skip("on") {
			s.distinct, s.distinctOn = false, mapped(parenthesized(p, p.expressions), func(t *term) orderItem { return orderItem{value: t} })
		}
		s.items = list(p, p.selectItem)
	}
	if s.from == nil {
		if s.from = noFrom(at); p.accept("from") {
			s.from = list(p, p.joins)
		}
	}
	if p.accept("where") {
		s.where = p.expression()
	}
	if p.accept("group by") {
		if s.groupByAll = p.accept("all"); !s.groupByAll {
			p.groupBy(s)
		}
	}
	if p.accept("having") {
		s.having = p.expression()
	}
	if p.skip("window") {
		list(p, p.windowDefinition)
	}
	if p.skip("qualify") {
		s.qualify = p.expression()
	}
	return &query{at: at, single: s}
}

func (p *parser) selectItem() selectItem {
	star := &term{kind: starTerm, at: p.peek().at}
	if isName(p.peek()) && p.peekAt(1).key == "." && p.peekAt(2).key == "*" {
		star.text = p.next().text
		p.next()
	}
	if p.accept("*") {
		return p.starOptions(selectItem{value: star})
	}
	if isName(p.peek()) && p.peekAt(1).key == ":" {
		alias := p.next().text
		p.next()
		return selectItem{value: p.expression(), alias: alias}
	}
	item := selectItem{value: p.expression()}
	if p.accept("as") || isName(p.peek()) && !suffixes[p.peek().key] {
		item.alias = p.label().text
	}
	return item
}

func (p *parser) orderItem() orderItem { return p.orderItemOf(false) }

// orderItemOf parses one, or else the direction after ALL.
func (p *parser) orderItemOf(all bool) orderItem {
	item := orderItem{value: &term{kind: starTerm, at: p.peek().at, spelling: []any{"COLUMNS(*)"}}}
	if !all {
		item.value = p.expression()
	}
	for _, choices := range [][]string{{"asc", "desc"}, {"nulls"}} {
		if i := slices.IndexFunc(choices, p.accept); i >= 0 {
			item.spelled += " " + strings.ToUpper(choices[i])
		}
	}
	if strings.HasSuffix(item.spelled, "NULLS") {
		item.spelled += " " + strings.ToUpper(p.peek().key)
		if item.nullsFirst = !p.accept("last"); item.nullsFirst {
			p.expect("first")
		}
	}
	item.descending = strings.HasPrefix(item.spelled, " DESC")
	return item
}

// joins parses what stands between two commas of a FROM.
func (p *parser) joins() *source {
	p.descend()
	defer p.ascend()
	left := p.source()
	for joins := 1; ; joins++ {
		j := &source{at: p.peek().at, left: left}
		cross := p.skip("cross join")
		j.natural = !cross && p.skip("natural")
		if cross {
			j.kind = Inner
		} else if j.kind = p.joinKind(); j.kind == "" && j.natural {
			p.unexpected()
		} else if j.kind == "" {
			return left
		}
		checkTables(j.at, joins)
		if j.right, cross = p.source(), cross || j.natural; !cross && p.accept("using") {
			j.using = p.columnNames()
		} else if !cross {
			p.expect("on")
			j.on = p.expression()
		}
		left = j
	}
}

// joinKind takes the words up to JOIN, if they come next.
func (p *parser) joinKind() JoinKind {
	for _, kind := range []JoinKind{Inner, Left, Right, Full, Semi, Anti} {
		if p.skip(string(kind)) {
			if kind == Left || kind == Right || kind == Full {
				p.accept("outer")
			}
			p.expect("join")
			return kind
		}
	}
	if p.accept("join") {
		return Inner
	}
	return ""
}

func (p *parser) source() *source {
	p.skip("lateral") // Any that can be is.
	s := &source{at: p.peek().at}
	switch {
	case p.atValues(0):
		s.rows = p.values()
	case p.peek().key == "(" && p.startsQuery(1):
		s.query = parenthesized(p, p.query)
	case p.skip("("):
		inner := p.joins()
		if inner.query == nil || inner.alias != "" {
			p.expect(")")
			return inner
		}
		s.query = p.queryAfter(inner.query) // which turns out to be only its first part
		p.expect(")")
	default:
		name := p.name("a table's name or a subquery")
		switch s.table = name.text; p.peek().key {
		case "(":
			p.tableFunction(s, name)
		case ".":
			refuse(s.at, "schemas are not supported in FROM: expected a table's name or a subquery. For a row's list, write unnest(%s.list)", name.text)
		}
	}
	if p.accept("as") || isName(p.peek()) {
		if s.alias = p.name("a name for the table").text; p.peek().key == "(" {
			s.columns = p.columnNames()
		}
	}
	return s
}

// startsQuery reports whether one begins so many tokens ahead.
func (p *parser) startsQuery(ahead int) bool {
	return p.peekAt(ahead).key == "select" || p.peekAt(ahead).key == "with" || p.peekAt(ahead).key == "from" || p.atValues(ahead)
}
