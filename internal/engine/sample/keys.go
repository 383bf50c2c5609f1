package sample

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A keyedTable gives the keys of some of a table's rows, as a stage has them after its Compute, if it has one.
type keyedTable struct {
	*scan.Table
	needs  []int // the fields that are read
	values []*expr.Expr
	// evaluators has one for each of values, or nil if that is a field as it is stored.
	evaluators []*expr.Evaluator
	keySchema  *columnar.Schema
	keyFormat  *key.Format
}

func keyed(t *scan.Table, operators []plan.Operator, fields []int) (_ *keyedTable, err error) {
	given := t.Schema
	var values []*expr.Expr
	for field, stored := range expr.TypesOf(given) {
		values = append(values, expr.Column(field, stored))
	}
	if len(operators) > 0 && operators[0].Compute != nil {
		if given, err = columnar.ParseSchema(operators[0].Schema); err != nil {
			return nil, err
		}
		values = operators[0].Compute
	}
	k := &keyedTable{Table: t, needs: slices.Clone(t.Filter.Fields()), keySchema: given.Select(fields...), evaluators: make([]*expr.Evaluator, len(fields))}
	for i, field := range fields {
		e := values[field]
		if e.Op != expr.OpColumn || t.Schema.Fields[e.Index].Type != given.Fields[field].Type {
			if k.evaluators[i], err = expr.Compile(e, t.Schema); err != nil {
				return nil, err
			}
		}
		k.values, k.needs = append(k.values, e), append(k.needs, e.Columns()...)
	}
	if len(k.needs) == 0 { // The key is a constant, and a batch needs a column to have rows.
		k.needs = []int{0}
	}
	slices.Sort(k.needs)
	k.needs = slices.Compact(k.needs)
	return k, nil
}

// keysOf makes dst the keys of those drawn rows that pass the table's filter. If one cannot be computed it gives none: that is for the join to find.
func (k *keyedTable) keysOf(dst, drawn *columnar.Batch) {
	dst.Reset()
	wide := stream.Widen(new(columnar.Batch), drawn, k.Schema, k.Schema.LeavesOf(k.needs))
	rows := stream.Passing(op.Batch{Batch: drawn, Rejected: k.Filter.Reject(nil, wide)}, new([]int32))
	for i, e := range k.values { // Keys are flat.
		column := &columnar.Batch{Columns: dst.Columns[i : i+1]}
		if k.evaluators[i] == nil {
			column.Gather(&columnar.Batch{Columns: wide.Columns[k.Schema.Fields[e.Index].First:][:1]}, rows)
		} else if k.evaluators[i].Eval(column.Columns, wide, rows) != nil {
			dst.Reset()
			return
		}
	}
}
