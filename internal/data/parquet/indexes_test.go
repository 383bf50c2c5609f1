package parquet

import (
	"math"
	"testing"

	"lockstep/internal/data/columnar/mem"
)

func TestAnIndexOutsideItsDictionaryIsFoundInEveryPlace(t *testing.T) {
	for _, limit := range []int{1, 300, math.MaxInt32} {
		for _, index := range []int32{0, int32(limit - 1), int32(limit), math.MaxInt32, math.MinInt32, -1} {
			for place := range 19 {
				indexes := make([]int32, 20)[1:]
				if indexes[place] = index; mem.AllBelow(indexes, limit) != (index >= 0 && int(index) < limit) {
					t.Errorf("it is wrong about %d at %d, with %d entries", index, place, limit)
				}
			}
		}
	}
}
