package lab

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"lockstep"
	"lockstep/internal/lab/launcher"
	"lockstep/internal/platform/submit"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// Launcher is the [lockstep.Platform] of any scheduler. It starts each worker with a command of yours, needs no root,
// and ends those commands with the job. docs/machines.md says what a command must do.
// The command uses it only with --launcher, since only you know the scheduler. Choose it for a job that outgrows one
// machine. journal/launcher.md has the design, and what a start costs under Slurm.
type Launcher struct {
	// Command is a line for sh, such as "srun -n1 -c4 --mem=8G". The job's executable and its
	// arguments are added to it, so the workers' machines must have that at the same path.
	Command string
	// Concurrency, if not zero, is the most workers that a job may have. Otherwise one that names no number gets at most 16.
	// Off by default: see lockstep.Lambda.Concurrency.
	Concurrency int
	// Advertise and FirstPort are as in [lockstep.Services]. The first is this machine's name by default.
	Advertise string
	FirstPort int
}

// modestWorkers is what a job takes of a shared cluster unless it is told more.
const modestWorkers = 16

func (l Launcher) Check(j lockstep.Job) error {
	if strings.TrimSpace(l.Command) == "" {
		return errors.New("the launcher has no command")
	}
	return submit.CheckMemory(j.Memory, submit.LeastMemory)
}

func (l Launcher) Limits(j lockstep.Job) lockstep.Limits {
	resolved := j.StatedLimits()
	resolved.SlowStore, _ = describeStore(j.Out, false)
	return resolved
}

func (l Launcher) Quota(context.Context) (int, bool) { return l.Concurrency, l.Concurrency > 0 }

func (l Launcher) MostWorkers(_ context.Context, j lockstep.Job) (int, error) {
	return cmp.Or(j.Workers, l.Concurrency, modestWorkers), nil
}

func (l Launcher) Run(ctx context.Context, j lockstep.Job, s submit.Submission) (*report.Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	self, selfErr := os.Executable()
	name, nameErr := os.Hostname()
	secret, err := submit.Secret("", false)
	if err := cmp.Or(selfErr, nameErr, err); err != nil {
		return nil, err
	}
	host := &launcher.Host{Command: l.Command, Executable: cmp.Or(s.Executable, self), Lifetime: j.Lifetime, Stderr: s.Progress, Fail: fail}
	show := s.Watch
	s.Watch = func(e event.Event) { host.Watch(e); show(e) }
	defer host.Close()
	return s.Supervise(ctx, func(stdout io.Writer) (submit.ClosingSite, error) {
		host.Stdout = stdout
		workers, err := host.Listen(secret)
		return &submit.Local{Workers: workers, Secret: secret, Host: cmp.Or(l.Advertise, name), Port: l.FirstPort, Events: stdout, Stderr: s.Progress}, err
	}, false)
}
