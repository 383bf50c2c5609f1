package lockstep

import (
	"context"
	"errors"
	"fmt"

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
