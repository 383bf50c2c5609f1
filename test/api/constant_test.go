package api_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestTheFirstConstantIsLoggedOnceAndGivenToEveryPlan(t *testing.T) {
	o, stopped := locksteptest.Options{Ranks: 1, Out: t.TempDir()}, false
	program := once(returnEarly)
	program.Inputs = lockstep.NoInputs
	program.Plan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Plan == nil {
			return &lockstep.Plan{Constant: []byte("first")}, nil
		}
		if string(s.Plan.Constant) != "first" {
			t.Errorf("after round %d it is %q", s.Round, s.Plan.Constant)
		}
		if clear(s.Plan.Constant); s.Round == 3 && !stopped {
			stopped = true
			return nil, errors.New("stop")
		}
		return &lockstep.Plan{Constant: []byte("later"), Commit: s.Round == 4}, nil
	}
	if _, err := locksteptest.Run(t, program, o).Wait(); err == nil {
		t.Fatal("the job did not stop")
	}
	succeed(t, locksteptest.Run(t, program, o))
	entries, _ := filepath.Glob(o.Out + "/_lockstep/*/log/*")
	if len(entries) < 5 {
		t.Fatalf("the log is %q", entries)
	}
	for i, path := range entries {
		if entry, err := os.ReadFile(path); err != nil || bytes.Contains(entry, []byte(`"constant"`)) != (i == 0) {
			t.Errorf("entry %d is %s: %v", i+1, entry, err)
		}
	}
}
