package flow

import (
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// placeBytes is what a place adds to a row, and stateBytes about what a partial state has beyond its result.
const placeBytes, stateBytes = 8, 8

var placeType = expr.Type{Kind: expr.UBigInt}

func schemaOf(types ...expr.Type) *columnar.Schema {
	var fields []columnar.Field
	for i, t := range types {
		fields = append(fields, t.Field(fmt.Sprint("_", i)))
	}
	return columnar.SchemaOf(fields...)
}

// gather makes n load some rows that have places.
func (n *Node) gather(placed *Node, o plan.Operator) {
	o.Schema = n.Schema
	*n = Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{placed}, Gather: &Gather{Operator: o, Scale: 1}}
}

// worthSorting reports whether an aggregate's rows should first be put in the order of their groups. A Combine that has no room for the groups
// gives nearly one for each row. With hundreds of calls, that is hundreds of times the input.
func (c *cutter) worthSorting(n *Node, groupBytes float64) bool {
	// A Combine holds groups in about combinerRoom of the room for sets. A sort costs about as much as moving a row sortCost times.
	const combinerRoom, sortCost = 0.1, 8
	in, groups := c.size(n.Inputs[0]), c.size(n).Rows
	return len(n.Aggregate.Groups) > 0 && groups*groupBytes > combinerRoom*c.Bytes && groupBytes > sortCost*plan.Footprint(1, in.RowBytes)
}

func (c *cutter) lowerAggregate(n *Node) {
	if c.weighGroups(n) {
		return
	}
	var types []expr.Type
	for _, group := range n.Aggregate.Groups {
		types = append(types, group.Type)
	}
	for _, call := range n.Aggregate.Calls {
		types = append(types, call.Partial())
	}
	size := Size{min(n.Inputs[0].Rows, n.Rows*float64(c.Ranks)), n.RowBytes + placeBytes + stateBytes*float64(len(n.Aggregate.Calls))}
	if in := n.Inputs[0]; c.worthSorting(n, size.RowBytes) {
		order := &plan.Order{}
		for _, group := range n.Aggregate.Groups {
			order.Keys = append(order.Keys, plan.SortKey{Value: group})
		}
		n.Inputs[0] = &Node{Schema: in.Schema, Size: in.Size, Inputs: []*Node{in}, Sort: order}
	}
	for _, call := range n.Aggregate.Calls {
		size.RowBytes += call.KeptBytes(n.Inputs[0].RowBytes) * n.Inputs[0].Rows / max(size.Rows, 1)
	}
	combined := &Node{Schema: schemaOf(append(types, placeType)...).Marshal(), Size: size, Inputs: n.Inputs, Map: &plan.Operator{Combine: n.Aggregate}}
	n.gather(combined, plan.Operator{Merge: n.Aggregate})
}

// lowerValues gathers a spool to which nothing is ever added, since a step must scan something.
func (c *cutter) lowerValues(n *Node) {
	nothing := &Node{Schema: schemaOf(expr.Type{Kind: expr.Boolean}, placeType).Marshal(), Union: true}
	c.spool(nothing).Branches = nil
	n.gather(nothing, plan.Operator{Values: n.Values})
}

// lowerSort has a few rows sorted by one rank. Many are sampled first, and placed by that. A limit is a scan of a spool's first rows.
func (c *cutter) lowerSort(n *Node) {
	order, in := n.Sort, n.Inputs[0]
	if len(order.Keys) == 0 && c.tryFewerPairs(n) {
		return
	}
	// A Top without keys costs nothing, so it is there whatever the estimate.
	if limit, keyed := order.Limit, len(order.Keys) > 0; limit != nil && (keyed && in.Rows > float64(*limit)*float64(c.Ranks) || !keyed && !c.sorted(in)) {
		*in = Node{Schema: in.Schema, Size: Size{min(float64(*limit)*float64(c.Ranks), in.Rows), in.RowBytes}, Inputs: []*Node{new(*in)}, Map: &plan.Operator{Top: order}}
	}
	if len(order.Keys) == 0 {
		c.limit(n, in)
		return
	}
	if !c.local(in) {
		return
	}
	size := c.size(in)
	load := plan.Footprint(size.Rows, size.Bytes()) / c.Bytes
	placed := in.placed(order.Keys)
	switch source := in.spine()[0]; {
	case n.Offset == 0 && n.Holding.Verdict == untried && size.Rows <= tinyRows && load <= broadcastRoom:
	case order.Limit != nil:
		c.limit(n, &Node{Schema: n.Schema, Size: in.Size, Inputs: n.Inputs, Sort: &plan.Order{Keys: order.Keys}, Holding: n.Holding})
		return
	case source != in && in.Rows < source.Rows || source.Scan.Filter != nil: // It is read twice, and its size is not known.
		c.spool(in)
		return
	default:
		placed = in.placedBy(c.sample(in, order.Keys, size, n.Holding.Samplings > 0))
	}
	samplings := n.Holding.Samplings
	n.gather(placed, plan.Operator{Sort: order})
	n.Holding.Samplings = samplings
}

// placed returns n's rows with places, which are all 0 until it is given samples.
func (n *Node) placed(keys []plan.SortKey) *Node {
	return &Node{
		Schema: n.fields().Concat(schemaOf(placeType)).Marshal(), Size: Size{n.Rows, n.RowBytes + placeBytes},
		Inputs: []*Node{n}, Map: &plan.Operator{Place: &plan.Order{Keys: keys}},
	}
}

