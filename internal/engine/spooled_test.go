package engine_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/op/scan/scantest"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/split"
	"lockstep/join"
	"lockstep/locksteptest"
)

// Each worker gets its morsels in halves, and in the first rounds only its first seal arrives, as if it had died then.
func TestASpoolCountsAsFarAsItIsSealed(t *testing.T) {
	left, right := sortedTables()
	for _, how := range []join.Kind{join.Inner, join.Full} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			program, prefixes, halves := join.Program, 0, map[split.Span]bool{}
			program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				wasSpill := s.Plan != nil && s.Plan.Label == "spill"
				all, places, heard := s.Seals, []int(nil), map[lockstep.Rank]bool{}
				if s.Seals = nil; s.Plan != nil && s.Plan.Label == "join" && len(halves) == 0 {
					s.Reports[0] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: 1.1 * plan.PartitionRoom(s.Memory), Memory: s.Memory}})
				}
				seals, _ := planner.DecodeSeals(all)
				for i, seal := range all {
					if isCut := wasSpill && s.Round%4 != 0; !isCut || !heard[seal.Rank] && seals[i].Says == plan.Did {
						s.Seals, places, heard[seal.Rank] = append(s.Seals, seal), append(places, i), true
					}
				}
				next, err := join.Program.Plan(ctx, s)
				if err != nil {
					return nil, err
				}
				for i, kept := range next.Keep {
					next.Keep[i] = places[kept]
				}
				if wasSpill && slices.ContainsFunc(next.Keep, func(i int) bool { return halves[seals[i].Units.Spans()[0]] }) {
					prefixes++
				}
				for rank := 0; rank < len(next.Shares) && next.Label == "spill" && err == nil; rank++ {
					var share plan.Share
					if err = share.Decode(next.Shares[rank]); err == nil {
						if share.Morsels[0] = scantest.Halves(share.Morsels[0]); len(share.Morsels[0]) > 1 {
							halves[share.Morsels[0][0].Span] = true
						}
						next.Shares[rank], err = share.Encode()
					}
				}
				return next, err
			}
			joined := trial{left: left, right: right, args: join.Args{How: how, Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: 3}}
			if result := joined.check(t, joined.start(t, program)); prefixes == 0 {
				t.Errorf("the rounds were %q, and none has kept a part of a share", labels(result))
			}
		})
	}
}

// The planner is told of lives that are too short for a row group, and hears of only two recuts of each rank in a round.
func TestARowGroupThatNoLifeCouldReadIsRecutInSeveralRounds(t *testing.T) {
	var fetched atomic.Int64 // of the file, since the last round of recutting
	scantest.Serve(t, func(_ string, r *http.Request) {
		var from, to int64
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to)
		fetched.Add(to - from)
	})
	left, right := rowsOf(200_000, below(9000)), rowsOf(5000, unique)
	left.groupBytes, left.shuffled = 64*mib, true
	program := join.Program
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Plan == nil || s.Plan.Label == "recut" {
			s.Lifetime, s.LinkRate = 4*time.Second, 100_000
			fetched.Store(0)
		}
		results, _ := lockstep.DecodeAll[plan.Result](s.Reports)
		for rank, r := range results {
			if len(r.Recut) > 0 {
				slices.SortStableFunc(r.Recut, func(a, b listing.File) int {
					return cmp.Or(a.Recuts[0].Leaf-b.Recuts[0].Leaf, cmp.Compare(a.Recuts[0].Start, b.Recuts[0].Start))
				})
				s.Reports[rank] = lockstep.Encode(plan.Result{Recut: r.Recut[:min(2, len(r.Recut))]})
			}
		}
		next, err := join.Program.Plan(ctx, s)
		if err != nil || next.Commit {
			return next, err
		}
		var task plan.Task
		if err := json.Unmarshal(next.Common, &task); err != nil {
			return nil, err
		}
		task.Takes, task.Sizes.Window = time.Hour, 64*kib
		next.Common, err = json.Marshal(task)
		return next, err
	}
	args, _ := json.Marshal(join.Args{Left: scantest.Bucket + left.write(t), Right: right.write(t), On: []string{"key"}, Plan: join.PlanLookup})
	result := trial{left: left, right: right}.check(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1, Args: args}))
	if !strings.HasPrefix(labels(result), "recut recut") || fetched.Load() > 200*kib {
		t.Errorf("the rounds were %q, and the last ones fetched %d bytes of the file", labels(result), fetched.Load())
	}
}
