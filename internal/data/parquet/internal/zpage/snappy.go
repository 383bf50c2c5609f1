package zpage

import (
	"encoding/binary"

	"lockstep/internal/data/columnar/mem"
)

// AppendSnappy appends the elements of a Snappy block, without its size, for some levels and plain strings. Together those have at most LargestPage bytes.
func AppendSnappy(dst, levels, plain []byte) []byte {
	f := takeFrame(len(plain))
	defer f.release()
	dst = appendLiteral(dst, levels)
	f.strings(plain, func(items []item, literals []byte) {
		var size uint32
		dst, size = appendElements(dst, items, literals)
		f.place += size
	}, func(long []byte) {
		dst, f.place = appendLiteral(dst, long), f.place+uint32(len(long))
	})
	return dst
}

const longestInTag = 60

func appendLiteral(dst, b []byte) []byte {
	const threeLengthBytes = (longestInTag + 2) << 2
	switch n := uint32(len(b) - 1); {
	case len(b) == 0:
		return dst
	case n < longestInTag:
		dst = append(dst, byte(n<<2))
	default:
		dst = binary.LittleEndian.AppendUint32(dst, n<<8|threeLengthBytes)
	}
	return append(dst, b...)
}

// appendElements returns the size of the items too.
func appendElements(dst []byte, items []item, literals []byte) (_ []byte, size uint32) {
	const shortCopy, copyOf2, mostTagBytes = 1, 2, 9 // A copy with an offset of 4 bytes has the next number.
	at := len(dst)
	dst, literals = mem.Grow(dst, len(literals)+mostTagBytes*len(items)+slack), literals[:cap(literals)]
	dst = dst[:cap(dst)]
	for _, it := range items {
		match, offset := uint64(it.match), uint64(it.offset)
		isFar := mem.Bit(offset >= 1<<16)
		tag, tagBytes := offset<<8|(match-1)<<2&0xff|uint64(copyOf2+isFar), 3+2*isFar
		short := (offset&0xff)<<8 | offset>>8<<5 | (match-4)<<2 | shortCopy
		isShort := mem.Bit(match < 12) & mem.Bit(offset < 1<<11)
		binary.LittleEndian.PutUint64(dst[at:], tag^(tag^short)&-uint64(isShort))
		at += (tagBytes - isShort) & -mem.Bit(match != 0)
		n := int(it.size - it.match)
		if n > longestInTag {
			at = len(appendLiteral(dst[:at], literals[:n]))
		} else {
			dst[at] = byte(n-1) << 2
			mem.CopyValue(dst[at+1:], literals, n)
			at += n + mem.Bit(n > 0)
		}
		literals, size = literals[n:], size+it.size
	}
	return dst[:at], size
}
