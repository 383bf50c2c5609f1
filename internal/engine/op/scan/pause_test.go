package scan

import (
	"testing"

	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

func TestALaterMorselIsFetchedOnceItIsOpenedOrItsPauseIsOver(t *testing.T) {
	const rate, forHours = 1 << 30, 1 << 45
	for name, c := range map[string]struct {
		yield, burst int64
		waits        bool
	}{
		"a long pause":     {forHours, 0, true},
		"a short pause":    {rate / 1000, 0, false},
		"within the burst": {forHours, rate, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t, 3)
			b.open()
			source, f := &Source{Table: b.table, Yield: c.yield}, &Fetcher{Room: 3 * b.size, LinkRate: rate, LinkBurst: c.burst}
			var morsels []split.Span
			for _, in := range b.inputs {
				morsels = append(morsels, in.Span)
				source.Add(store.WithClient(t.Context(), b.client), f, plan.Morsel{Span: in.Span, Pieces: []Piece{in.Piece}})
			}
			if t.Cleanup(f.Start()); !c.waits {
				b.expect(0, 1, 2)
				return
			}
			b.expect(0)
			for n, span := range morsels[1:] {
				if _, err := source.Open(t.Context(), op.Morsel{Span: span}); err != nil {
					t.Fatal(err)
				}
				b.expect(n + 1)
			}
		})
	}
}
