package optimize

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sql"
)

// A relation is a finished node, and where its rows have which columns.
type relation struct {
	*flow.Node
	schema *columnar.Schema
	places map[int]int // by column
	bytes  []float64   // by field
}

// finish describes the rows of a node. Values says what each field is: only columns can be found again.
func finish(n *flow.Node, rows float64, values []*expr.Expr, fields []columnar.Field, bytes []float64) relation {
	r := relation{n, columnar.SchemaOf(fields...), map[int]int{}, bytes}
	if n.Scan == nil {
		r.schema = r.schema.Concat(&columnar.Schema{}) // which leaves no two fields with one id
	}
	n.Schema, n.Size = r.schema.Marshal(), flow.Size{Rows: rows}
	for i, v := range values {
		if n.RowBytes += bytes[i]; v.Op == expr.OpColumn {
			r.places[v.Index] = i
		}
	}
	return r
}

// bind returns e for the relation's rows.
func (r relation) bind(e *expr.Expr) *expr.Expr { return e.MapColumns(r.place) }

func (r relation) place(column int) int {
	place, ok := r.places[column]
	if !ok {
		panic(fmt.Sprint("optimize: lost column ", column))
	}
	return place
}

// under returns the rows of a node that keeps r's fields.
func (r relation) under(n *flow.Node, rows float64) relation {
	n.Inputs, n.Schema, n.Size = []*flow.Node{r.Node}, r.Schema, flow.Size{Rows: rows, RowBytes: r.RowBytes}
	r.Node = n
	return r
}

// bytesOf estimates the size of a value. A string or a list that is computed is taken to be like the largest that it is made from.
func (r relation) bytesOf(e *expr.Expr) float64 {
	if e.Op == expr.OpColumn {
		return r.bytes[r.place(e.Index)]
	}
	bytes := 8.0
	if k := e.Type.Kind; k == expr.Varchar || k == expr.Blob || k >= expr.Struct {
		for _, arg := range e.Args {
			bytes = max(bytes, r.bytesOf(arg)/float64(max(len(arg.Type.Children), 1)))
		}
	}
	return bytes
}

// placeholder is the field of rows that are only counted.
var placeholder = expr.Bool(true)

// values returns some columns, or the placeholder for none.
func (o *optimizer) values(columns []int) []*expr.Expr {
	if len(columns) == 0 {
		return []*expr.Expr{placeholder}
	}
	return mapped(columns, o.self)
}

func (o *optimizer) self(column int) *expr.Expr { return o.columns[column].self }

// nameOf returns a name for a field that no other field of the same rows has.
func (o *optimizer) nameOf(value *expr.Expr, place int) string {
	if value.Op == expr.OpColumn {
		return o.columns[value.Index].name
	}
	name := fmt.Sprint("value#", place)
	for o.names[name] {
		name += "#"
	}
	return name
}

// fieldsFor returns a field for each of some values. A column stays as it is stored.
func (o *optimizer) fieldsFor(in relation, values []*expr.Expr) (fields []columnar.Field) {
	seen := map[int]bool{}
	for i, v := range values {
		if v.Op != expr.OpColumn {
			fields = append(fields, v.Type.Field(o.nameOf(v, i)))
			continue
		}
		f := in.schema.Fields[in.place(v.Index)]
		if f.Name = o.nameOf(v, i); seen[v.Index] {
			f.Name = o.nameOf(placeholder, i)
		}
		fields, seen[v.Index] = append(fields, f), true
	}
	return fields
}

// compute returns rows that are just some values.
func (o *optimizer) compute(in relation, values []*expr.Expr) relation {
	return o.reshape(in, values, o.fieldsFor(in, values))
}

// narrow returns rows that have no fields but some columns, in any order.
func (o *optimizer) narrow(in relation, columns []int) relation {
	if len(in.schema.Fields) == max(len(columns), 1) {
		return in
	}
	return o.compute(in, o.values(columns))
}

