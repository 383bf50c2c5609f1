package submit

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/platform/role"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

const (
	// addressCount is how many addresses workers try. Coordinators take them in
	// rotation, and a silent one is killed only when its address is needed again.
	addressCount = 4

	// Silence is counted in ticks, not read off a clock, so that a pause of
	// this process is not taken for the coordinator's silence.
	tick         = 250 * time.Millisecond
	silentTicks  = 12
	startupTicks = 40 // more, for a process that has yet to say anything
	// A silent coordinator may only be short of CPU, and a takeover then adds to
	// the load. So each one doubles the silence allowed, until a round is saved.
	mostDoublings = 3

	// mostTries is how many coordinators in a row may crash, or be lost before any has taken charge. Other losses end a job only by its timeout.
	mostTries = 20
	// mostTakeBacks is how often in a job a standby may have taken it from a coordinator that was alive.
	// One that cannot reach them would do so without end.
	mostTakeBacks = 3
	// dismissTimeout is how long a coordinator is given to dismiss its workers.
	dismissTimeout = 3 * time.Second
	// publishTimeout is that for a job that has committed, which is still published and tidied.
	publishTimeout = 12 * time.Second
	// LookTimeout is how long the store is given to show that a job has succeeded after all.
	LookTimeout = 3 * time.Second
	// stopTimeout is how long a new one is given to read the log and stop the job.
	stopTimeout = 10 * time.Second
	// StopTime is how long after an interrupt a job's standbys may still depend on this process to hear of it.
	StopTime = dismissTimeout + stopTimeout
)

var (
	errCannotStart = errors.New("starting a coordinator")
	errTakenOver   = errors.New("a coordinator that this command did not start has taken the job over")
)

// coordinatorProcess is one coordinator process.
type coordinatorProcess struct {
	// process is set before answered is closed, if the site has started it.
	process  Process
	answered chan struct{}
	// lostToStandby says that it was fenced, and not by another command.
	lostToStandby bool
	address       int
	hasWritten    bool
	epoch         wire.Epoch
}

func (l *coordinatorProcess) signal(s syscall.Signal) {
	if <-l.answered; l.process != nil {
		l.process.Signal(s)
	}
}

// notice is an event from a coordinator, its exit, or why it could not be started. Without from, it is a standby's news, or names the relays.
type notice struct {
	standby standbyNews
	relays  []string
	from    *coordinatorProcess
	event   event.Event
	exited  bool
	status  int
	err     error
}

// supervisor keeps one coordinator running. One goroutine owns it. That never waits
// for the site, whose answer may be behind events that only it can read.
type supervisor struct {
	site        Site
	job         Job
	addresses   []Address
	hasStandbys bool
	standby     standbyNews // the last

	notices chan notice
	done    context.Context // ends when nobody reads notices any more
	waiters sync.WaitGroup

	live      []*coordinatorProcess // oldest first
	started   int
	tries     int // of those, since a round was saved
	takeBacks int
	replaced  int // the most replacements of workers that any of them has told of
	// roundAt is when the round began, or zero if none is open. A successor cannot know that until the store answers.
	roundAt time.Time
	// storeFailure is what the store keeps saying to one that has yet to take over.
	storeFailure string
	// lostAt is when one was first lost after the last round was saved or given up.
	lostAt    time.Time
	silences  int         // takeovers for silence since then
	silentFor int         // ticks since any of them wrote an event
	epoch     wire.Epoch  // the highest that any of them has held
	saved     event.Event // the last event that named the job and its saved rounds
	runID     string      // the job's, if it needs one
	committed bool
	published *report.Report // as a coordinator gave it once _SUCCESS was there
	// A coordinator that runs a round has no output yet, and withdraws any that an earlier one has published.
	publishedBy, openedBy wire.Epoch
}

