package location_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const forever = math.MaxInt

// world runs simulated processes on one location, one request at a time, in an
// order drawn from a seed. It checks the location after every request.
type world struct {
	*testing.T
	store  store.Store
	empty  func()
	random *rand.Rand

	mu      sync.Mutex
	waiting []*request

	processes []*process
	trace     []string
	commits   int
	// also is checked after every request, if it is set.
	also func()
	// counted has the commits that are in commits.
	counted sync.Map
}

// A backend returns an empty store, and the way in which people empty it.
type backend func(*testing.T) (s store.Store, empty func())

func modelOfS3(*testing.T) (store.Store, func()) {
	b := newBucket()
	return b, func() { clear(b.objects) }
}

func modelOfMinIO(*testing.T) (store.Store, func()) {
	b := newBucket()
	b.exactKeys = true
	return b, func() { clear(b.objects) }
}

// onEachModel runs a test on the models side by side.
func onEachModel(t *testing.T, test func(*testing.T, backend)) {
	t.Parallel()
	for name, b := range map[string]backend{"S3": modelOfS3, "MinIO": modelOfMinIO} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, b)
		})
	}
}

func realDirectory(t *testing.T) (store.Store, func()) {
	dir := t.TempDir()
	s, err := store.Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	return s, func() { os.RemoveAll(dir) }
}

func simulate(t *testing.T, b backend, seed uint64, script func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0))}
		w.store, w.empty = b(t)
		script(w)
		w.wakeAll()
		w.run()
		w.awaitAll()
		w.checkWhole()
		if t.Failed() {
			t.Logf("seed %d:\n%s", seed, strings.Join(w.trace, "\n"))
		}
	})
	if t.Failed() {
		t.FailNow()
	}
}

// start adds a process that is paused after some steps.
func (w *world) start(name string, steps int, life func(*process, context.Context) error) *process {
	p := &process{Store: w.store, world: w, name: name, steps: steps}
	w.processes = append(w.processes, p)
	go func() {
		err := life(p, w.Context())
		w.mu.Lock() // It may end as it wakes, without another request. See pass.
		defer w.mu.Unlock()
		p.err, p.done = err, true
	}()
	return p
}

func (w *world) submit(name string, overwrite bool, steps int) *process {
	return w.start(name, steps, func(p *process, ctx context.Context) error { return p.submit(ctx, submission(name, overwrite)) })
}

func (w *world) wakeAll() {
	for _, p := range w.processes {
		p.steps, p.slow = forever, ""
	}
}

// run lets requests through until every process is paused or done.
func (w *world) run() {
	for {
		synctest.Wait()
		w.check()
		ready := slices.DeleteFunc(slices.Clone(w.waiting), (*request).held)
		if len(ready) == 0 {
			return
		}
		slices.SortFunc(ready, func(a, b *request) int { return strings.Compare(a.label, b.label) })
		next := ready[w.random.IntN(len(ready))]
		w.waiting = slices.DeleteFunc(w.waiting, func(r *request) bool { return r == next })
		w.trace = append(w.trace, next.label)
		next.from.steps--
		close(next.granted)
	}
}

// pass lets a second go by.
func (w *world) pass() {
	w.mu.Lock() // The race detector cannot otherwise tell that a process which wakes comes after us.
	w.note("a second passes")
	w.mu.Unlock()
	time.Sleep(time.Second)
	w.run()
}

// awaitAll lets time go by for processes that wait. None may be paused.
func (w *world) awaitAll() {
	for range 100 {
		if !slices.ContainsFunc(w.processes, func(p *process) bool { return !p.done }) {
			return
		}
		w.pass()
	}
	w.violate("a process waits without end")
}

func (w *world) violate(format string, args ...any) {
	if !w.Failed() {
		w.Errorf(format, args...)
		w.trace = append(w.trace, "(this is where it went wrong)")
	}
}

// claimant returns the job that the location belongs to, or zero.
func (w *world) claimant() wire.Job {
	owner, err := location.ReadOwner(w.Context(), w.store)
	if err != nil {
		return 0
	}
	return owner.Job
}

// check holds the location to the promise: once a job has claimed it, _SUCCESS
// stands over nothing but a result.
func (w *world) check() {
	if w.claimant() != 0 {
		w.checkWhole()
	}
	if w.also != nil {
		w.also()
	}
}

// success returns the job that _SUCCESS names, and its files' hashes.
func (w *world) success() (job wire.Job, files map[string]string) {
	var manifest struct {
		Job   wire.Job
		Files []struct{ Name, Hash string }
	}
	data, _ := w.store.Get(w.Context(), location.SuccessKey)
	json.Unmarshal(data, &manifest)
	files = map[string]string{}
	for _, f := range manifest.Files {
		files[f.Name] = f.Hash
	}
	return manifest.Job, files
}

func (w *world) succeeded(p *process) bool {
	job, _ := w.success()
	return job != 0 && job == p.job
}

func (w *world) checkWhole() {
	job, want := w.success()
	if job == 0 {
		return
	}
	got := map[string]string{}
	for _, key := range append(w.keys("part-"), w.keys("day=")...) {
		data, _ := w.store.Get(w.Context(), key)
		got[key] = store.Hash(data)
	}
	if !maps.Equal(got, want) || len(want) != ranks {
		w.violate("_SUCCESS lists %v, and stands over %v", want, got)
	}
}

// finish runs a job alone, which must succeed.
func (w *world) finish(name string, overwrite bool) *process {
	p := w.submit(name, overwrite, forever)
	if w.run(); p.err != nil || !w.succeeded(p) {
		w.violate("the job %q has not succeeded: %v", name, p.err)
	}
	return p
}

func (w *world) note(args ...any) { w.trace = append(w.trace, fmt.Sprint(args...)) }
