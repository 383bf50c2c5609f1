package sql

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/engine/expr"
)

func TestABrokenTreeIsNoticed(t *testing.T) {
	own, other := expr.Column(0, expr.Type{Kind: expr.Boolean}), expr.Column(1, expr.Type{Kind: expr.Boolean})
	scan, cycle := &Scan{Out: []*expr.Expr{own}}, &Limit{}
	cycle.Input = cycle
	for want, tree := range map[string]Node{
		"Filter reads column 0": &Filter{&Aggregate{Input: scan, Groups: scan.Out, Out: []*expr.Expr{other}}, own},
		"Join reads column 1":   &Join{Left: scan, Right: &Scan{Out: []*expr.Expr{other}}, LeftKeys: []*expr.Expr{other}, RightKeys: scan.Out},
		"column 0 twice":        &Filter{&Join{Left: scan, Right: scan}, own},
		"below itself":          cycle,
	} {
		func() {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("the check said %s, and not %s", got, want)
				}
			}()
			checkTree(tree)
		}()
	}
}
