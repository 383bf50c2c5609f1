package planner

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// codes says how the rows of the step's own set are packed. See journal/packed-rows.md.
func (p *step) codes() (codes []columnar.Code) {
	set := &p.spec.Sets[flow.Own]
	if p.spec.Build == nil || set.Scale != 0 {
		return nil
	}
	// Every new worker loads the saved rows, so on a slow link those are small even if the shuffle is not.
	thrifty, schema := p.compresses() || p.slowLink(), fieldsOf(set.Schema)
	room := 32 * plan.KiB // for lists, since every worker gets them in every round
	for _, field := range set.Held {
		f, isKey := &schema.Fields[field], slices.Contains(set.Key, field)
		var learnt []columnar.Code
		if scanned := scannedFields(p.spec.Build, []int{field}); scanned != nil && !isKey {
			learnt = p.tables[skew.Build].codes(scanned[0])
		}
		for i := range f.End - f.First {
			// A key travels as a column in any case.
			code := columnar.Code{Apart: thrifty || isKey}
			if len(learnt) == f.End-f.First && !learnt[i].Apart && learnt[i].Fits(&schema.Leaves[f.First+i]) && room > 0 {
				code, room = learnt[i], room-len(slices.Concat(learnt[i].List...))
			}
			codes = append(codes, code)
		}
	}
	return codes
}
