package plan

import "math"

// A Sketch stands for a set of keys, however often each was added and in whatever order. The zero value has none.
//
// It divides the keys into classes, and keeps a rounded logarithm of the least hash in each. So equal sets have equal sketches. Sets that
// differ in one key of 20 have different ones about 99 times in 100, and those that differ in one key of a million hardly ever.
type Sketch []byte

const sketchBits = 7

// spreading is odd, so multiplying by it loses nothing, and makes a number's high bits depend on all of it.
const spreading = 0x9e3779b97f4a7c15

// Add adds the key with some hash.
func (s *Sketch) Add(hash uint64) {
	// The exponent of a float and the first two bits of its fraction are four times its logarithm.
	const dropped, aboveAll = 50, 4*(1023+63) + 1
	hash *= spreading
	rest := int64(hash<<sketchBits>>1 | 1)
	s.raise(int(hash>>(64-sketchBits)), byte(aboveAll-math.Float64bits(float64(rest))>>dropped))
}

// Merge adds the keys of another.
func (s *Sketch) Merge(other Sketch) {
	for class, level := range other {
		s.raise(class, level)
	}
}

func (s *Sketch) raise(class int, level byte) {
	if len(*s) == 0 {
		*s = make(Sketch, 1<<sketchBits)
	}
	(*s)[class] = max((*s)[class], level)
}
