package sql

import (
	"fmt"
	"strings"

	"lockstep/internal/engine/expr"
)

// described parses what follows DESCRIBE: a query, or the name of a table.
func (p *parser) described() *query {
	if next := p.peekAt(1); next.kind != endToken && next.key != ";" {
		return p.query()
	}
	name := p.name("a table or a query")
	all := selectItem{value: &term{kind: starTerm, at: name.at}}
	return &query{at: name.at, single: &selection{items: []selectItem{all}, from: []*source{{at: name.at, table: name.text}}}}
}

// description returns the query that lists the columns of another, with the columns of DuckDB's DESCRIBE.
func description(names []string, columns []*expr.Expr) *query {
	var rows []string
	for i, c := range columns {
		extra := "NULL"
		if err := c.Type.Unreadable(); err != nil {
			extra = quote(err.Error(), "'")
		}
		rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s::VARCHAR)", i, quote(names[i], "'"), quote(typeInFull(c.Type), "'"), extra))
	}
	p := &parser{lexer: lexer{text: `SELECT column_name, column_type, 'YES' AS "null", NULL::VARCHAR AS key, NULL::VARCHAR AS "default", extra ` +
		`FROM (VALUES ` + strings.Join(rows, ", ") + `) AS c(place, column_name, column_type, extra) ORDER BY place`}}
	return p.query()
}

// typeInFull spells a type with the parts of its maps, and with quotes around the names that need them.
func typeInFull(t expr.Type) string {
	var parts []string
	switch {
	case t.Kind == expr.List:
		return typeInFull(t.Children[0]) + "[]"
	case t.Kind == expr.Map:
		return "MAP(" + strings.Join(mapped(t.Children[0].Children, typeInFull), ", ") + ")"
	case t.Kind != expr.Struct || t.Variant:
		return t.String()
	}
	for i, member := range t.Children {
		parts = append(parts, identifier(t.Names[i])+" "+typeInFull(member))
	}
	return "STRUCT(" + strings.Join(parts, ", ") + ")"
}
