package text

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// splitAt appends the parts of a row between its delimiters, of which there may be two kinds. It may stop once there are so many.
func splitAt(cells []extent, text []byte, row extent, one, other byte, most int) []extent {
	const stride = 4 << 10
	from, limit := row.from, len(cells)+most
	for at := row.from; at < row.to && len(cells) < limit; at += stride {
		part := extent{at, min(at+stride, row.to)}
		cells = mem.Grow(cells, int(part.to-at)+1)
		n, next := findEnds(cells[len(cells):cap(cells)], text, part, from, one, other)
		cells, from = cells[:len(cells)+n], next
	}
	return append(cells, extent{from, row.to})
}

// findEndsInGo writes the cells that end at a delimiter in a part of some text. It is given where the first begins, and returns where the next does.
func findEndsInGo(cells []extent, text []byte, part extent, from int32, one, other byte) (n int, next int32) {
	const ones, lows = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	zeros := func(word uint64) uint64 { return ^((word&lows + lows) | word | lows) }
	at := part.from
	for ; at+8 <= part.to; at += 8 {
		word := little.Uint64(text[at:])
		for equal := zeros(word^ones*uint64(one)) | zeros(word^ones*uint64(other)); equal != 0; equal &= equal - 1 {
			end := at + int32(bits.TrailingZeros64(equal)>>3)
			cells[n], n, from = extent{from, end}, n+1, end+1
		}
	}
	for ; at < part.to; at++ {
		if text[at] == one || text[at] == other {
			cells[n], n, from = extent{from, at}, n+1, at+1
		}
	}
	return n, from
}

// leadingDigits returns how many digits eight bytes begin with, and their number. It has no branch, since lengths cannot be predicted.
func leadingDigits(word uint64) (length int32, n uint64) {
	word ^= 0x3030303030303030
	length = int32(bits.TrailingZeros64((word+0x7676767676767676|word)&0x8080808080808080) >> 3)
	word <<= uint(64 - 8*length)
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	return length, (word*10000 + word>>32) & 0xffffffff
}
