package flow

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// An outer join with a condition and few keys, such as genes with the calls in them, would have every rank hold the side that it does not keep.
// If that side has probeToABuildRow times the rows, it is cheaper to make the pairs twice: the second time only to learn which build rows have one.
const probeToABuildRow = 4

// worthWitnessing takes a join that needsSwap, in the spine of top. A limit there could stop the pairs, but not their second making.
func (c *cutter) worthWitnessing(n, top *Node) bool {
	j, probe := n.Join, c.size(n.streamed()).Rows
	isLimited := slices.ContainsFunc(top.spine(), func(n *Node) bool { return n.Map != nil && n.Map.Top != nil && n.Map.Top.Keys == nil })
	return !isLimited && j.FewKeys && j.Pairs && !j.Counted && probe > tinyRows && probe >= probeToABuildRow*c.size(n.held()).Rows
}

// witness first has the build rows spooled, since they are read three times. So are probe rows that come from a join which copies its own.
func (c *cutter) witness(n *Node) {
	switch build, probe := n.held(), n.streamed(); {
	case c.scanned(build) == nil:
		c.spool(build)
	case !c.prepared(build):
	case probe.has((*Node).needsSwap):
		c.spool(probe)
	default:
		n.unite(n.with(func(j *Join) { j.Alone[skew.Build] = plan.Unpaired{} }), c.witnessed(n))
	}
}

func (n *Node) has(test func(*Node) bool) bool {
	return test(n) || slices.ContainsFunc(n.Inputs, func(in *Node) bool { return in.has(test) })
}

// witnessed returns a join's build rows by themselves. Rows that are alike in all that it looks at have the same partners, so those values stand for a row.
func (c *cutter) witnessed(n *Node) *Node {
	j, build := n.Join, n.held()
	columns, width := build.columns(), len(n.streamed().fields().Fields)
	looks, held := slices.Clone(j.Keys[skew.Build]), append(slices.Clip(j.Held), len(columns))
	for _, field := range j.Condition.Columns() {
		if field >= width {
			looks = append(looks, j.Held[field-width])
		}
	}
	var values []*expr.Expr
	for _, field := range looks {
		values = append(values, columns[field])
	}
	name := expr.Whole(values...)
	named := build.beside(name, keyBytes*float64(len(values)))

	pairs := n.with(func(j *Join) {
		j.Held, j.Alone, j.Fields = held, [2]plan.Unpaired{}, [2][]int{skew.Probe: {width + len(held) - 1}}
	})
	pairs.Schema, pairs.RowBytes, pairs.Inputs[skew.Build] = named.fields().Select(len(columns)).Marshal(), keyBytes, named.clone()
	matched := aggregated(pairs, c.size(build).Rows, []*expr.Expr{expr.Column(0, name.Type)})

	fields := slices.Clone(j.Fields[skew.Build])
	for i, field := range fields {
		if field != plan.Null {
			fields[i] = j.Held[field]
		}
	}
	return &Node{Schema: n.Schema, Size: Size{build.Rows, n.RowBytes}, Inputs: []*Node{skew.Build: matched, skew.Probe: named}, Join: &Join{
		Keys: [2][]int{skew.Build: {0}, skew.Probe: {len(columns)}}, Alone: [2]plan.Unpaired{skew.Probe: j.Alone[skew.Build]}, Fields: [2][]int{skew.Probe: fields},
	}}
}
