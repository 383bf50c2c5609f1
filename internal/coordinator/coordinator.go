// Package coordinator runs the protocol of package machine against the world: it takes charge of
// a job's log, serves the workers' connections, launches workers and publishes the output.
// It also has the standby, which waits for a coordinator to fall silent.
package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/build"
	"lockstep/internal/coordinator/detector"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

// maxTakeovers is how often Run tries for the log's next entry while others take it first.
const maxTakeovers = 20

// Storing the report and tidying are optional, so they get little time without an answer:
// the store may be the reason why the job failed.
const (
	reportTimeout = time.Second
	tidyTimeout   = 5 * time.Second
)

// ErrOtherBuild is why a coordinator does not lead a run.
var ErrOtherBuild = errors.New("the coordinator is another build than the one that submitted the job: " +
	"give a standby that build, or if the executable was replaced meanwhile, run the command again")

// Coordinator holds everything that is needed to run one job.
type Coordinator struct {
	Config    Config
	Build     build.ID // this process's
	Authority *identity.Authority
	Events    *event.Recorder
	// Listener takes the connections that workers make to Address.
	Listener net.Listener
	Address  string

	Launch func(ctx context.Context, r wire.Rank, payload []byte) error
	// Inputs is nil if the job is known by its arguments alone.
	Inputs Lister
	// Ahead, if not nil, returns what each rank is likely to read first. It is called after Inputs.
	Ahead func(Config) []store.Object
	// AtQuota reports whether a rank's worker would have to wait for a place. It is nil if there is no quota.
	AtQuota func(ctx context.Context, r wire.Rank) bool
	// Crash says what a lost worker did to end its own process, if anything. It is nil if workers have no processes of their own.
	Crash func(ctx context.Context, job wire.Job, worker wire.Peer, hungUp bool) string
	Plan  Planner
	// Deal, if not nil, is a machine.Config's NewDealer.
	Deal func(c Config, plan *joblog.Plan, again bool) machine.Dealer

	tunnels tunnels
}

// Run starts the job, resumes it or finds it finished, and returns its report.
// It returns ErrFenced or ErrResigned instead if the job goes on without it, and
// ErrOver if it is a standby that hears of a stop and does not end the job itself, or that finds the job gone.
func (c *Coordinator) Run(ctx context.Context) (*report.Report, error) {
	defer c.Listener.Close()
	defer c.tunnels.close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	switch {
	case c.Config.Stop:
		defer c.tell(ctx, stopped(c.Config.Job, c.Config))()
	case c.Config.Succeeds != 0:
		others := slices.DeleteFunc(slices.Clone(c.Config.Coordinators), func(a string) bool { return a == c.Address })
		ways := append(directWays(others...), c.Config.relayedWays(c.Authority, c.Config.Job, c.Address)...)
		defer watchForStop(ctx, c.Authority, stopped(c.Config.Job, c.Config), ways, stop)()
	}
	r, err := c.run(ctx)
	if errors.Is(context.Cause(ctx), ErrOver) && (r == nil || r.Epoch == 0) {
		return nil, ErrOver
	}
	return r, err
}

