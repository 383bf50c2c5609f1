package planner

import (
	"fmt"

	"lockstep/internal/cardinality"
	"lockstep/join/internal/skew"
)

// Unless a job has a limit of its own, it may give usualFanOut times the rows of its inputs, or usualRows.
const usualFanOut, usualRows = 100, 1e9

// limitOutput estimates the output from the pilot samples, if there are any, and refuses a job that would run away.
func (p *planner) limitOutput(inputRows int64) error {
	p.MaxRows = max(usualFanOut*inputRows, usualRows)
	j, build, probe := &p.Job, &p.Tables[skew.Build].Pilot, &p.Tables[skew.Probe].Pilot
	if build.keys == nil || probe.keys == nil {
		return nil
	}
	e := cardinality.Join(probe.sample, build.sample, build.keys.Find(nil, &probe.keys.Keys), p.Tables[0].Clustered && p.Tables[1].Clustered)
	var rows, least float64
	if j.How.Pairs() {
		rows, least = e.Pairs, e.LeastPairs
	}
	if build.repeats() {
		p.Estimates.Output = max(p.Estimates.Output, rows)
	}
	for side, partnered := range map[skew.Side]float64{skew.Probe: e.Partnered[0], skew.Build: e.Partnered[1]} {
		if j.Unpaired(side).Matched {
			rows += partnered
		} else if j.Unpaired(side).Unmatched {
			rows += max(j.Passed(side)-partnered, 0)
		}
	}
	p.notes["expected_rows"] = rows
	// A limit that was given is also enforced as the job runs, so a doubt can wait until then.
	switch given := p.saved.MaxRows; {
	case given > 0 && least > float64(given):
		return fmt.Errorf("the join is expected to give about %s rows, and --max-rows is %d", cardinality.Spell(rows), given)
	case given == 0 && rows > float64(p.MaxRows):
		return fmt.Errorf("the join is expected to give about %s rows from %s, since keys repeat in both tables: check --on, or allow it with --max-rows",
			cardinality.Spell(rows), cardinality.Spell(float64(inputRows)))
	}
	return nil
}
