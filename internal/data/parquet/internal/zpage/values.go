package zpage

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// LongestValue is the most bytes that a value may have in a page, with its length, to be given a match.
const LongestValue = blockBytes / 2

const (
	lengthBytes = 4 // before each string of a plain page
	// So many values are taken at a time, so that what is made of them stays in the cache.
	valuesAtOnce = 8192
)

// scratch is the memory that a Frame uses again.
type scratch struct {
	items                    []item
	found                    []sequence
	texts                    []text
	literals, plain, section []byte
	places, before           []uint32
	entries                  columnar.Column
	patterns                 [2]pattern
}

// Plain adds values in Parquet's plain encoding. Each has width bytes, or is a string if that is 0.
func (f *Frame) Plain(plain []byte, width int) {
	switch width {
	case 0:
		f.strings(plain, f.addItems, f.Bytes)
	case 4:
		numbers(f, plain, mem.View[uint32](plain))
	case 8:
		numbers(f, plain, mem.View[uint64](plain))
	default:
		f.Bytes(plain)
	}
}

// numbers makes a match of each that equals the one before, if there are such, as when rows are grouped by a key.
func numbers[T uint32 | uint64](f *Frame, plain []byte, values []T) {
	const sampleStep, leastShare = 16, 64
	equal := 0
	for i := 1; i < len(values); i += sampleStep {
		equal += mem.Bit(values[i] == values[i-1])
	}
	if equal*sampleStep*leastShare <= len(values) {
		f.Bytes(plain)
		return
	}
	width, last := uint32(len(plain)/len(values)), ^values[0]
	for some := range slices.Chunk(values, valuesAtOnce) {
		items, literals, n := mem.Resize(&f.items, len(some)), mem.View[T](mem.Resize(&f.literals, len(some)*int(width))), 0
		for i, v := range some {
			repeats := mem.Bit(v == last)
			items[i], literals[n] = item{width & -uint32(repeats), width, width}, v
			n, last = n+1-repeats, v
		}
		f.addItems(items, f.literals)
	}
}

// strings finds the matches among plain strings. Any that is too long for one goes to addLong.
func (f *Frame) strings(plain []byte, add func(items []item, literals []byte), addLong func([]byte)) {
	if cap(plain)-len(plain) < slack {
		f.plain = append(mem.Grow(f.plain[:0], len(plain)+slack), plain...)
		plain = f.plain
	}
	for len(plain) > 0 {
		texts, n, start := mem.Resize(&f.texts, valuesAtOnce), 0, uint32(0)
		for ; n < len(texts) && int(start) < len(plain); n++ {
			size := lengthBytes + binary.LittleEndian.Uint32(plain[start:])
			if size > LongestValue {
				break
			}
			texts[n], start = text{start, f.place + start, uint32(n), slotOf(plain[start+lengthBytes:cap(plain)], size-lengthBytes)}, start+size
		}
		if n > 0 {
			items := mem.Resize(&f.items, n)
			add(items, f.matchTexts(plain[:start], texts[:n], items))
		} else {
			start = lengthBytes + binary.LittleEndian.Uint32(plain)
			addLong(plain[:start])
		}
		plain = plain[start:]
	}
}

// A text is a plain string that begins at start in some bytes and at place in its page. item is the number of its item.
type text struct{ start, place, item, slot uint32 }

// slotOf returns a string's slot in a matcher. value has 8 bytes at least. If the kernel computed
// that, it would not know early enough which of its stores a load must wait for, and take twice as long.
func slotOf(value []byte, length uint32) uint32 {
	beginning := binary.LittleEndian.Uint64(value) & beginnings[min(length, 8)]
	return uint32((beginning + uint64(length)*0x1e3779b1) * 0x9e3779b97f4a7c15 >> (64 - slotBits))
}

var beginnings = [9]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// matchTexts fills in the items of some texts, and returns their literals. plain has slack.
func (f *Frame) matchTexts(plain []byte, texts []text, items []item) []byte {
	literals := mem.Resize(&f.literals, len(plain)+slack)
	return literals[:match(&f.matcher, literals, plain[:len(plain)+slack], texts, items, f.first)]
}

const (
	slotBits  = 14
	headBytes = 32
	// A match with the string just before is worth so many bytes more than another, since its offset is short.
	nearBonus = 2
)

// A matcher looks twice for each string, and not for each byte: at the one before, and at the last of the same length and first 8 bytes.
// It keeps their heads itself, so a page of repeats never has to be spelled out.
type matcher struct {
	heads  [1 << slotBits][headBytes]byte
	places [1 << slotBits]uint32
}

// matchInGo is matchTexts for a page that began at the place first. It returns the number of literals.
func matchInGo(m *matcher, literals, plain []byte, texts []text, items []item, first uint32) (n int) {
	var lastHead [headBytes]byte
	var lastPlace uint32
	for _, t := range texts {
		head := [headBytes]byte(plain[t.start:])
		length := binary.LittleEndian.Uint32(head[:])
		slot := t.slot
		// A match includes the length, so it ends within the earlier string too.
		size, was := lengthBytes+length, m.places[slot]
		same := min(sameBytes(&head, &m.heads[slot]), size) & -uint32(mem.Bit(was >= first))
		if near := min(sameBytes(&head, &lastHead), size); near+nearBonus >= same {
			same, was = near, lastPlace
		}
		if was < first || same < lengthBytes {
			same = 0
		}
		m.heads[slot], m.places[slot], lastHead, lastPlace = head, t.place, head, t.place
		items[t.item] = item{same, t.place - was, size}
		mem.CopyValue(literals[n:], plain[t.start+same:], int(size-same))
		n += int(size - same)
	}
	return n
}

func sameBytes(a, b *[headBytes]byte) uint32 {
	for i := 0; i < headBytes; i += 8 {
		if x := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); x != 0 {
			return uint32(i + bits.TrailingZeros64(x)/8)
		}
	}
	return headBytes
}
