package sample

import (
	"slices"

	"lockstep"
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

func keyed(t *scan.Table, operators []plan.Operator, fields []int, memory int64) (_ *keyedTable, err error) {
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
			e.Limit(lockstep.ProgramMemory(memory))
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

// heldKeyBytes is about how much of a computed key's column is held at once. It may be far longer than what it is made of.
const heldKeyBytes = 1 << 20

// eachKeys makes dst the keys of those drawn rows that pass the table's filter, some at a time, and calls take for each lot.
// If one cannot be computed it gives no more: that is for the join to find.
func (k *keyedTable) eachKeys(dst, drawn *columnar.Batch, take func()) {
	wide := stream.Widen(new(columnar.Batch), drawn, k.Schema, k.Schema.LeavesOf(k.needs))
	rows := stream.Passing(op.Batch{Batch: drawn, Rejected: k.Filter.Reject(nil, wide)}, new([]int32))
	for step := len(rows); len(rows) > 0; step = min(step, len(rows)) {
		switch whole, err := k.keysOf(dst, wide, rows[:step]); {
		case err != nil:
			return
		case whole:
			take()
			rows = rows[step:]
		default:
			step /= 2
		}
	}
}

// keysOf makes dst the keys of some rows. It gives up if there are several, and they take too much.
func (k *keyedTable) keysOf(dst, wide *columnar.Batch, rows []int32) (whole bool, err error) {
	dst.Reset()
	for i, e := range k.values { // Keys are flat.
		column := &columnar.Batch{Columns: dst.Columns[i : i+1]}
		if k.evaluators[i] == nil {
			column.Gather(&columnar.Batch{Columns: wide.Columns[k.Schema.Fields[e.Index].First:][:1]}, rows)
		} else if whole, err = k.evaluators[i].EvalWithin(column.Columns, wide, rows, heldKeyBytes); !whole || err != nil {
			return false, err
		}
	}
	return true, nil
}
