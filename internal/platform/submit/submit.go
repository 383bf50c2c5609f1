// Package submit supervises one job from the machine that submitted it. It
// starts the services, starts them again when they die, and waits for a
// coordinator to say how the job ended.
//
// The log fences whichever coordinator is out of date, so starting one too many
// only costs time. The one rule kept here is that, once a coordinator has begun
// the job, those after it are told which job to continue.
package submit

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/watchdog"
)

// Site is where a job's services run. Whoever made it ends its processes.
type Site interface {
	// Platform returns what a coordinator there needs to launch workers.
	Platform() launch.Config
	// Address returns the nth address that is set aside for a role.
	Address(role identity.Role, n int) (Address, error)
	// Start starts a process.
	Start(Service) (Process, error)
}

// Address is where a service listens, and where workers find it.
type Address struct{ Listen, Public string }

// Service is a process to start. Its command is the name of its role.
type Service struct {
	Role      identity.Role
	Path      string // this process's own executable if empty
	Flags     []string
	Input     []byte // its standard input, for what may be too long for a flag
	Addresses []Address
	// Events, if set, also gets its standard output, one line a call.
	Events io.Writer
}

// Process is a service that was started.
type Process interface {
	// Signal sends it a signal, unless it has ended.
	Signal(syscall.Signal)
	// Wait returns once it has ended and its last line has been written. The
	// status is as a shell gives it.
	Wait(context.Context) (status int, err error)
}

// signalled is the status above which a signal has ended a process.
const signalled = 128

// exitPanic is the status of a Go program that has panicked, and of many that do not know their arguments.
const exitPanic = 2

// Job is what to run.
type Job struct {
	// Config is complete but for the platform and the addresses. If it names a
	// rendezvous, none is started, and no relays either. Coordinators that it
	// names are standbys, which workers try after those started here.
	Config coordinator.Config
	// Executable has the program in it. It is this process's own if empty.
	Executable string
	Relays     int
	// BehindNAT says that workers can reach the coordinators only through the relays that are started.
	BehindNAT bool
	// Authority, if not nil, lets the command call its standbys, and ask a running rendezvous for its relays.
	Authority *identity.Authority
	// Watch is given each event of the coordinators, one at a time.
	Watch func(event.Event)
	// Log is told when a coordinator is replaced, and why.
	Log func(string)
}

// Run returns the job's report, whichever way it ends. If ctx ends first, the
// coordinator is asked to dismiss the workers, and the job can be resumed.
func Run(ctx context.Context, site Site, job Job) *report.Report {
	ctx, fail := context.WithCancelCause(ctx)
	var supervisors sync.WaitGroup
	defer watchdog.Wait(ctx, supervisors.Wait)
	defer fail(nil)

	job.Config.Platform = site.Platform()
	running := job.Config.Rendezvous
	if len(running) == 0 {
		services, err := rendezvousAndRelays(site, job.Relays)
		if err != nil {
			return Stopped(job.Config, report.Refused, err)
		}
		job.Config.Rendezvous = []string{services[0].Addresses[0].Public}
		for _, s := range services {
			supervisors.Go(func() { fail(keepRunning(ctx, site, s)) })
			if job.BehindNAT && s.Role == identity.Relay {
				job.Config.Relays = append(job.Config.Relays, s.Addresses[0].Public)
			}
		}
	}
	return supervise(ctx, site, job, running)
}

// Stopped returns the report of a job for which no coordinator wrote one. It
// is not refused for a reason that may pass, or that says itself that it fails the job.
func Stopped(c coordinator.Config, status report.Status, why error) *report.Report {
	if status == report.Refused && control.FailureOf(why, control.Refuse).Recovery != control.Refuse {
		status = report.Failed
	}
	return &report.Report{
		Status: status, Reason: why.Error(), Program: c.Program, Workers: c.Ranks, Memory: c.Memory,
		Ranks: []report.Rank{},
	}
}

// rendezvousAndRelays returns a rendezvous and then its relays.
func rendezvousAndRelays(site Site, relays int) ([]Service, error) {
	// A worker tells what its NAT does by comparing how two addresses see it.
	own, err := addresses(site, identity.Rendezvous, 2)
	if err != nil {
		return nil, err
	}
	others, err := addresses(site, identity.Relay, relays)
	if err != nil {
		return nil, err
	}
	services := []Service{{Role: identity.Rendezvous, Addresses: own, Flags: []string{
		"--listen", own[0].Listen + "," + own[1].Listen, "--relays", strings.Join(public(others), ","),
	}}}
	for _, a := range others {
		services = append(services, Service{Role: identity.Relay, Addresses: []Address{a}, Flags: []string{"--listen", a.Listen}})
	}
	return services, nil
}

func addresses(site Site, role identity.Role, count int) ([]Address, error) {
	all := make([]Address, count)
	for n := range all {
		var err error
		all[n], err = site.Address(role, n)
		if err != nil {
			return nil, fmt.Errorf("finding an address for the %s: %w", role, err)
		}
	}
	return all, nil
}

func public(all []Address) []string {
	var texts []string
	for _, a := range all {
		texts = append(texts, a.Public)
	}
	return texts
}

const (
	restartPause = 100 * time.Millisecond
	// mostCrashes is how often a service may end by itself before the job is
	// given up. Being killed or asked to stop does not count: that says nothing
	// about the next try.
	mostCrashes = 10
)

// keepRunning runs s until ctx ends, or it is clear that s cannot run.
func keepRunning(ctx context.Context, site Site, s Service) error {
	for crashes := 0; ; {
		process, err := site.Start(s)
		if err != nil {
			return fmt.Errorf("starting the %s: %w", s.Role, err)
		}
		status, err := process.Wait(ctx)
		if err != nil {
			return fmt.Errorf("waiting on the %s: %w", s.Role, err)
		}
		if status != 0 && status < signalled {
			crashes++
			if crashes == mostCrashes {
				return fmt.Errorf("the %s keeps ending, last with status %d", s.Role, status)
			}
		}
		select {
		case <-time.After(restartPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
