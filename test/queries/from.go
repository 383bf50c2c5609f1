package queries

import (
	"slices"
	"strings"
)

// A from is a FROM clause, or a part of one.
type from struct {
	text       string
	tables     []table // by their aliases
	star       []column
	equalities []string // which its commas need in the WHERE
	withOn     string   // the text with an ON in place of its USING, if it joins just two tables
}

func (g *Generator) from(depth int) from {
	f := g.joins(depth)
	for len(f.tables) < 3 && g.oneIn(6) {
		other := g.joins(0)
		equalities := append(f.equalities, g.equality(f.qualified(), other.qualified()))
		if g.oneIn(2) {
			f, other = other, f
		}
		f = from{text: f.text + ", " + other.text, tables: slices.Concat(f.tables, other.tables), star: slices.Concat(f.star, other.star), equalities: equalities}
	}
	return f
}

func (g *Generator) source(depth int) from {
	t := pick(g, g.tables...)
	text := g.anyCase(t.name)
	if depth > 0 && g.oneIn(4) {
		r := g.query(depth-1, nil)
		text, t.columns = "("+r.text+")", r.columns
	} else if g.oneIn(20) {
		row := func() string { return "(" + pick(g, literals[integer]...) + ", " + pick(g, literals[number]...) + ")" }
		text, t.columns = "(VALUES "+row()+", "+row()+", (1, NULL))", []column{{name: "col0", class: integer}, {name: "col1", class: number}}
	}
	t = table{g.newName("t"), slices.Clone(t.columns)}
	text += pick(g, " ", " AS ") + t.name + g.rename(t.columns)
	return from{text: text, tables: []table{t}, star: t.columns}
}

func (g *Generator) joins(depth int) from {
	f := g.source(depth)
	for range pick(g, 0, 0, 0, 1, 1, max(depth, 0), max(depth, 0)+1) {
		right := g.source(depth)
		if g.oneIn(8) {
			right = g.join(right, g.source(0))
			right.text = "(" + right.text + ")"
		}
		f = g.join(f, right)
	}
	if lists := ofClass(f.qualified(), list); len(lists) > 0 && g.oneIn(4) {
		t := table{g.newName("t"), []column{{"element", integer}, {"place", integer}}}
		elements := "unnest(" + pick(g, lists...).text + ") WITH ORDINALITY " + t.name + "(element, place)"
		f.text += pick(g, " CROSS JOIN "+elements, " LEFT JOIN "+elements+" ON true", " LEFT JOIN "+elements+" ON "+t.name+".element > 0")
		f.tables, f.star, f.withOn = append(f.tables, t), slices.Concat(f.star, t.columns), ""
	}
	return f
}

func (g *Generator) join(left, right from) from {
	kind := pick(g, "", "INNER ", "LEFT ", "left outer ", "RIGHT ", "FULL ", "FULL OUTER ", "SEMI ", "ANTI ")
	var using []string
	for _, c := range left.star {
		if c.name != "" && count(right.star, c.name) == 1 && (count(left.star, c.name) == 1 || g.careless && g.oneIn(4)) && g.oneIn(2+4*len(using)) {
			using = append(using, c.name)
		}
	}
	joined := left.text + " " + kind + "JOIN " + right.text
	f := from{text: joined, tables: left.tables, star: left.star}
	if l, r := left.qualified(), right.qualified(); using != nil {
		f.text += " USING (" + g.anyCase(strings.Join(using, ", ")) + ")"
		if len(left.tables)+len(right.tables) == 2 {
			var equal []string
			for _, name := range using {
				equal = append(equal, left.tables[0].name+"."+name+" = "+right.tables[0].name+"."+name)
			}
			f.withOn = joined + " ON " + strings.Join(equal, " AND ")
		}
	} else if len(left.tables)+len(right.tables) == 2 && g.oneIn(10) {
		equality := g.equality(l, r)
		f.text += " ON " + pick(g, strings.Replace(equality, " = ", " < ", 1), "("+equality+" AND "+g.condition(l)+" OR "+g.condition(r)+" AND "+equality+")")
	} else {
		f.text += " ON " + g.equality(l, r) + pick(g, "", "", "", " AND "+g.equality(l, r), " AND "+g.condition(slices.Concat(l, r)), " AND "+g.condition(pick(g, l, r)))
	}
	if kind != "SEMI " && kind != "ANTI " {
		f.tables = slices.Concat(left.tables, right.tables)
		f.star = slices.Concat(left.star, slices.DeleteFunc(slices.Clone(right.star), func(c column) bool { return slices.Contains(using, c.name) }))
	} else if right.withOn != "" && !slices.Contains(using, "k_1") { // A subquery would give a second k that name.
		other := right.withOn
		if using != nil { // That needs the merged columns, and no table's name.
			other = "SELECT * FROM " + right.text
		}
		g.respellings = append(g.respellings, [2]string{f.text, left.text + " " + kind + "JOIN (" + other + ")" + f.text[len(joined):]})
	}
	return f
}

// qualified returns the columns, each with its table's name.
func (f from) qualified() (all []value) {
	for _, t := range f.tables {
		all = append(all, valuesOf(t.name+".", t.columns)...)
	}
	return all
}

func valuesOf(prefix string, columns []column) (all []value) {
	for _, c := range columns {
		if c.name == "" {
			continue
		}
		if all = append(all, value{text: prefix + c.name, class: c.class}); c.class == record {
			all = append(all, value{text: prefix + c.name + ".contig", class: text}, value{text: prefix + c.name + ".position", class: integer})
		}
	}
	return all
}

// references returns the columns in several spellings.
func (g *Generator) references(f from) []value {
	unique := slices.DeleteFunc(slices.Clone(f.star), func(c column) bool { return count(f.star, c.name) > 1 && (!g.careless || !g.oneIn(6)) })
	all := append(f.qualified(), valuesOf("", unique)...)
	for i := range all {
		all[i].text = g.anyCase(all[i].text)
	}
	return all
}
