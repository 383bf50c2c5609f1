package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

// A trial is a join to run and check.
type trial struct {
	name        string
	left, right testTable
	args        join.Args
	options     locksteptest.Options
}

func (c trial) start(t *testing.T, program lockstep.Program) *locksteptest.Job {
	c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
	c.options.Args, _ = json.Marshal(c.args)
	return locksteptest.Run(t, program, c.options)
}

func (c trial) check(t *testing.T, job *locksteptest.Job) lockstep.Result {
	t.Helper()
	result, err := job.Wait()
	must(t, err)
	want, unmatched := expected(c.args.How, c.left, c.right)
	got := outputRows(t, job.Out, c.args.How, c.left, c.right)
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Fatalf("the %d rows are not the %d of the join", len(got), len(want))
	}
	counts := map[string]any{"left": unmatched[0], "right": unmatched[1]}
	if build := fmt.Sprint(result.Notes["build_side"]); result.Notes["flags_lost"] != nil {
		if counts[build] = nil; c.args.How == join.Full || string(c.args.How) == build {
			t.Errorf("a %s join that holds the %s table has given up its match flags", c.args.How, build)
		}
	}
	if noted := fmt.Sprint(result.Notes["unmatched_rows"]); noted != fmt.Sprint(counts) {
		t.Errorf("the rows with no partner are %v, not %s", unmatched, noted)
	}
	if mismatches := result.Notes["mismatches"]; mismatches != nil {
		t.Errorf("the join is right only because a step began again: %v", mismatches)
	}
	return result
}

var plans = []join.PlanKind{join.PlanShuffle, join.PlanLookup}

func unique(row int) int { return row }

func below(n int) func(int) int {
	random := rand.New(rand.NewPCG(uint64(n), 1))
	return func(int) int { return random.IntN(n) }
}

// sometimes gives every nth row one key.
func sometimes(n, key int, otherwise func(int) int) func(int) int {
	return func(row int) int {
		if row%n == 0 {
			return key
		}
		return otherwise(row)
	}
}

func TestTheOutputIsTheJoin(t *testing.T) {
	small, large := rowsOf(900, sometimes(9, null, below(700))), rowsOf(6000, sometimes(7, null, below(800)))
	narrow, text, many, cells := large, large, large, rowsOf(40, below(30))
	narrow.width, text.kind, many.fileRows = 4, columnar.String, 100
	unsorted := large
	unsorted.shuffled = true
	cells.padBytes = func(id int) int { return id % 10 / 9 * 3 * mib }
	smallerCells := cells
	smallerCells.padBytes = func(id int) int { return cells.padBytes(id) / 3 }
	for _, c := range []trial{
		{name: "the right is smaller", left: large, right: small},
		{name: "the left is smaller", left: small, right: large},
		{name: "rows in no order", left: unsorted, right: small},
		{name: "keys of two widths", left: narrow, right: small},
		{name: "string keys", left: text, right: testTable{keys: small.keys, kind: columnar.String}},
		{name: "many files and rounds", left: many, right: small, args: join.Args{MinRounds: 3, Compress: join.CompressOn, Codec: "zstd"}},
		{name: "cells of a megabyte in little memory", left: smallerCells, right: rowsOf(50, below(20)), options: locksteptest.Options{Memory: 128 * mib}},
		{name: "cells of megabytes", left: cells, right: rowsOf(50, below(20)), options: locksteptest.Options{Memory: 256 * mib}},
		{name: "fewer rows than ranks", left: rowsOf(2, unique), right: rowsOf(1, unique), args: join.Args{MinRounds: 4}},
		{name: "no matches", left: rowsOf(50, func(row int) int { return row + 1000 }), right: small},
		{name: "only NULL keys", left: rowsOf(50, sometimes(1, null, nil)), right: small},
		{name: "an empty table", left: large},
	} {
		for _, by := range plans {
			for _, ranks := range []int{1, 2, 7} {
				t.Run(fmt.Sprintf("%s by %s on %d", c.name, by, ranks), func(t *testing.T) {
					t.Parallel()
					c := c
					c.args.Plan, c.options.Ranks = by, ranks
					c.check(t, c.start(t, join.Program))
				})
			}
		}
	}
}

