package lockstep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/coordinator"
	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/site"
	"lockstep/internal/platform/estimate"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/role"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
	"lockstep/store"
)

// Platform is where workers run: a [Lab], [Hosts], [Lambda] or an [*InProcess].
type Platform interface {
	// check refuses a job that cannot run here, without starting anything.
	check(Job) error
	// configure adds what the coordinator needs to know of the platform.
	configure(*coordinator.Config)
	// quota returns the most workers that may run at once, if there is a limit and it is known.
	quota(context.Context) (workers int, known bool)
	// describe returns the platform as the model of a job's time sees it.
	// MostWorkers is needed only if the job names no number of workers.
	describe(context.Context, *submission) (estimate.Platform, error)
	// run returns an error only if no coordinator wrote a report.
	run(context.Context, *submission) (*report.Report, error)
}

// Lab is the Platform on this machine. Each worker is a process in a network
// namespace of its own, behind NAT, and is held to the job's Memory, Lifetime and
// LinkRate. It needs Linux, and root or user namespaces. docs/lab.md describes it.
type Lab struct {
	// NAT is the kind of gateway: preserving, cone or symmetric, each perhaps
	// ending in +reset, or shares of them, as in "cone=90,symmetric=10". The default is cone.
	NAT string
	// WorkersPerNAT share a gateway. The default is 1.
	WorkersPerNAT int
	// NATTimeout is how long a gateway keeps an idle mapping. The default is 300 s.
	NATTimeout time.Duration
	// Concurrency, if not zero, is the most workers that run at once.
	Concurrency int
	// Cores, if not zero, is the CPU that a worker is held to, whatever its memory.
	Cores float64
	// ModelAWS adds Lambda's cold starts and share of the CPU, and makes an
	// http:// server in AWS_ENDPOINT_URL_S3 as slow as S3.
	ModelAWS bool
	// NoNamespaces runs plain processes with no NAT, where namespaces cannot be had.
	NoNamespaces bool
	// Faults is the path of a schedule of faults to inject.
	Faults string
	// Profile is a directory into which each worker writes a CPU profile.
	Profile string
}

func (l Lab) check(j Job) error {
	config, err := l.config(j)
	return cmp.Or(checkMemory(j, leastMemory), err, config.Check())
}

