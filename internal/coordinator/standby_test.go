package coordinator

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

func TestAStandbyLeavesTheJobToACoordinatorThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	g.adjust = func(c *Coordinator) { c.Address = "127.0.0.1:1" } // where nobody answers
	g.startCoordinator().admit()
	config := it.Must(Standby(t.Context(), g.out, 0, g.Authority))

	g.adjust = nil
	g.startCoordinator()
	it.Await(t, g.launched)
	g.adjust = func(c *Coordinator) { c.Config = config }
	if r := it.Await(t, g.startCoordinator().reports); r != nil {
		t.Errorf("it has ended the job: %s", r.Reason)
	}
}

func TestAStandbyTakesOverWhereItHasStoodBy(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	c := &Coordinator{
		Config: Config{Settings: control.Settings{Out: g.out, Ranks: 1}}, Address: "127.0.0.1:1", // where nobody answers
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	it.Must(c.prepare(t.Context(), func(wire.Job) {}))
	copied, link := t.TempDir(), t.TempDir()+"/link"
	if err := errors.Join(os.CopyFS(copied, os.DirFS(g.out)), os.Symlink(g.out, link)); err != nil {
		t.Fatal(err)
	}
	for watched, want := range map[string]string{copied: copied, link: g.out} {
		if config := it.Must(Standby(t.Context(), watched, 0, g.Authority)); config.Out != want {
			t.Errorf("it watched %s, and takes over in %s", watched, config.Out)
		}
	}
}

func TestAStandbyHasNotFailedIfItsJobIsMovedAwayAsItSetsOut(t *testing.T) {
	t.Parallel()
	g := abandonedJob(t)
	config := it.Must(Standby(t.Context(), g.out, 0, g.Authority))
	if err := os.Rename(g.out, t.TempDir()+"/delivered"); err != nil {
		t.Fatal(err)
	}
	c := &Coordinator{Config: config, Authority: g.Authority, Listener: it.Must(net.Listen("tcp4", it.AnyPort)), Events: event.NewRecorder(io.Discard, "standby")}
	if r, err := c.Run(t.Context()); !errors.Is(err, ErrOver) {
		t.Errorf("it has ended with %+v, %v", r, err)
	}
	if left, err := os.ReadDir(g.out); !os.IsNotExist(err) {
		t.Errorf("it has left %v", left)
	}
}

func TestAStandbyTakesEverySpellingOfALocationThatAJobDoes(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	t.Setenv("AWS_REGION", "us-east-1")
	ctx, cancel := context.WithTimeout(t.Context(), standbyInterval/2)
	defer cancel()
	if _, err := Standby(ctx, "s3a://bucket/out", 0, it.New().Authority); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it has not stood by: %v", err)
	}
}

// refuseAnOverwrite leaves what a job does that has claimed the location, and is then refused.
func (g *liveJob) refuseAnOverwrite() {
	ctx := g.t.Context()
	noInputs := func() ([]joblog.Input, error) { return nil, nil }
	found := it.Must(location.Submit(ctx, it.Must(store.Open(ctx, g.out)), location.Submission{Overwrite: true, Inputs: noInputs}))
	err := found.Begin(ctx, func(context.Context) error { return nil })
	if err := errors.Join(err, found.WriteReport(ctx, &report.Report{Status: report.Refused})); err != nil {
		g.t.Fatal(err)
	}
}

