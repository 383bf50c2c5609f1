package exec

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op/scan"
)

func TestALookupFailsUnlessEveryKeyAndAnswerArrives(t *testing.T) {
	s := &step{worker: &worker{tables: [2]*scan.Table{{}, {}}}}
	err := (&answerer{step: s}).answer(t.Context(), 1, request{keys: 1, complete: true})
	if !strings.Contains(fmt.Sprint(err), "1 keys were sent by rank 1, but 0") {
		t.Errorf("with a key missing: %v", err)
	}

	position := columnar.Flat(columnar.Spec{Name: "position", Kind: columnar.Int, Width: 4})
	c := collector{batch: columnar.NewBatch(position), got: []int{0, 2}}
	if err := c.add(t.Context(), 1, appendNumber(nil, 3, true)); !strings.Contains(fmt.Sprint(err), "3 answers were sent by rank 1, but 2") {
		t.Errorf("with an answer missing: %v", err)
	}
}
