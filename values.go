package lockstep

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"unsafe"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/value"
)

// Encode returns the bytes of a value, for a plan, a report, a batch or saved
// state. Equal values give equal bytes, also if they hold maps, which is what a
// step's sends need. As with encoding/json, only exported fields are kept.
// A time keeps its instant and its offset from UTC, but not the name of its zone.
//
// Encode panics if the type cannot be encoded, as a channel or a function cannot, or if the
// value would not come back: it has a struct of which no field would be kept, a field that
// another of the same name or an embedded type's own encoding hides, or a time whose
// offset is not whole minutes.
// The tags omitempty and omitzero leave out only what comes back the same, but omitempty makes an empty slice or map nil.
func Encode(v any) []byte {
	data, err := value.Encode(v)
	if err != nil {
		panic(Fatal(err))
	}
	return data
}

func encode[T any](v T) ([]byte, error) {
	data, err := value.EncodeAs(v)
	return data, Fatal(err)
}

func encodeAll[T any](values []T) (all [][]byte, err error) {
	all = make([][]byte, len(values))
	for i := 0; i < len(values) && err == nil; i++ {
		all[i], err = encode(values[i])
	}
	return all, err
}

// Decode returns the value that [Encode] was given. No bytes at all, as from a
// Load before the first Save, are the zero value.
//
// The bytes do not name Go's types, so T must. If T is any, the value has the encoding's
// own: an integer is a uint64 or, if negative, an int64, a float is a float64, a time a string,
// a slice a []any, and a map or a struct a map[any]any.
//
// It is an error, which fails the job, if an interface in the value held any other type and T has an interface in it, as
// for an int in a map[string]any. So it is if a pointer to a nil slice, map or pointer would come back nil itself.
// The collectives on values refuse the same, also if their T is any.
func Decode[T any](data []byte) (v T, err error) {
	if len(data) == 0 {
		return v, nil
	}
	if err = value.Decode(data, &v); err != nil {
		err = fmt.Errorf("decoding a value of type %T: %w", v, err)
	}
	if errors.Is(err, value.ErrChanged) {
		err = Fatal(err)
	}
	return v, err
}

