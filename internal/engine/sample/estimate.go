package sample

import (
	"cmp"
	"fmt"
	"maps"
	"math"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// listedKeys is how many heavy keys the report names.
const listedKeys = 20

// aggregate is what an aggregator passes on to the root.
type aggregate struct {
	skew.Aggregate
	Names map[skew.KeyClass]string
}

// samplingRates decides how many rows of each table are drawn.
//
// The hardest key to see is one that is heavy only in the output, with about
// √(rows/ranks) rows on each side. It takes several times that many draws on
// each rank to meet it a few times.
func samplingRates(tableRows [2]int64, rowBytes [2]float64, ranks int, memory int64) skew.Sampling {
	s := skew.Sampling{Ranks: ranks, RowBytes: rowBytes}
	for side, rows := range tableRows {
		perRank := max(4096, 8*math.Sqrt(float64(rows)/float64(ranks)))
		draws := min(perRank*float64(ranks), float64(min(memory/128, 1<<22)))
		s.Weight[side] = max(float64(rows)/draws, 1)
	}
	return s
}

func aggregateDraws(rates skew.Sampling, byRank [][2]drawnKeys) aggregate {
	var drawn [2][][]skew.KeyClass
	names := map[skew.KeyClass]string{}
	for _, samples := range byRank {
		for side, s := range samples {
			var classes []skew.KeyClass
			for i, class := range s.Classes {
				for range s.Counts[i] {
					classes = append(classes, class)
				}
			}
			drawn[side] = append(drawn[side], classes)
			maps.Copy(names, s.Names)
		}
	}
	result := aggregate{rates.Aggregate(drawn), map[skew.KeyClass]string{}}
	for class := range result.Classes {
		if name, ok := names[class]; ok {
			result.Names[class] = name
		}
	}
	return result
}

func estimate(rates skew.Sampling, results []aggregate, memory int64) *plan.Sample {
	var parts []skew.Aggregate
	names := map[skew.KeyClass]string{}
	for _, result := range results {
		parts = append(parts, result.Aggregate)
		maps.Copy(names, result.Names)
	}
	heavy, output := rates.Plan(parts, plan.PartitionRoom(memory)/32)
	f := &plan.Sample{Heavy: len(heavy), Output: output}
	for _, h := range heavy {
		f.Grids = append(f.Grids, h.Grid)
		if h.Rows[skew.Build] > 1 {
			f.HeavyOutput += h.Rows[skew.Build] * h.Rows[skew.Probe]
			f.HeavyRows = [2]float64{f.HeavyRows[0] + h.Rows[0], f.HeavyRows[1] + h.Rows[1]}
		}
		if h.Overloads && len(f.Heaviest) < listedKeys {
			name := cmp.Or(names[h.Class], fmt.Sprintf("#%08x", h.Class))
			f.Heaviest = append(f.Heaviest, plan.HeavyKey{Key: name, Rows: h.Rows, Partitions: h.Ranks()})
		}
	}
	return f
}
