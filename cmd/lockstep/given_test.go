package main

import (
	"os"
	"testing"
	"time"

	"lockstep/internal/location"
	"lockstep/store"
)

func TestAnOverwriteCountsFromTheStartOfItsProcess(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	out := t.TempDir() + "/out"
	os.Args = []string{"lockstep", "run", "program", "--overwrite", "--out", out, "--args", "--out=/"}
	absent, ctx := store.DirectoryID(out), sinceCallerBegan(t.Context())
	if err := os.Mkdir(out, 0o777); err != nil { // as a restore does, while the program is built
		t.Fatal(err)
	}
	given, directory := location.Given(ctx, time.Now().Add(time.Hour)), location.GivenDirectory(ctx, out)
	if given.After(time.Now()) || directory != absent {
		t.Errorf("it counts as given at %v, for the directory %q", given, directory)
	}
}
