package exec

import (
	"context"
	"iter"
	"sync/atomic"

	"lockstep/join/internal/index"
	"lockstep/join/internal/skew"
	"lockstep/join/internal/spec"
)

// Whether a build row has a partner is known only after the last probe row. Until then its
// partition has a match flag for each key, which each round before that saves. A flag is never
// cleared, and one that a failed attempt has set is still correct.

// flagsName is the checkpoint of the match flags. It cannot have a bit for each key, since
// keys are numbered in order of arrival, which differs in a replacement. So it has a bit for
// each row, in the order of rounds and senders, and the bit of a flagged key's first row is
// set.
const flagsName = "matched"

// flags returns the checkpoint of the match flags.
func (p *partition) flags() []byte {
	firsts := index.NewBitset(p.rows.Rows())
	for number, row := range p.firstRows() {
		if p.matched.Has(number) {
			firsts.Set(row)
		}
	}
	saved := make([]byte, p.rows.Rows()/8+1)
	for place, row := range p.rowsInOrder() {
		if firsts.Has(row) {
			saved[place/8] |= 1 << (place % 8)
		}
	}
	return saved
}

// addFlags sets the flags that a checkpoint has.
func (p *partition) addFlags(saved []byte) {
	firsts := index.NewBitset(p.rows.Rows())
	for place, row := range p.rowsInOrder() {
		if saved[place/8]>>(place%8)&1 != 0 {
			firsts.Set(row)
		}
	}
	for number, row := range p.firstRows() {
		if firsts.Has(row) {
			p.matched.Set(number)
		}
	}
}

// firstRows yields the number of each key that has rows here, and its first row.
func (p *partition) firstRows() iter.Seq2[int32, int32] {
	return func(yield func(number, row int32) bool) {
		for number := range int32(p.keys.Len()) {
			rows := p.groups.Rows(number)
			if len(rows) > 0 && !yield(number, rows[0]) {
				return
			}
		}
	}
}

// rowsInOrder yields each row's place in the order that all incarnations share, and the row.
func (p *partition) rowsInOrder() iter.Seq2[int, int32] {
	return func(yield func(place int, row int32) bool) {
		place := 0
		for _, r := range p.order {
			for row := r.From; row < r.To; row++ {
				if !yield(place, row) {
					return
				}
				place++
			}
		}
	}
}

// endProbe is called once a rank has seen all that the round has for its partition.
// heardAll says that no rank has kept any keys back. After the last probe rows it counts the
// build rows with and without a partner, and otherwise it saves the flags.
func (s *step) endProbe(ctx context.Context, heardAll bool) error {
	switch {
	case s.share.Decided || s.round.Replaying():
		return nil
	case !s.Last || !heardAll:
		s.round.Save(flagsName, s.partition.flags())
		return nil
	}
	p, unpaired := s.partition, s.Job.Unpaired(skew.Build)
	var numbers []int32
	decide := func(number int32, matched bool) {
		s.result.Tables[skew.Build].Outcomes.Count(matched, int64(len(p.groups.Rows(number))))
		if unpaired.Include(matched) {
			numbers = append(numbers, number)
		}
	}
	for number, hash := range p.keys.Keys.Hashes {
		if s.routes.Decides(skew.Build, hash, int(s.round.Rank())) {
			decide(int32(number), p.matched.Has(int32(number)))
		}
	}
	decide(p.nullKey(), false)
	s.result.Decided = true
	if !unpaired.Any() {
		return nil
	}
	return s.writeBuildRows(ctx, numbers)
}

// writeBuildRows matches the rows of some keys with a probe row that is all NULL. They
// have a file of their own, which comes after those of the probe rows.
func (s *step) writeBuildRows(ctx context.Context, numbers []int32) error {
	var taken atomic.Int64
	take := func() []int32 {
		end := int(taken.Add(spec.ChunkRows))
		return numbers[min(end-spec.ChunkRows, len(numbers)):min(end, len(numbers))]
	}
	out := s.newOutput(ctx, s.Job.Rows[skew.Probe])
	err := out.match(ctx, &s.partition.partners, func(ctx context.Context, m *matcher) error {
		m.batch, m.keySide, m.regroup = nullRow(s.tables[skew.Probe].Schema), skew.Build, false
		for keys := take(); len(keys) > 0; keys = take() {
			err := m.partners.groups.Match(keys, spec.ChunkRows, &m.pairs, func(p index.Pairs) error {
				clear(p.Places)
				return m.writePairs(ctx, p)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.commit(out)
}