func (c *Coordinator) run(ctx context.Context) (*report.Report, error) {
	c.Config, c.Plan = c.Config.WithDefaults(), c.Plan.withSizeLimit()
	c.Config.Root = c.Authority.Root()
	ctx = store.WithPatience(store.WithClient(ctx, store.ClientOf(ctx)), c.Config.RoundTimeout)
	store.ClientOf(ctx).SetAccess(c.Config.Access)
	if c.Config.StoreAnswered || c.Config.Job != 0 {
		store.ClientOf(ctx).AssumeReachable()
	}
	early := &earlyLaunches{}
	defer early.launching.Wait()
	launchCtx, stopLaunching := context.WithCancel(ctx)
	defer stopLaunching()
	stopAnnouncing := c.keepAnnouncing(ctx, "planning")
	found, err := watchdog.Run(ctx, "planning the job", c.Config.RoundTimeout, func(ctx context.Context) (*location.Found, error) {
		return c.prepare(ctx, func(job wire.Job) { early.start(launchCtx, c, job) })
	})
	if err != nil && c.Config.Stop {
		select {
		case <-ctx.Done():
		case <-time.After(stopNotice):
		}
	}
	stopAnnouncing()
	switch {
	case errors.Is(err, ErrFenced):
		return nil, err
	case c.Config.Succeeds != 0 && control.MayPass(err) && ctx.Err() == nil:
		return nil, ErrResigned // A standby stands by again.
	case c.Config.Succeeds != 0 && err != nil && c.isUnclaimed(ctx):
		return nil, ErrOver // as Standby would have said a moment later
	case err != nil:
		return c.announceEnd(&joblog.History{}, (&joblog.History{}).Report(), err), nil
	case found.Published:
		return c.announceEnd(found.Log, c.earlierReport(ctx, found), nil), nil
	}

	log, config := found.Log, c.Config
	config.Access = store.ClientOf(ctx).Access()
	d := &driver{Coordinator: c, owner: found.Owner, log: log, early: early, conns: map[machine.Conn]workerConn{}, calls: make(chan func(), c.Config.Ranks)}
	forMachine := config.ForMachine()
	if c.Deal != nil {
		forMachine.NewDealer = func(plan *joblog.Plan, again bool) machine.Dealer { return c.Deal(d.forProgram(), plan, again) }
	}
	d.machine = machine.New(forMachine, log)
	err = d.run(ctx)
	stopLaunching()
	interrupted := ctx
	ctx = context.WithoutCancel(ctx)
	if err != nil {
		// The error may be only a symptom of having been superseded.
		err = cmp.Or(d.superseded(ctx), err)
	}
	if errors.Is(err, location.ErrLost) && c.regains(interrupted, d.owner) {
		err = ErrRegained // Its successor starts new workers.
	}
	if errors.Is(err, ErrFenced) {
		c.announce(log, event.Fenced, d.successor(ctx))
	}
	if errors.Is(err, ErrFenced) || errors.Is(err, ErrResigned) {
		return nil, err
	}
	r := d.report(ctx)
	setStatus(r, err)
	ended := time.Now()
	stopAnnouncing = c.keepAnnouncing(ctx, "tidying")
	if r.Status == report.Refused {
		err = giveBack(ctx, d.owner, log, *r, err)
		setStatus(r, err)
	}
	if r.Status != report.Refused {
		stored := *r // in case the tidying is left behind
		c.whileTidying(interrupted, err, func(ctx context.Context) { c.tidy(ctx, d.owner, &stored, err) })
	}
	stopAnnouncing()
	r.TidySeconds = time.Since(ended).Seconds()
	return c.announceEnd(log, r, err), nil
}

// isUnclaimed reports whether the job's location has been emptied or moved away.
func (c *Coordinator) isUnclaimed(ctx context.Context) bool {
	out, err := c.Config.open(ctx)
	if err == nil {
		_, err = location.ReadOwner(ctx, out)
	}
	return errors.Is(err, store.ErrNotFound)
}

// regains reports whether a job that has dismissed its workers gets its location back, as it does if the later job is refused.
func (c *Coordinator) regains(ctx context.Context, o *location.Owner) bool {
	defer c.keepAnnouncing(ctx, "waiting for a later job to take the location, or be refused")()
	return location.ReclaimWithin(ctx, o.Store, o.Job, c.Config.RoundTimeout) != nil
}

// giveBack returns a job's refusal once its report is stored, by which later commands pass over it. Otherwise the job has failed.
func giveBack(ctx context.Context, o *location.Owner, log *joblog.History, r report.Report, refused error) error {
	_, err := watchdog.Run(ctx, "storing the report", tidyTimeout, func(ctx context.Context) (any, error) {
		if err := o.WriteReport(ctx, &r); err != nil {
			return nil, err
		}
		return nil, o.MakeWayForEarlierRelease(ctx, log)
	})
	if err != nil {
		return fmt.Errorf("%s; the job keeps its output location, so another needs --overwrite (%s)", refused.Error(), err.Error())
	}
	return refused
}

// whileTidying waits for the tidying of a job that has ended with result. A large job can leave many thousands of objects, which nobody
// else would remove. So after a success it goes on for as long as the store answers, and for tidyTimeout after ctx has ended.
// A standby gets only that much, since the command waits for its news, and then tidies up itself.
func (c *Coordinator) whileTidying(ctx context.Context, result error, tidy func(context.Context)) {
	tidying, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	hurry := func() { time.AfterFunc(tidyTimeout, cancel) }
	defer context.AfterFunc(ctx, hurry)()
	if result != nil || c.Config.Succeeds != 0 {
		hurry()
	}
	_, _ = watchdog.Run(tidying, "tidying", tidyTimeout, func(ctx context.Context) (any, error) {
		tidy(ctx)
		return nil, nil
	})
}

// tidy stores the report of a job that has ended with result, and removes what is no longer needed.
func (c *Coordinator) tidy(ctx context.Context, o *location.Owner, r *report.Report, result error) {
	if errors.Is(result, location.ErrLost) {
		_ = location.Abandon(ctx, o.Store, o.Job)
		return
	}
	var tidying sync.WaitGroup
	defer tidying.Wait()
	if result == nil {
		tidying.Go(func() { _ = o.Tidy(ctx) })
	}
	timeout := reportTimeout
	if result != nil && c.Config.Command != "" { // Only the report keeps a standby that is cut off from going on with the job.
		timeout = tidyTimeout
	}
	reportCtx, cancelReport := context.WithTimeout(ctx, timeout)
	defer cancelReport()
	_ = o.WriteReport(reportCtx, r)
}

