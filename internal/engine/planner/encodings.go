package planner

import (
	"slices"

	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/skew"
)

// An index takes about two bytes, so a dictionary of strings begins to pay once fewRepeats of the values are repeats.
// Under Zstandard a repeat can be a match instead. That costs more than an index, but up to manyRepeats, enough values need neither.
const fewRepeats, manyRepeats = 0.1, 0.75

// plainStrings says which strings of the output get no dictionary: see plan.Write. Those do not repeat in their table, and the join
// repeats their rows seldom or never. No worker can decide that, since all files must agree. A wrong guess costs only bytes or time.
func (p *step) plainStrings(e cardinality.Estimate) (unique, repeated []int) {
	unique = p.distinctStrings(e, fewRepeats, true)
	return unique, slices.DeleteFunc(p.distinctStrings(e, manyRepeats, false), func(field int) bool { return slices.Contains(unique, field) })
}

// distinctStrings returns the output's fields of strings of which at most some share are repeats.
func (p *step) distinctStrings(e cardinality.Estimate, share float64, withProse bool) (fields []int) {
	s, pilot := p.spec, p.Sides[skew.Probe].Pilot
	var repeats [2]bool
	if p.pairs() {
		repeats[skew.Probe] = (1-share)*e.Pairs > e.Partnered[0]
		repeats[skew.Build] = (1-share)*e.Pairs > e.Partnered[1]
		// A lookup repeats a partner only if its key comes twice within a row group, which is about as long as the sample.
		// All of the sample's repeats may be among the rows that have a partner.
		if passed := pilot.Rows - pilot.Rejected; p.Plan == PlanLookup {
			repeats[skew.Build] = passed-pilot.Distinct > share*passed*e.Partnered[0]/max(p.passed(skew.Probe), 1)
		}
	}
	isUnique := func(side skew.Side, pipe *flow.Pipe, field int) bool {
		t, scanned := p.tables[side], scannedFields(pipe, []int{field})
		return !repeats[side] && scanned != nil && slices.Contains(t.Unique, scanned[0]) && (withProse || !slices.Contains(t.Prose, scanned[0]))
	}
	isUniqueHeld := func(place int) bool {
		held := s.Sets[flow.Own].Held
		return place < len(held) && isUnique(skew.Build, s.Build, held[place])
	}
	width := 0
	if s.Probe != nil {
		width = len(fieldsOf(s.Probe.Schema).Fields)
	}
	for field := range fieldsOf(s.Schema).Fields {
		var unique []bool // for each stage that gives the field from a table
		if from := inputField(s.Paired, field); s.Probe != nil && from != noField {
			unique = append(unique, from < width && isUnique(skew.Probe, s.Probe, from) || from >= width && p.pairs() && isUniqueHeld(from-width))
		}
		if from := inputField(s.Loaded, field); s.Load != nil && from != noField {
			unique = append(unique, isUniqueHeld(from))
		}
		if unique != nil && !slices.Contains(unique, false) {
			fields = append(fields, field)
		}
	}
	return fields
}
