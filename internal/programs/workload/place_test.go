package workload_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/programs/workload"
	"lockstep/join"
	"lockstep/locksteptest"
)

func run(t *testing.T, program lockstep.Program, args any) error {
	t.Helper()
	encoded, _ := json.Marshal(args)
	_, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1, Args: encoded}).Wait()
	return err
}

func joinTables(t *testing.T, spec workload.Spec) error {
	return run(t, join.Program, join.Args{Left: spec.Out + "/variants", Right: spec.Out + "/samples", On: spec.Workload.Key()})
}

func TestATableThatLacksAFileIsNotReadUntilTheSameCommandHasFinishedIt(t *testing.T) {
	spec, losing := workload.Spec{Out: t.TempDir(), Variants: 300, Samples: 45, Seed: 5, FileRows: 100}, workload.Program
	losing.Step = func(ctx context.Context, r *lockstep.Round) error {
		return errors.Join(workload.Program.Step(ctx, r), os.Remove(spec.Out+"/variants/part-00001.parquet"))
	}
	if err := run(t, losing, spec); err == nil || !strings.Contains(err.Error(), "part-00001.parquet") {
		t.Errorf("gen ended with %v", err)
	}
	if err := joinTables(t, spec); err == nil || !strings.Contains(err.Error(), "has not finished") {
		t.Errorf("the join ended with %v", err)
	}
	other := spec
	if other.Seed++; other.Check(t.Context()) == nil {
		t.Error("another seed's rows would have been mixed with these")
	}
	if err := errors.Join(spec.Check(t.Context()), workload.Generate(t.Context(), spec), joinTables(t, spec)); err != nil {
		t.Fatal(err)
	}
	if rows, _ := read(t, spec, "variants"); len(rows) != 300 {
		t.Errorf("the table has %d rows", len(rows))
	}
	if left, _ := filepath.Glob(spec.Out + "/*/_*"); left != nil {
		t.Errorf("%q are left", left)
	}
}
