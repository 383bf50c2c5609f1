package mem

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"
)

// View sees bytes as numbers. Like Parquet, every machine that we run on is little-endian.
func View[T any](b []byte) []T {
	var v T
	if len(b) < int(unsafe.Sizeof(v)) {
		return nil // a pointer to a T there could reach past b's memory
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(v)))
}

// Bytes is the reverse of View.
func Bytes[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))
}

// Grow makes room for n more. A small slice doubles: growing by a quarter, as
// append does, touches five times its final size in fresh memory.
func Grow[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return grown(s, n)
}

func grown[T any](s []T, n int) []T {
	const small = 8 << 20 // bytes
	size := int(unsafe.Sizeof(s[0]))
	if beforeTaking((len(s) + n) * size); cap(s)*size < small {
		return append(make([]T, 0, max(2*cap(s), len(s)+n+n/8)), s...)
	}
	return slices.Grow(s, n)
}

// Extend lengthens *s by n and returns the new part, which is not zeroed.
func Extend[T any](s *[]T, n int) []T {
	at := len(*s)
	*s = Grow(*s, n)[:at+n]
	return (*s)[at:]
}

// Resize is Extend from empty, for scratch space.
func Resize[T any](s *[]T, n int) []T {
	*s = (*s)[:0]
	return Extend(s, n)
}

// Fill sets every byte of b to v.
func Fill(b []byte, v byte) {
	if len(b) > 0 {
		b[0] = v
		for n := 1; n < len(b); n *= 2 {
			copy(b[n:], b[:n])
		}
	}
}

// Count returns how many bytes of b are v.
func Count(b []byte, v byte) int { return bytes.Count(b, []byte{v}) }

// Pass returns the length of the longest start of b that has no more than n bytes that are v, and how many it has.
func Pass(b []byte, v byte, n int) (length, count int) {
	for block := 1 << 12; block > 0; block >>= 3 {
		for length < len(b) {
			end := min(length+block, len(b))
			more := Count(b[length:end], v)
			if count+more > n {
				break
			}
			length, count = end, count+more
		}
	}
	return length, count
}

// AllAtMost reports whether no level is above limit.
func AllAtMost(levels []byte, limit byte) bool {
	// Counting is vectorised, and limits are small.
	n := 0
	for v := int(limit); v >= 0 && n < len(levels); v-- {
		n += Count(levels, byte(v))
	}
	return n == len(levels)
}

// Bit returns 1 for true and 0 for false, which compiles to no branch.
func Bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Head returns up to 8 leading bytes, padded with zeros, as a number that sorts as they do.
func Head(v []byte) uint64 {
	if cap(v) >= 8 {
		return binary.BigEndian.Uint64(v[:8]) &^ (^uint64(0) >> (8 * uint(len(v))))
	}
	var padded [8]byte
	copy(padded[:], v)
	return binary.BigEndian.Uint64(padded[:])
}

// ShortValue is the length up to which CopyValue copies a fixed number of bytes.
const ShortValue = 48

// CopyValue copies n bytes, and may overwrite dst up to ShortValue, for which it
// must have room. For short values of mixed lengths, fixed moves cost far
// less than a call and its mispredicted branches.
func CopyValue(dst, src []byte, n int) {
	if n <= ShortValue && len(src) >= ShortValue {
		v := [ShortValue]byte(src) // without it the two may overlap, and the compiler makes the call
		*(*[ShortValue]byte)(dst) = v
	} else {
		copy(dst, src[:n])
	}
}
