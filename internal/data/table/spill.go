package table

import (
	"context"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// Spills returns a parquet.ReadOptions.Spill that writes a round's scratch objects.
func Spills(round *lockstep.Round, codec parquet.Codec) func(context.Context) parquet.Spill {
	return func(ctx context.Context) parquet.Spill {
		return &spill{ScratchWriter: round.Scratch(ctx), codec: codec}
	}
}

type spill struct {
	*lockstep.ScratchWriter
	codec   parquet.Codec
	written int64
}

func (s *spill) Codec() parquet.Codec { return s.codec }

func (s *spill) Write(p []byte) (int, error) {
	defer s.Flush() // The uplink has nothing else to do meanwhile.
	s.written += int64(len(p))
	return s.ScratchWriter.Write(p)
}

func (s *spill) Commit() (store.Store, error) {
	object, err := s.ScratchWriter.Commit()
	return &sectionStore{url: object.Key, object: object, offsets: []int64{0}, starts: []int64{0, s.written}}, err
}
