package cardinality

import (
	"math"
	"math/rand/v2"
	"testing"
)

// A table gives the key of any of its rows, so it can have billions.
type table struct {
	rows int64
	key  func(row int64) int64
}

// sample draws eight windows, as the join does.
func (t table) sample() (*Sample, map[int64]int32) {
	numbers, drawn := map[int64]int32{}, []int32{}
	for window := range int64(8) {
		for row := range min(t.rows/8, 1<<15) {
			key := t.key(window*t.rows/8 + row)
			if _, known := numbers[key]; !known {
				numbers[key] = int32(len(numbers))
			}
			drawn = append(drawn, numbers[key])
		}
	}
	return NewSample(drawn, len(numbers), t.rows), numbers
}

func TestEstimates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	among := func(rows, keys int64) table { return table{rows, func(int64) int64 { return random.Int64N(keys) }} }
	runs := func(rows, length, first int64) table {
		return table{rows, func(row int64) int64 { return first + row/length }}
	}
	// The first keys are the hottest, and lie in the other table's first window.
	skewed := table{6e9, func(int64) int64 { return int64(math.Pow(9e8, random.Float64())) }}
	for _, c := range []struct {
		name          string
		large, small  table
		sorted        bool
		pairs, factor float64
	}{
		{"24 keys", among(22e6, 24), among(2e6, 24), false, 22e6 * 2e6 / 24, 1.01},
		{"24 keys, sorted", runs(24e6, 1e6, 0), runs(24e5, 1e5, 0), true, 24e11, 3.1},
		{"24 keys, sorted, in other windows", runs(24e6, 1e6, 0), runs(24e5, 1e5, 1), true, 23e11, 3.2},
		{"a million keys a thousand times", among(1e9, 1e6), among(1e9, 1e6), false, 1e12, 1.5},
		{"a hundred million keys ten times", among(1e9, 1e8), among(1e9, 1e8), false, 1e10, 1.5},
		{"hot keys and unique ones", skewed, runs(9e8, 1, 0), false, 6e9, 1.1},
		{"unique keys, sorted alike", runs(1e9, 1, 0), runs(1e9, 1, 0), true, 1e9, 1.01},
		{"short runs, sorted alike", runs(7e8, 7, 0), runs(4e8, 4, 0), true, 28e8, 1.01},
		{"unique keys and 24 of them", runs(1e9, 1, 0), among(1e8, 24), false, 1e8, 1.1},
		{"a hundredth has a partner", among(1e8, 1e8), runs(1e6, 1, 0), false, 1e6, 1.2},
		{"whole tables", runs(8000, 10, 0), runs(800, 4, 0), true, 8000, 1},
	} {
		large, keys := c.large.sample()
		small, others := c.small.sample()
		match := make([]int32, len(keys))
		for key, number := range keys {
			match[number] = -1
			if other, ok := others[key]; ok {
				match[number] = other
			}
		}
		e := Join(large, small, match, c.sorted)
		textbook := 0.0
		for key, other := range match {
			if other >= 0 {
				textbook += large.counts[key] * large.weight * small.counts[other] * small.weight
			}
		}
		t.Logf("%s: %.3g times the truth, at least %.3g, and by the textbook %.3g", c.name, e.Pairs/c.pairs, e.LeastPairs/c.pairs, textbook/c.pairs)
		if ratio := e.Pairs / c.pairs; max(ratio, 1/ratio) > c.factor || e.LeastPairs > c.pairs {
			t.Errorf("%s: %+v, for %g pairs", c.name, e, c.pairs)
		}
	}
}
