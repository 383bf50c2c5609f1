package main

import (
	"context"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestNoTableIsMadeInAFinishedOutput(t *testing.T) {
	out, idle := t.TempDir(), lockstep.Program{Name: "idle", Step: func(context.Context, *lockstep.Round) error { return nil }}
	if _, err := locksteptest.Run(t, idle, locksteptest.Options{Ranks: 1, Out: out}).Wait(); err != nil {
		t.Fatal(err)
	}
	for _, place := range []string{out, out + "/test"} {
		root := rootCommand()
		root.SetArgs([]string{"gen", "--out", place, "--variants", "10", "--samples", "10"})
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "would be a folder of the output") {
			t.Errorf("gen into %s ended with %v", place, err)
		}
	}
}
