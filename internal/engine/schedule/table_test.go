package schedule

import (
	"slices"
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

func TestRanksThatComeAfterTheTableWasSplitGetRows(t *testing.T) {
	const each = 1000
	for _, c := range []struct{ first, all int }{{7, 13}, {3, 4}, {12, 16}, {4, 8}, {1, 100}} {
		table := Table{source: slices.Repeat(groups{{Rows: 1, Bytes: 1}}, c.first*each)}
		all := slices.Collect(plan.Below(c.all).All)
		table.attend(c.all, all[:c.first])
		table.Rounds = 1
		table.attend(c.all, all)
		for rank, s := range table.Splits {
			if s.Rows() == 0 || s.Rows() > each*3/4+1 {
				t.Errorf("%+v: rank %d has %d rows", c, rank, s.Rows())
			}
		}
	}
}

func TestRangesThatOutnumberTheRanksAreAllInTheNextRound(t *testing.T) {
	table := Table{source: groups{{Rows: 100}}, Rounds: 1, Splits: []split.Span{{From: 0, To: 2}, {From: 10, To: 40}, {From: 50, To: 51}, {From: 60, To: 90}}}
	table.attend(3, []int{0, 2})
	if want := []split.Span{{From: 10, To: 40}, {}, {From: 60, To: 90}, {From: 0, To: 2}, {From: 50, To: 51}}; !slices.Equal(table.slices(1, false), want) {
		t.Errorf("the shares are %v", table.Splits)
	}
}

// Rank 0 is through, and rank 2 has sealed nothing, so that its rows follow those of rank 1.
func TestARankGoesOnWhereTheLastRoundHasStoppedIt(t *testing.T) {
	w := evenWorld(t, false)
	w.tables[skew.Build], w.p.Shape = nil, Shape{NoDeciding: true, Uncounted: [2]bool{true, true}}
	w.plan()
	sealed := []int{10, 4, 0, 2, 8, 6}
	var seals []Seal
	for rank, rows := range sealed {
		seal := Seal{Rank: rank, Seal: plan.Seal{Work: w.p.Planned.find(plan.Scanning), Share: rank, Units: plan.Ranges{{From: 10 * rank, To: 10*rank + rows}}}}
		if seal.Read = int64(rows); rows > 0 {
			seals = append(seals, seal)
		}
	}
	w.p.Set.Undecided = nil
	_, err := w.p.Take(seals)
	must(t, err)
	w.plan()
	for rank, s := range w.p.Planned.Slices[skew.Probe] {
		if s.Rows() == 0 || rank > 0 && s.From != int64(10*rank+sealed[rank]) {
			t.Errorf("rank %d has the rows %v", rank, s)
		}
	}
}
