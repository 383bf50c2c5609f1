package planner

import (
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// Some buckets have taken an open pass, so its morsels must give the others just the rows that those lack. It therefore keeps
// its sizes, unless the job is resumed with less memory. Then it gets smaller ones if those change no bucket's rows. Otherwise the step begins again.
//
// A round that is planned again cannot discard files. So the step begins again only after a round with no work, whose phase is undoing.

// oversizedPasses yields the open passes that were planned for larger workers, with their sides.
func (p *step) oversizedPasses(yield func(skew.Side, *schedule.Pass) bool) {
	for side, t := range p.Progress.Tables {
		if t.Open != nil && t.Open.Sizes.PlannedFor > p.saved.Memory && !yield(skew.Side(side), t.Open) {
			return
		}
	}
}

// mustBeginAgain reports whether the sizes of an oversized pass decide which rows are combined or dropped, or where they go.
func (p *step) mustBeginAgain() bool {
	for side := range p.oversizedPasses {
		pipe, _, _ := p.keyed(side)
		if side == skew.Build && p.Combines || slices.ContainsFunc(pipe.Operators, func(o plan.Operator) bool { return !o.IgnoresBatches() }) {
			return true
		}
	}
	return false
}

// fitOpenPasses is for a step that need not begin again.
func (p *step) fitOpenPasses(z plan.Sizes) {
	for _, pass := range p.oversizedPasses {
		p.Progress.Resize(pass, z)
	}
}
