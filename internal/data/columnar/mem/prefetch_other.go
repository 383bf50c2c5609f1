//go:build !amd64

package mem

import "unsafe"

func prefetch32(base unsafe.Pointer, n, size uintptr, indexes []int32) { touch(base, n, size, indexes) }

func prefetch64(base unsafe.Pointer, n uintptr, places []int) { touch(base, n, 1, places) }

// touch stands in for the processor's instruction. The result is only there so that the loads are not optimised away.
//
//go:noinline
func touch[I int32 | int](base unsafe.Pointer, n, size uintptr, indexes []I) (sum byte) {
	for _, i := range indexes {
		sum += *(*byte)(unsafe.Add(base, min(uintptr(i), n-1)*size))
	}
	return sum
}
