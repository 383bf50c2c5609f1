package coordinator

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/internal/worker"
)

func writeForReaders(ctx context.Context, r *worker.Round) error {
	f, err := r.Output(ctx, "", 0, ".bin")
	if err != nil {
		return err
	}
	if _, err := f.Write(make([]byte, smallOutput+1)); err != nil {
		return err
	}
	return f.Close(1)
}

func TestMaxCostStopsTheWorkersOfARecheckAndAHigherOneResumesIt(t *testing.T) {
	t.Parallel()
	g := newLiveJob(t)
	meeting, _ := it.Serve(t, it.Must(rendezvous.New(g.Authority, rendezvous.Options{})).Serve, it.AnyPort, it.AnyPort)
	host := worker.Host{Events: event.NewRecorder(io.Discard, ""), Programs: map[string]worker.Program{"": {Step: writeForReaders}}}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	// Without a limit, the job is interrupted as it calls for a reader.
	run := func(limit float64) (r *report.Report, published bool) {
		called := make(chan struct{}, readerTries)
		g.adjust = func(c *Coordinator) {
			c.Address, c.Config.Rendezvous, c.Config.Ranks, c.Config.Takeover, c.Config.MaxCost = g.address, []string{meeting}, 1, false, limit
			c.Plan = func(_ context.Context, _ Config, last machine.Plan) (*joblog.Plan, error) {
				return &joblog.Plan{Commit: last.Save != nil}, nil
			}
			c.Launch = func(_ context.Context, _ wire.Rank, payload []byte) error {
				var invocation control.Invocation
				err := json.Unmarshal(payload, &invocation)
				if invocation.IsReaders() && limit == 0 {
					called <- struct{}{}
				} else {
					workers.Go(func() { _ = host.Run(t.Context(), invocation) })
				}
				return err
			}
		}
		select {
		case r = <-g.startCoordinator().reports:
		case <-called:
			g.interrupt()
			r = <-g.reports
		}
		_, err := os.Stat(filepath.Join(g.out, "_SUCCESS"))
		return r, err == nil
	}
	r, published := run(0)
	if published || r.Reason != machine.Interruption {
		t.Fatalf("before its recheck the job has %s: %s", r.Status, r.Reason)
	}
	halfAReader := report.Usage{Invocations: 1}.Cost(0).Dollars() / 2
	if r, published = run(r.Usage.Cost(0).Dollars() + halfAReader); published || !strings.Contains(r.Reason, "raise --max-cost") {
		t.Errorf("over its limit the job has %s: %s", r.Status, r.Reason)
	}
	if r, published = run(1); !published || r.Status != report.Succeeded {
		t.Errorf("with a higher limit the job has %s: %s", r.Status, r.Reason)
	}
}
