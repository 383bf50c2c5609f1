package scan

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/split"
	"lockstep/internal/engine/where"
)

// footersAhead is how many footers a scan fetches before it needs them.
const footersAhead = 8

// Options shape a Scan.
type Options struct {
	parquet.ReadOptions
	// SegmentBytes is how much of a file a segment has at least, if the file has more.
	SegmentBytes int
	// Ahead is how many segments are begun before anyone asks for them.
	Ahead int
	// Release lets each input go as soon as its last segment is begun.
	// That frees its memory sooner, and is off because the input cannot be scanned again. Turn it on for an input's last scan.
	Release bool
	// Prune leaves out the row groups in which no row can pass it, for pieces that were planned without the filter.
	Prune *where.Filter
}

// A Scan hands out inputs in order, cut into segments of whole row groups.
type Scan struct {
	// Cancel ends the scan early.
	Cancel context.CancelFunc

	segments chan *Segment
	err      error // set before segments is closed
	running  sync.WaitGroup
}

// A Segment is whole row groups of an input, or several tiny inputs. Whoever takes it from a scan must read it.
type Segment struct {
	split.Span       // of the table
	Offset     int64 // how many rows of the scan come before it
	// Done is closed by whoever takes the segment. Previous is the Done of the segment before.
	Done, Previous chan struct{}

	files  []filePart
	reader reader // of the first
}

// Start starts a scan, which the caller must close.
func Start(ctx context.Context, inputs []*Input, o Options) *Scan {
	ctx, cancel := context.WithCancel(ctx)
	o.Lends = true // Segment.Read gives a batch only for the time of a call.
	if !slices.ContainsFunc(inputs, func(in *Input) bool { return in.Bytes == 0 && strings.HasPrefix(in.URL, "s3://") }) {
		o.Ahead = 1 // There is no wait to hide, and each segment that is begun touches fresh memory.
		o.Near = true
	}
	if slices.ContainsFunc(inputs, func(in *Input) bool { return in.LargeFooter }) {
		o.Ahead = 1 // A segment holds its file's footer.
	}
	sc := &Scan{segments: make(chan *Segment, o.Ahead-1), Cancel: cancel}
	sc.running.Go(func() {
		defer close(sc.segments)
		sc.err = sc.run(ctx, inputs, o)
	})
	return sc
}

func (sc *Scan) run(ctx context.Context, inputs []*Input, o Options) (err error) {
	out, opening := sender{to: sc.segments, previous: make(chan struct{})}, 1
	close(out.previous)
	defer func() { err = cmp.Or(err, out.flush(ctx)) }()
	for i, in := range inputs {
		for ; opening < min(i+footersAhead, len(inputs)); opening++ {
			later := inputs[opening]
			if later.Bytes == 0 && !later.LargeFooter {
				sc.running.Go(func() { _, _ = later.open(ctx) }) // An error comes up again when it is due.
			}
		}
		if in.Text != nil {
			if err := out.addText(ctx, in, o); err != nil {
				return err
			}
			continue
		}
		view, err := in.open(ctx)
		if err != nil {
			return markFatal(ctx, err, in.URL)
		}
		spans := o.segments(view, in.Piece)
		if o.Prune != nil && slices.Contains(o.Prune.MayPass(view), false) {
			view = view.Auditing(o.Prune.Fields())
		}
		for _, span := range spans {
			if err := out.add(ctx, in, view, span, o); err != nil {
				return err
			}
		}
		if o.Release {
			Release(in)
		}
	}
	return nil
}

// segments returns the parts of a piece that are read.
func (o Options) segments(view *parquet.View, p Piece) (spans []split.Span) {
	groups := view.File.Groups
	if o.Prune == nil {
		return cutSegments(groups, p, int64(o.SegmentBytes))
	}
	mayPass := o.Prune.MayPass(view)
	for end := 0; end < len(groups); end++ {
		first := end
		for end < len(groups) && mayPass[end] {
			end++
		}
		if end == first {
			continue
		}
		run, last := p, groups[end-1]
		run.From, run.To = max(p.From, p.Base+groups[first].First), min(p.To, p.Base+last.First+last.Rows)
		if run.Rows() > 0 {
			spans = append(spans, cutSegments(groups[first:end], run, int64(o.SegmentBytes))...)
		}
	}
	return spans
}

// cutSegments cuts a piece between row groups, so that no page is read twice.
func cutSegments(groups []parquet.Group, p Piece, least int64) (segments []split.Span) {
	from, bytes := p.From, int64(0)
	for _, g := range groups {
		end := p.Base + g.First + g.Rows
		if end <= from {
			continue
		}
		if end >= p.To {
			break
		}
		bytes += g.Bytes
		if bytes >= least {
			segments, from, bytes = append(segments, split.Span{From: from, To: end}), end, 0
		}
	}
	return append(segments, split.Span{From: from, To: p.To})
}

// EachSegment takes segments until there are no more. Goroutines may call it at
// once, and then get different ones.
func (sc *Scan) EachSegment(do func(*Segment) error) error {
	for next := range sc.segments {
		if err := do(next); err != nil {
			return err
		}
	}
	return sc.err
}

// EachBatch calls Read on every segment of the scan, and returns the spans that it read.
func (sc *Scan) EachBatch(ctx context.Context, b *columnar.Batch, do func(first int64) error) (read []split.Span, err error) {
	err = sc.EachSegment(func(s *Segment) error {
		return s.Read(ctx, b, func(first int64) error {
			if n := len(read); n == 0 || read[n-1].To != first {
				read = append(read, split.Span{From: first, To: first})
			}
			read[len(read)-1].To += int64(b.Rows())
			return do(first)
		})
	})
	return read, err
}

// Close ends the scan, and waits for it.
func (sc *Scan) Close() {
	sc.Cancel()
	for unread := range sc.segments {
		unread.reader.Close()
	}
	sc.running.Wait()
}

// Read fills b with batch after batch, and calls do with the number in the table
// of each one's first row.
func (s *Segment) Read(ctx context.Context, b *columnar.Batch, do func(first int64) error) error {
	reader, files := s.reader, s.files
	defer func() { reader.Close() }()
	// Only the count of rows ends a segment. No error does, whatever it wraps.
	for first := s.From; first < s.To; first += int64(b.Rows()) {
		if first == files[0].end {
			reader.Close()
			reader, files = files[1].read(), files[1:]
		}
		if err := reader.Next(b); err != nil {
			return markFatal(ctx, err, files[0].url)
		}
		if err := do(first); err != nil {
			return err
		}
	}
	return nil
}

// Keys starts a scan of the few fields that a key and a filter need.
func Keys(ctx context.Context, inputs []*Input, fields []int, o parquet.ReadOptions) *Scan {
	o.Fields, o.Encoded = fields, true
	// Each row group's keys are a small read, and only segments are fetched side by side.
	return Start(ctx, inputs, Options{ReadOptions: o, SegmentBytes: 1 << 20, Ahead: mostFetches})
}

// KeyBatch returns an empty batch for a scan of keys, and their format.
func (t *Table) KeyBatch() (*columnar.Batch, *key.Format) {
	schema := t.Schema.Select(t.Format.Needs()...)
	format := t.Format.KeysOnly()
	if t.Format.Filters() {
		format.SetFilter(t.Filter.On(schema))
	}
	return columnar.NewBatch(schema), format
}
