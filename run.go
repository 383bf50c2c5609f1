package lockstep

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/limits"
	"lockstep/internal/location"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

// ErrRefused is matched, with errors.Is, by the error of a job that was refused:
// one that cannot succeed until its arguments, its inputs or its output location change.
// An outage is never a refusal, nor is anything that ends a job after it has saved a round.
var ErrRefused = errors.New("the job was refused")

// Run runs a job and waits for it. The error is nil only if the job's output is
// committed. The result describes a job that failed too.
//
// If ctx ends, the job stops. Running the same job again, with the same [Job.RunID], resumes it from its
// last saved round, or returns its result at once if it had finished. If ctx has ended by then,
// Run still takes up to 25 s to see whether the inputs of the finished job are these.
//
// Run starts whatever the job needs, and takes it down again. It does so from the
// caller's own executable, whose main must begin with [Serve].
func Run(ctx context.Context, job Job) (Result, error) {
	return job.do(ctx, func(s *submission, ctx context.Context) (*report.Report, error) {
		r, err := s.run(ctx)
		if err != nil || ctx.Err() != nil && r.Job == 0 { // No coordinator has looked at the location.
			if finished := s.finishedBefore(ctx); finished != nil && (!finished.Unsure || ctx.Err() != nil || control.MayPass(err)) {
				return finished, nil
			}
		}
		return r, err
	})
}

func (s *submission) run(ctx context.Context) (*report.Report, error) {
	_, err := s.watch(ctx, (*submission).size)
	if err != nil {
		return nil, err
	}
	config := s.config()
	config.Access, config.Given = store.ClientOf(ctx).Access(), location.Given(ctx, s.began)
	config.StoreAnswered, config.GivenDirectory = store.ClientOf(ctx).Contact().Answers > 0, s.directory
	if config.Build, err = s.build(ctx); err != nil {
		return nil, err
	}
	return s.Platform.Run(ctx, s.Job, submit.Submission{
		Job: submit.Job{
			Config: config, Executable: s.Executable, Relays: max(cmp.Or(s.Relays, DefaultRelays), 0),
			Watch: s.progress.Show, Log: s.progress.Log,
		},
		Began: s.began, Progress: s.progress, Events: s.Events,
	})
}

// compareTimeout is how long a command that is ending waits for its inputs, if its output is committed
// and only they can still show it to be another job's. It leaves a command time for an orderly end.
const compareTimeout = 25 * time.Second

// finishedBefore returns the job's report if an earlier run has committed its output, and one that is unsure if it may have.
func (s *submission) finishedBefore(ctx context.Context) *report.Report {
	ctx = context.WithoutCancel(ctx)
	job, config := s.Job, s.config()
	look, cancel := context.WithTimeout(ctx, submit.LookTimeout)
	defer cancel()
	earlier, _ := watchdog.Await(look, func(ctx context.Context) (location.Claim, error) {
		claim, err := coordinator.EarlierClaim(ctx, job.config(), job.inputs, job.Program.Spellings)
		if err != nil || claim.Ranks == 0 {
			return location.Claim{}, err
		}
		out, err := store.Open(ctx, job.Out)
		if err == nil {
			_, err = out.Get(ctx, location.SuccessKey)
		}
		if err != nil {
			return location.Claim{}, err
		}
		return claim, nil
	})
	if earlier.Ranks == 0 {
		return nil
	}
	config.Args = earlier.Spelling(job.Program.Name, job.Args, job.Program.Spellings)
	ctx, cancel = context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	defer time.AfterFunc(submit.LookTimeout, func() {
		s.progress.Log("the output is committed: still checking that its inputs are this command's")
	}).Stop()
	r, err := watchdog.Await(ctx, func(ctx context.Context) (*report.Report, error) {
		if job.Workers == 0 || job.Workers == earlier.Ranks+earlier.Spares {
			config.Ranks = earlier.Ranks
		}
		found, err := coordinator.Preview(ctx, config, job.inputs)
		if err != nil || !found.Published {
			return nil, err
		}
		r, err := found.ReadReport(ctx)
		if err != nil || r.Status != report.Succeeded {
			r = found.Log.Report()
		}
		r.Status, r.AlreadyFinished = report.Succeeded, true
		return r, nil
	})
	if control.MayPass(err) {
		r = submit.Stopped(s.config(), report.Failed, fmt.Errorf("the output is committed, but its inputs could not be compared with this command's: %w", err))
		r.Doubt()
	}
	return r
}

