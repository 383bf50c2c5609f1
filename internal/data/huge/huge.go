// Package huge allocates large arrays that are read at random.
//
// On ordinary pages nearly every such read also misses the processor's cache of
// addresses, which in a virtual machine costs more than the read itself.
package huge

import "unsafe"

// pageBytes is the size of a huge page on the platforms that we run on.
const pageBytes = 2 << 20

// Make is make([]T, length, capacity), on huge pages where the system allows.
func Make[T any](length, capacity int) []T {
	s := make([]T, length, capacity)
	size := capacity * int(unsafe.Sizeof(*new(T)))
	memory := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), size)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(s))) % pageBytes)
	if whole := (size - skip) / pageBytes; whole > 0 {
		advise(memory[skip : skip+whole*pageBytes])
	}
	return s
}
