package submit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/role"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

const killed = signalled + int(syscall.SIGKILL)

// scriptedSite is a Site whose processes do what the test says.
type scriptedSite struct {
	t       *testing.T
	started map[identity.Role]chan *actor
	result  chan *report.Report
	cancel  context.CancelFunc
	// Start returns only once answer is closed, if there is one.
	starting sync.Mutex
	answer   chan struct{}
}

type actor struct {
	Service
	signals chan syscall.Signal
	exit    chan int
}

func (s *scriptedSite) Platform() launch.Config { return launch.Config{} }

func (s *scriptedSite) Address(role identity.Role, n int) (Address, error) {
	address := fmt.Sprintf("%s:%d", role, n)
	return Address{address, address}, nil
}

func (s *scriptedSite) Start(service Service) (Process, error) {
	a := &actor{service, make(chan syscall.Signal, 4), make(chan int, 1)}
	s.starting.Lock()
	answer := s.answer
	s.starting.Unlock()
	s.started[service.Role] <- a
	if answer != nil {
		<-answer
	}
	return a, nil
}

func (a *actor) Signal(s syscall.Signal) { a.signals <- s }

func (a *actor) Wait(ctx context.Context) (int, error) {
	select {
	case status := <-a.exit:
		return status, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (a *actor) say(e event.Event) {
	event.NewRecorder(a.Events, "coordinator").Record(e)
	synctest.Wait()
}

func (a *actor) end(status report.Status) {
	detail, _ := json.Marshal(report.Report{Status: status, Reason: "its own reason", RoundsSaved: 2})
	a.say(event.Event{Kind: event.Ended, Detail: detail})
}

func (a *actor) config() (c coordinator.Config) {
	json.Unmarshal([]byte(a.Flags[slices.Index(a.Flags, "--config")+1]), &c)
	return c
}

// play submits a job on a fake clock, and gives script its first coordinator.
func play(t *testing.T, script func(s *scriptedSite, first *actor)) { playJob(t, Job{}, script) }

func playJob(t *testing.T, job Job, script func(s *scriptedSite, first *actor)) {
	playFromStart(t, job, func(s *scriptedSite, first *actor) {
		first.say(event.Event{Kind: event.TookOver, Epoch: 1})
		script(s, first)
	})
}

// playFromStart gives script a coordinator that has said nothing.
func playFromStart(t *testing.T, job Job, script func(s *scriptedSite, first *actor)) {
	job.Relays, job.Watch, job.Log = 1, func(event.Event) {}, func(string) {}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &scriptedSite{t: t, started: map[identity.Role]chan *actor{}, result: make(chan *report.Report, 1), cancel: cancel}
		for _, r := range []identity.Role{identity.Coordinator, identity.Rendezvous, identity.Relay} {
			s.started[r] = make(chan *actor, 100)
		}
		go func() { s.result <- Run(ctx, s, job) }()
		script(s, s.next())
	})
}

func (s *scriptedSite) next() *actor { return <-s.started[identity.Coordinator] }

func (s *scriptedSite) expect(status report.Status, reason string) *report.Report {
	s.t.Helper()
	r := <-s.result
	if r.Status != status || !strings.Contains(r.Reason, reason) {
		s.t.Errorf("the job %s with %q, want %s with %q", r.Status, r.Reason, status, reason)
	}
	return r
}

func TestACoordinatorThatSpeaksIsLeftAlone(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		for range 100 {
			time.Sleep(2 * time.Second)
			first.say(event.Event{Kind: event.Progress})
		}
		first.end(report.Refused)
		s.expect(report.Refused, "its own reason")
		if len(s.started[identity.Coordinator]) > 0 {
			t.Error("a second coordinator was started")
		}
	})
}

