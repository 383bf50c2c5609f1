package joblog

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestAFirstPlanThatIsMadeAgainBringsItsOwnConstant(t *testing.T) {
	for _, constant := range []string{"for small workers", ""} {
		var h History
		apply := func(e Entry) {
			var read Entry
			e.Job, e.Number = 1, h.Next()
			stored, err := json.Marshal(e)
			if err := errors.Join(err, json.Unmarshal(stored, &read)); err != nil {
				t.Fatal(err)
			}
			if err := h.Apply(read); err != nil {
				t.Fatal(err)
			}
		}
		apply(Entry{Takeover: &Takeover{}, Next: &Plan{Constant: []byte("for large workers")}})
		apply(Entry{Redo: &Redo{Attempt: h.Attempt, From: 1, Reason: LessMemory}, Next: &Plan{Constant: []byte(constant)}})
		apply(Entry{Save: &Save{Attempt: h.Attempt}, Next: &Plan{}})
		if string(h.Plan.Constant) != constant {
			t.Errorf("round 2 has %q, where round 1 had %q", h.Plan.Constant, constant)
		}
	}
}
