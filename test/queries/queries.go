package queries

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Query is one that a Generator drew.
type Query struct {
	Text string
	// UsingKept means the same as Text, or is empty. A USING on the right of a semi or anti join makes DuckDB forget one
	// on the left, so this has an ON there, or a subquery around it.
	UsingKept string
	// Ordered says that its rows have only one right order.
	Ordered bool
	// Careless says that its names were drawn so that they clash, as those of aliases, columns and tables. So it may be
	// wrong, or lie outside Lockstep's SQL. Any other query is within that, unless DuckDB refuses its types.
	Careless bool
	// MostSources is no fewer than its tables and subqueries, with each use of a WITH table written out.
	MostSources int
}

// deepest is how many levels of subqueries there can be.
const deepest = 2

// Query draws the next one.
func (g *Generator) Query() Query {
	g.tables, g.careless, g.names, g.respellings = slices.Clone(g.stored), g.oneIn(3), 0, nil
	var with []string
	sources := map[string]int{}
	for len(with) < 2 && g.oneIn(5) {
		t, body := table{name: g.newName("w")}, g.query(1-len(with), nil)
		if g.careless {
			t.name = pick(g, t.name, "genes")
		}
		names := g.rename(body.columns)
		t.columns, sources[t.name] = body.columns, mostSources(body.text, sources)
		with, g.tables = append(with, t.name+names+" AS ("+body.text+")"), append(g.tables, t, t)
	}
	r := g.query(deepest, nil)
	most := mostSources(r.text, sources)
	if with != nil {
		r.text = "WITH " + strings.Join(with, ", ") + "\n" + r.text
	}
	q := Query{Text: r.text, Ordered: r.ordered, Careless: g.careless, MostSources: most}
	for _, pair := range slices.Backward(g.respellings) { // A join is drawn after those inside it.
		q.UsingKept = strings.ReplaceAll(cmp.Or(q.UsingKept, q.Text), pair[0], pair[1])
	}
	return q
}

var word = regexp.MustCompile(`\w+`)

// mostSources bounds a text's tables, subqueries and windows, given those of each WITH table. A FROM may have a second after a comma.
func mostSources(text string, with map[string]int) (n int) {
	for _, w := range word.FindAllString(text, -1) {
		n += with[strings.ToLower(w)] + map[string]int{"FROM": 2, "JOIN": 1, "OVER": 1, "unnest": 1}[w]
	}
	return n
}

// A result is a query and its columns, of which one is an integer with a name. Others may have no name to go by.
type result struct {
	text    string
	columns []column
	ordered bool
	keys    []string // for an ORDER BY
}

func (g *Generator) newName(prefix string) string {
	if g.names++; g.careless && g.oneIn(2) && prefix == "c" {
		return pick(g, "k", "id", "pos", "c1", "C2", "k_1")
	} else if g.careless && g.oneIn(12) {
		return pick(g, "locus", "t1", "c2", "user")
	}
	return fmt.Sprint(prefix, g.names)
}

// rename may give the first columns other names, and returns the list of those.
func (g *Generator) rename(columns []column) string {
	if !g.oneIn(6) {
		return ""
	}
	var names []string
	for i := range 1 + g.IntN(min(len(columns), 3)) {
		columns[i].name = g.newName("c")
		names = append(names, columns[i].name)
	}
	return " (" + strings.Join(names, ", ") + ")"
}

// query draws one with the given classes of columns, or with any.
func (g *Generator) query(depth int, classes []class) result {
	r := g.selection(depth, classes, nil)
	if g.oneIn(7) && !slices.ContainsFunc(r.columns, func(c column) bool { return literals[c.class] == nil }) {
		classes, r.keys = nil, []string{"1"}
		for _, c := range r.columns {
			if classes = append(classes, c.class); c.name != "" && (g.careless || depth < deepest) {
				r.keys = append(r.keys, c.name)
			}
		}
		for more := true; more; more = g.oneIn(3) {
			r.text += pick(g, "\nUNION ALL ", "\nUNION ALL ", "\nUNION ", "\nINTERSECT ", "\nEXCEPT ") + pick(g, g.selection(depth-1, classes, nil).text, "("+g.query(0, classes).text+")")
		}
	}
	if !g.oneIn(3) {
		return r
	}
	keys := []string{pick(g, r.keys...), pick(g, r.keys...)}[g.IntN(2):]
	for i := range r.columns { // These leave no ties.
		keys = append(keys, fmt.Sprint(i+1))
	}
	for i := range keys {
		keys[i] += pick(g, "", "", "", " DESC", " ASC NULLS FIRST", " desc nulls last")
	}
	r.text, r.ordered = r.text+"\nORDER BY "+strings.Join(keys, ", ")+pick(g, "", "", "", " LIMIT 0", " LIMIT 1", " LIMIT 5", " LIMIT 5 OFFSET 2", " LIMIT 20", " OFFSET 3"), true
	return r
}

