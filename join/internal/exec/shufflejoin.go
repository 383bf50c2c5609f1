package exec

import (
	"context"
	"fmt"
	"sync/atomic"

	"lockstep"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
)

// shuffleJoin is the shuffle plan: probe rows go to the ranks that hold their keys.
// It starts to read them before it calls build.
//
// A rank whose partition has overflowed sends every rank an empty batch, which no
// rank sends otherwise. All then give the round up.
func (s *step) shuffleJoin(ctx context.Context, inputs []*scan.Input, build func(context.Context) error) error {
	sh := s.newShuffle(ctx, skew.Probe, inputs)
	defer sh.scan.Close()
	switch err := build(ctx); {
	case err != nil:
		return err
	case s.result.Overflow.Any():
		return s.round.AllToAll(ctx, s.giveUp, lockstep.EachBatch(func(lockstep.Rank, []byte) error { return nil }))
	case s.round.Replaying():
		return sh.exchange(ctx, nil)
	}
	var givenUp atomic.Bool
	out := s.newOutput(ctx, 0)
	err := sh.exchange(ctx, func(ctx context.Context, in *lockstep.Receiver) error {
		if err := s.readyPartition(ctx); err != nil {
			return err
		}
		return out.match(ctx, &s.partition.partners, func(ctx context.Context, m *matcher) error { return s.matchArrivals(ctx, in, m, &givenUp) })
	})
	if err != nil || givenUp.Load() {
		out.files.Discard()
		return err
	}
	if err := s.commit(out); err != nil {
		return err
	}
	return s.endProbe(ctx, true)
}

func (s *step) giveUp(ctx context.Context, out *lockstep.Sender) error {
	for i := range s.round.Ranks() {
		if err := out.SendLast(ctx, rotation(s.round, i), nil); err != nil {
			return err
		}
	}
	return nil
}

// matchArrivals turns arriving frames into encoded row groups. Several goroutines run it at once.
func (s *step) matchArrivals(ctx context.Context, in *lockstep.Receiver, m *matcher, givenUp *atomic.Bool) error {
	p, format := s.partition, s.tables[skew.Probe].Format
	var keys key.Keys
	var numbers []int32
	matchBatch := func() error {
		defer m.batch.Reset()
		m.received += int64(m.batch.Rows())
		format.Read(m.batch, &keys)
		numbers = p.keys.Find(numbers[:0], &keys)
		p.matched.Set(numbers...)
		s.decideArrivals(m, &keys, numbers)
		return m.match(ctx, numbers)
	}
	err := lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		if len(data) == 0 {
			givenUp.Store(true)
		}
		if givenUp.Load() {
			return nil
		}
		frame, err := cutKeys(data, format, &keys)
		if err == nil {
			err = m.batch.AppendFrame(frame)
		}
		if err != nil {
			return fmt.Errorf("reading rows from rank %d: %w", from, err)
		}
		p.matched.Set(p.keys.Find(numbers[:0], &keys)...)
		if m.batch.Rows() < s.Sizes.MatchRows && m.batch.Size() < s.Sizes.MatchBytes {
			return nil
		}
		return matchBatch()
	})(ctx, in)
	if err != nil {
		return err
	}
	return matchBatch()
}

// decideArrivals replaces the numbers of a batch's keys with those to match its rows with.
func (s *step) decideArrivals(m *matcher, keys *key.Keys, numbers []int32) {
	self := int(s.round.Rank())
	for row, number := range numbers {
		switch {
		case keys.Null[row] || s.routes.Decides(skew.Probe, keys.Hashes[row], self):
			numbers[row] = m.decide(number, number != index.None)
		case !s.Job.How.Pairs(): // This copy of the row is here only to be paired.
			numbers[row] = index.None
		}
	}
}