// supervise runs a job's coordinators. running are the addresses of a rendezvous that this command has not started.
func supervise(ctx context.Context, site Site, job Job, running []string) *report.Report {
	own, err := addresses(site, identity.Coordinator, addressCount)
	if err != nil {
		return Stopped(job.Config, report.Refused, err)
	}
	standbys := job.Config.Coordinators
	job.Config.Coordinators, job.Config.Run = append(public(own), standbys...), rand.Text()
	if len(standbys) > 0 {
		job.Config.Command = job.Config.Run
	}

	done, finish := context.WithCancel(context.Background())
	s := &supervisor{site: site, job: job, addresses: own, hasStandbys: len(standbys) > 0, notices: make(chan notice, 1024), done: done}
	defer watchdog.Wait(done, s.waiters.Wait) // A site that is frozen answers only by being closed.
	defer s.watchStandbys(standbys)()
	defer finish()

	if job.Authority != nil {
		s.learnRelays(running)
	}
	if err := s.startNext(); err != nil {
		return Stopped(job.Config, report.Refused, err)
	}
	r, err := s.follow(ctx)
	if err == nil {
		return s.withUsage(s.unlessPublished(ctx, r))
	}
	if errors.Is(err, errCannotStart) && s.started == 1 {
		return Stopped(job.Config, report.Refused, err)
	}
	r = s.dismiss()
	if ctx.Err() != nil && s.hasStandbys && s.saved.Job != 0 && (r == nil || r.Epoch == 0) {
		// No coordinator in charge has stopped the job, so a standby would carry it on.
		if s.job.Config.Stop = true; s.startNext() == nil {
			r = s.awaitReport(stopTimeout)
		}
	}
	if r == nil {
		r = Stopped(job.Config, report.Failed, err)
		r.Job, r.RoundsSaved = s.saved.Job, int(s.saved.Round)
	}
	if r.Status != report.Succeeded {
		r.Reason = err.Error()
	}
	return s.withUsage(s.unlessPublished(ctx, r))
}

// withUsage completes a report that was made from the log, or by somebody who could not even read that.
func (s *supervisor) withUsage(r *report.Report) *report.Report {
	r.RaiseTo(s.job.Config.Used)
	r.RunID = cmp.Or(r.RunID, s.runID)
	if r.Status == report.Failed {
		admitted := 0 // Progress is told only now and then.
		for _, n := range s.job.Config.Admissions {
			admitted += max(n-1, 0)
		}
		r.Replacements = max(r.Replacements, s.replaced, admitted)
	}
	return r
}

// unlessPublished returns r, unless the job's output is committed although r says otherwise. A
// coordinator may be stopped or cut off between making _SUCCESS appear and saying so. If that cannot be found out, r says so.
func (s *supervisor) unlessPublished(ctx context.Context, r *report.Report) *report.Report {
	if r.Status == report.Succeeded || s.saved.Job == 0 {
		return r
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), LookTimeout)
	defer cancel()
	found, err := watchdog.Await(ctx, func(ctx context.Context) (*report.Snapshot, error) {
		out, err := store.Open(ctx, s.job.Config.Out)
		if err != nil {
			return nil, err
		}
		return location.ReadStatus(ctx, out)
	})
	if err == nil && found.Job == s.saved.Job && found.RoundsSaved > r.RoundsSaved { // We may not have heard of its last saves.
		r.RoundsSaved, r.Rounds, r.RowsOut, r.BytesOut, r.Files = found.RoundsSaved, found.Rounds, found.RowsOut, found.BytesOut, found.Files
	}
	_, damaged := errors.AsType[joblog.UnusableError](err)
	unanswered := err != nil && !errors.Is(err, store.ErrNotFound) && !damaged
	switch {
	case err == nil && found.Job == s.saved.Job && found.Status == report.Succeeded:
		return found.Report
	case unanswered && s.published != nil && s.publishedBy >= s.openedBy:
		return s.published
	case unanswered && r.Status == report.Failed && s.mayHavePublished(), r.Reason == errTakenOver.Error():
		r.Doubt()
	}
	return r
}

// mayHavePublished reports whether a coordinator can have made _SUCCESS appear without saying so. One that has opened no round may have found the job committed.
func (s *supervisor) mayHavePublished() bool {
	return s.committed || s.hasStandbys || s.saved.Round > 0 && s.openedBy < s.epoch
}

func (s *supervisor) replace(why string, crashed bool) error {
	if crashed || s.epoch == 0 {
		s.tries++
	}
	if s.tries == mostTries {
		return fmt.Errorf("%d coordinators in a row were lost without saving a round; the last %s", mostTries, why)
	}
	// Each may be lost before its own timeout, as the log does not show how long the others have waited.
	s.lostAt = cmp.Or(s.lostAt, time.Now())
	if timeout := s.job.Config.WithDefaults().RoundTimeout; time.Since(s.lostAt) > timeout && !s.standbyHasJob() {
		return fmt.Errorf("for over %v, one coordinator after another was lost without saving a round; the last %s", timeout, why)
	}
	s.job.Log("starting another coordinator: the last " + why)
	return s.startNext()
}

