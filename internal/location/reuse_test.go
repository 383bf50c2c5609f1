package location_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
)

var (
	seeds = flag.Uint64("seeds", 300, "random stories for each way to reuse a location")
	// Tries more orders. Off for its time; `make reuse` turns it on.
	everyPair = flag.Bool("every-pair", false, "wake the old job at every step of the new one, and use a real directory too")
)

// mostSteps is more requests than any simulated process makes.
const mostSteps = 120

// A reuse is a way in which a location passes from an old job to a new one.
type reuse struct {
	// oldOverwrites says that the old job was itself replacing an earlier one.
	oldOverwrites, emptied, newOverwrites bool
}

var reuses = map[string]reuse{
	"emptied":                     {emptied: true},
	"emptied during an overwrite": {oldOverwrites: true, emptied: true},
	"emptied and overwritten":     {emptied: true, newOverwrites: true},
	"overwritten":                 {newOverwrites: true},
	"overwritten twice":           {oldOverwrites: true, newOverwrites: true},
}

// pauses says after how many steps each process stops, until the new job has
// taken its own number of steps.
type pauses struct {
	coordinator, successor, worker, new int
	// slow is a kind of the old coordinator's requests that others overtake.
	slow string
}

var slowRequests = []string{
	"", "", "", "stage _SUCCESS", "finish _SUCCESS", "publish part-00001", "get _lockstep/claims", "list _lockstep/claims",
	"remove-version", "remove part", "remove _lockstep", "put _lockstep/JOB/report",
}

// play reports whether the old coordinator and the new one were done before
// their pauses, so that later pauses would add nothing.
func (r reuse) play(w *world, at pauses) (oldDone, newDone bool) {
	if r.oldOverwrites {
		earlier := w.finish("earlier", false)
		w.also = func() {
			if w.commits == 1 && !w.succeeded(earlier) {
				w.violate("the earlier output went before another was ready")
			}
		}
	}
	before := w.claimant()
	old := w.submit("old", r.oldOverwrites, at.coordinator)
	old.slow = at.slow
	w.run()
	if job := old.job; job != 0 {
		w.start("successor", at.successor, func(p *process, ctx context.Context) error { return p.takeOver(ctx, job) })
		w.start("replaced worker", at.worker, func(p *process, ctx context.Context) error {
			_, err := p.work(ctx, job, 0, wire.Attempt{Round: 1})
			return err
		})
		w.run()
	}
	// A submitter that has yet to write its claim is as good as a later one.
	oldHadClaimed := w.claimant() != before
	if r.emptied {
		w.note("the location is emptied")
		w.empty()
		w.also = nil
	}

	next := w.submit("new", r.newOverwrites, at.new)
	w.run()
	oldDone, newDone = old.done, next.done
	begun := next.job != 0
	if next.done && !begun && oldHadClaimed {
		w.violate("the new job was refused while the old one slept: %v", next.err)
	}
	if begun && oldHadClaimed {
		w.also = onlySuccessOf(w, next, r.emptied)
	}
	w.note("everybody wakes")
	w.wakeAll()
	w.run()
	if oldHadClaimed && (begun || next.err == nil) && (next.err != nil || !w.succeeded(next)) {
		w.violate("the new job has ended with %v, and _SUCCESS is its own: %t", next.err, w.succeeded(next))
	}
	return oldDone, newDone
}

// onlySuccessOf returns a check that no other job's _SUCCESS appears from now
// on, and that p's stays once it is there.
func onlySuccessOf(w *world, p *process, emptied bool) func() {
	var last wire.Job
	if !emptied {
		last, _ = w.success()
	}
	return func() {
		job, _ := w.success()
		if job != last && (last == p.job || job != p.job && job != 0) {
			w.violate("_SUCCESS was job %s's, and is job %s's; the location is %s's", last, job, p.job)
		}
		last = job
	}
}

func TestAnOldJobPausedAtAnyStepCannotSpoilANewOne(t *testing.T) {
	t.Parallel()
	backends, stride := map[string]backend{"a model of S3": modelOfS3, "a model of MinIO": modelOfMinIO}, 7
	if *everyPair {
		backends["a directory"], stride = realDirectory, 1
	}
	for kind, b := range backends {
		for name, r := range reuses {
			t.Run(name+" on "+kind, func(t *testing.T) {
				t.Parallel()
				runs := uint64(0)
				for oldSteps, oldDone := 0, false; !oldDone; oldSteps++ {
					for newSteps, newDone := oldSteps%stride, false; !newDone; newSteps += stride {
						runs++
						simulate(t, b, runs, func(w *world) { oldDone, newDone = r.play(w, pauses{coordinator: oldSteps, new: newSteps}) })
					}
				}
				t.Log(runs, "runs")
			})
		}
	}
}

func TestNorCanItsSuccessorsAndWorkers(t *testing.T) { onEachModel(t, pauseAtRandom) }

