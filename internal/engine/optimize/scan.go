package optimize

import (
	"math"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// lowerScan takes members out of their structs at once, so a struct that is read in part goes no further.
func (o *optimizer) lowerScan(n *node, needed []int, padded bool) relation {
	s := n.scan
	values := mapped(needed, func(c int) *expr.Expr { return o.columns[c].value })
	read := append(slices.Clone(values), s.Filter)
	if s.Fields = columnsOf(read...); len(s.Fields) == 0 {
		s.Fields = []int{s.cheapest()}
	}
	if padded {
		s.Schema = s.Schema.Nullable(columnsOf(slices.DeleteFunc(slices.Clone(values), func(v *expr.Expr) bool { return !isColumn(v) })...)...)
	}
	place := placeIn(s.Fields)
	s.Members = members(read, place)
	spec := plan.Scan{Table: s.number, Fields: s.Fields, Filter: s.Filter.MapColumns(place), Members: s.Members}
	// Until it is returned, the columns of rows are the table's fields.
	fields := mapped(s.Fields, func(f int) *expr.Expr { return expr.Column(f, expr.Type{}) })
	rows := finish(&flow.Node{Scan: &flow.Scan{Scan: spec, Read: s.Rows}}, n.rows, fields, pick(s.Schema.Fields, s.Fields), mapped(s.Fields, s.FieldBytes))
	if spec.Members == nil && all(values, isColumn) {
		rows.places = map[int]int{}
		for i, c := range needed {
			rows.places[c] = place(values[i].Index)
		}
		return rows
	}
	out := o.computedFields(o.values(needed))
	for i, v := range values {
		if name := out[i].Name; isColumn(v) {
			out[i] = s.Schema.Fields[v.Index]
			out[i].Name = name
		}
	}
	if len(values) == 0 {
		values = o.values(nil)
	}
	return o.reshape(rows, values, out).as(needed)
}

// cheapest returns the field to read if rows are only counted. One of the null type may be one on which the files disagree.
func (s *scanned) cheapest() int {
	costs := make([]float64, len(s.Schema.Fields))
	for i, f := range s.Schema.Fields {
		if costs[i] = s.FieldBytes(i); s.Schema.Leaves[f.First].Kind == columnar.Null {
			costs[i] = math.Inf(1)
		}
	}
	return slices.Index(costs, slices.Min(costs))
}

// members returns the plan.Scan.Members for some expressions.
func members(read []*expr.Expr, place func(field int) int) (shortest [][]int) {
	var paths [][]int
	(&expr.Expr{Args: read}).Walk(func(e *expr.Expr) bool {
		path := e.Path()
		if path != nil {
			path[0] = place(path[0])
			paths = append(paths, path)
		}
		return path == nil
	})
	slices.SortFunc(paths, slices.Compare)
	var last []int
	for _, path := range paths {
		if last != nil && len(last) <= len(path) && slices.Equal(last, path[:len(last)]) {
			continue
		}
		if last = path; len(path) > 1 {
			shortest = append(shortest, path)
		}
	}
	return shortest
}
