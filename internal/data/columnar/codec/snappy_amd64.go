package codec

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/cpu"
)

// expandSnappy fills dst, whose length is the size that src begins with.
func expandSnappy(dst, src []byte) error {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 {
		_, err := s2.Decode(dst, src)
		return err
	}
	_, n := binary.Uvarint(src)
	return expandElements(dst, src[n:], snappyKernels)
}

// snappyKernels takes pairs for as long as there are such, and then other elements: ever more of them, unless the pairs have paid.
func snappyKernels(dst, src []byte, d, s int) (int, int) {
	const paying, longestTurn = 64, 1 << 14 // bytes of src
	for turn := 1; ; turn = min(4*turn, longestTurn) {
		before := s
		if d, s = snappyPairs(dst, src, d, s); s-before >= paying {
			turn = 1
		}
		end := s + turn
		if d, s = snappyAVX2(dst, src[:min(end+snappyMargin, len(src))], d, s); s < end {
			return d, s
		}
	}
}

// The kernel moves 64 bytes whatever an element's size, so it stops this far from the end of either buffer.
const snappyMargin = 80

// snappyPatterns has, for each short offset, where among its bytes each of a copy's comes from.
var snappyPatterns = func() (all [16][64]byte) { //nolint:unused // The assembly reads it.
	for offset := 1; offset < len(all); offset++ {
		for i := range all[offset] {
			all[offset][i] = byte(i % offset)
		}
	}
	return all
}()

// snappyAVX2 also stops at a long literal, and at whatever is wrong.
//
//go:noescape
func snappyAVX2(dst, src []byte, d, s int) (dAfter, sAfter int)

// snappyLiterals has a mask of the bytes of each literal that a pair may have.
var snappyLiterals = [4]uint32{0xff, 0xffff, 0xffffff, 0xffffffff} //nolint:unused // The assembly reads it.

// snappyPairs takes a literal of up to 4 bytes and the short copy after it in one step. A page of numbers has little else: the bytes
// that differ, and then the high ones of an earlier number.
//
//go:noescape
func snappyPairs(dst, src []byte, d, s int) (dAfter, sAfter int)
