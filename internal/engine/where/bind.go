package where

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// A binder finds the columns of a filter, and places its literals among their values.
type binder struct {
	schema, own *columnar.Schema
	columns     map[int]*column // by field
	fields      []int           // in the order of their first use
	predicates  []*predicate
}

// A column is a field that a filter names.
type column struct {
	input    int              // its place in the binder's fields
	stored   *columnar.Schema // of it alone, as the kernels see it
	value    *expr.Expr
	leaf     *columnar.Leaf // says what value stands for
	typeName string
	// truth is set if it has no strings but true and false, which DuckDB casts where it needs a boolean.
	truth *column
}

func refusal(offset int, format string, args ...any) error {
	return &sql.Error{Offset: offset, Reason: fmt.Sprintf(format, args...)}
}

func (b *binder) node(c sql.Condition) (n node, err error) {
	if n.written = c.Predicate; c.Predicate != nil {
		n.predicate, err = b.predicate(c.Predicate)
		b.predicates = append(b.predicates, n.predicate)
	}
	n.or, n.operands = c.Or, make([]node, len(c.Operands))
	for i := 0; i < len(c.Operands) && err == nil; i++ {
		n.operands[i], err = b.node(c.Operands[i])
	}
	return n, err
}

func (b *binder) predicate(p *sql.Predicate) (*predicate, error) {
	named := func(f columnar.Field) bool { return columnar.SameName(f.Name, p.Column) }
	if !slices.ContainsFunc(b.schema.Fields, named) {
		named = func(f columnar.Field) bool { return columnar.SimilarName(f.Name, p.Column) }
	}
	field := slices.IndexFunc(b.schema.Fields, named)
	switch {
	case field < 0:
		return nil, refusal(p.Offset, "the table has no column %q", p.Column)
	case slices.ContainsFunc(b.schema.Fields[field+1:], named):
		return nil, refusal(p.Offset, "the table has two columns called %q", p.Column)
	case b.columns[field] == nil:
		b.columns[field] = b.column(field)
	}
	return b.columns[field].predicate(p)
}

func (b *binder) column(i int) *column {
	field := b.schema.Fields[i]
	c := &column{input: len(b.fields), stored: b.schema.Select(i), leaf: new(columnar.Leaf), typeName: field.Type}
	if !field.Nested {
		c.leaf, c.stored = &b.schema.Leaves[field.First], asStored(c.stored)
	}
	c.value, b.fields = expr.Column(0, expr.TypesOf(c.stored)[0]), append(b.fields, i)
	if b.own == nil || b.own.Find(field.Name) < 0 {
		return c
	}
	// Its values are spelled the same in both types, so the cast cannot fail.
	own := b.own.Select(b.own.Find(field.Name))
	partition := &column{input: c.input, stored: c.stored, value: must(expr.Cast(c.value, expr.TypesOf(own)[0])), leaf: &own.Leaves[0], typeName: own.Fields[0].Type}
	if c.leaf.Kind == columnar.Bool {
		partition.truth = c
	}
	return partition
}

// asStored makes the one column of a schema the widest integer that its bytes can hold, if it is an exact number or a time.
func asStored(s *columnar.Schema) *columnar.Schema {
	leaf, elements := &s.Leaves[0], s.Elements()
	if !slices.Contains([]columnar.Kind{columnar.Int, columnar.Uint, columnar.Decimal, columnar.Time, columnar.Timestamp}, leaf.Kind) {
		return s
	}
	e := &elements[1]
	*e = format.SchemaElement{Name: e.Name, Type: e.Type, TypeLength: e.TypeLength, RepetitionType: e.RepetitionType}
	if leaf.BigEndian() {
		e.LogicalType.Value = &format.DecimalType{Precision: mostDigits}
	} else if leaf.Kind == columnar.Uint {
		e.LogicalType.Value = &format.IntType{BitWidth: int8(8 * leaf.Width)}
	}
	return must(columnar.NewSchema(elements))
}

func call(op expr.Op, args ...*expr.Expr) *expr.Expr { return must(expr.Call(op, args...)) }

func (c *column) predicate(p *sql.Predicate) (*predicate, error) {
	// DuckDB compares all of a predicate's literals in one type.
	has := func(typeName string) bool {
		return slices.ContainsFunc(p.Literals, func(l sql.Literal) bool { return l.Type == typeName })
	}
	switch {
	case p.Op == expr.OpIsNull:
		return &predicate{column: c, null: !p.Negated}, nil
	case c.truth != nil && (p.Op == expr.OpColumn || has(sql.Boolean)):
		return c.truth.predicate(p)
	case p.Op == expr.OpColumn && c.leaf.Kind == columnar.Bool:
		return &predicate{column: c, condition: call(expr.OpEqual, c.value, expr.Bool(!p.Negated))}, nil
	case p.Op == expr.OpColumn:
		return nil, refusal(p.Offset, "column %q is %s, so it must be followed by =, <>, <, <=, >, >=, BETWEEN, IN or IS", p.Column, c.typeName)
	}
	places, asDouble := make([]place, len(p.Literals)), has(sql.Double)
	for i, l := range p.Literals {
		var hint string
		if l.Type == sql.Null || c.leaf.Kind == columnar.Null {
			continue
		}
		if places[i], hint = literal(l).among(c, asDouble); hint != "" {
			return nil, refusal(l.Offset, "column %q is %s, and cannot be compared with this: %s", p.Column, c.typeName, hint)
		}
	}
	condition := c.compare(p.Op, places...)
	if p.Negated {
		return &predicate{column: c, condition: call(expr.OpNot, condition)}, nil
	}
	return &predicate{column: c, condition: condition, belowNaN: p.Op == expr.OpBetween && !strings.EqualFold(p.Literals[1].Text, "nan")}, nil
}

var unknown = must(expr.Condition(expr.NullValue()))

func (c *column) compare(op expr.Op, places ...place) *expr.Expr {
	switch p := places[0]; {
	case op == expr.OpIn:
		return c.in(places)
	case op == expr.OpBetween:
		return expr.And(c.compare(expr.OpGreaterEqual, p), c.compare(expr.OpLessEqual, places[1]))
	case p.floor == nil:
		return unknown
	case p.floor == p.ceiling, op == expr.OpLessEqual, op == expr.OpGreater:
		return call(op, c.value, p.floor)
	case op == expr.OpEqual:
		return c.compare(expr.OpBetween, p, p)
	case op == expr.OpNotEqual:
		return call(expr.OpNot, c.compare(expr.OpEqual, p))
	default:
		return call(op, c.value, p.ceiling)
	}
}

func (c *column) in(places []place) *expr.Expr {
	list, tests := []*expr.Expr{c.value}, []*expr.Expr{nil}
	for _, p := range places {
		if p.floor == nil {
			tests = append(tests[:1], unknown)
		} else if p.floor == p.ceiling {
			list = append(list, p.floor)
		}
	}
	if tests[0] = c.compare(expr.OpEqual, places[0]); len(list) > 1 {
		tests[0] = call(expr.OpIn, list...)
		tests[0].Pack()
	}
	if len(tests) == 1 {
		return tests[0]
	}
	return call(expr.OpOr, tests...)
}