// abandon tidies for an earlier coordinator, which may have died before it saw that the location was lost.
func abandon(ctx context.Context, out store.Store, job wire.Job) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	_ = location.Abandon(ctx, out, job)
}

func refusal(format string, args ...any) error {
	return control.Refusalf(format, args...)
}

func setStatus(r *report.Report, err error) {
	r.Status, r.Reason = report.Succeeded, ""
	if err != nil {
		r.Status, r.Reason = report.Failed, err.Error()
		if control.FailureOf(err, control.Fail).Recovery == control.Refuse {
			r.Status = report.Refused
		}
	}
}

func (c *Coordinator) announceEnd(log *joblog.History, r *report.Report, err error) *report.Report {
	setStatus(r, err)
	c.announce(log, event.Ended, r)
	return r
}

func (c *Coordinator) announce(log *joblog.History, kind event.Kind, detail any) {
	e := event.Event{Kind: kind, Job: log.Job, Round: log.Attempt.Round, Attempt: log.Attempt.Number, Rank: event.NoRank, Epoch: log.Epoch}
	if detail != nil {
		e.Detail, _ = json.Marshal(detail) // Notes were JSON when they were logged.
	}
	c.Events.Record(e)
}

// earlierReport returns the report of a job that an earlier coordinator published.
func (c *Coordinator) earlierReport(ctx context.Context, found *location.Found) *report.Report {
	defer c.keepAnnouncing(ctx, "tidying")()
	r, err := watchdog.Run(store.WithPatience(ctx, 0), "tidying", c.Config.RoundTimeout, func(ctx context.Context) (*report.Report, error) {
		_ = found.Tidy(ctx) // in case it did not get to that
		return found.ReadReport(ctx)
	})
	if err != nil || r.Status != report.Succeeded {
		r = found.Log.Report()
	}
	r.AlreadyFinished = !c.Config.Takeover
	return r
}

// keepAnnouncing announces progress until the function that it returns is called, so
// that a slow store does not look like a frozen coordinator.
func (c *Coordinator) keepAnnouncing(ctx context.Context, label string) (stop func()) {
	var wg sync.WaitGroup
	done := make(chan struct{})
	wg.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(progressInterval):
				c.announce(&joblog.History{}, event.Progress, report.Progress{Label: label, Workers: c.Config.Ranks, StoreFailure: store.ClientOf(ctx).Contact().Failure})
			}
		}
	})
	return func() {
		close(done)
		wg.Wait()
	}
}

