package queries_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/optimize"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/sql"
)

// optimized returns the plan for tables of drawn sizes, and so with any order of joins and any build sides, as a tree that sqlOf can spell.
func (j judge) optimized(q *sql.Query, seed uint64) (sql.Node, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	var result *optimize.Result
	err := optimize.ErrNoEquality
	for digits := 9.0; digits >= 0 && errors.Is(err, optimize.ErrNoEquality); digits-- { // Such a join needs smaller tables.
		result, err = optimize.Plan(q, j.schemas, func(scans []*optimize.Scan) error {
			for _, s := range scans {
				s.Rows, s.FieldBytes = math.Pow(10, digits*random.Float64()), func(int) float64 { return 8 }
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	return (&raiser{scans: result.Scans}).raise(result.Root), nil
}

type raiser struct {
	scans   []*optimize.Scan
	columns int
}

func (r *raiser) newColumns(types []expr.Type) (columns []*expr.Expr) {
	for _, t := range types {
		columns, r.columns = append(columns, expr.Column(r.columns, t)), r.columns+1
	}
	return columns
}

func on(columns []*expr.Expr, list ...*expr.Expr) (bound []*expr.Expr) {
	for _, e := range list {
		bound = append(bound, e.MapColumns(func(field int) int { return columns[field].Index }))
	}
	return bound
}

func chosen(columns []*expr.Expr, fields []int) (values []*expr.Expr) {
	for _, field := range fields {
		if values = append(values, expr.NullValue()); field != plan.Null {
			values[len(values)-1] = columns[field]
		}
	}
	return values
}

func (r *raiser) raise(n *flow.Node) sql.Node {
	schema, _ := columnar.ParseSchema(n.Schema)
	out := r.newColumns(expr.TypesOf(schema))
	switch {
	case n.Scan != nil:
		s := r.scans[n.Scan.Table]
		var in sql.Node = &sql.Scan{Table: s.Table, Out: r.newColumns(expr.TypesOf(s.Schema))}
		read := chosen(in.Columns(), n.Scan.Fields)
		if n.Scan.Filter != nil {
			in = &sql.Filter{Input: in, Condition: on(read, n.Scan.Filter)[0]}
		}
		return &sql.Project{Input: in, Values: read, Out: out}
	case n.Values != nil:
		return &sql.Values{Lists: n.Values, Out: out}
	case n.Join != nil:
		return r.raiseJoin(n, out)
	case n.Union:
		union := &sql.UnionAll{Out: out}
		for _, in := range n.Inputs {
			union.Inputs = append(union.Inputs, r.raise(in))
		}
		return union
	}
	in := r.raise(n.Inputs[0])
	columns := in.Columns()
	switch {
	case n.Aggregate != nil:
		a := &sql.Aggregate{Input: in, Groups: on(columns, n.Aggregate.Groups...), Out: out}
		for _, c := range n.Aggregate.Calls {
			a.Calls = append(a.Calls, sql.Call{Aggregate: c.Rewrite(func(e *expr.Expr) *expr.Expr { return on(columns, e)[0] })})
		}
		return &sql.Project{Input: a, Values: out, Out: out}
	case n.Window != nil:
		return &sql.Window{Input: in, Window: *n.Window.Rewrite(func(e *expr.Expr) *expr.Expr { return on(columns, e)[0] }), Out: out[len(columns):]}
	case n.Sort != nil:
		sort := &sql.Sort{Input: in}
		for _, k := range n.Sort.Keys {
			in, sort.Keys = sort, append(sort.Keys, sql.SortKey{Value: on(columns, k.Value)[0], Descending: k.Descending, NullsFirst: k.NullsFirst})
		}
		if n.Sort.Limit != nil {
			in = &sql.Limit{Input: in, Rows: *n.Sort.Limit - n.Offset, Offset: n.Offset}
		}
		return in
	case n.Map.Unnest != nil:
		u := n.Map.Unnest
		rows := &sql.Unnest{Input: in, Lists: on(columns, u.Lists...), Outer: u.Outer, Position: r.newColumns([]expr.Type{{Kind: expr.BigInt}})[0]}
		for _, list := range u.Lists {
			rows.Out = append(rows.Out, r.newColumns(list.Type.Children)...)
		}
		return &sql.Project{Input: rows, Values: append(chosen(columns, u.Kept), on(rows.Columns()[len(columns):], u.Values...)...), Out: out}
	case n.Map.Filter != nil:
		return &sql.Filter{Input: in, Condition: on(columns, n.Map.Filter)[0]}
	case n.Map.Project != nil:
		return &sql.Project{Input: in, Values: chosen(columns, n.Map.Project.Fields), Out: out}
	}
	return &sql.Project{Input: in, Values: on(columns, n.Map.Compute...), Out: out}
}

// raiseJoin unites what the probe rows give with the build rows that are given by themselves.
func (r *raiser) raiseJoin(n *flow.Node, out []*expr.Expr) sql.Node {
	j, union := n.Join, &sql.UnionAll{Out: out}
	inputs := [2]sql.Node{r.raise(n.Inputs[0]), r.raise(n.Inputs[1])}
	held := chosen(inputs[skew.Build].Columns(), j.Held)
	found := [2][]*expr.Expr{skew.Build: held, skew.Probe: slices.Concat(inputs[skew.Probe].Columns(), held)}
	for side := range skew.Side(2) {
		join := &sql.Join{Left: inputs[side], Right: inputs[side.Other()], Condition: on(found[skew.Probe], j.Condition)[0]}
		join.LeftKeys, join.RightKeys = chosen(join.Left.Columns(), j.Keys[side]), chosen(join.Right.Columns(), j.Keys[side.Other()])
		switch pairs, alone := j.Pairs && side == skew.Probe, j.Alone[side]; {
		case pairs && alone.Unmatched:
			join.Kind = sql.Left
		case pairs:
			join.Kind = sql.Inner
		case alone.Matched:
			join.Kind = sql.Semi
		case alone.Unmatched:
			join.Kind = sql.Anti
		default:
			continue
		}
		union.Inputs = append(union.Inputs, &sql.Project{Input: join, Values: chosen(found[side], j.Fields[side]), Out: out})
	}
	return union
}
