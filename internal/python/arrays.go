package python

import (
	"context"
	"unsafe"

	"lockstep"
)

// arrayReducers has an all-reduce for each of NumPy's types that Go can combine by itself.
var arrayReducers = map[string]func(ctx context.Context, r *lockstep.Round, op string, array []byte) ([]byte, error){
	"int8": allReduce[int8], "int16": allReduce[int16], "int32": allReduce[int32], "int64": allReduce[int64],
	"uint8": allReduce[uint8], "uint16": allReduce[uint16], "uint32": allReduce[uint32], "uint64": allReduce[uint64],
	"float32": allReduce[float32], "float64": allReduce[float64],
}

// allReduce wraps integers around and passes NaN on, as NumPy does. A message's parts are aligned.
func allReduce[T lockstep.Number](ctx context.Context, r *lockstep.Round, op string, array []byte) ([]byte, error) {
	ops := map[string]func(a, b T) T{"sum": lockstep.Sum[T], "min": func(a, b T) T { return min(a, b) }, "max": func(a, b T) T { return max(a, b) }}
	result, err := lockstep.AllReduceArray(ctx, r, view[T](array), ops[op])
	return view[byte](result), err
}

func view[To, From lockstep.Number](array []From) []To {
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(array))), uintptr(len(array))*unsafe.Sizeof(From(0))/unsafe.Sizeof(To(0)))
}
