package rle

import (
	"encoding/binary"

	"github.com/parquet-go/bitpack"

	"lockstep/internal/data/columnar/mem"
)

const (
	// Among packed values, a shorter run of narrow ones saves less than the two headers that it costs, in time if not in bytes.
	shortestRun = 32
	// The most that a one-byte header can announce, which is all that some readers have been tried on.
	longestPacked = 63 * 8
	eachByte      = 0x0101010101010101
)

// Append encodes values, which must fit in width bits, 1 to 32.
func Append[T byte | int32](dst []byte, values []T, width int) []byte {
	if levels, ok := any(values).([]byte); ok {
		return appendLevels(dst, levels, width)
	}
	return appendIndexes(dst, any(values).([]int32), width)
}

// AppendRun encodes n copies of value.
func AppendRun(dst []byte, value int32, n, width int) []byte {
	dst = binary.AppendUvarint(dst, uint64(n)<<1)
	return binary.LittleEndian.AppendUint32(dst, uint32(value))[:len(dst)+(width+7)/8]
}

// appendLevels takes eight at a time, as a word.
func appendLevels(dst, levels []byte, width int) []byte {
	for len(levels) > 0 {
		if startsLevelRun(levels) {
			n := shortestRun
			for run := uint64(levels[0]) * eachByte; n+8 <= len(levels) && binary.LittleEndian.Uint64(levels[n:]) == run; {
				n += 8
			}
			n += runLength(levels[n-1:]) - 1
			dst, levels = AppendRun(dst, int32(levels[0]), n, width), levels[n:]
			continue
		}
		n := 8
		for n < min(len(levels), longestPacked) && !startsLevelRun(levels[n:]) {
			n += 8
		}
		taken := min(n, len(levels))
		dst, levels = appendBytes(append(dst, byte(n/8<<1|1)), levels[:taken], width), levels[taken:]
	}
	return dst
}

func startsLevelRun(v []byte) bool {
	if len(v) < shortestRun {
		return false
	}
	run, w := uint64(v[0])*eachByte, mem.View[uint64](v[:shortestRun])
	return (w[0]^run)|(w[1]^run)|(w[2]^run)|(w[3]^run) == 0
}

// AppendBits is the reverse of UnpackBits. It takes the lowest bit of each byte.
func AppendBits(dst, src []byte) []byte { return appendBytes(dst, src, 1) }

// appendBytes packs values in groups of eight, and fills the last with zeros.
func appendBytes(dst, values []byte, width int) []byte {
	at, size := len(dst), (len(values)+7)/8*width
	dst = mem.Grow(dst, size+8)[:at+size+8]
	var last [8]byte
	copy(last[:], values[len(values)&^7:])
	for _, words := range [][]uint64{mem.View[uint64](values), mem.View[uint64](last[:min(len(values)%8*8, 8)])} {
		if width == 1 {
			for i, w := range words {
				dst[at+i] = byte(w & eachByte * 0x0102040810204080 >> 56)
			}
		} else {
			for i, w := range words {
				binary.LittleEndian.PutUint64(dst[at+i*width:], packWord(w, width))
			}
		}
		at += len(words) * width
	}
	return dst[:at]
}

// packWord packs the eight bytes of a word, by joining neighbours three times.
func packWord(w uint64, width int) uint64 {
	gap := uint(8-width) & 7
	w = w&0x00ff00ff00ff00ff | w&0xff00ff00ff00ff00>>gap
	w = w&0x0000ffff0000ffff | w&0xffff0000ffff0000>>(2*gap)
	return w&0x00000000ffffffff | w&0xffffffff00000000>>(4*gap)
}

func appendIndexes(dst []byte, values []int32, width int) []byte {
	for len(values) > 0 {
		if startsRun(values, width) {
			n := runLength(values)
			dst, values = AppendRun(dst, values[0], n, width), values[n:]
			continue
		}
		n := 8
		for n < min(len(values), longestPacked) && !(mayStartRun(values[n:], width) && startsRun(values[n:], width)) {
			n += 8
		}
		dst = append(mem.Grow(dst, 1+n/8*width+bitpack.PaddingInt32), byte(n/8<<1|1))
		whole := min(n, len(values)&^7)
		dst = appendPacked(dst, values[:whole], width)
		if values = values[whole:]; whole < n {
			var last [8]int32
			copy(last[:], values)
			return appendPacked(dst, last[:], width)
		}
	}
	return dst
}

func appendPacked(dst []byte, values []int32, width int) []byte {
	if width > 8 {
		bitpack.Pack(dst[len(dst):cap(dst)], values, uint(width))
		return dst[:len(dst)+len(values)/8*width]
	}
	for words := mem.View[uint64](mem.Bytes(values)); len(words) >= 4; words = words[4:] {
		low, high := words[0]|words[1]<<16, words[2]|words[3]<<16 // The bytes of each are 0, 2, 1 and 3, two apart.
		dst = binary.LittleEndian.AppendUint64(dst, packWord(uint64(uint32(low|low>>24))|(high|high>>24)<<32, width))[:len(dst)+width]
	}
	return dst
}

// mayStartRun rules out nearly every start at little cost, and so is well predicted. Narrow values are often equal, but their runs must be longer.
func mayStartRun(v []int32, width int) bool {
	return len(v) > 8 && mem.Bit(v[0] == v[1])+mem.Bit(v[3] == v[4])+mem.Bit(v[6] == v[7]) > mem.Bit(width <= 8)
}

// startsRun reports whether the first of v are better written as a run than packed.
func startsRun(v []int32, width int) bool {
	if width <= 2 {
		return len(v) >= shortestRun && (v[0]^v[1])|(v[0]^v[15])|(v[0]^v[shortestRun-1]) == 0 && runLength(v[:shortestRun]) == shortestRun
	}
	if len(v) <= 8 {
		return false
	}
	// Eight packed values take width bytes. Wide values pay as runs even if some of those are of one value.
	ends := 0
	for i, next := range v[1:9] {
		ends += mem.Bit(next != v[i])
	}
	return (ends+1)*(1+(width+7)/8) <= width+1
}

func runLength[T byte | int32](values []T) int {
	for i, v := range values {
		if v != values[0] {
			return i
		}
	}
	return len(values)
}
