package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

const (
	progressInterval = 250 * time.Millisecond
	// A coordinator that has been replaced must let its workers go within its
	// successor's ReconnectGrace. Losing the location is rarer, and less urgent.
	fenceInterval, claimInterval = time.Second, 5 * time.Second
	// finalUsageTimeout is how long dismissed workers get to report their final usage, and the store to confirm an entry that is on its way.
	finalUsageTimeout = time.Second
	// publishGrace is how long a job that is interrupted after its commit may still publish.
	publishGrace = 5 * time.Second
)

// The reasons for which a coordinator stops although its job goes on.
var (
	ErrFenced   = errors.New("a later coordinator has taken the job over")
	ErrResigned = errors.New("the coordinator has lost touch with its workers or the store, and leaves the job to another")
	// ErrRegained is the ErrResigned of one that dismissed its workers for a later job, which was then refused.
	ErrRegained = fmt.Errorf("%w", ErrResigned)
)

// driver owns a Machine, which only its loop touches.
type driver struct {
	*Coordinator
	owner   *location.Owner // the loop replaces it if the job writes another claim
	log     *joblog.History
	machine *machine.Machine
	early   *earlyLaunches
	readers *readers
	conns   map[machine.Conn]workerConn
	// standbys are told if the job ends.
	standbys []net.Conn
	calls    chan func()
	tasks    sync.WaitGroup

	origin     time.Time // at which the job's clock read zero
	lastSeen   time.Time
	appending  bool
	publishing time.Duration

	ended   bool
	endedAt time.Time
	result  error
}

// post has the loop call f.
func (d *driver) post(ctx context.Context, f func()) {
	select {
	case d.calls <- f:
	case <-ctx.Done():
	}
}

// spawn runs work outside the loop, and then has the loop call the function that work returns.
func (d *driver) spawn(ctx context.Context, work func() func()) {
	d.tasks.Go(func() { d.post(ctx, work()) })
}

func (d *driver) end(result error) {
	if !d.ended {
		d.ended, d.endedAt, d.result = true, time.Now(), result
		d.tellStandbys()
	}
}

// steppedDown reports whether the coordinator is leaving the job to another.
func (d *driver) steppedDown() bool {
	return errors.Is(d.result, ErrFenced) || errors.Is(d.result, ErrResigned)
}

// run drives the machine until the job ends or passes to another coordinator. If
// interrupted is cancelled, it dismisses the workers before it returns.
func (d *driver) run(interrupted context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(interrupted))
	defer watchdog.Wait(ctx, d.tasks.Wait) // A Plan, or a read from a hung mount, may never return.
	defer cancel()
	d.lastSeen = time.Now()
	d.origin = d.lastSeen.Add(-d.log.Clock())
	d.readers = newReaders(d.Coordinator, d.log.Job)
	s := &server{job: d.log.Job, run: d.Config.run(), epoch: d.log.Epoch, leader: leaderOf(d.log), ranks: d.Config.Ranks, authority: d.Authority, driver: d}
	if !d.Config.Stop { // Otherwise tell has the listener, and no worker is wanted.
		s.tunnels = d.openTunnels(s.job, s.epoch)
		listeners := d.listenFor(s.job, s.epoch, d.Listener)
		d.spawn(ctx, func() func() {
			err := s.serve(ctx, listeners, s.handleIfRunning)
			return func() { d.fail(err) }
		})
	}
	defer context.AfterFunc(interrupted, func() {
		err := errors.New(machine.Interruption)
		d.post(ctx, func() { d.fail(err) })
		select {
		case <-ctx.Done():
		case <-time.After(publishGrace):
			d.post(ctx, func() { d.end(err) })
		}
	})()

	ticks, progress := time.Tick(machine.TickInterval), time.Tick(progressInterval)
	fence, claim := time.Tick(fenceInterval), time.Tick(claimInterval)
	for d.act(ctx); !d.done(); d.act(ctx) {
		var next func()
		select {
		case next = <-d.calls:
		case <-ticks:
			next = d.tick
		case <-progress:
			next = func() { d.announce(d.log, event.Progress, d.machine.Progress()) }
		case <-fence:
			next = func() { d.watchFence(ctx) }
		case <-claim:
			next = func() { d.watchClaim(ctx) }
		}
		// If this process was paused, another coordinator has probably taken over.
		// Safety does not need this check, but it avoids launching a thousand workers.
		if time.Since(d.lastSeen) > detector.Overdue && d.fenced(ctx) {
			return ErrFenced
		}
		before := d.lastSeen
		d.lastSeen = time.Now()
		d.machine.SetClock(d.lastSeen.Sub(d.origin))
		if pause := d.lastSeen.Sub(before); pause > detector.Overdue {
			d.machine.Woke(pause)
		}
		next()
	}
	return d.result
}

