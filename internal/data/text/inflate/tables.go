package inflate

import "math/bits"

// An entry of a table says what the input stands for if it begins with the bits of its index:
//
//	bits 0-7    how many bits that takes: a code, and the extra ones of a length or a distance
//	bits 8-11   how many the code takes
//	bits 12-15  the flags
//	bits 16-31  the literal, or the number to which the extra bits are added
//
// For codes that are longer than the index it points to a second table: it then has that one's offset for a number, and the bits of its index for the code's.
// What is not valid is special, or is the distance zero.
type entry uint32

const (
	literal    entry = 1 << 12
	endOfBlock entry = 1 << 13
	pointer    entry = 1 << 14
	special    entry = 1 << 15 // with either of the two before, or alone

	codeShift, valueShift = 8, 16
)

const (
	longestCode              = 15
	symbolBits, distanceBits = 11, 8
	// No more than every other code begins a second table, and each has room for the longest.
	mostSymbols, mostDistances = 288, 32
	symbolEntries              = 1<<symbolBits + mostSymbols/2<<(longestCode-symbolBits)
	distanceEntries            = 1<<distanceBits + mostDistances/2<<(longestCode-distanceBits)
)

func (e entry) bits() int     { return int(e & 63) }
func (e entry) codeBits() int { return int(e >> codeShift & 15) }

// number returns the length or the distance with which some input begins.
func (e entry) number(word uint64) int {
	return int(e>>valueShift) + int(word&(1<<e.bits()-1)>>e.codeBits())
}

func lookUp(table []entry, indexBits int, word uint64) entry {
	e := table[word&(1<<indexBits-1)]
	if e&pointer != 0 {
		e = table[int(e>>valueShift)+int(word>>indexBits&(1<<e.codeBits()-1))]
	}
	return e
}

// These have an entry for each symbol, as if its code took no bits.
var symbolMeanings, distanceMeanings, lengthMeanings = func() (symbols [mostSymbols]entry, distances [mostDistances]entry, lengths [19]entry) {
	for i := range 256 {
		symbols[i] = entry(i)<<valueShift | literal
	}
	symbols[256], symbols[285], symbols[286], symbols[287] = special|endOfBlock, 258<<valueShift, special, special
	for i, base := 0, 3; i < 28; i++ {
		extra := max(i/4-1, 0)
		symbols[257+i], base = entry(base<<valueShift|extra), base+1<<extra
	}
	for i, base := 0, 1; i < 30; i++ {
		extra := max(i/2-1, 0)
		distances[i], base = entry(base<<valueShift|extra), base+1<<extra
	}
	for i := range lengths {
		lengths[i] = entry(i) << valueShift
	}
	lengths[16], lengths[17], lengths[18] = 16<<valueShift|2, 17<<valueShift|3, 18<<valueShift|7
	return symbols, distances, lengths
}()

// build fills a table from the length of each symbol's code, and reports whether those make a code. As in zlib, that may lack words only if it has at most one.
func build(table []entry, indexBits int, lengths []uint8, meanings []entry, invalid entry) bool {
	var counts, next [longestCode + 2]int
	for _, n := range lengths {
		counts[n]++
	}
	unused, longest := 1, 0
	for n := 1; n <= longestCode; n++ {
		if unused, next[n+1] = 2*unused-counts[n], next[n]+counts[n]; counts[n] > 0 {
			longest = n
		}
	}
	if unused < 0 || unused > 0 && longest > 1 {
		return false
	}
	var sorted [mostSymbols]uint16
	for symbol, n := range lengths {
		if n > 0 {
			sorted[next[n]] = uint16(symbol)
			next[n]++
		}
	}
	// The table grows with the codes' length, by doubling.
	table[0] = invalid | 1<<codeShift | 1
	code, symbols, second, secondBits := 0, sorted[:], 1<<indexBits, longest-indexBits
	for n := 1; n <= max(longest, indexBits); n++ {
		if code <<= 1; n <= indexBits {
			copy(table[1<<(n-1):1<<n], table)
		}
		for _, symbol := range symbols[:counts[n]] {
			e, index := meanings[symbol]+entry(n<<codeShift|n), int(bits.Reverse16(uint16(code))>>(16-n))
			if code++; n <= indexBits {
				table[index] = e
				continue
			}
			first := &table[index&(1<<indexBits-1)]
			if (code-1)&(1<<(n-indexBits)-1) == 0 {
				*first, second = entry(second<<valueShift|secondBits<<codeShift)|special|pointer, second+1<<secondBits
			}
			for i := index >> indexBits; i < 1<<secondBits; i += 1 << (n - indexBits) {
				table[int(*first>>valueShift)+i] = e
			}
		}
		symbols = symbols[counts[n]:]
	}
	return true
}

