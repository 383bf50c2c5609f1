package planner

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/engine/plan"
)

// An Operand is one of the two tables of a join, before it is known which is the build table.
type Operand struct {
	Table *Table
	Scan  plan.Scan
	// Key is its fields, and Against the marshalled schema of those that they are compared with.
	Key     []int
	Against []byte
	// Computes says that some of the Key is not among the fields that are read, and KeysOnly that the join needs only its distinct keys.
	Computes, KeysOnly bool

	pilot pilotSample
}

// Passing estimates the part of its rows that pass the filter, and Passed how many those are.
func (o *Operand) Passing() float64 { return o.pilot.passing() }
func (o *Operand) Passed() float64  { return float64(o.Table.Rows) * o.Passing() }

// footprint returns the memory that holding it takes. It allows for more rows passing a filter than the pilot sample shows, by doubt of the table.
func (o *Operand) footprint(ranks int, doubt float64) float64 {
	rows := float64(o.Table.Rows)
	most := rows * min(o.pilot.passing()+doubt, 1)
	if o.KeysOnly && o.pilot.repeats() {
		most = min(most, float64(ranks)*o.pilot.mostDistinct(rows/float64(ranks)))
	}
	return plan.Footprint(most, most*o.Table.RowBytes)
}

// ChooseBuildSide returns the place of the table that takes less memory to hold, or else the second. A forecast must find the size
// that the plan will, and only a sample shows what is left of a table by a filter, or by combining its keys.
func ChooseBuildSide(ctx context.Context, s *lockstep.Saved, both [2]*Operand) (int, error) {
	looks, looking := errgroup.WithContext(ctx)
	for _, o := range both {
		looks.Go(func() error { return o.Table.peek(looking) })
		looks.Go(func() (err error) {
			if !o.Computes && (s.Thorough || o.Scan.Where != "" || both[0].KeysOnly || both[1].KeysOnly) {
				o.pilot, err = o.Table.pilot(looking, &o.Scan, o.Key, o.Against)
			}
			return err
		})
	}
	if err := looks.Wait(); err != nil {
		return 0, err
	}
	smaller := func(doubt float64) int {
		if both[0].footprint(s.Ranks, doubt) < both[1].footprint(s.Ranks, doubt) {
			return 0
		}
		return 1
	}
	// The rows between two of the pilot's windows may all pass.
	if build := smaller(1.0 / pilotWindows); margin*both[build].footprint(s.Ranks, 0) <= float64(s.Ranks)*plan.PartitionRoom(s.Memory) {
		return build, nil
	}
	// Spilling must not rest on what a filter makes of the first rows of sorted files.
	err := cmp.Or(both[0].pilot.recount(ctx, both[0].Table), both[1].pilot.recount(ctx, both[1].Table))
	return smaller(0), err
}
