package worker

import (
	"context"
	"time"

	"lockstep/internal/proto/control"
)

// sendHeartbeats sends the periodic heartbeats.
func (w *worker) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(control.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			w.heartbeat()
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
		Meshed: w.meshed.Load(), Usage: w.meter.usage(), Transferring: w.meter.stores.IsTransferring(), WaitsFor: status.WaitsFor,
	}
	if m := w.mesh.Load(); m != nil {
		s, u := m.Stats(), &heartbeat.Usage
		heartbeat.Registered, heartbeat.NAT, heartbeat.Routes = true, s.NAT, m.Routes()
		u.Links, u.RendezvousMessages = int64(s.Links), s.RendezvousMessages
		u.BytesDirect, u.BytesForwarded, u.BytesRelayed = s.Direct, s.Forwarded, s.Relayed
		u.Frames = s.Frames
		heartbeat.Moved = u.StoreBytesRead + u.StoreBytesWritten + s.Direct + s.Forwarded + s.Relayed + status.BytesSent
	}
	if r := w.round.Load(); r != nil && r.Attempt == status.Attempt {
		heartbeat.Rows, heartbeat.RowsOut, heartbeat.Calls = r.rows.Load(), r.rowsOut.Load(), r.calls.take(w.client.current())
	}
	w.client.send(control.Up{Attempt: status.Attempt, Heartbeat: heartbeat})
}
