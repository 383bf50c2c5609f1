package flow

import (
	"math"
	"math/bits"
	"slices"
	"strconv"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// A window's operator holds a partition several times over, so that may have only partitionRoom of a rank's room. A segment is planned for half of that.
const partitionRoom = 1.0 / 8

// lowerWindow sends each partition to one bucket, by its hash. If one could be too large for that, the rows are counted first. See journal/windows.md.
func (c *cutter) lowerWindow(n *Node) {
	in := n.Inputs[0]
	if !c.local(in) {
		return
	}
	if slices.ContainsFunc(in.spine(), func(n *Node) bool { return n.Join != nil || n.Map != nil && n.Map.Unnest != nil }) { // Nothing bounds its rows.
		c.spool(in)
		return
	}
	w, size := &n.Window.Window, c.size(in)
	rows, most := max(size.Rows, c.size(in.spine()[0]).Rows, in.spine()[0].Scan.Read), c.largestPartition(w, size)
	switch {
	case rows > min(most, tinyRows) && !slices.ContainsFunc(w.Calls, func(call *expr.WindowCall) bool { return !call.IsOfWhole() }):
		c.joinAggregates(n)
	case n.Window.OnlyFirst && size.Rows > max(tinyRows, rowsToAFirst*n.Window.Partitions):
		keepFirst(n)
	case n.Holding.Lopsided:
		c.inSegments(n)
	case rows <= most || n.Holding.Weighed:
		sorted := sortedAt(in, expr.Hash(64, w.Partition...), w.Keys())
		*n = Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{sorted}, Map: &plan.Operator{Window: &plan.Window{Window: *w}}}
	case len(w.Partition) == 0 && in.keepsAllRows():
		n.Holding.Lopsided = true
	default:
		// Partitions are counted by slots of their hashes, which are few enough to count quickly, and so many that only a heavy partition fills one.
		slotBits := bits.Len(uint(min(16*rows/most, 1<<24)))
		light, heavy := n.clone(), n.clone()
		light.Holding.Weighed, heavy.Holding.Lopsided = true, true
		*n = *either(heavyGroups(in, float64(int(1)<<slotBits), []*expr.Expr{expr.Hash(slotBits, w.Partition...)}, most), 1, heavy, light)
	}
}

// largestPartition returns the rows that one may have to be computed whole.
func (c *cutter) largestPartition(w *expr.Window, in Size) float64 {
	// Segments take about three times the work, and two more steps. They are not worth it below slowRows, or if a frame may reach over many of them.
	const slowRows, segmentCost, nearRows = 1 << 21, 3, 1 << 8
	most := partitionRoom * c.Bytes / plan.Footprint(1, in.RowBytes)
	if slices.ContainsFunc(w.Calls, func(call *expr.WindowCall) bool {
		isFar := func(b expr.Bound) bool { return b.Unit == expr.Values || max(b.Offset, -b.Offset) > nearRows }
		return isFar(call.Frame[0]) || isFar(call.Frame[1]) || call.Value != nil && max(call.N, -call.N) > nearRows || call.Aggregate != nil && call.Aggregate.StateSize() == expr.AllRowsState
	}) {
		return most
	}
	return min(most, max(slowRows, segmentCost*in.Rows/float64(c.Ranks)))
}

// rowsToAFirst is how many a partition must have for a grouping and a join to cost less than sorting them.
const rowsToAFirst = 8

