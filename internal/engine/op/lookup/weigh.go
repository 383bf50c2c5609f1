package lookup

import (
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

const (
	// A morsel is heavy if it gives heavyFactor times the rows that it has, and at least leastHeavy: less is written before others could help.
	heavyFactor, leastHeavy = 2, 1 << 18
	// weights is into how many ranges a heavy morsel is cut.
	weights = 32
)

// weigh cuts a heavy morsel into ranges that give about equally many pairs, and returns nil for any other. If operators before the
// lookup have dropped or added rows, it takes those to be spread evenly. Only the dealer goes by it.
func (w *wave) weigh() (cuts []plan.Weight) {
	if !w.needsRows() || w.groups.AreSingle() {
		return nil
	}
	pairs := func(number int32) int64 {
		if number < 0 {
			return 0
		}
		return int64(w.groups.Count(number))
	}
	var all int64
	for _, number := range w.keyOf {
		all += pairs(number)
	}
	span := w.morsel.Span
	if all < max(heavyFactor*span.Rows(), leastHeavy) {
		return nil
	}
	cut := plan.Weight{Span: split.Span{From: span.From}}
	for row, number := range w.keyOf {
		cut.Rows, cut.To = cut.Rows+pairs(number), span.From+int64(row+1)*span.Rows()/int64(len(w.keyOf))
		if cut.To > cut.From && (cut.Rows >= all/weights || cut.To == span.To) {
			cuts, cut = append(cuts, cut), plan.Weight{Span: split.Span{From: cut.To}}
		}
	}
	return cuts
}
