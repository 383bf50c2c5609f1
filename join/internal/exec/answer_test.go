package exec

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op/scan"
	"lockstep/join/internal/spec"
)

func TestALookupFailsUnlessEveryKeyAndAnswerArrives(t *testing.T) {
	s := &step{worker: &worker{tables: [2]*scan.Table{{}, {}}}}
	err := (&answerer{step: s}).answer(t.Context(), 1, request{keys: 1, complete: true})
	if !strings.Contains(fmt.Sprint(err), "1 keys were sent by rank 1, but 0") {
		t.Errorf("with a key missing: %v", err)
	}

	position := columnar.Flat(columnar.Spec{Name: "position", Kind: columnar.Int, Width: 4})
	c := collector{batch: columnar.NewBatch(position), got: []int{0, 2}}
	if err := c.add(t.Context(), 1, (&answerer{sent: 3}).withTrailer(nil, true)); !strings.Contains(fmt.Sprint(err), "3 answers were sent by rank 1, but 2") {
		t.Errorf("with an answer missing: %v", err)
	}
}

// Two workers of a rank ask for the same keys in another order, and the second gets the answers to the first.
func TestALookupTakesNoAnswersToAnotherRequest(t *testing.T) {
	w := &wave{step: new(step), checksums: []uint32{addToChecksum(0, []byte("ab"))}}
	w.Job.How = spec.Semi
	for request, sound := range map[string]bool{"ab": true, "ba": false} {
		c := collector{wave: w, batch: columnar.NewBatch(w.answerSchema()), got: []int{0}}
		err := c.add(t.Context(), 0, (&answerer{checksum: addToChecksum(0, []byte(request))}).withTrailer(nil, true))
		if sound && err != nil || !sound && !strings.Contains(fmt.Sprint(err), "has answered other keys") {
			t.Errorf("the answers to %q: %v", request, err)
		}
	}
}
