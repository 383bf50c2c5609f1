package schedule

import (
	"slices"

	"lockstep/internal/engine/plan"
)

// The planner makes a round smaller by taking fewer rows off the splits. This file does so for all other work.

// Halvings is how often a rank's part of some work has been halved.
type Halvings int

// more halves once, since the cause may well have passed, then twice more, and then four times: a round has only four tries.
func (h *Halvings) more() { *h = min(2**h+1, 31) }

// firstOf returns what is left of a rank's part. That is never nothing, unless the part is.
func firstOf[T any](part []T, h Halvings) []T { return part[:(len(part)-1)>>h+1] }

// Overran notes that the round last planned was too much for a worker.
func (p *Progress) Overran() {
	for _, t := range p.Tables {
		if t.Open != nil {
			t.Open.Halvings.more()
		}
	}
	for _, w := range p.Planned.Work {
		switch {
		case w.Action == plan.Reflagging:
			p.Set.ReflaggingHalvings.more()
		case w.Action == plan.Deciding && w.Stage != plan.NoStage: // One that only counts takes no time.
			p.Set.DecidingHalvings.more()
		}
	}
}

// halved returns what remains of some buckets when each rank's are halved.
func (d *drafter) halved(buckets plan.Ranges, h Halvings) (some plan.Ranges) {
	for _, served := range d.served(&d.Set) {
		for _, bucket := range firstOf(slices.Collect(served.Within(buckets).All), h) {
			some = append(some, plan.Range{From: bucket, To: bucket + 1})
		}
	}
	return plan.Ranges(nil).Union(some)
}

// halvedMorsels is halved for morsels. It returns them in order.
func (d *drafter) halvedMorsels(morsels []Morsel, h Halvings) (some []Morsel) {
	byMaker := make([][]Morsel, d.Ranks)
	for _, m := range morsels {
		byMaker[m.Maker%d.Ranks] = append(byMaker[m.Maker%d.Ranks], m)
	}
	for _, own := range byMaker {
		some = append(some, firstOf(own, h)...)
	}
	return unite(some, nil)
}