func (d *driver) done() bool {
	return d.ended && (d.steppedDown() || d.machine.Connected() == 0 && !d.appending || time.Since(d.endedAt) > finalUsageTimeout)
}

func (d *driver) fail(err error) {
	if err != nil {
		d.machine.Fail(control.FailureOf(err, control.Fail))
	}
}

func (d *driver) tick() {
	for _, c := range d.machine.Late() {
		if data, unanswered, err := d.conns[c].Silence(); err == nil {
			d.machine.Probed(c, data, unanswered)
		}
	}
	d.machine.Tick()
}

// fenced reports whether someone else has written the log's next entry.
func (d *driver) fenced(ctx context.Context) bool {
	return !d.appending && lookForEntry(ctx, d.owner, d.log.Next()) == nil
}

func lookForEntry(ctx context.Context, o *location.Owner, n uint32) error {
	ctx, cancel := context.WithTimeout(ctx, fenceInterval)
	defer cancel()
	_, err := o.Store.Get(ctx, joblog.Key(o.Job, n))
	return err
}

// locationLost returns an error if the job is known to have lost its location.
func locationLost(ctx context.Context, o *location.Owner) error {
	ctx, cancel := context.WithTimeout(ctx, fenceInterval)
	defer cancel()
	if err := o.Check(ctx); errors.Is(err, location.ErrLost) {
		return err
	}
	return nil
}

// superseded returns an error if the job has passed to another coordinator, or
// the location to another job.
func (d *driver) superseded(ctx context.Context) error {
	if d.fenced(ctx) {
		return ErrFenced
	}
	if errors.Is(d.result, ErrResigned) {
		return nil // Its successor will find out, and should not be kept waiting.
	}
	if f, ok := errors.AsType[*control.Failure](d.result); ok && f.Recovery == control.Refuse {
		return nil // Only the report of a refusal gives the location back to the job before.
	}
	return locationLost(ctx, d.owner)
}

// A Successor is the detail of the event with which a coordinator says that it is fenced.
type Successor struct {
	// SameRun says that nobody is known to have run the command again.
	SameRun bool `json:"same_run"`
}

// successor reads on in the log, to see who has taken the job.
func (d *driver) successor(ctx context.Context) Successor {
	ctx, cancel := context.WithTimeout(ctx, fenceInterval)
	defer cancel()
	for n := d.log.Next(); ; n++ {
		if e, err := joblog.Read(ctx, d.owner.Store, d.log.Job, n); err != nil || e.Takeover != nil {
			return Successor{SameRun: err != nil || !e.Takeover.Resumed}
		}
	}
}

// watchFence stops a coordinator that has been superseded, to avoid wasted work.
// Safety does not depend on it. It also shows whether the store answers.
func (d *driver) watchFence(ctx context.Context) {
	owner, n := d.owner, d.log.Next()
	d.spawn(ctx, func() func() {
		err := lookForEntry(ctx, owner, n)
		return func() {
			if err == nil && !d.appending && d.log.Next() == n {
				d.end(ErrFenced)
				return
			}
			d.machine.StorePolled(err == nil || errors.Is(err, store.ErrNotFound), store.ClientOf(ctx).Contact())
		}
	})
}

// watchClaim does the same for a job that has lost its location.
func (d *driver) watchClaim(ctx context.Context) {
	owner := d.owner
	d.spawn(ctx, func() func() {
		_, err := d.unlessReclaimed(ctx, owner, locationLost(ctx, owner))
		return func() { d.fail(err) }
	})
}