// DecodeAll decodes several values, such as [Saved.Reports].
func DecodeAll[T any](all [][]byte) ([]T, error) {
	var values []T
	for _, data := range all {
		value, err := Decode[T](data)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// Broadcast returns root's value at every rank. The other ranks' values are ignored.
// [BroadcastArray] spares a long slice of numbers the encoding.
func Broadcast[T any](ctx context.Context, r *Round, root Rank, value T) (T, error) {
	return onValue(value, Decode[T], func(data []byte) ([]byte, error) { return r.Broadcast(ctx, root, data) })
}

// Gather returns every rank's value, by rank, at root, and nil at the others.
func Gather[T any](ctx context.Context, r *Round, root Rank, value T) ([]T, error) {
	return onValue(value, DecodeAll[T], func(data []byte) ([][]byte, error) { return r.Gather(ctx, root, data) })
}

// Scatter returns, at each rank, its element of root's values. The other ranks' values are ignored.
func Scatter[T any](ctx context.Context, r *Round, root Rank, values []T) (zero T, _ error) {
	parts, err := encodeAll(values)
	if err != nil {
		return zero, err
	}
	part, err := r.Scatter(ctx, root, parts)
	if err != nil {
		return zero, err
	}
	return Decode[T](part)
}

// AllGather returns every rank's value, by rank, at every rank.
func AllGather[T any](ctx context.Context, r *Round, value T) ([]T, error) {
	return onValue(value, DecodeAll[T], func(data []byte) ([][]byte, error) { return r.AllGather(ctx, data) })
}

// Reduce returns every rank's value combined into one at root, and the zero
// value at the others. combine must be associative. Ranks are combined in order
// from root on, so that with root 2 of 4 the order is 2, 3, 0, 1. The groups are the
// same on every run, so a sum of floats comes out the same too.
//
// Every rank must pass a combine that computes the same. Each combines some of
// the values with its own, so if they differ the result is wrong, and nothing can detect it.
func Reduce[T any](ctx context.Context, r *Round, root Rank, value T, combine func(a, b T) T) (T, error) {
	return onValue(value, Decode[T], func(data []byte) ([]byte, error) { return r.Reduce(ctx, root, data, onBytes(combine)) })
}

// AllReduce is [Reduce] from rank 0 on, with the result at every rank. It cannot divide
// a value among the ranks, so for a long slice of numbers [AllReduceArray] is several times as fast.
func AllReduce[T any](ctx context.Context, r *Round, value T, combine func(a, b T) T) (T, error) {
	return onValue(value, Decode[T], func(data []byte) ([]byte, error) { return r.AllReduce(ctx, data, onBytes(combine)) })
}

// Scan returns, at each rank, the values of the ranks from 0 up to and including
// that one, combined in order. combine is as for [Reduce].
func Scan[T any](ctx context.Context, r *Round, value T, combine func(a, b T) T) (T, error) {
	return onValue(value, Decode[T], func(data []byte) ([]byte, error) { return r.Scan(ctx, data, onBytes(combine)) })
}

// Number is any type of integer or float.
type Number interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~float32 | ~float64
}

// Sum is the combine function that adds.
func Sum[T Number](a, b T) T { return a + b }

// onBytes makes combine work on encoded values. One that cannot be decoded is
// passed on as the result, so that the caller gets its error.
func onBytes[T any](combine func(a, b T) T) func(a, b []byte) []byte {
	return func(a, b []byte) []byte {
		first, err := Decode[T](a)
		if err != nil {
			return a
		}
		second, err := Decode[T](b)
		if err != nil {
			return b
		}
		combined, err := encode(combine(first, second))
		if err != nil {
			panic(err) // as Encode does
		}
		return combined
	}
}

// onValue makes a collective work on a value. One that cannot be encoded fails the job.
func onValue[T, Encoded, Result any](value T, decode func(Encoded) (Result, error), collective func([]byte) (Encoded, error)) (zero Result, _ error) {
	data, err := encode(value)
	if err != nil {
		return zero, err
	}
	result, err := collective(data)
	if err != nil {
		return zero, err
	}
	return decode(result)
}

// BroadcastArray is [Broadcast] for a slice of numbers, which travel as they lie in memory.
func BroadcastArray[T Number](ctx context.Context, r *Round, root Rank, array []T) ([]T, error) {
	data, err := enterWith[T](r, control.BroadcastArray, int(root)).Broadcast(ctx, wire.Rank(root), bytesOf(array))
	return numbersOf[T](data), err
}

// AllReduceArray returns at every rank the combination, element by element, of all ranks'
// arrays. These must have the same length, and are not changed. However many ranks
// there are, a long array takes about as long as it does to cross one link twice.
//
// combine is as for [Reduce], and must be commutative too. Every rank gets the same
// result, to the last bit, and so does every run with the same ranks and topology.
func AllReduceArray[T Number](ctx context.Context, r *Round, array []T, combine func(a, b T) T) ([]T, error) {
	data, err := enterWith[T](r, control.AllReduceArray, len(array)).AllReduceArray(ctx, reduction(array, combine))
	return numbersOf[T](data), err
}

// ReduceScatter is the first half of [AllReduceArray]: each rank gets only its block of
// the result. With n elements, rank i's block begins at element i*n/r.Ranks().
func ReduceScatter[T Number](ctx context.Context, r *Round, array []T, combine func(a, b T) T) ([]T, error) {
	data, err := enterWith[T](r, control.ReduceScatter, len(array)).ReduceScatter(ctx, reduction(array, combine))
	return numbersOf[T](data), err
}

// enterWith enters a collective on arrays of T. Ranks that differ in that, or in lengthOrRoot, fail the job.
func enterWith[T Number](r *Round, call control.Call, lengthOrRoot int) *exchange.Exchange {
	return r.r.Enter(call.WithArray(reflect.TypeFor[T]().Kind().String(), lengthOrRoot))
}

func reduction[T Number](array []T, combine func(a, b T) T) exchange.Array {
	return exchange.Array{Data: bytesOf(array), ElementSize: sizeOf[T](), Combine: func(into, other []byte) {
		a, b := numbersOf[T](into), numbersOf[T](other)
		for i := range a {
			a[i] = combine(a[i], b[i])
		}
	}}
}

func sizeOf[T Number]() int { return int(unsafe.Sizeof(T(0))) }

// bytesOf and numbersOf copy nothing. The processors that run workers all have
// the same order of bytes, and none needs a number to be aligned.
func bytesOf[T Number](array []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), len(array)*sizeOf[T]())
}

func numbersOf[T Number](data []byte) []T {
	if len(data) == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), len(data)/sizeOf[T]())
}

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
