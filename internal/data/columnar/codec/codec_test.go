package codec

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

func TestOldLZ4WithAndWithoutHadoopsFraming(t *testing.T) {
	text := bytes.Repeat([]byte("again and "), 99)
	block := make([]byte, lz4.CompressBlockBound(len(text)))
	n, err := lz4.CompressBlock(text, block, nil)
	if err != nil {
		t.Fatal(err)
	}
	framed := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(text))), uint32(n)), block[:n]...)
	for i, src := range [][]byte{block[:n], framed, bytes.Repeat(framed, 2)} {
		want := bytes.Repeat(text, max(i, 1))
		if got, err := Expand(format.Lz4, nil, src, len(want)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("form %d: %v", i, err)
		}
	}
}

func TestOnlyTheTrueSizeIsAccepted(t *testing.T) {
	for _, c := range []format.CompressionCodec{format.Snappy, format.Zstd} {
		for _, size := range []int{100, trusted + 1} {
			src := Compress(c, nil, make([]byte, size))
			for _, claim := range []int{size - 1, size, size + 1, 1<<31 - 1} {
				if _, err := Expand(c, nil, src, claim); (err == nil) != (claim == size) {
					t.Errorf("%v, %d bytes said to be %d: %v", c, size, claim, err)
				}
			}
		}
	}
}

func TestAPageThatJustFitsItsBufferTakesNoOther(t *testing.T) {
	const size = 1 << 20
	var page bytes.Buffer
	w, buffer := gzip.NewWriter(&page), make([]byte, size)
	_, _ = w.Write(buffer)
	_ = w.Close()
	if got, err := Expand(format.Gzip, buffer, page.Bytes(), size); err != nil || &got[0] != &buffer[0] {
		t.Errorf("it has taken another, or failed: %v", err)
	}
	for _, claim := range []int{size - 1, size + 1} {
		if _, err := Expand(format.Gzip, buffer, page.Bytes(), claim); err == nil {
			t.Errorf("it is taken for %d bytes", claim)
		}
	}
	page.Bytes()[page.Len()-8] ^= 1
	if _, err := Expand(format.Gzip, buffer, page.Bytes(), size); err == nil {
		t.Error("its checksum is not read")
	}
}

func TestPiecesExpandToTheWhole(t *testing.T) {
	for _, c := range []format.CompressionCodec{format.Snappy, format.Zstd} {
		for _, size := range []int{0, 1, 128 << 10, 3<<20 + 1} {
			whole := make([]byte, size)
			for i := range whole {
				whole[i] = byte(i * i >> 9)
			}
			packed := CompressPieces(c, []byte("kept"), size, slices.Chunk(whole, 100_000))
			src, kept := bytes.CutPrefix(packed, []byte("kept"))
			if got, err := Expand(c, nil, src, size); err != nil || !kept || len(src) == 0 || !bytes.Equal(got, whole) {
				t.Errorf("%v, %d bytes: %v", c, size, err)
			}
		}
	}
}
