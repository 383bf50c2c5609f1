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

func TestATableThatLacksAFileIsNeitherReadNorAddedToByAnotherGen(t *testing.T) {
	spec, losing := workload.Spec{Out: t.TempDir(), Variants: 300, Samples: 45, Seed: 5, FileRows: 100}, workload.Program
	losing.Step = func(ctx context.Context, r *lockstep.Round) error {
		return errors.Join(workload.Program.Step(ctx, r), os.Remove(spec.Out+"/variants/part-00001.parquet"))
	}
	if err := run(t, losing, spec); err == nil || !strings.Contains(err.Error(), "part-00001.parquet") {
		t.Errorf("gen ended with %v", err)
	}
	spec.GiveBack(t.Context())
	if err := joinTables(t, spec); err == nil || !strings.Contains(err.Error(), "has not finished") {
		t.Errorf("the join ended with %v", err)
	}
	spec.Seed++
	if err := spec.Check(t.Context()); err == nil || !strings.Contains(err.Error(), "has not finished") {
		t.Errorf("the next gen gets %v", err)
	}
}

func TestARefusedGenLeavesNoMarkAndNeitherDoesAFinishedOne(t *testing.T) {
	spec, refusing := workload.Spec{Out: t.TempDir(), Variants: 20, Samples: 3}, workload.Program
	refusing.Step = func(context.Context, *lockstep.Round) error { return lockstep.Refuse(errors.New("no")) }
	if run(t, refusing, spec) == nil {
		t.Fatal("it was not refused")
	}
	other := spec
	other.Seed++
	if other.GiveBack(t.Context()); other.Check(t.Context()) == nil {
		t.Error("another gen may begin beside one that has no file yet")
	}
	if err := spec.Check(t.Context()); err != nil {
		t.Errorf("the same gen cannot go on: %v", err)
	}
	spec.GiveBack(t.Context())
	if left, _ := filepath.Glob(spec.Out + "/*/_*"); left != nil {
		t.Errorf("%q are left", left)
	}
	if err := errors.Join(workload.Generate(t.Context(), spec), joinTables(t, spec)); err != nil {
		t.Error(err)
	}
}

// interrupted returns a gen that has written all but its last file.
func interrupted(t *testing.T) workload.Spec {
	spec, stopping := workload.Spec{Out: t.TempDir(), Variants: 300, Samples: 45, Seed: 5, FileRows: 100}, workload.Program
	stopping.Step = func(ctx context.Context, r *lockstep.Round) error {
		return lockstep.Fatal(errors.Join(workload.Program.Step(ctx, r), os.Remove(spec.Out+"/variants/part-00002.parquet"), errors.New("stopped")))
	}
	if run(t, stopping, spec) == nil {
		t.Fatal("it was not stopped")
	}
	return spec
}

func TestTheSameGenFinishesItsTables(t *testing.T) {
	spec := interrupted(t)
	if seed, found := spec.UnfinishedSeed(t.Context()); seed != spec.Seed || !found {
		t.Errorf("its seed is %d", seed)
	}
	if err := errors.Join(spec.Check(t.Context()), workload.Generate(t.Context(), spec), joinTables(t, spec)); err != nil {
		t.Error(err)
	}
	if _, found := spec.UnfinishedSeed(t.Context()); found || spec.Check(t.Context()) == nil {
		t.Error("finished tables are taken for unfinished ones")
	}
}

func TestARepeatedGenTakesNoOtherFileForItsOwn(t *testing.T) {
	for name, reason := range map[string]string{"part-00000.parquet": "another file has that name", "part-00003.parquet": "cannot go on"} {
		spec := interrupted(t)
		if err := os.Rename(spec.Out+"/variants/part-00001.parquet", spec.Out+"/variants/"+name); err != nil {
			t.Fatal(err)
		}
		err := spec.Check(t.Context())
		if err == nil {
			err = workload.Generate(t.Context(), spec)
		}
		if err == nil || !strings.Contains(err.Error(), reason) || joinTables(t, spec) == nil {
			t.Errorf("beside another %s, it ends with %v", name, err)
		}
	}
}
