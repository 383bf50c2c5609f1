package planner

import (
	"slices"

	"lockstep/internal/data/table"
	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/skew"
)

// An index takes about two bytes, so a dictionary of strings begins to pay once this part of the values are repeats.
const fewRepeats = 0.1

// chooseEncodings says which strings of the output are written plain: those that repeat neither in their table, nor because
// the join repeats their rows. No worker can decide that, since all files must agree. A wrong guess costs only bytes or time.
func (p *planner) chooseEncodings(inputs [2]*table.Table, e cardinality.Estimate) {
	j, probe := &p.Job, p.Tables[skew.Probe].Pilot
	var repeats [2]bool
	if j.How.Pairs() {
		repeats[skew.Probe] = (1-fewRepeats)*e.Pairs > e.Partnered[0]
		repeats[skew.Build] = (1-fewRepeats)*e.Pairs > e.Partnered[1]
		// A lookup repeats a partner only if its key comes twice within a row group, which is about as long as the sample.
		// All of the sample's repeats may be among the rows that have a partner.
		if passed := probe.Rows - probe.Rejected; p.Plan == PlanLookup {
			repeats[skew.Build] = passed-probe.Distinct > fewRepeats*passed*e.Partnered[0]/max(j.Passed(skew.Probe), 1)
		}
	}
	repeats = leftRight(j, repeats)
	for field, origin := range j.Layout.Origins {
		isUnique := func(which int) bool {
			return origin[which] == noField || !repeats[which] && slices.Contains(inputs[which].Unique, origin[which])
		}
		if isUnique(left) && isUnique(right) {
			j.Unique = append(j.Unique, field)
		}
	}
}
