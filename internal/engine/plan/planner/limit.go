package planner

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/skew"
)

// Unless a job has a limit of its own, it may give usualFanOut times the rows of its inputs, or usualRows.
const usualFanOut, usualRows = 100, 1e9

// A doubtful sample is drawn again, scaleStep times as large, up to mostScale times the pilot sample.
const scaleStep, mostScale = 8, 64

// limitOutput estimates the output from the pilot samples, if there are any. The first rows of sorted files can mislead
// that estimate by any factor, so it refuses a job only if the rows that it has read have too many pairs already. Pairs grow with
// the square of a sample, so a small one convicts a wrong key. Any other job is stopped if its output does pass the limit.
func (p *planner) limitOutput(ctx context.Context, inputRows int64) (e cardinality.Estimate, _ error) {
	p.MaxRows = max(usualFanOut*inputRows, usualRows)
	j, limit := &p.Job, float64(cmp.Or(p.saved.MaxRows, p.MaxRows))
	samples := [2]pilotSample{p.Tables[0].Pilot, p.Tables[1].Pilot}
	build, probe := &samples[skew.Build], &samples[skew.Probe]
	if build.keys == nil || probe.keys == nil {
		return e, nil
	}
	for scale := scaleStep; ; scale *= scaleStep {
		e = cardinality.Join(probe.sample, build.sample, build.keys.Find(nil, &probe.keys.Keys), p.Tables[0].Clustered && p.Tables[1].Clustered)
		if !j.How.Pairs() || e.Pairs <= limit || e.LeastPairs > limit || scale > mostScale {
			break
		}
		draws, ctx := errgroup.WithContext(ctx)
		for side := range samples {
			draws.Go(func() (err error) {
				samples[side], err = drawPilot(ctx, samples[side].source, &p.Tables[side].Catalog, p.ranks(), scale)
				return err
			})
		}
		if err := draws.Wait(); err != nil {
			return e, err
		}
	}
	var rows, least float64
	if j.How.Pairs() {
		rows, least = e.Pairs, e.LeastPairs
	}
	if build.repeats() {
		p.Estimates.Output = max(p.Estimates.Output, min(rows, limit))
	}
	for side, partnered := range map[skew.Side]float64{skew.Probe: e.Partnered[0], skew.Build: e.Partnered[1]} {
		if j.Unpaired(side).Matched {
			rows += partnered
		} else if j.Unpaired(side).Unmatched {
			rows += max(j.Passed(side)-partnered, 0)
		}
	}
	p.notes["expected_rows"] = rows
	switch {
	case least <= limit:
		return e, nil
	case p.saved.MaxRows > 0:
		return e, fmt.Errorf("the join is expected to give about %s rows, and --max-rows is %d", cardinality.Spell(rows), p.saved.MaxRows)
	}
	return e, fmt.Errorf("the join is expected to give about %s rows from %s, since keys repeat in both tables: check --on, or allow it with --max-rows",
		cardinality.Spell(rows), cardinality.Spell(float64(inputRows)))
}
