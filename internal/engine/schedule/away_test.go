package schedule

import (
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
