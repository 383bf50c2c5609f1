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

func TestValuesOfAnyWidthComeBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for try := range 2000 {
		width, run, want, levels := 1+try%32, 1<<r.IntN(8), make([]int32, r.IntN(1200)), []byte(nil)
		for i, v := 0, int32(0); i < len(want); i++ {
			if r.IntN(run) == 0 {
				v = int32(r.Uint32() >> (32 - width))
			}
			want[i], levels = v, append(levels, byte(v))
		}
		all := [][]byte{Append([]byte{7}, want, width)}
		if width <= 8 {
			all = append(all, Append([]byte{7}, levels, width))
		}
		for _, coded := range all {
			var d Decoder
			d.Reset(coded[1:], width)
			if got := make([]int32, len(want)); Read(&d, got) != nil || !slices.Equal(got, want) || d.HasMore() {
				t.Fatalf("%d values of %d bits, in runs of %d", len(want), width, run)
			}
		}
	}
}
