package planner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/internal/exactjson"
)

// Deal is a lockstep.Program.Deal.
func Deal(s *lockstep.Saved) (lockstep.Dealer, error) {
	j, err := resume(s, 0)
	if err != nil {
		return nil, err
	}
	p := j.Step
	if !p.hasDealer() {
		return nil, nil
	}
	terms := schedule.Terms{
		Life: s.Lifetime, Timeout: s.RoundTimeout, IsRetry: s.Disturbed, Takes: duration(p.Modelled), Slow: j.Setting.Slow, HasSurplus: p.Pace.HasSurplus,
		Least:   p.leastRanks(),
		TakesAt: p.takesAt(),
		IsRigid: p.Sides[skew.Probe].beginsInSequential,
		Divide:  p.Sides[skew.Probe].divide,
		Pieces: func(morsel split.Span) []plan.Piece {
			return p.piecesOf(skew.Probe, morsel, &p.Progress.Planned.Sizes, plan.Scanning)
		},
	}
	if most := cmp.Or(s.MaxRows, j.Setting.MaxRows); most > 0 && p.writesOutput() {
		terms.MaxRows = max(most-j.Setting.Output.Written-p.Progress.Written, 1)
	}
	return DealerOf(&p.Progress, terms), nil
}

// takesAt returns a schedule.Terms' TakesAt. The cost function is about the busiest rank, and that about the mean one.
func (p *step) takesAt() func(rate float64) time.Duration {
	w := work{plan: p.Plan, phase: p.Phase}
	for side, slices := range p.Progress.Planned.Slices {
		for _, s := range slices {
			w.rows[side] += float64(s.Rows()) / float64(p.Progress.Ranks)
		}
	}
	w.waves, _ = p.Progress.Planned.Waves()
	w.waves = max(w.waves, 1)
	phases, at := p.cost(w), *p.saved
	return func(rate float64) time.Duration {
		at.LinkRate, at.LinkBurst = int64(rate), 0
		return at.Takes(phases...)
	}
}

func (p *step) hasDealer() bool {
	return p.Phase == joining || p.Phase == building || p.Phase == probing
}

// divide cuts rows that are dealt.
func (t *sideTable) divide(rows split.Span, n int) []split.Span {
	if t.beginsInSequential(split.Span{From: rows.To - 1, To: rows.To}) {
		n = 1
	}
	return t.Offsets().Divide(rows, n, schedule.NearestEdge)
}

// beginsInSequential reports whether some rows begin in the middle of a file that can only be read from its start.
func (t *sideTable) beginsInSequential(rows split.Span) bool {
	first := t.table.Catalog.pieces(split.Span{From: rows.From, To: rows.From + 1})[0]
	return first.Text.Sequential() && first.From > first.Base
}

// DealerOf returns the dealer of the round that p has last planned.
func DealerOf(p *schedule.Progress, t schedule.Terms) lockstep.Dealer {
	t.FirstID = rand.Uint64() >> 12
	return &dealer{schedule.NewDealer(p, t), make([]schedule.Presence, p.Ranks)}
}

// A dealer decodes and encodes for a schedule.Dealer.
type dealer struct {
	dealer *schedule.Dealer
	ranks  []schedule.Presence
}

func (d *dealer) Sealed(now time.Duration, s lockstep.Seal) error {
	seal, err := decodeSeal(s)
	if err != nil {
		return err
	}
	return d.dealer.Sealed(now, seal)
}

func (d *dealer) Deal(now time.Duration, ranks []lockstep.RankState) (orders []lockstep.Order) {
	for rank, state := range ranks {
		d.ranks[rank] = schedule.Presence(state)
	}
	for rank, o := range d.dealer.Deal(now, d.ranks) {
		data, _ := exactjson.Marshal(o) // A share has the same types.
		orders = append(orders, lockstep.Order{Rank: lockstep.Rank(rank), Data: data})
	}
	return orders
}

func decodeSeal(s lockstep.Seal) (schedule.Seal, error) {
	seal := schedule.Seal{Rank: int(s.Rank), Worker: s.Worker}
	if err := exactjson.Unmarshal(s.Note, &seal.Seal); err != nil {
		return seal, fmt.Errorf("reading a seal of rank %d: %w", s.Rank, err)
	}
	if isSpool := len(seal.Where) > 0; !isSpool && seal.Written != s.Rows {
		return seal, fmt.Errorf("rank %d has sealed %d rows, but its files have %d", s.Rank, seal.Written, s.Rows)
	}
	return seal, nil
}

// DecodeSeals returns those of a round.
func DecodeSeals(all []lockstep.Seal) (seals []schedule.Seal, err error) {
	seals = make([]schedule.Seal, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		seals[i], err = decodeSeal(all[i])
	}
	return seals, err
}
