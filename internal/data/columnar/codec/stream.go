package codec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
)

// Streams reports whether NewStream knows c. With the old LZ4, only all of a page shows how it is framed.
func Streams(c format.CompressionCodec) bool { return c != format.Lz4 }

// A Stream expands a page as it is read. An error need not mean that the page is damaged: only Expand can tell.
type Stream struct {
	io.Reader
}

// NewStream begins to expand src.
func NewStream(c format.CompressionCodec, src io.Reader) (s Stream, err error) {
	switch c {
	case format.Snappy:
		blocks := &snappyBlocks{in: bufio.NewReaderSize(src, 2*snappyBlock)}
		s.Reader = blocks
		_, err = binary.ReadUvarint(blocks.in)
	case format.Zstd:
		d := zstdDecoders.Get().(*zstd.Decoder)
		s.Reader, err = d, d.Reset(src)
	case format.Lz4Raw:
		s.Reader = newLZ4Stream(src)
	case format.Gzip:
		s.Reader, err = gzip.NewReader(src)
	case format.Brotli:
		s.Reader = brotli.NewReader(src)
	default:
		s.Reader = src
	}
	return s, err
}

// Skip passes over n bytes.
func (s Stream) Skip(n int) error {
	if blocks, ok := s.Reader.(*snappyBlocks); ok {
		return blocks.skip(n)
	}
	_, err := io.CopyN(io.Discard, s.Reader, int64(n))
	return err
}

// Close lets another Stream have the memory.
func (s Stream) Close() {
	if d, ok := s.Reader.(*zstd.Decoder); ok && d.Reset(nil) == nil {
		zstdDecoders.Put(d)
	}
}

// snappyBlocks relies on a habit of nearly all Snappy encoders, which the format does not demand:
// they compress each snappyBlock bytes by themselves. A block that refers to an earlier one is an error.
type snappyBlocks struct {
	in             *bufio.Reader
	packed, buffer []byte
	rest           []byte // of buffer
}

const snappyBlock = 64 << 10

var errBlocks = errors.New("it was not compressed in blocks")

func (s *snappyBlocks) Read(p []byte) (int, error) {
	if len(s.rest) == 0 {
		packed, size, err := s.next()
		if err != nil {
			return 0, err
		}
		s.packed = append(binary.AppendUvarint(s.packed[:0], uint64(size)), packed...)
		if s.buffer, err = expand(format.Snappy, s.buffer[:0], s.packed, size); err != nil {
			return 0, err
		}
		s.rest = s.buffer
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

func (s *snappyBlocks) skip(n int) error {
	for n -= len(s.rest); n >= snappyBlock; {
		_, size, err := s.next()
		if err != nil {
			return err
		}
		n -= size
	}
	if n <= 0 {
		s.rest = s.rest[len(s.rest)+n:]
		return nil
	}
	s.rest = nil
	_, err := io.CopyN(io.Discard, s, int64(n))
	return err
}

// next takes the elements of one block, and returns the size that they expand to.
func (s *snappyBlocks) next() (packed []byte, size int, err error) {
	in, err := s.in.Peek(snappyBlock + snappyBlock/4)
	if len(in) == 0 || err != nil && err != io.EOF {
		return nil, 0, err
	}
	at := 0
	for at < len(in) && size < snappyBlock {
		e := snappyElements[in[at]]
		at, size = at+int(e.packed), size+int(e.size)
		if e.size == 0 && at <= len(in) { // a long literal, whose length follows the tag
			var length [4]byte
			copy(length[:], in[at-int(e.packed)+1:at])
			n := int(binary.LittleEndian.Uint32(length[:])) + 1
			at, size = at+n, size+n
		}
	}
	if at > len(in) || size > snappyBlock {
		return nil, 0, errBlocks
	}
	_, err = s.in.Discard(at)
	return in[:at], size, err
}
