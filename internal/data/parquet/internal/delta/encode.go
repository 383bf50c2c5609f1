package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/parquet-go/bitpack"
)

// The shape that most writers use, and so the one that readers are tried on.
const (
	miniblocks = 4
	blockSize  = miniblocks * groupSize
)

// fastparquet reads other values than were written, or crashes, if differences take more bits than this.
const widestSafe = 28

// Append encodes values, of which there must be one at least. Differences wrap around in T.
// It also reports whether all common readers would get the result right.
func Append[T int32 | int64](dst []byte, values []T) (_ []byte, safe bool) {
	safe = true
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, blockSize), miniblocks)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(len(values))), int64(values[0]))
	var deltas [blockSize]T
	for ; len(values) > 1; values = values[min(blockSize, len(values)-1):] {
		n := min(blockSize, len(values)-1)
		last, least := values[0], values[1]-values[0]
		for i, v := range values[1 : n+1] {
			deltas[i], least, last = v-last, min(least, v-last), v
		}
		for i := n; i < blockSize; i++ {
			deltas[i] = least
		}
		dst = binary.AppendVarint(dst, int64(least))
		widths := len(dst)
		dst = appendBlock(dst, &deltas, least, n)
		safe = safe && slices.Max(dst[widths:][:miniblocks]) <= widestSafe
	}
	return dst, safe
}

func appendBlock[T int32 | int64](dst []byte, deltas *[blockSize]T, least T, n int) []byte {
	widths, size := len(dst), int(unsafe.Sizeof(least))
	dst = slices.Grow(append(dst, make([]byte, miniblocks)...), blockSize*size+bitpack.PaddingInt64)
	for m := 0; m*groupSize < n; m++ {
		group := (*[groupSize]T)(deltas[m*groupSize:])
		var used T
		for i := range group {
			group[i] -= least
			used |= group[i]
		}
		width := min(bits.Len64(uint64(used)), 8*size)
		dst[widths+m] = byte(width)
		if width > 0 {
			bitpack.Pack(dst[len(dst):cap(dst)], group[:], uint(width))
			dst = dst[:len(dst)+groupSize/8*width]
		}
	}
	return dst
}
