package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"

	"lockstep/internal/data/columnar/mem/memtest"
)

// drawElements returns sound ones of every kind, and the size that they stand for.
func drawElements(r *rand.Rand) (src []byte, size int) {
	likeNumbers := r.IntN(3) == 0
	for i := range r.IntN(1 << r.IntN(12)) {
		n, offset, kind := 1+r.IntN(64), 1+r.IntN(max(min(size, 1<<r.IntN(18)), 1)), r.IntN(5)
		if likeNumbers && r.IntN(20) > 0 { // Short literals and copies take turns.
			n, kind = 1+r.IntN(5+i%2*11), i%2*(1+r.IntN(2))
		}
		switch {
		case size == 0 || kind == 0:
			n = min(n, 60)
			src = append(src, byte(n-1)<<2)
			for range n {
				src = append(src, byte(r.Uint32()))
			}
		case kind == 1 && offset < 1<<11:
			n = 4 + n%8
			src = append(src, 1|byte(n-4)<<2|byte(offset>>8)<<5, byte(offset))
		case kind == 2 && offset < 1<<16:
			src = binary.LittleEndian.AppendUint16(append(src, 2|byte(n-1)<<2), uint16(offset))
		case kind == 3:
			lengthBytes := 1 + r.IntN(4)
			n = 1 + r.IntN(256)
			src = binary.LittleEndian.AppendUint32(append(src, byte(59+lengthBytes)<<2), uint32(n-1))[:len(src)+1+lengthBytes]
			src = append(src, bytes.Repeat([]byte{byte(n), 1, 2}, n)[:n]...)
		default:
			src = binary.LittleEndian.AppendUint32(append(src, 3|byte(n-1)<<2), uint32(offset))
		}
		size += n
	}
	return src, size
}

// checkElements compares the decoder with its twin and with the library. To touch a byte before or after either buffer ends the process.
func checkElements(t *testing.T, elements []byte, size int) (isSound bool) {
	block := append(binary.AppendUvarint(nil, uint64(size)), elements...)
	want, wantErr := snappy.DecodeStrict(nil, block)
	twin := make([]byte, size)
	if err := expandElements(twin, elements, nil); (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(twin, want) {
		t.Fatalf("the twin says %v, and the library %v", err, wantErr)
	}
	memtest.AtEachEdge(t, func(place func([]byte) []byte) {
		dst := place(make([]byte, size))
		// The library's other decoder, which some processors use, also takes the elements of S2.
		if err := expandSnappy(dst, place(block)); wantErr == nil && (err != nil || !bytes.Equal(dst, want)) {
			t.Fatalf("a sound block of %d bytes gives others: %v", size, err)
		} else if _, lenient := snappy.Decode(nil, block); err == nil && lenient != nil {
			t.Fatalf("a block is accepted of which the library says %v", lenient)
		}
	})
	return wantErr == nil
}

func TestSnappyBlocksAreExpandedOrRefusedAsByTheLibrary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		src, size := drawElements(r)
		if !checkElements(t, src, size) {
			t.Fatal("the drawn block is not sound")
		}
		checkElements(t, src, r.IntN(size+100))
		checkElements(t, src[:r.IntN(len(src)+1)], size)
		for range min(len(src), 3) {
			src[r.IntN(len(src))] = byte(r.Uint32() << r.IntN(12))
			checkElements(t, src, size)
		}
	}
}

func FuzzSnappy(f *testing.F) {
	for seed := range uint64(20) {
		src, size := drawElements(rand.New(rand.NewPCG(seed, 0)))
		f.Add(src, uint32(size))
	}
	f.Fuzz(func(t *testing.T, elements []byte, size uint32) { checkElements(t, elements, int(size%(1<<18))) })
}
