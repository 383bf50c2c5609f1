package lockstep_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"lockstep"
	"lockstep/lab"
)

func TestAnExecutableOfAReleaseWithoutRunIDsIsRefused(t *testing.T) {
	old := t.TempDir() + "/old"
	// This is all that 0.1.0 says to a question.
	if err := os.WriteFile(old, []byte("#!/bin/sh\nprintf '\\nlockstep build 0123\\n'\n"), 0o777); err != nil {
		t.Fatal(err)
	}
	_, err := lockstep.Run(t.Context(), lockstep.Job{Executable: old, Out: t.TempDir(), Workers: 1, RunID: "tonight", Platform: lab.Local{NoNamespaces: true}})
	if !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), "Build it again") {
		t.Errorf("it ended with %v", err)
	}
}
