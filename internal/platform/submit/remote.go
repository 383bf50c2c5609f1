package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
)

// Services says how workers on other machines reach a job's coordinator,
// rendezvous and relays, which are started on this one.
type Services struct {
	// Advertise is this machine's address as workers reach it. For Hosts or with a Rendezvous, the
	// default is the address from which this machine reaches them.
	Advertise string
	// FirstPort is the first of 6 consecutive ports, and one more for each relay,
	// that the services listen on. The default is any that are free.
	FirstPort int
	// Rendezvous, if set, are the addresses of a running rendezvous. It is used,
	// with its relays, and none is started. Workers that cannot reach this machine then call the coordinator through those relays.
	// It outlives the submitter's machine, as Standbys need; no gain was measured. It is off because somebody must keep it
	// running. Set it behind a NAT, with Standbys, or to share one among jobs. journal/shared-services.md has what sharing risks.
	Rendezvous []string
	// Standbys are more addresses at which workers look for a coordinator. They
	// need Rendezvous. docs/production.md describes both.
	// With one, a job survives the loss of the submitter's machine; it was not timed against a coordinator that the submitter
	// starts. They are off because each is one more process, which polls the store. Set them if a job cannot wait to be
	// resumed. See journal/supervision.md.
	Standbys []string
	// Secret is the one that lab hosts and a running rendezvous have. The default
	// is LOCKSTEP_SECRET, or a new one if nothing else needs to know it.
	Secret string
}

// Remote is a platform whose workers run on other machines, and its services on this one.
type Remote struct {
	Services
	Workers launch.Config
}

// Check refuses settings that cannot work, for workers with so much memory.
func (r Remote) Check(memory int64) error {
	if len(r.Standbys) > 0 && len(r.Rendezvous) == 0 {
		return errors.New("--standbys needs --rendezvous: one that this command starts would not outlive it")
	}
	_, err := r.secret()
	return cmp.Or(CheckMemory(memory, LeastMemory), err)
}

func (r Remote) secret() (string, error) {
	return Secret(r.Secret, len(r.Workers.Endpoints) > 0 || len(r.Rendezvous) > 0)
}

// ErrNoPlace is the error of a Capacity of zero.
var ErrNoPlace = errors.New("the platform's concurrency quota allows no worker")

// Capacity returns the most workers that a platform runs at once, unless that is known.
func (r Remote) Capacity(ctx context.Context, known int) (int, error) {
	if known > 0 {
		return known, nil
	}
	launcher, err := r.launcher(ctx)
	if err != nil {
		return 0, err
	}
	capacity, err := launcher.Capacity(ctx)
	if err != nil {
		return 0, fmt.Errorf("cannot find out how many workers the platform allows, so give --workers or --concurrency: %w", err)
	}
	if capacity == 0 {
		return 0, ErrNoPlace
	}
	return capacity, nil
}

// WorkerSize returns the bytes and the lifetime that the platform gives a worker. Each is zero if it does not say.
func (r Remote) WorkerSize(ctx context.Context) (int64, time.Duration) {
	launcher, err := r.launcher(ctx)
	if err != nil {
		return 0, 0 // The coordinator will say what is wrong.
	}
	return launcher.Size(ctx)
}

// HostsQuota returns the sum of the lab hosts' quotas, or zero unless all have one and say so.
func (r Remote) HostsQuota(ctx context.Context) int {
	launcher, err := r.launcher(ctx)
	if err != nil {
		return 0
	}
	return launcher.HostsQuota(ctx)
}

func (r Remote) launcher(ctx context.Context) (*launch.Launcher, error) {
	secret, err := r.secret()
	if err != nil {
		return nil, err
	}
	authority, err := identity.NewAuthority(secret)
	if err != nil {
		return nil, err
	}
	return launch.New(ctx, r.Workers, authority)
}

// Run runs a job, with env added to its services' environment.
func (r Remote) Run(ctx context.Context, s Submission, env []string) (*report.Report, error) {
	s.Config.Rendezvous, s.Config.Coordinators = r.Rendezvous, r.Standbys
	secret, err := r.secret()
	s.Authority, _ = identity.NewAuthority(secret) // It fails as that has.
	return s.Supervise(ctx, func(stdout io.Writer) (ClosingSite, error) {
		return &Local{Workers: r.Workers, Secret: secret, Host: r.Advertise, Rendezvous: r.Rendezvous, Port: r.FirstPort, Env: env, Events: stdout, Stderr: s.Progress}, err
	}, false)
}

// Secret returns the given secret, or else the environment's. If there is none, and
// it need not be shared with processes that run already, it returns a new one.
func Secret(given string, shared bool) (string, error) {
	text := cmp.Or(given, os.Getenv(identity.SecretVariable))
	if text == "" && !shared {
		text = identity.NewSecret()
	}
	_, err := identity.NewAuthority(text)
	return text, err
}
