package lockstep

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lockstep/internal/exchange"
	"lockstep/internal/leftover"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/watchdog"
)

// Barrier returns once every rank has called it.
//
// Like all collectives, it must be called by every rank, in the same order, and
// one at a time. Ranks that differ in that, or in a root, fail the job, which names
// two of them. So does a rank that begins one while another still waits for data.
// If a collective returns an error, the step must return too.
func (r *Round) Barrier(ctx context.Context) error { return r.r.Enter(control.Barrier).Barrier(ctx) }

// Broadcast returns root's data at every rank. However many ranks there are,
// large data takes about as long as it does to cross one link.
func (r *Round) Broadcast(ctx context.Context, root Rank, data []byte) ([]byte, error) {
	return r.r.Enter(control.Broadcast.WithRoot(wire.Rank(root))).Broadcast(ctx, wire.Rank(root), data)
}

// Gather returns every rank's data, by rank, at root, and nil at the others.
func (r *Round) Gather(ctx context.Context, root Rank, data []byte) ([][]byte, error) {
	return r.r.Enter(control.Gather.WithRoot(wire.Rank(root))).Gather(ctx, wire.Rank(root), data)
}

// Scatter returns, at each rank, its element of root's parts. The other ranks' parts are ignored.
func (r *Round) Scatter(ctx context.Context, root Rank, parts [][]byte) ([]byte, error) {
	if r.Rank() == root && len(parts) != r.Ranks() {
		return nil, r.errNotOneEach("Scatter", len(parts))
	}
	return r.r.Enter(control.Scatter.WithRoot(wire.Rank(root))).Scatter(ctx, wire.Rank(root), parts)
}

func (r *Round) errNotOneEach(collective string, values int) error {
	return Fatal(fmt.Errorf("%s needs a value for each of the %d ranks, and was given %d", collective, r.Ranks(), values))
}

// GatherEach is several gathers at once, of parts[i] at roots[i]. All ranks name
// the same roots, each once. A root gets every rank's part for it, by rank, and
// the others nil. For a few roots it costs far less than an AllToAll.
func (r *Round) GatherEach(ctx context.Context, roots []Rank, parts [][]byte) ([][]byte, error) {
	wireRoots := make([]wire.Rank, len(roots))
	for i, root := range roots {
		wireRoots[i] = wire.Rank(root)
	}
	return r.r.Enter(control.GatherEach.WithRoots(wireRoots)).GatherEach(ctx, wireRoots, parts)
}

// AllGather returns every rank's data, by rank, at every rank.
func (r *Round) AllGather(ctx context.Context, data []byte) ([][]byte, error) {
	return r.r.Enter(control.AllGather).AllGather(ctx, data)
}

// Reduce returns every rank's data combined into one at root, and nil at the
// others. combine must be associative, and may change and return a. Ranks are
// combined in order from root on, and in the same groups on every run.
//
// Every rank must pass a combine that computes the same. Each combines some of
// the values with its own, so if they differ the result is wrong, and nothing can detect it.
func (r *Round) Reduce(ctx context.Context, root Rank, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	return r.r.Enter(control.Reduce.WithRoot(wire.Rank(root))).Reduce(ctx, wire.Rank(root), data, combine)
}

// AllReduce is Reduce with the result at every rank.
func (r *Round) AllReduce(ctx context.Context, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	return r.r.Enter(control.AllReduce).AllReduce(ctx, data, combine)
}

// Scan returns, at each rank, the data of the ranks from 0 up to and including
// that one, combined in order. combine is as for [Round.Reduce].
func (r *Round) Scan(ctx context.Context, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	return r.r.Enter(control.Scan).Scan(ctx, data, combine)
}

// AllToAll streams batches from every rank to every rank. It runs send and
// receive at the same time; receive must read until io.EOF, and must not wait
// for send. While Replaying, receive may be nil.
//
// Each pair of ranks costs a frame however little it exchanges, so large jobs do
// best with few AllToAlls and few, large batches. If few pairs have anything, see [Deliver].
func (r *Round) AllToAll(ctx context.Context, send func(context.Context, *Sender) error, receive func(context.Context, *Receiver) error) error {
	return r.ManyToMany(ctx, nil, nil, send, receive)
}