func (l Lab) config(j Job) (c lab.Config, err error) {
	c = lab.Config{
		Workers: j.Workers, Memory: j.Memory, Lifetime: j.Lifetime, LinkRate: j.LinkRate, LinkBurst: j.LinkBurst, Cores: l.Cores,
		NAT: l.NAT, WorkersPerNAT: l.WorkersPerNAT, NATTimeout: l.NATTimeout, Concurrency: l.Concurrency, Cloud: l.ModelAWS, Plain: l.NoNamespaces,
		Worker: lab.Command{Path: j.Executable, Args: []string{string(identity.Worker)}},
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
	c.Secret, err = secret("", false)
	return c, err
}

func (Lab) configure(c *coordinator.Config) { c.SharedCores = runtime.NumCPU() }

func (l Lab) quota(context.Context) (int, bool) { return l.Concurrency, l.Concurrency > 0 }

func (l Lab) describe(_ context.Context, s *submission) (estimate.Platform, error) {
	p := estimate.ThisMachine()
	p.Memory, p.LinkRate, p.Lambda = s.Memory, s.LinkRate, l.ModelAWS
	p.SlowStore, p.SharedStore = describeStore(s.Out, l.ModelAWS)
	if l.Concurrency > 0 {
		p.MostWorkers = min(p.MostWorkers, l.Concurrency)
	}
	return p, nil
}

func (l Lab) run(ctx context.Context, s *submission) (*report.Report, error) {
	config, err := l.config(s.Job)
	if err != nil {
		return nil, err
	}
	if l.Profile != "" {
		if err := os.MkdirAll(l.Profile, 0o777); err != nil {
			return nil, fmt.Errorf("--profile: %w", err)
		}
	}
	env, stopModel, err := s.modelStore(l.ModelAWS)
	if err != nil {
		return nil, err
	}
	defer stopModel()
	return s.supervise(ctx, func(stdout io.Writer) (closingSite, error) {
		config.Events, config.Stderr, config.Worker.Env = stdout, s.progress, append(config.Worker.Env, env...)
		started, err := lab.Start(config)
		return site.Lab{Lab: started, Env: env}, err
	}, l.Profile != "")
}

// Lambda is the Platform of a function on AWS Lambda, which must have been
// deployed with an executable that serves the job's program. It is found through
// the usual AWS settings. docs/lambda.md says how to set it up.
type Lambda struct {
	// Function is its name or ARN.
	Function string
	// Concurrency, if not zero, is the most workers that a job may have. Otherwise
	// Lambda is asked for the function's quota.
	Concurrency int
	Services
}

func (l Lambda) check(j Job) error {
	switch {
	case l.Function == "":
		return errors.New("no Lambda function is named")
	case !strings.HasPrefix(j.Out, "s3://"):
		return fmt.Errorf("workers on Lambda cannot write to %s: give an s3:// URL", j.Out)
	case l.Advertise == "":
		return submit.ErrNoHost
	}
	return l.checkFor(j, l.platform())
}

func (l Lambda) platform() launch.Config { return launch.Config{Function: l.Function} }

// A submitter that may not read the quota can still run a job, which ends soon if it does not fit.
func (l Lambda) quota(ctx context.Context) (int, bool) {
	workers, err := l.capacity(ctx, l.platform(), l.Concurrency)
	return workers, err == nil || errors.Is(err, errNoPlace)
}

func (l Lambda) describe(ctx context.Context, s *submission) (p estimate.Platform, err error) {
	p = estimate.Platform{Memory: s.Memory, LinkRate: cmp.Or(s.LinkRate, estimate.LambdaLinkRate), Lambda: true, SlowStore: true}
	p.MostWorkers, err = l.capacity(ctx, l.platform(), cmp.Or(s.Workers, l.Concurrency))
	return p, err
}

func (l Lambda) run(ctx context.Context, s *submission) (*report.Report, error) {
	return l.runWith(ctx, s, l.platform(), nil)
}

// Hosts is the Platform of a lab that spans machines, each of which runs
// `lockstep lab-host`. docs/machines.md says how to set them up.
type Hosts struct {
	// Addresses are the hosts', each as host:port.
	Addresses []string
	// Concurrency, if not zero, is the most workers that a job may have. Otherwise
	// a job that names no number gets at most as many as the hosts expect.
	Concurrency int
	// ModelAWS gives the coordinator the slow store of hosts that model AWS.
	ModelAWS bool
	Services
}

func (h Hosts) check(j Job) error {
	if len(h.Addresses) == 0 {
		return errors.New("no lab host is named")
	}
	return h.checkFor(j, h.platform())
}

func (h Hosts) platform() launch.Config {
	return launch.Config{Function: lab.Function, Endpoints: h.Addresses}
}

// The hosts are not asked, since they run more workers than they expect.
func (h Hosts) quota(context.Context) (int, bool) { return h.Concurrency, h.Concurrency > 0 }

func (h Hosts) describe(ctx context.Context, s *submission) (p estimate.Platform, err error) {
	p = estimate.Platform{Memory: s.Memory, LinkRate: s.LinkRate, Lambda: h.ModelAWS}
	p.SlowStore, _ = describeStore(s.Out, h.ModelAWS)
	p.MostWorkers, err = h.capacity(ctx, h.platform(), cmp.Or(s.Workers, h.Concurrency))
	return p, err
}

func (h Hosts) run(ctx context.Context, s *submission) (*report.Report, error) {
	env, stopModel, err := s.modelStore(h.ModelAWS)
	if err != nil {
		return nil, err
	}
	defer stopModel()
	if h.ModelAWS {
		fmt.Fprintln(s.progress, "The workers meet the model only on lab hosts that have --cloud aws too.")
	}
	return h.runWith(ctx, s, h.platform(), env)
}

// leastMemory is what a worker's process needs before it holds any data.
const leastMemory = 64 << 20

func checkMemory(j Job, least int64) error {
	if j.Memory < least {
		return fmt.Errorf("--memory must be at least %s", humanize.IBytes(uint64(least)))
	}
	return nil
}

// modelStore starts the model of S3 if it is wanted. env leads a process to it.
func (s *submission) modelStore(wanted bool) (env []string, stop func(), err error) {
	if !wanted {
		return nil, func() {}, nil
	}
	return site.ModelStore(lab.StoreModelConfig{Workers: s.Workers}, s.progress)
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

// Services says how workers on other machines reach a job's coordinator,
// rendezvous and relays, which [Run] starts on this one.
type Services struct {
	// Advertise is this machine's address as workers reach it. For Hosts, the
	// default is the address from which this machine reaches them.
	Advertise string
	// FirstPort is the first of 6 consecutive ports, and one more for each relay,
	// that the services listen on. The default is any that are free.
	FirstPort int
	// Rendezvous, if set, are the addresses of a running rendezvous. It is used,
	// with its relays, and none is started.
	Rendezvous []string
	// Standbys are more addresses at which workers look for a coordinator. They
	// need Rendezvous. docs/production.md describes both.
	Standbys []string
	// Secret is the one that lab hosts and a running rendezvous have. The default
	// is LOCKSTEP_SECRET, or a new one if nothing else needs to know it.
	Secret string
}

func (v Services) configure(c *coordinator.Config) {
	c.Rendezvous, c.Coordinators = v.Rendezvous, v.Standbys
}

func (v Services) checkFor(j Job, platform launch.Config) error {
	if len(v.Standbys) > 0 && len(v.Rendezvous) == 0 {
		return errors.New("--standbys needs --rendezvous: one that this command starts would not outlive it")
	}
	_, err := v.secretFor(platform)
	return cmp.Or(checkMemory(j, leastMemory), err)
}

func (v Services) secretFor(platform launch.Config) (string, error) {
	return secret(v.Secret, len(platform.Endpoints) > 0 || len(v.Rendezvous) > 0)
}

var errNoPlace = errors.New("the platform's concurrency quota allows no worker")

// capacity returns the most workers that a platform runs at once, unless that is known.
func (v Services) capacity(ctx context.Context, platform launch.Config, known int) (int, error) {
	if known > 0 {
		return known, nil
	}
	secret, err := v.secretFor(platform)
	if err != nil {
		return 0, err
	}
	authority, err := identity.NewAuthority(secret)
	if err != nil {
		return 0, err
	}
	launcher, err := launch.New(ctx, platform, authority)
	if err != nil {
		return 0, err
	}
	capacity, err := launcher.Capacity(ctx)
	if err != nil {
		return 0, fmt.Errorf("cannot find out how many workers the platform allows, so give --workers or --concurrency: %w", err)
	}
	if capacity == 0 {
		return 0, errNoPlace
	}
	return capacity, nil
}

func (v Services) runWith(ctx context.Context, s *submission, platform launch.Config, env []string) (*report.Report, error) {
	return s.supervise(ctx, func(stdout io.Writer) (closingSite, error) {
		secret, err := v.secretFor(platform)
		return &submit.Local{Workers: platform, Secret: secret, Host: v.Advertise, Port: v.FirstPort, Env: env, Events: stdout, Stderr: s.progress}, err
	}, false)
}

// secret returns the given secret, or else the environment's. If there is none, and
// it need not be shared with processes that run already, it returns a new one.
func secret(given string, shared bool) (string, error) {
	text := cmp.Or(given, os.Getenv(identity.SecretVariable))
	if text == "" && !shared {
		text = identity.NewSecret()
	}
	_, err := identity.NewAuthority(text)
	return text, err
}
