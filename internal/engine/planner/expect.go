package planner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/skew"
)

// Unless a job has a limit of its own, it may give usualFanOut times the rows of its inputs, or usualRows.
const usualFanOut, usualRows = 100, 1e9

// A doubtful sample is drawn again, scaleStep times as large, up to mostScale times the pilot sample.
const scaleStep, mostScale = 8, 64

// mostRows returns the limit on the output.
func (s *setting) mostRows() float64 { return float64(cmp.Or(s.saved.MaxRows, s.MaxRows)) }

// onlyJoin returns the join of two tables that gives a row for each of a query's, or nil. Its keys alone say which rows those are.
func onlyJoin(n *flow.Node) *flow.Node {
	for n.Map != nil && (n.Map.Project != nil || n.Map.Compute != nil) {
		n = n.Inputs[0]
	}
	if n.Join == nil || n.Join.Condition != nil || slices.ContainsFunc(n.Inputs, func(in *flow.Node) bool { return in.Scan == nil || in.Scan.Filter != nil }) {
		return nil
	}
	return n
}

func meet(build, probe *pilotSample, sorted bool) cardinality.Estimate {
	return cardinality.Join(probe.sample, build.sample, build.keys.Find(nil, &probe.keys.Keys), sorted)
}

// limitOutput sets the limit on the output, and estimates that of an onlyJoin from the pilot samples. The first rows of sorted files can mislead
// that estimate by any factor, so it refuses a job only if the rows that it has read have too many pairs already. Pairs grow with
// the square of a sample, so a small one convicts a wrong key. Any other job is stopped if its output does pass the limit.
func (j *job) limitOutput(ctx context.Context, q *Query, n *flow.Node) error {
	var inputRows int64
	for _, t := range q.Tables {
		inputRows += t.Rows + t.in.Pruned
	}
	s := j.Setting.saved
	if j.Setting.MaxRows = max(usualFanOut*inputRows, usualRows); n == nil || !s.Thorough {
		j.plan.Notes["expected_rows"] = q.Root.Rows
		return nil
	}
	e, err := j.expect(ctx, n)
	if err != nil {
		return err
	}
	var rows, least float64
	if j.expected = &e; n.Join.Pairs {
		rows, least = e.Pairs, e.LeastPairs
	}
	for side, partnered := range [2]float64{skew.Probe: e.Partnered[0], skew.Build: e.Partnered[1]} {
		if n.Join.Alone[side].Matched {
			rows += partnered
		} else if n.Join.Alone[side].Unmatched {
			rows += max(n.Inputs[side].Rows-partnered, 0)
		}
	}
	j.plan.Notes["expected_rows"] = rows
	keys := "the join's condition"
	switch {
	case least <= j.Setting.mostRows():
		return nil
	case s.MaxRows > 0:
		return fmt.Errorf("the join is expected to give about %s rows, and --max-rows is %d", cardinality.Spell(rows), s.MaxRows)
	case n.Join.Counted:
		keys = "--on"
	}
	return fmt.Errorf("the join is expected to give about %s rows from %s, since keys repeat in both tables: check %s, or allow it with --max-rows",
		cardinality.Spell(rows), cardinality.Spell(float64(inputRows)), keys)
}

// expect estimates an onlyJoin from samples that are large enough to tell whether it passes the limit.
func (j *job) expect(ctx context.Context, n *flow.Node) (cardinality.Estimate, error) {
	var samples [2]pilotSample
	var sorted [2]bool
	for scale, limit := 1, j.Setting.mostRows(); ; scale *= scaleStep {
		draws, ctx := errgroup.WithContext(ctx)
		for side, in := range n.Inputs {
			draws.Go(func() (err error) {
				t, keys := j.Tables[in.Scan.Table], n.Join.Keys
				if sorted[side] = slices.ContainsFunc(keys[side], t.clustered); scale == 1 {
					samples[side], err = t.pilot(ctx, &in.Scan.Scan, keys[side], fieldsOf(n.Inputs[1-side].Schema).Select(keys[1-side]...).Marshal())
				} else {
					samples[side], err = drawPilot(ctx, samples[side].source, &t.Catalog, scale)
				}
				return err
			})
		}
		if err := draws.Wait(); err != nil {
			return cardinality.Estimate{}, err
		}
		e := meet(&samples[skew.Build], &samples[skew.Probe], sorted[0] && sorted[1])
		if !n.Join.Pairs || e.Pairs <= limit || e.LeastPairs > limit || scale >= mostScale {
			return e, nil
		}
	}
}
