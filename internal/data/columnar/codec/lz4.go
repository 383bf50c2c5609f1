package codec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
)

// lz4Stream expands one bare block of LZ4, which the library does only all at once. A block is
// sequences, each of some literal bytes and then a match, which repeats earlier ones. The last has no match.
type lz4Stream struct {
	in   *bufio.Reader
	out  []byte // what a match can reach, and then a piece
	read int    // bytes of out
	err  error

	// What is left of a sequence. The offset is zero until the literals are over.
	literals, match, offset int
}

const (
	lz4Reach, lz4Piece = 64 << 10, 96 << 10
	lz4LeastMatch      = 4
	lz4Long            = 15 // a length in a token that goes on in further bytes
)

var errOffset = errors.New("a match refers to no earlier byte")

func newLZ4Stream(src io.Reader) *lz4Stream {
	return &lz4Stream{in: bufio.NewReaderSize(src, 16<<10), out: make([]byte, 0, lz4Reach+lz4Piece)}
}

func (s *lz4Stream) Read(p []byte) (int, error) {
	if s.read == len(s.out) && s.err == nil {
		s.read = copy(s.out, s.out[max(len(s.out)-lz4Reach, 0):])
		for s.out = s.out[:s.read]; len(s.out) < cap(s.out) && s.err == nil; {
			s.err = s.step()
		}
	}
	if s.read == len(s.out) {
		return 0, s.err
	}
	n := copy(p, s.out[s.read:])
	s.read += n
	return n, nil
}

// step goes on to the next part of a sequence, or until out is full.
func (s *lz4Stream) step() error {
	at := len(s.out)
	switch {
	case s.match == 0:
		s.expandShort()
		token, err := s.in.ReadByte()
		if err == nil {
			s.match, s.offset = int(token&lz4Long)+lz4LeastMatch, 0
			s.literals, err = s.length(int(token >> 4))
		}
		return unexpected(err)
	case s.literals > 0:
		n, err := io.ReadFull(s.in, s.out[at:min(at+s.literals, cap(s.out))])
		s.out, s.literals = s.out[:at+n], s.literals-n
		return unexpected(err)
	case s.offset == 0:
		offset, err := s.in.Peek(2)
		if len(offset) == 0 && s.match == lz4LeastMatch {
			return err // Only here may a block end.
		} else if err != nil {
			return unexpected(err)
		}
		s.offset = int(binary.LittleEndian.Uint16(offset))
		if _, _ = s.in.Discard(2); s.offset == 0 || s.offset > at {
			return errOffset
		}
		s.match, err = s.length(s.match - lz4LeastMatch)
		s.match += lz4LeastMatch
		return unexpected(err)
	default:
		s.out = s.out[:min(at+s.match, cap(s.out))]
		s.match -= len(s.out) - at
		repeat(s.out[at-s.offset:], s.offset)
		return nil
	}
}

// length reads the rest of one that a token begins.
func (s *lz4Stream) length(n int) (int, error) {
	for more := n == lz4Long; more; {
		b, err := s.in.ReadByte()
		if err != nil {
			return 0, err
		}
		n, more = n+int(b), b == 0xff
	}
	return n, nil
}

// expandShort is the fast way for sequences whose lengths are all in the token. It copies in whole words.
func (s *lz4Stream) expandShort() {
	const literals, match = 16, 18
	in, _ := s.in.Peek(s.in.Buffered())
	out, from, at := s.out[:cap(s.out)], 0, len(s.out)
	for from+1+literals <= len(in) && at+literals+match <= len(out) {
		n, m, rest := int(in[from]>>4), int(in[from]&lz4Long), (*[literals]byte)(in[from+1:])
		if n == lz4Long || m == lz4Long {
			break
		}
		offset := int(binary.LittleEndian.Uint16(rest[n:]))
		if offset == 0 || offset > at+n {
			break
		}
		*(*[literals]byte)(out[at:]) = *rest
		from, at, m = from+1+n+2, at+n, m+lz4LeastMatch
		if offset >= m {
			to, earlier := out[at:at+match], out[at-offset:at-offset+match]
			head, tail := [16]byte(earlier), [2]byte(earlier[16:])
			*(*[16]byte)(to), *(*[2]byte)(to[16:]) = head, tail
		} else {
			repeat(out[at-offset:at+m], offset)
		}
		at += m
	}
	s.out = out[:at]
	_, _ = s.in.Discard(from)
}

// repeat fills b with its first n bytes.
func repeat(b []byte, n int) {
	for ; n < len(b); n *= 2 {
		copy(b[n:], b[:n])
	}
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