// selection draws a SELECT. If it is given the columns of an outer query, its WHERE uses them.
func (g *Generator) selection(depth int, classes []class, outer []value) result {
	f := g.from(depth)
	rows := g.references(f)
	grouped, distinct := g.oneIn(3), g.oneIn(6)
	conditions := g.where(f, rows, depth)
	if own := f.qualified(); outer != nil {
		if conditions = append(conditions, g.equality(own, outer)); !grouped && g.oneIn(3) {
			conditions = append(conditions, g.condition(slices.Concat(own, outer)))
		}
	}
	tail := "\nFROM " + f.text
	if conditions != nil {
		tail += "\nWHERE " + strings.Join(conditions, " AND ")
	}

	s, from := selectList{Generator: g, nested: depth < deepest}, rows
	var groups []value
	if grouped {
		for range g.IntN(3) {
			c := g.class()
			groups = append(groups, pick(g, pick(g, rows...), value{g.fill(pick(g, anyClass...), c, rows, 1), c, true}))
		}
		from = append([]value{g.aggregate(rows), g.aggregate(rows)}, groups...)
	}
	var groupBy []string
	for _, group := range groups {
		if groupBy = append(groupBy, group.text); classes == nil {
			name := s.add(group, g.oneIn(2))
			groupBy[len(groupBy)-1] = pick(g, group.text, name)
		}
	}
	if grouped && classes == nil && g.oneIn(3) {
		if groupBy = []string{"ALL"}; !g.careless {
			from = from[:2]
		}
	}
	if classes == nil && !grouped && g.oneIn(4) {
		s.addStar(f)
	}
	anyColumns := classes == nil
	if anyColumns {
		classes = []class{integer, g.class(), g.class()}[:1+g.IntN(3)]
	}
	for i, c := range classes {
		s.add(value{g.expression(c, slices.Concat(from, s.usable(grouped))), c, true}, i == 0 || g.oneIn(2))
	}
	if !grouped && conditions != nil && g.oneIn(4) {
		tail += " AND " + g.condition(slices.Concat(s.aliases, rows[:1]))
	}
	if outer == nil && anyColumns && (!grouped || groupBy != nil && groupBy[0] != "ALL") && g.oneIn(5) {
		s.add(g.window(from), true)
	}
	if depth > 0 && anyColumns && !grouped && g.oneIn(6) {
		c := pick(g, integer, boolean, g.class())
		s.add(value{g.subquery(c, f, rows, depth), c, true}, true)
	}
	if groupBy != nil && groupBy[0] != "ALL" && outer == nil && g.oneIn(3) {
		groupBy = []string{strings.ReplaceAll(pick(g, "ROLLUP (#)", "CUBE (#)", "GROUPING SETS (#, ())"), "#", strings.Join(groupBy, ", "))}
	}
	if groupBy != nil {
		tail += "\nGROUP BY " + strings.Join(groupBy, ", ")
	}
	if grouped && g.oneIn(3) {
		tail += "\nHAVING " + g.condition(slices.Concat(from, groups, s.aliases))
	}
	if !distinct && (!grouped || groups != nil) || g.careless {
		s.keys = append(s.keys, pick(g, from...).text, g.fill("coalesce($x, $x)", g.class(), slices.Concat(from, s.usable(grouped)), 1))
	}
	head := map[bool]string{false: "SELECT ", true: "SELECT DISTINCT "}[distinct]
	return result{text: head + strings.Join(s.items, ", ") + tail, columns: s.columns, keys: s.keys}
}

func (g *Generator) where(f from, rows []value, depth int) []string {
	conditions := f.equalities
	if g.oneIn(3) {
		conditions = append(conditions, g.condition(rows))
	}
	outer := f.qualified()
	if g.careless {
		outer = append(outer, rows...)
	}
	for depth > 0 && g.oneIn(5) {
		switch c, in := pick(g, integer, g.class()), pick(g, " IN (", " IN (", " NOT IN ("); g.IntN(6) {
		case 4:
			conditions = append(conditions, g.operand(c, rows, 1)+pick(g, " = ", " <= ", " <> ")+g.subquery(c, f, rows, depth))
		case 5:
			conditions = append(conditions, "("+g.subquery(boolean, f, rows, depth)+" OR "+g.condition(rows)+")")
		case 0:
			conditions = append(conditions, g.operand(c, rows, 1)+in+g.query(depth-1, []class{c}).text+")")
		case 1:
			conditions = append(conditions, g.operand(c, rows, 1)+in+g.selection(depth-1, []class{c}, outer).text+")")
		default:
			conditions = append(conditions, pick(g, "", "NOT ")+"EXISTS ("+g.selection(depth-1, nil, outer).text+pick(g, "", "", " LIMIT 1")+")")
		}
	}
	g.Shuffle(len(conditions), func(i, j int) { conditions[i], conditions[j] = conditions[j], conditions[i] })
	return conditions
}

