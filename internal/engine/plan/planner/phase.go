package planner

import "lockstep/internal/engine/skew"

// A phase is what a round does.
type phase int

// The phases come in this order, but a job begins to probe either in a joining round or after building rounds.
const (
	sampling  phase = iota // sample both tables' keys and give the heavy ones grids
	joining                // build and probe
	building               // fill the set with the build table, and save it
	probing                // write the matches of some probe rows, and catch up with what was left
	finishing              // only if nothing matched: write one file with no rows
)

func (p phase) String() string { return [...]string{"sample", "join", "build", "probe", "finish"}[p] }

// reads reports whether a phase consumes a table's rows, which sampling does not.
func (p phase) reads(side skew.Side) bool {
	return p == joining || p == building && side == skew.Build || p == probing && side == skew.Probe
}

// nextPhase returns what the next round does. It builds and probes in one round if that is
// short enough. A lookup also leaves out the sampling round, unless the pilot sample has a
// build key twice: only keys that are heavy in the build table slow a lookup down.
func (p *planner) nextPhase() phase {
	build := &p.Progress.Tables[skew.Build]
	single := build.Rounds == 0 && p.rounds(p.rest(joining)) == 1
	switch {
	case p.NeedsSampling && (!single || p.samplesFor(p.Plan)):
		return sampling
	case single:
		return joining
	case build.Unread():
		return building
	}
	return probing
}

func (p *planner) samplesFor(kind PlanKind) bool {
	return kind != PlanLookup || p.Tables[skew.Build].Pilot.repeats() || p.FailedBuilds > 0
}

// canSample is false if no sample could change anything.
func (p *planner) canSample() bool { return p.saved.Ranks > 1 && p.canMatch() }

// canMatch is false if a table is empty. The build table then is, being the smaller.
func (p *planner) canMatch() bool { return p.Job.Rows[skew.Build] > 0 }

// mustRead is false if the footers show that the output is empty, and how many rows have no partner.
func (p *planner) mustRead() bool {
	j := &p.Job
	return p.canMatch() || j.Rows[skew.Probe] > 0 && (j.Unpaired(skew.Probe).Unmatched || j.Where(j.Which(skew.Probe)) != "")
}

// catchesUp reports whether the round last planned has only work that was left.
func (p *planner) catchesUp() bool {
	probe := &p.Progress.Tables[skew.Probe]
	return p.Phase == probing && (probe.Leftover || probe.Open != nil)
}
