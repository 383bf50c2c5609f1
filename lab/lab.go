// Package lab has the platforms that stand in for Lambda: [Local] on this machine, [Hosts] on several,
// and [Launcher] under a scheduler. It is a package of its own so that a function need not link it.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"lockstep"
	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/site"
	"lockstep/internal/limits"
	"lockstep/internal/platform/role"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
	"lockstep/store"
)

// Serve is [lockstep.Serve] for an executable that runs jobs on these platforms,
// which start it as their own processes too.
func Serve(programs ...lockstep.Program) {
	lab.Init()
	lockstep.Serve(programs...)
}

// Local is the [lockstep.Platform] on this machine. Each worker is a process in a network
// namespace of its own, behind NAT, and is held to the job's Memory, Lifetime and
// LinkRate. It needs Linux. Where namespaces cannot be had, the workers are plain processes,
// unless the job or a field here shapes the network. docs/lab.md describes it.
type Local struct {
	// NAT is the kind of gateway: preserving, cone or symmetric, each perhaps
	// ending in +reset or +link-local, or shares of them, as in "cone=90,symmetric=10". The default is cone.
	// The other kinds test punching, forwarding and relays, and gain no speed. They are off because they make links dearer:
	// punching a symmetric gateway takes about 500 sockets a pair. Choose one to try a job behind it. See
	// journal/punching.md.
	NAT string
	// WorkersPerNAT share a gateway. The default is 1.
	// More than one tests workers that have the same public address, and is for that alone.
	WorkersPerNAT int
	// NATTimeout is how long a gateway keeps an idle mapping. The default is 300 s.
	NATTimeout time.Duration
	// SubmitterNAT puts the coordinators behind a gateway that lets no connection in, so that workers call them through the relays.
	// It is off because it gains nothing. Set it to rehearse a job from a laptop. See journal/no-inbound-port.md.
	SubmitterNAT bool
	// Concurrency, if not zero, is the most workers that run at once.
	// It shows what a job does at a platform's quota, and is off because it only holds a job back; no gain was measured. Set
	// it to rehearse that. See journal/quota.md.
	Concurrency int
	// Cores, if not zero, is the CPU that a worker is held to, whatever its memory.
	// It shows a job on small workers, and is off because it only slows them; no gain was measured. Set it to rehearse a
	// function with little CPU. See journal/cloud-model.md.
	Cores float64
	// LinkStep, if not zero, makes a capped link pass its bytes only at this interval once its burst is spent, as Lambda's does every 100 ms.
	// It is off because it only slows a job, and costs system calls at each step. Set it to see whether a change suffers from
	// such a link. See journal/cloud-model.md.
	LinkStep time.Duration
	// ColdStart, if not zero, is the median time that a new worker takes to start, in place of ModelAWS's.
	// It is off because it only delays a job. Set it to 2.4 s for functions that have not run lately. See journal/cloud-model.md.
	ColdStart time.Duration
	// ModelAWS adds Lambda's cold starts and share of the CPU, gives the relays one machine's link, and makes an
	// http:// server in AWS_ENDPOINT_URL_S3 as slow as S3.
	// It makes times more like Lambda's, and is off because it slows a job: the main job's share took 18 to 28 s with a store
	// that waits, and 12 s without. Turn it on to time or tune for AWS. See journal/cloud-model.md.
	ModelAWS bool
	// NoNamespaces runs plain processes with no NAT, even where namespaces can be had.
	// No gain was measured. It is off because nothing then tests punching, and a job falls back to it by itself where it
	// must. Turn it on to rule out the lab's network as the cause of a failure. See journal/other-places.md.
	NoNamespaces bool
	// Faults is the path of a schedule of faults to inject.
	// It tests recovery, and is off because it harms the job on purpose; no gain was measured. Set it to rehearse failures.
	// See journal/lab-faults.md.
	Faults string
	// Profile is a directory into which each worker writes a CPU profile.
	// It is off because it writes a file for each worker. Set it to see where their CPU time goes.
	Profile string
}

func (l Local) Check(j lockstep.Job) error {
	if l.SubmitterNAT && j.Relays == lockstep.NoRelays {
		return errors.New("workers reach a coordinator behind NAT only through a relay: --submitter-nat needs a --relay-count of 1 or more")
	}
	config, err := l.config(j)
	return cmp.Or(submit.CheckMemory(j.Memory, submit.LeastMemory), err, config.Check())
}

