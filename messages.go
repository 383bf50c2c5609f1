package lockstep

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// AllToAll sends each rank its element of values, and returns what each sent this one.
// It is [Round.AllToAll] for what fits in memory, and costs a frame for each pair of ranks too.
func AllToAll[T any](ctx context.Context, r *Round, values []T) ([]T, error) {
	if len(values) != r.Ranks() {
		return nil, r.errNotOneEach("AllToAll", len(values))
	}
	r.r.Enter(control.AllToAllOfValues)
	all := r.setOf(nil).inRotation(wire.Rank(r.Ranks() - 1))
	return swap(ctx, r, exchange.Shuffle{To: all, From: all}, values)
}

// Message is a value on its way from one rank to another. [Deliver] fills in From.
type Message[T any] struct {
	From, To Rank
	Value    T
}

// Deliver sends messages to the ranks that they name, and returns those for this rank, which
// need not know who writes to it. They are in order of sender, and then as they were given.
//
// It is a superstep of BSP: every rank calls it, if only with no messages. It costs as much
// as a barrier, and a frame for each pair of ranks that has any.
func Deliver[T any](ctx context.Context, r *Round, outbox []Message[T]) (inbox []Message[T], err error) {
	byRank := map[wire.Rank][]T{}
	for _, m := range outbox {
		if uint(m.To) >= uint(r.Ranks()) {
			return nil, Fatal(fmt.Errorf("a message is for rank %d, in a job of %d", m.To, r.Ranks()))
		}
		byRank[wire.Rank(m.To)] = append(byRank[wire.Rank(m.To)], m.Value)
	}
	to := slices.Sorted(maps.Keys(byRank))
	byReceiver := make([][]T, len(to))
	for i, rank := range to {
		byReceiver[i] = byRank[rank]
	}
	from, err := sendersTo(ctx, r.r.Enter(control.Deliver), to)
	if err != nil {
		return nil, err
	}
	bySender, err := swap(ctx, r, exchange.Shuffle{To: to, From: from, Sparse: true}, byReceiver)
	for i, values := range bySender {
		for _, value := range values {
			inbox = append(inbox, Message[T]{From: Rank(from[i]), To: r.Rank(), Value: value})
		}
	}
	return inbox, err
}

// sendersTo returns, in order, the ranks that have this one among their receivers.
// Rank 0 gathers the lists, transposes them and scatters them.
func sendersTo(ctx context.Context, x *exchange.Exchange, receivers []wire.Rank) ([]wire.Rank, error) {
	var list []byte
	for _, to := range receivers {
		list = appendRank(list, to)
	}
	lists, err := x.Gather(ctx, 0, list)
	if err != nil {
		return nil, err
	}
	transposed := make([][]byte, len(lists))
	for from, list := range lists {
		for _, to := range parseRanks(list) {
			transposed[to] = appendRank(transposed[to], wire.Rank(from))
		}
	}
	list, err = x.Scatter(ctx, 0, transposed)
	return parseRanks(list), err
}

func appendRank(list []byte, r wire.Rank) []byte { return binary.AppendUvarint(list, uint64(r)) }

func parseRanks(list []byte) (ranks []wire.Rank) {
	for len(list) > 0 {
		rank, n := binary.Uvarint(list)
		ranks, list = append(ranks, wire.Rank(rank)), list[n:]
	}
	return ranks
}

// swapBatch is large enough that a frame's cost is small, and small enough that several
// receivers share a window.
const swapBatch = 256 << 10

// swap sends values[i] to s.To[i], and returns the value of each of s.From, which is sorted.
func swap[T any](ctx context.Context, r *Round, s exchange.Shuffle, values []T) ([]T, error) {
	parts, err := encodeAll(values)
	if err != nil {
		return nil, err
	}
	s.Send = func(ctx context.Context, out exchange.Outlet) error {
		for start, more := 0, true; more; start += swapBatch {
			more = false
			for i, part := range parts {
				if end := min(start+swapBatch, len(part)); start < end {
					if err := out(ctx, s.To[i], part[start:end], end == len(part)); err != nil {
						return err
					}
					more = true
				}
			}
		}
		return nil
	}
	received := make([][]byte, len(s.From))
	receive := EachBatch(func(sender Rank, batch []byte) error {
		i, expected := slices.BinarySearch(s.From, wire.Rank(sender))
		if !expected { // Only the store brings these.
			return &exchange.Failure{Diverged: true, Reason: fmt.Sprintf("rank %d has messages for rank %d, and its predecessor had none", sender, r.Rank())}
		}
		received[i] = append(received[i], batch...)
		return nil
	})
	s.Receive = func(ctx context.Context, in exchange.Inlet) error { return receive(ctx, &Receiver{in}) }
	if err := r.r.AllToAll(ctx, s); err != nil {
		return nil, err
	}
	return DecodeAll[T](received)
}
