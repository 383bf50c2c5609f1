package mem

// Strings lie one after another in some data, which offsets divides, or else each follows its length, as in a plain page of Parquet.
// On amd64 the assembly moves them in steps of 64 bytes, for as long as both buffers have that much more. The loops here take the others.

import "encoding/binary"

const lengthBytes, stringStep = 4, 64

// GatherStrings appends the strings that slots name, and sets ends to where each of them ends in dst.
func GatherStrings(dst []byte, ends []int, data []byte, offsets []int, slots []int32) []byte {
	data, ends = data[:cap(data)], ends[:len(slots)]
	for i := 0; i < len(slots); i++ {
		done, at := gatherStrings(dst, ends[i:], data, offsets, slots[i:])
		if dst, i = dst[:at], i+done; i < len(slots) {
			start := offsets[slots[i]]
			dst = appendValue(dst, data[start:], offsets[slots[i]+1]-start)
			ends[i] = len(dst)
		}
	}
	return dst
}

// AppendPrefixed appends all strings, each after its length.
func AppendPrefixed(dst, data []byte, offsets []int) []byte {
	n := len(offsets) - 1
	data, dst = data[:cap(data)], Grow(dst, offsets[n]-offsets[0]+lengthBytes*n+stringStep)
	done, at := appendPrefixed(dst, data, offsets)
	dst = dst[:at]
	for i := done; i < n; i++ {
		length := offsets[i+1] - offsets[i]
		dst = appendValue(binary.LittleEndian.AppendUint32(dst, uint32(length)), data[offsets[i]:], length)
	}
	return dst
}

// AppendUnprefixed is the reverse, for as many strings as it has ends to set. It returns the rest of src, or fails if that has too few.
func AppendUnprefixed(dst []byte, ends []int, src []byte) (_, rest []byte, ok bool) {
	for i := 0; i < len(ends); i++ {
		done, at, taken := appendUnprefixed(dst, ends[i:], src)
		if dst, src, i = dst[:at], src[taken:], i+done; i == len(ends) {
			break
		}
		if len(src) < lengthBytes || int(binary.LittleEndian.Uint32(src)) > len(src)-lengthBytes {
			return dst, src, false
		}
		length := int(binary.LittleEndian.Uint32(src))
		dst, src = appendValue(dst, src[lengthBytes:], length), src[lengthBytes+length:]
		ends[i] = len(dst)
	}
	return dst, src, true
}

// appendValue leaves room for the assembly to go on.
func appendValue(dst, src []byte, n int) []byte {
	dst = Grow(dst, n+stringStep)
	CopyValue(dst[len(dst):cap(dst)], src, n)
	return dst[:len(dst)+n]
}
