package verify

import (
	"encoding/binary"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/format"
)

// values are those of a page, without its NULLs.
type values struct {
	// What fits in 64 bits. An integer is its value, whatever its width.
	words []uint64
	// All else, as spans of data.
	spans []span
	data  []byte

	// The decoders' buffers.
	decoded []byte
	offsets []uint32
	longs   []int64
}

type span struct{ from, to uint32 }

func (v *values) len() int { return len(v.words) + len(v.spans) }

func (v *values) decode(encoding format.Encoding, body []byte, t valueType, n int) (err error) {
	v.words, v.spans = v.words[:0], v.spans[:0]
	if n == 0 {
		return nil
	}
	switch {
	case encoding == format.Plain:
		v.decodePlain(body[:len(body):len(body)], t, n)
		return nil
	case encoding == format.ByteStreamSplit && t.Width > 0:
		for i := range resize(&v.decoded, n*t.Width) {
			v.decoded[i] = body[i%t.Width*n+i/t.Width]
		}
		v.decodePlain(v.decoded, t, n)
		return nil
	case encoding == format.RLE && t.Physical == format.Boolean:
		_, err := cutLevels(&v.decoded, body, format.RLE, 1, n)
		for _, bit := range v.decoded {
			v.words = append(v.words, uint64(bit))
		}
		return err
	case encoding == format.DeltaBinaryPacked:
		// DuckDB works out 32-bit deltas in 64 bits, which the library's 32-bit decoder
		// silently misreads. The low half of the 64-bit result is right whoever wrote it.
		v.longs, err = new(delta.BinaryPackedEncoding).DecodeInt64(v.longs, body)
		for _, long := range v.longs {
			v.words = append(v.words, t.widen(uint64(long)))
		}
		return cutTo(&v.words, n, err)
	case encoding == format.DeltaLengthByteArray:
		v.decoded, v.offsets, err = new(delta.LengthByteArrayEncoding).DecodeByteArray(v.decoded, body, v.offsets)
	default:
		return fmt.Errorf("the encoding with the number %d is not known for %v", encoding, t.Physical)
	}
	if err != nil {
		return err
	}
	v.data = v.decoded
	for i := 1; i < len(v.offsets); i++ {
		v.spans = append(v.spans, span{v.offsets[i-1], v.offsets[i]})
	}
	return cutTo(&v.spans, n, nil)
}

func (v *values) decodePlain(body []byte, t valueType, n int) {
	v.data = body
	switch t.Physical {
	case format.Boolean:
		words := resize(&v.words, n)
		for i := range words {
			words[i] = uint64(body[i/8] >> (i % 8) & 1)
		}
	case format.Int32, format.Float:
		words := resize(&v.words, n)
		for i := range words {
			words[i] = t.widen(uint64(binary.LittleEndian.Uint32(body[4*i:])))
		}
	case format.Int64, format.Double:
		words := resize(&v.words, n)
		for i := range words {
			words[i] = binary.LittleEndian.Uint64(body[8*i:])
		}
	case format.ByteArray:
		spans, at := resize(&v.spans, n), uint32(0)
		for i := range spans {
			from := at + 4
			at = from + binary.LittleEndian.Uint32(body[at:])
			spans[i] = span{from, at}
		}
	default:
		spans := resize(&v.spans, n)
		for i := range spans {
			spans[i] = span{uint32(i * t.Width), uint32((i + 1) * t.Width)}
		}
	}
}
