package text

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"lockstep/internal/data/columnar/mem"
	"lockstep/store"
)

// An unpacker turns stored bytes into text. Each byte of text has a place: its own offset if it is plain, and
// otherwise that of the compressed block which has it. An unpacker begins with the first text whose place is not below some offset.
type unpacker interface {
	// more appends about so many bytes of text, or returns ErrEnd. Either all of their places are below stop, or none is.
	more(text []byte, bytes int, stop int64) (_ []byte, place int64, _ error)
	// reached returns an offset that is above all places so far.
	reached() int64
}

// A source is a file's text from some offset on. It must be closed.
type source struct {
	unpacker
	*fetcher
}

// A span is a range of a file's stored bytes, which are fetched in windows of some size.
type span struct {
	from, to int64
	window   int
	// held, if not nil, stands before the file's store.
	held store.Store
}

func (f *File) storedFor(s span) Stored {
	stored := f.Stored
	if s.held != nil {
		stored.Store = s.held
	}
	return stored
}

func (f *File) open(ctx context.Context, s span) source {
	if f.Packing == Gzip {
		return f.openGzip(ctx, s)
	}
	in := newFetcher(ctx, f.storedFor(s), s.from, s.to, s.window)
	if f.Packing == Bgzip {
		return source{&bgzip{in: in, at: s.from, seeking: s.from > 0}, in}
	}
	return source{plain{in}, in}
}

type plain struct{ in *fetcher }

func (p plain) reached() int64 { return p.in.at }

func (p plain) more(text []byte, bytes int, stop int64) ([]byte, int64, error) {
	place := p.in.at
	if place >= p.in.Object.Size {
		return text, place, ErrEnd
	}
	if place < stop {
		bytes = int(min(int64(bytes), stop-place))
	}
	text = mem.Grow(text, bytes)
	n, err := p.in.Read(text[len(text):][:bytes])
	return text[:len(text)+n], place, err
}

// unreadable are the beginnings of files that no unpacker is for.
var unreadable = []struct{ magic, is string }{
	{"\x28\xb5\x2f\xfd", "is compressed by Zstandard: compress it by bgzip"},
	{"\xfd7zXZ\x00", "is compressed by xz: compress it by bgzip"},
	{"BZh91AY&SY", "is compressed by bzip2: compress it by bgzip"},
	{"PK\x03\x04", "is a zip archive or a spreadsheet: unpack it, or save it as CSV"},
	{"\xff\xfe", "is in UTF-16: save it as UTF-8"},
	{"\xfe\xff", "is in UTF-16: save it as UTF-8"},
}

// packingOf reads a file's first bytes.
func packingOf(ctx context.Context, s Stored) (Packing, error) {
	first := make([]byte, min(s.Object.Size, bgzipHeader))
	if len(first) == 0 && ParseName(s.URL).Packing != "" {
		return Plain, &Error{File: s.URL, Cause: errors.New("it has no bytes, as no compressed file does, so it is cut short: copy or compress it again")}
	} else if len(first) == 0 {
		return Plain, nil
	}
	if err := s.Store.ReadAt(ctx, s.Object, first, 0); err != nil {
		return Plain, fmt.Errorf("reading %s: %w", s.URL, err)
	}
	for _, other := range unreadable {
		if bytes.HasPrefix(first, []byte(other.magic)) {
			return Plain, &Error{File: s.URL, Cause: errors.New("it " + other.is)}
		}
	}
	switch {
	case isBgzipHeader(first):
		return Bgzip, checkLastBlock(ctx, s)
	case bytes.HasPrefix(first, []byte(gzipMagic)):
		return Gzip, nil
	}
	return Plain, nil
}

// damaged returns the error for compressed bytes that could not be read at some offset.
func (f *fetcher) damaged(offset int64, err error) error {
	if f.err != nil {
		return f.err
	}
	cause := fmt.Errorf("it is damaged (%w): copy or compress it again", err)
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		cause, offset = errors.New("it is cut short: copy or compress it again"), f.Object.Size
	}
	return &Error{f.URL, fmt.Sprintf("byte %d", offset), cause}
}
