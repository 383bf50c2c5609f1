package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A windowing collects the windows of a SELECT. Calls with the same partition and order share one, and so one sort.
type windowing struct {
	// early has those that the others read, and following those that take the order of their input.
	early, following, late []*Window
	known                  map[int]*expr.Expr // by the shape of each call
	// distinct has the calls that take each value once, whose ties are their own affair.
	distinct map[*expr.WindowCall]bool
}

func (w *windowing) isEmpty() bool { return w.following == nil && w.late == nil }

// overWindows returns some rows with the results of the calls. The aggregates of a window decide their ties as those of a grouping do.
func (b *binder) overWindows(w *windowing, rows Node) Node {
	written := rows
	for _, window := range slices.Concat(w.early, w.following, w.late) {
		if window.follows = slices.Contains(w.following, window); window.follows { // with the ties as those before it have decided them
			window.Order = b.orderOf(rows, toDecide)
		}
		aggregates, _ := partition(window.Calls, func(c *expr.WindowCall) bool { return c.Aggregate != nil && !w.distinct[c] })
		calls := mapped(aggregates, func(c *expr.WindowCall) Call { return Call{Aggregate: c.Aggregate} })
		b.follow(calls, written)
		for i, c := range aligned(calls) {
			aggregates[i].Aggregate = c.Aggregate
		}
		window.Input, rows = rows, window
	}
	return rows
}

// addWindowCall returns the column of a call, which it adds to one of some windows.
func (b *binder) addWindowCall(windows *[]*Window, over expr.Window, call *expr.WindowCall) *expr.Expr {
	i := slices.IndexFunc(*windows, func(w *Window) bool {
		return slices.EqualFunc(w.Partition, over.Partition, (*expr.Expr).Equal) && (&expr.Aggregate{Order: w.Order}).SameRows(&expr.Aggregate{Order: over.Order})
	})
	if i < 0 {
		if !b.peeking {
			b.sources++
		}
		checkTables(0, b.sources)
		i, *windows = len(*windows), append(*windows, &Window{Window: over})
	}
	w := (*windows)[i]
	w.Calls, w.Out = append(w.Calls, call), append(w.Out, b.newColumn(call.Type))
	return w.Out[len(w.Out)-1]
}

func rowNumber() *expr.WindowCall { return &expr.WindowCall{Op: expr.RowNumber, Type: positionType} }

// resolveWindow gives a call the terms of its window as further arguments.
func (r resolver) resolveWindow(t *term) *term {
	if r.selecting == nil || r.parameters != nil {
		checkOfRow(t, "this place")
	}
	whole, bound := t.window.whole(), *t
	bound.block, bound.window = r.selecting, &windowCall{&whole, t.window.ignoreNulls, t.window.operands}
	args := mapped(slices.Concat(t.args, whole.terms()), r.resolve)
	for _, arg := range args {
		checkOfRow(arg, "a window")
	}
	return r.resolved(bound, args...)
}

// A windowed is a call that is being bound. Its terms read the columns of a grouping, unless that is nil.
type windowed struct {
	*binder
	*windowing
	t    *term
	g    *grouping
	over expr.Window
	// ranged is the value to which the offsets of a RANGE are added.
	ranged *expr.Expr
}

// windowValue returns that of a resolved windowTerm.
func (b *binder) windowValue(t *term, g *grouping) *expr.Expr {
	w := windowed{binder: b, windowing: &t.block.windowing, t: t, g: g}
	if b.peeking {
		w.windowing = &windowing{}
	}
	if value := w.known[t.shape]; value != nil {
		return value
	}
	terms := t.args[t.window.operands:]
	for _, key := range terms[:len(t.window.partition)] {
		w.over.Partition = append(w.over.Partition, groupKey(key.at, b.typed(key, g)))
	}
	for i, item := range t.window.order {
		w.over.Order = append(w.over.Order, sortKey(item, b.typed(terms[len(t.window.partition)+i], g)))
	}
	if t.window.unit == "RANGE" && len(w.over.Order) == 1 {
		w.ranged = w.over.Order[0].Value
		w.roundOrder(terms[len(t.window.partition)+1:])
	}
	if w.known == nil {
		w.known, w.distinct = map[int]*expr.Expr{}, map[*expr.WindowCall]bool{}
	}
	w.known[t.shape] = w.value()
	return w.known[t.shape]
}

// roundOrder has a window go by floats if an offset of its RANGE is one. Large integers that round alike are then peers, as in DuckDB.
func (w windowed) roundOrder(offsets []*term) {
	key := &w.over.Order[0]
	for _, offset := range offsets {
		if distance := w.typed(offset, w.g); distance.Type.Kind == expr.Float || distance.Type.Kind == expr.Double {
			key.Value = cast(offset.at, w.ranged, call(offset.at, expr.OpAdd, key.Value, distance).Type)
		}
	}
}

