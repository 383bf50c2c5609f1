package skew

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func (t *Router) each(side Side, hash uint64, row, reader int, f func(rank int)) {
	var owner, room [1]int32
	if len(t.Owners([]uint64{hash}, owner[:], room[:])) == 0 {
		f(int(owner[0]))
		return
	}
	targets := t.Of(side, hash, int64(row), reader)
	for i := range targets.Count {
		f(t.Wrap(targets.First + i*targets.Step))
	}
}

func TestEveryPairOfRowsMeetsOnOneRank(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		ranks, hash := 1+random.IntN(40), random.Uint64()
		g := Grid{Class: ClassOf(hash), First: uint16(random.IntN(ranks)), Lines: uint16(1 + random.IntN(ranks))}
		g.Columns = uint16(1 + random.IntN(ranks/int(g.Lines)))
		g.Stay = int(g.Columns) == ranks && random.IntN(2) == 0
		table, err := NewRouter(ranks, Marshal([]Grid{g}[:random.IntN(2)]))
		if err != nil {
			t.Fatal(err)
		}
		held := make([]int, ranks)
		table.each(Build, hash, random.Int(), random.IntN(ranks), func(rank int) { held[rank]++ })
		met := 0
		table.each(Probe, hash, random.Int(), random.IntN(ranks), func(rank int) { met += held[rank] })
		if met != 1 {
			t.Fatalf("%+v on %d ranks: the rows met %d times", g, ranks, met)
		}
	}
}

const (
	testRanks            = 64
	probeRows, buildRows = 1_000_000, 150_000
)

// A workload gives each row's key, from its place in its table.
type workload struct {
	name         string
	build, probe func(row int) int
	stays        bool // the heaviest key's probe rows are not sent
}

func workloads() []workload {
	random := rand.New(rand.NewPCG(5, 6))
	unique := func(row int) int { return row }
	uniform := func(int) int { return random.IntN(buildRows) }
	zipf := rand.NewZipf(random, 1.1, 1, buildRows)
	// mixed gives key 0 to the rows that are hot.
	mixed := func(hot func(row int) bool, rest func(int) int) func(int) int {
		return func(row int) int {
			if hot(row) {
				return 0
			}
			return rest(row)
		}
	}
	every := func(n int) func(int) bool { return func(row int) bool { return row%n == 0 } }
	first := func(n int) func(int) bool { return func(row int) bool { return row < n } }
	return []workload{
		{name: "uniform", build: unique, probe: uniform},
		{name: "zipf", build: unique, probe: func(int) int { return int(zipf.Uint64()) }, stays: true},
		{name: "half", build: unique, probe: mixed(every(2), uniform), stays: true},
		{name: "half, sorted", build: unique, probe: mixed(func(row int) bool { return row > probeRows/2 }, uniform)},
		{name: "heavy in the build table", build: mixed(every(2), unique), probe: uniform},
		{name: "heavy in both", build: mixed(every(20), unique), probe: mixed(every(100), uniform)},
		{name: "heavy in the output", build: mixed(first(200), unique), probe: mixed(first(200), uniform)},
		{name: "many medium", build: unique, probe: func(int) int { return random.IntN(5 * testRanks) }},
		{name: "many medium, sorted", build: unique, probe: func(row int) int { return row / 5000 }},
		{name: "few keys", build: func(row int) int { return row % 3 }, probe: func(row int) int { return row % 3 }},
	}
}

