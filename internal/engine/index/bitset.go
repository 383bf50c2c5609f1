package index

import "sync/atomic"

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

// Set sets the bits of all numbers other than None.
func (b Bitset) Set(numbers ...int32) {
	for _, number := range numbers {
		// Most are set already, and reading costs far less than writing to shared memory.
		if !b.Has(number) && number != None {
			i := uint32(number + 1)
			b[i/32].Or(1 << (i % 32))
		}
	}
}
