// Package locksteptest runs a program inside a test, on the
// [lockstep.InProcess] platform, and lets the test kill its workers:
//
//	result, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 4, Kills: []locksteptest.Kill{{Rank: 1, Round: 2}}}).Wait()
package locksteptest

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/report/event"
)

// Options shape a job, as the fields of [lockstep.Job] do. Only Ranks is needed.
type Options struct {
	Ranks int
	Args  []byte
	// Out is the output location; by default a temporary directory. Running a
	// job again with the same one resumes it.
	Out string
	// RunID has one fixed default, so that jobs are the same run unless a test says otherwise.
	RunID string
	// For when to set Overwrite, LinkRate, Topology, Exchange and Recovery, see lockstep.Job.
	Overwrite bool
	Memory    int64
	Lifetime  time.Duration
	LinkRate  int64
	Topology  lockstep.Topology
	Exchange  lockstep.Exchange
	Recovery  lockstep.Recovery
	// Kills are the workers to kill. A job that ends before one of them fails the test.
	// There are none by default. Give some to test that a program survives a death.
	Kills []Kill
}

// Kill kills a rank's worker in a round, once its step has run and before its checkpoint.
// The replacement must then send all the same again, which tests that the step is deterministic.
type Kill struct {
	Rank  lockstep.Rank
	Round int
	// BeforeStep kills it before its step instead, while the other ranks wait for it.
	// It is off because determinism then goes untested. Turn it on to test that wait.
	BeforeStep bool
}

// Job is a running job.
type Job struct {
	// Out is the job's output location.
	Out string

	mu       sync.Mutex
	kills    []Kill // that are still to come
	platform lockstep.InProcess
	stop     context.CancelFunc
	done     chan struct{}
	result   lockstep.Result
	err      error
}

// Run starts a job. It is stopped, if need be, when the test ends, and its last
// events are logged if the test has failed.
func Run(t testing.TB, program lockstep.Program, o Options) *Job {
	t.Helper()
	if o.Out == "" {
		o.Out = t.TempDir()
	}
	ctx, stop := context.WithCancel(context.Background())
	j := &Job{Out: o.Out, stop: stop, done: make(chan struct{}), kills: slices.Clone(o.Kills)}
	if len(o.Kills) > 0 {
		program.Step = j.withKills(program.Step)
	}
	var events eventLog
	go func() {
		defer close(j.done)
		j.result, j.err = lockstep.Run(ctx, lockstep.Job{
			Program: program, Args: o.Args, Out: o.Out, RunID: cmp.Or(o.RunID, "test"), Overwrite: o.Overwrite,
			Platform: &j.platform, Workers: o.Ranks, Memory: o.Memory, Lifetime: o.Lifetime, LinkRate: o.LinkRate,
			Topology: o.Topology, Exchange: o.Exchange, Recovery: o.Recovery, Events: &events,
		})
	}()
	t.Cleanup(func() {
		j.Interrupt()
		<-j.done
		if len(j.kills) > 0 {
			t.Errorf("the job ended before these kills: %+v", j.kills)
		}
		if t.Failed() {
			t.Logf("the job's last events:\n%s", events.tail())
		}
	})
	return j
}

func (j *Job) withKills(step lockstep.Step) lockstep.Step {
	return func(ctx context.Context, r *lockstep.Round) error {
		if err := j.killIfDue(ctx, Kill{Rank: r.Rank(), Round: r.Number(), BeforeStep: true}); err != nil {
			return err
		}
		if err := step(ctx, r); err != nil {
			return err
		}
		return j.killIfDue(ctx, Kill{Rank: r.Rank(), Round: r.Number()})
	}
}

// killIfDue returns the error of the step's context, which a kill ends.
func (j *Job) killIfDue(ctx context.Context, now Kill) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if i := slices.Index(j.kills, now); i >= 0 && ctx.Err() == nil {
		j.kills = slices.Delete(j.kills, i, i+1)
		j.Kill(now.Rank)
	}
	return ctx.Err()
}

// Kill ends the worker that holds a rank. The job replaces it.
func (j *Job) Kill(r lockstep.Rank) { j.platform.Kill(r) }

// Interrupt stops the job as Ctrl-C would.
func (j *Job) Interrupt() { j.stop() }

// Wait returns the job's result, and an error unless it succeeded.
func (j *Job) Wait() (lockstep.Result, error) {
	<-j.done
	return j.result, j.err
}

// eventLog holds a job's events, without those that only report progress.
type eventLog []byte

func (l *eventLog) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte(`"event":"`+event.Progress)) {
		*l = append(*l, line...)
	}
	return len(line), nil
}

func (l eventLog) tail() []byte {
	const size = 16 << 10
	return l[max(len(l)-size, 0):]
}
