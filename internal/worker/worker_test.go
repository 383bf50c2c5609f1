package worker

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"lockstep/internal/net/mesh"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/spent"
	"lockstep/store"
)

func TestAWorkerWithAnotherVersionOfTheProgramRefusesTheJob(t *testing.T) {
	deployed := Program{Version: "1", Step: func(context.Context, *Round) error { return nil }}
	w := &worker{Host: Host{Programs: map[string]Program{"count": deployed}}, settings: &control.Settings{Program: "count", Version: "2"}}
	f := control.FailureOf(w.joinMesh(t.Context()), control.Replace)
	if f.Recovery != control.Refuse || !strings.Contains(f.Reason, "deploy the program again") {
		t.Errorf("it ended with %+v", f)
	}
}

func TestAWorkerProbesForAsLongAsItsCoordinatorAsks(t *testing.T) {
	const ranks = 3
	deployment := it.New().WithRanks(ranks)
	address, _ := it.Serve(t, it.Must(rendezvous.New(deployment.Authority, rendezvous.Options{})).Serve, it.AnyPort, it.AnyPort)
	w := new(worker)
	for r := range wire.Rank(ranks) {
		m := it.Must(mesh.Start(t.Context(), mesh.Config{
			Credential: deployment.Worker(1, r, 1), Ranks: ranks, Rendezvous: []string{address},
			Deliver: func(wire.Frame) {}, Lost: func(wire.Rank) {},
		}))
		t.Cleanup(func() { _ = m.Wait() })
		w.mesh.Store(m)
	}
	for _, probe := range []bool{true, false} {
		for end := time.Now().Add(it.Timeout); (w.mesh.Load().Routes().Loss != nil) != probe; time.Sleep(10 * time.Millisecond) {
			if err := w.handle(t.Context(), control.Down{Probe: probe}); err != nil || time.Now().After(end) {
				t.Fatalf("with Probe %v, it reports %+v, and the error is %v", probe, w.mesh.Load().Routes(), err)
			}
		}
	}
}

// A round's failure would count against the worker, and a third fail a job that is to be refused.
func TestARoundLeavesItToItsWorkerToReportTheEndOfTheMesh(t *testing.T) {
	deployment := it.New().WithRanks(2)
	address, _ := it.Serve(t, it.Must(rendezvous.New(deployment.Authority, rendezvous.Options{})).Serve, it.AnyPort, it.AnyPort)
	ctx, end := context.WithCancel(t.Context())
	m := it.Must(mesh.Start(ctx, mesh.Config{
		Credential: deployment.Worker(1, 0, 1), Ranks: 2, Rendezvous: []string{address}, Deliver: func(wire.Frame) {}, Lost: func(wire.Rank) {},
	}))
	end()
	_ = m.Wait()

	r, ready := roundOf(t, nil, control.Start{Attempt: wire.Attempt{Round: 1}}), make(chan struct{})
	close(ready)
	w := r.w
	w.mesh.Store(m)
	_, clock := spent.Start(ctx)
	w.storeOpen, w.registered, w.meter, w.settings.RequireDirect = ready, ready, newMeter(store.ClientOf(ctx), clock), true
	client, conn, coordinator := dialFakeCoordinator(t)
	go io.Copy(io.Discard, coordinator)
	w.client, client.conn = client, conn
	if r.run(); client.outcome != nil {
		t.Errorf("it has reported %+v", client.outcome.Failure)
	}
}