func TestADeadCoordinatorIsReplacedAtAnAddressThatWorkersKnow(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		first.exit <- killed
		second := s.next()
		address := second.Addresses[0].Public
		if first.config().Takeover || !second.config().Takeover {
			t.Error("only the second coordinator should wait for survivors")
		}
		if address == first.Addresses[0].Public || !slices.Contains(first.config().Coordinators, address) {
			t.Errorf("the second coordinator is at %s", address)
		}
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestOnceAJobHasBegunNoCoordinatorMayBeginAnother(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		first.say(event.Event{Kind: event.TookOver, Epoch: 1, Job: 7})
		first.exit <- killed
		second := s.next()
		if first.config().Job != 0 || second.config().Job != 7 {
			t.Errorf("they are given the jobs %v and %v", first.config().Job, second.config().Job)
		}
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestAFrozenCoordinatorCannotFailTheJobWhenItWakes(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		frozen := time.Now()
		second := s.next()
		if waited := time.Since(frozen); waited != 3*time.Second {
			t.Errorf("the silence lasted %v", waited)
		}
		second.say(event.Event{Kind: event.TookOver, Epoch: 2})
		first.end(report.Failed)
		first.exit <- role.ExitFenced
		synctest.Wait()
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestEachSilenceBuysTheNextCoordinatorMoreTime(t *testing.T) {
	play(t, func(s *scriptedSite, current *actor) {
		for _, step := range []struct {
			lastWord event.Kind
			seconds  float64
		}{{event.Progress, 3}, {event.Progress, 6}, {event.Progress, 12}, {event.Saved, 3}} {
			current.say(event.Event{Kind: step.lastWord})
			spoke := time.Now()
			current = s.next()
			if waited := time.Since(spoke); waited.Seconds() != step.seconds {
				t.Errorf("the silence lasted %v, want %v s", waited, step.seconds)
			}
		}
		current.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestAnOlderCoordinatorThatWinsTheLogIsFollowed(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		second := s.next()
		second.exit <- role.ExitFenced
		synctest.Wait()
		first.end(report.Failed)
		s.expect(report.Failed, "its own reason")
	})
}

func TestAJobThatHasBegunIsNotRefusedByAHeirThatCannotReadItsLog(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		first.say(event.Event{Kind: event.Saved, Round: 3})
		first.exit <- role.ExitResigned
		s.next().end(report.Refused)
		if r := s.expect(report.Failed, "its own reason"); r.RoundsSaved != 3 {
			t.Errorf("%d rounds are reported as saved", r.RoundsSaved)
		}
	})
}

func TestAJobTakenByAnotherCommandIsNotTakenBack(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		first.exit <- role.ExitFenced
		s.expect(report.Failed, "did not start")
	})
}

func TestCoordinatorsThatSaveNothingAreNotStartedForEver(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		s.expect(report.Failed, "without saving a round")
		if got := <-first.signals; got != syscall.SIGKILL {
			t.Errorf("the first got %v when its address was needed again", got)
		}
	})
}

func TestAFirstPlanThatPanicsIsNotTakenForAMissingProgram(t *testing.T) {
	playFromStart(t, Job{}, func(s *scriptedSite, first *actor) {
		first.exit <- exitPanic
		s.expect(report.Failed, "if it has printed a panic")
	})
}

func TestSavedRoundsExcuseAnyNumberOfDeaths(t *testing.T) {
	play(t, func(s *scriptedSite, current *actor) {
		for range 3 * mostTries {
			current.say(event.Event{Kind: event.Saved})
			current.exit <- killed
			current = s.next()
		}
		current.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestServicesComeBackUnlessTheyKeepCrashing(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		for range mostCrashes + 1 {
			(<-s.started[identity.Relay]).exit <- killed
			(<-s.started[identity.Relay]).exit <- 0
		}
		for range mostCrashes {
			(<-s.started[identity.Rendezvous]).exit <- 1
		}
		s.expect(report.Failed, "the rendezvous keeps ending")
	})
}

func TestAnInterruptLetsTheCoordinatorDismissItsWorkers(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		s.cancel()
		if got := <-first.signals; got != syscall.SIGINT {
			t.Errorf("the coordinator got %v", got)
		}
		first.end(report.Failed)
		if r := s.expect(report.Failed, "canceled"); r.RoundsSaved != 2 {
			t.Error("the coordinator's figures are lost")
		}
	})
}

func TestSavedRoundsAreCountedWithoutACoordinatorsReport(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		first.say(event.Event{Kind: event.Saved, Round: 3})
		s.cancel()
		if r := s.expect(report.Failed, "canceled"); r.RoundsSaved != 3 {
			t.Errorf("%d rounds are reported as saved", r.RoundsSaved)
		}
	})
}