func TestSkewedKeysAreSpread(t *testing.T) {
	const probe, build, ranks = 30_000, 4500, 8
	late := func(row int) int { return min(row*build/probe*2, build-1) }
	for _, c := range []trial{
		{name: "heavy on the left", left: rowsOf(probe, sometimes(2, 5, below(build))), right: rowsOf(build, unique)},
		{name: "heavy on the right", left: rowsOf(probe, below(build)), right: rowsOf(build, sometimes(2, 5, unique))},
		{name: "heavy on both sides", left: rowsOf(probe, sometimes(50, 5, below(build))), right: rowsOf(build, sometimes(50, 5, unique))},
		{name: "heavy late", left: rowsOf(probe, late), right: rowsOf(build, unique), args: join.Args{MinRounds: 3}},
		{name: "many medium keys", left: rowsOf(probe, below(3*ranks)), right: rowsOf(build, unique)},
	} {
		for _, by := range []join.PlanKind{join.PlanShuffle, join.PlanAuto} {
			t.Run(fmt.Sprintf("%s by %s", c.name, by), func(t *testing.T) {
				t.Parallel()
				c := c
				c.args.Plan, c.options.Ranks = by, ranks
				// For the sake of a sorted table's order, the planner puts up with uneven work.
				c.left.shuffled, c.right.shuffled = by == join.PlanAuto, by == join.PlanAuto
				result := c.check(t, c.start(t, join.Program))
				for rank, r := range result.Ranks {
					if share := float64(r.RowsOut) * ranks / float64(result.RowsOut); share > 1.5 {
						t.Errorf("rank %d wrote %.2f times the mean", rank, share)
					}
				}
				var listed []struct{ Key string }
				notes, _ := json.Marshal(result.Notes["heavy_keys"])
				must(t, json.Unmarshal(notes, &listed))
				if result.Notes["plan"] == string(join.PlanShuffle) && (len(listed) == 0 || strings.HasPrefix(c.name, "heavy on") && listed[0].Key != "5") {
					t.Errorf("the heavy keys are %s", notes)
				}
			})
		}
	}
}

// skewed has a key that stays where it is read, and one with a grid.
func skewed() trial {
	left := rowsOf(15_000, sometimes(3, 1, sometimes(200, 2, below(2000))))
	left.fileRows = 1000
	return trial{
		left: left, right: rowsOf(2000, sometimes(25, 2, unique)),
		args: join.Args{MinRounds: 2}, options: locksteptest.Options{Ranks: 3},
	}
}

// around returns the join with each step wrapped, and with several splits,
// frames and matchers for a few rows, as a large job has.
func around(wrap func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error) lockstep.Program {
	p := altered(func(o *plan.Task) {
		z := &o.Sizes
		z.Matchers, z.Window = 2, 16*kib
		z.BatchRows, z.MatchRows, z.Pending, z.Message = 100, 300, 8*kib, kib
	})
	p.Step = func(ctx context.Context, r *lockstep.Round) error { return wrap(ctx, r, join.Program.Step) }
	return p
}

// altered returns the join with each round's task changed.
func altered(alter func(*plan.Task)) lockstep.Program {
	change := func(next *lockstep.Plan, err error) (*lockstep.Plan, error) {
		if err != nil || next.Commit {
			return next, err
		}
		var o plan.Task
		if err := json.Unmarshal(next.Common, &o); err != nil {
			return nil, err
		}
		planned := o.Sizes
		alter(&o)
		for _, w := range o.Work {
			if w.Again != nil && o.Sizes != planned { // A pass that is done again must have the sizes of its first round.
				first := o
				first.Sizes = *w.Again
				alter(&first)
				*w.Again = first.Sizes
			}
		}
		next.Common, err = json.Marshal(o)
		return next, err
	}
	p := join.Program
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		return change(join.Program.Plan(ctx, s))
	}
	p.Replan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		return change(join.Program.Replan(ctx, s))
	}
	return p
}

// workOf returns the place of an action in a task, or -1.
func workOf(task *plan.Task, action plan.Action) int {
	return slices.IndexFunc(task.Work, func(w plan.Work) bool { return w.Action == action })
}

// alterProbeRows changes the morsels of the probe table that a round gives one rank.
func alterProbeRows(next *lockstep.Plan, rank lockstep.Rank, alter func(*plan.Morsel)) (err error) {
	var task plan.Task
	var share plan.Share
	if err := errors.Join(json.Unmarshal(next.Common, &task), json.Unmarshal(next.Shares[rank], &share)); err != nil {
		return err
	}
	morsels := share.Morsels[max(workOf(&task, plan.Scanning), workOf(&task, plan.Loading)-1)]
	for i := range morsels {
		alter(&morsels[i])
	}
	next.Shares[rank], err = json.Marshal(share)
	return err
}

