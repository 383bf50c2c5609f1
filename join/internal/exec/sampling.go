package exec

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

const (
	// aggregators is how many ranks count a part of the sample each. One alone
	// would receive more in the sampling round than others do in the whole join, and all
	// would need an all-to-all.
	aggregators = 32
	// listedKeys is how many heavy keys the report names.
	listedKeys = 20
)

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
func samplingRates(j *spec.Job, ranks int, memory int64) skew.Sampling {
	s := skew.Sampling{Ranks: ranks, RowBytes: j.RowBytes}
	for side, rows := range j.Rows {
		perRank := max(4096, 8*math.Sqrt(float64(rows)/float64(ranks)))
		draws := min(perRank*float64(ranks), float64(min(memory/128, 1<<22)))
		s.Weight[side] = max(float64(rows)/draws, 1)
	}
	return s
}

// sample samples the rank's splits. A few ranks count the sample, and the root
// returns what it makes of the rest.
func (s *step) sample(ctx context.Context) (*spec.Estimates, error) {
	r := s.round
	rates := samplingRates(&s.Job, r.Ranks(), r.Memory())
	var counts [2]*keyCounts
	draws, drawCtx := errgroup.WithContext(ctx)
	for side, pieces := range [2][]scan.Piece{skew.Build: s.share.Build, skew.Probe: s.share.Probe[0]} {
		draws.Go(func() (err error) {
			counts[side], err = s.draw(drawCtx, s.tables[side], pieces, rates.Weight[side])
			return err
		})
	}
	if err := draws.Wait(); err != nil {
		return nil, err
	}

	n := min(aggregators, r.Ranks())
	build, probe := counts[skew.Build].parts(n), counts[skew.Probe].parts(n)
	roots, parts := make([]lockstep.Rank, n), make([][2]drawnKeys, n)
	for i := range n {
		// The aggregators avoid the root, and on the grid they lie on a diagonal, to spread their
		// traffic over rows and columns.
		roots[i] = lockstep.Rank(r.Ranks() - 1 - i*r.Ranks()/n - i%(r.Ranks()/n))
		parts[i] = [2]drawnKeys{skew.Build: build[i], skew.Probe: probe[i]}
	}
	received, err := gather(ctx, r, roots, parts) // none unless this rank is an aggregator
	if err != nil {
		return nil, err
	}
	results, err := gather(ctx, r, []lockstep.Rank{spec.SamplingRoot}, []aggregate{aggregateDraws(rates, received)})
	if results == nil {
		return nil, err
	}
	return estimate(&s.Job, rates, results, r.Memory()), nil
}

// gather is GatherEach for values that are not bytes.
func gather[T any](ctx context.Context, r *lockstep.Round, roots []lockstep.Rank, values []T) ([]T, error) {
	var parts [][]byte
	for _, value := range values {
		parts = append(parts, lockstep.Encode(value))
	}
	parts, err := r.GatherEach(ctx, roots, parts)
	if err != nil {
		return nil, err
	}
	return lockstep.DecodeAll[T](parts)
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

func estimate(j *spec.Job, rates skew.Sampling, results []aggregate, memory int64) *spec.Estimates {
	var parts []skew.Aggregate
	names := map[skew.KeyClass]string{}
	for _, result := range results {
		parts = append(parts, result.Aggregate)
		maps.Copy(names, result.Names)
	}
	heavy, output := rates.Plan(parts, spec.PartitionRoom(memory)/32)
	f := &spec.Estimates{Heavy: len(heavy), Output: output}
	for _, h := range heavy {
		f.Grids = append(f.Grids, h.Grid)
		if h.Rows[skew.Build] > 1 {
			f.HeavyOutput += h.Rows[skew.Build] * h.Rows[skew.Probe]
			f.HeavyRows = [2]float64{f.HeavyRows[0] + h.Rows[0], f.HeavyRows[1] + h.Rows[1]}
		}
		if h.Overloads && len(f.Heaviest) < listedKeys {
			rows := spec.LeftRight(j, h.Rows)
			name := cmp.Or(names[h.Class], fmt.Sprintf("#%08x", h.Class))
			f.Heaviest = append(f.Heaviest, spec.HeavyKey{Key: name, LeftRows: int64(rows[0]), RightRows: int64(rows[1]), Ranks: h.Ranks()})
		}
	}
	return f
}
