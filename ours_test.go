package lockstep_test

import (
	"context"
	"strconv"
	"testing"

	"lockstep"
	"lockstep/input"
	"lockstep/internal/programs/benchmark"
	"lockstep/internal/programs/verify"
	"lockstep/internal/programs/workload"
	"lockstep/internal/python"
	"lockstep/join"
)

func TestOnlyLockstepsOwnProgramsAreKnownByItsSource(t *testing.T) {
	for _, p := range []lockstep.Program{join.Program, workload.Program, verify.Program, benchmark.Collectives, python.Program} {
		if _, ours := lockstep.IsOurs(p); !ours {
			t.Errorf("%s is not ours, so a wheel could not use its release's function: give it plain functions, not closures", p.Name)
		}
	}
	calls := join.Program
	calls.Step = func(ctx context.Context, r *lockstep.Round) error { return join.Program.Step(ctx, r) }
	if _, ours := lockstep.IsOurs(calls); ours {
		t.Error("a program that calls the join's step is ours")
	}
	reads := input.Declare(lockstep.Program{Name: "mine", Step: calls.Step}, func([]byte) []string { return nil })
	for _, reads.Inputs = range []func(context.Context, []byte) ([]lockstep.Input, any, error){reads.Inputs, nil} {
		if _, ours := lockstep.IsOurs(reads); ours {
			t.Error("a program whose step Lockstep's reader wraps is ours")
		}
	}
	mixed := join.Program
	mixed.Step = verify.Program.Step
	plain := join.Program
	for version := range 1000 { // The real one changes with every edit.
		plain.Version, mixed.Version = strconv.Itoa(version), strconv.Itoa(version)
		theJoin, _ := lockstep.IsOurs(plain)
		if parts, _ := lockstep.IsOurs(mixed); parts == theJoin {
			t.Fatalf("in version %d, a program with another step is taken for the join", version)
		}
	}
}
