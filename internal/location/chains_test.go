package location_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"testing"

	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// inDirectory gives a model a path, so that a job removes the earlier files straight after their _SUCCESS.
type inDirectory struct{ store.Store }

func (inDirectory) URL(key string) string { return path.Join("/out", key) }

func modelOfDirectory(t *testing.T) (store.Store, func()) {
	s, empty := modelOfS3(t)
	return inDirectory{s}, empty
}

// copyArrives writes claim n of a chain of jobs that had the location before it was last emptied.
// It is void, until the copy of the claim before it arrives too.
func (w *world) copyArrives(n int) {
	w.note("a copy of claim ", n, " arrives")
	claim := fmt.Appendf(nil, `{"number": %d, "job": "%016x", "follows": "%016x"}`, n, 100+n, 99+n)
	_ = w.store.Create(w.Context(), fmt.Sprintf("_lockstep/claims/%08d.json", n), claim)
}

// chain draws a story in which jobs are refused, go on all the same, and take the location back from each other.
type chain struct {
	*world
	jobs     []wire.Job
	commands map[wire.Job]string
}

func drawFrom[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

// goOn lets p run up to one of the requests at which a delay matters most, or for some steps.
func (c *chain) goOn(p *process) {
	p.steps, p.slow = forever, drawFrom(c.world, "", "", "remove part", "remove part", "remove part", "remove-version", "remove-version", "remove _lockstep", "stage _SUCCESS", "create _lockstep/JOB/log")
	if c.random.IntN(8) == 0 {
		p.steps = c.random.IntN(mostSteps / 2)
	}
	c.note(p.name, " goes on until ", p.slow)
	c.run()
}

// begin runs a new command up to a request.
func (c *chain) begin(slow string) {
	name := fmt.Sprint("job ", len(c.jobs))
	c.command(name, true, slow)
	if job := c.claimant(); job != 0 && c.commands[job] == "" {
		c.jobs, c.commands[job] = append(c.jobs, job), name
	}
}

func (c *chain) command(name string, overwrite bool, slow string) *process {
	p := c.start(fmt.Sprint("process ", len(c.processes)), forever, func(p *process, ctx context.Context) error {
		p.await("start", name)
		return p.submit(ctx, submission(name, overwrite))
	})
	p.slow, p.reclaims = slow, c.random.IntN(4) == 0
	c.run()
	return p
}

// refuse refuses the job that has the location, and leaves its processes alive.
func (c *chain) refuse() {
	if owner, err := location.ReadOwner(c.Context(), c.store); err == nil && c.commands[owner.Job] != "" {
		log, _ := owner.ReadLog(c.Context())
		c.note(c.commands[owner.Job], " is refused: ", owner.WriteReport(c.Context(), &report.Report{Status: report.Refused, Epoch: log.Epoch}))
	}
}

// comeBack starts the command or a standby of some job, mostly the first.
func (c *chain) comeBack(slow string) *process {
	job := drawFrom(c.world, c.jobs[0], c.jobs[0], drawFrom(c.world, c.jobs...))
	if c.random.IntN(2) == 0 {
		c.note("a standby of ", c.commands[job], " starts")
		return c.reclaim(job, slow)
	}
	return c.command(c.commands[job], false, slow)
}

func (c *chain) someoneGoesOn() {
	if paused := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.done }); len(paused) > 0 {
		c.goOn(drawFrom(c.world, paused...))
	}
}

// contest has one or two jobs refused, and an earlier one take the location back while they may be going on.
func (c *chain) contest() {
	for range drawFrom(c.world, 1, 1, 2) {
		c.begin("stage part")
		c.refuse()
	}
	refused, gap := c.processes[len(c.processes)-1], 0
	if c.random.IntN(4) == 0 {
		gap = len(c.keys("_lockstep/claims/")) + 1
		c.copyArrives(gap + c.random.IntN(2))
	}
	back := c.comeBack("create _lockstep/claims")
	c.goOn(refused)
	if gap > 1 && c.random.IntN(2) == 0 {
		c.copyArrives(gap)
	}
	c.goOn(back)
	for range c.random.IntN(4) {
		drawFrom(c.world, c.refuse, c.someoneGoesOn, func() { c.comeBack("") }, func() { c.comeBack("") }, func() { c.goOn(c.comeBack("start")) })()
		if c.random.IntN(2) == 0 {
			c.goOn(refused)
		}
	}
}

func TestNoChainOfRefusedJobsThatGoOnTakesAFileFromUnderSuccess(t *testing.T) {
	t.Parallel()
	for kind, b := range map[string]backend{"S3": modelOfS3, "MinIO": modelOfMinIO, "directory": modelOfDirectory} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds / 5 {
				simulate(t, b, seed, func(w *world) {
					c := &chain{world: w, commands: map[wire.Job]string{}}
					c.begin(drawFrom(w, "", "", "stage _SUCCESS", "stage _SUCCESS", "publish part-00001", "stage part", "create _lockstep/JOB/log"))
					for range 1 + w.random.IntN(3) {
						if c.contest(); w.random.IntN(8) == 0 {
							w.note("the location is emptied")
							w.empty()
						}
					}
				})
			}
		})
	}
}

// refuseAnother has one more job refused. If the location was a job's that had regained it, that job's command must still find it.
func (c *chain) refuseAnother() {
	owner, err := location.ReadOwner(c.Context(), c.store)
	if err != nil {
		return
	}
	verdict, _ := c.store.Get(c.Context(), fmt.Sprintf("_lockstep/verdict-%s-%d", owner.Job, owner.Number))
	submit := func() (*location.Found, error) {
		return location.Submit(c.Context(), c.store, submission(c.commands[owner.Job], false))
	}
	if found, err := submit(); string(verdict) != "regained\n" || err != nil || found.Job != owner.Job {
		return
	}
	c.begin("stage part")
	c.refuse()
	// A late copy of a claim may have come to count, and its job has no command.
	if len(c.keys("_lockstep/claims/")) > int(owner.Number)+1 {
		return
	}
	if found, err := submit(); err != nil || found.Job != owner.Job {
		c.violate("a refused job has cost %s its location: %v", c.commands[owner.Job], err)
	}
}

func TestNoChainOfRefusedJobsUndoesThatAJobHasRegainedItsLocation(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		simulate(t, []backend{modelOfS3, modelOfMinIO, modelOfDirectory}[seed%3], seed, func(w *world) {
			c := &chain{world: w, commands: map[wire.Job]string{}}
			c.begin(drawFrom(w, "stage _SUCCESS", "publish part-00001", "stage part"))
			// The first job regains the location, and the refused one may save a round after that.
			c.begin("stage part")
			c.refuse()
			refused := c.processes[1]
			c.comeBack(drawFrom(w, "stage _SUCCESS", "publish _SUCCESS", "create _lockstep/verdict"))
			c.goOn(refused)
			for range 1 + w.random.IntN(2) {
				c.refuseAnother()
				c.contest()
			}
		})
	}
}