// begin reads a block's header, whole or not at all.
func (d *Decoder) begin(in []byte) error {
	const storedBlock, fixedCodes, ownCodes = 0, 1, 2
	word, bit, valid := peek(in, d.Bit), d.Bit+3, false
	kind, stored := word>>1&3, 0
	switch kind {
	case storedBlock:
		bit = (bit + 7) &^ 7
		lengths := peek(in, bit)
		stored, bit, valid = int(uint16(lengths)), bit+32, uint16(lengths) == ^uint16(lengths>>16)
	case fixedCodes:
		valid = d.buildBoth(fixedLengths[:], mostSymbols)
	case ownCodes:
		bit, valid = d.readCodes(in, bit)
	}
	if bit > 8*len(in) {
		return ErrInput
	} else if !valid {
		return ErrCorrupt
	}
	d.Bit, d.Final, d.coded, d.stored = bit, word&1 != 0, kind != storedBlock, stored
	return nil
}

var fixedLengths = func() (lengths [mostSymbols + mostDistances]uint8) {
	at := 0
	for _, run := range [][2]int{{144, 8}, {256, 9}, {280, 7}, {mostSymbols, 8}, {len(lengths), 5}} {
		for ; at < run[0]; at++ {
			lengths[at] = uint8(run[1])
		}
	}
	return lengths
}()

// buildBoth is given the lengths of the codes of so many symbols, and then of the distances.
func (d *Decoder) buildBoth(lengths []uint8, symbols int) bool {
	return build(d.symbols[:], symbolBits, lengths[:symbols], symbolMeanings[:], special) && build(d.distances[:], distanceBits, lengths[symbols:], distanceMeanings[:], 0)
}

// readCodes builds the tables of a block that has its own, and returns the position after them.
func (d *Decoder) readCodes(in []byte, bit int) (_ int, valid bool) {
	const lengthBits, repeatLast, manyZeros = 7, 16, 18
	word := peek(in, bit)
	symbols, distances, given := int(word&31)+257, int(word>>5&31)+1, int(word>>10&15)+4
	var lengths [mostSymbols + mostDistances]uint8
	word, bit = peek(in, bit+14), bit+14+3*given
	for i, symbol := range []uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:given] {
		lengths[symbol] = uint8(word >> (3 * i) & 7)
	}
	var table [1 << lengthBits]entry
	if symbols > 286 || distances > 30 || !build(table[:], lengthBits, lengths[:len(lengthMeanings)], lengthMeanings[:], special) {
		return bit, false
	}
	for at := 0; at < symbols+distances; {
		word = peek(in, bit)
		e := table[word&(1<<lengthBits-1)]
		length, times := int(e>>valueShift), 1
		if bit += e.bits(); length >= repeatLast {
			times = e.number(word) - length + 3
		}
		switch {
		case e&special != 0 || length == repeatLast && at == 0:
			return bit, false
		case length == repeatLast:
			length = int(lengths[at-1])
		case length == manyZeros:
			length, times = 0, times+8
		case length > repeatLast:
			length = 0
		}
		if at+times > symbols+distances {
			return bit, false
		}
		for ; times > 0; at, times = at+1, times-1 {
			lengths[at] = uint8(length)
		}
	}
	return bit, lengths[256] > 0 && d.buildBoth(lengths[:symbols+distances], symbols)
}
