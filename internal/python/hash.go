package python

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// hashers answer the calls for the hashes of an array's values, which pyarrow cannot compute.
var hashers = map[string]func(call message) []byte{"hash_bytes": hashBytes, "hash_integers": hashIntegers, "hash_floats": hashFloats}

// A number is hashed by its value modulo a prime. Every fraction has such a residue, so
// equal numbers agree, be they integers, floats, decimals of any scale, or times in any unit.
const (
	primeBits = 61
	prime     = 1<<primeBits - 1
)

const mantissaBits = 53

var le = binary.LittleEndian

// hashBytes is given int64 offsets, and the data from the first offset on.
func hashBytes(call message) []byte {
	offsets, data := call.parts[0], call.parts[1]
	hashes := make([]byte, 0, len(offsets))
	for ; len(offsets) > 8; offsets = offsets[8:] {
		size := le.Uint64(offsets[8:]) - le.Uint64(offsets)
		hashes, data = le.AppendUint64(hashes, hashText(data[:size])), data[size:]
	}
	return hashes
}

// hashIntegers is given signed integers, as wide as its number says, and the residue of their unit.
func hashIntegers(call message) []byte {
	unit, hashes := le.Uint64(call.parts[1]), make([]byte, 0, 8*len(call.parts[0])/int(call.number))
	for integer := range slices.Chunk(call.parts[0], int(call.number)) {
		hashes = appendHash(hashes, times(residueOfInteger(integer), unit))
	}
	return hashes
}

// hashFloats is given float64s.
func hashFloats(call message) []byte {
	hashes := make([]byte, 0, len(call.parts[0]))
	for float := range slices.Chunk(call.parts[0], 8) {
		hashes = appendHash(hashes, residueOfFloat(math.Float64frombits(le.Uint64(float))))
	}
	return hashes
}

func appendHash(hashes []byte, residue uint64) []byte {
	return le.AppendUint64(hashes, hashResidue(residue))
}

func hashResidue(residue uint64) uint64 {
	var data [8]byte
	le.PutUint64(data[:], residue)
	return xxh3.Hash(data[:])
}

func residueOfInteger(integer []byte) uint64 {
	top := len(integer) - 4
	r := residueOf(int64(int32(le.Uint32(integer[top:]))))
	for i := top - 4; i >= 0; i -= 4 {
		r = (times(r, 1<<32) + uint64(le.Uint32(integer[i:]))) % prime
	}
	return r
}

// residueOfFloat gives all NaNs and infinities one residue, which no number has.
func residueOfFloat(f float64) uint64 {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return prime
	}
	fraction, exponent := math.Frexp(f)
	shift := ((exponent-mantissaBits)%primeBits + primeBits) % primeBits // since 2^61 is 1
	return times(residueOf(int64(fraction*(1<<mantissaBits))), 1<<shift)
}

func residueOf(n int64) uint64 { return uint64(n%prime+prime) % prime }

func times(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return (high<<(64-primeBits) + low>>primeBits + low&prime) % prime
}
