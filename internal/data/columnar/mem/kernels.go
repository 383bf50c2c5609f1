package mem

// These loops take several values at a time on amd64. The assembly takes as many as it can without touching anything
// outside of the slices, and the loop in Go goes on from there. By itself that loop is the assembly's twin.

import (
	"bytes"
	"unsafe"
)

// Word is a type that the kernels move.
type Word interface {
	uint8 | int32 | uint32 | int | uint64
}

// Compact copies the values whose level is top to the start of dst, which is as long as levels. It returns how many they are.
func Compact[T Word](dst, src []T, levels []byte, top byte) int {
	dst, src = dst[:len(levels)], src[:len(levels)]
	done, n := compact(Bytes(dst), Bytes(src), levels, top, int(unsafe.Sizeof(src[0])))
	for i, level := range levels[done:] {
		dst[n] = src[done+i]
		n += Bit(level == top)
	}
	return n
}

// Spread is the reverse of Compact, within values. So many levels are top, and the others get null.
func Spread[T Word](values []T, levels []byte, top byte, present int, null T) {
	values = values[:len(levels)]
	left, present := spread(Bytes(values), levels, top, present, uint64(null), int(unsafe.Sizeof(null)))
	for i := left - 1; i >= present; i-- {
		has := Bit(levels[i] == top)
		present -= has
		values[i] = (values[present]^null)&-T(has) ^ null
	}
}

// Records copies each value that is above highest and all before it to the start of dst, which is as long as values.
// It returns those, and the highest of all. No value is negative.
func Records(dst, values []int32, highest int32) ([]int32, int32) {
	dst = dst[:len(values)]
	done, n, highest := records(dst, values, highest)
	for _, v := range values[done:] {
		dst[n] = v
		n, highest = n+Bit(v > highest), max(highest, v)
	}
	return dst[:n], highest
}

// headBytes of a string decide in NotBetween.
const headBytes = 32

// NotBetween returns, in dst, the numbers of all strings that are not strictly between low and high, and of some
// that begin like one of those. The rising offsets divide data into the strings. dst has room for all.
func NotBetween(dst []int32, data []byte, offsets []int, low, high []byte) []int32 {
	var heads [2][headBytes]byte
	copy(heads[0][:], low)
	copy(heads[1][:], high)
	dst = dst[:len(offsets)-1]
	done, n := notBetween(dst, data[:cap(data)], offsets, &heads)
	for i := done; i < len(dst); i++ {
		v := data[offsets[i]:min(offsets[i+1], offsets[i]+headBytes)]
		if len(v) >= 8 && Head(v) > Head(heads[0][:]) && Head(v) < Head(heads[1][:]) {
			continue
		}
		if bytes.Compare(v, heads[0][:len(v)]) <= 0 || bytes.Compare(v, heads[1][:len(v)]) >= 0 {
			dst[n], n = int32(i), n+1
		}
	}
	return dst[:n]
}
