package api_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestAnOutputLocationThatIsNotUTF8IsRefusedAndNothingIsWritten(t *testing.T) {
	parent := t.TempDir()
	job := locksteptest.Run(t, writing("text", nil), locksteptest.Options{Ranks: 1, Out: filepath.Join(parent, "r\xe9sultat")})
	failWith(t, job, "refused", "is not UTF-8")
	if made, _ := os.ReadDir(parent); len(made) > 0 {
		t.Errorf("it made %v", made)
	}
}

func TestAFileWhoseNameIsNotUTF8FailsTheJob(t *testing.T) {
	for partition, suffix := range map[string]string{"name=M\xfcller": ".txt", "": ".\xff"} {
		failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
			f, err := r.OutputIn(ctx, partition, -1, suffix)
			if err != nil {
				return err
			}
			return f.Commit(0)
		}), locksteptest.Options{Ranks: 1}), "failed", "is not UTF-8")
	}
}

func TestANameThatNoFileCanHaveFailsTheStepAndNotTheCommit(t *testing.T) {
	for _, suffix := range []string{".a\x00b", strings.Repeat("x", 250)} {
		failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
			f, err := r.Output(ctx, suffix)
			if err != nil {
				return err
			}
			return f.Commit(0)
		}), locksteptest.Options{Ranks: 1}), "failed", "in round 1: staging")
	}
}

func TestInputsAndVersionsAreComparedByTheirBytes(t *testing.T) {
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	run := func(version, name, digest string) (lockstep.Result, error) {
		program := writing("text", nil, lockstep.Input{Name: name, Version: digest})
		program.Version = version
		return locksteptest.Run(t, program, o).Wait()
	}
	for range 2 {
		if _, err := run("\xfc", "M\xfcller", "\xfc"); err != nil {
			t.Fatal(err)
		}
	}
	for _, other := range [][3]string{{"\xf6", "M\xfcller", "\xfc"}, {"\xfc", "M\xf6ller", "\xfc"}, {"\xfc", "M\xfcller", "\xf6"}, {"\ufffd", "M\ufffdller", "\ufffd"}} {
		if result, _ := run(other[0], other[1], other[2]); result.Status != lockstep.Refused {
			t.Errorf("with %q the job %s", other, result.Status)
		}
	}
}

func TestStateMayHaveANameOfAnyBytes(t *testing.T) {
	program := lockstep.Program{Name: "test", Plan: rounds(3), Step: func(ctx context.Context, r *lockstep.Round) error {
		for _, name := range []string{"\xfc", "\xf6", "\ufffd", `bytes:"\xfc"`} {
			if r.Number() == 1 {
				r.Save(name, []byte(name))
			} else if state, err := r.Load(ctx, name); err != nil || string(state) != name {
				return lockstep.Fatal(fmt.Errorf("%q has %q: %w", name, state, err))
			}
		}
		return nil
	}}
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}))
}
