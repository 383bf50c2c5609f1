package flow

import (
	"slices"
	"strconv"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// weighGroups rewrites an aggregate with quantiles, if one group could have more values than a rank has room for. The groups
// are then counted first, and if one has, the quantiles take two passes. It reports whether it has changed the tree.
func (c *cutter) weighGroups(n *Node) bool {
	quantiles := slices.DeleteFunc(slices.Clone(n.Aggregate.Calls), func(call *expr.Aggregate) bool { return call.Bracket() == nil })
	if len(quantiles) == 0 || n.Holding.Weighed {
		return false
	}
	in := n.Inputs[0]
	if !c.local(in) {
		return true
	}
	most := divideTo * c.Bytes / plan.Footprint(0, stateBytes*float64(len(quantiles)))
	if n.Holding.Weighed = true; max(c.size(in).Rows, in.spine()[0].Scan.Read) <= most {
		return false
	}
	groups := len(n.Aggregate.Groups)
	counts := aggregated(in.clone(), n.Rows, n.Aggregate.Groups, must(expr.NewAggregate("count", nil, nil)))
	isHeavy := must(expr.Call(expr.OpGreater, expr.Column(groups, expr.Type{Kind: expr.BigInt}), must(expr.Number(strconv.FormatInt(int64(most), 10)))))
	heavy := &Node{Schema: counts.Schema, Size: Size{0, counts.RowBytes}, Inputs: []*Node{counts}, Map: &plan.Operator{Filter: isHeavy}}
	*n = *either(heavy, 1, inTwoPasses(n), new(*n))
	return true
}

func aggregated(in *Node, rows float64, groups []*expr.Expr, calls ...*expr.Aggregate) *Node {
	var types []expr.Type
	for _, group := range groups {
		types = append(types, group.Type)
	}
	for _, call := range calls {
		types = append(types, call.Type)
	}
	size := Size{rows, 2 * keyBytes * float64(len(types))}
	return &Node{Schema: schemaOf(types...).Marshal(), Size: size, Inputs: []*Node{in}, Aggregate: &plan.Aggregate{Groups: groups, Calls: calls}}
}

// inTwoPasses returns an aggregate whose rows are first joined with the brackets of their groups' quantiles.
func inTwoPasses(n *Node) *Node {
	in, fields := n.Inputs[0], n.Inputs[0].fields()
	// Unlike the groups themselves, their key is never NULL, so that a join can go by it.
	blob := expr.Type{Kind: expr.Blob}
	null := must(expr.Cast(expr.String(`\xFF`), blob))
	key := null
	for _, group := range n.Aggregate.Groups {
		key = must(expr.Call(expr.OpConcat, key, must(expr.Call("coalesce", must(expr.KeyOf(group)), null))))
	}
	var values []*expr.Expr
	for field, t := range expr.TypesOf(fields) {
		values = append(values, expr.Column(field, t))
	}
	keyed := &Node{
		Schema: fields.Concat(schemaOf(blob)).Marshal(), Size: Size{in.Rows, in.RowBytes + keyBytes},
		Inputs: []*Node{in.clone()}, Map: &plan.Operator{Compute: append(values, key)},
	}
	second := &plan.Aggregate{Groups: n.Aggregate.Groups, Calls: slices.Clone(n.Aggregate.Calls)}
	var brackets []*expr.Aggregate
	for i, call := range second.Calls {
		if bracket := call.Bracket(); bracket != nil {
			second.Calls[i], brackets = call.Within(len(values)+1+len(brackets)), append(brackets, bracket)
		}
	}
	first, held := aggregated(in.clone(), n.Rows, []*expr.Expr{key}, brackets...), upTo(1 + len(brackets))[1:]
	joined := &Node{
		Schema: keyed.fields().Concat(first.fields().Select(held...)).Marshal(), Size: Size{in.Rows, keyed.RowBytes + first.RowBytes},
		Inputs: []*Node{skew.Build: first, skew.Probe: keyed},
		Join: &Join{
			Keys: [2][]int{skew.Build: {0}, skew.Probe: {len(values)}}, Held: held, Pairs: true,
			Fields: [2][]int{skew.Probe: upTo(len(values) + 1 + len(brackets))},
		},
	}
	return &Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{joined}, Aggregate: second}
}

// must is for expressions whose types have been checked.
func must[T any](v T, err error) T {
	if err != nil {
		panic("flow: " + err.Error())
	}
	return v
}