func TestAKillInAnyRoundCostsOnlyThatRanksWork(t *testing.T) {
	// One probe round makes a sampling round and a joining round, and two make four rounds.
	for probeRounds, rounds := range map[int]int{1: 2, 2: 4} {
		for round := 1; round <= rounds; round++ {
			for _, by := range plans {
				for _, when := range []string{"as it begins", "on the way", "as it ends"} {
					t.Run(fmt.Sprintf("round %d of %d by %s %s", round, rounds, by, when), func(t *testing.T) {
						t.Parallel()
						c := skewed()
						c.args.Plan, c.args.MinRounds = by, probeRounds
						c.checkKill(t, round, when)
					})
				}
			}
		}
	}
}

func (c trial) checkKill(t *testing.T, round int, when string) lockstep.Result {
	victim, job := lockstep.Rank(round%2), make(chan *locksteptest.Job, 1)
	var killed atomic.Bool
	var timer sync.WaitGroup
	program := around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
		if r.Number() != round || r.Rank() != victim || killed.Swap(true) {
			return step(ctx, r)
		}
		delay := map[string]time.Duration{"on the way": 5 * time.Millisecond}[when]
		if when == "as it ends" {
			_ = step(ctx, r)
		}
		timer.Go(func() {
			time.Sleep(delay)
			(<-job).Kill(victim)
		})
		if when != "as it ends" {
			_ = step(ctx, r)
		}
		<-ctx.Done()
		return ctx.Err()
	})
	running := c.start(t, program)
	job <- running
	result := c.check(t, running)
	if timer.Wait(); result.Replacements == 0 || result.RoundsRedone > 0 {
		t.Errorf("%d workers were replaced and %d rounds redone", result.Replacements, result.RoundsRedone)
	}
	return result
}

func TestAnInterruptedJobResumesFromItsCheckpoints(t *testing.T) {
	for _, by := range plans {
		c := skewed()
		c.args.Plan = by
		c.checkResume(t)
	}
}

func (c trial) checkResume(t *testing.T) {
	c.options.Out, c.options.Memory = t.TempDir(), 128*mib
	c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
	c.options.Args, _ = json.Marshal(c.args)
	_, err := locksteptest.Run(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
		if r.Number() == 4 {
			return lockstep.Fatal(errors.New("interrupted"))
		}
		return step(ctx, r)
	}), c.options).Wait()
	if err == nil {
		t.Fatal("the job was not interrupted")
	}
	c.check(t, locksteptest.Run(t, join.Program, c.options))
}

func TestAJoinThatIsResumedWithLessMemoryRunsNoRoundThatWasPlannedForMore(t *testing.T) {
	const more, less = 8 * gib, 128 * mib
	for _, by := range plans {
		for stop := 1; stop <= 4; stop++ {
			t.Run(fmt.Sprint(by, stop), func(t *testing.T) {
				t.Parallel()
				c := skewed()
				c.args.Plan, c.args.How, c.args.MinRounds = by, join.Full, 3
				c.options.Out, c.options.Memory = t.TempDir(), more
				c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
				c.options.Args, _ = json.Marshal(c.args)
				program := around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
					var task struct{ Sizes struct{ Lookup int64 } }
					if err := json.Unmarshal(r.Common(), &task); err != nil || task.Sizes.Lookup > r.Memory() {
						t.Errorf("round %d has %d bytes for lookups: %v", r.Number(), task.Sizes.Lookup, err)
					}
					if r.Memory() == more && r.Number() == stop {
						return lockstep.Fatal(errors.New("interrupted"))
					}
					return step(ctx, r)
				})
				if _, err := locksteptest.Run(t, program, c.options).Wait(); err == nil {
					t.Fatal("the job was not interrupted")
				}
				c.options.Memory = less
				c.check(t, locksteptest.Run(t, program, c.options))
			})
		}
	}
}

func TestAJoinThatIsResumedWithAnotherExchangeIsExact(t *testing.T) {
	ways := [2]lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore}
	for _, by := range plans {
		for n := range 8 {
			stop, before, after := 1+n/2, ways[n%2], ways[1-n%2]
			t.Run(fmt.Sprint(by, stop, after), func(t *testing.T) {
				t.Parallel()
				c := skewed()
				c.args.Plan, c.args.How, c.args.MinRounds = by, join.Full, 4
				c.options.Out, c.options.Exchange = t.TempDir(), before
				c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
				c.options.Args, _ = json.Marshal(c.args)
				stopping := around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
					if r.Number() == stop {
						return lockstep.Fatal(errors.New("interrupted"))
					}
					return step(ctx, r)
				})
				if _, err := locksteptest.Run(t, stopping, c.options).Wait(); err == nil {
					t.Fatal("the job was not interrupted")
				}
				c.options.Exchange = after
				c.check(t, locksteptest.Run(t, join.Program, c.options))
			})
		}
	}
}

