package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/store"
)

// recut writes the share's stretches again in small parts, until the round's time is up. It leaves out any that it cannot
// read, since whoever needs its rows will say why.
func (s *rankRound) recut(ctx context.Context) error {
	const sentAtOnce = 2 // More would all arrive at the end.
	patient, cancel := context.WithTimeout(ctx, withinLife(ctx, s.Takes-s.round.Elapsed()))
	defer cancel()
	sending, reading := errgroup.WithContext(patient)
	sending.SetLimit(sentAtOnce)
	var err error
	for i, files := 0, new(table.Opener); i < len(s.share.Uncut) && err == nil; i++ {
		w := &recutWriter{rankRound: s, ctx: reading, sending: sending, Uncut: s.share.Uncut[i], out: s.round.Scratch(reading)}
		err = files.WriteRecuts(reading, w.File, w.Stretch, w, w.options(), plan.ScratchCodec(s.Sizes.PlannedFor))
		if w.out.Discard(); isUnreadable(err) {
			err = nil
		}
	}
	if err = cmp.Or(sending.Wait(), err); patient.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// withinLife shortens what is left of a round's time for a worker whose life began long before the round.
func withinLife(ctx context.Context, left time.Duration) time.Duration {
	const lifeUsed = 0.85 // The rest is for reporting what was made.
	if deadline, ok := ctx.Deadline(); ok {
		left = min(left, time.Duration(lifeUsed*float64(time.Until(deadline))))
	}
	return left
}

func isUnreadable(err error) bool {
	_, isDamaged := errors.AsType[*parquet.CorruptError](err)
	others := []error{parquet.ErrLargePages, parquet.ErrLargeRow, parquet.ErrLargeCell, store.ErrChanged, store.ErrNotFound}
	return isDamaged || slices.ContainsFunc(others, func(other error) bool { return errors.Is(err, other) })
}

// A recutWriter sends each recut of a stretch as an object, while the next is read.
type recutWriter struct {
	*rankRound
	plan.Uncut
	ctx     context.Context
	sending *errgroup.Group
	out     *lockstep.ScratchWriter
	bytes   int64
}

// options give a window one object's bytes, since nothing is sent until the first is in.
func (w *recutWriter) options() parquet.ReadOptions {
	const mostWindow, shareOfWindow, shareOfRow = 16 * plan.MiB, 96, 32
	memory := w.round.Memory()
	return parquet.ReadOptions{
		Window: int(min(w.ObjectBytes, mostWindow, memory/shareOfWindow)), BatchBytes: parquet.RecutPart, PageBytes: plan.PageBytes(memory, 1), RowBytes: int(memory / shareOfRow),
	}
}

func (w *recutWriter) Write(p []byte) (int, error) {
	defer w.out.Flush() // A part goes as soon as the store would take one.
	w.bytes += int64(len(p))
	return w.out.Write(p)
}

func (w *recutWriter) IsFull() bool { return w.bytes >= w.ObjectBytes }

func (w *recutWriter) End(r parquet.Recut) error {
	out := w.out
	w.out, w.bytes = w.round.Scratch(w.ctx), 0
	w.sending.Go(func() error {
		object, err := out.Commit()
		if err == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.result.Recut = append(w.result.Recut, listing.File{URL: w.File.URL, Version: w.File.Version, Recuts: []listing.Recut{{Recut: r, Object: object}}})
		}
		return err
	})
	return w.ctx.Err()
}
