package planner

import (
	"fmt"
	"math"
	"time"
)

const (
	// lifeUsed is the part of a worker's life that a round is planned to take.
	lifeUsed = 0.7
	// firstSlowdown is assumed until a round has been timed.
	firstSlowdown = 3
	// A round that outlasted its workers is divided by mostChange, and one that was quick
	// grows by no more. One that was saved has shown that it fits, and shrinks at most to leastShrink.
	mostChange, leastShrink = 4, 0.8
	// The job fails if mostTight rounds in a row were too long, and over mostRounds would still follow.
	mostTight, mostRounds = 4, 20
)

// pace keeps rounds within a worker's life. It corrects the cost function by one factor,
// whatever makes that wrong: each round is as much larger than the last as that was too short.
type pace struct {
	// Planned is the seconds of work that the cost function gave the round last planned.
	Planned float64
	// Slowdown is the real seconds for each of those.
	Slowdown float64
	// Tight counts the rounds in a row that took more than their part of a life.
	Tight int
}

// rounds returns how many it takes to do so many seconds of work.
func (p *pace) rounds(life time.Duration, work float64) float64 {
	if life == 0 {
		return 0
	}
	return work * p.Slowdown / (lifeUsed * life.Seconds())
}

// begin notes that the next round is the first of so many. It fails if smaller rounds have
// not become shorter: workers then die too young for the job to finish.
func (p *pace) begin(life time.Duration, work float64, rounds int) error {
	p.Planned = work
	if p.Tight < mostTight || rounds <= mostRounds {
		return nil
	}
	return fmt.Errorf("workers that live for %v spend most of it on starting and on loading the smaller table, so each rank would need "+
		"at least %d more of them: give them a lifetime of %v or more, or use more workers or faster links",
		life, rounds, duration(math.Ceil(3*life.Seconds())))
}

// observe takes the time of the round just saved.
func (p *pace) observe(life, took time.Duration) {
	seconds, aim := took.Seconds(), lifeUsed*life.Seconds()
	p.Tight++
	if life == 0 || seconds <= aim/leastShrink {
		p.Tight = 0
	} else {
		seconds = aim / leastShrink
	}
	p.Slowdown = max(seconds/p.Planned, p.Slowdown/mostChange)
}

// overran records that the round last planned outlasted its workers.
func (p *pace) overran(life time.Duration) {
	p.Slowdown = mostChange * lifeUsed * life.Seconds() / p.Planned
}
