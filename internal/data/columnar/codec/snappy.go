package codec

// The library's decoder branches on the kind and the length of each element. In a page of short values the
// processor guesses wrong at nearly every one, so on amd64 a kernel takes all common elements alike.

import (
	"encoding/binary"
	"errors"
)

var errSnappy = errors.New("an element reaches outside of it")

// A snappyElement is what a tag says. The assembly relies on its 8 bytes.
type snappyElement struct {
	// size is the bytes that it stands for, and packed those that it takes. For a long literal, whose length follows the tag, size is 0.
	size, packed uint8
	// A copy's offset is high and the bits of mask among the 4 bytes after the tag. A literal has
	// its size for an offset, so that it passes the kernel's tests for a copy.
	high uint16
	mask uint32
}

const snappyLiteral = 0 // the low two bits of a tag

var snappyElements = func() (all [256]snappyElement) {
	const shortCopy, longestInTag = 1, 60
	for tag := range all {
		switch kind, n := uint8(tag&3), uint8(tag>>2)+1; {
		case kind == snappyLiteral && n > longestInTag:
			all[tag] = snappyElement{packed: 1 + n - longestInTag}
		case kind == snappyLiteral:
			all[tag] = snappyElement{size: n, packed: 1 + n, high: uint16(n)}
		case kind == shortCopy:
			all[tag] = snappyElement{size: 4 + uint8(tag>>2&7), packed: 2, high: uint16(tag >> 5 << 8), mask: 0xff}
		default:
			all[tag] = snappyElement{size: n, packed: 2*kind - 1, mask: 1<<(16*(kind-1)) - 1}
		}
	}
	return all
}()

// expandElements fills dst exactly from a block's elements, which follow its size. kernel goes on from some places for as long
// as it can, and leaves an element at least. Without one this is its twin.
func expandElements(dst, src []byte, kernel func(dst, src []byte, d, s int) (int, int)) error {
	d, s := 0, 0
	for s < len(src) {
		if kernel != nil {
			d, s = kernel(dst, src, d, s)
		}
		e, start := snappyElements[src[s]], s+1
		isLiteral, size := src[s]&3 == snappyLiteral, int(e.size)
		if s += int(e.packed); s > len(src) {
			return errSnappy
		}
		var after [4]byte
		copy(after[:], src[start:s])
		number := int(binary.LittleEndian.Uint32(after[:]))
		if size == 0 {
			size, start, s = number+1, s, s+number+1
		}
		offset := number | int(e.high)
		if s > len(src) || size > len(dst)-d || !isLiteral && (offset == 0 || offset > d) {
			return errSnappy
		}
		if isLiteral {
			d += copy(dst[d:], src[start:s])
			continue
		}
		for from, end := d-offset, d+size; d < end; {
			d += copy(dst[d:end], dst[from:d])
		}
	}
	if d != len(dst) {
		return errSize
	}
	return nil
}
