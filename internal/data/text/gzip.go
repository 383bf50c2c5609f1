package text

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"lockstep/internal/data/columnar/mem"
)

const (
	gzipMagic     = "\x1f\x8b"
	deflateWindow = 32 << 10
)

var errChecksum = errors.New("its text does not have its checksum")

// A bookmark is all that it takes to go on inflating a gzip file from the beginning of a deflate block.
type bookmark struct {
	// After is the place of the block before.
	After int64
	// Member is the offset of the first block of its gzip member. Sum is the CRC-32 of the member's text so far.
	Member int64
	Sum    uint32
	flate.InflateCheckpoint
}

func (b *bookmark) place() int64 { return b.Member + b.CompressedOffset }

// bookmarks are the latest that the readers of one file have left.
type bookmarks struct {
	mu   sync.Mutex
	kept []*bookmark
}

func (b *bookmarks) add(mark *bookmark) {
	const most = 64
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kept = append(slices.DeleteFunc(b.kept, func(other *bookmark) bool { return other.After == mark.After }), mark)
	b.kept = b.kept[max(len(b.kept)-most, 0):]
}

// before returns the last one that leaves out no text whose place is at or above an offset, or nil.
func (b *bookmarks) before(offset int64) (best *bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, mark := range b.kept {
		if mark.After < offset && (best == nil || mark.After > best.After) {
			best = mark
		}
	}
	return best
}

// gunzip is an unpacker. It leaves a bookmark where its range begins, for another reading of that, and where it ends, for the next range.
type gunzip struct {
	in       *fetcher
	buffered *bufio.Reader
	marks    *bookmarks
	span     span

	flate io.Reader // nil between members
	// member, sum and length are the member's offset, and the CRC-32 and the length of its text so far.
	member int64
	sum    uint32
	length int64
	// place is that of the block which is being read, and last that of the last text. ended is set during the read that ends a block.
	place, last int64
	ended       *bookmark
}

func (f *File) openGzip(ctx context.Context, s span) source {
	z, mark := &gunzip{marks: &f.marks, span: s}, f.marks.before(s.from)
	if mark != nil {
		z.member, z.sum, z.length, z.place, z.last = mark.Member, mark.Sum, mark.UncompressedOffset, mark.place(), mark.After
	}
	z.in = newFetcher(ctx, f.Stored, z.place, s.to, s.window)
	if z.buffered = bufio.NewReaderSize(z.in, 2*smallestRead); mark != nil {
		z.beginBlocks(flate.WithResumeFrom(mark.InflateCheckpoint))
	}
	return source{z, z.in}
}

func (z *gunzip) reached() int64 { return max(z.place, z.last+1) }

func (z *gunzip) offset() int64 { return z.in.at - int64(z.buffered.Buffered()) }

// beginBlocks makes each read give the text of one block only.
func (z *gunzip) beginBlocks(options ...flate.ReaderOpt) {
	z.flate = flate.NewReaderOpts(z.buffered, append(options, flate.WithPartialBlock(), flate.WithEobCallback(z.endBlock))...)
}

func (z *gunzip) endBlock(next flate.InflateCheckpoint) {
	mark := &bookmark{After: z.place, Member: z.member, InflateCheckpoint: next}
	if next.UncompressedOffset == z.length { // No text is waiting, so the read goes on into the next block.
		mark.Sum = z.sum
		z.pass(mark)
		return
	}
	if z.ended = mark; z.wants(mark) {
		mark.Window = bytes.Clone(mark.Window)
	}
}

func (z *gunzip) wants(mark *bookmark) bool {
	crosses := func(offset int64) bool { return mark.After < offset && offset <= mark.place() }
	return crosses(z.span.from) || crosses(z.span.to)
}

// pass goes on to the next block.
func (z *gunzip) pass(mark *bookmark) {
	if z.place = mark.place(); z.wants(mark) {
		mark.Window = bytes.Clone(mark.Window)
		z.marks.add(mark)
	}
}

func (z *gunzip) more(text []byte, _ int, _ int64) ([]byte, int64, error) {
	text = mem.Grow(text, deflateWindow)
	for {
		n, err := z.read(text[len(text):][:deflateWindow])
		if err != nil {
			return text, z.place, err
		}
		if n > 0 && z.last >= z.span.from {
			return text[:len(text)+n], z.last, nil
		}
		if err := z.in.ctx.Err(); err != nil {
			return text, z.place, err
		}
	}
}

// read gives some text of one block, or none. The decoder never has more at a time than its window, which p must hold.
func (z *gunzip) read(p []byte) (int, error) {
	if z.flate == nil {
		if z.offset() == z.in.Object.Size {
			return 0, ErrEnd
		}
		if at := z.offset(); z.readHeader() != nil {
			return 0, z.in.damaged(at, gzip.ErrHeader)
		}
		z.member, z.place, z.sum, z.length = z.offset(), z.offset(), 0, 0
		z.beginBlocks()
	}
	n, err := z.flate.Read(p)
	z.sum, z.length, z.last = crc32.Update(z.sum, crc32.IEEETable, p[:n]), z.length+int64(n), z.place
	if mark := z.ended; mark != nil {
		mark.Sum, z.ended = z.sum, nil
		z.pass(mark)
	}
	if errors.Is(err, io.EOF) { // If that is the store's, so is the trailer's error.
		z.flate, err = nil, z.readTrailer()
	}
	if err != nil {
		return 0, z.in.damaged(z.offset(), err)
	}
	return n, nil
}

func (z *gunzip) readHeader() error { return new(gzip.Reader).Reset(z.buffered) }

func (z *gunzip) readTrailer() error {
	var trailer [gzipTrailer]byte
	if _, err := io.ReadFull(z.buffered, trailer[:]); err != nil {
		return err
	}
	if binary.LittleEndian.Uint32(trailer[:]) != z.sum || binary.LittleEndian.Uint32(trailer[4:]) != uint32(z.length) {
		return errChecksum
	}
	return nil
}
