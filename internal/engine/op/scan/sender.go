package scan

import (
	"context"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/split"
)

// A sender hands out a scan's segments.
type sender struct {
	to       chan<- *Segment
	previous chan struct{}
	offset   int64
	// open is a segment that may get more files, and has so many bytes.
	open  *Segment
	bytes int64
}

// A filePart is the rows of one file in a segment, up to some row of the table.
type filePart struct {
	url  string
	end  int64
	read func() reader
}

// A reader gives batch after batch of one file.
type reader interface {
	Next(*columnar.Batch) error
	Close()
}

// add takes some rows of an input.
func (s *sender) add(ctx context.Context, in *Input, view *parquet.View, span split.Span, o Options) error {
	read := func() reader { return view.Read(ctx, span.From-in.Base, span.To-in.Base, o.ReadOptions) }
	return s.addPart(ctx, in, span, in.Size, read, o)
}

// addPart takes rows that hold so many bytes if their file is tiny.
func (s *sender) addPart(ctx context.Context, in *Input, span split.Span, bytes int64, read func() reader, o Options) error {
	// A segment becomes a row group of the output, so tiny files share one. Each holds its footer meanwhile.
	const mostFiles = 256
	file := filePart{in.URL, span.To, read}
	if open := s.open; open != nil && in.IsTiny() && open.To == span.From && s.bytes < int64(o.SegmentBytes) && len(open.files) < mostFiles {
		open.To, open.files, s.bytes = span.To, append(open.files, file), s.bytes+bytes
		return nil
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	s.open, s.bytes = &Segment{Span: span, files: []filePart{file}, reader: file.read()}, bytes
	if in.IsTiny() {
		return nil
	}
	return s.flush(ctx)
}

// flush sends the open segment, if there is one.
func (s *sender) flush(ctx context.Context) error {
	next := s.open
	if s.open = nil; next == nil {
		return nil
	}
	next.Offset, next.Done, next.Previous = s.offset, make(chan struct{}), s.previous
	select {
	case s.to <- next:
		s.previous, s.offset = next.Done, s.offset+next.Rows()
		return nil
	case <-ctx.Done():
		next.reader.Close()
		return ctx.Err()
	}
}