func (s *supervisor) startNext() error {
	l := &coordinatorProcess{address: s.started % addressCount, answered: make(chan struct{})}
	var old *coordinatorProcess
	if i := slices.IndexFunc(s.live, func(c *coordinatorProcess) bool { return c.address == l.address }); i >= 0 {
		old = s.live[i]
		s.live = slices.Delete(s.live, i, i+1)
	}
	config := s.job.Config
	config.Args = nil // they may be too long for a flag
	// Once the job has begun, no coordinator may begin it again: the location may
	// have been emptied, or be another job's by now.
	config.Takeover, config.Job = s.started > 0, s.saved.Job
	encoded, err := json.Marshal(config)
	if err != nil {
		return err
	}
	at := s.addresses[l.address]
	service := Service{
		Role: identity.Coordinator, Path: s.job.Executable, Addresses: []Address{at},
		Flags: []string{"--listen", at.Listen, "--advertise", at.Public, "--config", string(encoded)},
		Input: s.job.Config.Args,
		Events: lineFunc(func(line []byte) {
			var e event.Event
			if json.Unmarshal(line, &e) == nil && e.Kind != "" {
				s.notify(notice{from: l, event: e})
			}
		}),
	}
	s.waiters.Go(func() {
		if old != nil {
			old.signal(syscall.SIGKILL)
		}
		process, err := s.site.Start(service)
		if err == nil {
			l.process = process
		}
		close(l.answered)
		if err != nil {
			s.notify(notice{from: l, exited: true, err: fmt.Errorf("%w: %w", errCannotStart, err)})
			return
		}
		status, err := process.Wait(s.done)
		if err != nil {
			status = signalled
		}
		s.notify(notice{from: l, exited: true, status: status})
	})
	s.live, s.started, s.silentFor = append(s.live, l), s.started+1, -startupTicks
	return nil
}

func (s *supervisor) notify(n notice) {
	select {
	case s.notices <- n:
	case <-s.done.Done():
	}
}

