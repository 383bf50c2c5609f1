package codec

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/pierrec/lz4/v4"
)

// drawLZ4 returns a text with literals and matches of all lengths up to longest, and its block.
func drawLZ4(t *testing.T, r *rand.Rand, size, longest int) (text, block []byte) {
	for len(text) < size {
		for range 1 + r.IntN(longest) {
			text = append(text, byte(r.Uint32()))
		}
		offset := 1 + r.IntN(min(len(text), 1<<r.IntN(17)))
		for range r.IntN(longest) {
			text = append(text, text[len(text)-offset])
		}
	}
	block = make([]byte, lz4.CompressBlockBound(len(text)))
	n, err := lz4.CompressBlock(text, block, nil)
	if err != nil {
		t.Fatal(err)
	}
	return text, block[:n]
}

func TestStreamedLZ4IsTheText(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, longest := range []int{8, 20, 600, 400_000} {
		for _, size := range []int{1, 1000, 2 << 20} {
			text, block := drawLZ4(t, r, size, longest)
			for _, src := range []io.Reader{bytes.NewReader(block), iotest.OneByteReader(bytes.NewReader(block))} {
				if got, err := io.ReadAll(newLZ4Stream(src)); err != nil || !bytes.Equal(got, text) {
					t.Errorf("%d bytes in runs of up to %d: %v", size, longest, err)
				}
			}
		}
	}
}

func TestStreamedLZ4AcceptsNoDamageThatTheLibraryRefuses(t *testing.T) {
	r, refused := rand.New(rand.NewPCG(2, 2)), 0
	for range 20_000 {
		_, block := drawLZ4(t, r, 300, 24)
		block[r.IntN(len(block))] = byte(r.Uint32())
		block = block[:len(block)-r.IntN(2)*r.IntN(len(block))]
		got, err := io.ReadAll(newLZ4Stream(bytes.NewReader(block)))
		if err != nil {
			refused++
			continue
		}
		want := make([]byte, len(got))
		if n, err := lz4.UncompressBlock(block, want); err != nil || !bytes.Equal(got, want[:n]) {
			t.Fatalf("%x: %v", block, err)
		}
	}
	if refused == 0 {
		t.Error("nothing was refused")
	}
}
