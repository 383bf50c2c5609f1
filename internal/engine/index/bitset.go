package index

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"
)

// Bitset has a bit for each number, and one for None that is never set.
// Goroutines may share it.
type Bitset []atomic.Uint32

// NewBitset returns bits, all clear, for the numbers below n.
func NewBitset(n int) Bitset { return make(Bitset, n/32+1) }

// Has reports whether a number's bit is set.
func (b Bitset) Has(number int32) bool {
	i := uint32(number + 1)
	return b[i/32].Load()>>(i%32)&1 != 0
}

// Each yields the numbers below n whose bits are set, without a branch on each bit.
func (b Bitset) Each(n int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for i := range b {
			for word := b[i].Load(); word != 0; word &= word - 1 {
				if number := 32*i + bits.TrailingZeros32(word) - 1; uint(number) < uint(n) && !yield(int32(number)) {
					return
				}
			}
		}
	}
}

// Set sets the bits of all numbers other than None.
func (b Bitset) Set(numbers ...int32) {
	// Writing to shared memory costs far more than reading, and a branch on each bit would often be mispredicted.
	var buffer [blockKeys]int32
	for some := range slices.Chunk(numbers, blockKeys) {
		n := uint(0)
		for _, number := range some {
			buffer[n%blockKeys] = number
			n += uint(bit(number != None) &^ bit(b.Has(number)))
		}
		for _, number := range buffer[:n] {
			i := uint32(number + 1)
			b[i/32].Or(1 << (i % 32))
		}
	}
}
