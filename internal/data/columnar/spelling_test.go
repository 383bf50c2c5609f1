package columnar

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheKernelThatReadsLettersDoesWhatItsTwinDoes(t *testing.T) {
	random := func(n int) []byte {
		b := make([]byte, n)
		for i := range b {
			b[i] = byte(rand.Uint32())
		}
		return b
	}
	for range 500 {
		s := newSpelling(&Code{List: [][]byte{random(rand.IntN(33)), nil}, Alphabet: random(1 + rand.IntN(128)>>rand.IntN(7)), Most: rand.IntN(65)}, rand.IntN(2))
		const rows, at = 20, 3
		data, tags, cursors := random(1000+recordSlack), make([]uint64, rows), make([]int, rows)
		for i := range tags {
			tags[i], cursors[i] = rand.Uint64N(uint64(len(s.forms)+1)), rand.IntN(1000)
		}
		got, want := make([]byte, at+rows*spelledRoom), make([]byte, at+rows*spelledRoom)
		ends, twinsEnds, twinsCursors := make([]int, rows), make([]int, rows), slices.Clone(cursors)
		n, twinsN := s.read(got, at, ends, tags, data, cursors), s.readInGo(want, at, twinsEnds, tags, data, twinsCursors)
		if end := slices.Max(ends); n != twinsN || !slices.Equal(ends, twinsEnds) || !slices.Equal(cursors, twinsCursors) || !bytes.Equal(got[:end], want[:end]) {
			t.Fatalf("under %+v it read %d strings as %x, and its twin %d as %x", s.Code, n, got[:end], twinsN, want[:end])
		}
	}
}