func TestNoRankHasMuchMoreThanTheMean(t *testing.T) {
	for _, w := range workloads() {
		const weight = 4
		random := rand.New(rand.NewPCG(3, 4))
		hashOf := func(key int) uint64 { return rand.NewPCG(uint64(key), 9).Uint64() }
		hashes := [2][]uint64{make([]uint64, buildRows), make([]uint64, probeRows)}
		var samples [2][][]KeyClass
		for side, keyOf := range []func(int) int{w.build, w.probe} {
			samples[side] = make([][]KeyClass, testRanks)
			for row := range hashes[side] {
				hashes[side][row] = hashOf(keyOf(row))
				if drawn := &samples[side][row*testRanks/len(hashes[side])]; random.IntN(weight) == 0 {
					*drawn = append(*drawn, ClassOf(hashes[side][row]))
				}
			}
		}
		sampling := Sampling{Ranks: testRanks, Weight: [2]float64{weight, weight}, RowBytes: [2]float64{50, 50}}
		heavy, estimate := sampling.Plan([]Aggregate{sampling.Aggregate(samples)}, math.Inf(1))
		var grids []Grid
		for _, h := range heavy {
			grids = append(grids, h.Grid)
		}
		table, _ := NewRouter(testRanks, Marshal(grids))
		received, written := simulate(table, hashes)
		t.Logf("%s: %d heavy keys; received %.2f and written %.2f of the mean at most; %.0f rows of output, estimated at %.0f",
			w.name, len(heavy), peak(received), peak(written), sum(written), estimate)
		if peak(received) > 1.5 || peak(written) > 1.5 {
			t.Errorf("%s is uneven", w.name)
		}
		if w.stays && !heavy[0].Stay {
			t.Errorf("%s: the heaviest key's rows are sent", w.name)
		}
		if w.name == "uniform" && len(heavy) > 0 {
			t.Errorf("uniform keys got grids")
		}
	}
}

func simulate(table *Router, hashes [2][]uint64) (received, written []float64) {
	type place struct {
		hash uint64
		rank int
	}
	held := map[place]float64{}
	received, written = make([]float64, testRanks), make([]float64, testRanks)
	for side := range hashes {
		for row, hash := range hashes[side] {
			reader := row * testRanks / len(hashes[side])
			table.each(Side(side), hash, row, reader, func(rank int) {
				if rank != reader {
					received[rank]++
				}
				if Side(side) == Build {
					held[place{hash, rank}]++
				} else {
					written[rank] += held[place{hash, rank}]
				}
			})
		}
	}
	return received, written
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func peak(values []float64) float64 { return slices.Max(values) * float64(len(values)) / sum(values) }

func FuzzGrids(f *testing.F) {
	const ranks = 4
	f.Add(Marshal([]Grid{{Class: 1, First: 3, Lines: 2, Columns: 2}}), uint64(1<<32))
	f.Fuzz(func(t *testing.T, data []byte, hash uint64) {
		table, err := NewRouter(ranks, data)
		if err != nil {
			return
		}
		for _, side := range []Side{Build, Probe} {
			table.each(side, hash, 1, 0, func(rank int) {
				if rank < 0 || rank >= ranks {
					t.Fatalf("a row goes to rank %d", rank)
				}
			})
		}
	})
}

func TestASpreadWidensGridsAndThenGivesUpCopies(t *testing.T) {
	const ranks = 8
	sampled := []Grid{{Class: 1, Lines: 1, Columns: ranks, Stay: true}, {Class: 2, First: 3, Lines: 2, Columns: 2}}
	var s Spread
	for _, step := range []struct {
		lines map[KeyClass]int
		want  []Grid
	}{
		{map[KeyClass]int{1: 3, 9: 5}, []Grid{sampled[1], {Class: 1, Lines: 3, Columns: 2}, {Class: 9, First: 6, Lines: 5, Columns: 1}}},
		{map[KeyClass]int{9: 5}, []Grid{{Class: 2, First: 3, Lines: 2, Columns: 1}, {Class: 1, Lines: 3, Columns: 1}, {Class: 9, First: 3, Lines: 5, Columns: 1}}},
	} {
		if !s.Widen(step.lines, sampled) || !slices.Equal(s.Apply(sampled, ranks), step.want) {
			t.Errorf("after %v the grids are %v", step.lines, s.Apply(sampled, ranks))
		}
	}
	if s.Widen(nil, sampled) {
		t.Error("it would try the same again")
	}
}
