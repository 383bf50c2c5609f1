package input_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"lockstep"
	"lockstep/input"
	"lockstep/locksteptest"
	"lockstep/store"
)

func TestDeclaringATableChangesNothingThatAProgramSees(t *testing.T) {
	plans := []lockstep.Plan{
		{Common: lockstep.Encode(row{1}), Shares: [][]byte{lockstep.Encode(row{2}), lockstep.Encode(row{3})}, Constant: []byte("c")},
		{Common: []byte{}, Shares: [][]byte{nil, {}}},
		{State: []byte("s")},
	}
	dir := numbers(t)
	sees := func(declare func(lockstep.Program) lockstep.Program, first int, elastic bool) []string {
		var mu sync.Mutex
		seen := map[string]bool{}
		see := func(values ...any) {
			mu.Lock()
			defer mu.Unlock()
			seen[fmt.Sprintf("%#v", values)] = true
		}
		p := lockstep.Program{Name: "seeing", Version: "1", Elastic: elastic}
		p.Inputs = func(context.Context, []byte) ([]lockstep.Input, any, error) { return nil, "listed", nil }
		p.Ahead = func(saved *lockstep.Saved) []store.Object { see("ahead", saved.Listing); return nil }
		p.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if see(saved.Round, saved.Listing); saved.Plan != nil {
				see(saved.Round, *saved.Plan)
			}
			next := plans[(first+saved.Round)%len(plans)]
			next.Commit = saved.Round == 2
			return &next, nil
		}
		p.Step = func(ctx context.Context, r *lockstep.Round) error {
			theirs, _, err := r.About(ctx, 1-r.Rank())
			see(r.Number(), r.Rank(), r.Common(), r.Share(), theirs)
			return err
		}
		_, err := locksteptest.Run(t, declare(p), locksteptest.Options{Ranks: 2, Args: []byte(dir)}).Wait()
		check(t, err)
		return slices.Sorted(maps.Keys(seen))
	}
	before := func(p lockstep.Program) lockstep.Program { return input.Declare(p, ofArgs) }
	after := func(p lockstep.Program) lockstep.Program {
		declared := input.Declare(lockstep.Program{Name: p.Name, Version: p.Version, Step: p.Step}, ofArgs)
		declared.Elastic, declared.Inputs, declared.Ahead, declared.Plan = p.Elastic, p.Inputs, p.Ahead, p.Plan
		return declared
	}
	for first := range plans {
		for _, elastic := range []bool{false, true} {
			want := sees(func(p lockstep.Program) lockstep.Program { return p }, first, elastic)
			for when, declare := range map[string]func(lockstep.Program) lockstep.Program{"before": before, "after": after} {
				if got := sees(declare, first, elastic); !slices.Equal(got, want) {
					t.Errorf("with its fields set %s Declare it sees\n%q, and with no table\n%q", when, got, want)
				}
			}
		}
	}
}

func TestAProgramMayBeGivenTablesTwice(t *testing.T) {
	first, second := numbers(t), numbers(t)
	step := func(ctx context.Context, r *lockstep.Round) error {
		_, firstErr := input.Columns(ctx, r, first)
		_, secondErr := input.Columns(ctx, r, second)
		return errors.Join(firstErr, secondErr)
	}
	program := input.Declare(reading(step, 2), func([]byte) []string { return []string{second} })
	_, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 2, Args: []byte(first)}).Wait()
	check(t, err)
}

func TestAnElasticProgramReadsEachRowOnceThroughDeathsAndOnOtherRanks(t *testing.T) {
	const parts = 4
	var stopIn int
	var read []int64
	program := input.Declare(lockstep.Program{
		Name: "elastic", Version: "1", Elastic: true,
		Plan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if saved.Round == 0 {
				return &lockstep.Plan{}, nil
			}
			lists, err := lockstep.DecodeAll[[]int64](append(saved.Reports, saved.Plan.State))
			read = slices.Concat(lists...)
			return &lockstep.Plan{State: lockstep.Encode(read), Commit: saved.Round == parts}, err
		},
		Step: func(ctx context.Context, r *lockstep.Round) error {
			if r.Number() == stopIn {
				return lockstep.Fatal(errors.New("stopped"))
			}
			own, err := ids(ctx, r, input.Options{Part: r.Number() - 1, Parts: parts})
			r.Report(lockstep.Encode(own))
			return err
		},
	}, ofArgs)
	o := locksteptest.Options{Args: []byte(numbers(t)), Out: t.TempDir()}
	for _, run := range []struct{ ranks, saves int }{{5, 0}, {3, 2}, {7, 3}, {2, 4}} {
		if o.Ranks, stopIn = run.ranks, run.saves+1; run.saves > 0 {
			o.Kills = []locksteptest.Kill{{Rank: 1, Round: run.saves, BeforeStep: true}}
		}
		if result, err := locksteptest.Run(t, program, o).Wait(); result.RoundsSaved != run.saves || (err == nil) != (run.saves == parts) {
			t.Fatalf("on %d ranks, the job saved %d rounds and ended with %v", run.ranks, result.RoundsSaved, err)
		}
	}
	if slices.Sort(read); !slices.Equal(read, upTo1000(func(int64) bool { return true })) {
		t.Errorf("it read %v", read)
	}
}
