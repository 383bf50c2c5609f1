package faults

import (
	"context"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestWorkThatAlwaysEndsItsWorkerFailsTheJobAtTheThirdAndSaysWhy(t *testing.T) {
	t.Parallel()
	program := built(t, "testdata/doomed")
	for args, want := range map[string]string{
		"memory 0": "more than its 128 MiB of memory",
		"memory 1": "more than its 128 MiB of memory",
		"panic 0":  "exit status 2",
		"exit 1":   "exit status 7",
		"error 1":  "it cannot be done",
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			result, err := command.Wait(command.New(ctx, command.Binary(t), nil,
				"run", program, "--args", args, "--out", t.TempDir(), "--workers", "4", "--memory", "128MiB"))
			if err != nil || result.Status != 1 || !strings.Contains(result.Stderr, want) {
				t.Fatal(result, err)
			}
			if kills := strings.Count(result.Stderr, "lab: killed the worker"); strings.Contains(want, "memory") && kills != 3 {
				t.Errorf("%d workers were killed: %v", kills, result)
			}
		})
	}
}
