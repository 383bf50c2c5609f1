package zpage

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// The format writes each of a sequence's three numbers as a code, and some extra bits. These are the three, in the order of their tables.
const (
	literalLengths = iota
	offsets
	matchLengths
)

const (
	leastMatch = 3 // which a match's length is counted from
	// An offset is written plus offsetBias, since the lower numbers name recent offsets. After some literals, 1 is the latest.
	offsetBias = 3
	sameOffset = 1<<32 + 1 - offsetBias
)

// A lengthCode has the code for a length, then the number of its extra bits from bit 8, and those bits from bit 16.
type lengthCode = uint32

// shortCodes has those of the short lengths, by literalLengths and matchLengths.
var shortCodes = [3][256]lengthCode{
	literalLengths: codesOf([64]uint8{16: 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7}),
	matchLengths:   codesOf([64]uint8{32: 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7}),
}

// codesOf takes the number of each code's extra bits.
func codesOf(extra [64]uint8) (codes [256]lengthCode) {
	for code, length := 0, 0; length < len(codes); code++ {
		for i := range 1 << extra[code] {
			codes[length] = uint32(code) | uint32(extra[code])<<8 | uint32(i)<<16
			length++
		}
	}
	return codes
}

func codeOf(kind int, length uint32) lengthCode {
	if length < uint32(len(shortCodes[kind])) {
		return shortCodes[kind][length]
	}
	n := uint32(bits.Len32(length) - 1)
	return (n + [3]uint32{literalLengths: 19, matchLengths: 36}[kind]) | n<<8 | (length-1<<n)<<16
}

// A coded sequence has its three codes, and all of their n extra bits. The assembly relies on its 16 bytes.
type coded struct {
	extra uint64
	n     uint8
	codes [3]uint8
	_     uint32
}

type codeCounts [3][64]uint32

type sequenceCoder struct {
	tables [3]fseTable
	coded  []coded
}

// append appends a block's section of sequences. It may change them.
func (c *sequenceCoder) append(dst []byte, sequences []sequence) []byte {
	if len(sequences) == 0 {
		return append(dst, 0)
	}
	sequences = shorten(sequences)
	all, counts := mem.Resize(&c.coded, len(sequences)), codeCounts{}
	code(all, sequences, &counts)
	if n := len(all); n < 128 {
		dst = append(dst, byte(n))
	} else { // A block has too few for the third form of this number.
		dst = append(dst, byte(n>>8+128), byte(n))
	}
	modes := len(dst)
	dst = append(dst, 0)
	for kind := range c.tables {
		var mode byte
		dst, mode = c.tables[kind].build(dst, &counts[kind], len(all))
		dst[modes] |= mode << (6 - 2*kind)
	}

	const mostBytes = 11 // of a sequence: 24 bits for its codes, and 56 extra bits
	s, last := sequenceWriter{bitWriter: newBitWriter(dst, mostBytes*len(all))}, &all[len(all)-1]
	for kind := range s.states {
		s.states[kind] = c.tables[kind].start(last.codes[kind])
	}
	s.put(last.extra, uint64(last.n))
	writeSequences(&s, all[:len(all)-1], &c.tables)
	for _, kind := range [...]int{matchLengths, offsets, literalLengths} {
		log := uint64(c.tables[kind].log)
		s.put(s.states[kind]&(1<<log-1), log)
	}
	s.put(1, 1)
	return s.bytes()
}

// shorten uses what sequences with the offset of the one before allow, if a sample has some. A run of equal values, as a
// sorted table has, becomes one match. Otherwise the offset needs no bits, which suits strings of one length.
func shorten(sequences []sequence) []sequence {
	const sampleStep, leastShare = 32, 16
	equal := 0
	for i := 1; i < len(sequences); i += sampleStep {
		equal += mem.Bit(sequences[i].offset == sequences[i-1].offset)
	}
	if equal*sampleStep*leastShare <= len(sequences) {
		return sequences
	}
	n, last := 1, sequences[0].offset
	for _, s := range sequences[1:] {
		if s.literals|(s.offset^last) == 0 {
			sequences[n-1].match += s.match
			continue
		}
		isEqual := -uint32(mem.Bit(s.offset == last))
		s.offset, last = s.offset&^isEqual|sameOffset&isEqual, s.offset
		sequences[n], n = s, n+1
	}
	return sequences[:n]
}

// codeInGo fills in the coded form of each sequence, and counts the codes.
func codeInGo(all []coded, sequences []sequence, counts *codeCounts) {
	for i, s := range sequences {
		literals, match := codeOf(literalLengths, s.literals), codeOf(matchLengths, s.match-leastMatch)
		offset := s.offset + offsetBias
		literalBits, matchBits, offsetBits := literals>>8&31, match>>8&31, uint32(bits.Len32(offset)-1)&31
		all[i] = coded{
			extra: (uint64(offset^1<<offsetBits)<<matchBits|uint64(match>>16))<<literalBits | uint64(literals>>16),
			n:     uint8(literalBits + matchBits + offsetBits),
			codes: [3]uint8{literalLengths: uint8(literals), offsets: uint8(offsetBits), matchLengths: uint8(match)},
		}
		counts[literalLengths][literals&63]++
		counts[offsets][offsetBits]++
		counts[matchLengths][match&63]++
	}
}

type sequenceWriter struct {
	bitWriter
	states [3]uint64 // of the three tables
}

// writeSequencesInGo writes some, the last first.
func writeSequencesInGo(s *sequenceWriter, all []coded, tables *[3]fseTable) {
	for i := len(all) - 1; i >= 0; i-- {
		c := &all[i]
		var offset, match, literals, offsetBits, matchBits, literalBits uint64
		s.states[offsets], offset, offsetBits = tables[offsets].step(s.states[offsets], c.codes[offsets])
		s.states[matchLengths], match, matchBits = tables[matchLengths].step(s.states[matchLengths], c.codes[matchLengths])
		s.states[literalLengths], literals, literalBits = tables[literalLengths].step(s.states[literalLengths], c.codes[literalLengths])
		s.put((literals<<matchBits|match)<<offsetBits|offset, offsetBits+matchBits+literalBits)
		s.put(c.extra, uint64(c.n))
	}
}
