package run

import (
	"cmp"
	"context"
	"errors"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/store"
)

// recut writes the share's stretches again in small parts. It leaves out any that it cannot read, since whoever
// needs its rows will say why, and those that take too long, since all other ranks wait.
func (s *rankRound) recut(ctx context.Context) error {
	patient, cancel := context.WithTimeout(ctx, plan.RecutPatience*s.Takes-s.round.Elapsed())
	defer cancel()
	for _, c := range s.share.Uncut {
		r, err := s.recutOne(patient, c)
		_, isDamaged := errors.AsType[*parquet.CorruptError](err)
		switch {
		case err == nil:
			s.result.Recut = append(s.result.Recut, listing.File{URL: c.File.URL, Version: c.File.Version, Recuts: []listing.Recut{r}})
		case patient.Err() != nil:
			return context.Cause(ctx)
		case isDamaged, errors.Is(err, parquet.ErrLargePages), errors.Is(err, parquet.ErrLargeRow), errors.Is(err, parquet.ErrLargeCell):
		case errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		default:
			return err
		}
	}
	return nil
}

func (s *rankRound) recutOne(ctx context.Context, c plan.Uncut) (r listing.Recut, err error) {
	// Nothing is sent until the first window is in, so that has a second's bytes.
	const leastWindow, mostWindow, shareOfWindow, shareOfRow = 256 * plan.KiB, 16 * plan.MiB, 96, 32
	memory := s.round.Memory()
	window := max(min(cmp.Or(s.round.LinkRate(), mostWindow), mostWindow, memory/shareOfWindow), leastWindow)
	options := parquet.ReadOptions{Window: int(window), BatchBytes: parquet.RecutPart, PageBytes: plan.PageBytes(memory, 1), RowBytes: int(memory / shareOfRow)}
	out := s.round.Scratch(ctx)
	defer out.Discard()
	if r.Recut, err = table.WriteRecut(ctx, c.File, c.Stretch, flushing{out}, options, plan.ScratchCodec(s.Sizes.PlannedFor)); err == nil {
		r.Object, err = out.Commit()
	}
	return r, err
}

// flushing sends a part as soon as the store would take one.
type flushing struct{ *lockstep.ScratchWriter }

func (f flushing) Write(p []byte) (int, error) {
	defer f.Flush()
	return f.ScratchWriter.Write(p)
}
