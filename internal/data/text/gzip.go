package text

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"lockstep/internal/data/columnar/mem"
)

const (
	gzipMagic     = "\x1f\x8b"
	deflateWindow = 32 << 10
)

var errChecksum = errors.New("its text does not have its checksum")

// gunzip is an unpacker. It leaves a bookmark where its range begins, for another reading of that, and where it ends, for the next range.
type gunzip struct {
	in       *fetcher
	buffered *bufio.Reader
	file     *File
	span     span

	header gzip.Reader
	flate  io.Reader // nil between members
	// member, sum and length are the member's offset, and the CRC-32 and the length of its text so far.
	member int64
	sum    uint32
	length int64
	// place is that of the block which is being read, and last that of the last text. ended follows a block whose text is not yet all read.
	place, last int64
	ended       *bookmark
	// kept is when and where it last gave the job a bookmark.
	kept   time.Time
	keptAt int64
}

func (f *File) openGzip(ctx context.Context, s span) source {
	z, mark := &gunzip{file: f, span: s, kept: time.Now()}, f.bookmarkBefore(ctx, s.from)
	if mark != nil {
		z.member, z.sum, z.length, z.place, z.last = mark.Member, mark.Sum, mark.UncompressedOffset, mark.place(), mark.After
	}
	z.in, z.keptAt = newFetcher(ctx, f.storedFor(s), z.place, s.to, s.window), z.place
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
	if mark.Window = nil; z.crosses(mark, z.span.from) || z.crosses(mark, z.span.to) || z.isDue(mark) {
		mark.Window, mark.isWhole = bytes.Clone(next.Window), true
	}
	z.ended = mark
	z.pass() // If no text is waiting, the read goes on into the next block.
}

func (z *gunzip) crosses(mark *bookmark, offset int64) bool {
	return mark.After < offset && offset <= mark.place()
}

// isDue reports whether the job should get a bookmark: now and then, so that no worker has to begin far before where another has been.
func (z *gunzip) isDue(mark *bookmark) bool {
	const interval = time.Second
	return mark.place()-z.keptAt > nearby && (z.crosses(mark, z.span.to) || time.Since(z.kept) > interval)
}

// pass goes on to the next block, once all text of the one that has ended is counted.
func (z *gunzip) pass() {
	mark := z.ended
	if mark == nil || mark.UncompressedOffset > z.length {
		return
	}
	if mark.Sum, z.place, z.ended = z.sum, mark.place(), nil; !mark.isWhole {
		return
	}
	if z.file.marks.add(mark); z.isDue(mark) {
		z.kept, z.keptAt = time.Now(), z.place
		z.in.pending.Go(func() { z.file.keep(z.in.outer, mark) })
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

// read gives some text of one block, or none.
func (z *gunzip) read(p []byte) (int, error) {
	if z.flate == nil {
		if z.offset() == z.in.Object.Size {
			return 0, ErrEnd
		}
		if err := z.header.Reset(z.buffered); err != nil {
			return 0, z.in.damaged(z.offset(), err)
		}
		z.member, z.place, z.sum, z.length = z.offset(), z.offset(), 0, 0
		z.beginBlocks()
	}
	n, err := z.flate.Read(p)
	z.sum, z.length, z.last = crc32.Update(z.sum, crc32.IEEETable, p[:n]), z.length+int64(n), z.place
	z.pass()
	if errors.Is(err, io.EOF) { // If that is the store's, so is the trailer's error.
		z.flate, err = nil, z.readTrailer()
	}
	if err != nil {
		return 0, z.in.damaged(z.offset(), err)
	}
	return n, nil
}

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