// follow returns a coordinator's report, or why there will be none.
func (s *supervisor) follow(ctx context.Context) (*report.Report, error) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-ticker.C:
			s.silentFor++
			if timeout := s.job.Config.WithDefaults().RoundTimeout; s.storeFailure != "" && !s.roundAt.IsZero() && time.Since(s.roundAt) > timeout && !s.standbyHasJob() {
				err = fmt.Errorf("round %d was not saved within %v: the job is waiting for the store: %s", s.saved.Round+1, timeout, s.storeFailure)
			} else if s.standbyHasFinished() {
				err = errFinishedElsewhere
			} else if s.silentFor >= silentTicks<<min(s.silences, mostDoublings) {
				s.silences++
				err = s.replace(fmt.Sprint("has been silent for ", time.Duration(s.silentFor)*tick), false)
			}
		case n := <-s.notices:
			if n.relays != nil {
				err = s.onRelays(n.relays)
			} else if n.from == nil {
				s.onStandby(n.standby)
			} else if n.err != nil {
				err = n.err
			} else if n.exited {
				err = s.onExit(n.from, n.status)
			} else if r := s.onEvent(n.from, n.event); r != nil && (r.Status == report.Succeeded || !s.isNeedless(n.from)) {
				return r, nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

func (s *supervisor) isNewest(l *coordinatorProcess) bool {
	return len(s.live) > 0 && s.live[len(s.live)-1] == l
}

// onEvent takes in a coordinator's event, and returns the job's report if the event carries it.
func (s *supervisor) onEvent(from *coordinatorProcess, e event.Event) *report.Report {
	from.hasWritten, s.silentFor = true, 0
	switch e.Kind {
	case event.TookOver:
		from.epoch, s.epoch, s.runID = e.Epoch, max(s.epoch, e.Epoch), e.RunID
		s.job.Config.Began = cmp.Or(s.job.Config.Began, time.Now())
		if s.storeFailure = ""; e.Round > s.saved.Round { // The log has a save that we never heard of.
			s.lostAt, s.roundAt = time.Time{}, time.Time{}
		}
	case event.Admitted:
		s.count(&s.job.Config.Admissions, e.Rank)
	case event.Retired:
		s.count(&s.job.Config.Retirements, e.Rank)
	case event.Progress:
		var p report.Progress
		if json.Unmarshal(e.Detail, &p) == nil {
			s.job.Config.Used.RaiseTo(p.Used)
			s.replaced = max(s.replaced, p.Replacements)
		}
		if from.epoch == 0 && s.isNewest(from) {
			s.storeFailure = p.StoreFailure
		} else if s.isNewest(from) {
			s.job.Config.Heard = cmp.Or(p.Clock, s.job.Config.Heard)
		}
	case event.Committed:
		s.committed, s.roundAt = true, time.Time{}
	case event.Published:
		s.committed, s.published, s.publishedBy = true, &report.Report{}, max(s.publishedBy, from.epoch)
		_ = json.Unmarshal(e.Detail, s.published) // The figures are optional.
		s.published.Status = report.Succeeded
	case event.Opened:
		s.openedBy, s.roundAt = max(s.openedBy, from.epoch), cmp.Or(s.roundAt, time.Now())
	case event.Saved:
		s.tries, s.silences, s.lostAt, s.roundAt = 0, 0, time.Time{}, time.Now()
	case event.Redone, event.RolledBack:
		s.lostAt, s.roundAt, s.openedBy = time.Time{}, time.Now(), max(s.openedBy, from.epoch)
	case event.Fenced:
		var successor coordinator.Successor
		from.lostToStandby = s.hasStandbys && json.Unmarshal(e.Detail, &successor) == nil && successor.SameRun
	case event.Ended:
		var r report.Report
		// A coordinator that was replaced may wake and find its workers gone, so only its success counts.
		if json.Unmarshal(e.Detail, &r) == nil && (s.isNewest(from) || r.Status == report.Succeeded) {
			if from.epoch == 0 && s.epoch > 0 && r.Status != report.Succeeded {
				// It never got to take over, so it does not know that the job had begun.
				r.Status, r.Job, r.RoundsSaved = report.Failed, s.saved.Job, int(s.saved.Round)
			}
			return &r
		}
	}
	if (e.Kind == event.TookOver || e.Kind == event.Saved) && e.Round >= s.saved.Round {
		s.saved = e
	}
	if from.epoch >= s.epoch {
		s.job.Watch(e)
	}
	return nil
}

func (s *supervisor) count(byRank *[]int, r wire.Rank) {
	if *byRank == nil {
		*byRank = make([]int, s.job.Config.Ranks)
	}
	if uint(r) < uint(len(*byRank)) {
		(*byRank)[r]++
	}
}

func (s *supervisor) onExit(l *coordinatorProcess, status int) error {
	i := slices.Index(s.live, l)
	if i < 0 {
		return nil
	}
	s.live = slices.Delete(s.live, i, i+1)
	switch newest := i == len(s.live); {
	case status == role.ExitFenced && len(s.live) > 0, !newest:
		return nil
	case s.isNeedless(l):
		return nil // Its silence starts another.
	case status == role.ExitFenced && l.lostToStandby && s.takeBacks < mostTakeBacks:
		s.takeBacks++ // The standby then stands by again.
		return s.replace("lost the job to a standby", false)
	case status == role.ExitFenced && l.epoch == s.epoch:
		// Starting another would have the two coordinators take the job from each other without end.
		return errTakenOver
	case status == role.ExitNoProgram && !l.hasWritten && s.started == 1:
		return fmt.Errorf("%w: its executable has no program named %q: name one that it gives to lockstep.Main or lockstep.Serve", errCannotStart, s.job.Config.Program)
	case status < signalled && !l.hasWritten && s.started == 1:
		advice := "the executable must give the job's program to lockstep.Main or lockstep.Serve"
		if status == exitPanic {
			advice = "if it has printed a panic, as of the program's Plan, that is why. Otherwise " + advice
		}
		return fmt.Errorf("the coordinator ended at once with status %d: %s", status, advice)
	case status == role.ExitResigned:
		return s.replace("lost touch with its workers or the store", false)
	default:
		return s.replace(fmt.Sprint("ended with status ", status), status < signalled)
	}
}

// dismiss asks the coordinators to end, and returns the report of one if it
// comes in time.
func (s *supervisor) dismiss() *report.Report {
	for _, l := range s.live {
		s.waiters.Go(func() { l.signal(syscall.SIGINT) })
	}
	r := s.awaitReport(dismissTimeout)
	if r == nil && s.committed {
		r = s.awaitReport(publishTimeout - dismissTimeout)
	}
	return r
}

func (s *supervisor) awaitReport(most time.Duration) *report.Report {
	timeout := time.After(most)
	for len(s.live) > 0 {
		select {
		case <-timeout:
			return nil
		case n := <-s.notices:
			if n.from == nil {
				s.onStandby(n.standby)
			} else if n.exited {
				s.live = slices.DeleteFunc(s.live, func(l *coordinatorProcess) bool { return l == n.from })
			} else if r := s.onEvent(n.from, n.event); r != nil {
				return r
			}
		}
	}
	return nil
}

// lineFunc makes a Writer of a function, for callers that write one line at a time.
type lineFunc func(line []byte)

func (f lineFunc) Write(line []byte) (int, error) {
	f(line)
	return len(line), nil
}
