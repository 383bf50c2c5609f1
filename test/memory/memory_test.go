// Package memory runs jobs that are hard on the memory or the lifetime of real workers, which the lab kills if they pass either.
// Each script in testdata once showed a bug, and must hold. They take minutes and gigabytes, so CI leaves them out, and "make memory" runs them.
package memory

import (
	"flag"
	"path/filepath"
	"testing"

	"lockstep/test/command"
)

var pattern = flag.String("scripts", "", "run the scripts in testdata whose names match this, such as *")

func TestJobsThatAreHardOnWorkersFinish(t *testing.T) {
	if *pattern == "" {
		t.Skip("-scripts names none, as in CI: make memory runs them")
	}
	root, _ := filepath.Abs("../..") // The build says what is wrong.
	scripts, _ := filepath.Glob(filepath.Join(root, "test/memory/testdata", *pattern+".py"))
	if len(scripts) == 0 {
		t.Fatalf("no script matches %q", *pattern)
	}
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			env := []string{"CASE_BINARY=" + command.Binary(t), "CASE_VERSITYGW=" + root + "/build/python/bin/versitygw", "PYTHONPATH=" + root + "/test/known/testdata/harness"}
			if result, err := command.Wait(command.New(t.Context(), command.Python(t), env, "-B", script)); err != nil || result.Status != 0 {
				t.Error(result, err)
			}
		})
	}
}