func TestTheRecordKeepsAProgramsPrintingOutOfTheEvents(t *testing.T) {
	var events, text strings.Builder
	output := &OutputMerger{Events: &events, Text: &text}
	event.NewRecorder(output, "worker").Record(event.Event{Kind: event.Started})
	fmt.Fprintln(output, "hello")
	if strings.Count(events.String(), "\n") != 1 || text.String() != "hello\n" {
		t.Errorf("events %q, text %q", events.String(), text.String())
	}
}

func TestTheRecordHasEachRollbackOnce(t *testing.T) {
	var events strings.Builder
	recorder := event.NewRecorder(&OutputMerger{Events: &events}, "coordinator")
	for _, entry := range []uint32{7, 7, 9} {
		recorder.Record(event.Event{Kind: event.RolledBack, Entry: entry})
	}
	if strings.Count(events.String(), "\n") != 2 {
		t.Errorf("events %q", events.String())
	}
}

func TestEventsAreReadWhileTheSiteStartsACoordinator(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		// A lab's answer comes after the events that were written before it.
		s.starting.Lock()
		s.answer = make(chan struct{})
		s.starting.Unlock()
		second := s.next()
		for range 2000 {
			first.say(event.Event{Kind: event.Accepted})
		}
		close(s.answer)
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestAJobIsTakenBackFromAStandbyButNotWithoutEnd(t *testing.T) {
	lose := func(a *actor, sameRun bool) {
		detail, _ := json.Marshal(coordinator.Successor{SameRun: sameRun})
		a.say(event.Event{Kind: event.Fenced, Detail: detail})
		a.exit <- role.ExitFenced
	}
	job := Job{Config: coordinator.Config{Coordinators: []string{"standby"}}}
	playJob(t, job, func(s *scriptedSite, current *actor) {
		for range mostTakeBacks {
			lose(current, true)
			current = s.next()
			current.say(event.Event{Kind: event.TookOver, Epoch: 9})
		}
		lose(current, true)
		s.expect(report.Failed, "did not start")
	})
	playJob(t, job, func(s *scriptedSite, first *actor) {
		lose(first, false)
		s.expect(report.Failed, "did not start")
	})
}

func TestCoordinatorsThatResignShareOneTimeout(t *testing.T) {
	playJob(t, Job{Config: coordinator.Config{RoundTimeout: 3 * time.Second}}, func(s *scriptedSite, current *actor) {
		for i, lastWord := range []event.Kind{event.Progress, event.Progress, event.Saved, event.Progress, event.Progress} {
			if i > 0 {
				current = s.next()
			}
			time.Sleep(2 * time.Second)
			current.say(event.Event{Kind: lastWord})
			current.exit <- role.ExitResigned
		}
		s.expect(report.Failed, "for over 3s")
	})
}

// talk has a coordinator show for some seconds that it is alive, unless the job ends.
func (s *scriptedSite) talk(a *actor, seconds int) {
	for i := 0; i < seconds && len(s.result) == 0; i++ {
		time.Sleep(time.Second)
		a.say(event.Event{Kind: event.Progress})
	}
}

func TestASilentStoreIsWaitedForOnlyUntilTheRoundTimesOut(t *testing.T) {
	const timeout = 90 * time.Second
	playJob(t, Job{Config: coordinator.Config{RoundTimeout: timeout}}, func(s *scriptedSite, first *actor) {
		s.talk(first, 80)
		first.say(event.Event{Kind: event.Saved})
		saved := time.Now()
		s.talk(first, 70)
		first.exit <- role.ExitResigned
		second := s.next()
		detail, _ := json.Marshal(report.Progress{StoreFailure: "no answer from the store"})
		for i := 0; i < 70 && len(s.result) == 0; i++ {
			time.Sleep(time.Second)
			second.say(event.Event{Kind: event.Progress, Detail: detail})
		}
		if len(s.result) == 0 {
			second.end(report.Failed)
		}
		s.expect(report.Failed, "no answer from the store")
		if took := time.Since(saved); took < timeout || took > timeout+2*dismissTimeout {
			t.Errorf("it failed %v after its last round", took)
		}
	})
}

// The store may have the save, and only the successor can find that out.
func TestARoundWhoseSaveGotNoAnswerIsNotTakenForUnsaved(t *testing.T) {
	playJob(t, Job{Config: coordinator.Config{RoundTimeout: 100 * time.Second}}, func(s *scriptedSite, first *actor) {
		first.say(event.Event{Kind: event.Opened})
		s.talk(first, 95)
		first.exit <- role.ExitResigned
		second := s.next()
		if s.talk(second, 20); len(s.result) == 0 {
			second.say(event.Event{Kind: event.TookOver, Epoch: 2, Round: 1})
			second.end(report.Succeeded)
		}
		s.expect(report.Succeeded, "")
	})
}

func TestTimeThatWasNotTheRoundsDoesNotShortenAWaitForTheStore(t *testing.T) {
	for name, before := range map[string]func(s *scriptedSite, first *actor) *actor{
		"a round whose save only the log knows of": func(s *scriptedSite, first *actor) *actor {
			first.say(event.Event{Kind: event.Opened})
			s.talk(first, 80)
			first.exit <- killed
			second := s.next()
			second.say(event.Event{Kind: event.TookOver, Epoch: 2, Round: 1})
			second.say(event.Event{Kind: event.Opened})
			return second
		},
		"publishing what an earlier command committed": func(s *scriptedSite, first *actor) *actor {
			s.talk(first, 200)
			return first
		},
	} {
		t.Run(name, func(t *testing.T) {
			playJob(t, Job{Config: coordinator.Config{RoundTimeout: 90 * time.Second}}, func(s *scriptedSite, first *actor) {
				before(s, first).exit <- role.ExitResigned
				next := s.next()
				if s.talk(next, 60); len(s.result) == 0 {
					next.end(report.Succeeded)
				}
				s.expect(report.Succeeded, "")
			})
		})
	}
}

func TestAJobThatFailsWithoutItsLogStillCountsItsReplacements(t *testing.T) {
	for _, lastOneReports := range []bool{false, true} {
		playJob(t, Job{Config: coordinator.Config{RoundTimeout: time.Second}}, func(s *scriptedSite, first *actor) {
			detail, _ := json.Marshal(report.Progress{Replacements: 1})
			first.say(event.Event{Kind: event.Progress, Detail: detail})
			first.exit <- role.ExitResigned
			second := s.next()
			time.Sleep(2 * time.Second)
			if lastOneReports {
				second.end(report.Failed)
			} else {
				second.exit <- role.ExitResigned
			}
			if r := s.expect(report.Failed, ""); r.Replacements != 1 {
				t.Errorf("it counts %d replacements: %s", r.Replacements, r.Reason)
			}
		})
	}
}

func TestAReplacementSinceTheLastProgressIsCountedWithoutTheLog(t *testing.T) {
	job := Job{Config: coordinator.Config{RoundTimeout: time.Second}}
	job.Config.Ranks = 4
	playJob(t, job, func(s *scriptedSite, first *actor) {
		for _, rank := range []wire.Rank{0, 1, 2, 0, 2, 2} {
			first.say(event.Event{Kind: event.Admitted, Rank: rank})
		}
		first.exit <- role.ExitResigned
		second := s.next()
		time.Sleep(2 * time.Second)
		second.exit <- role.ExitResigned
		if r := s.expect(report.Failed, ""); r.Replacements != 3 {
			t.Errorf("it counts %d replacements", r.Replacements)
		}
	})
}

func TestAnInterruptThatNoCoordinatorHeardIsLoggedForTheStandbys(t *testing.T) {
	playJob(t, Job{Config: coordinator.Config{Coordinators: []string{"standby"}}}, func(s *scriptedSite, frozen *actor) {
		frozen.say(event.Event{Kind: event.TookOver, Epoch: 1, Job: 7})
		s.cancel()
		last := s.next()
		if c := last.config(); !c.Stop || c.Job != 7 {
			t.Errorf("it is started with %+v", c)
		}
		last.end(report.Failed)
		s.expect(report.Failed, "canceled")
	})
}

func TestAJobThatIsInterruptedOnceItIsPublishedHasSucceeded(t *testing.T) {
	for _, rows := range []int64{0, 5} {
		play(t, func(s *scriptedSite, first *actor) {
			first.say(event.Event{Kind: event.TookOver, Epoch: 1, Job: 7})
			first.say(event.Event{Kind: event.Published, Detail: fmt.Appendf(nil, `{"rows_out":%d}`, rows)})
			s.cancel()
			if rows == 0 { // It takes its time over tidying. The other never speaks again.
				time.Sleep(6 * time.Second)
				first.end(report.Succeeded)
			}
			if r := s.expect(report.Succeeded, ""); r.RowsOut != rows || rows == 0 && r.RoundsSaved != 2 {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestALaterCoordinatorIsToldWhenTheLastWasHeard(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		time.Sleep(time.Second)
		const heard = 7 * time.Millisecond // The job's clock has missed the rest.
		first.say(event.Event{Kind: event.Progress, Detail: []byte(`{"clock_ns":7000000}`)})
		second := s.next()
		if got := second.config().Heard; got != heard {
			t.Errorf("it was told %v, not %v", got, heard)
		}
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestALaterCoordinatorIsToldWhenTheRunBegan(t *testing.T) {
	play(t, func(s *scriptedSite, first *actor) {
		began := time.Now()
		time.Sleep(time.Second)
		first.exit <- killed
		second := s.next()
		if got := second.config().Began; !got.Equal(began) {
			t.Errorf("it was told %v, not %v", got, began)
		}
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestAnInterruptedCommandCountsTheSavesThatItHasNotHeardOf(t *testing.T) {
	dir := t.TempDir()
	out, _ := store.Open(t.Context(), dir)
	found, err := location.Submit(t.Context(), out, location.Submission{})
	if err != nil {
		t.Fatal(err)
	}
	first := joblog.Entry{Number: 1, Job: found.Job, Takeover: &joblog.Takeover{}, Next: &joblog.Plan{}}
	save := joblog.Entry{Number: 2, Job: found.Job, Save: &joblog.Save{Attempt: wire.Attempt{Round: 1}}, Next: &joblog.Plan{}}
	err = found.Begin(t.Context(), func(context.Context) error { return nil })
	if err := errors.Join(err, joblog.Write(t.Context(), out, first), joblog.Write(t.Context(), out, save)); err != nil {
		t.Fatal(err)
	}
	for job, counts := range map[wire.Job]bool{found.Job: true, found.Job + 1: false} {
		s := supervisor{saved: event.Event{Job: job}}
		s.job.Config.Out = dir
		r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed, Reason: "interrupted"})
		if (r.RoundsSaved == 1) != counts || r.Status != report.Failed || r.Reason != "interrupted" {
			t.Errorf("with its own job's log (%t), it has %s after %d rounds: %s", counts, r.Status, r.RoundsSaved, r.Reason)
		}
	}
}

func TestTheLocationHasTheLastWordOnAJobWhoseCoordinatorDidNotSayThatItPublished(t *testing.T) {
	dir := t.TempDir()
	out, _ := store.Open(t.Context(), dir)
	found, err := location.Submit(t.Context(), out, location.Submission{})
	if err != nil {
		t.Fatal(err)
	}
	e := joblog.Entry{Number: 1, Job: found.Job, Takeover: &joblog.Takeover{}, Next: &joblog.Plan{Commit: true}}
	if err := errors.Join(found.Begin(t.Context(), func(context.Context) error { return nil }), joblog.Write(t.Context(), out, e), found.Log.Apply(e)); err != nil {
		t.Fatal(err)
	}
	expect := func(job wire.Job, want report.Status) {
		s := supervisor{saved: event.Event{Job: job}}
		s.job.Config.Out = dir
		if r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed}); r.Status != want {
			t.Errorf("the job %s, and should have %s", r.Status, want)
		}
	}
	expect(found.Job, report.Failed)
	if err := found.Publish(t.Context(), found.Log); err != nil {
		t.Fatal(err)
	}
	expect(found.Job, report.Succeeded)
	expect(found.Job+1, report.Failed)

	// A damaged log fails the job for status and for the same command, whatever a coordinator has said.
	s := supervisor{saved: event.Event{Job: found.Job}, published: &report.Report{Status: report.Succeeded}}
	s.job.Config.Out = dir
	_, _ = out.Put(t.Context(), joblog.Key(found.Job, 1)), out.Put(t.Context(), joblog.CopyKey(found.Job, 1))
	if r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed}); r.Status != report.Failed {
		t.Errorf("with a damaged log the job has %s", r.Status)
	}
}

func TestAJobThatRunsARoundAgainHasNotSucceededByAnEarlierCoordinatorsWord(t *testing.T) {
	type said struct {
		by   wire.Epoch
		kind event.Kind
	}
	for _, c := range []struct {
		events []said
		want   report.Status
	}{
		{[]said{{1, event.Published}, {2, event.Opened}}, report.Failed},
		{[]said{{2, event.RolledBack}, {1, event.Published}}, report.Failed},
		{[]said{{2, event.Opened}, {2, event.Published}, {1, event.Opened}}, report.Succeeded},
	} {
		s := supervisor{saved: event.Event{Job: 1}}
		s.job.Config.Out, s.job.Watch = "unreachable://store", func(event.Event) {}
		for _, e := range c.events {
			s.onEvent(&coordinatorProcess{epoch: e.by}, event.Event{Kind: e.kind})
		}
		if r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed}); r.Status != c.want {
			t.Errorf("after %v the job has %s", c.events, r.Status)
		}
	}
}

func TestAnInterruptEndsAJobWhoseSiteNoLongerAnswers(t *testing.T) {
	play(t, func(s *scriptedSite, _ *actor) {
		s.starting.Lock()
		s.answer = make(chan struct{})
		s.starting.Unlock()
		defer close(s.answer)
		(<-s.started[identity.Relay]).exit <- signalled + 9
		s.next()
		s.cancel()
		time.Sleep(time.Minute)
		if len(s.result) == 0 {
			s.t.Error("the job is still waiting for the site")
		}
	})
}

func TestALaterCoordinatorIsToldHowManyWorkersEachRankHasHad(t *testing.T) {
	var job Job
	job.Config.Ranks = 3
	playJob(t, job, func(s *scriptedSite, first *actor) {
		for _, r := range []wire.Rank{0, 2, 0} {
			first.say(event.Event{Kind: event.Admitted, Rank: r})
		}
		first.say(event.Event{Kind: event.Retired, Rank: 2})
		first.exit <- killed
		second := s.next()
		if got := second.config(); !slices.Equal(got.Admissions, []int{2, 0, 1}) || !slices.Equal(got.Retirements, []int{0, 0, 1}) {
			t.Errorf("it was told %v and %v", got.Admissions, got.Retirements)
		}
		second.end(report.Succeeded)
		s.expect(report.Succeeded, "")
	})
}

func TestWhatAJobHasUsedOutlivesItsCoordinators(t *testing.T) {
	used := report.Usage{GBSeconds: 100, Invocations: 3}
	play(t, func(s *scriptedSite, first *actor) {
		for _, p := range []report.Progress{{Used: used}, {Label: "tidying"}} {
			detail, _ := json.Marshal(p)
			first.say(event.Event{Kind: event.Progress, Detail: detail})
		}
		first.exit <- role.ExitResigned
		second := s.next()
		if got := second.config().Used; got != used {
			t.Errorf("the next was told %+v", got)
		}
		second.end(report.Failed) // without having read the log
		if got := s.expect(report.Failed, "").Usage; got != used {
			t.Errorf("the report has %+v", got)
		}
	})
}

func TestCoordinatorsThatCrashAreCountedAndThoseThatAreKilledAreNot(t *testing.T) {
	play(t, func(s *scriptedSite, current *actor) {
		for range 3 * mostTries {
			current.exit <- killed
			current = s.next()
		}
		for range mostTries - 1 {
			current.exit <- exitPanic
			current = s.next()
		}
		current.exit <- exitPanic
		s.expect(report.Failed, "20 coordinators in a row")
	})
}

func TestACommandThatCannotTellWhetherItsJobSucceededSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		last        event.Kind
		hasStandbys bool
		out         string
		unsure      bool
	}{
		"in a round":           {event.Opened, false, "unreachable://store", false},
		"with a standby":       {event.Opened, true, "unreachable://store", true},
		"after the commit":     {event.Committed, false, "unreachable://store", true},
		"if the store answers": {event.Committed, true, t.TempDir(), false},
	} {
		s := supervisor{saved: event.Event{Job: 1, Round: 1}, hasStandbys: c.hasStandbys, epoch: 1, openedBy: 1}
		s.job.Config.Out, s.job.Watch = c.out, func(event.Event) {}
		s.onEvent(&coordinatorProcess{epoch: 1}, event.Event{Kind: c.last})
		r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed})
		if r.Status != report.Failed || r.Unsure != c.unsure || strings.Contains(r.Reason, "cannot tell") != c.unsure {
			t.Errorf("%s: it has %s: %s", name, r.Status, r.Reason)
		}
	}
}
