package schedule

import (
	"slices"
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

func TestALateRankReturnsOnlyForARoundInWhichAllHaveWork(t *testing.T) {
	for _, open := range []*Pass{nil, {}} {
		p := Progress{Away: plan.Below(1), Late: map[int]Rest{0: {Times: 1}}}
		p.Tables[skew.Probe] = Table{Splits: []split.Span{{To: 1}}, Open: open}
		if away := p.away(Attendance{Ranks: 4}); away.Has(0) != (open != nil) {
			t.Errorf("with the open pass %v, the ranks %v are away", open, away)
		}
	}
}

func TestRanksThatComeAfterTheTableWasSplitGetRows(t *testing.T) {
	const each = 1000
	for _, c := range []struct{ first, all int }{{7, 13}, {3, 4}, {12, 16}, {4, 8}} {
		table := Table{source: slices.Repeat(groups{{Rows: 1, Bytes: 1}}, c.first*each)}
		all := slices.Collect(plan.Below(c.all).All)
		table.attend(c.all, all[:c.first], nil)
		var longest, done int64
		for table.Rounds = 1; table.Unread(); {
			table.attend(c.all, all, nil)
			heads, most := table.slices(1, false), int64(0)
			for rank, head := range heads {
				if most, done = max(most, head.Rows()), done+head.Rows(); table.Rounds == 1 && head.Rows() == 0 {
					t.Errorf("%+v: rank %d has no rows", c, rank)
				}
			}
			longest += most
			table.advance(heads)
		}
		if longest > each*3/4 || done != int64(c.first*each) {
			t.Errorf("%+v: %d rows take as long as %d", c, done, longest)
		}
	}
}

func TestMostRanksAreAwayIfTheyWereLateAndTheRestCanHoldTheSet(t *testing.T) {
	for least, want := range map[int]int{1: 3, 2: 0} {
		p := Progress{Late: map[int]Rest{0: {1, 1}, 1: {1, 1}, 2: {1, 1}}}
		if away := p.away(Attendance{Ranks: 4, Least: least}); away.Len() != want {
			t.Errorf("if the set needs %d, the ranks %v are away", least, away)
		}
	}
}
