package exec

import (
	"context"
	"sync/atomic"

	"lockstep/internal/engine/index"
	"lockstep/internal/engine/skew"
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
	saved := make([]byte, p.rows.Rows()/8+1)
	for number, place := range p.firstPlaces {
		if p.matched.Has(number) {
			saved[place/8] |= 1 << (place % 8)
		}
	}
	return saved
}

// addFlags sets the flags that a checkpoint has.
func (p *partition) addFlags(saved []byte) {
	for number, place := range p.firstPlaces {
		if saved[place/8]>>(place%8)&1 != 0 {
			p.matched.Set(number)
		}
	}
}

// firstPlaces yields the number of each key that has rows here, and the place of its
// first row in the order that all incarnations share.
func (p *partition) firstPlaces(yield func(number, place int32) bool) {
	places, next := make([]int32, p.rows.Rows()), int32(0)
	for _, r := range p.order {
		for row := r.From; row < r.To; row++ {
			places[row] = next
			next++
		}
	}
	for number := range int32(p.keys.Len()) {
		rows := p.groups.Rows(number)
		if len(rows) > 0 && !yield(number, places[rows[0]]) {
			return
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
		s.result.Tables[skew.Build].Outcomes.Count(matched, p.tableRows(number))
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
		out.files.Discard()
		return err
	}
	return s.commit(out)
}