func (l Local) config(j lockstep.Job) (c lab.Config, err error) {
	c = lab.Config{
		Workers: j.Workers, Memory: j.Memory, Lifetime: j.Lifetime, LinkRate: j.LinkRate, LinkBurst: j.LinkBurst, Cores: l.Cores,
		NAT: l.NAT, WorkersPerNAT: l.WorkersPerNAT, NATTimeout: l.NATTimeout, Concurrency: l.Concurrency, Cloud: l.ModelAWS, Plain: l.NoNamespaces,
		LinkStep: l.LinkStep, ColdStart: l.ColdStart, SubmitterNAT: l.SubmitterNAT,
		Worker: lab.Command{Path: j.Executable, Args: []string{string(identity.Worker)}},
	}
	if l.ModelAWS {
		c.RelayRate = limits.MachineRate
	}
	if l.Profile != "" {
		c.Worker.Env = []string{role.ProfileVariable + "=" + store.Absolute(l.Profile)}
	}
	if l.Faults != "" {
		c.Faults, err = fault.Load(l.Faults)
	}
	if err != nil {
		return c, err
	}
	c.Secret, err = submit.Secret("", false)
	return c, err
}

func (l Local) Limits(j lockstep.Job) lockstep.Limits {
	resolved := j.StatedLimits().OnThisMachine()
	resolved.Lambda, resolved.Cores = l.ModelAWS, l.Cores
	resolved.SlowStore, resolved.SharedStore = describeStore(j.Out, l.ModelAWS)
	resolved.Directory = !strings.HasPrefix(j.Out, "s3://")
	return resolved
}

func (l Local) Quota(context.Context) (int, bool) { return l.Concurrency, l.Concurrency > 0 }

func (l Local) MostWorkers(context.Context, lockstep.Job) (int, error) {
	most := submit.MostWorkersHere()
	return min(most, cmp.Or(l.Concurrency, most)), nil
}

func (l Local) Run(ctx context.Context, j lockstep.Job, s submit.Submission) (*report.Report, error) {
	config, err := l.config(j)
	if err != nil {
		return nil, err
	}
	if l.Profile != "" {
		if err := os.MkdirAll(l.Profile, 0o777); err != nil {
			return nil, fmt.Errorf("--profile: %w", err)
		}
	}
	env, stopModel, err := modelStore(j, &s, l.ModelAWS, config.Faults.Seed)
	if err != nil {
		return nil, err
	}
	defer stopModel()
	if s.BehindNAT = l.SubmitterNAT; s.Config.Ranks == 1 && !s.BehindNAT {
		s.Relays = 0 // There is no pair to connect, and they are a quarter of what it costs to start such a job.
	}
	return s.Supervise(ctx, func(stdout io.Writer) (submit.ClosingSite, error) {
		config.Events, config.Stderr, config.Worker.Env = stdout, s.Progress, append(config.Worker.Env, env...)
		started, err := lab.Start(config)
		if errors.Is(err, lab.ErrNoNamespaces) && !config.ShapesNetwork() {
			fmt.Fprintln(s.Progress, "Namespaces cannot be had here, so the workers are plain processes with no NAT.")
			config.Plain = true
			started, err = lab.Start(config)
		}
		return site.Lab{Lab: started, Env: env, SubmitterNAT: l.SubmitterNAT}, err
	}, l.Profile != "")
}

// modelStore starts the model of S3 if it is wanted. env leads a process to it.
func modelStore(j lockstep.Job, s *submit.Submission, wanted bool, seed uint64) (env []string, stop func(), err error) {
	if !wanted {
		return nil, func() {}, nil
	}
	env, stop, err = site.ModelStore(lab.StoreModelConfig{Workers: j.Workers, Seed: seed}, s.Progress)
	if len(env) > 0 && strings.HasPrefix(j.Out, "s3://") && j.Recheck != lockstep.RecheckAlways {
		s.Config.Recheck = store.RecheckNever // It stands for Amazon's.
	}
	return env, stop, err
}

// describeStore reports whether requests to a location wait as they do at S3, and
// whether its server is on this machine.
func describeStore(location string, modelAWS bool) (slow, local bool) {
	if !strings.HasPrefix(location, "s3://") {
		return false, false
	}
	server, err := url.Parse(site.StoreServer())
	if err != nil || server.Scheme != "http" {
		return true, false
	}
	return modelAWS, server.Hostname() == "localhost" || strings.HasPrefix(server.Hostname(), "127.")
}
