// Package codec compresses and expands Parquet pages. It does not trust a large size in a
// header enough to allocate it.
package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// The most that a byte can expand to.
const (
	snappyRatio = 22
	lz4Ratio    = 255
)

// Up to this size a claim is cheap enough to take on trust.
const trusted = 16 << 20

var errSize = errors.New("it does not expand to the size that its header gives")

// With valid options the constructors cannot fail.
var (
	zstdEncoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true), zstd.WithAllLitEntropyCompression(true))
		return e
	}}
	zstdDecoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxWindow(128<<20))
		return d
	}}
)

// Supported reports whether Expand knows c.
func Supported(c format.CompressionCodec) bool {
	return c >= format.Uncompressed && c <= format.Lz4Raw && c != format.LZO
}

// Compress appends src to dst, compressed with Snappy or Zstd, or else as it is.
func Compress(c format.CompressionCodec, dst, src []byte) []byte {
	switch c {
	case format.Snappy:
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(src)))
		return dst[:len(dst)+len(s2.EncodeSnappy(dst[len(dst):cap(dst)], src))]
	case format.Zstd:
		e := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(e)
		return e.EncodeAll(src, dst)
	default:
		return append(dst, src...)
	}
}

// CompressPieces is Compress for size bytes that come a piece at a time. Only one
// piece has to be in memory. Snappy finds no matches from one to another.
func CompressPieces(c format.CompressionCodec, dst []byte, size int, pieces iter.Seq[[]byte]) []byte {
	switch c {
	case format.Snappy:
		dst = binary.AppendUvarint(dst, uint64(size))
		for piece := range pieces {
			at := len(dst)
			dst = Compress(c, dst, piece)
			_, header := binary.Uvarint(dst[at:])
			dst = slices.Delete(dst, at, at+header)
		}
	case format.Zstd:
		e, out := zstdEncoders.Get().(*zstd.Encoder), bytes.NewBuffer(dst)
		defer zstdEncoders.Put(e)
		e.ResetContentSize(out, int64(size))
		for piece := range pieces {
			_, _ = e.Write(piece) // A buffer takes all.
		}
		if err := e.Close(); err != nil {
			panic(err) // The pieces were not of that size.
		}
		dst, *out = out.Bytes(), bytes.Buffer{} // The pool must not keep it.
	default:
		for piece := range pieces {
			dst = append(dst, piece...)
		}
	}
	return dst
}

// Expand returns the size bytes that src stands for, in dst if they fit. The codec is not Uncompressed.
func Expand(c format.CompressionCodec, dst, src []byte, size int) ([]byte, error) {
	if size == 0 {
		return dst[:0], nil
	}
	out, err := expand(c, dst[:0], src, size)
	if err == nil && len(out) != size {
		err = errSize
	}
	if err != nil {
		return nil, fmt.Errorf("a %v page is damaged: %w", c, err)
	}
	return out, nil
}

func expand(c format.CompressionCodec, dst, src []byte, size int) ([]byte, error) {
	switch c {
	case format.Snappy:
		if n, err := s2.DecodedLen(src); err != nil || n != size || size > snappyRatio*len(src) {
			return nil, errSize
		}
		dst = slices.Grow(dst, size)[:size]
		return dst, expandSnappy(dst, src)
	case format.Lz4Raw, format.Lz4:
		if size > lz4Ratio*len(src) {
			return nil, errSize
		}
		dst = slices.Grow(dst, size)[:size]
		if c == format.Lz4 && expandHadoop(dst, src) {
			return dst, nil
		}
		n, err := lz4.UncompressBlock(src, dst)
		return dst[:n], err
	case format.Zstd:
		d := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(d)
		if size <= max(trusted, 4*len(src), cap(dst)) {
			return d.DecodeAll(src, slices.Grow(dst, size))
		}
		if err := d.Reset(bytes.NewReader(src)); err != nil {
			return nil, err
		}
		return drain(dst, d, size)
	case format.Gzip:
		r, err := gzip.NewReader(bytes.NewReader(src))
		if err != nil {
			return nil, err
		}
		return drain(dst, r, size)
	default:
		return drain(dst, brotli.NewReader(bytes.NewReader(src)), size)
	}
}

// drain grows dst only as data arrives. It reads on to the end, where a stream's checksum is.
func drain(dst []byte, r io.Reader, size int) ([]byte, error) {
	for len(dst) < size {
		dst = slices.Grow(dst, min(size-len(dst), max(trusted, len(dst))))
		for end := min(cap(dst), size); len(dst) < end; {
			n, err := r.Read(dst[len(dst):end])
			dst = dst[:len(dst)+n]
			if err == io.EOF {
				return dst, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	if _, err := io.ReadFull(r, make([]byte, 1)); err != io.EOF {
		return nil, cmp.Or(err, errSize)
	}
	return dst, nil
}

// expandHadoop reads LZ4 blocks in the framing that Spark gives them. Other
// writers put a bare block under the same codec number, and only trying tells.
func expandHadoop(dst, src []byte) bool {
	for len(src) >= 4 {
		size := int(binary.BigEndian.Uint32(src))
		src = src[4:]
		if size > len(dst) {
			return false
		}
		for size > 0 {
			if len(src) < 4 || int(binary.BigEndian.Uint32(src)) > len(src)-4 {
				return false
			}
			end := 4 + int(binary.BigEndian.Uint32(src))
			n, err := lz4.UncompressBlock(src[4:end], dst[:size])
			if err != nil {
				return false
			}
			src, dst, size = src[end:], dst[n:], size-n
		}
	}
	return len(dst) == 0
}