// placedBy returns n's rows with places that go by some samples. Equal keys are placed by the order in which they come, and
// a Top's order depends on where its batches end. So rows get their places before a Top, in an order that the table alone decides.
func (n *Node) placedBy(samples *Node, drawn *plan.Order) *Node {
	placed := n.placed(drawn.Keys)
	if n.Map != nil && n.Map.Top != nil {
		placed.Inputs, placed.Map = []*Node{n.Inputs[0].placedBy(samples, drawn)}, n.Map
	} else {
		placed.Inputs, placed.Map.Place = append(placed.Inputs, samples), drawn
	}
	return placed
}

// onOneRank has all of n's rows go to one rank, as a sort by a constant does. It returns n.
func (n *Node) onOneRank() *Node {
	keys := []plan.SortKey{{Value: expr.Bool(true)}}
	n.gather(new(*n).placed(keys), plan.Operator{Sort: &plan.Order{Keys: keys}})
	return n
}

// limit makes a sort the first of some rows.
func (c *cutter) limit(sort, rows *Node) {
	c.spool(rows)
	rows.Scan.Span = &split.Span{From: sort.Offset, To: *sort.Sort.Limit}
	*sort = Node{Schema: sort.Schema, Size: sort.Size, Scan: rows.Scan}
}

// sortsOnOne reports whether a node is a sort without samples.
func (n *Node) sortsOnOne() bool {
	return n.Gather != nil && n.Gather.Operator.Sort != nil && n.held().placesOnOne()
}

// placesOnOne reports whether a node gives all rows the place 0.
func (n *Node) placesOnOne() bool { return n.Map != nil && n.Map.Place != nil && n.held() == nil }

// lowerCondition rewrites a join that has a condition and gives build rows by themselves. Match flags
// are of keys, and cannot tell which those are. So they become the probe rows of a join of their own.
func lowerCondition(n *Node) {
	if !n.needsTwoJoins() {
		*n = *swapped(n, n.Join.Pairs)
		return
	}
	rest := n.with(func(j *Join) { j.Alone[skew.Build] = plan.Unpaired{} })
	n.unite(rest, swapped(n, false))
}

// needsSwap reports whether a node is a join for lowerCondition.
func (n *Node) needsSwap() bool {
	return n.Join != nil && n.Join.Condition != nil && n.Join.decides(skew.Build)
}

// needsTwoJoins reports whether lowerCondition makes two of a node, each of which reads both inputs.
func (n *Node) needsTwoJoins() bool {
	return n.needsSwap() && (n.Join.Alone[skew.Probe].Any() || n.Join.Pairs && !sameProjection(n))
}

// sameProjection reports whether a build row by itself is projected as a pair is whose probe row is all NULL.
func sameProjection(n *Node) bool {
	width := len(n.streamed().fields().Fields)
	return slices.EqualFunc(n.Join.Fields[skew.Probe], n.Join.Fields[skew.Build], func(paired, alone int) bool { return alone == max(paired-width, plan.Null) })
}

// swapped returns a join with the other table as its build side. It gives n's build rows by themselves, and perhaps the pairs.
func swapped(n *Node, pairs bool) *Node {
	j, build, probe := n.Join, n.held().clone(), n.streamed().clone()
	buildWidth, probeWidth := len(build.fields().Fields), len(probe.fields().Fields)
	moved := func(field int) int {
		switch {
		case field == plan.Null:
			return field
		case field < probeWidth:
			return buildWidth + field
		}
		return j.Held[field-probeWidth]
	}
	var fields []int
	for i, alone := range j.Fields[skew.Build] {
		if pairs {
			alone = moved(j.Fields[skew.Probe][i])
		} else if alone != plan.Null {
			alone = j.Held[alone]
		}
		fields = append(fields, alone)
	}
	all := upTo(probeWidth)
	if pairs {
		probe = &Node{Schema: probe.fields().Nullable(all...).Marshal(), Size: probe.Size, Inputs: []*Node{probe}, Map: &plan.Operator{Project: &plan.Project{Fields: all}}}
	}
	return &Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{skew.Build: probe, skew.Probe: build}, Join: &Join{
		Keys: [2][]int{skew.Build: j.Keys[skew.Probe], skew.Probe: j.Keys[skew.Build]}, Held: all, Condition: j.Condition.MapColumns(moved),
		Pairs: pairs, Alone: [2]plan.Unpaired{skew.Probe: j.Alone[skew.Build]}, Fields: [2][]int{skew.Probe: fields}, FewKeys: j.FewKeys,
	}}
}

// with returns a copy of a join in which something is changed.
func (n *Node) with(change func(*Join)) *Node {
	c := n.clone()
	c.Join, c.Holding.Name = new(*n.Join), 0
	change(c.Join)
	return c
}

// unite makes n the union of some nodes, which share its estimate.
func (n *Node) unite(inputs ...*Node) {
	sum := 0.0
	for _, in := range inputs {
		sum += in.Rows
	}
	for _, in := range inputs {
		in.Rows *= n.Rows / max(sum, 1)
	}
	*n = Node{Schema: n.Schema, Size: n.Size, Inputs: inputs, Union: true}
}
