package planner

import (
	"slices"

	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// Spilling loses a table's order. So a lookup that keeps one first tries what is in this file, in case its tables fit after all.

func (p *step) hasOrderToLose() bool { return p.isPlain() && p.writesOutput() && p.isOrdered(p.Plan) }

// spreadHeavyKeys reports whether the next build can divide the rows more evenly than one that has overflowed. The first try usually does.
func (p *step) spreadHeavyKeys(o plan.Overflow) bool {
	const mostSpreads = 3
	if !p.hasOrderToLose() || p.Spreads == mostSpreads {
		return false
	}
	p.Spreads++
	return p.Spread.Widen(o.Lines, p.Estimates.Grids)
}

// enlargeWaves reports whether a wave gains by having, alone, the room that all had before the set outgrew its estimate.
func (p *step) enlargeWaves() bool {
	if !p.hasOrderToLose() || p.LargeWaves || p.firstLookupRoom() <= p.rooms().lookup {
		return false
	}
	p.LargeWaves, p.WaveRows = true, 0
	return true
}

// holdOtherTable reports whether the job goes on with its Mirror, since a sample may have taken the larger table for the smaller.
func (j *job) holdOtherTable(why *flow.Shortage) bool {
	var root *flow.Node
	mirror := j.Mirror
	if j.Mirror = nil; why.Footprint == 0 || j.Totals.Steps > 0 || j.Setting.isHeldBack() || !j.Step.hasOrderToLose() || exactjson.Unmarshal(mirror, &root) != nil || root == nil {
		return false
	}
	other, err := flow.New(root, len(j.Tables), j.Setting.room())
	if err != nil || other.Step.Spills {
		return false
	}
	j.flow = other
	slices.Reverse(j.Totals.Sides[:])
	return true
}
