package lockstep

import (
	"context"

	"lockstep/internal/exchange"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Serve answers the ranks' calls until the round is saved or given up, also after the step has
// returned. A step calls it at most once. Requests that come before that wait. A handler that saves, reports
// or writes a file after its rank's step has returned fails the job, so such a step should end with [Round.Barrier].
//
// Each request has a goroutine of its own, in which h may block. It must return once its context ends, as it
// does when the caller gives up. The request is h's to keep, and the reply must not be changed afterwards.
// Any other error of h counts as this rank's step's, so a refusal that the caller should see is a reply.
//
// Calls are not replayed, so if any worker dies in a round in which a step calls Serve, all ranks run that round again.
func (r *Round) Serve(h func(ctx context.Context, from Rank, request []byte) (reply []byte, err error)) {
	r.r.Serve(handlerOf(h))
}

// ServeConfined takes the place of [Round.Serve], and has a death run only the dead rank's step again. That must serve
// too, also in a replay, and is never sent the requests that were answered before. So it is for a handler
// that keeps nothing of a request, or for a program that itself makes up for what a dead worker had kept.
func (r *Round) ServeConfined(h func(ctx context.Context, from Rank, request []byte) (reply []byte, err error)) {
	r.r.ServeConfined(handlerOf(h))
}

func handlerOf(h func(context.Context, Rank, []byte) ([]byte, error)) exchange.Handler {
	return func(ctx context.Context, from wire.Rank, request []byte) ([]byte, error) {
		return h(ctx, Rank(from), request)
	}
}

// Call sends a request to a rank, which may be this one, and waits for the reply or until ctx ends. It may be
// used from many goroutines, and from a handler after the step has returned. Each way it carries up to 256 MiB.
// The request must not be changed afterwards, and the reply is the caller's to keep.
//
// A call outlasts lost frames, and a server that is replaced or has yet to arrive, so a request may be handled twice.
// Only the caller bounds the memory that its replies take, by how much it asks for at once.
func (r *Round) Call(ctx context.Context, to Rank, request []byte) (reply []byte, err error) {
	return r.r.Call(ctx, wire.Rank(to), request)
}

// Incarnation numbers the newest worker of a rank that this one knows of. A replacement has a higher number.
// Calls are checked by it. A program that passes messages on for others can send it along, to check them at their end too.
func (r *Round) Incarnation(of Rank) uint64 { return uint64(r.r.Exchange.Holder(wire.Rank(of))) }

// GridColumns returns how many ranks stand in each row of [TopologyGrid], in order, or zero in another topology.
// A call within a row or a column crosses one link, and any other two.
func (r *Round) GridColumns() int {
	if r.r.Settings.Topology != control.Grid {
		return 0
	}
	return int(route.NewTopology(r.Ranks(), true).Columns)
}
