package pair

import (
	"slices"
	"testing"

	"lockstep/internal/engine/index"
)

func TestRegroupingKeepsPairsAndPutsRepeatedPartnersFirst(t *testing.T) {
	const far = 1 << 30
	var g regrouper
	for range 2 {
		p := index.Pairs{Places: []int32{0, 1, 2, 3, 4, 5, 6}, Rows: []int32{far, 0, far, 7, 0, far, 1}}
		repeated := g.regroup(p)
		if repeated != 5 || !slices.Equal(p.Places, []int32{1, 4, 0, 2, 5, 3, 6}) || !slices.Equal(p.Rows, []int32{0, 0, far, far, far, 7, 1}) {
			t.Errorf("%d repeated in %v", repeated, p)
		}
	}
}
