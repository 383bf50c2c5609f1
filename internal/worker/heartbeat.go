package worker

import (
	"context"
	"os"
	"strconv"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
)

// sendHeartbeats sends the periodic heartbeats.
func (w *worker) sendHeartbeats(ctx context.Context) {
	var run int
	keepTime(ctx, func() {
		if run++; !w.meter.stores.IsTransferring() {
			run = 0
		}
		w.transferring.Store(run >= control.TransferSamples)
	}, w.heartbeat)
}

// keepTime calls beat once in each heartbeat interval, and look TransferSamples times. It goes by
// the clock and does not count ticks, since a worker that is short of CPU misses most of them.
func keepTime(ctx context.Context, look, beat func()) {
	began := time.Now()
	ticker := time.NewTicker(control.HeartbeatInterval / control.TransferSamples)
	defer ticker.Stop()
	for due := control.HeartbeatInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		look()
		if age := time.Since(began); age >= due {
			due = age.Truncate(control.HeartbeatInterval) + control.HeartbeatInterval
			beat()
		}
	}
}

// heartbeat is also called out of turn, so that the coordinator learns of a change at once.
func (w *worker) heartbeat() {
	w.heartbeating.Lock()
	defer w.heartbeating.Unlock()
	status := w.exchange.Status()
	if status.Failed != nil {
		// If the step has returned already, nothing else would report this.
		w.reportFailure(status.Attempt, status.Failed)
	}
	heartbeat := &control.Heartbeat{
		Meshed: w.meshed.Load(), Usage: w.meter.usage(), Store: w.meter.stores.Contact(), Transferring: w.transferring.Load(), WaitsFor: status.WaitsFor,
	}
	if m := w.mesh.Load(); m != nil {
		s, u := m.Stats(), &heartbeat.Usage
		heartbeat.Registered, heartbeat.Sandbox, heartbeat.Routes = true, s.Sandbox, m.Routes()
		heartbeat.FunctionMemory = functionMemory()
		u.Links, u.RendezvousMessages = int64(s.Links), s.RendezvousMessages
		u.BytesDirect, u.BytesForwarded, u.BytesRelayed = s.Direct, s.Forwarded, s.Relayed
		u.Frames = s.Frames
		heartbeat.Moved = u.StoreBytesRead + u.StoreBytesWritten + s.Direct + s.Forwarded + s.Relayed + status.BytesSent
	}
	if r := w.round.Load(); r != nil && r.Attempt == status.Attempt {
		heartbeat.Rows, heartbeat.RowsOut = r.rows.Load(), r.rowsOut.Load()
		heartbeat.Calls, heartbeat.Milestone = r.calls.take(w.client.current()), r.passed.Load()
		heartbeat.Post, heartbeat.Rested = r.board.takePost(w.client.current()), r.board.rested.Load()
	}
	w.client.send(control.Up{Attempt: status.Attempt, Heartbeat: heartbeat})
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