// subquery draws one that is a value of a class. It uses the outer query only in an equality, if at all, unless it reads a list of that.
func (g *Generator) subquery(c class, outer from, rows []value, depth int) string {
	f := g.from(depth - 1)
	own := f.qualified()
	conditions := g.where(f, own, depth-1)
	if !g.oneIn(3) {
		conditions = append(conditions, g.equality(own, outer.qualified()))
	}
	if lists := ofClass(outer.qualified(), list); len(lists) > 0 && g.oneIn(2) {
		f.text, own = "unnest("+pick(g, lists...).text+") AS own(item)", []value{{text: "item", class: integer}}
		conditions = []string{g.condition(slices.Concat(own, own, ofClass(outer.qualified(), integer)))}
	}
	tail := " FROM " + f.text
	if conditions != nil {
		tail += " WHERE " + strings.Join(conditions, " AND ")
	}
	x, selected := g.class(), g.operand(c, own, 1)
	switch {
	case c == boolean && g.oneIn(3):
		return "(EXISTS (SELECT 1" + tail + "))"
	case c == boolean:
		return "(" + g.operand(x, rows, 1) + pick(g, " IN", " NOT IN") + " (SELECT " + g.operand(x, own, 1) + tail + "))"
	case c == integer && g.oneIn(2):
		return "(SELECT count(*)" + pick(g, "", " + 1") + tail + pick(g, "", " HAVING count(*) < 3") + ")"
	case g.oneIn(3):
		return "(SELECT " + selected + tail + " ORDER BY 1" + pick(g, "", " DESC") + " LIMIT 1)"
	}
	return "(SELECT " + pick(g, "min(", "max(") + selected + ")" + tail + ")"
}

type selectList struct {
	*Generator
	nested  bool
	items   []string
	columns []column
	aliases []value
	keys    []string // ordinals and aliases
}

// add returns the new column's alias or its ordinal.
func (s *selectList) add(v value, named bool) string {
	c := column{class: v.class}
	// In a subquery, a column with no alias would keep a name that may clash.
	named = named || s.nested && !s.careless && !strings.ContainsAny(strings.Trim(strings.ReplaceAll(strings.ToLower(v.text), `"a b"`, ""), "()"), " (")
	if s.keys = append(s.keys, fmt.Sprint(len(s.columns)+1)); named {
		c.name = s.newName("c")
		v.text += pick(s.Generator, " AS ", " as ", " ") + c.name
		s.aliases, s.keys = append(s.aliases, value{s.anyCase(c.name), c.class, v.constant}), append(s.keys, c.name)
	}
	s.items, s.columns = append(s.items, v.text), append(s.columns, c)
	return s.keys[len(s.keys)-1]
}

// usable returns the aliases that another expression can use. DuckDB has many exceptions where there are groups.
func (s *selectList) usable(grouped bool) []value {
	if grouped && !s.careless {
		return nil
	}
	return s.aliases
}

func (s *selectList) addStar(f from) {
	star, columns := "*", f.star
	if t := pick(s.Generator, f.tables...); s.oneIn(2) {
		star, columns = t.name+".*", t.columns
	}
	if i := s.IntN(len(columns)); columns[i].name != "" && count(columns, columns[i].name) == 1 && !strings.HasPrefix(columns[i].name, "k_") {
		switch name := columns[i].name; s.IntN(4) {
		case 0:
			star, columns = star+" EXCLUDE ("+name+")", slices.Delete(slices.Clone(columns), i, i+1)
		case 1:
			if columns[i].class == integer && s.careless {
				star += " REPLACE (" + s.operand(integer, f.qualified(), 1) + " AS " + name + ")"
			}
		}
	}
	s.items = append(s.items, star)
	for _, c := range columns {
		if count(columns, c.name) > 1 || strings.HasPrefix(c.name, "k_") { // which a second k would be called
			c.name = ""
		}
		s.columns = append(s.columns, c)
	}
}

func count(columns []column, name string) (n int) {
	for _, c := range columns {
		if c.name == name {
			n++
		}
	}
	return n
}