func pauseAtRandom(t *testing.T, b backend) {
	for name, r := range reuses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				random := rand.New(rand.NewPCG(seed, 1))
				at := pauses{
					coordinator: random.IntN(mostSteps), successor: random.IntN(mostSteps / 2), worker: random.IntN(4),
					new: random.IntN(mostSteps), slow: slowRequests[random.IntN(len(slowRequests))],
				}
				simulate(t, b, seed, func(w *world) { r.play(w, at) })
			}
		})
	}
}

func TestSuccessDoesNotStayInALocationThatWasEmptied(t *testing.T) {
	t.Parallel()
	for steps := range mostSteps {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.submit("old", false, steps)
			w.run()
			w.empty()
		})
	}
}

func TestOfTwoSubmittersAtOnceOneSucceeds(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		simulate(t, modelOfS3, seed, func(w *world) {
			a, b := w.submit("a", false, int(seed%20)), w.submit("b", false, w.random.IntN(mostSteps))
			w.run()
			w.wakeAll()
			if w.run(); w.succeeded(a) != (a.err == nil) || w.succeeded(b) != (b.err == nil) || (a.err == nil) == (b.err == nil) {
				w.violate("one has ended with %v, and the other with %v", a.err, b.err)
			}
		})
	}
}

func TestAJobStoppedAtAnyStepIsResumedByTheSameCommand(t *testing.T) {
	onEachModel(t, resumeAtEachStep)
}

func resumeAtEachStep(t *testing.T, b backend) {
	for _, overwrite := range []bool{false, true} {
		for steps := range mostSteps {
			simulate(t, b, uint64(steps), func(w *world) {
				if overwrite {
					w.finish("earlier", false)
				}
				before := w.claimant()
				first := w.submit("job", overwrite, steps)
				if w.run(); steps == mostSteps-1 && !first.done {
					w.violate("a job makes more than mostSteps requests")
				}
				again := w.start("again", forever, func(p *process, ctx context.Context) error { return p.submit(ctx, submission("job", overwrite)) })
				w.run()
				if job, _ := w.success(); again.err != nil || job == before || job != w.claimant() {
					w.violate("the same command ends with %v", again.err)
				}
			})
		}
	}
}

// A hedge's loser is a copy of the claim that arrives at any time, here after its job has ended.
func TestAClaimThatLandsInAnEmptiedLocationDoesNotStopTheNextJob(t *testing.T) {
	t.Parallel()
	for number := 1; number <= 3; number++ {
		for steps := range mostSteps {
			simulate(t, modelOfS3, uint64(steps), func(w *world) {
				for i := range number {
					w.finish(fmt.Sprint("night ", i), i > 0)
				}
				key := fmt.Sprintf("_lockstep/claims/%08d.json", number)
				claim, _ := w.store.Get(w.Context(), key)
				w.empty()
				next := w.submit("next", false, steps)
				w.run()
				w.note("the claim lands: ", w.store.Create(w.Context(), key, claim))
				w.wakeAll()
				if w.run(); next.err != nil || !w.succeeded(next) || w.claimant() != next.job {
					w.violate("the next job has ended with %v", next.err)
				}
				if found, err := location.Submit(w.Context(), w.store, submission("next", false)); err != nil || !found.Published {
					w.violate("the same command does not find it finished: %v", err)
				}
				w.finish("the night after", true)
			})
		}
	}
}

// Each job in between may have read a copy of the old job's inventory, which the next emptying then deletes.
func TestALocationThatIsEmptiedTwiceIsRightAndThreeTimesRightOrRefused(t *testing.T) {
	t.Parallel()
	refusals := 0
	for _, thrice := range []bool{false, true} {
		for steps := range mostSteps / 2 {
			simulate(t, modelOfMinIO, uint64(steps), func(w *world) {
				w.submit("old", false, forever).slow = "publish part"
				w.run()
				w.empty()
				if thrice {
					w.submit("second", false, forever).slow = "get _lockstep/publishing"
					w.run()
					w.empty()
				}
				w.submit("between", false, steps)
				w.run()
				if w.claimant() != 0 {
					return
				}
				w.empty()
				last := w.submit("last", false, forever)
				if w.run(); thrice && strings.Contains(fmt.Sprint(last.err), "the list of them was deleted") {
					refusals++
				} else if !w.succeeded(last) {
					w.violate("the last job has ended with %v", last.err)
				}
			})
		}
	}
	if refusals == 0 {
		t.Error("the list was never lost")
	}
}

func TestSuccessIsStagedAgainIfAnotherHasComeAndGone(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		p := w.submit("job", false, forever)
		p.slow = "publish _SUCCESS"
		w.run()
		for _, u := range w.store.(*bucket).uploads {
			u.conflicts = true
		}
		w.wakeAll()
		if w.run(); p.err != nil || !w.succeeded(p) {
			w.violate("the job has ended with %v", p.err)
		}
	})
}

func TestAStoreThatListsByPrefixNeedsNoInventory(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("job", false)
		if strings.Contains(strings.Join(w.trace, "\n"), "stage _lockstep") {
			w.violate("publishing has waited for an inventory")
		}
	})
}
