package sql

import (
	"cmp"
	"fmt"
	"strings"
)

// subquery spells one as DuckDB does in the name of a column.
func (s *speller) subquery(t *term) {
	switch t.text {
	case existsSubquery:
		s.write("EXISTS(", t.query, ")")
	case inSubquery:
		s.write("(", t.args[0], " ", cmp.Or(operatorNames[t.comparison()], string(t.comparison())), " ANY(", t.query, "))")
	case arraySubquery:
		s.write("ARRAY(", t.query, ")")
	default:
		s.write("(", t.query, ")")
	}
}

// before returns what stands before the ith item of a list.
func before(i int, first, later string) string { return []string{first, later}[min(i, 1)] }

func (s *speller) query(q *query) {
	for i, w := range q.with {
		s.write(before(i, "WITH ", ", "), identifier(w.name.text))
		s.columnNames(" (", w.columns)
		s.write(" AS (", w.query, ")")
	}
	if q.with != nil {
		s.write(" ")
	}
	for i, part := range q.parts {
		s.write(before(i, "(", " "+q.operator+map[bool]string{true: " BY NAME"}[q.byName]+" ("), part, ")")
	}
	if q.single != nil {
		s.selection(q.single)
	}
	for i, item := range q.order {
		s.write(before(i, " ORDER BY ", ", "), item.value, item.spelled)
	}
	if q.limit != nil && *q.limit < noLimit {
		s.write(fmt.Sprint(" LIMIT ", *q.limit))
	}
	if q.offset > 0 {
		s.write(fmt.Sprint(" OFFSET ", q.offset))
	}
}

func (s *speller) selection(q *selection) {
	if s.write("SELECT "); q.distinct {
		s.write("DISTINCT ")
	} else if q.distinctOn != nil {
		s.write("DISTINCT ON (", mapped(q.distinctOn, func(item orderItem) *term { return item.value }), ") ")
	}
	for i, item := range q.items {
		if s.write(before(i, "", ", "), item.value); item.alias != "" {
			s.write(" AS ", identifier(item.alias))
		}
	}
	for i, source := range q.from {
		if !source.isNone() {
			s.write(before(i, " FROM ", " , "))
			s.source(source)
		}
	}
	if q.where != nil {
		s.write(" WHERE ", q.where)
	}
	if q.groupByAll {
		s.write(" GROUP BY ALL")
	} else if q.groups != nil {
		s.write(" GROUP BY ", q.groups)
	}
	if q.having != nil {
		s.write(" HAVING ", q.having)
	}
	if q.qualify != nil {
		s.write(" QUALIFY ", q.qualify)
	}
}

func (s *speller) source(from *source) {
	switch {
	case from.kind != "":
		s.write("(")
		s.source(from.left)
		if from.natural {
			s.write(" NATURAL")
		}
		if from.on == nil && from.using == nil && !from.natural {
			s.write(" CROSS JOIN ")
		} else {
			s.write(" ", strings.ToUpper(string(from.kind)), " JOIN ")
		}
		if s.source(from.right); from.on != nil {
			s.write(" ON (", from.on, ")")
		}
		s.columnNames(" USING (", from.using)
		s.write(")")
	case from.query != nil:
		s.write("(", from.query, ")")
	case from.table == "unnest" && from.list != nil:
		s.write("unnest(", from.list, ")", map[bool]string{true: " WITH ORDINALITY"}[from.ordinality])
	case from.list != nil:
		s.write(from.list, map[bool]string{true: " WITH ORDINALITY"}[from.ordinality])
	case from.rows != nil && from.alias != "":
		s.write("(SELECT * FROM ")
		s.source(&source{rows: from.rows})
		s.write(")")
	case from.rows != nil:
		for i, row := range from.rows {
			s.write(before(i, "(VALUES (", ", ("), row, ")")
		}
		s.write(") AS valueslist")
	default:
		s.write(identifier(from.table))
	}
	if from.alias != "" {
		s.write(" AS ", identifier(from.alias))
		s.columnNames("(", from.columns)
	}
}

func (s *speller) columnNames(opening string, names []token) {
	if names != nil {
		s.write(opening, strings.Join(mapped(names, func(name token) string { return identifier(name.text) }), ", "), ")")
	}
}
