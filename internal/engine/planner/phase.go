package planner

import (
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/skew"
)

// A phase is what a round does.
type phase int

// The phases come in this order, but a step begins to probe either in a joining round or after building rounds.
const (
	sampling  phase = iota // sample both tables' keys and give the heavy ones grids
	joining                // build and probe
	building               // fill the set with the build table, and save it
	probing                // write the matches of some probe rows, and catch up with what was left
	finishing              // only if nothing matched: write one file with no rows
	undoing                // at any time: nothing, and then the step begins again or is given up. See passes.go
	recutting              // only as a job's first rounds: see recut.go
)

func (p phase) String() string {
	return [...]string{"sample", "join", "build", "probe", "finish", "undo", "recut"}[p]
}

// reads reports whether a phase consumes a table's rows, which sampling does not.
func (p phase) reads(side skew.Side) bool {
	return p == joining || p == building && side == skew.Build || p == probing && side == skew.Probe
}

// nextPhase returns what the next round does. It builds and probes in one round if that is
// short enough. A lookup also leaves out the sampling round, unless the pilot sample has a
// build key twice: only keys that are heavy in the build table slow a lookup down.
func (p *step) nextPhase() phase {
	build := &p.Progress.Tables[skew.Build]
	single := p.spec.Build != nil && p.hasSink() && build.Rounds == 0 && p.rounds(p.rest(joining)) == 1
	switch {
	case len(p.Uncut) > 0:
		return recutting
	case p.mustBeginAgain(), p.GivesUp != nil:
		return undoing
	case p.NeedsSampling && (!single || p.samplesFor(p.Plan)):
		return sampling
	case single:
		return joining
	case build.Unread(), !p.hasSink():
		return building
	}
	return probing
}

func (p *step) samplesFor(kind PlanKind) bool {
	return kind != PlanLookup || p.Sides[skew.Build].Pilot.repeats() || p.Spreads > 0
}

// canSample is false if no sample could change anything.
func (p *step) canSample() bool {
	return p.saved.Ranks > 1 && p.FewBuckets == 0 && p.canMatch() && p.Sides[skew.Probe].Rows > 0 && p.seesKeys()
}

// seesKeys reports whether a sampling round could read or compute the keys of both sides.
func (p *step) seesKeys() bool {
	sees := func(pipe *flow.Pipe) bool {
		return isBare(pipe) || len(pipe.Operators) == 1 && pipe.Operators[0].Compute != nil && pipe.Scan.Filter == nil
	}
	return p.joins() && sees(p.spec.Build) && sees(p.spec.Probe)
}

// canMatch is false if the build table is empty.
func (p *step) canMatch() bool { return p.Sides[skew.Build].Rows > 0 }

// gathersNothing reports whether the step sorts or groups an empty part of a spool. A set that is divided may have many of those.
func (p *step) gathersNothing() bool {
	if t := p.tables[skew.Build]; !t.Spooled || t.Rows > 0 || len(p.spec.Loaded) == 0 {
		return false
	}
	first := p.spec.Loaded[0]
	return first.Sort != nil || first.Merge != nil && len(first.Merge.Groups) > 0
}

// mustRead is false if the footers show that the step gives nothing, and how many of a join's rows have no partner.
func (p *step) mustRead() bool {
	if !p.joins() {
		return !p.gathersNothing()
	}
	if p.canMatch() && p.Sides[skew.Probe].Rows > 0 {
		return true
	}
	side := skew.Probe
	if p.canMatch() {
		side = skew.Build
	}
	pipe, _, _ := p.keyed(side)
	return p.Sides[side].Rows > 0 && (p.unpaired(side).Unmatched || p.spec.Tally[side].Unmatched && (!p.countsRows(side, pipe) || pipe.Scan.Where != ""))
}

// label names the round last planned.
func (p *step) label() string {
	switch {
	case p.joins(), p.Phase == finishing, p.Phase == undoing, p.Phase == recutting:
		return p.Phase.String()
	}
	return p.spec.Label
}

// catchesUp reports whether the round last planned has only work that earlier ones have had.
func (p *step) catchesUp() bool {
	return p.Phase == probing && (p.Progress.Behind || p.Progress.Tables[skew.Probe].Open != nil)
}
