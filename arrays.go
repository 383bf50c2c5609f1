package lockstep

import (
	"context"
	"reflect"
	"unsafe"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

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
