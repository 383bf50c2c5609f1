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
	*n = *either(heavyGroups(in, n.Rows, n.Aggregate.Groups, most), 1, inTwoPasses(n), new(*n))
	return true
}

// heavyGroups returns those of about so many groups that have more than most rows.
func heavyGroups(in *Node, all float64, groups []*expr.Expr, most float64) *Node {
	counts := aggregated(in.clone(), all, groups, must(expr.NewAggregate("count", nil, nil)))
	isHeavy := must(expr.Call(expr.OpGreater, expr.Column(len(groups), expr.Type{Kind: expr.BigInt}), must(expr.Number(strconv.FormatInt(int64(most), 10)))))
	return &Node{Schema: counts.Schema, Size: Size{0, counts.RowBytes}, Inputs: []*Node{counts}, Map: &plan.Operator{Filter: isHeavy}}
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
	in, second := n.Inputs[0], &plan.Aggregate{Groups: n.Aggregate.Groups, Calls: slices.Clone(n.Aggregate.Calls)}
	var brackets []*expr.Aggregate
	for i, call := range second.Calls {
		if bracket := call.Bracket(); bracket != nil {
			second.Calls[i], brackets = call.Within(len(in.fields().Fields)+len(brackets)), append(brackets, bracket)
		}
	}
	return &Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{withAggregates(in, n.Rows, second.Groups, brackets)}, Aggregate: second}
}

// withAggregates returns each of some rows with the results of some calls for its group, of which there are about so many. It reads the rows twice.
func withAggregates(in *Node, all float64, groups []*expr.Expr, calls []*expr.Aggregate) *Node {
	// Unlike the groups themselves, their key is never NULL, so that a join can go by it.
	key := expr.Bool(true)
	if len(groups) > 0 {
		key = must(expr.KeyOf(expr.Pack(groups...)))
	}
	width := len(in.fields().Fields)
	results, held := aggregated(in.clone(), all, []*expr.Expr{key}, calls...), upTo(1 + len(calls))[1:]
	return &Node{
		Schema: in.fields().Concat(results.fields().Select(held...)).Marshal(), Size: Size{in.Rows, in.RowBytes + results.RowBytes},
		Inputs: []*Node{skew.Build: results, skew.Probe: in.beside(key, keyBytes)},
		Join: &Join{
			Keys: [2][]int{skew.Build: {0}, skew.Probe: {width}}, Held: held, Pairs: true,
			Fields: [2][]int{skew.Probe: slices.Delete(upTo(width+1+len(calls)), width, width+1)},
		},
	}
}

// must is for expressions whose types have been checked.
func must[T any](v T, err error) T {
	if err != nil {
		panic("flow: " + err.Error())
	}
	return v
}
