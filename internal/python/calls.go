package python

import (
	"context"
	"fmt"

	"lockstep"
)

// stateName is that of a rank's one value.
const stateName = "state"

// keysName is that of what Python knows about the keys of the shuffled tables that the state may hold.
const keysName = "shuffle-keys"

// pieceName is that of a piece of a value which is too large for the worker to hold as well.
func pieceName(n int64) string { return fmt.Sprint(stateName, "-", n) }

// serve carries out a call. Values are bytes that only Python reads.
func (s *session) serve(ctx context.Context, call message) (message, error) {
	root, value := lockstep.Rank(call.number), call.first()
	switch call.name {
	case "barrier":
		return answer(), s.Barrier(ctx)
	case "broadcast":
		return optional(s.Broadcast(ctx, root, value))
	case "gather":
		return gathered(s.Gather(ctx, root, value))
	case "all_gather":
		return gathered(s.AllGather(ctx, value))
	case "scatter":
		return optional(s.Scatter(ctx, root, call.parts))
	case "scan":
		return optional(s.Scan(ctx, value, s.combine))
	case "reduce":
		return optional(s.reduce(ctx, root, value))
	case "all_reduce":
		return optional(s.AllReduce(ctx, value, s.combine))
	case "all_reduce_array":
		return optional(arrayReducers[string(call.parts[1])](ctx, s.Round, string(call.parts[2]), value))
	case "deliver":
		return several(s.deliver(ctx, call.parts))
	case "all_to_all":
		return s.allToAll(ctx, call)
	case "save":
		s.Save(stateName, value)
		return answer(), nil
	case "load":
		return optional(s.Load(ctx, stateName))
	case "save_keys":
		s.Save(keysName, value)
		return answer(), nil
	case "load_keys":
		return optional(s.Load(ctx, keysName))
	case "save_piece":
		err := s.AwaitSaves() // So the worker holds two pieces at most.
		s.SaveLarge(pieceName(call.number), value)
		return answer(), err
	case "load_piece":
		return optional(s.Load(ctx, pieceName(call.number)))
	case "read":
		return s.readers.start(ctx, s.Round, call)
	case "read_next":
		return s.readers.next(ctx, call.number)
	case "write":
		return answer(), s.write(ctx, call)
	}
	return message{}, lockstep.Fatal(fmt.Errorf("rank %d made an unknown call %q", s.Rank(), call.name))
}

// optional answers with a value, if there is one. None is ever empty.
func optional(value []byte, err error) (message, error) {
	if len(value) == 0 {
		return answer(), err
	}
	return answer(value), err
}

func several(values [][]byte, err error) (message, error) { return answer(values...), err }

func gathered(values [][]byte, err error) (message, error) {
	return message{parts: values, handedOver: true}, err
}

// combine has the child apply the op of its call. If that fails, nothing more is sent.
func (s *session) combine(a, b []byte) []byte {
	combined, err := s.askFor("combined", message{name: "combine", parts: [][]byte{a, b}})
	if err != nil {
		s.cancel(err)
	}
	return combined.first()
}

// reduce combines in the order of the ranks, where Reduce would begin at root.
func (s *session) reduce(ctx context.Context, root lockstep.Rank, value []byte) ([]byte, error) {
	value, err := s.Reduce(ctx, 0, value, s.combine)
	if err != nil || root == 0 {
		return value, err
	}
	values, err := s.Gather(ctx, root, value)
	return answer(values...).first(), err
}

// deliver takes a value for each rank and returns one from each. An empty one is none.
func (s *session) deliver(ctx context.Context, to [][]byte) ([][]byte, error) {
	var outbox []lockstep.Message[[]byte]
	for rank, value := range to {
		if len(value) > 0 {
			outbox = append(outbox, lockstep.Message[[]byte]{To: lockstep.Rank(rank), Value: value})
		}
	}
	inbox, err := lockstep.Deliver(ctx, s.Round, outbox)
	from := make([][]byte, s.Ranks())
	for _, m := range inbox {
		from[m.From] = m.Value
	}
	return from, err
}