// reshape is compute for given fields. It uses up in: a projection becomes a part of a node that has one.
func (o *optimizer) reshape(in relation, values []*expr.Expr, fields []columnar.Field) relation {
	bound, out := mapped(values, in.bind), columnar.SchemaOf(fields...)
	var chosen []int
	same, sameNames := len(fields) == len(in.schema.Fields), true
	for i, v := range bound {
		if v.Op == expr.OpColumn && storedAlike(in.schema, v.Index, out, i) {
			chosen, same, sameNames = append(chosen, v.Index), same && v.Index == i, sameNames && fields[i].Name == in.schema.Fields[v.Index].Name
		}
	}
	n := in.Node
	switch {
	case len(chosen) < len(values):
		n = &flow.Node{Inputs: []*flow.Node{n}, Map: &plan.Operator{Compute: bound}}
	case same && (sameNames || n.Aggregate != nil):
	case n.Join != nil:
		n.Join.Fields = [2][]int{pick(n.Join.Fields[0], chosen), pick(n.Join.Fields[1], chosen)}
	case n.Map != nil && n.Map.Compute != nil:
		n.Map.Compute = pick(n.Map.Compute, chosen)
	case n.Map != nil && n.Map.Project != nil:
		n.Map.Project.Fields = pick(n.Map.Project.Fields, chosen)
	default:
		n = &flow.Node{Inputs: []*flow.Node{n}, Map: &plan.Operator{Project: &plan.Project{Fields: chosen}}}
	}
	return finish(n, in.Rows, values, fields, mapped(values, in.bytesOf))
}

func pick[T any](from []T, places []int) []T {
	if from == nil {
		return nil
	}
	return mapped(places, func(i int) T { return from[i] })
}

// storedAlike reports whether the columns of one field can stand for those of another.
func storedAlike(a *columnar.Schema, i int, b *columnar.Schema, j int) bool {
	f, g := a.Fields[i], b.Fields[j]
	return f.Type == g.Type && slices.EqualFunc(a.Leaves[f.First:f.End], b.Leaves[g.First:g.End], func(x, y columnar.Leaf) bool {
		return x.StoresLike(&y) && x.MaxDef == y.MaxDef && x.MaxRep == y.MaxRep
	})
}

// lower returns n's rows with at least some columns, which are in order. If a join above pads them, their fields allow NULL.
func (o *optimizer) lower(n *node, needed []int, padded bool) relation {
	return n.traits().lower(o, n, needed, padded)
}

func (o *optimizer) lowerFilter(n *node, needed []int, padded bool) relation {
	in := o.lower(n.inputs[0], union(needed, columnsOf(n.conditions...)), padded)
	return in.under(&flow.Node{Map: &plan.Operator{Filter: in.bind(expr.And(n.conditions...))}}, n.rows)
}

func (o *optimizer) lowerExtension(n *node, needed []int, padded bool) relation {
	values := mapped(needed, func(c int) *expr.Expr { return o.inline(n, o.self(c)) })
	in := o.lower(n.inputs[0], columnsOf(values...), padded)
	if all(needed, func(c int) bool { return o.columns[c].maker != n }) {
		return in
	}
	return o.compute(in, values).as(needed)
}

func (o *optimizer) lowerSort(n *node, needed []int, padded bool) relation {
	needed = union(needed, columnsOf(mapped(n.order.Keys, func(k plan.SortKey) *expr.Expr { return k.Value })...))
	in := o.narrow(o.lower(n.inputs[0], needed, padded), needed)
	for i, k := range n.order.Keys {
		n.order.Keys[i].Value = in.bind(k.Value)
	}
	return in.under(&flow.Node{Sort: &n.order, Offset: n.offset}, n.rows)
}

func isColumn(e *expr.Expr) bool { return e.Op == expr.OpColumn }

// as says which columns the first fields are.
func (r relation) as(columns []int) relation {
	r.places = map[int]int{}
	for place, c := range columns {
		r.places[c] = place
	}
	return r
}

