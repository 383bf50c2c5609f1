package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/op/scan/scantest"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/join"
	"lockstep/locksteptest"
)

// dying returns the join's step, in which the first workers of some ranks are killed so long into a round, or when their steps end if that is sooner.
func dying(job <-chan *locksteptest.Job, kills map[int][]lockstep.Rank, after time.Duration) lockstep.Step {
	var killed [10][10]atomic.Bool
	running := sync.OnceValue(func() *locksteptest.Job { return <-job })
	return func(ctx context.Context, r *lockstep.Round) error {
		if !slices.Contains(kills[r.Number()], r.Rank()) || killed[r.Number()][r.Rank()].Swap(true) {
			return join.Program.Step(ctx, r)
		}
		// A step that was called off first would tell the dealer so, which a death does not.
		kill := sync.OnceFunc(func() { running().Kill(r.Rank()) })
		if after > 0 {
			defer time.AfterFunc(after, kill).Stop()
			_ = join.Program.Step(ctx, r)
		}
		kill()
		<-ctx.Done()
		return ctx.Err()
	}
}

// sortedTables returns a large table in the order of its ids, and a small one. Each has keys that the other lacks.
func sortedTables() (left, right testTable) {
	left, right = rowsOf(30_000, sometimes(7, null, below(9000))), rowsOf(5000, sometimes(9, null, func(row int) int { return 6000 + row }))
	left.fileRows = 1000
	return left, right
}

// checkOrder requires the left table's rows in their order, and any others after those.
func (c trial) checkOrder(t *testing.T, job *locksteptest.Job) {
	t.Helper()
	if !slices.IsSortedFunc(outputRows(t, job.Out, c.args.How, c.left, c.right), func(a, b int64) int { return int(a>>32 - b>>32) }) {
		t.Error("the rows are out of order")
	}
}

// repeatsForFlags reports whether a join whose output needs no match flags has had more rounds than it was planned with.
func repeatsForFlags(how join.Kind, rounds int, result lockstep.Result) bool {
	return how != join.Right && how != join.Full && strings.Count(labels(result), "probe")+strings.Count(labels(result), "join") > rounds
}

// A successor may be quick enough to do the rows itself. TestOthersFinishTheRowsOfAWorkerThatIsLateOrDead has one that cannot.
func TestTheRowsOfADeadWorkerAreFinishedInItsRound(t *testing.T) {
	left, right := sortedTables()
	for name, c := range map[string]struct {
		rounds int
		kills  map[int][]lockstep.Rank
	}{
		"one":                          {1, map[int][]lockstep.Rank{1: {2}}},
		"two at once":                  {1, map[int][]lockstep.Rank{1: {0, 3}}},
		"all":                          {1, map[int][]lockstep.Rank{1: {0, 1, 2, 3}}},
		"and others in the next round": {1, map[int][]lockstep.Rank{1: {2}, 2: {1, 2}}},
		"in two probe rounds of three": {3, map[int][]lockstep.Rank{3: {1}, 5: {2}}},
	} {
		for _, how := range append([]join.Kind{join.Inner}, kinds...) {
			for _, after := range []time.Duration{0, 10 * time.Millisecond, time.Minute} {
				t.Run(fmt.Sprintf("%s, %s, after %v", name, how, after), func(t *testing.T) {
					t.Parallel()
					joined := trial{left: left, right: right, args: join.Args{How: how, Plan: join.PlanLookup, MinRounds: c.rounds}, options: locksteptest.Options{Ranks: 4}}
					jobs := make(chan *locksteptest.Job, 1)
					program := altered(func(o *plan.Task) { o.Sizes.Matchers, o.Sizes.Message, o.LateStart = 2, 256, 1 })
					program.Step = dying(jobs, c.kills, after)
					job := joined.start(t, program)
					jobs <- job
					if result := joined.check(t, job); result.Replacements == 0 && after == 0 || result.RoundsRedone > 0 || repeatsForFlags(how, c.rounds, result) {
						t.Errorf("the rounds were %q, and %d were redone", labels(result), result.RoundsRedone)
					}
					joined.checkOrder(t, job)
				})
			}
		}
	}
}

// stalling returns the join in which one rank reads its share of a round from scantest's bucket.
func stalling(round int, rank lockstep.Rank) lockstep.Program {
	p := join.Program
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next, err := join.Program.Plan(ctx, s)
		if err != nil || s.Round+1 != round {
			return next, err
		}
		return next, alterProbeRows(next, rank, func(m *plan.Morsel) {
			for i := range m.Pieces {
				m.Pieces[i].URL = scantest.Bucket + m.Pieces[i].URL
				m.Pieces[i].LargeFooter = true // or so small a file would come in one request
			}
		})
	}
	return p
}

