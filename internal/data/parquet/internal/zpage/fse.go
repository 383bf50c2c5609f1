package zpage

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// The library's FSE coder writes whole streams of one table. A block's sequences interleave three, so those tables are built here.

// Each has 1<<tableLog states, which is the most that the format allows for offsets.
const tableLog, tableSize = 8, 1 << tableLog

// An fseTable codes one of a sequence's numbers. Its states run from tableSize to twice that.
type fseTable struct {
	// For each code, bits gives the number of bits that a state sheds, when added to the state and shifted down by 16.
	// The rest of the state plus first is the place of the next state.
	codes  [64]struct{ bits, first int32 }
	states [tableSize]uint16
	log    uint32 // 0 if there is only one code, which takes no bits
}

// start returns the state with which some code is the last of a block.
func (t *fseTable) start(code uint8) uint64 {
	if t.log == 0 {
		return 0
	}
	c := t.codes[code]
	n := (c.bits + 1<<15) >> 16
	return uint64(t.states[(n<<16-c.bits)>>n+c.first])
}

// step returns the state after a code, and the n bits to be written for it.
func (t *fseTable) step(state uint64, code uint8) (next, v, n uint64) {
	c := t.codes[code&63]
	n = uint64(uint32(int32(state)+c.bits)>>16) & 15
	return uint64(t.states[uint8(int32(state>>n)+c.first)]), state & (1<<n - 1), n
}

// build makes the table for so many codes in all, appends its description, and returns how that is to be read.
func (t *fseTable) build(dst []byte, counts *[64]uint32, total int) (_ []byte, mode byte) {
	const oneCode, described = 1, 2
	for code, n := range counts {
		if int(n) == total {
			t.log, t.states[0], t.codes[code].bits, t.codes[code].first = 0, 0, 0, 0
			return append(dst, byte(code)), oneCode
		}
	}
	shares := sharesOf(counts, total)
	t.spread(&shares)
	return appendShares(dst, &shares), described
}

// sharesOf divides a table's states among the codes that occur.
func sharesOf(counts *[64]uint32, total int) (shares [64]int32) {
	left := int32(tableSize)
	for code, n := range counts {
		if n > 0 {
			shares[code] = max(1, int32((int(n)*tableSize+total/2)/total))
			left -= shares[code]
		}
	}
	for largest := 0; left != 0; { // The largest make up for the rounding, a little at a time.
		for code := range shares {
			if shares[code] > shares[largest] {
				largest = code
			}
		}
		change := max(left, -max(1, shares[largest]/8))
		shares[largest], left = shares[largest]+change, left-change
	}
	return shares
}

// spread gives the codes their states in the order that the format prescribes.
func (t *fseTable) spread(shares *[64]int32) {
	const stride = tableSize/2 + tableSize/8 + 3
	var codeAt [tableSize]uint8
	var next [64]int32
	at, sum := 0, int32(0)
	for code, n := range shares {
		for range n {
			codeAt[at], at = uint8(code), (at+stride)%tableSize
		}
		if n > 0 {
			most := int32(tableLog + 1 - max(bits.Len32(uint32(n-1)), 1))
			t.codes[code].bits, t.codes[code].first = most<<16-n<<most, sum-n
		}
		next[code], sum = sum, sum+n
	}
	for at, code := range codeAt {
		t.states[next[code]] = uint16(tableSize + at)
		next[code]++
	}
	t.log = tableLog
}

// appendShares appends a table's description: see section 4.1.1 of RFC 8878.
func appendShares(dst []byte, shares *[64]int32) []byte {
	const leastLog = 5
	w := newBitWriter(dst, 2*len(shares))
	w.put(tableLog-leastLog, 4)
	remaining, threshold, n := int32(tableSize+1), int32(tableSize), uint64(tableLog+1)
	for code := 0; remaining > 1; {
		share := shares[code]
		v, short := share+1, 2*threshold-1-remaining // Values below short take one bit less.
		if v >= threshold {
			v += short
		}
		w.put(uint64(v), n-uint64(mem.Bit(v < short)))
		for remaining -= share; remaining < threshold; threshold >>= 1 {
			n--
		}
		if code++; share == 0 { // The number of further zeros follows, three at a time.
			zeros := 0
			for ; shares[code] == 0; code++ {
				zeros++
			}
			for ; zeros >= 3; zeros -= 3 {
				w.put(3, 2)
			}
			w.put(uint64(zeros), 2)
		}
	}
	return w.bytes()
}
