package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/net/mesh"
	"lockstep/internal/net/route"
	"lockstep/internal/net/storeroute"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// newStoreRoute returns the worker's end of the route through the store, which may hold so many bytes.
func (w *worker) newStoreRoute(memory int64) *storeroute.Route {
	if w.settings.Exchange == control.ViaStore {
		w.exchange.SetFar(slices.Repeat([]bool{true}, w.settings.Ranks))
	}
	return storeroute.New(storeroute.Config{
		Job: w.job.In(w.run), Self: w.self, Ranks: w.settings.Ranks, LinkRate: w.settings.LinkRate, Memory: memory,
		Key:     func(n int64) string { return joblog.ExchangeKey(w.job, w.run, w.self, n) },
		Tell:    func(pointers []route.Pointer) { w.client.send(control.Up{Pointers: pointers}) },
		Attempt: w.attempt, Deliver: w.exchange.Deliver, Lost: w.exchange.Lost,
	})
}

// lastRung returns what the mesh falls back on, or nil.
func (w *worker) lastRung() *mesh.Store {
	if w.settings.Exchange == control.OnlyLinks {
		return nil
	}
	s := &mesh.Store{Send: w.stored.Send, RoundTrip: storeroute.RoundTrip(w.settings.Ranks), Using: w.exchange.SetFar}
	if w.settings.Exchange == control.ViaStore {
		s.Using = func([]bool) {}
	}
	return s
}

// send takes the exchange's frames.
func (w *worker) send(frames []wire.Frame) {
	if w.settings.Exchange == control.ViaStore {
		for _, f := range frames {
			w.stored.Send(f, nil)
		}
		return
	}
	// Before mesh.Start returns, the only frames to send are answers to
	// acknowledgement requests. They can be dropped, since the peer asks again.
	if m := w.mesh.Load(); m != nil {
		m.Send(frames)
	}
}

// runStoreRoute carries frames from when the store is open, and reports the failure that ends that.
func (w *worker) runStoreRoute(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-w.storeOpen:
	}
	err := w.stored.Run(ctx, w.out)
	if _, lost := errors.AsType[*storeroute.LossError](err); lost {
		err = &control.Failure{Recovery: control.Fail, Reason: err.Error()}
	}
	// A failure counts only in the attempt that it names, and the worker is of no use in any later one.
	for ticks := time.Tick(control.HeartbeatInterval); ctx.Err() == nil; {
		w.reportFailure(w.attempt(), err)
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

// Latency returns about how long the route through the store makes a call take, or zero while it is not in use.
func (r *Round) Latency() time.Duration { return r.w.latency() }

func (w *worker) latency() time.Duration {
	// A rank whose own frames take links cannot tell that their corners pass them on through the store.
	if r := w.round.Load(); w.settings.Exchange == control.ViaStore || r != nil && r.ViaStore {
		return storeroute.RoundTrip(w.settings.Ranks)
	}
	return w.stored.Latency(func() int { return w.exchange.Far(w.avoided()) }) // No call waits for a rank that is missing.
}
