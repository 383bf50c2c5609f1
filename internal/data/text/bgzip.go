package text

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"

	"lockstep/internal/data/columnar/mem"
)

// A block of bgzip is a gzip member of at most 64 KiB, stored and as text:
//
//	18 bytes  a gzip header, whose only extra field is BC, with the block's length less one
//	          the deflated text
//	8 bytes   the text's CRC-32 and length
const (
	bgzipHeader, gzipTrailer, largestBlock = 18, 8, 64 << 10
	bgzipMagic, bgzipField                 = "\x1f\x8b\x08\x04", "\x06\x00BC\x02\x00"
	// lastBlock has no text. Without it, a file that is cut between two blocks would be valid.
	lastBlock = bgzipMagic + "\x00\x00\x00\x00\x00\xff" + bgzipField + "\x1b\x00\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"
)

func isBgzipHeader(b []byte) bool {
	return len(b) >= bgzipHeader && string(b[:4]) == bgzipMagic && string(b[10:16]) == bgzipField
}

func checkLastBlock(ctx context.Context, s Stored) error {
	end := make([]byte, min(s.Object.Size, int64(len(lastBlock))))
	if err := s.Store.ReadAt(ctx, s.Object, end, s.Object.Size-int64(len(end))); err != nil {
		return fmt.Errorf("reading %s: %w", s.URL, err)
	}
	if string(end) != lastBlock {
		return &Error{s.URL, fmt.Sprintf("byte %d", s.Object.Size), errors.New("it lacks the last block that bgzip writes, so it is cut short: copy or compress it again")}
	}
	return nil
}

// bgzip is an unpacker. If damage hides a block from its search for the first, the reader of the range before fails, since it reads on into that block.
type bgzip struct {
	in *fetcher
	// raw has the stored bytes from the offset at on. It is the end of buffer.
	raw, buffer []byte
	at          int64
	seeking     bool
	blocks      []block
}

type block struct {
	place        int64
	stored, text []byte
	err          error
}

func (z *bgzip) reached() int64 { return z.at }

// hold makes raw have at least so many bytes, unless the file ends first.
func (z *bgzip) hold(n int) error {
	if len(z.raw) >= n || z.in.at == z.in.Object.Size {
		return nil
	}
	z.buffer = mem.Grow(append(z.buffer[:0], z.raw...), 2*n)
	room := z.buffer[len(z.buffer):][:min(int64(2*n), z.in.Object.Size-z.in.at)]
	read, err := io.ReadAtLeast(z.in, room, min(n-len(z.buffer), len(room)))
	z.raw = z.buffer[:len(z.buffer)+read]
	return err
}

func (z *bgzip) drop(n int) { z.raw, z.at = z.raw[n:], z.at+int64(n) }

func (z *bgzip) seek() error {
	err := z.hold(largestBlock + bgzipHeader)
	for len(z.raw) > 0 && !isBgzipHeader(z.raw) {
		next := bytes.Index(z.raw[1:], []byte(bgzipMagic))
		if next < 0 && z.in.at < z.in.Object.Size {
			return z.in.damaged(z.at, errNoBlock)
		} else if next < 0 {
			next = len(z.raw) - 1
		}
		z.drop(1 + next)
	}
	z.seeking = false
	return err
}

var errNoBlock = errors.New("no bgzip block begins there")

func (z *bgzip) more(text []byte, want int, stop int64) ([]byte, int64, error) {
	if z.seeking {
		if err := z.seek(); err != nil {
			return text, 0, err
		}
	}
	const usualRatio = 8
	if err := z.hold(max(want/usualRatio, largestBlock)); err != nil {
		return text, 0, err
	}
	if len(z.raw) == 0 {
		return text, z.at, ErrEnd
	}
	place, size := z.at, 0
	for z.blocks = z.blocks[:0]; len(z.raw) > 0 && size < want && z.at < stop == (place < stop); {
		stored, err := z.first()
		if err != nil && len(z.blocks) == 0 {
			return text, 0, z.in.damaged(z.at, err)
		} else if err != nil {
			break
		}
		z.blocks, size = append(z.blocks, block{place: z.at, stored: stored}), size+textLength(stored)
		z.drop(len(stored))
	}
	room := mem.Extend(&text, size)
	for i, b := range z.blocks {
		z.blocks[i].text, room = room[:textLength(b.stored)], room[textLength(b.stored):]
	}
	return text, place, z.inflate()
}

// first returns the block with which raw begins.
func (z *bgzip) first() ([]byte, error) {
	if len(z.raw) < bgzipHeader {
		return nil, io.ErrUnexpectedEOF
	}
	length := int(binary.LittleEndian.Uint16(z.raw[bgzipHeader-2:])) + 1
	switch {
	case !isBgzipHeader(z.raw) || length < bgzipHeader+gzipTrailer:
		return nil, errNoBlock
	case length > len(z.raw):
		return nil, io.ErrUnexpectedEOF
	case textLength(z.raw[:length]) > largestBlock:
		return nil, errChecksum
	}
	return z.raw[:length], nil
}

func textLength(stored []byte) int { return int(binary.LittleEndian.Uint32(stored[len(stored)-4:])) }

// inflate gives the blocks their text, on all cores.
func (z *bgzip) inflate() error {
	const leastShare = 4
	var running sync.WaitGroup
	for share := range slices.Chunk(z.blocks, max(len(z.blocks)/runtime.GOMAXPROCS(0), leastShare)) {
		running.Go(func() {
			i := inflaters.Get().(*inflater)
			defer inflaters.Put(i)
			for n := range share {
				share[n].err = i.inflate(&share[n])
			}
		})
	}
	running.Wait()
	for _, b := range z.blocks {
		if b.err != nil {
			return z.in.damaged(b.place, errors.New(b.err.Error())) // An early end of the block is not one of the file.
		}
	}
	return nil
}

type inflater struct {
	in     bytes.Reader
	gzip   gzip.Reader
	beyond [1]byte
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

func (i *inflater) inflate(b *block) error {
	i.in.Reset(b.stored)
	if err := i.gzip.Reset(&i.in); err != nil {
		return err
	}
	i.gzip.Multistream(false)
	if _, err := io.ReadFull(&i.gzip, b.text); err != nil {
		return err
	}
	// The end brings the check of its sum. A length that is too large could hide whole blocks behind this one's text.
	if _, err := io.ReadFull(&i.gzip, i.beyond[:]); !errors.Is(err, io.EOF) || i.in.Len() > 0 {
		return errChecksum
	}
	return nil
}
