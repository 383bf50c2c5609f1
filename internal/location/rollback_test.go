package location_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/joblog"
)

// loseAFile destroys a staged file of the output, if there is one.
func (w *world) loseAFile() {
	uploads := w.store.(*bucket).uploads
	for _, handle := range slices.Sorted(maps.Keys(uploads)) {
		if key := uploads[handle].key; joblog.JobOf(key) != 0 {
			w.note("the store loses ", key)
			delete(uploads, handle)
			return
		}
	}
}

// A file that only seems lost is the hard case: the coordinators before the
// rollback can still publish all of theirs, and their _SUCCESS.
func TestCoordinatorsThatWakeAfterARollbackCannotSpoilTheOutput(t *testing.T) {
	onEachModel(t, wakeAfterARollback)
}

func wakeAfterARollback(t *testing.T, b backend) {
	for seed := range 3 * *seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		simulate(t, b, seed, func(w *world) {
			overwrite := seed%3 == 0
			if overwrite {
				w.finish("earlier", false)
			}
			last := w.submit("first", overwrite, 15+random.IntN(mostSteps/2))
			last.slow = slowRequests[random.IntN(len(slowRequests))]
			w.run()
			job := last.job
			if job == 0 {
				return
			}
			if seed%2 == 0 {
				w.loseAFile()
			}
			for i, steps := range []int{random.IntN(mostSteps), forever} {
				last = w.start([]string{"second", "third"}[i], steps, func(p *process, ctx context.Context) error {
					p.misses = int(seed>>i) & 1
					return p.takeOver(ctx, job)
				})
				last.slow = slowRequests[random.IntN(len(slowRequests))]
				w.run()
			}
			w.wakeAll()
			w.run()
			again := w.start("fourth", forever, func(p *process, ctx context.Context) error { return p.takeOver(ctx, job) })
			w.run()
			if published, _ := w.success(); again.err != nil || published != job {
				w.violate("the job has ended with %v and %v, and is not published", last.err, again.err)
			}
		})
	}
}

func TestAnEarlierOutputStaysWhileALostFileIsMadeAgain(t *testing.T) {
	onEachModel(t, loseAFileWhileOverwriting)
}

func loseAFileWhileOverwriting(t *testing.T, b backend) {
	simulate(t, b, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.submit("job", true, 0)
		for w.run(); w.commits < 2; w.run() {
			p.steps = 1
		}
		w.loseAFile()
		w.also = func() {
			if w.commits == 2 && !w.succeeded(earlier) {
				w.violate("the earlier output went before another was ready")
			}
		}
		w.wakeAll()
		if w.run(); !w.succeeded(p) || w.commits != 3 {
			w.violate("the job has ended with %v after %d commits", p.err, w.commits)
		}
	})
}