// computedFields returns the fields in which kernels put some values.
func (o *optimizer) computedFields(values []*expr.Expr) (fields []columnar.Field) {
	for i, v := range values {
		fields = append(fields, v.Type.Field(o.nameOf(v, i)))
	}
	return fields
}

func (o *optimizer) lowerGroups(n *node, needed []int, _ bool) relation {
	results := mapped(slices.DeleteFunc(slices.Clone(needed), func(c int) bool { return o.columns[c].call == nil }), o.self)
	if len(n.made)+len(results) == 0 {
		results = append(results, o.callOn(n, "count", nil))
	}
	groups := mapped(n.made, func(c *expr.Expr) *expr.Expr { return o.inline(n, c) })
	read := slices.Clone(groups)
	for _, c := range results {
		read = append(read, o.columns[c.Index].call.Inputs()...)
	}
	in, early := o.lower(n.inputs[0], columnsOf(read...), false), func(e *expr.Expr) *expr.Expr { return e }
	guards := func(c *expr.Expr) bool {
		call := o.columns[c.Index].call
		return call.Filter != nil && slices.ContainsFunc(call.Inputs(), (*expr.Expr).MayFail)
	}
	if n.inputs[0].op == scanning && members(pathsOf(read...)) != nil && !slices.ContainsFunc(results, guards) { // See readPartsOfLists.
		columns := mapped(read, func(e *expr.Expr) *expr.Expr { return o.add(column{maker: n}, e.Type) })
		in = o.compute(in, read).as(columnsOf(columns...))
		early = func(e *expr.Expr) *expr.Expr { return sql.InTermsOf(e, read, columns) }
	}
	groups = mapped(groups, early)
	spec, bytes := &plan.Aggregate{Groups: mapped(groups, in.bind)}, mapped(groups, in.bytesOf)
	for _, c := range results {
		call, size := o.columns[c.Index].call.Rewrite(early), 16.0
		if call.StateSize() != expr.FixedState {
			size = in.bytesOf(call.Args[0])
		}
		spec.Calls, bytes = append(spec.Calls, call.Rewrite(in.bind)), append(bytes, size)
	}
	values := slices.Concat(n.made, results)
	return finish(&flow.Node{Inputs: []*flow.Node{in.Node}, Aggregate: spec}, n.rows, values, o.computedFields(values), bytes)
}

func (o *optimizer) lowerValues(n *node, needed []int, _ bool) relation {
	if len(needed) == 0 {
		needed = columnsOf(n.made[0])
	}
	lists := mapped(needed, func(c int) []*expr.Expr { return n.branches[c-n.made[0].Index] })
	bytes := mapped(lists, func(list []*expr.Expr) float64 { return float64(8 + len(list[0].Text)) })
	return finish(&flow.Node{Values: lists}, n.rows, o.values(needed), o.computedFields(o.values(needed)), bytes)
}

func (o *optimizer) lowerUnion(n *node, needed []int, _ bool) relation {
	if n.shared != 0 {
		needed = columnsOf(n.made...)
	}
	united, out := &flow.Node{Union: true}, o.values(needed)
	fields, bytes := o.computedFields(out), make([]float64, len(out))
	for i, input := range n.inputs {
		values := mapped(out, func(e *expr.Expr) *expr.Expr { return n.inBranch(i, e) })
		in := o.reshape(o.lower(input, columnsOf(values...), true), values, fields)
		united.Inputs = append(united.Inputs, in.Node)
		for f := range bytes {
			bytes[f] += in.bytes[f] * input.rows / n.rows
		}
	}
	if n.shared != 0 {
		o.lowered[n.shared] = cmp.Or(o.lowered[n.shared], united.Inputs[0])
		all := &plan.Project{Fields: mapped(needed, placeIn(needed))}
		united = &flow.Node{Inputs: []*flow.Node{o.lowered[n.shared]}, Map: &plan.Operator{Project: all}}
	}
	return finish(united, n.rows, out, fields, bytes)
}
