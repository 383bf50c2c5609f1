package key

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
)

func TestPackedWordsComeBackAndTakeOnlyTheBitsOfTheirRange(t *testing.T) {
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8})
	f, r := Of(schema, []int{0}, schema, []int{0}, 1), rand.New(rand.NewPCG(1, 2))
	var got Keys
	for width := range 65 {
		for n := range 200 {
			var hashes []uint64
			var marshalled []byte
			least := r.Uint64() >> width << width
			for range n {
				hashes = append(hashes, least+r.Uint64()>>(64-width))
				marshalled = binary.LittleEndian.AppendUint64(marshalled, hashes[len(hashes)-1])
			}
			packed := f.Pack(marshalled)
			if err := f.Unpack(packed, &got); err != nil || !slices.Equal(got.Hashes, hashes) || len(packed) > 14+n*max(width, 1)/8 {
				t.Fatalf("%d keys of %d bits take %d bytes, or come back changed: %v", n, width, len(packed), err)
			}
			if n > 0 && f.Unpack(packed[:len(packed)-1], &got) == nil {
				t.Fatalf("%d keys of %d bits were read without their last byte", n, width)
			}
		}
	}
}
