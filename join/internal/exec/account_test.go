package exec

import (
	"context"
	"errors"
	"testing"

	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/join/internal/spec"
)

// lookupOf100 is a rank's lookup of 100 rows, before it has done any.
func lookupOf100(t *testing.T) *lookup {
	l := &lookup{step: &step{Task: spec.Task{Plan: spec.PlanLookup}, share: spec.Share{Probe: [][]scan.Piece{{{Span: split.Span{To: 100}}}}}}}
	l.mine, l.end = context.WithCancelCause(t.Context())
	return l
}

func TestARankAccountsForEveryRowThatItWasGiven(t *testing.T) {
	count := func(read, decided int64) [2]spec.RowCount {
		return [2]spec.RowCount{skew.Probe: {Read: []split.Span{{To: read}}, Outcomes: spec.Outcomes{Matched: decided}}}
	}
	for name, test := range map[string]struct {
		spec.Result
		sound bool
	}{
		"all done":         {spec.Result{Tables: count(100, 100)}, true},
		"all left":         {spec.Result{Left: spec.Late}, true},
		"given up":         {spec.Result{Overflow: spec.Overflow{Footprint: 1}}, true},
		"none":             {spec.Result{}, false},
		"some not read":    {spec.Result{Tables: count(99, 100)}, false},
		"some not matched": {spec.Result{Tables: count(100, 99)}, false},
		"done and left":    {spec.Result{Tables: count(100, 100), Left: spec.Late}, false},
	} {
		l := lookupOf100(t)
		l.result = test.Result
		if err := l.checkAccounted(); (err == nil) != test.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARankThatIsFoundLateAfterItsWriteFailedSaysThatItLeftItsRows(t *testing.T) {
	l, refused := lookupOf100(t), errors.New("access denied")
	if err := l.wroteOrLeft(refused); !errors.Is(err, refused) {
		t.Errorf("a rank that has not left ends with %v", err)
	}
	l.end(leaving(spec.Late))
	if err := l.wroteOrLeft(nil); err != nil || l.result.Left != "" {
		t.Errorf("a rank that has written its rows ends with %v, and has left them as %q", err, l.result.Left)
	}
	if err := errors.Join(l.wroteOrLeft(refused), l.checkAccounted()); err != nil {
		t.Error(err)
	}
}