// ManyToMany is AllToAll from some ranks to some ranks, and costs frames only for those
// pairs. Every rank calls it with the same lists, of which a nil one means all ranks.
// send is called only at the senders, and at a rank that is no receiver, receive gets no batch and may be nil.
func (r *Round) ManyToMany(ctx context.Context, senders, receivers []Rank, send func(context.Context, *Sender) error, receive func(context.Context, *Receiver) error) error {
	from, to, self := r.setOf(senders), r.setOf(receivers), r.r.Self.Rank
	s := exchange.Shuffle{Send: func(context.Context, exchange.Outlet) error { return nil }}
	if from[self] {
		s.To, s.Send = to.inRotation(self), func(ctx context.Context, out exchange.Outlet) error {
			return watchdog.CallStep(func() error { return send(ctx, &Sender{out, to}) })
		}
	}
	if to[self] {
		s.From = from.inRotation(self)
	}
	if receive == nil && !to[self] && !r.Replaying() {
		receive = func(context.Context, *Receiver) error { return nil } // Through the store, every rank takes part.
	}
	if receive != nil {
		s.Receive = func(ctx context.Context, in exchange.Inlet) error {
			return watchdog.CallStep(func() error { return receive(ctx, &Receiver{in}) })
		}
	}
	r.r.Enter(control.AllToAll.WithPairs(from.inRotation(0), to.inRotation(0)))
	return r.r.AllToAll(ctx, s)
}

// A rankSet has a flag for each rank.
type rankSet []bool

// setOf returns the set of some ranks, or of all for nil.
func (r *Round) setOf(ranks []Rank) rankSet {
	set := slices.Repeat([]bool{ranks == nil}, r.Ranks())
	for _, rank := range ranks {
		set[rank] = true
	}
	return set
}

// inRotation lists the set in a circle that ends at a rank.
func (s rankSet) inRotation(last wire.Rank) (ranks []wire.Rank) {
	for i := range s {
		if rank := (int(last) + 1 + i) % len(s); s[rank] {
			ranks = append(ranks, wire.Rank(rank))
		}
	}
	return ranks
}

// Sender is the sending side of an all-to-all. It is safe for concurrent use.
type Sender struct {
	out       exchange.Outlet
	receivers rankSet
}

func (s *Sender) send(ctx context.Context, to Rank, batch []byte, last bool) error {
	if uint(to) < uint(len(s.receivers)) && !s.receivers[to] {
		return fmt.Errorf("rank %d is not among the receivers", to)
	}
	return s.out(ctx, wire.Rank(to), batch, last)
}

// Send sends a batch to a rank, which may be this one. The caller must not change
// batch afterwards: it is kept until the round is saved, in case that rank's worker
// dies. Send waits only while the link is busy, or the replay buffer is full of
// undelivered batches.
func (s *Sender) Send(ctx context.Context, to Rank, batch []byte) error {
	return s.send(ctx, to, batch, false)
}

// SendLast is Send for the last batch to a rank in this all-to-all. It spares
// the extra frame that would otherwise mark the end.
func (s *Sender) SendLast(ctx context.Context, to Rank, batch []byte) error {
	return s.send(ctx, to, batch, true)
}

// Receiver is the receiving side of an all-to-all. It is safe for concurrent use.
type Receiver struct{ in exchange.Inlet }

// Next returns a batch, or io.EOF after the last. One rank's batches come in
// the order it sent them; different ranks' come in any order.
func (r *Receiver) Next(ctx context.Context) (Batch, error) {
	b, release, err := r.in(ctx)
	if err != nil {
		return Batch{}, err
	}
	return Batch{From: Rank(b.From), Data: b.Data, release: release}, nil
}

// EachBatch returns a receive function for [Round.AllToAll] that calls handle for
// one batch after another. handle must not change data, or keep it.
func EachBatch(handle func(from Rank, data []byte) error) func(context.Context, *Receiver) error {
	return func(ctx context.Context, in *Receiver) error {
		for {
			batch, err := in.Next(ctx)
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return err
			}
			err = handle(batch.From, batch.Data)
			batch.Release()
			if err != nil {
				return err
			}
		}
	}
}

// Batch is what one call of Send sent.
type Batch struct {
	From Rank
	// Data must not be changed, or used after Release.
	Data    []byte
	release func()
}

// Release makes room for more batches. It must be called once for each: senders
// wait while a few megabytes are unreleased.
func (b Batch) Release() { b.release() }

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
		leftover.Disown()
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

// Latency returns about how long a call takes, however small, while some of this rank's go through the store. That is
// a fraction of a second on a few workers and several seconds on a thousand, so make many calls at once. On links it is zero.
func (r *Round) Latency() time.Duration { return r.r.Latency() }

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
