//go:build !amd64

package mem

import "unsafe"

func prefetch32(base unsafe.Pointer, n, size uintptr, indexes []int32) { touch(base, n, size, indexes) }

func prefetch64(base unsafe.Pointer, n uintptr, places []int) { touch(base, n, 1, places) }
