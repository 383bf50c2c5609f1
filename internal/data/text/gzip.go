package text

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"github.com/klauspost/compress/gzip"

	"lockstep/internal/data/text/inflate"
)

const gzipMagic = "\x1f\x8b"

var errChecksum = errors.New("its text does not have its checksum")

// gunzip is an unpacker. It leaves a bookmark where its range begins, for another reading of that, and where it ends, for the next range.
type gunzip struct {
	rawBytes
	file *File
	span span

	decoder inflate.Decoder
	header  gzip.Reader
	// now has what is known at the beginning of the block that is being read, but its Sum and Length are of the member's text so far.
	now    bookmark
	inside bool // a member
	// window has the member's last text.
	window []byte
	// last is the place of the last text. kept is when and where it last gave the job a bookmark.
	last   int64
	kept   time.Time
	keptAt int64
}

func (f *File) openGzip(ctx context.Context, s span) source {
	const textAtOnce = 256 << 10
	z := &gunzip{file: f, span: s, window: make([]byte, 0, inflate.Window+textAtOnce), kept: time.Now()}
	if mark := f.bookmarkBefore(ctx, s.from); mark != nil {
		z.now, z.inside, z.window, z.at, z.keptAt = *mark, true, append(z.window, mark.Window...), mark.place(), mark.place()
		z.decoder.Reset(int(mark.Bit % 8))
	}
	z.in = newFetcher(ctx, f.storedFor(s), z.at, s.to, s.window)
	return source{z, z.in}
}

func (z *gunzip) reached() int64 { return max(z.now.place(), z.last+1) }

func (z *gunzip) more(text []byte, want int, _ int64) ([]byte, int64, error) {
	for {
		fresh, err := z.read(want)
		if err != nil || len(fresh) > 0 && z.last >= z.span.from {
			return append(text, fresh...), z.last, err
		}
		if err := z.in.ctx.Err(); err != nil {
			return text, z.last, err
		}
	}
}

// read gives about so many bytes of one block's text, or none.
func (z *gunzip) read(want int) ([]byte, error) {
	if err := z.hold(smallestRead); err != nil {
		return nil, err
	}
	if !z.inside {
		return nil, z.beginMember()
	}
	if len(z.window) > cap(z.window)/2 {
		z.window = append(z.window[:0], z.window[len(z.window)-inflate.Window:]...)
	}
	from := len(z.window)
	end, err := z.decoder.Block(z.window[:min(from+want, cap(z.window))], from, z.raw)
	z.window = z.window[:end]
	z.drop(z.decoder.Bit / 8)
	fresh := z.window[from:]
	z.decoder.Bit, z.last = z.decoder.Bit%8, z.now.place()
	z.now.Sum, z.now.Length = crc32.Update(z.now.Sum, crc32.IEEETable, fresh), z.now.Length+uint32(len(fresh))
	switch {
	case errors.Is(err, inflate.ErrRoom), errors.Is(err, inflate.ErrInput) && z.in.at < z.in.Object.Size:
		return fresh, nil
	case err != nil:
		return nil, z.in.damaged(z.at, err)
	case z.decoder.Final:
		return fresh, z.endMember()
	}
	z.beginBlock()
	return fresh, nil
}

func (z *gunzip) beginMember() error {
	if len(z.raw) == 0 {
		return ErrEnd
	}
	rest := bytes.NewReader(z.raw)
	if err := z.header.Reset(rest); err != nil {
		return z.in.damaged(z.at, err)
	}
	z.drop(len(z.raw) - rest.Len())
	z.inside, z.window, z.now.Sum, z.now.Length = true, z.window[:0], 0, 0
	z.decoder.Reset(0)
	z.beginBlock()
	return nil
}

func (z *gunzip) endMember() error {
	z.drop((z.decoder.Bit + 7) / 8)
	if err := z.hold(gzipTrailer); err != nil {
		return err
	}
	if len(z.raw) < gzipTrailer {
		return z.in.damaged(z.at, io.ErrUnexpectedEOF)
	}
	if binary.LittleEndian.Uint32(z.raw) != z.now.Sum || binary.LittleEndian.Uint32(z.raw[4:]) != z.now.Length {
		return z.in.damaged(z.at, errChecksum)
	}
	z.drop(gzipTrailer)
	z.inside = false
	return nil
}

// beginBlock leaves a bookmark if one is wanted here. The job gets one now and then, so that no worker has to begin far before where another has been.
func (z *gunzip) beginBlock() {
	const interval = time.Second
	z.now.After, z.now.Bit = z.now.place(), 8*z.at+int64(z.decoder.Bit)
	crosses := func(offset int64) bool { return z.now.After < offset && offset <= z.at }
	isDue := z.at-z.keptAt > nearby && time.Since(z.kept) > interval
	if !isDue && !crosses(z.span.from) && !crosses(z.span.to) {
		return
	}
	mark := z.now
	mark.Window = bytes.Clone(z.window[max(len(z.window)-inflate.Window, 0):])
	if z.file.marks.add(&mark); isDue || crosses(z.span.to) && z.at-z.keptAt > nearby {
		z.kept, z.keptAt = time.Now(), z.at
		z.in.pending.Go(func() { z.file.keep(z.in.outer, &mark) })
	}
}