// add returns the column of a call. If that depends on the order of the rows and its window has none, it takes the one that they come in.
func (w windowed) add(call *expr.WindowCall) *expr.Expr {
	if w.over.Order == nil && w.g == nil && !w.peeking && (&expr.Window{Calls: []*expr.WindowCall{call}}).SeesTies() {
		// All rows are peers. So a frame that is bounded by peers has all of them or none, and one that excludes peers has one row at most.
		for i, direction := range []int64{-1, 1} {
			if b := call.Frame[i]; b.Unit == expr.Peers && b.Offset*direction >= 0 {
				call.Frame[i] = expr.Bound{}
			}
		}
		if call.Frame[0].Unit != expr.Peers && call.Frame[1].Unit != expr.Peers && call.Exclude != expr.ExcludeGroup && call.Exclude != expr.ExcludeTies {
			if w.orderOf(w.t.block.input, toDecide) != nil {
				return w.addWindowCall(&w.following, w.over, call)
			}
		}
	}
	return w.addWindowCall(&w.late, w.over, call)
}

func (w windowed) value() *expr.Expr {
	t, args := w.t, w.t.args[:w.t.window.operands]
	switch op := expr.Op(t.text); op {
	case expr.RowNumber, expr.Rank, expr.DenseRank:
		return w.add(&expr.WindowCall{Op: op, Type: positionType})
	case "rank_dense":
		return w.add(&expr.WindowCall{Op: expr.DenseRank, Type: positionType})
	case expr.PercentRank, expr.CumeDist:
		return w.add(&expr.WindowCall{Op: op, Type: expr.Type{Kind: expr.Double}})
	case expr.Ntile:
		return w.add(&expr.WindowCall{Op: op, Type: positionType, N: w.count(args[0], 1)})
	case "first_value":
		return w.nth(w.typed(args[0], w.g), 1, w.frame(), t.window.exclude)
	case "last_value":
		return w.nth(w.typed(args[0], w.g), -1, w.frame(), t.window.exclude)
	case expr.NthValue:
		return w.nth(w.typed(args[0], w.g), w.count(args[1], 1), w.frame(), t.window.exclude)
	case "lag", "lead":
		return w.shifted(args)
	}
	return w.aggregate()
}

// count returns the value of a constant whole number, which has a least.
func (w windowed) count(t *term, least int64) int64 {
	n, ok := w.typed(t, w.g).Count()
	if !ok || n < least {
		refuse(t.at, "this must be a whole number that is the same for all rows%s", map[int64]string{0: ", and not negative", 1: ", and at least 1"}[least])
	}
	return min(n, noLimit)
}

func (w windowed) nth(value *expr.Expr, n int64, frame [2]expr.Bound, exclude expr.Exclusion) *expr.Expr {
	if value.Type.Kind == expr.Interval {
		refuse(w.t.at, "an interval can only be added to a date or a timestamp, or subtracted from one")
	}
	call := &expr.WindowCall{Op: expr.NthValue, Type: groupType(value), N: n, Value: cast(w.t.at, value, value.Type), IgnoreNulls: w.t.window.ignoreNulls, Frame: frame, Exclude: exclude}
	return meaning.Padded(w.add(call))
}

// shifted returns a lag or a lead, which is the nth value of all rows before the row, or after it.
func (w windowed) shifted(args []*term) *expr.Expr {
	value, n := w.typed(args[0], w.g), int64(1)
	if len(args) > 1 {
		n = w.count(args[1], -noLimit)
	}
	frame := [2]expr.Bound{{Unit: expr.Rows, Offset: 1}, {}}
	if w.t.text == "lag" {
		n = -n
	}
	if n == 0 {
		return cast(w.t.at, value, value.Type)
	} else if n < 0 {
		frame = [2]expr.Bound{{}, {Unit: expr.Rows, Offset: -1}}
	}
	found := w.nth(value, n, frame, "")
	if len(args) < 3 {
		return found
	}
	otherwise := w.typed(args[2], w.g)
	if !otherwise.Type.Equal(value.Type) {
		otherwise = cast(args[2].at, otherwise, value.Type)
	}
	if w.t.window.ignoreNulls {
		return call(w.t.at, "coalesce", found, otherwise)
	}
	return choice(w.t.at, w.nth(expr.Bool(true), n, frame, ""), found, otherwise)
}

