package scan

import (
	"context"
	"errors"
	"sync"

	"lockstep/internal/data/table"
	"lockstep/internal/data/text"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/split"
)

// cachedText is the most in a segment that becomes no row group. It is then still in a core's cache when it is parsed, and little memory is touched.
const cachedText = 1 << 20

// addText takes an input that is text, a chunk at a time. Its rows are numbered on from its first position, so a number may be another input's too.
func (s *sender) addText(ctx context.Context, in *Input, o Options) error {
	if _, err := in.open(ctx); err != nil {
		return markFatal(ctx, err, in.URL)
	}
	chunks, err := in.table.ScanText(ctx, in.File, in.held, in.From-in.Base, in.To-in.Base, o.SegmentBytes, o.ReadOptions)
	if err != nil {
		return markFatal(ctx, err, in.URL)
	}
	defer chunks.Close()
	if o.Release {
		defer Release(in)
	}
	for rows := (split.Span{To: in.From}); ; {
		chunk, err := chunks.Next()
		if errors.Is(err, text.ErrEnd) {
			return nil
		} else if err != nil {
			return markFatal(ctx, err, in.URL)
		}
		rows = split.Span{From: rows.To, To: rows.To + int64(chunk.Rows())}
		if err := s.addPart(ctx, in, rows, int64(chunk.Bytes()), func() reader { return chunk }, o); err != nil {
			return err
		}
	}
}

// fetchText makes some inputs ready at once, since text is read in order and so need not wait for its last byte. After an error none is.
func (f *Fetcher) fetchText(run []*Input, edges []int64) error {
	first, waiting := run[0], run
	begun := func(held *table.Held) {
		waiting[0].held = held
		close(waiting[0].ready)
		waiting = waiting[1:]
	}
	return first.table.HoldText(first.ctx, first.File, edges, begun, func() {
		f.arrived <- arrived(run, 1)
		run = run[1:]
	})
}

// byPositions makes the progress of a reading of text add up to its positions, as that of any other does. It is whole once finish is called.
func byPositions(want *op.Want, inputs []*Input) (finish func()) {
	progress := want.Progress
	if progress == nil || len(inputs) == 0 || inputs[0].Text == nil {
		return func() {}
	}
	var mu sync.Mutex
	var left int64
	for _, in := range inputs {
		left += in.Rows()
	}
	want.Progress = func(rows int64) {
		mu.Lock()
		defer mu.Unlock()
		rows = min(rows, left)
		left -= rows
		progress(rows)
	}
	return func() { progress(left) }
}
