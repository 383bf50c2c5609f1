package expr

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLogarithmsAndPowersThatAreExactComeOutExact(t *testing.T) {
	tables := logarithms()
	for n, power := range floatPowers {
		if got := tables.scaledLog(power, tables.toLog10); got != float64(n) {
			t.Errorf("log10(1e%d) is %v", n, got)
		}
		if got := tables.scaledLog(1/power, tables.toLog10); n < 300 && got != float64(-n) {
			t.Errorf("log10(1e-%d) is %v", n, got)
		}
	}
	for n := -1074; n < 1024; n++ {
		if power := math.Ldexp(1, n); tables.scaledLog(power, tables.toLog2) != float64(n) || tables.pow(2, float64(n)) != power {
			t.Errorf("2^%d is %v, and its logarithm %v", n, tables.pow(2, float64(n)), tables.scaledLog(power, tables.toLog2))
		}
	}
	for base := -99.0; base < 100; base++ {
		for n, power := 0.0, 1.0; math.Abs(power) < 1<<53 && n < 60; n, power = n+1, power*base {
			if got := tables.pow(base, n); got != power {
				t.Errorf("pow(%v, %v) is %v", base, n, got)
			}
		}
	}
}

func TestASelectorFindsWhatSortingWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	draws := []func() int64{
		func() int64 { return int64(r.Uint64()) }, func() int64 { return r.Int64N(3) }, func() int64 { return int64(r.Uint64()) >> r.IntN(64) },
		func() int64 { return []int64{math.MinInt64, math.MaxInt64, math.MaxInt64 - 1}[r.IntN(3)] },
	}
	var s wordSelector
	for _, draw := range draws {
		for _, n := range []int{1, 2, 25, 1000, 100_000} {
			words := make([]int64, n)
			for i := range words {
				words[i] = draw()
			}
			sorted := slices.Sorted(slices.Values(words))
			places := []int{0, n - 1, n / 2, r.IntN(n)}
			if edge, _ := slices.BinarySearch(sorted, sorted[n/2]); edge > 0 {
				places = append(places, edge-1)
			}
			for _, place := range places {
				if word, next := s.at(slices.Collect(slices.Chunk(words, 777)), n, place); word != sorted[place] || place+1 < n && next != sorted[place+1] {
					t.Fatalf("at %d of %d are %d and %d, not %d", place, n, word, next, sorted[place:min(place+2, n)])
				}
			}
		}
	}
}

func TestAVarianceLosesNoDigitsToALargeMean(t *testing.T) {
	for _, mean := range []float64{0, -1e9, 1<<53 - 2} {
		for _, scale := range []float64{1, 0x1p-500, 0x1p400} {
			a := must(NewAggregate("var_samp", Column(0, Type{Kind: Double}), nil))
			sums, _ := aggregates[a.Op].start(a)
			v, out := new(vector), new(vector)
			v.reset(Double, 3)
			out.reset(Double, 1)
			copy(v.floats(), []float64{(mean - 1) * scale, (mean + 1) * scale, mean * scale})
			sums.resize(1)
			sums.update(v, zeros[:3])
			if sums.finish(out, zeros[:1]); out.floats()[0] != scale*scale {
				t.Errorf("the variance of %v is %v", v.floats(), out.floats()[0])
			}
		}
	}
}
