package lockstep

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/lazy"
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

// Status is how a job ended.
type Status string

// The ways that a job ends.
const (
	Succeeded Status = "succeeded"
	Failed    Status = "failed"
	Refused   Status = "refused"
)

// Result describes a job that has ended. Its figures cover the whole job, also
// if that was interrupted and resumed.
type Result struct {
	Status Status `json:"status"`
	// Reason says why the job failed or was refused. It names settings as Go does.
	Reason string `json:"reason"`
	// RunID is the [Job.RunID] that resumes or reports the job. It is empty if the job has not begun, or ignores it.
	RunID string `json:"run_id"`
	// AlreadyFinished is set if the output was committed before this run.
	AlreadyFinished bool `json:"already_finished"`

	// RowsOut, BytesOut and Files count the output.
	RowsOut  int64 `json:"rows_out"`
	BytesOut int64 `json:"bytes_out"`
	Files    int   `json:"files"`

	// Workers is the number of ranks. Spares come on top.
	Workers      int     `json:"workers"`
	Spares       int     `json:"spares"`
	WallSeconds  float64 `json:"wall_seconds"`
	RoundsSaved  int     `json:"rounds_saved"`
	RoundsRedone int     `json:"rounds_redone"`
	// Replacements counts the workers that were replaced. Handovers are those of
	// them that were replaced between rounds, before their lifetime ran out.
	Replacements int `json:"replacements"`
	Handovers    int `json:"handovers"`

	Ranks  []RankResult  `json:"ranks"`
	Rounds []RoundResult `json:"rounds"`
	// Estimate is set by a dry run.
	Estimate *Estimate `json:"estimate"`
	// Notes are those of the program's plans, as encoding/json decodes them. An integer
	// that a float64 would round is a json.Number.
	Notes map[string]any `json:"notes"`

	// Report is the full report, as `--report` writes it and `lockstep report` reads it.
	Report json.RawMessage `json:"-"`
}

// Estimate is what a model expects of a job in which no worker dies.
type Estimate struct {
	Seconds float64 `json:"seconds"`
	Rounds  int     `json:"rounds"`
	// MemoryNeeded is what a worker should have, in bytes.
	MemoryNeeded int64 `json:"memory_needed_bytes"`
	// These are at AWS's list prices. TransferDollars is what data transfer between
	// workers adds, if AWS charges for it, or at the job's TransferPrice if that is set.
	LambdaDollars   float64 `json:"lambda_dollars"`
	S3Dollars       float64 `json:"s3_dollars"`
	TransferDollars float64 `json:"transfer_dollars"`
}

// RankResult is one rank's part in a job.
type RankResult struct {
	ReceivedBytes int64 `json:"received_bytes"`
	RowsOut       int64 `json:"rows_out"`
	PeakRSS       int64 `json:"peak_rss_bytes"`
}

// RoundResult is one saved round.
type RoundResult struct {
	Label    string `json:"label"`
	Attempts int    `json:"attempts"`
}

func newResult(r *report.Report) (result Result, err error) {
	result.Report, err = json.Marshal(r)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(result.Report, &result); err != nil {
		return result, err
	}
	result.Reason, result.Notes = inTermsOfGo(result.Reason), r.Notes // Decoded as they are above, large integers would be rounded.
	switch result.Status {
	case Succeeded:
		return result, nil
	case Refused:
		return result, refusal(result.Reason)
	}
	return result, errors.New(result.Reason)
}

var (
	flagInReason = lazy.Compile(`(^|[ (])--([a-z]+(?:-[a-z]+)*)`)
	// fieldsOfFlags has the fields whose names do not follow from their flags'.
	fieldsOfFlags = map[string]string{"relay-count": "Relays", "rounds": "MinRounds", "cloud": "ModelAWS", "nat": "NAT", "submitter-nat": "SubmitterNAT", "run-id": "RunID"}
)

// inTermsOfGo gives the field for each flag that a reason names. A report names flags, since
// it is kept in the store and read by the command, whoever submitted the job.
func inTermsOfGo(reason string) string {
	return flagInReason().ReplaceAllStringFunc(reason, func(match string) string {
		before, flag, _ := strings.Cut(match, "--")
		field, irregular := fieldsOfFlags[flag]
		if !irregular {
			for word := range strings.SplitSeq(flag, "-") {
				field += strings.ToUpper(word[:1]) + word[1:]
			}
		}
		if _, ofJob := reflect.TypeFor[Job]().FieldByName(field); ofJob {
			field = "Job." + field
		}
		return before + field
	})
}

// refusal is an error that matches ErrRefused, and says only its reason.
type refusal string

func (r refusal) Error() string        { return string(r) }
func (r refusal) Is(target error) bool { return target == ErrRefused }
