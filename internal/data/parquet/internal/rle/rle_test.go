package rle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBitsAreUnpackedFromAnyPlace(t *testing.T) {
	src := []byte{0x5a, 0xf1, 0x37, 0x8c}
	for first := range 33 {
		for n := range 33 - first {
			got := make([]byte, n)
			UnpackBits(got, src, first)
			for i, bit := range got {
				if at := first + i; bit != src[at/8]>>(at%8)&1 {
					t.Fatalf("%d bits from %d are %v", n, first, got)
				}
			}
		}
	}
}

func TestLevelsAreReadInStepsOfAnyLength(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for step := 1; step < 600; step++ {
		width, want := 1+r.IntN(2), make([]byte, 1500+step)
		for i := range want {
			want[i] = byte(r.IntN(1<<width) * min(i/100%7, 1))
		}
		var d Decoder
		d.Reset(Append(nil, want, width), width)
		for part := range slices.Chunk(want, step) {
			got := make([]byte, len(part))
			if err := Read(&d, got); err != nil || !bytes.Equal(got, part) {
				t.Fatalf("in steps of %d with %d bits: %v", step, width, err)
			}
		}
	}
}