func TestAStandbyAndATakeoverOutlastARefusedOverwrite(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	c := &Coordinator{
		Config: Config{Settings: control.Settings{Out: g.out, Ranks: 1}}, Address: "127.0.0.1:1", // where nobody answers
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	job := it.Must(c.prepare(t.Context(), func(wire.Job) {})).Job
	g.refuseAnOverwrite()
	config, err := Standby(t.Context(), g.out, job, g.Authority)
	if err != nil {
		t.Fatal("the standby has ended:", err)
	}
	g.refuseAnOverwrite()
	c.Config = config
	if found, err := c.prepare(t.Context(), func(wire.Job) {}); err != nil || found.Job != job {
		t.Error("the takeover has ended:", err)
	}
}

// seenListener says when it has accepted a connection.
type seenListener struct {
	net.Listener
	seen chan struct{}
}

func (l seenListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	select {
	case l.seen <- struct{}{}:
	default:
	}
	return conn, err
}

func TestAStandbyLeavesAStoppedJobAloneThoughTheStoreTookNoReport(t *testing.T) {
	t.Parallel()
	g, seen := newLiveJob(t), make(chan struct{})
	g.adjust = func(c *Coordinator) { c.Listener, c.Address = seenListener{c.Listener, seen}, g.address }
	g.startCoordinator()
	ended := make(chan error, 1)
	go func() {
		_, err := Standby(t.Context(), g.out, 0, g.Authority)
		ended <- err
	}()
	for range 3 {
		it.Await(t, seen)
	}
	if err := os.MkdirAll(filepath.Join(g.out, joblog.ReportKey(g.applicant().hello.Job), "in-the-way"), 0o777); err != nil {
		t.Fatal(err)
	}
	g.interrupt()
	if err := it.Await(t, ended); !errors.Is(err, ErrOver) {
		t.Errorf("it takes the job over, or fails: %v", err)
	}
}

// unloggedStop returns a job whose coordinator does not answer, and a function that
// starts one to stop it which can do nothing in the store.
func unloggedStop(t *testing.T) (g *liveJob, stop func()) {
	g = newLiveJob(t)
	spare := it.Must(net.Listen("tcp4", it.AnyPort))
	t.Cleanup(func() { _ = spare.Close() })
	g.adjust = func(c *Coordinator) {
		c.Address, c.Config.Coordinators = "127.0.0.1:1", []string{spare.Addr().String()}
	}
	g.startCoordinator().admit()
	return g, func() {
		g.adjust = func(c *Coordinator) {
			_ = c.Listener.Close()
			c.Listener, c.Config.Stop, c.Config.Out = spare, true, t.TempDir()
		}
		g.startCoordinator()
	}
}

func TestAStandbyHearsOfAStopThatCannotBeLogged(t *testing.T) {
	t.Parallel()
	g, stop := unloggedStop(t)
	stop()
	if _, err := Standby(t.Context(), g.out, 0, g.Authority); !errors.Is(err, ErrOver) {
		t.Errorf("it takes the job over, or fails: %v", err)
	}
}

func TestAStandbyThatHasSetOutHearsOfAStopThatCannotBeLogged(t *testing.T) {
	t.Parallel()
	g, stop := unloggedStop(t)
	config := it.Must(Standby(t.Context(), g.out, 0, g.Authority))
	if since := time.Since(config.Began); since < leaderTimeout-standbyInterval || since > time.Hour {
		t.Errorf("it takes the run to have begun %v ago", since)
	}
	g.adjust = func(c *Coordinator) { c.Config, c.Address = config, g.address }
	reports := g.startCoordinator().reports
	stop()
	if r := it.Await(t, reports); r != nil && r.Reason != machine.Interruption {
		t.Errorf("it has ended for another reason: %s", r.Reason)
	}
}

func TestAStandbyKnowsWhenTheRunBeganWhateverTheLeadersClockSays(t *testing.T) {
	for _, c := range []struct {
		skew    time.Duration
		watches bool
	}{{0, false}, {0, true}, {time.Hour, true}, {-time.Hour, true}} {
		synctest.Test(t, func(t *testing.T) {
			began, log := time.Now(), newHarness(t, 1, Config{}).log
			var start runStart
			time.Sleep(time.Minute)
			start.see(log, true)
			if c.watches {
				time.Sleep(time.Minute)
				log.Entries = append(log.Entries, joblog.Entry{At: time.Since(began)})
				start.see(log, true)
			}
			time.Sleep(time.Minute)
			start.see(log, false)
			if got := start.began(began.Add(c.skew)); !got.Equal(began) {
				t.Errorf("%+v: it is wrong by %v", c, got.Sub(began))
			}
		})
	}
}

func TestAStandbyWithAnotherSecretSaysSoAndLeavesALiveJobAlone(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	g.adjust = func(c *Coordinator) { c.Address = g.address }
	g.startCoordinator()
	if _, err := Standby(t.Context(), g.out, 0, it.New().Authority); !errors.Is(err, errOtherSecret) {
		t.Errorf("it takes the job over, or fails: %v", err)
	}
}

func TestAStandbyTakesOverThoughAnotherDeploymentHasItsLeadersPort(t *testing.T) {
	t.Parallel()
	g, other := newLiveJob(t), newLiveJob(t).startCoordinator()
	g.adjust = func(c *Coordinator) { c.Address = other.address }
	g.startCoordinator()
	if _, err := Standby(t.Context(), g.out, 0, g.Authority); err != nil {
		t.Error(err)
	}
}
