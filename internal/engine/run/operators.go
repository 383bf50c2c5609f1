package run

import (
	"context"
	"errors"
	"slices"

	"lockstep"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/aggregate"
	"lockstep/internal/engine/op/compute"
	"lockstep/internal/engine/op/project"
	"lockstep/internal/engine/op/sort"
	"lockstep/internal/engine/op/window"
	"lockstep/internal/engine/plan"
)

// A local operator asks no other rank, and waits for nothing. A new one needs a field of plan.Operator, this method, and a line in planned.local.
type local interface {
	Of(in op.Rows) op.Rows
}

// A gatherer follows the Load of a set that has places. It gets adjacent buckets, and the number of the first.
type gatherer interface {
	Of(buckets []op.Rows, first int) op.Rows
}

var errMisplaced = errors.New("an operator cannot be run in its place")

// local returns the operator at some place of a stage. set is the one that it needs whole, if any.
func (st *planned) local(at int, set contents, z *plan.Sizes, memory int64) (local, error) {
	o, in, out := &st.Operators[at], st.schemas[at], st.schemas[at+1]
	room := int(combinerRoom(z)) / z.Matchers
	switch {
	case o.Project != nil:
		return project.New(o.Project, out), nil
	case o.Compute != nil:
		c, err := compute.New(o.Compute, in, out, z.BatchBytes)
		if err == nil {
			c.LargestRow = plan.LargestComputedRow(memory)
		}
		return c, err
	case o.Filter != nil:
		return compute.NewFilter(o.Filter, in)
	case o.Unnest != nil:
		return compute.NewUnnest(o.Unnest, in, out, z)
	case o.Lookup != nil:
		return set.table.Lookup(o.Lookup, in, out, z.BatchBytes)
	case o.Combine != nil:
		return aggregate.NewCombine(o.Combine, in, out, z, room)
	case o.Top != nil:
		return sort.NewTop(o.Top, in, out, z, room)
	case o.Sample != nil:
		return sort.NewSample(o.Sample, in, out)
	case o.Place != nil:
		return sort.NewPlace(o.Place, in, out, set.samples)
	case o.Window != nil:
		return window.New(o.Window, in, out, set.summaries, z, plan.LargestComputedRow(memory))
	}
	return nil, errMisplaced
}

// gatherer returns the stage's first operator.
func (st *planned) gatherer(z *plan.Sizes) (gatherer, error) {
	switch o, in, out := &st.Operators[0], st.schemas[0], st.schemas[1]; {
	case o.Merge != nil:
		return aggregate.NewMerge(o.Merge, in, out, z)
	case o.Values != nil:
		return compute.NewValues(o.Values, out, z), nil
	case o.Sort != nil:
		return sort.NewSort(o.Sort, in, out, z)
	}
	return nil, errMisplaced
}

// computes reports whether a stage that scans does more with its rows than to choose fields.
func (st *planned) computes() bool {
	return st.Source.Scan.Filter != nil || slices.ContainsFunc(st.Operators, func(o plan.Operator) bool { return o.Project == nil })
}

// needs returns the broadcast set of an operator, or nil.
func (s *rankRound) needs(o *plan.Operator) *broadcastSet {
	switch {
	case o.Lookup != nil:
		return s.broadcasts[o.Lookup.Set]
	case o.Place != nil && o.Place.Samples != nil:
		return s.broadcasts[*o.Place.Samples]
	case o.Window != nil && o.Window.Summaries != nil:
		return s.broadcasts[*o.Window.Summaries]
	}
	return nil
}

// combinerRoom returns the bytes for rows that are held back to be combined.
func combinerRoom(z *plan.Sizes) int64 { return max(z.Lookup/2, z.Combiner) }

// A pipe is local operators, one after another.
type pipe []local

func (p pipe) Of(rows op.Rows) op.Rows {
	for _, o := range p {
		rows = o.Of(rows)
	}
	return rows
}

// pipe returns a range of a stage's operators, once the rank has the sets that they need. Its error may be bucket.ErrOverflow.
func (s *rankRound) pipe(ctx context.Context, st *planned, from, to int, z *plan.Sizes) (p pipe, _ error) {
	for at := from; at < to; at++ {
		set, err := s.needs(&st.Operators[at]).await(ctx)
		if err != nil {
			return nil, err
		}
		o, err := st.local(at, set, z, s.round.Memory())
		if err != nil {
			return nil, lockstep.Fatal(err)
		}
		p = append(p, o)
	}
	return p, nil
}