// Each new worker loads its partition, so with short lives a slow link carries little else.
func TestOnASlowLinkAPartitionIsSavedCompressedThoughTheShuffleIsNot(t *testing.T) {
	saved := func(linkRate int64) int64 {
		c := skewed()
		c.args.Plan, c.args.How, c.args.MinRounds, c.args.Compress = join.PlanLookup, join.Full, 2, join.CompressOff
		c.options.LinkRate, c.options.Kills = linkRate, []locksteptest.Kill{{Rank: 1, Round: 4}}
		var bytes atomic.Int64
		c.check(t, c.start(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
			if r.Number() == 3 && !r.Replaying() {
				var share plan.Share
				var where struct{ Object lockstep.Object }
				err := json.Unmarshal(r.Share(), &share)
				if err == nil {
					where, err = lockstep.Decode[struct{ Object lockstep.Object }](share.Saved[0].Where)
				}
				if bytes.Add(where.Object.Size); err != nil {
					return err
				}
			}
			return step(ctx, r)
		})))
		return bytes.Load()
	}
	if fast, slow := saved(gib), saved(100*mib); slow == 0 || slow > fast*3/4 {
		t.Errorf("the partitions have %d bytes, and %d on a fast link", slow, fast)
	}
}

func TestAShuffleSendsAFullOutboxInSeveralMessages(t *testing.T) {
	c := skewed()
	c.args.Plan, c.args.How = join.PlanShuffle, join.Full
	c.check(t, c.start(t, altered(func(o *plan.Task) { o.Sizes.BatchRows, o.Sizes.BatchBytes, o.Sizes.Pending = 100, kib, gib })))
}

func TestAReplayCutsAShufflesMessagesInTheSamePlaces(t *testing.T) {
	c := skewed()
	c.args.Plan, c.args.How, c.args.Compress = join.PlanShuffle, join.Full, join.CompressOn
	c.options.Kills = []locksteptest.Kill{{Rank: 0, Round: 2}, {Rank: 1, Round: 3}, {Rank: 2, Round: 4}}
	program := altered(func(o *plan.Task) { o.Sizes.BatchRows, o.Sizes.BatchBytes, o.Sizes.Pending = 100, kib, 32*kib })
	if result := c.check(t, c.start(t, program)); result.RoundsRedone > 0 {
		t.Errorf("%d rounds were redone", result.RoundsRedone)
	}
}

func TestAJobThatAsksForMoreMemoryResumesWithIt(t *testing.T) {
	c := trial{left: rowsOf(1, unique), right: rowsOf(1, unique), options: locksteptest.Options{Ranks: 1, Out: t.TempDir(), Memory: 64 * mib}}
	c.left.padBytes = func(int) int { return 33 * mib }
	c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
	c.options.Args, _ = json.Marshal(c.args)
	if _, err := locksteptest.Run(t, join.Program, c.options).Wait(); !strings.Contains(fmt.Sprint(err), "more memory") {
		t.Fatalf("got %v", err)
	}
	c.options.Memory = 2 * gib
	c.check(t, locksteptest.Run(t, join.Program, c.options))
}

func TestAnInputThatGoesBadFailsTheJobAtOnce(t *testing.T) {
	for want, spoil := range map[string]func(path string) error{
		"was changed or removed": func(path string) error { return os.Truncate(path, 1000) },
		"or removed after":       os.Remove,
	} {
		var once sync.Once
		result, err := skewed().start(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
			var args join.Args
			err := json.Unmarshal(r.Args(), &args)
			if r.Number() == 3 {
				once.Do(func() { err = spoil(filepath.Join(args.Left, "000014000.parquet")) })
			}
			return errors.Join(err, step(ctx, r))
		})).Wait()
		if got := fmt.Sprint(err); !strings.Contains(got, want) || !strings.Contains(got, "000014000.parquet") || result.Replacements > 0 {
			t.Errorf("got %q after %d replacements, want %q", got, result.Replacements, want)
		}
	}
}
