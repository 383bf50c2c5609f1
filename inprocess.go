package lockstep

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"

	"lockstep/internal/coordinator"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/socket"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/worker"
	"lockstep/store"
)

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
		Listener: forCoordinator, Address: forCoordinator.Addr().String(), Inputs: program.Inputs, Ahead: program.Ahead, Plan: program.Plan,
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
