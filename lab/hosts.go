package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep"
	"lockstep/internal/lab"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/submit"
	"lockstep/internal/report"
)

// Hosts is the [lockstep.Platform] of a lab that spans machines, each of which runs
// `lockstep lab-host`. docs/machines.md says how to set them up.
// The command uses it only with --hosts, since the hosts must be started first. Choose it for a job that outgrows one
// machine. journal/lab-machines.md has the design, and no figure for the gain.
type Hosts struct {
	// Addresses are the hosts', each as host:port.
	Addresses []string
	// Concurrency, if not zero, is the most workers that a job may have. Otherwise
	// a job that names no number gets at most as many as the hosts expect.
	// Off by default: see lockstep.Lambda.Concurrency.
	Concurrency int
	// ModelAWS gives the coordinator the slow store of hosts that model AWS.
	// Off by default: see Local.ModelAWS.
	ModelAWS bool
	lockstep.Services
}

func (h Hosts) Check(j lockstep.Job) error {
	if len(h.Addresses) == 0 {
		return errors.New("no lab host is named")
	}
	return h.remote().Check(j.Memory)
}

func (h Hosts) remote() submit.Remote {
	return submit.Remote{Services: h.Services, Workers: launch.Config{Function: lab.Function, Endpoints: h.Addresses, Unpaced: !h.ModelAWS}}
}

func (h Hosts) Limits(j lockstep.Job) lockstep.Limits {
	resolved := j.StatedLimits()
	resolved.Lambda = h.ModelAWS
	resolved.SlowStore, _ = describeStore(j.Out, h.ModelAWS)
	return resolved
}

// WorkerSize returns the least memory that a host gives a worker, or zero if none says. Hosts name no lifetime.
func (h Hosts) WorkerSize(ctx context.Context) (int64, time.Duration) {
	return h.remote().WorkerSize(ctx)
}

// Quota is known if every host has one of its own. Otherwise they run more workers than they expect.
func (h Hosts) Quota(ctx context.Context) (int, bool) {
	if h.Concurrency > 0 {
		return h.Concurrency, true
	}
	quota := h.remote().HostsQuota(ctx)
	return quota, quota > 0
}

func (h Hosts) MostWorkers(ctx context.Context, j lockstep.Job) (int, error) {
	return h.remote().Capacity(ctx, cmp.Or(j.Workers, h.Concurrency))
}

func (h Hosts) Run(ctx context.Context, j lockstep.Job, s submit.Submission) (*report.Report, error) {
	env, stopModel, err := modelStore(j, &s, h.ModelAWS, 0)
	if err != nil {
		return nil, err
	}
	defer stopModel()
	if h.ModelAWS {
		fmt.Fprintln(s.Progress, "The workers meet the model only on lab hosts that have --cloud aws too.")
	}
	return h.remote().Run(ctx, s, env)
}
