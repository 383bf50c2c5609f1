package lockstep

import (
	"fmt"
	"strings"
	"testing"
)

func TestSharesForOtherRanksNameTheWayOn(t *testing.T) {
	_, err := Program{Elastic: true}.replan(t.Context(), &Saved{Ranks: 2, Plan: (&Plan{Shares: [][]byte{{1}, {2}, {3}}}).Last()})
	if !strings.Contains(fmt.Sprint(err), "no Replan: resume it with 3 workers") {
		t.Errorf("the error is %v", err)
	}
}
