package lockstep

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/limits"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/socket"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/worker"
	"lockstep/store"
)

// Platform is where workers run: [Lambda], an [*InProcess], or one of package
// [lockstep/lab]. Its methods are for [Run] and [DryRun] to call.
type Platform interface {
	// Check refuses a job that cannot run here, without starting anything.
	Check(Job) error
	// Limits resolves what the job's workers have.
	Limits(Job) Limits
	// Quota returns the most workers that may run at once, if there is a limit and it is known.
	Quota(context.Context) (workers int, known bool)
	// MostWorkers returns how many a job may choose.
	MostWorkers(context.Context, Job) (int, error)
	// Run returns an error only if no coordinator wrote a report.
	Run(context.Context, Job, submit.Submission) (*report.Report, error)
}

// sizedPlatform is a Platform whose workers' memory and lifetime are not the job's to set.
type sizedPlatform interface {
	WorkerSize(context.Context) (memory int64, lifetime time.Duration)
}

// Services says how workers on other machines reach a job's coordinator, rendezvous and
// relays, which [Run] starts on this one: the address to Advertise, the FirstPort to listen
// on, a running Rendezvous to use instead, Standbys for the coordinator, and the Secret.
// docs/production.md describes them.
type Services = submit.Services

// Lambda is the Platform of a function on AWS Lambda, which must have been
// deployed with an executable that serves the job's program. It is found through
// the usual AWS settings. docs/lambda.md says how to set it up.
// The command uses it only with --lambda, since it needs an account and a deployed function, and costs money. Choose it for
// more workers than your machines hold. Its gain was not measured: journal/yardsticks.md has what stands in for it.
type Lambda struct {
	// Function is its name or ARN. Several with the same code, with commas between them, get equally many workers.
	// Lambda starts 1,000 of each at once, and then 100 a second.
	Function string
	// Concurrency, if not zero, is the most workers that a job may have. Otherwise
	// Lambda is asked for the function's quota.
	// It is off because Lambda can usually be asked. Set it to leave a part of the quota to others, or if the submitter may
	// not ask. No gain was measured. journal/quota.md has what a job does at its quota.
	Concurrency int
	Services
}

func (l Lambda) Check(j Job) error {
	switch {
	case l.Function == "":
		return errors.New("no Lambda function is named")
	case slices.Contains(launch.Functions(l.Function), ""):
		return fmt.Errorf("the list of Lambda functions %q has an empty name", l.Function)
	case !strings.HasPrefix(j.Out, "s3://"):
		return fmt.Errorf("workers on Lambda cannot write to %s: give an s3:// URL", j.Out)
	case l.Advertise == "" && len(l.Rendezvous) == 0:
		return submit.ErrNoHost
	}
	return l.remote().Check(j.Memory)
}

func (l Lambda) remote() submit.Remote {
	return submit.Remote{Services: l.Services, Workers: launch.Config{Function: l.Function}}
}

func (l Lambda) Limits(j Job) Limits {
	resolved := j.StatedLimits()
	resolved.Lambda, resolved.SlowStore, resolved.MoreFunctions = true, true, len(launch.Functions(l.Function))-1
	if j.LinkRate == 0 {
		resolved.LinkRate, resolved.LinkBurst = limits.LambdaLinkRate, cmp.Or(j.LinkBurst, limits.LambdaLinkBurst)
	}
	return resolved
}

// WorkerSize returns the function's memory and timeout, or zeros if the submitter may not read them.
func (l Lambda) WorkerSize(ctx context.Context) (int64, time.Duration) {
	return l.remote().WorkerSize(ctx)
}

// Quota is not known to a submitter that may not read it. Its job still runs, and ends soon if it does not fit.
func (l Lambda) Quota(ctx context.Context) (int, bool) {
	workers, err := l.remote().Capacity(ctx, l.Concurrency)
	return workers, err == nil || errors.Is(err, submit.ErrNoPlace)
}

func (l Lambda) MostWorkers(ctx context.Context, j Job) (int, error) {
	return l.remote().Capacity(ctx, cmp.Or(j.Workers, l.Concurrency))
}

func (l Lambda) Run(ctx context.Context, _ Job, s submit.Submission) (*report.Report, error) {
	return l.remote().Run(ctx, s, nil)
}

