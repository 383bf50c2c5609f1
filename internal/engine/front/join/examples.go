package join

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/compute"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
)

// This file finds keys for the message of a guard that has failed. It opens the tables again, so a job that passes pays nothing.

// examples are the distinct keys among the rows of a table's pilot sample, in order, and their places by hash.
type examples struct {
	keys   []example
	places map[uint64]int
}

type example struct {
	hash uint64
	text string
	rows int
}

func (e *examples) has(k example) bool {
	_, ok := e.places[k.hash]
	return ok
}

// drawExamples returns those of the left and the right table, or nil if they cannot be had soon. The verdict stands without them.
func drawExamples(ctx context.Context, s *lockstep.Saved) (both []examples) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, l, err := openJoin(ctx, s)
	for which := 0; which < len(tableNames) && err == nil; which++ {
		both = append(both, examples{places: map[uint64]int{}})
		err = both[which].draw(ctx, l, which)
	}
	if err != nil {
		return nil
	}
	return both
}

func (e *examples) draw(ctx context.Context, l *layout, which int) error {
	o := l.operands()[which]
	var shown []int
	for _, k := range l.keys {
		for _, part := range readableParts(l.onScan(k.values[which], which)) {
			shown = append(shown, o.add(part))
		}
	}
	t, err := scan.Open(&o.Table.Table, &o.Scan)
	if err != nil {
		return err
	}
	widen, err := compute.New(o.values(), o.scanned(), o.schema, plan.MiB)
	if err != nil {
		return err
	}
	wanted := slices.Concat(o.Key, shown)
	schema := o.schema.Select(wanted...)
	against, err := columnar.ParseSchema(o.Against)
	if err != nil {
		return err
	}
	format := key.Of(schema, upTo(len(o.Key)), against, upTo(len(o.Key)), 0)
	source := scan.Source{Table: t, Limits: scan.Limits{Window: 4 * plan.MiB, BatchRows: plan.ChunkRows, BatchBytes: plan.MiB, KeyBytes: plan.MiB}}
	rows := source.Rows(o.Table.PilotPieces())
	var keys key.Keys
	return widen.Of(rows).Read(ctx, op.Want{Fields: wanted, Last: true}, op.Consumer{Take: func(b op.Batch) error {
		b.Keys(format, &keys)
		for row, hash := range keys.Hashes {
			switch place, seen := e.places[hash]; {
			case keys.Null[row]:
			case seen:
				e.keys[place].rows++
			default:
				e.places[hash], e.keys = len(e.keys), append(e.keys, example{hash, spell(b.Columns[len(o.Key):], row), 1})
			}
		}
		return nil
	}})
}

// readableParts returns values that key.Text can show: the members of a struct, and the first elements of a list.
func readableParts(e *expr.Expr) (parts []*expr.Expr) {
	const mostParts = 6
	add := func(part *expr.Expr, err error) {
		if err == nil && len(parts) < mostParts {
			parts = append(parts, readableParts(part)...)
		}
	}
	switch {
	case e.Op == expr.OpKey:
		add(e.Args[0], nil)
	case e.Type.Kind == expr.Struct:
		for _, name := range e.Type.Names {
			add(expr.Member(e, name))
		}
	case e.Type.Kind == expr.List:
		for _, position := range []string{"1", "2"} {
			n, _ := expr.Number(position)
			add(expr.Call(expr.OpElement, e, n))
		}
	case e.Type.Kind == expr.Float, e.Type.Kind == expr.Double:
		add(expr.Cast(e, expr.Type{Kind: expr.Varchar}))
	case e.Type.Kind != expr.Map && e.Type.Kind != expr.Other:
		parts = append(parts, e)
	}
	return parts
}

// spell quotes strings, so that their spaces and what cannot be printed show.
func spell(columns []columnar.Column, row int) string {
	values := make([]string, len(columns))
	for i := range columns {
		if c := &columns[i]; c.Null(row) {
			values[i] = "NULL"
		} else if values[i] = key.Text(c.Leaf, c.Bytes(row)); c.Leaf.Kind == columnar.String {
			values[i] = fmt.Sprintf("%q", values[i])
		}
	}
	if len(values) == 1 {
		return values[0]
	}
	return fmt.Sprintf("(%.200s)", strings.Join(values, ", "))
}

// unlikeKeys returns a sentence with a few keys of each table. It prefers those that the other's sample lacks.
func unlikeKeys(both []examples) string {
	if both == nil {
		return ""
	}
	const shown = 3
	var lists [2]string
	for i, e := range both {
		keys := slices.DeleteFunc(slices.Clone(e.keys), both[1-i].has)
		if len(keys) == 0 {
			keys = e.keys
		}
		var texts []string
		for n := range min(shown, len(keys)) {
			texts = append(texts, keys[n*len(keys)/min(shown, len(keys))].text)
		}
		lists[i] = cmp.Or(strings.Join(texts, ", "), "only NULLs or nothing")
	}
	return fmt.Sprintf(" A sample of the left keys has %s; one of the right keys has %s.", lists[left], lists[right])
}

// repeatedKey returns a sentence with a key that the right table has twice, if its sample shows one. It prefers one that a left row is seen to have.
func repeatedKey(both []examples) string {
	if both == nil {
		return ""
	}
	repeated := slices.DeleteFunc(both[right].keys, func(k example) bool { return k.rows < 2 })
	if len(repeated) == 0 {
		return " To find them, group the right table by its key with HAVING count(*) > 1."
	}
	return fmt.Sprintf(" The right table repeats the key %s, for one.", repeated[max(slices.IndexFunc(repeated, both[left].has), 0)].text)
}
