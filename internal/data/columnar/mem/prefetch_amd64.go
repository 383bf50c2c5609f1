package mem

import "unsafe"

//go:noescape
func prefetch32(base unsafe.Pointer, n, size uintptr, indexes []int32)

//go:noescape
func prefetch64(base unsafe.Pointer, n uintptr, places []int)
