package planner

import (
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// planFilter gives a lookup a filter of the set's keys, if the keys that this spares a rank have several times its bytes.
// Each rank gets all of it, so it never pays among many ranks with a large set. See journal/absent-keys.md.
func (p *step) planFilter(w work, z *plan.Sizes) {
	// Testing a row costs about a third of looking it up. An all-to-all costs about as much as requestBytes for each rank.
	const leastAbsent, timesItsBytes, requestBytes, blockBytes = 0.5, 2, 8 * plan.KiB, 8
	// A larger filter would be a large part of the lookups' room, or of a message.
	const partOfRoom, largest = 8, 128 * plan.MiB
	if w.plan != PlanLookup || !w.phase.reads(skew.Probe) || p.Absent < leastAbsent {
		return
	}
	buckets, pilot := p.partitions()*place.Cut, &p.Sides[skew.Probe].Pilot
	blocks := int(p.Held/float64(buckets*index.KeysToABlock)) + 1
	bytes := int64(blocks * buckets * blockBytes)
	spared := p.Absent * float64(w.waves) * pilot.distinct(w.waveRows()) * pilot.KeyBytes
	if bytes <= min(z.Lookup/partOfRoom, largest) && spared >= timesItsBytes*float64(bytes+int64(p.ranks())*requestBytes) {
		z.FilterBlocks, z.Lookup, z.Distinct = blocks, z.Lookup-bytes, int((1-p.Absent*0.9)*float64(z.Distinct))
	}
}