func (w windowed) aggregate() *expr.Expr {
	t, frame := *w.t, w.frame()
	t.args = t.args[:t.window.operands]
	c, result := w.aggregateOf(&t, w.g, w.over.Order)
	a := c.Aggregate
	if t.call.distinct { // It takes the first row that has each value.
		if frame[0].Unit != expr.Unbounded || frame[1].Unit == expr.Rows || t.window.exclude != "" {
			refuse(t.at, "with DISTINCT, a frame must begin with UNBOUNDED PRECEDING, and can neither end with a count of ROWS nor have an EXCLUDE")
		}
		alike := expr.Window{Partition: slices.Concat(w.over.Partition, a.Distinguished(), a.Filter.Conjuncts()), Order: w.over.Order}
		a.Filter = expr.And(append(a.Filter.Conjuncts(), call(t.at, expr.OpEqual, w.addWindowCall(&w.early, alike, rowNumber()), number(1)))...)
	}
	bound := &expr.WindowCall{Aggregate: a, Type: a.Type, Frame: frame, Exclude: t.window.exclude}
	if w.distinct[bound] = c.Distinct; bound.IsOfWhole() {
		w.over.Order = nil
	}
	return meaning.Padded(result(w.add(bound)))
}

func (w windowed) frame() (frame [2]expr.Bound) {
	written, offsets := w.t.window.bounds, w.t.args[w.t.window.operands+len(w.over.Partition)+len(w.over.Order):]
	if w.t.window.unit == "" {
		written = [2]frameBound{{direction: -1}, {}}
	}
	for i, b := range written {
		unit := map[bool]expr.Unit{true: expr.Rows, false: expr.Peers}[w.t.window.unit == "ROWS"]
		switch {
		case b.offset == nil && (b.direction != 0 || unit == expr.Peers && w.over.Order == nil):
		case b.offset == nil:
			frame[i].Unit = unit
		case w.t.window.unit == "RANGE":
			frame[i], offsets = w.byValue(offsets[0], b.direction), offsets[1:]
		default:
			frame[i], offsets = expr.Bound{Unit: unit, Offset: int64(b.direction) * w.count(offsets[0], 0)}, offsets[1:]
		}
	}
	return frame
}

// byValue returns a bound of a RANGE.
func (w windowed) byValue(offset *term, direction int) expr.Bound {
	if len(w.over.Order) != 1 {
		refuse(offset.at, "a RANGE with an offset needs exactly one value in ORDER BY")
	}
	key, distance := w.over.Order[0], w.typed(offset, w.g)
	value := w.ranged
	if value.Type.IsInteger() && value.Type.Kind != expr.BigInt { // so that no limit overflows
		value = cast(offset.at, value, expr.Type{Kind: map[bool]expr.Kind{true: expr.BigInt, false: expr.HugeInt}[value.Type.FitsWord()]})
	}
	months, isWrong := distance.Months()
	if distance.Type.Kind != expr.Interval {
		sign, ok := call(offset.at, "sign", distance).Count()
		months, isWrong = 0, !ok || sign < 0
	}
	if isWrong {
		refuse(offset.at, "this must be a number or an interval that is the same for all rows, and not negative")
	} else if value.Type.Kind != expr.Date && months > 0 { // A later time could have an earlier limit.
		refuse(offset.at, "a RANGE of months or years is supported only for dates: cast the timestamp to DATE, or count days")
	}
	op := map[bool]expr.Op{true: expr.OpAdd, false: expr.OpSubtract}[direction > 0 != key.Descending]
	limit := call(offset.at, op, value, distance)
	isRounded := !key.Value.Type.Equal(w.ranged.Type)
	if isRounded {
		value = key.Value
	}
	both := call(offset.at, expr.OpLess, value, limit).Args
	return expr.Bound{Unit: expr.Values, Key: both[0], Limit: both[1], SplitsPeers: isRounded && !limit.Type.Equal(value.Type)}
}

// firstOfEach is DISTINCT ON: of the rows with equal keys, the first in an order.
func (b *binder) firstOfEach(at int, rows Node, keys []*expr.Expr, order []SortKey) Node {
	var w windowing
	over := expr.Window{Partition: mapped(keys, func(key *expr.Expr) *expr.Expr { return groupKey(at, key) })}
	over.Order = slices.DeleteFunc(order, func(key SortKey) bool { return slices.ContainsFunc(over.Partition, key.Value.Equal) })
	over.Order = append(over.Order, b.orderOf(rows, toDecide)...)
	isFirst := call(at, expr.OpEqual, b.addWindowCall(&w.late, over, rowNumber()), number(1))
	return &Project{&Filter{b.overWindows(&w, rows), isFirst}, rows.Columns(), rows.Columns()}
}