// InProcess is the Platform for trying a program out. The real coordinator,
// workers and links run in the caller's process, on loopback and without NAT.
// A job's Lifetime is enforced; its Memory and LinkRate are only told to the program.
// It shows no Progress.
//
// The zero value is ready to use, for one job at a time.
type InProcess struct {
	mu sync.Mutex
	// kills end a rank's workers. A launch may be repeated, and either worker may get the rank.
	kills map[Rank][]context.CancelFunc
}

// Kill ends the worker that holds a rank. The job replaces it.
func (p *InProcess) Kill(r Rank) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, kill := range p.kills[r] {
		kill()
	}
	delete(p.kills, r)
}

func (p *InProcess) remember(r Rank, kill context.CancelFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kills == nil {
		p.kills = map[Rank][]context.CancelFunc{}
	}
	p.kills[r] = append(p.kills[r], kill)
}

// leastInProcessMemory leaves the buffers that are cut from it room for some batches.
const leastInProcessMemory = 1 << 20

func (*InProcess) Check(j Job) error {
	if j.Executable != "" || j.Spares > 0 {
		return errors.New("a job that runs in this process can have no Executable and no Spares")
	}
	return cmp.Or(submit.CheckMemory(j.Memory, leastInProcessMemory), socket.Supported())
}

func (*InProcess) Limits(j Job) Limits { return j.StatedLimits().OnThisMachine() }

func (*InProcess) Quota(context.Context) (int, bool) { return 0, false }

func (*InProcess) MostWorkers(context.Context, Job) (int, error) {
	return submit.MostWorkersHere(), nil
}

func (p *InProcess) Run(ctx context.Context, job Job, s submit.Submission) (*report.Report, error) {
	for {
		if r, err := p.coordinate(ctx, job, s); !errors.Is(err, coordinator.ErrRegained) {
			return r, err
		}
	}
}

// coordinate runs one coordinator, with workers of its own.
func (p *InProcess) coordinate(ctx context.Context, job Job, s submit.Submission) (*report.Report, error) {
	authority, err := identity.NewAuthority(identity.NewSecret())
	if err != nil {
		return nil, err
	}
	server, err := rendezvous.New(authority, rendezvous.Options{})
	if err != nil {
		return nil, err
	}
	forRendezvous, forCoordinator, err := listenTwice()
	if err != nil {
		return nil, err
	}
	var running sync.WaitGroup
	defer running.Wait()
	// The workers outlive ctx, so that the coordinator can dismiss them.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	running.Go(func() { _ = server.Serve(background, forRendezvous) })

	program, events := job.Program.adapt(), &lockedWriter{w: cmp.Or(job.Events, io.Discard)}
	host := worker.Host{
		Events:   event.NewRecorder(events, string(identity.Worker)),
		Build:    s.Config.Build,
		Programs: map[string]worker.Program{program.Name: {Step: program.Step}},
	}
	c := coordinator.Coordinator{
		Config: s.Config, Build: s.Config.Build, Authority: authority, Events: event.NewRecorder(events, string(identity.Coordinator)),
		Listener: forCoordinator, Address: forCoordinator.Addr().String(), Inputs: program.Inputs, Ahead: program.Ahead, Plan: program.Plan, Deal: program.Deal,
		Launch: func(_ context.Context, r wire.Rank, payload []byte) error {
			var invocation control.Invocation
			if err := json.Unmarshal(payload, &invocation); err != nil {
				return err
			}
			life, kill := context.WithTimeout(background, job.Lifetime)
			p.remember(Rank(r), kill)
			running.Go(func() { _ = host.Run(store.WithClient(life, store.NewClient(store.Limits{})), invocation) })
			return nil
		},
	}
	c.Config.Run, c.Config.Rendezvous = rand.Text(), []string{forRendezvous.Addr().String()}
	r, err := c.Run(ctx)
	return r, Fatal(err) // another coordinator has the job now, so it was not refused
}

func listenTwice() (first, second net.Listener, err error) {
	const anyPort = "127.0.0.1:0"
	first, err = net.Listen("tcp", anyPort)
	if err != nil {
		return nil, nil, err
	}
	second, err = net.Listen("tcp", anyPort)
	if err != nil {
		first.Close()
	}
	return first, second, err
}

// lockedWriter lets the coordinator and the workers share a writer.
type lockedWriter struct {
	mu sync.Mutex
	w  io.Writer
}

func (l *lockedWriter) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.w.Write(p)
}
