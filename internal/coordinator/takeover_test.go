package coordinator

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/build"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

func TestATakeoverThatGivesUpOnTheStoreFailsTheJobUnlessItIsAStandbys(t *testing.T) {
	for _, c := range []struct {
		config Config
		waits  bool
	}{{Config{}, false}, {Config{Succeeds: 1}, true}} {
		// The first Plan stands in for the store, whose client would try until the timeout.
		c.config.Settings = control.Settings{Out: t.TempDir(), Ranks: 1}
		heir := Coordinator{
			Config: c.config, Authority: it.New().Authority, Events: event.NewRecorder(io.Discard, ""), Listener: it.Must(net.Listen("tcp4", it.AnyPort)),
			Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) {
				return nil, store.ErrSilent
			},
			Launch: func(context.Context, wire.Rank, []byte) error { return nil },
		}
		r, err := heir.Run(t.Context())
		if errors.Is(err, ErrResigned) != c.waits || !c.waits && !strings.Contains(r.Reason, store.ErrSilent.Error()) {
			t.Errorf("%+v: %+v, %v", c, r, err)
		}
	}
}

func TestATakeoverCountsTheTimeThatHasPassed(t *testing.T) {
	for _, passed := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			log, config := newHarness(t, 1, Config{}).log, Config{Began: time.Now()}
			for range 3 {
				time.Sleep(passed)
				counted, uncounted := config.sinceLastEntry(log)
				if err := log.Apply(joblog.Entry{Number: log.Next(), At: log.Clock() + counted, Takeover: &joblog.Takeover{Spec: log.Leader.Spec, Uncounted: uncounted}}); err != nil {
					t.Fatal(err)
				}
			}
			if got := log.Report().WallSeconds; got != 3*passed.Seconds() || log.Clock() > time.Minute {
				t.Errorf("three times %v came to %g s, and to %v for the deadlines", passed, got, log.Clock())
			}
		})
	}
}

func TestATakeoverCountsAllTheTimeInWhichTheLastCoordinatorWasInCharge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Began: time.Now(), Heard: 10 * time.Minute}
		time.Sleep(time.Hour)
		if counted, uncounted := config.sinceLastEntry(newHarness(t, 1, Config{}).log); counted.Truncate(time.Minute) != 10*time.Minute || counted+uncounted != time.Hour {
			t.Errorf("it counts %v, and not %v", counted, uncounted)
		}
	})
}

func TestAReportsTimesIncludeTheTimeWithoutACoordinator(t *testing.T) {
	config := Config{Settings: control.Settings{Out: t.TempDir(), Ranks: 1}}
	heir := Coordinator{Config: config, Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) {
		return &joblog.Plan{}, nil
	}}
	found := it.Must(heir.prepare(t.Context(), func(wire.Job) {}))
	config.Takeover, config.Job, config.Began = true, found.Job, time.Now().Add(-time.Hour)
	heir.Config = config
	s := &harness{log: it.Must(heir.prepare(t.Context(), func(wire.Job) {})).Log}
	s.Machine = machine.New(config.ForMachine(), s.log)
	write := func() {
		a, _ := last[machine.Append](s)
		s.Appended(a.Entry)
	}
	s.hello(1, machine.FirstHolder(0), true)
	s.Closed(1, true)
	successor, _ := last[machine.Launch](s)
	s.hello(2, wire.Peer(successor), false)
	write() // It bars the first worker.
	s.finish(2)
	s.Planned(&joblog.Plan{})
	write()
	r := s.Report()
	times := []float64{r.Rounds[0].Opened, r.Rounds[0].Finished[0], r.Rounds[0].Saved}
	for _, i := range r.Incidents {
		times = append(times, i.At)
	}
	if len(times) != 6 || slices.Min(times) < time.Hour.Seconds() || slices.Max(times) > r.WallSeconds {
		t.Errorf("a job of %g s has the times %v", r.WallSeconds, times)
	}
}

func TestACoordinatorOfAnotherBuildLeadsNothing(t *testing.T) {
	out := t.TempDir()
	c := Coordinator{
		Config: Config{Settings: control.Settings{Out: out, Ranks: 1}, Build: build.ID{Executable: "submitted"}}, Build: build.ID{Executable: "edited"},
		Events: event.NewRecorder(io.Discard, ""), Listener: it.Must(net.Listen("tcp4", it.AnyPort)),
		Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) {
			return nil, errors.New("it planned")
		},
		Authority: it.New().Authority, Launch: func(context.Context, wire.Rank, []byte) error { return nil },
	}
	if r, err := c.Run(t.Context()); err != nil || r.Status != report.Refused || r.Reason != ErrOtherBuild.Error() {
		t.Errorf("it ended with %+v and %v", r, err)
	}
}
