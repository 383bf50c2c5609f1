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
	s.Members = members(pathsOf(mapped(read, func(e *expr.Expr) *expr.Expr { return e.MapColumns(place) })...))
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

// pathsOf returns the parts of their input that some expressions read.
func pathsOf(read ...*expr.Expr) [][]int { return slices.Concat(mapped(read, (*expr.Expr).Paths)...) }

// members returns the plan.Scan.Members for some paths.
func members(paths [][]int) (shortest [][]int) {
	slices.SortFunc(paths, slices.Compare)
	var last []int
	for _, path := range paths {
		if last != nil && expr.Begins(path, last) {
			continue
		}
		if last = path; len(path) > 1 {
			shortest = append(shortest, path)
		}
	}
	return shortest
}

// readPartsOfLists has each scan leave out the members of elements that the operators right after it do not read.
// A list that goes any further is read whole, since it may be sent or stored.
func (o *optimizer) readPartsOfLists(n *flow.Node, seen map[*flow.Node]bool) {
	if seen[n] {
		return
	}
	seen[n] = true
	var paths [][]int
	switch m := n.Map; {
	case m != nil && m.Unnest != nil:
		paths = append(expr.UnnestedPaths(m.Unnest.Lists, m.Unnest.Values), mapped(m.Unnest.Kept, func(field int) []int { return []int{field} })...)
	case m != nil && m.Compute != nil:
		paths = pathsOf(m.Compute...)
	}
	scan := n
	if paths != nil {
		if scan = n.Inputs[0]; scan.Map != nil && scan.Map.Compute != nil && scan.Inputs[0].Scan != nil {
			seen[scan], paths, scan = true, pathsBefore(scan.Map.Compute, paths), scan.Inputs[0]
		}
	}
	if s := scan.Scan; s != nil && scan != n {
		s.Members = members(append(paths, s.Filter.Paths()...))
		o.scans[s.Table].Members = s.Members
	}
	for _, in := range n.Inputs {
		o.readPartsOfLists(in, seen)
	}
}

// pathsBefore returns those that a Compute reads, if some of its own are.
func pathsBefore(values []*expr.Expr, after [][]int) (paths [][]int) {
	for _, path := range after {
		if v := values[path[0]]; isColumn(v) {
			paths = append(paths, append([]int{v.Index}, path[1:]...))
		}
	}
	return append(paths, pathsOf(slices.DeleteFunc(slices.Clone(values), isColumn)...)...)
}