// keepFirst drops the rows of a window that are behind the best value that their partition has for its first key.
func keepFirst(n *Node) {
	in, w := n.Inputs[0], *n.Window
	key, width := w.Order[0], len(in.fields().Fields)
	first := must(expr.NewAggregate(map[bool]expr.Op{false: "min", true: "max"}[key.Descending], key.Value, nil))
	joined := withAggregates(in, w.Partitions, w.Partition, []*expr.Aggregate{first})
	leads := must(expr.Call(expr.OpNot, must(expr.Call(expr.OpDistinct, key.Value, expr.Column(width, key.Value.Type)))))
	if key.NullsFirst {
		leads = must(expr.Call(expr.OpOr, leads, must(expr.Call(expr.OpIsNull, key.Value))))
	}
	leading := &Node{Schema: joined.Schema, Size: Size{min(2*w.Partitions, in.Rows), joined.RowBytes}, Inputs: []*Node{joined}, Map: &plan.Operator{Filter: leads}}
	n.Inputs[0] = &Node{Schema: in.Schema, Size: Size{leading.Rows, in.RowBytes}, Inputs: []*Node{leading}, Map: &plan.Operator{Project: &plan.Project{Fields: upTo(width)}}}
	w.OnlyFirst = false
	n.Window = &w
}

// joinAggregates takes a window whose calls are all aggregates of whole partitions. Those need no sort.
func (c *cutter) joinAggregates(n *Node) {
	var calls []*expr.Aggregate
	for _, call := range n.Window.Calls {
		calls = append(calls, call.Aggregate)
	}
	joined := withAggregates(n.Inputs[0], n.Window.Partitions, n.Window.Partition, calls)
	joined.Schema = n.Schema
	*n = *joined
}

// inSegments cuts the window's order into ranges by a sample, as a sort does. The rows are spooled with their segments, since equal ones get theirs by luck.
func (c *cutter) inSegments(n *Node) {
	const toARank = 16 // one for each bucket
	w, in := &n.Window.Window, n.Inputs[0]
	size, fields := c.size(in), in.columns()
	keys := append(w.Keys(), w.Ties(fields)...)
	segments := max(toARank*float64(c.Ranks), plan.Footprint(size.Rows, size.Bytes())/(partitionRoom/2*c.Bytes))
	mask := must(expr.Cast(must(expr.Number(strconv.FormatUint(math.MaxUint64<<(64-bits.Len(uint(segments)-1)), 10))), placeType))
	segment := expr.Column(len(fields), placeType)
	placed := in.placedBy(c.sample(in, keys, size, true))
	rows := &Node{Schema: placed.Schema, Size: placed.Size, Inputs: []*Node{placed}, Map: &plan.Operator{Compute: append(fields, must(expr.Call("&", segment, mask)))}}
	c.spool(rows)

	first := &plan.Window{Window: *w, Segmented: true, Summarizes: true}
	sorted := sortedAt(rows, segment, append([]plan.SortKey{{Value: segment}}, w.Keys()...))
	summaries := &Node{
		Schema: rows.fields().Concat(schemaOf(first.SummaryTypes()...)).Marshal(), Size: Size{min(8*segments, in.Rows), 2 * n.RowBytes},
		Inputs: []*Node{sorted.clone()}, Map: &plan.Operator{Window: first},
	}
	*n = Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{sorted, summaries}, Map: &plan.Operator{Window: &plan.Window{Window: *w, Segmented: true}}}
}

// sortedAt sends some rows to their places, where each bucket's are sorted. Rows with one place stay together.
func sortedAt(in *Node, place *expr.Expr, keys []plan.SortKey) *Node {
	n := &Node{Schema: in.Schema, Size: in.Size}
	n.gather(in.beside(place, placeBytes), plan.Operator{Sort: &plan.Order{Keys: keys}})
	n.Gather.Whole = true
	return n
}

// columns returns an expression for each field.
func (n *Node) columns() (all []*expr.Expr) {
	for field, t := range expr.TypesOf(n.fields()) {
		all = append(all, expr.Column(field, t))
	}
	return slices.Clip(all)
}

// beside returns n's rows with one more field, of about so many bytes.
func (n *Node) beside(value *expr.Expr, bytes float64) *Node {
	return &Node{
		Schema: n.fields().Concat(schemaOf(value.Type)).Marshal(), Size: Size{n.Rows, n.RowBytes + bytes},
		Inputs: []*Node{n.clone()}, Map: &plan.Operator{Compute: append(n.columns(), value)},
	}
}
