package worker

import (
	"cmp"
	"context"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/store"
)

const errNothingToRead = dismissal("its coordinator has no more files for it to read")

// readBack is the whole life of a reader: it reads the files that it is sent, one at a time, for as long as its one connection lasts.
func (w *worker) readBack(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	welcome, err := w.client.connect(ctx)
	if welcome == nil {
		return cmp.Or(err, error(errNothingToRead))
	}
	w.prepare(welcome.Settings)
	out, err := w.openOut(ctx, welcome.Settings.Out, func(error) { cancel() })
	if err != nil {
		return err
	}
	found, heard := make(chan store.Finding, 1), time.Now()
	for beat := time.Tick(control.HeartbeatInterval); time.Since(heard) < orphanedAfter; {
		var up control.Up
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.client.current().broken:
			return errNothingToRead
		case down := <-w.client.inbox:
			if heard = time.Now(); down.ReadBack != nil {
				go func() { found <- store.ReadBack(ctx, out, *down.ReadBack) }()
			}
			continue
		case finding := <-found:
			up.Found = &finding
		case <-beat:
		}
		up.Heartbeat = &control.Heartbeat{Usage: w.meter.usage()}
		w.client.send(up)
	}
	return errOrphaned
}