// prepare opens the output location and, unless the job is published, takes
// charge of it by writing the log's next entry. It calls launch as soon as it
// knows that a job is about to begin.
func (c *Coordinator) prepare(ctx context.Context, launch func(wire.Job)) (*location.Found, error) {
	if !c.Config.Build.AcceptsCoordinator(c.Build) {
		return nil, refusal("%v", ErrOtherBuild)
	}
	out, err := c.Config.open(ctx)
	if err != nil {
		return nil, err
	}
	var listing sync.WaitGroup
	defer listing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := c.Config
	submission := config.submission(ctx, c.Inputs)
	find := func() (*location.Found, error) { return location.Continue(ctx, out, config.Job) }
	if config.Job == 0 {
		find = func() (*location.Found, error) { return location.Submit(ctx, out, submission) }
		listing.Go(func() { _, _ = submission.Inputs() }) // while the location is read
	}
	for range maxTakeovers {
		found, err := find()
		if errors.Is(err, location.ErrLost) && config.Job != 0 {
			if location.ReclaimWithin(ctx, out, config.Job, config.RoundTimeout) != nil {
				continue
			}
			abandon(ctx, out, config.Job)
		}
		if err != nil || found.Published {
			return found, err
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if config.Succeeds != 0 && len(found.Log.Entries) > config.Succeeds {
			return nil, ErrFenced
		}
		if config.Job != 0 && found.Log.Leader.Ranks != config.Ranks { // Another command has resumed the job.
			return nil, ErrFenced
		}
		if config.Job != 0 && !hasRun(found.Log, c.Config.Run) {
			// If the location was restored, no floor bars this run's workers, and they must not reach the new ones.
			c.Config.Run = rand.Text()
		}
		if config.Job == 0 && c.Config.Takeover {
			// Whoever this command started before was never in charge. Launches read Config, so it must not change after the first.
			c.Config.Takeover = false
		}
		if found.Log.Leader == nil && !config.hostsShareOut() { // Those hosts look for the log.
			launch(found.Job)
		}
		err = c.takeOver(ctx, found, submission)
		if lost := config.Job != 0 && errors.Is(err, location.ErrLost); !lost && !errors.Is(err, store.ErrExists) {
			return found, err
		}
	}
	return nil, fmt.Errorf("another coordinator keeps writing the log at %s", out.URL(""))
}

// hasRun reports whether a coordinator of some run has been in charge of a log since a person last began or resumed the job.
func hasRun(log *joblog.History, run string) (found bool) {
	for _, e := range log.Entries {
		if t := e.Takeover; t != nil {
			var logged Config
			found = found && !t.Resumed || json.Unmarshal(t.Config, &logged) == nil && logged.Run == run
		}
	}
	return found
}

func (c *Coordinator) takeOver(ctx context.Context, found *location.Found, submission location.Submission) error {
	logged := c.Config
	if !logged.Takeover {
		logged.Began = time.Now()
	}
	config, err := json.Marshal(logged)
	if err != nil {
		return err
	}
	log := found.Log
	e := log.AsNext(joblog.Entry{At: log.Clock(), Takeover: &joblog.Takeover{
		Spec: submission.Spec, Nonce: rand.Text(), Address: c.Address, Resumed: !c.Config.Takeover, Config: config,
	}})
	if log.Leader == nil {
		err := found.Begin(ctx, func(ctx context.Context) (err error) {
			// The inputs are named before the plan looks at them. If it lists them again
			// and they have changed, a later command is refused; the other way round, it
			// would take a file that was never read for a part of the result.
			stopReflagging := c.tellAhead(ctx, log.Job, nil)
			e.Inputs, err = submission.Inputs()
			stopReflagging()
			if err != nil {
				return refusal("%w", err)
			}
			e.Takeover.RunID = submission.NeededRunID()
			watchdog.Feed(ctx)
			defer c.tellAhead(ctx, log.Job, c.objectsAhead())()
			e.Next, err = c.Plan(ctx, c.Config, machine.Plan{})
			return cmp.Or(err, ctx.Err()) // A plan that comes too late must not begin the job.
		})
		if err == nil {
			err = found.CheckStillNotInOutput(ctx)
		}
		if err != nil {
			return err
		}
	} else {
		if err := found.Regain(ctx); err != nil {
			return err
		}
		if c.Config.Takeover {
			counted, uncounted := c.Config.sinceLastEntry(log)
			e.At, e.Takeover.Uncounted = e.At+counted, uncounted
		}
		at := log.Wall(e.At) + e.Takeover.Uncounted
		e.Incidents = []report.Incident{{At: at.Seconds(), Kind: report.Takeover, Round: log.Attempt.Round, Rank: event.NoRank}}
	}
	var unsaved location.Unsaved
	if e.Takeover.Resumed && log.Leader != nil {
		e.Usage = usageSoFar(ctx, found)
		if unsaved, err = found.ListUnsaved(ctx); err != nil {
			return err
		}
	}
	if err := log.Mend(ctx, found.Store, e.Takeover.Resumed); err != nil {
		return fmt.Errorf("writing the job's log: %w", err)
	}
	if err := found.Append(ctx, e); err != nil {
		return fmt.Errorf("writing the job's log: %w", err)
	}
	_ = unsaved.Remove(ctx) // What stays only takes room.
	_ = found.KeepRoom(ctx, e)
	return log.Apply(e)
}

// sinceLastEntry returns the time that a takeover finds to have passed. The job's clock counts that in which
// the last coordinator was in charge, and some of the rest, or a job whose coordinators keep failing would never time out.
func (c Config) sinceLastEntry(log *joblog.History) (counted, uncounted time.Duration) {
	const usual = machine.ReconnectGrace + detector.AckTimeout
	if c.Began.IsZero() {
		return usual, 0
	}
	passed := max(log.Earlier+time.Since(c.Began)-log.Wall(log.Clock()), 0)
	counted = min(passed, max(c.Heard-log.Clock(), 0)+usual) // What has passed includes all that the job's clock has missed before.
	return counted, passed - counted
}

// usageSoFar returns what a job has used before it is resumed. A coordinator that
// was interrupted has left a report, which also covers the round that it did not
// save. One that was killed has left only the log.
func usageSoFar(ctx context.Context, found *location.Found) *report.Usage {
	r, err := found.ReadReport(ctx)
	if err != nil || r.Epoch != found.Log.Epoch {
		r = found.Log.Report()
	}
	return &r.Usage
}
