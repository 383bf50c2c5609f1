package repository_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// A script stands for the go command, since Go's own mistake comes once in hundreds of runs.
func TestMakeFuzzPassesOverATimeLimitAndNothingElse(t *testing.T) {
	const failed, limit, end = "echo '--- FAIL: FuzzX (60.01s)'; ", "echo '    context deadline exceeded'; ", "echo FAIL; echo 'exit status 1'; exit 1"
	for name, test := range map[string]struct {
		script string
		passes bool
	}{
		"a clean run":           {"echo PASS", true},
		"the time limit":        {failed + limit + end, true},
		"with a saved input":    {"mkdir -p testdata/fuzz/FuzzX; touch testdata/fuzz/FuzzX/new; " + failed + limit + end, false},
		"with another failure":  {failed + limit + "echo '    x_test.go:1: wrong'; " + end, false},
		"the target's deadline": {failed + "echo '    x_test.go:1: context deadline exceeded'; " + end, false},
		"a build that fails":    {"exit 1", false},
	} {
		dir := t.TempDir()
		for file, text := range map[string]string{"Makefile": string(read(t, "Makefile")), "x_test.go": "func FuzzX(", "go.sh": test.script} {
			if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o666); err != nil {
				t.Fatal(err)
			}
		}
		// The shell makes the executable. One that this process had written could be held open by a child of another test.
		cmd := exec.CommandContext(t.Context(), "sh", "-c", `(echo '#!/bin/sh'; cat go.sh) > go && chmod +x go && PATH="$(pwd):$PATH" MAKEFLAGS= make fuzz`)
		cmd.Dir = dir
		if said, err := cmd.CombinedOutput(); (err == nil) != test.passes {
			t.Errorf("%s: %v: %s", name, err, said)
		}
	}
}