// unlessReclaimed returns err, unless that is the loss of the location to a job which is then
// refused. It then returns the job's new claim. It waits for that, and so is not for the loop.
func (d *driver) unlessReclaimed(ctx context.Context, o *location.Owner, err error) (*location.Owner, error) {
	if errors.Is(err, location.ErrLost) {
		if again := location.Reclaim(ctx, o.Store, o.Job); again != nil {
			d.post(ctx, func() { d.owner = again })
			return again, nil
		}
	}
	return nil, err
}

// act performs the machine's pending actions.
func (d *driver) act(ctx context.Context) {
	for len(d.machine.Actions) > 0 {
		actions := d.machine.Actions
		d.machine.Actions = nil
		for _, a := range actions {
			d.perform(ctx, a)
		}
		for _, a := range actions {
			if e, ok := a.(event.Event); ok {
				d.Events.Sent(e)
			}
		}
	}
}

func (d *driver) perform(ctx context.Context, action machine.Action) {
	switch a := action.(type) {
	case event.Event:
		d.Events.Announce(a)
	case machine.Send:
		if s, ok := d.conns[a.To]; ok {
			select {
			case s.outbox <- &a.Message:
			default:
				s.reset()
			}
		}
	case machine.Hangup:
		if s, ok := d.conns[a.Conn]; ok {
			_ = s.SetDeadline(time.Now().Add(lingerTimeout))
			close(s.outbox)
			delete(d.conns, a.Conn)
		}
	case machine.Launch:
		ticket := control.Ticket{Job: d.log.Job, Peer: wire.Peer{Rank: a.Rank, Incarnation: a.Incarnation}}
		early := d.early.take(ticket)
		d.spawn(ctx, func() func() {
			err := d.launchOnce(ctx, early, ticket)
			return func() { d.machine.Launched(a.Rank, err) }
		})
	case machine.CheckQuota:
		d.spawn(ctx, func() func() {
			atQuota := d.AtQuota != nil && d.AtQuota(ctx, a.Rank)
			return func() { d.machine.QuotaChecked(a.Rank, atQuota) }
		})
	case machine.AskCrash:
		if job := d.log.Job; d.Crash != nil {
			d.spawn(ctx, func() func() {
				how := d.Crash(ctx, job, a.Worker, a.HungUp)
				return func() { d.machine.Crashed(a.Worker.Rank, how) }
			})
		}
	case machine.Plan:
		config := d.forProgram()
		d.spawn(ctx, func() func() {
			next, err := d.Plan(ctx, config, a)
			if err != nil {
				return func() { d.machine.NotPlanned(control.FailureOf(err, control.Fail)) }
			}
			return func() { d.machine.Planned(next) }
		})
	case machine.Append:
		d.append(ctx, a.Entry, 0)
	case machine.Discard:
		d.discard(ctx, a.Uploads)
	case machine.Publish:
		d.publish(ctx)
	case machine.End:
		d.end(a.Failure)
	case machine.Resign:
		d.end(ErrResigned)
	}
}

// forProgram returns the job's configuration with what the workers have said of themselves.
func (d *driver) forProgram() Config {
	config := d.Config
	config.Memory, config.Exchange = d.machine.Memory(), d.machine.Exchange()
	return config
}

