package mem

import "unsafe"

// Most of the time of a random access goes in waiting for memory. A loop that only asks for the places has many under way at once.

// Prefetch begins to bring s[i] to the cache, for each of some indexes. Those that are not in s do no harm.
func Prefetch[T any](s []T, indexes []int32) {
	if len(s) > 0 {
		prefetch32(unsafe.Pointer(&s[0]), uintptr(len(s)), unsafe.Sizeof(s[0]), indexes)
	}
}

// PrefetchBytes is Prefetch for places in bytes.
func PrefetchBytes(data []byte, places []int) {
	if len(data) > 0 {
		prefetch64(unsafe.Pointer(&data[0]), uintptr(len(data)), places)
	}
}
