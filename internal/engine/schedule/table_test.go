package schedule

import (
	"slices"
	"testing"

	"lockstep/internal/engine/plan"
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