// countingMoved returns a program that adds up the probe rows which count, of a rank's share of a round, by whether another rank did them.
func countingMoved(p lockstep.Program, round int, rank lockstep.Rank, moved map[bool]int) lockstep.Program {
	planned := p.Plan
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next, err := planned(ctx, s)
		if err != nil || s.Round != round {
			return next, err
		}
		var task plan.Task
		seals, err := planner.DecodeSeals(s.Seals)
		if err := errors.Join(err, json.Unmarshal(s.Plan.Common, &task)); err != nil {
			return nil, err
		}
		for _, kept := range next.Keep {
			if seal := seals[kept]; seal.Share == int(rank) && task.Work[seal.Work].Action == plan.Scanning {
				moved[seal.Rank != seal.Share] += seal.Units.Len()
			}
		}
		return next, nil
	}
	return p
}

func TestOthersFinishTheRowsOfAWorkerThatIsLateOrDead(t *testing.T) {
	// Footers and keys can be read, but not the first column, which follows 4 bytes.
	scantest.Serve(t, func(path string, r *http.Request) {
		file, err := os.Stat(path)
		if end, ok := strings.CutPrefix(r.Header.Get("Range"), "bytes=4-"); err == nil && ok && end != fmt.Sprint(file.Size()-1) {
			<-r.Context().Done()
		}
	})
	left, right := sortedTables()
	for _, how := range append([]join.Kind{join.Inner}, kinds...) {
		for rounds, lateIn := range map[int]int{1: 1, 3: 4} {
			for deaths, killed := range [][]lockstep.Rank{nil, {2}} {
				t.Run(fmt.Sprintf("%s in %d rounds with %d deaths", how, rounds, deaths), func(t *testing.T) {
					t.Parallel()
					joined := trial{left: left, right: right, args: join.Args{How: how, Plan: join.PlanLookup, MinRounds: rounds}, options: locksteptest.Options{Ranks: 4}}
					jobs, moved := make(chan *locksteptest.Job, 1), map[bool]int{}
					program := countingMoved(stalling(lateIn, 2), lateIn, 2, moved)
					program.Step = dying(jobs, map[int][]lockstep.Rank{lateIn: killed}, 0)
					job := joined.start(t, program)
					jobs <- job
					result := joined.check(t, job)
					if moved[true] == 0 || !strings.Contains(fmt.Sprint(result.Notes["second_copies"]), "share") {
						t.Errorf("others did %d rows and the rank %d, and the report has %v", moved[true], moved[false], result.Notes["second_copies"])
					}
					if repeatsForFlags(how, rounds, result) || result.RoundsRedone > 0 || result.Replacements != deaths {
						t.Errorf("the rounds were %q, with %d redone and %d replacements", labels(result), result.RoundsRedone, result.Replacements)
					}
					joined.checkOrder(t, job)
				})
			}
		}
	}
}

func TestASortedTableKeepsItsOrderOverSeveralRounds(t *testing.T) {
	left, right := sortedTables()
	for _, how := range append([]join.Kind{join.Inner}, kinds...) {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			joined := trial{left: left, right: right, args: join.Args{How: how, MinRounds: 3}, options: locksteptest.Options{Ranks: 3}}
			job := joined.start(t, join.Program)
			if result := joined.check(t, job); strings.Count(labels(result), "probe") < 3 {
				t.Errorf("the rounds were %q", labels(result))
			}
			joined.checkOrder(t, job)
		})
	}
}

// In the last two of three probe rounds, rank 2 does nothing but wait to be stopped. Its heirs need the match flags that it has saved, and then each other's.
func TestSecondServersFinishTheBucketsOfAWorkerThatDoesNothing(t *testing.T) {
	left, right := sortedTables()
	for _, how := range []join.Kind{join.Right, join.Full} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			joined := trial{left: left, right: right, args: join.Args{How: how, Plan: join.PlanShuffle, MinRounds: 3}, options: locksteptest.Options{Ranks: 4}}
			result := joined.check(t, joined.start(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
				if r.Rank() != 2 || r.Number() < 4 || r.Number() > 5 {
					return step(ctx, r)
				}
				for orders := (plan.Orders{}); !orders.Stop; {
					select {
					case data := <-r.Orders():
						if err := json.Unmarshal(data, &orders); err != nil {
							return err
						}
					case <-ctx.Done():
						return ctx.Err()
					}
				}
				return nil
			})))
			if labels(result) != "sample build probe probe probe" {
				t.Errorf("the rounds were %q", labels(result))
			}
		})
	}
}
