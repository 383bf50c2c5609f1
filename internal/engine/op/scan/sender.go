package scan

import (
	"context"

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
	read func() *parquet.ViewReader
}

// add takes some rows of an input.
func (s *sender) add(ctx context.Context, in *Input, view *parquet.View, span split.Span, o Options) error {
	// A segment becomes a row group of the output, so tiny files share one. Each holds its footer meanwhile.
	const mostFiles = 256
	own := split.Span{From: span.From - in.Base, To: span.To - in.Base}
	file := filePart{in.URL, span.To, func() *parquet.ViewReader { return view.Read(ctx, own.From, own.To, o.ReadOptions) }}
	if open := s.open; open != nil && in.IsTiny() && open.To == span.From && s.bytes < int64(o.SegmentBytes) && len(open.files) < mostFiles {
		open.To, open.files, s.bytes = span.To, append(open.files, file), s.bytes+in.Size
		return nil
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	s.open, s.bytes = &Segment{Span: span, files: []filePart{file}, reader: file.read()}, in.Size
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
