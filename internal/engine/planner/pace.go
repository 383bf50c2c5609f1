package planner

import (
	"cmp"
	"fmt"
	"math"

	"lockstep"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

const (
	// lifeUsed is the part of a worker's life, after loading, that a round is planned to take.
	lifeUsed = 0.75
	// Loading counts for at most mostLoading of a life. Any more makes the round too long.
	mostLoading = 0.8
	// One that the clock can end at no loss gets surplus times as much, so that it uses all of the life.
	surplus = 3
	// firstSlowdown is assumed until a round has been timed.
	firstSlowdown = 3
	// A round that was saved has shown that it fits, and shrinks at most to leastShrink.
	leastShrink = 0.85
	// One that beat the cost function grows at most by mostGrowth, since later rows may cost more.
	mostGrowth = 2
	// The job fails if over mostRounds would follow, and rounds have become smaller without becoming short enough:
	// by mostHalvings with none that met its aim, or by mostNetHalvings with some that did.
	mostHalvings, mostNetHalvings, mostRounds = 0.9, 4, 20
)

// pace keeps rounds within a worker's life. Loading takes as long however small a round is, so it is counted apart. For the
// rest it corrects the cost function by one factor: each round is as much larger than the last as that was too short.
type pace struct {
	// Loading is the seconds that the slowest worker needed to get its partition and to reach its first row.
	Loading float64
	// Planned is the seconds of work that the cost function gave the round last planned.
	Planned float64
	// HasSurplus says that it was planned to be ended by the clock.
	HasSurplus bool
	// ForWaves is what its waves added to those, as a part of what one wave would have taken.
	ForWaves float64
	// Slowdown is the real seconds for each of the Planned.
	Slowdown float64
	// Halvings is how far rounds have shrunk since one last met its aim, and Overruns the tries at this one that outlasted their workers.
	Halvings, Overruns float64
	// NetHalvings is how far rounds have shrunk and not grown again. A round that overran counts
	// once, however many tries it took: one bad estimate does not show that shrinking is of no use.
	NetHalvings float64
}

func (p *step) life() float64 { return cmp.Or(p.saved.Lifetime.Seconds(), math.Inf(1)) }

// loading returns the seconds that a new worker needs before it can start on a round's rows.
func (p *step) loading(phase phase) float64 {
	seconds := p.Pace.Loading
	if phase == probing && p.Progress.Tables[skew.Probe].Rounds == 0 {
		seconds = p.loadingPartition()
	}
	return min(seconds, mostLoading*p.life())
}

// loadingPartition returns the seconds that it should take to load a rank's sets from the store.
func (p *step) loadingPartition() float64 {
	others := (p.budget().Estimated - p.footprint(flow.Own)) / plan.Footprint(0, 1)
	partition := lockstep.Phase{Read: int64(float64(p.Sides[skew.Build].Rows)*p.Fullest*p.shuffledBytes(skew.Build) + others)}
	return (p.saved.Takes(partition) - p.saved.Takes()).Seconds()
}

// aim returns the seconds that a round has for its rows. It is not kept, since a job may be resumed with another lifetime.
func (p *step) aim(phase phase) float64 { return lifeUsed * (p.life() - p.loading(phase)) }

// aimed is aim for the round last planned.
func (p *step) aimed() float64 {
	if p.Pace.HasSurplus {
		return surplus * p.aim(p.Phase)
	}
	return p.aim(p.Phase)
}

// sealsWaves reports whether a round that the clock ends loses no more than its last waves.
func (p *step) sealsWaves(w work) bool {
	return w.endsByTheClock() && p.hasSink() && (p.spec.Spool != nil || len(p.job.PartitionBy) == 0)
}

// mayHaveSurplus reports whether a round of some work seals its waves, and a life has two at least.
func (p *step) mayHaveSurplus(w work) bool {
	return p.sealsWaves(w) && 2*p.lives(w) <= p.groups(w) && p.Progress.Stalled == 0
}

// lives returns how many it takes to do some work.
func (p *step) lives(w work) float64 { return p.Pace.Slowdown * p.workSeconds(w) / p.aim(w.phase) }

// groups returns how many row groups of the probe table some work has.
func (p *step) groups(w work) float64 {
	return w.rows[skew.Probe] / float64(max(p.Sides[skew.Probe].Rows, 1)) * float64(len(p.tables[skew.Probe].Catalog.Groups))
}

// isHopeless reports whether smaller rounds have not become shorter, and too many would follow.
func (p *pace) isHopeless(rounds int) bool {
	return (p.Halvings >= mostHalvings || p.NetHalvings >= mostNetHalvings) && rounds > mostRounds
}

// excuse is for a round that faults have held up. Only a run of rounds without one shows that a job is hopeless.
func (p *pace) excuse() { p.Halvings, p.NetHalvings = 0, 0 }

// begin notes that the next round is the first of so many. It fails if workers die too young for the job to finish.
func (p *pace) begin(life, work float64, rounds int) error {
	p.Planned = work
	if !p.isHopeless(rounds) {
		return nil
	}
	return fmt.Errorf("workers that live for %v spend most of it on starting and on loading the smaller table, so each rank would need "+
		"at least %d more of them: give them a lifetime of %v or more, or use more workers or faster links",
		duration(life), rounds, duration(math.Ceil(3*life)))
}

// observe takes the seconds of the round just saved, and those of them that went on loading.
func (p *pace) observe(life, aim, took, loading float64) {
	seconds := min(max(took-min(loading, mostLoading*life), 0), aim/leastShrink)
	halvings := math.Log2(seconds / aim)
	if p.Halvings += halvings; seconds <= aim {
		p.Halvings = 0
	}
	p.NetHalvings = max(p.NetHalvings+min(p.Overruns, 1)+halvings, 0)
	// It may have hidden its work in its loading. It can still grow a little, or as far as would fit if all of its time was work.
	growth := min(max(lifeUsed*life/took, 1/leastShrink), mostGrowth)
	if p.HasSurplus {
		growth = mostGrowth
	}
	p.Slowdown, p.Overruns = max(seconds/p.Planned, min(p.Slowdown/growth, 1)), 0
	p.Loading = max(loading, p.Loading/2) // Its workers may not have been new.
}

// observePart is observe for a round that the clock may have ended with only a part of its rows done.
// If that was for want of life, much of the time went on rows that were read and never sealed, so the part says too little.
func (p *pace) observePart(life, aim, took, loading, part float64) {
	const leastPart = 0.7
	if p.observe(life, aim, took+max(took-loading, 0)*(1/part-1), loading); took > lifeUsed*life && !p.HasSurplus {
		p.Slowdown /= max(part, leastPart)
	}
}

// overran records that the round last planned outlasted its workers. The first time the cause may well
// have passed, so the next try has half of its rows. The one after has a quarter of those, and so on.
func (p *pace) overran(aim float64) {
	p.Overruns++
	p.Slowdown = math.Exp2(p.Overruns) * aim / p.Planned
}
