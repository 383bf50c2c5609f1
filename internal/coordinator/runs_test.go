package coordinator

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/worker"
	"lockstep/store"
)

// copied returns the job of a copy of the location, whose next coordinator resumes it.
func (g *liveJob) copied() *liveJob {
	out := g.t.TempDir()
	if err := os.CopyFS(out, os.DirFS(g.out)); err != nil {
		g.t.Fatal(err)
	}
	return &liveJob{Deployment: g.Deployment, t: g.t, out: out}
}

// abandonedJob returns a job of the run "first", whose coordinator does not answer.
func abandonedJob(t *testing.T) *liveJob {
	g := newLiveJob(t)
	c := &Coordinator{
		Config:  Config{Settings: control.Settings{Out: g.out, Ranks: 2}, Run: "first", Coordinators: []string{"127.0.0.1:1", "127.0.0.1:2"}},
		Address: "127.0.0.1:1", Plan: func(context.Context, Config, machine.Plan) (*joblog.Plan, error) { return &g.plan, nil },
	}
	it.Must(c.prepare(t.Context(), func(wire.Job) {}))
	return g
}

func TestAJobAndItsCopyShareNoMessageAndNoObject(t *testing.T) {
	t.Parallel()
	stopped := abandonedJob(t)
	shared, _ := it.Serve(t, it.Must(rendezvous.New(stopped.Authority, rendezvous.Options{})).Serve, it.AnyPort, it.AnyPort)
	var keys sync.Map
	step := func(ctx context.Context, r *worker.Round) error {
		r.Serve(func(context.Context, wire.Rank, []byte) ([]byte, error) { return []byte(r.Settings.Out), nil })
		reply, err := r.Call(ctx, 1-r.Self.Rank, nil)
		if err != nil {
			return err
		}
		if string(reply) != r.Settings.Out {
			t.Errorf("the job in %s has a reply of the job in %s", r.Settings.Out, reply)
		}
		blob, err := r.Put(ctx, reply)
		if _, taken := keys.LoadOrStore(blob.Key, true); taken && err == nil {
			t.Errorf("both have written %s", blob.Key)
		}
		return err
	}
	host := worker.Host{Events: event.NewRecorder(io.Discard, ""), Programs: map[string]worker.Program{"": {Step: step}}}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	jobs := []*liveJob{stopped.copied(), stopped.copied()}
	for late, g := range jobs {
		g.adjust = func(c *Coordinator) {
			c.Address, c.Config.Run, c.Config.Rendezvous = g.address, g.out, []string{shared}
			c.Plan = func(context.Context, Config, machine.Plan) (*joblog.Plan, error) {
				return &joblog.Plan{Commit: true}, nil
			}
			c.Launch = func(_ context.Context, r wire.Rank, payload []byte) error {
				if int(r) == late { // Meanwhile the only worker with that rank is the other job's.
					time.Sleep(time.Second)
				}
				var invocation control.Invocation
				err := json.Unmarshal(payload, &invocation)
				workers.Go(func() { _ = host.Run(t.Context(), invocation) })
				return err
			}
		}
		g.startCoordinator()
	}
	for _, g := range jobs {
		if r := it.Await(t, g.reports); r.Status != report.Succeeded {
			t.Errorf("a job has %s: %s", r.Status, r.Reason)
		}
	}
}

func TestOnlyACoordinatorOfItsRunAdoptsAWorker(t *testing.T) {
	g := newLiveJob(t)
	lead := func(run string) *liveJob {
		g.adjust = func(c *Coordinator) { c.Config.Run = run }
		return g.startCoordinator()
	}
	p := lead("first").admit()
	if lead("second").welcomed(&p) {
		t.Error("another run has adopted it")
	}
	if !lead("first").welcomed(&p) {
		t.Error("its own run has not adopted it")
	}
}

func TestOnlyTheStandbyThatAJobNamesKeepsItsRun(t *testing.T) {
	t.Parallel()
	g := abandonedJob(t)
	config := it.Must(Standby(t.Context(), g.out, 0, g.Authority))
	for address, keeps := range map[string]bool{"127.0.0.1:2": true, ":2": true, "0.0.0.0:2": true, "127.0.0.2:2": false, ":3": false} {
		if run := config.ForStandbyAt(address).Run; (run == "first") != keeps {
			t.Errorf("at %s it leads the run %q", address, run)
		}
	}
	if it.Must(Standby(t.Context(), g.copied().out, 0, g.Authority)).ForStandbyAt("127.0.0.1:2").Run == "first" {
		t.Error("the standby of a copy leads the original's run")
	}
}

func TestNoWorkerIsAdoptedIntoALogThatHasLostItsRun(t *testing.T) {
	g := newLiveJob(t)
	lead := func(run string) *liveJob {
		g.adjust = func(c *Coordinator) { c.Config.Run = run }
		return g.startCoordinator()
	}
	lead("first").admit()
	backup := g.copied()
	p := lead("second").admit()
	if g.out = backup.out; lead("second").welcomed(&p) {
		t.Error("it was adopted")
	}
}

func TestAWorkerOfAnEarlierRunIsDismissed(t *testing.T) {
	g := newLiveJob(t)
	p := g.startCoordinator().admit()
	g.adjust = func(c *Coordinator) { c.Config.Run = "second" }
	conn := it.Dial(t, g.startCoordinator().address, p.credential)
	_ = wire.WriteMessage(conn, p.hello)
	var down control.Down
	if err := wire.ReadMessage(conn, control.MaxMessage, &down); err != nil || down.Dismiss == "" || down.Epoch < 2 {
		t.Errorf("it is told %+v: %v", down, err)
	}
}

// gate is a writer that blocks while it is locked.
type gate struct{ sync.Mutex }

func (g *gate) Write(p []byte) (int, error) {
	g.Lock()
	defer g.Unlock()
	return len(p), nil
}

func TestOnlyTheRunningLoopOfItsOwnJobIsASignOfLifeToAStandby(t *testing.T) {
	t.Parallel()
	g, events := newLiveJob(t), &gate{}
	g.adjust = func(c *Coordinator) { c.Events = event.NewRecorder(events, "") }
	g.startCoordinator().admit()
	credential := it.Must(g.Authority.Issue(identity.Name{Role: identity.Coordinator}))
	leader := leaderWatch{config: credential.TLS(identity.Only(identity.Coordinator))}
	defer leader.keep(0)
	log := &joblog.History{Job: g.job}
	if err := log.CatchUp(t.Context(), it.Must(store.Open(t.Context(), g.out))); err != nil {
		t.Fatal(err)
	}
	log.Leader.Address = g.address
	if err := leader.call(t.Context(), log); err != nil {
		t.Fatal(err)
	}
	if leader.call(t.Context(), &joblog.History{Job: g.job + 1, Leader: log.Leader}) == nil {
		t.Error("another job's standby takes it for its leader")
	}
	events.Lock()
	defer events.Unlock()
	for began := time.Now(); leader.call(t.Context(), log) == nil; time.Sleep(machine.TickInterval) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("it seems alive though nobody reads its events")
		}
	}
}

func TestARunEndsWithTheNextResume(t *testing.T) {
	var log joblog.History
	for _, run := range []string{"first", "second"} {
		log.Entries = append(log.Entries, joblog.Entry{Takeover: &joblog.Takeover{Resumed: true, Config: it.Must(json.Marshal(Config{Run: run}))}})
	}
	if hasRun(&log, "first") || !hasRun(&log, "second") {
		t.Error("the wrong run goes on")
	}
}