// launchOnce launches a worker, unless that was done early.
func (d *driver) launchOnce(ctx context.Context, early <-chan error, ticket control.Ticket) error {
	if early == nil {
		return d.launch(ctx, ticket)
	}
	select {
	case err := <-early:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Coordinator) launch(ctx context.Context, ticket control.Ticket) error {
	// Our own address goes first, so that a new worker tries it first.
	addresses := []string{c.Address}
	for _, a := range c.Config.Coordinators {
		if a != c.Address {
			addresses = append(addresses, a)
		}
	}
	ticket.Signature = ticketSignature(c.Authority, ticket, c.Config.run())
	pass, err := c.passFor(ticket)
	if err != nil {
		return err
	}
	payload, err := json.Marshal(control.Invocation{Ticket: ticket, Root: c.Authority.Root(), Coordinators: addresses, Pass: pass, ShowExecutable: c.Config.Build.Executable != ""})
	if err != nil {
		return err
	}
	return c.Launch(c.Config.onHostsWithOut(ctx, ticket.Job), ticket.Rank, payload)
}

// append writes an entry. A try after the first has a pause.
func (d *driver) append(ctx context.Context, e joblog.Entry, pause time.Duration) {
	d.appending = true
	owner := d.owner
	var entries []joblog.Entry
	if pause == 0 && (e.Save != nil || e.Redo != nil) {
		entries = append(slices.Clip(d.log.Entries), e)
	}
	d.spawn(ctx, func() func() {
		givenUp := owner.ListGivenUp(ctx, entries)
		if e.Redo != nil && e.Redo.Lost != "" {
			// A job that has lost its location misses its checkpoints too, and going back cannot help.
			if _, err := d.unlessReclaimed(ctx, owner, locationLost(ctx, owner)); err != nil {
				return func() { d.end(err) }
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
		err := joblog.Write(ctx, owner.Store, e)
		if err == nil {
			_ = givenUp.Remove(ctx) // What stays only takes room.
		}
		return func() {
			switch {
			case errors.Is(err, store.ErrExists):
				d.end(ErrFenced)
			case control.MayPass(err) && d.machine.NotAppended(err):
				d.append(ctx, e, fenceInterval)
			case err != nil:
				// The entry may be there all the same, so appending stays set.
				d.fail(fmt.Errorf("writing the job's log: %w", err))
			default:
				d.appending = false
				d.machine.Appended(e)
				if e.Next != nil && e.Next.DiscardAll && !e.Next.Commit {
					d.discardWithdrawn(ctx)
				}
			}
		}
	})
}

// discardWithdrawn frees the room of files that the job is about to write again. No rollback brings one of them back.
func (d *driver) discardWithdrawn(ctx context.Context) {
	uploads := make([]store.Staged, len(d.log.Withdrawn))
	for i, f := range d.log.Withdrawn {
		uploads[i] = f.Staged
	}
	d.discard(ctx, uploads)
}

func (d *driver) discard(ctx context.Context, uploads []store.Staged) {
	s := d.owner.Store
	d.tasks.Go(func() { _ = s.Discard(ctx, uploads) }) // Publishing and tidying discard whatever this leaves.
}

func (d *driver) publish(ctx context.Context) {
	began, owner := time.Now(), d.owner
	publishing, stop := d.readers.withinMaxCost(d.readers.forPublishing(ctx, d.log), d.machine.Usage())
	d.spawn(ctx, func() func() {
		defer stop(nil)
		// The log is committed, so the loop does not change it until we answer.
		_, err := watchdog.Run(publishing, "publishing the output", d.Config.RoundTimeout, func(ctx context.Context) (_ any, err error) {
			for owner != nil {
				owner, err = d.unlessReclaimed(ctx, owner, owner.Publish(ctx, d.log))
			}
			return nil, err
		})
		if err == nil {
			// With what the log knows of the report, in case this process does not live to give the rest.
			detail, _ := json.Marshal(d.log.Report())
			d.Events.Record(event.Event{Kind: event.Published, Job: d.log.Job, Rank: event.NoRank, Epoch: d.log.Epoch, Detail: detail})
		}
		return func() {
			d.publishing += time.Since(began)
			if loss, ok := errors.AsType[*control.Failure](err); ok && loss.Recovery == control.RollBack {
				d.machine.FileLost(loss)
			} else {
				d.end(err)
			}
		}
	})
}

// report returns the report of a job that has ended.
func (d *driver) report(ctx context.Context) *report.Report {
	r := d.machine.Report()
	r.PublishSeconds = d.publishing.Seconds()
	r.Usage.Add(d.readers.count(report.Usage{}))
	own := store.ClientOf(ctx).Requests()
	r.Usage.Add(report.Usage{StoreReads: own.Reads, StoreWrites: own.Writes + own.Lists, StoreRetries: own.Retries})
	return r
}
