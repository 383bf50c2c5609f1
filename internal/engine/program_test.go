package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/join"
	"lockstep/locksteptest"
	"lockstep/store"
)

func TestRunJoinsWhatDryRunOnlyPlans(t *testing.T) {
	left, right := overlapping()
	args := join.Args{Left: left.write(t), Right: right.write(t), On: []string{"key"}, How: join.Full}
	t.Chdir(filepath.Dir(args.Left))
	args.Left = filepath.Base(args.Left)
	job := lockstep.Job{Out: t.TempDir(), Workers: 2, Platform: new(lockstep.InProcess)}

	planned, err := join.DryRun(t.Context(), args, job)
	must(t, err)
	if written, _ := os.ReadDir(job.Out); planned.Estimate == nil || len(written) > 0 {
		t.Errorf("the dry run estimated %v, and wrote %v", planned.Estimate, written)
	}
	result, err := join.Run(t.Context(), args, job)
	must(t, err)
	want, _ := expected(join.Full, left, right)
	if got := slices.Sorted(slices.Values(outputRows(t, job.Out, join.Full, left, right))); !slices.Equal(got, want) || result.RowsOut != int64(len(want)) {
		t.Errorf("%d rows were written and %d reported, and the join has %d", len(got), result.RowsOut, len(want))
	}
}

func TestNoLimitRefusesADryRunOfAFinishedJoin(t *testing.T) {
	table := rowsOf(100, unique).write(t)
	args := join.Args{Left: table, Right: rowsOf(100, unique).write(t), On: []string{"key"}, LeftColumns: []string{"key"}}
	job := lockstep.Job{Out: t.TempDir(), Workers: 1, Platform: new(lockstep.InProcess)}
	_, err := join.Run(t.Context(), args, job)
	must(t, err)
	job.MaxRows, job.MaxCost = 1, 1e-12
	if planned, err := join.DryRun(t.Context(), args, job); err != nil || !planned.AlreadyFinished {
		t.Errorf("the dry run ended with %v", err)
	}
}

func TestRunRefusesAJoinWithoutATable(t *testing.T) {
	job := lockstep.Job{Out: t.TempDir(), Workers: 1, Platform: new(lockstep.InProcess)}
	if _, err := join.Run(t.Context(), join.Args{Left: rowsOf(1, unique).write(t), On: []string{"key"}}, job); !errors.Is(err, lockstep.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAJoinOfAVersionThatCouldLoseValuesIsNotTakenForThisOnes(t *testing.T) {
	expectAnotherVersion(t, "6")
}

func expectAnotherVersion(t *testing.T, version string) {
	t.Helper()
	left, right := overlapping()
	args, _ := json.Marshal(join.Args{Left: left.write(t), Right: right.write(t), On: []string{"key"}})
	o, earlier := locksteptest.Options{Ranks: 1, Args: args, Out: t.TempDir()}, join.Program
	earlier.Version = version
	_, err := locksteptest.Run(t, earlier, o).Wait()
	must(t, err)
	if result, _ := locksteptest.Run(t, join.Program, o).Wait(); !strings.Contains(result.Reason, "another version") {
		t.Errorf("the job %s: %s", result.Status, result.Reason)
	}
}

func TestAJoinOfAVersionThatCouldPlanWrongPandasMetadataIsNotTakenForThisOnes(t *testing.T) {
	expectAnotherVersion(t, "7")
}

func TestAJoinIsKnownByLockstepsSource(t *testing.T) {
	expectAnotherVersion(t, "8")
	left, right := overlapping()
	job := lockstep.Job{Out: t.TempDir(), Workers: 1, Platform: new(lockstep.InProcess)}
	_, err := join.Run(t.Context(), join.Args{Left: left.write(t), Right: right.write(t), On: []string{"key"}}, job)
	must(t, err)
	s, err := store.Open(t.Context(), job.Out)
	must(t, err)
	status, err := location.ReadStatus(t.Context(), s)
	must(t, err)
	first, err := joblog.Read(t.Context(), s, status.Job, 1)
	must(t, err)
	var config struct{ Build struct{ Library string } }
	must(t, json.Unmarshal(first.Takeover.Config, &config))
	if got := first.Inputs[0]; got.Version == "" || got != (joblog.Input{Name: joblog.ProgramInput, Version: config.Build.Library}) {
		t.Errorf("the join is known by %v, and the source by %q", got, config.Build.Library)
	}
}

func TestAnotherProgramOfTheJoinsNameIsKnownByAllOfItsArguments(t *testing.T) {
	own := lockstep.Program{Name: join.Program.Name, Version: "1", Step: func(context.Context, *lockstep.Round) error { return nil }}
	o := locksteptest.Options{Ranks: 1, Args: []byte(`{"on":["key"]}`), Out: t.TempDir()}
	_, err := locksteptest.Run(t, own, o).Wait()
	must(t, err)
	o.Args = []byte(`{"on":["key"],"codec":"snappy"}`)
	if _, err := locksteptest.Run(t, own, o).Wait(); !errors.Is(err, lockstep.ErrRefused) {
		t.Errorf("with other arguments it ended with %v", err)
	}
}

func TestAJoinThatNamesADefaultIsTheSameJobAsOneThatLeavesItOut(t *testing.T) {
	left, right := overlapping()
	tables := join.Args{Left: left.write(t), Right: right.write(t), On: []string{"key"}}
	command := join.Args{How: join.Inner, Plan: join.PlanAuto, Compress: join.CompressAuto}
	for _, first := range []join.Args{{}, command, {Codec: "auto"}} {
		job := lockstep.Job{Out: t.TempDir(), Workers: 2, Platform: new(lockstep.InProcess)}
		with := func(args join.Args) join.Args {
			args.Left, args.Right, args.On = tables.Left, tables.Right, tables.On
			return args
		}
		_, err := join.Run(t.Context(), with(first), job)
		must(t, err)
		for _, job.Workers = range []int{2, 0} {
			for _, same := range []join.Args{{}, command, {Codec: "auto"}, {How: join.Inner}, {Plan: join.PlanAuto}, {Compress: join.CompressAuto}} {
				if r, err := join.Run(t.Context(), with(same), job); err != nil || !r.AlreadyFinished {
					t.Errorf("after %+v, %+v is not reported as finished: %v", first, same, err)
				}
			}
		}
		for name, other := range map[string]join.Args{"codec": {Codec: "zstd"}, "how": {How: join.Left}, "plan": {Plan: join.PlanShuffle}, "compress": {Compress: join.CompressOff}} {
			if _, err := join.Run(t.Context(), with(other), job); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), " "+name) {
				t.Errorf("after %+v, another %s is not refused by name: %v", first, name, err)
			}
		}
	}
}
