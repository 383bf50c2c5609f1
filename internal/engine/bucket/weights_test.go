package bucket

import (
	"slices"
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

func TestAWeighingFindsHeavyKeysAmongManyLightOnes(t *testing.T) {
	const ranks, room = 100, 64 * plan.MiB
	w := keyWeights{}
	for i := range uint64(200_000) {
		w.add((i+2)<<32, 100)
		w.add(i%2<<32, 100+float64(i%2)*10_000)
	}
	routes, err := skew.NewRouter(ranks, nil)
	if err != nil {
		t.Fatal(err)
	}
	lines := w.lines(routes, ranks, room)
	if len(lines) != 2 || !slices.Equal([]int{lines[0], lines[1]}, []int{10, ranks}) || len(w) > 2*weighedKeys {
		t.Errorf("got %v from %d weights", lines, len(w))
	}
}
