package optimize

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/sql"
)

// fewKeys is so few that a wave of probe rows has most of them. A genome has some thousands of contigs.
const fewKeys = 4096

// A join is selective if at most this part of its probe rows match.
const selective = 0.25

// A joinInput is one side of a join.
type joinInput struct {
	relation
	given    []int // the columns that the join gives or tests
	key      []int // fields
	alone    plan.Unpaired
	distinct float64 // keys
	matched  float64 // rows
}

func (o *optimizer) lowerJoin(n *node, needed []int, padded bool) relation {
	o.checkPairs(n)
	sides := o.joinInputs(n, union(needed, columnsOf(n.conditions...)), padded)
	build, probe := sides[right], sides[left]
	if probe.costToHold(n) < build.costToHold(n) {
		build, probe = probe, build
	}
	j := &flow.Join{
		Keys: [2][]int{skew.Build: build.key, skew.Probe: probe.key}, Held: union(mapped(build.given, build.place)),
		Pairs: n.pairs(), Alone: [2]plan.Unpaired{skew.Build: build.alone, skew.Probe: probe.alone},
		Selective: probe.matched <= selective*probe.Rows,
		FewKeys:   max(build.distinct, probe.distinct) <= fewKeys && (n.pairs() || len(n.conditions) > 0),
	}
	held := func(column int) int {
		if place, ok := build.places[column]; ok {
			return placeIn(j.Held)(place)
		}
		return plan.Null
	}
	paired := func(column int) int {
		if place := held(column); place != plan.Null {
			return len(probe.schema.Fields) + place
		}
		return probe.place(column)
	}
	j.Condition = expr.And(n.conditions...).MapColumns(paired)
	j.Fields = [2][]int{skew.Build: mapped(needed, held), skew.Probe: mapped(needed, paired)}

	values := o.values(needed)
	var fields []columnar.Field
	var bytes []float64
	for i, v := range values {
		from := probe
		if isColumn(v) && held(v.Index) != plan.Null {
			from = build
		}
		fields, bytes = append(fields, o.fieldsFor(from.relation, values[i:i+1])...), append(bytes, from.bytesOf(v))
	}
	if len(needed) == 0 {
		j.Fields = [2][]int{{plan.Null}, {plan.Null}}
	}
	if !build.alone.Any() {
		j.Fields[skew.Build] = nil
	}
	if !j.Pairs && !probe.alone.Any() {
		j.Fields[skew.Probe] = slices.Repeat([]int{plan.Null}, len(values))
	}
	return finish(&flow.Node{Inputs: []*flow.Node{skew.Build: build.Node, skew.Probe: probe.Node}, Join: j}, n.rows, values, fields, bytes)
}

// A join without an equality tests every pair, unless it is of ranges. It is refused if each side has over
// smallSide rows and there are over mostPairs pairs, which take hours of CPU time. Most often a condition was forgotten.
const smallSide, mostPairs = 1 << 16, 1e12

// ErrNoEquality says that a join would test too many pairs.
var ErrNoEquality = errors.New("a join needs an equality between its two sides, unless one of them is small")

func (o *optimizer) checkPairs(n *node) {
	a, b := n.inputs[left].rows, n.inputs[right].rows
	if len(n.keys[left]) == 0 && !o.isRange(n) && min(a, b) > smallSide && a*b > mostPairs {
		panic(refusal{fmt.Errorf("%w: this one would test every pair of about %.0f and %.0f rows. If one side has far fewer, give it a LIMIT", ErrNoEquality, a, b)})
	}
}

// costToHold is the memory for an input as the build side. Rows that it gives by themselves
// count more: they take another pass and rule out a broadcast, and with a condition they take another join.
func (in joinInput) costToHold(n *node) float64 {
	cost := plan.Footprint(in.Rows, in.Rows*in.RowBytes)
	switch {
	case !in.alone.Any():
		return cost
	case len(n.conditions) == 0:
		return 1.5 * cost
	}
	return 4 * cost
}

// joinInputs returns the left and the right input, with their keys and their share of some columns.
func (o *optimizer) joinInputs(n *node, columns []int, padded bool) (sides [2]joinInput) {
	for side, in := range n.inputs {
		s := &sides[side]
		s.given = slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return !o.has(in, c) })
		s.relation = o.lower(in, union(s.given, columnsOf(n.keys[side]...)), padded || n.pads(side))
		s.distinct, s.matched = o.distinct(n.keys[side]), n.matched[side]
		s.alone = plan.Unpaired{Matched: side == left && n.kind == sql.Semi, Unmatched: n.keeps(side)}
	}
	var keys [2][]*expr.Expr
	for i := range n.keys[left] {
		pair := must(expr.JoinKeys([2]*expr.Expr{n.keys[left][i], n.keys[right][i]}, func(side, column int) *columnar.Leaf {
			r := sides[side].relation
			return &r.schema.Leaves[r.schema.Fields[r.place(column)].First]
		}))
		keys[left], keys[right] = append(keys[left], pair[left]), append(keys[right], pair[right])
	}
	if keys[left] == nil { // Every row then has the same key.
		keys = [2][]*expr.Expr{{placeholder}, {placeholder}}
	}
	for side := range sides {
		s, read := &sides[side], columnsOf(keys[side]...)
		if all(keys[side], isColumn) && len(read) == len(keys[side]) {
			s.relation = o.narrow(s.relation, union(s.given, read))
			s.key = mapped(keys[side], func(k *expr.Expr) int { return s.place(k.Index) })
			continue
		}
		values := mapped(s.given, o.self)
		for _, k := range keys[side] {
			place := slices.IndexFunc(values[:len(s.given)], k.Equal)
			if place < 0 || slices.Contains(s.key, place) { // No field is in a key twice.
				place, values = len(values), append(values, k)
			}
			s.key = append(s.key, place)
		}
		s.relation = o.compute(s.relation, values).as(s.given)
	}
	return sides
}
