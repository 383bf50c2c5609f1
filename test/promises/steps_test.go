package promises

import (
	"encoding/json"
	"fmt"
	"testing"
)

// stepAt returns an epoch that has done all 5 rows of the input, or of a part of a spool.
func stepAt(position int, reads, sink string) *coverage {
	rows := []span{{0, 5}}
	c := &coverage{done: map[string][]span{reads: rows}, numbered: map[string][]span{"scan": rows}, all: rows[0], written: 10}
	if reads != "input" {
		c.spooled = c.done
	}
	if sink == "Write" {
		c.kept = 1
	}
	_ = json.Unmarshal(fmt.Appendf(nil, `{"Position": %d, "Query": {"Stages": [{"Sink": {%q: {}}}]}}`, position, sink), &c.task)
	return c
}

func TestEachStepCountsWholeAndOnceOrNotAtAll(t *testing.T) {
	undone := func(c *coverage, short bool) *coverage {
		c.short, c.void, c.kept, c.discarded = short, short, 0, c.kept
		return c
	}
	whole := func() *coverage { return stepAt(0, "input", "Write") }
	spill := func() *coverage { return stepAt(10, "input", "Spool") }
	a, b := stepAt(20, "a", "Write"), stepAt(30, "b", "Write")
	for name, c := range map[string]struct {
		epochs []*coverage
		sound  bool
	}{
		"a spill":                       {[]*coverage{spill(), a, b}, true},
		"a spill after a step given up": {[]*coverage{undone(whole(), true), spill(), a, b}, true},
		"a second try":                  {[]*coverage{undone(whole(), true), whole()}, true},
		"two tries that both count":     {[]*coverage{spill(), a, stepAt(20, "b", "Write")}, false},
		"a spill beside the whole":      {[]*coverage{whole(), spill(), a, b}, false},
		"a part twice":                  {[]*coverage{spill(), a, b, stepAt(40, "b", "Write")}, false},
		"a part left out":               {[]*coverage{spill(), a}, false},
		"a finished part discarded":     {[]*coverage{spill(), undone(stepAt(20, "a", "Write"), false), b}, false},
		"a spool that was given up":     {[]*coverage{undone(spill(), true), a, b}, false},
	} {
		j, first := &judge{Verdict: Verdict{Checked: map[Rule]int{}}}, new(entry)
		_ = json.Unmarshal([]byte(`{"takeover": {"program": "join"}}`), first)
		j.log.entries = []*entry{first}
		if j.checkSteps(c.epochs); (j.Err() == nil && j.Unread == 0) != c.sound {
			t.Errorf("%s: %d rows are unread, and the verdict is %v", name, j.Unread, j.Err())
		}
	}
}
