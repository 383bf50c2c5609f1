package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report/event"
)

// These count, among a world's events, the faults of this file that have happened.
const (
	launchLost event.Kind = "launch lost"
	entryLost  event.Kind = "entry lost"
	redoAsked  event.Kind = "redo asked of a dead coordinator"
	forgotten  event.Kind = "replacement forgotten"
	runAgain   event.Kind = "command run again"
)

func TestSeedsWithTakeoversAndResumes(t *testing.T) {
	runSeeds(t, func(seed uint64) setup {
		const mostRanks = 25
		return setup{newRingWithTakeovers, min(ranksOf(seed), mostRanks), int(seed/27%2) * sparesOf(seed)}
	}, launchLost, entryLost, redoAsked, forgotten, runAgain, slowEvicted)
}

// newRingWithTakeovers adds the faults after which a coordinator knows less than the one before.
func newRingWithTakeovers(w *world) program {
	w.lostLaunches = pick(w, 0, 0, 0.2)
	for range 1 + w.rng.IntN(3) {
		w.after(w.upTo(pick(w, faultsEndAt, faultsEndAt/4)), pick(w, w.runAgain, w.loseNewestEntry, w.askDeadCoordinatorForRedo, w.forgetReplacement))
	}
	return newRing(w)
}

// killCoordinators kills them all, and starts the next a little later.
func (w *world) killCoordinators(takeover bool) {
	for _, b := range w.leaders {
		b.dead = true
	}
	w.after(w.upTo(3*time.Second), func() { w.startCoordinator(takeover) })
}

// runAgain resumes the job while its workers are still running.
func (w *world) runAgain() {
	w.seen[runAgain]++
	w.killCoordinators(false)
}

// loseNewestEntry has the store lose the save or the redo that opened the current attempt.
func (w *world) loseNewestEntry() {
	entries := w.log.Entries
	if last := entries[len(entries)-1]; last.Save == nil && last.Redo == nil || len(last.Floors) > 0 || w.log.Committed() || w.appending > 0 {
		return
	}
	w.seen[entryLost]++
	w.log = joblog.History{}
	for _, e := range entries[:len(entries)-1] {
		_ = w.log.Apply(e)
	}
	w.killCoordinators(true)
}

// working returns the workers whose steps are under way.
func (w *world) working() []*worker {
	return slices.DeleteFunc(slices.Clone(w.workers), func(v *worker) bool {
		return v.dead || v.frozen || v.step == nil || v.finished[v.start.Attempt]
	})
}

// askDeadCoordinatorForRedo ends a step as a lost object of the exchange does. That is said once on each connection.
func (w *world) askDeadCoordinatorForRedo() {
	if working := w.working(); len(working) > 0 {
		w.seen[redoAsked]++
		w.killCoordinators(true)
		v := pick(w, working...)
		v.failedIn = v.start.Attempt
		v.sendOutcome(control.Up{Attempt: v.start.Attempt, Failure: &control.Failure{Recovery: control.Redo}})
	}
}

// forgetReplacement freezes a worker until it has been replaced, and then kills all who know of that.
func (w *world) forgetReplacement() {
	working := w.working()
	if len(working) == 0 {
		return
	}
	v := pick(w, working...)
	w.freeze(&v.process)
	w.after(4*time.Second, func() {
		if !v.frozen || w.newest[v.rank] == v.self.Incarnation {
			return
		}
		w.seen[forgotten]++
		w.killCoordinators(true)
		for _, other := range w.workers {
			other.dead = other.dead || other != v
		}
		if v.conn != nil { // It may have frozen between two coordinators.
			v.conn.cut = true
			v.conn = nil // It never reads its dismissal.
		}
	})
}
