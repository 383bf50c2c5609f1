package scan

import (
	"context"
	"errors"
	"sync"

	"lockstep/internal/data/text"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/split"
)

// addText takes an input that is text, a chunk at a time. Its rows are numbered on from its first position, so a number may be another input's too.
func (s *sender) addText(ctx context.Context, in *Input, o Options) error {
	chunks, err := in.table.ScanText(ctx, in.File, in.From-in.Base, in.To-in.Base, o.SegmentBytes, o.ReadOptions)
	if err != nil {
		return markFatal(ctx, err, in.URL)
	}
	defer chunks.Close()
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
