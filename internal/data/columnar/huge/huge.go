// Package huge allocates large arrays that are read at random.
//
// On ordinary pages nearly every such read also misses the processor's cache of
// addresses, which in a virtual machine costs more than the read itself.
package huge

import (
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// pageBytes is the size of a huge page on the platforms that we run on.
const pageBytes = 2 << 20

// Make is make([]T, length, capacity), on huge pages where the system allows. The room of an empty slice of numbers is not zeroed.
func Make[T any](length, capacity int) (s []T) {
	size := capacity * int(unsafe.Sizeof(*new(T)))
	switch any(s).(type) {
	case []byte, []int, []int32, []uint64:
		if length == 0 {
			s = mem.View[T](mem.Fresh(size))[:0]
		}
	}
	if s == nil {
		s = make([]T, length, capacity)
	}
	memory := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), size)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(s))) % pageBytes)
	if whole := (size - skip) / pageBytes; whole > 0 {
		advise(memory[skip : skip+whole*pageBytes])
	}
	return s
}