// size settles how many workers the job has, and refuses it if they would cost too much or its program does.
func (s *submission) size(ctx context.Context) (*report.Report, error) {
	err := s.settleWorkers(ctx)
	if err == nil && s.MaxCost > 0 && s.Program.Forecast != nil {
		_, _, err = s.checkEstimate(ctx)
	}
	if err == nil && s.forecast == nil && s.Program.Check != nil {
		err = s.Program.Check(ctx, newSaved(s.config(), nil, nil))
	}
	return nil, err
}

// watch runs an action that looks at the job before it has a coordinator, and ends it if it gets nowhere.
func (s *submission) watch(ctx context.Context, action func(*submission, context.Context) (*report.Report, error)) (*report.Report, error) {
	var r *report.Report
	own := *s // An action that is left behind must not change s.
	var showing sync.WaitGroup
	defer showing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	progress, timeout := s.progress, s.config().WithDefaults().RoundTimeout
	showing.Go(func() { progress.ShowOutages(ctx, func() string { return store.ClientOf(ctx).Contact().Failure }) })
	after, err := watchdog.Run(store.WithPatience(ctx, timeout), "looking at the job's inputs and output", timeout, func(ctx context.Context) (_ *submission, err error) {
		r, err = action(&own, ctx)
		return &own, err
	})
	if after != nil {
		*s = *after
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// submission is a job on its way, with its defaults filled in.
type submission struct {
	Job
	began     time.Time
	directory string // the one that was at Out then
	progress  *display.Progress

	quota int // zero unless it is known

	// These are set by inspect.
	mostWorkers int
	forecast    Forecast
	thorough    bool
}

// randomRunIDLength gives 60 bits, and is short enough to type.
const randomRunIDLength = 12

// do checks a job, has action run or estimate it, and returns the result. An
// error from action refuses the job, unless it may pass or says itself that it fails it.
func (j Job) do(ctx context.Context, action func(*submission, context.Context) (*report.Report, error)) (Result, error) {
	j.Program, j.Out, j.Args = j.Program.attached(), store.Absolute(j.Out), slices.Clone(j.Args)
	j.namesLifetime = j.Lifetime != 0
	j.Memory, j.Lifetime = cmp.Or(j.Memory, limits.DefaultMemory), min(cmp.Or(j.Lifetime, limits.DefaultLifetime), limits.LongestLifetime)
	if j.RunID == "" {
		j.RunID, j.randomRunID = strings.ToLower(rand.Text()[:randomRunIDLength]), true
	}
	if j.Platform == nil {
		return newResult(submit.Stopped(j.config(), report.Refused, errors.New("the job names no Platform: for this machine, give a lab.Local")))
	}
	j.limits = j.Platform.Limits(j)
	j.limits.TransferPrice = j.TransferPrice
	s := &submission{Job: j, began: time.Now(), progress: display.NewProgress(cmp.Or(j.Progress, io.Discard))}
	s.directory = location.GivenDirectory(ctx, j.Out)
	defer s.progress.Clear()

	if err := cmp.Or(j.check(), j.Platform.Check(j)); err != nil {
		return newResult(submit.Stopped(s.config(), report.Refused, err))
	}
	ctx = withStore(ctx, j.access())
	var r *report.Report
	var err error
	if j.Executable != "" && j.Program.Step == nil {
		s.Program, err = s.standIn(ctx)
	}
	if err == nil {
		r, err = action(s, ctx)
	}
	switch {
	case err == nil:
	case ctx.Err() != nil:
		r = submit.Stopped(s.config(), report.Failed, err)
	default:
		r = submit.Stopped(s.config(), report.Refused, err)
	}
	r.Quota, r.Reason = s.quota, location.WithCostOfOverwrite(ctx, j.Out, r.Reason)
	return newResult(r)
}

func (j Job) config() coordinator.Config {
	return coordinator.Config{
		Settings: control.Settings{
			Out: j.Out, Program: j.Program.Name, Args: j.Args, Ranks: j.ranks(), Limits: j.limits, Window: j.Window, HangTimeout: j.HangTimeout,
			Topology: control.Topology(j.Topology), Exchange: control.ExchangeMode(j.Exchange), RequireDirect: j.RequireDirect,
			Recheck: store.Recheck(j.Recheck), Elastic: j.Program.Elastic, Access: j.access(),
		},
		Recovery: machine.RecoveryMode(j.Recovery), RoundTimeout: j.RoundTimeout, Overwrite: j.Overwrite,
		Spares: j.spares(), MaxRows: j.MaxRows, MaxCost: j.MaxCost,
		RunID: location.RunID{Text: j.RunID, Random: j.randomRunID}, Pinned: j.Program.isPinned(),
	}
}
