package benchmark

import (
	"context"
	"fmt"
	"slices"

	"lockstep"
)

// multiples returns floats that rise by factor. They are whole numbers, so their sums are exact.
func multiples(factor int, size int64) []float64 {
	array := make([]float64, size/wordSize)
	for i := range array {
		array[i] = float64(i * factor)
	}
	return array
}

func broadcastArray(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	root := lockstep.Rank(r.Ranks() / 2)
	result, err := timeArray(ctx, r, args, int(root+1), func(array []float64) ([]float64, error) {
		return lockstep.BroadcastArray(ctx, r, root, array)
	})
	return result.moving(r, args.Array, r.Ranks()-1), err
}

func allReduceArray(ctx context.Context, r *lockstep.Round, args Args) (Result, error) {
	n := r.Ranks()
	result, err := timeArray(ctx, r, args, n*(n+1)/2, func(array []float64) ([]float64, error) {
		return lockstep.AllReduceArray(ctx, r, array, lockstep.Sum)
	})
	return result.moving(r, 2*args.Array*int64(n-1)/int64(n), n), err
}

// timeArray times one call, whose result must be the multiples of factor.
func timeArray(ctx context.Context, r *lockstep.Round, args Args, factor int, call func([]float64) ([]float64, error)) (Result, error) {
	array := multiples(int(r.Rank())+1, args.Array)
	result, err := timed(ctx, r, 1, func(int) (err error) {
		array, err = call(array)
		return err
	})
	if err == nil && !slices.Equal(array, multiples(factor, args.Array)) {
		err = lockstep.Fatal(fmt.Errorf("rank %d got a wrong array", r.Rank()))
	}
	return result, err
}
