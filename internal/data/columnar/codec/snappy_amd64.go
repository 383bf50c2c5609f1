package codec

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/cpu"
)

// expandSnappy fills dst, whose length is the size that src begins with.
func expandSnappy(dst, src []byte) error {
	if !cpu.X86.HasAVX2 {
		_, err := s2.Decode(dst, src)
		return err
	}
	_, n := binary.Uvarint(src)
	return expandElements(dst, src[n:], snappyAVX2)
}

// The kernel moves 64 bytes whatever an element's size, so it stops this far from the end of either buffer.
const snappyMargin = 80 //nolint:unused // The assembly reads it.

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
