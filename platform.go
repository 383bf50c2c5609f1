package lockstep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/submit"
	"lockstep/internal/report"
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
	case l.Advertise == "":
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
