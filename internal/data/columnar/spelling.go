package columnar

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// A spelling has the tables for a Code with an Alphabet. A string's tag says how it begins and how many letters follow.
type spelling struct {
	*Code
	forms    []form // by tag
	prefixes [mostPrefixes][longestPrefix]byte
	// beginning has, by a string's first byte, the prefixes that it may have. An empty string goes by the byte 0.
	beginning  [256][]uint8
	firstTag   int
	letterBits uint
	letters    [256]uint8 // each byte's place in the alphabet, or noLetter
	pairs      []uint16   // the two bytes that two letters stand for
	groups     int        // of lettersAtOnce, in the longest string
	vectors    vectorTables
}

// vectorTables are for the assembly. It brings the two bytes that have each of 16 letters together, and multiplies those so that the letter is at the top.
type vectorTables struct {
	alphabet [64]byte
	bytes    [2 * lettersAtOnce][2]uint8
	factors  [lettersAtOnce]uint16
}

// A form is what a tag says of a string: its prefix, that one's length, its own, and the bytes of its tail.
type form struct{ prefix, begun, length, tail uint8 }

const noLetter = 0x80

// lettersAtOnce are taken from one load.
const lettersAtOnce = 8

func newSpelling(code *Code, nulls int) *spelling {
	s := &spelling{Code: code, forms: make([]form, nulls), firstTag: nulls, letterBits: uint(max(bits.Len(uint(len(code.Alphabet)-1)), 1))}
	for i, prefix := range code.List {
		copy(s.prefixes[i][:], prefix)
		for n := code.Least; n <= code.Most; n++ {
			s.forms = append(s.forms, form{uint8(i), uint8(len(prefix)), uint8(len(prefix) + n), uint8((n*int(s.letterBits) + 7) / 8)})
		}
		for b := range s.beginning {
			if len(prefix) == 0 || prefix[0] == byte(b) {
				s.beginning[b] = append(s.beginning[b], uint8(i))
			}
		}
	}
	var alphabet [largestAlphabet]byte
	copy(alphabet[:], code.Alphabet)
	mem.Fill(s.letters[:], noLetter)
	for i, b := range code.Alphabet {
		s.letters[b] = uint8(i)
	}
	s.pairs = make([]uint16, 1<<(2*s.letterBits))
	for i := range s.pairs {
		s.pairs[i] = uint16(alphabet[i&(1<<s.letterBits-1)]) | uint16(alphabet[i>>s.letterBits])<<8
	}
	s.groups = (code.Most + lettersAtOnce - 1) / lettersAtOnce
	copy(s.vectors.alphabet[:], code.Alphabet)
	for i := range uint(len(s.vectors.bytes)) {
		bit := i * s.letterBits
		s.vectors.bytes[i], s.vectors.factors[i%lettersAtOnce] = [2]uint8{uint8(bit / 8), uint8(bit/8 + 1)}, 1<<(16-s.letterBits-bit%8)
	}
	return s
}

// growth returns by how many bytes a string can be longer than its tail.
func (s *spelling) growth() (most int) {
	for _, f := range s.forms {
		most = max(most, int(f.length-f.tail))
	}
	return most
}

// spell appends a string's tail and returns its tag, unless it has to escape.
func (s *spelling) spell(tails *[]byte, text []byte) (tag uint64, ok bool) {
	for _, i := range s.beginning[mem.Head(text)>>56] {
		rest, begins := bytes.CutPrefix(text, s.List[i])
		if !begins || len(rest) < s.Least || len(rest) > s.Most {
			continue
		}
		before := len(*tails)
		ok := s.writeLetters(mem.Extend(tails, mostLetters+8), rest)
		if *tails = (*tails)[:before]; ok {
			tag := s.firstTag + int(i)*(s.Most-s.Least+1) + len(rest) - s.Least
			*tails = (*tails)[:before+int(s.forms[tag].tail)]
			return uint64(tag), true
		}
	}
	return 0, false
}

// writeLetters reports whether a text has only letters of the alphabet. Like a reader, it takes the same steps for any length.
func (s *spelling) writeLetters(out, text []byte) (ok bool) {
	n, width, letters, seen := len(text), s.letterBits&7, &s.letters, uint8(0)
	if cap(text) < mostLetters {
		text = append(make([]byte, 0, mostLetters), text...)
	}
	text, filler := text[:mostLetters], uint64(s.Alphabet[0])*0x0101010101010101
	for g := range s.groups {
		beyond := ^uint64(0) << (8 * uint(max(n-g*lettersAtOnce, 0)))
		x := binary.LittleEndian.Uint64(text[g*lettersAtOnce:])&^beyond | filler&beyond
		a, b, c, d := letters[byte(x)], letters[byte(x>>8)], letters[byte(x>>16)], letters[byte(x>>24)]
		e, f, h, k := letters[byte(x>>32)], letters[byte(x>>40)], letters[byte(x>>48)], letters[x>>56]
		seen |= a | b | c | d | e | f | h | k
		// Pairs of letters are joined, then pairs of those, and then the two halves.
		x = uint64(a) | uint64(c)<<16 | uint64(e)<<32 | uint64(h)<<48 | (uint64(b)|uint64(d)<<16|uint64(f)<<32|uint64(k)<<48)<<width
		x = x&0xffff0000ffff | x>>16&0xffff0000ffff<<(2*width)
		binary.LittleEndian.PutUint64(out[g*int(width):], x&0xffffffff|x>>32<<(4*width))
	}
	return seen&noLetter == 0
}

// spelledRoom is how many bytes may be written for one string.
const spelledRoom = longestPrefix + mostLetters

// readInGo writes the strings with some tags to dst, from at on, and sets where each ends. It stops before an escape, and returns how many it has read.
// Each string takes the same steps whatever its length, so that no branch depends on it. dst must have spelledRoom for each.
func (s *spelling) readInGo(dst []byte, at int, ends []int, tags []uint64, data []byte, cursors []int) int {
	to, from, pairs := unsafe.Pointer(unsafe.SliceData(dst)), unsafe.Pointer(unsafe.SliceData(data)), unsafe.Pointer(unsafe.SliceData(s.pairs))
	forms, groups, width := s.forms, s.groups, s.letterBits
	mask, two := uint64(len(s.pairs)-1), 2*width&15
	pair := func(x uint64) uint64 { return uint64(*(*uint16)(unsafe.Add(pairs, x&mask*2))) }
	ends, cursors = ends[:len(tags)], cursors[:len(tags)]
	for i, tag := range tags {
		if tag >= uint64(len(forms)) {
			return i
		}
		f, cursor := forms[tag], cursors[i]
		*(*[longestPrefix]byte)(unsafe.Add(to, at)) = s.prefixes[f.prefix%mostPrefixes]
		for g, out := 0, at+int(f.begun); g < groups; g, out = g+1, out+lettersAtOnce {
			x := *(*uint64)(unsafe.Add(from, cursor+g*int(width)))
			y := x >> (2 * two & 63)
			*(*uint64)(unsafe.Add(to, out)) = pair(x) | pair(x>>two)<<16 | pair(y)<<32 | pair(y>>two)<<48
		}
		at += int(f.length)
		ends[i], cursors[i] = at, cursor+int(f.tail)
	}
	return len(tags)
}
