package worker

import (
	"context"
	"os"
	"strconv"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
)

// sendHeartbeats sends the periodic heartbeats. The figures for the report are three quarters of one, and
// those of a large job would fill a laptop's link. So the more ranks there are, the fewer heartbeats have them.
func (w *worker) sendHeartbeats(ctx context.Context) {
	const ranksPerBrief, mostBrief = 20, 12
	period := min(max(w.settings.Ranks/ranksPerBrief, 1), mostBrief)
	for ticks, n := time.Tick(control.HeartbeatInterval), int(w.self.Rank); ; n++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			w.sendHeartbeat(n%period != 0)
		}
	}
}

// heartbeat sends a whole one out of turn, so that the coordinator learns of a change at once.
func (w *worker) heartbeat() { w.sendHeartbeat(false) }

func (w *worker) sendHeartbeat(brief bool) {
	w.heartbeating.Lock()
	defer w.heartbeating.Unlock()
	status := w.exchange.Status()
	if status.Failed != nil {
		// If the step has returned already, nothing else would report this.
		w.reportFailure(status.Attempt, status.Failed)
	}
	heartbeat := &control.Heartbeat{
		Meshed: w.meshed.Load(), Usage: w.meter.usage(), Store: w.meter.stores.Contact(), HasMount: w.hasMount.Load(), Waiting: status.Waiting,
	}
	heartbeat.Usage.BytesStored, heartbeat.Latency = w.stored.Delivered(), w.latency()
	if m := w.mesh.Load(); m != nil {
		s, u := m.Stats(), &heartbeat.Usage
		heartbeat.Registered, heartbeat.Sandbox, heartbeat.Routes = true, s.Sandbox, m.Routes()
		heartbeat.FunctionMemory = functionMemory()
		u.Links, u.RendezvousMessages = int64(s.Links), s.RendezvousMessages
		u.BytesDirect, u.BytesForwarded, u.BytesRelayed = s.Direct, s.Forwarded, s.Relayed
		u.Frames = s.Frames
	}
	if u := heartbeat.Usage; brief {
		heartbeat.Brief, heartbeat.StoreBytes = true, u.StoreBytesRead+u.StoreBytesWritten
		heartbeat.Usage, heartbeat.Sandbox = report.Usage{}, report.Sandbox{}
	} else {
		heartbeat.Lengths = w.meter.clock.TakeLengths()
	}
	up := control.Up{Attempt: status.Attempt, Heartbeat: heartbeat}
	if r := w.round.Load(); r != nil && r.Attempt == status.Attempt {
		up.Serves = r.requests.Stateful()
		heartbeat.Rows, heartbeat.RowsOut = r.rows.Load(), r.rowsOut.Load()
		heartbeat.Calls, heartbeat.Milestone = r.calls.take(w.client.current()), r.passed.Load()
		heartbeat.Post, heartbeat.Rested = r.board.takePost(w.client.current()), r.board.rested.Load()
	}
	w.client.send(up)
}

func functionMemory() int64 {
	mebibytes, _ := strconv.ParseInt(os.Getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE"), 10, 64)
	return mebibytes << 20
}

// witness makes a request to the store whenever the coordinator asks for one. Heartbeats tell whether it was answered.
func (w *worker) witness(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.tryStore:
		}
		select {
		case <-w.storeOpen:
			_, _ = w.out.Get(ctx, joblog.Key(w.job, 0)) // No log has this entry.
		default:
		}
	}
}
