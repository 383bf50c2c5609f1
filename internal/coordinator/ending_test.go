package coordinator

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

func TestAStandbyReadsARestoredLogAnew(t *testing.T) {
	t.Parallel()
	g, second := newLiveJob(t), it.Must(net.Listen("tcp4", it.AnyPort))
	c := &Coordinator{
		Config: Config{Settings: control.Settings{Out: g.out, Ranks: 1}, Run: "first"}, Address: "127.0.0.1:1", // where nobody answers
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	job := it.Must(c.prepare(t.Context(), func(wire.Job) {})).Job
	c.Config.Job, c.Config.Takeover, c.Address = job, true, second.Addr().String()
	it.Must(c.prepare(t.Context(), func(wire.Job) {}))
	configs := make(chan Config, 1)
	go func() {
		config, _ := Standby(t.Context(), g.out, job, g.Authority)
		configs <- config
	}()
	call := it.Must(second.Accept()) // So it has read the second entry.
	err := errors.Join(os.Remove(filepath.Join(g.out, joblog.CopyKey(job, 2))), os.Remove(filepath.Join(g.out, joblog.Key(job, 2))))
	if err := errors.Join(err, second.Close(), call.Close()); err != nil {
		t.Fatal(err)
	}
	if config := it.Await(t, configs); config.Succeeds != 1 || config.Run == "first" {
		t.Errorf("it follows entry %d, with the workers of run %q", config.Succeeds, config.Run)
	}
}

func TestAStandbyTakesOverThoughACopyHasItsLeadersPort(t *testing.T) {
	t.Parallel()
	for _, isStopped := range []bool{false, true} {
		g, port, original := newLiveJob(t), it.Must(net.Listen("tcp4", it.AnyPort)), t.TempDir()
		c := &Coordinator{
			Config:  Config{Settings: control.Settings{Out: original, Ranks: 2}, Command: "original", Coordinators: []string{port.Addr().String()}},
			Address: port.Addr().String(), Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
		}
		g.job = it.Must(c.prepare(t.Context(), func(wire.Job) {})).Job
		if err := os.CopyFS(g.out, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		g.adjust = func(c *Coordinator) {
			_ = c.Listener.Close()
			if c.Listener, c.Config.Command = port, "copy"; isStopped {
				c.Config.Stop, c.Config.Out = true, t.TempDir() // It cannot log that, and so stays to tell of it.
			}
		}
		g.startCoordinator()
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		if _, err := Standby(ctx, original, 0, g.Authority); err != nil {
			t.Errorf("stopped %t: %v", isStopped, err)
		}
	}
}

func TestAStandbyChargesTheRoundOnlyWithTimeThatItHasSeenPass(t *testing.T) {
	t.Parallel()
	g, port := newLiveJob(t), it.Must(net.Listen("tcp4", it.AnyPort))
	seen := make(chan struct{})
	c := &Coordinator{
		Config:    Config{Settings: control.Settings{Out: g.out, Ranks: 1}},
		Authority: g.Authority, Listener: seenListener{port, seen}, Address: port.Addr().String(),
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	log := it.Must(c.prepare(t.Context(), func(wire.Job) {})).Log
	fallSilent, configs := c.tell(t.Context(), ending{}), make(chan Config, 1)
	go func() {
		config, _ := Standby(t.Context(), g.out, 0, g.Authority)
		configs <- config
	}()
	for range 2 {
		it.Await(t, seen)
	}
	fallSilent()
	config := it.Await(t, configs)
	config.Began = config.Began.Add(-time.Hour) // as after slow planning, or by a leader's clock that is behind
	if counted, uncounted := config.sinceLastEntry(log); counted > 5*time.Minute || counted+uncounted < time.Hour {
		t.Errorf("it counts %v, and not %v", counted, uncounted)
	}
}

func TestTheStandbyOfACopyIsNotTheOriginalCommands(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	c := &Coordinator{
		Config:  Config{Settings: control.Settings{Out: t.TempDir(), Ranks: 1}, Command: "original"},
		Address: "127.0.0.1:1", Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	it.Must(c.prepare(t.Context(), func(wire.Job) {}))
	if err := os.CopyFS(g.out, os.DirFS(c.Config.Out)); err != nil {
		t.Fatal(err)
	}
	for out, want := range map[string]string{c.Config.Out: "original", g.out: ""} {
		if config, err := Standby(t.Context(), out, 0, g.Authority); err != nil || config.Command != want {
			t.Errorf("it would tell the command %q of its success, not %q: %v", config.Command, want, err)
		}
	}
}

func TestACommandHearsThatItsStandbyLeadsAndHasSucceeded(t *testing.T) {
	t.Parallel()
	g, port := newLiveJob(t).startCoordinator(), it.Must(net.Listen("tcp4", it.AnyPort))
	leads, reports := make(chan wire.Job, 1000), make(chan *report.Report, 1000)
	standby := Coordinator{Authority: g.Authority, Listener: port}
	defer standby.tell(t.Context(), ending{Command: "ours", Succeeded: &report.Report{RowsOut: 7}})()
	defer WatchStandbys(t.Context(), g.Authority, "ours", []string{g.address, port.Addr().String()},
		func(job wire.Job) { leads <- job }, func(r *report.Report) { reports <- r })()
	if job, r := it.Await(t, leads), it.Await(t, reports); job != g.applicant().hello.Job || r.RowsOut != 7 {
		t.Errorf("it has heard of job %v and %d rows", job, r.RowsOut)
	}
}

type slowPuts struct {
	store.Store
	stored bool
}

func (s *slowPuts) Put(ctx context.Context, _ string, _ ...[]byte) error {
	time.Sleep(3 * reportTimeout)
	s.stored = ctx.Err() == nil
	return ctx.Err()
}

func TestASlowStoreStillGetsTheStopOfAJobWithStandbys(t *testing.T) {
	c := &Coordinator{
		Config: Config{Settings: control.Settings{Out: t.TempDir(), Ranks: 1}, Command: "with standbys"},
		Plan:   func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &joblog.Plan{}, nil },
	}
	owner := it.Must(c.prepare(t.Context(), func(wire.Job) {})).Owner
	puts := &slowPuts{Store: owner.Store}
	owner.Store = puts
	synctest.Test(t, func(t *testing.T) { c.tidy(t.Context(), owner, &report.Report{}, errors.New(machine.Interruption)) })
	if !puts.stored {
		t.Error("the report was given up")
	}
}

func TestTheTidyingOfASuccessGoesOnWhileTheStoreAnswers(t *testing.T) {
	const answers = time.Minute
	for name, c := range map[string]struct {
		result          error
		succeeds        int
		interrupt, want time.Duration
	}{
		"a success":      {interrupt: time.Hour, want: answers + tidyTimeout},
		"an interrupted": {interrupt: time.Second, want: time.Second + tidyTimeout},
		"a standby's":    {succeeds: 1, interrupt: time.Hour, want: tidyTimeout},
		"a failure":      {result: errors.New("failed"), interrupt: time.Hour, want: tidyTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.interrupt)
			defer cancel()
			began := time.Now()
			(&Coordinator{Config: Config{Succeeds: c.succeeds}}).whileTidying(ctx, c.result, func(ctx context.Context) {
				for ; ctx.Err() == nil; time.Sleep(time.Second / 8) {
					if time.Since(began) <= answers {
						watchdog.Feed(ctx)
					}
				}
			})
			if took := time.Since(began); (took - c.want).Abs() > time.Second/4 {
				t.Errorf("%s: it took %v", name, took)
			}
		})
	}
}
