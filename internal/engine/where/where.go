// Package where filters one table of a join or of a program, with the grammar of package sql and the kernels of package expr.
//
// A filter means what it does in DuckDB, and Compile refuses one whose literals DuckDB would cut or round. Unlike a
// query's WHERE, it cannot fail on a row, since it casts no stored value. Each literal is brought to the column
// instead: on a DECIMAL(9,2), d < 1.255 tests whether the stored integer is below 126.
package where

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/engine/sql"
)

// A Filter is an expression on the rows of one schema. Goroutines may share it. All rows pass the nil Filter.
type Filter struct {
	root   node
	schema *columnar.Schema
	fields []int // by the inputs of its predicates
}

// Compile returns the filter for an expression, or nil if that is empty. An error gives a position in it.
// Own, unless it is nil, has the types of partition columns that schema holds in another type, for the sake of a join.
// The expression means what it does for those.
func Compile(expression string, schema, own *columnar.Schema) (*Filter, error) {
	if expression == "" {
		return nil, nil
	}
	condition, err := sql.ParseFilter(expression)
	b := binder{schema: schema, own: own, columns: map[int]*column{}}
	var root node
	if err == nil {
		root, err = b.node(condition)
	}
	if e, ok := errors.AsType[*sql.Error](err); ok {
		there := "its end"
		if e.Offset < len(expression) {
			there = fmt.Sprintf("%.30q", expression[e.Offset:])
		}
		return nil, fmt.Errorf("at position %d (%s), %s", utf8.RuneCountInString(expression[:e.Offset])+1, there, e.Reason)
	}
	// A predicate's kernels hold up to 100 bytes for each row that they take at once, and a list of regions has thousands of predicates.
	const mostCells, fewestRows = 1 << 17, 32
	for _, p := range b.predicates {
		p.step = max(mostCells/len(b.predicates), fewestRows)
	}
	return &Filter{root, schema, b.fields}, nil
}

// Fields returns those that it reads, in order.
func (f *Filter) Fields() []int {
	if f == nil {
		return nil
	}
	return slices.Sorted(slices.Values(f.fields))
}

// On returns the same filter for another schema, which must have its Fields.
func (f *Filter) On(s *columnar.Schema) *Filter {
	if f == nil {
		return nil
	}
	other := &Filter{root: f.root, schema: s}
	for _, field := range f.fields {
		other.fields = append(other.fields, s.Find(f.schema.Fields[field].Name))
	}
	return other
}

// A node is a predicate, or the AND or the OR of other nodes.
type node struct {
	predicate *predicate
	written   *sql.Predicate
	operands  []node
	or        bool
}

// evaluate returns a result for each of some things, given how to test those with a predicate.
func (n node) evaluate(test func(*predicate) []bool) []bool {
	if n.predicate != nil {
		return test(n.predicate)
	}
	results, enough := n.operands[0].evaluate(test), 2-mem.Bit(n.or)
	for _, operand := range n.operands[1:] {
		if !slices.Contains(results, !n.or) { // All are decided.
			break
		}
		for i, result := range operand.evaluate(test) {
			results[i] = mem.Bit(results[i])+mem.Bit(result) >= enough
		}
	}
	return results
}

// Reject appends the rows of b that do not pass.
func (f *Filter) Reject(rows []int32, b *columnar.Batch) []int32 {
	if f == nil {
		return rows
	}
	results := f.root.evaluate(func(p *predicate) []bool { return p.test(&b.Columns[f.schema.Fields[f.fields[p.input]].First]) })
	n := len(rows)
	mem.Extend(&rows, len(results))
	for row, passes := range results {
		rows[n] = int32(row)
		n += mem.Bit(!passes)
	}
	return rows[:n]
}

// MayPass reports for each row group of a file whether its statistics and the
// file's partition values leave it open that a row passes.
func (f *Filter) MayPass(v table.Bounded) []bool {
	bounds := make([][]columnar.Bounds, len(f.fields))
	for i, field := range f.fields {
		bounds[i] = v.Bounds(field)
	}
	return f.root.evaluate(func(p *predicate) []bool { return p.mayPass(bounds[p.input]) })
}

// Prune leaves out the row groups of a table in which no row can pass a filter, and returns the fields that the filter reads.
func Prune(ctx context.Context, t *table.Table, expression string) ([]int, error) {
	filter, err := Compile(expression, t.Schema, t.Own)
	if filter == nil {
		return nil, err
	}
	types := meaning.TypesOf(ctx, t)
	err = filter.root.checkMeanings(func(input int, op expr.Op, texts []*expr.Expr) error {
		return meaning.CheckAsStored(op, expr.Column(0, types[filter.fields[input]]), texts...)
	})
	if err != nil {
		return nil, err
	}
	return filter.Fields(), t.Prune(ctx, func(_ int, of table.Bounded) []bool { return filter.MayPass(of) })
}

// CheckMeanings refuses what Prune would, for a worker that has only each field's refusals.
func (f *Filter) CheckMeanings(refusals map[int]meaning.Refusals) error {
	if f == nil {
		return nil
	}
	types := expr.TypesOf(f.schema)
	return f.root.checkMeanings(func(input int, op expr.Op, texts []*expr.Expr) error {
		field := f.fields[input]
		return refusals[field].Check(op, expr.Column(0, types[field]), texts...)
	})
}

// checkMeanings refuses a predicate that the stored values cannot answer.
func (n node) checkMeanings(check func(input int, op expr.Op, texts []*expr.Expr) error) error {
	for _, operand := range n.operands {
		if err := operand.checkMeanings(check); err != nil {
			return err
		}
	}
	if n.written == nil || n.written.Literals == nil {
		return nil
	}
	var texts []*expr.Expr
	for _, l := range n.written.Literals {
		if l.Type != sql.Exact && l.Type != sql.Null && l.Type != "BLOB" {
			texts = append(texts, expr.String(l.Text))
		}
	}
	if err := check(n.predicate.input, n.written.Op, texts); err != nil {
		return fmt.Errorf("column %q can be compared in this way only by lockstep sql, if at all: %w", n.written.Column, err)
	}
	return nil
}
