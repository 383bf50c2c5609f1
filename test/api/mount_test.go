package api_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/store"
)

// readUnmounted reads a file as a machine without its mount would.
func readUnmounted(ctx context.Context, file string) error {
	s, err := store.Open(ctx, file)
	if err != nil {
		return err
	}
	_ = os.Rename(file, file+"-hidden") // The read shows whether it is there.
	defer os.Rename(file+"-hidden", file)
	return s.ReadAt(ctx, store.Object{}, make([]byte, 1), 0)
}

func TestAFileThatOnlyAWorkerMissesCostsOnlyThatWorker(t *testing.T) {
	for name, c := range map[string]struct {
		exists         bool
		lacking, steps int64
		reason         string
	}{
		"one machine lacks it": {true, 1, 2, ""},
		"all machines lack it": {true, 100, 3, "mount it on every machine"},
		"it was removed":       {false, 100, 1, "no such object"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(t.TempDir(), "table")
			if c.exists {
				if err := os.WriteFile(file, []byte("rows"), 0o666); err != nil {
					t.Fatal(err)
				}
			}
			var steps atomic.Int64
			_, err := locksteptest.Run(t, calling(1, func(ctx context.Context, _ *lockstep.Round) error {
				if steps.Add(1) > c.lacking {
					return nil
				}
				return lockstep.Fatal(readUnmounted(ctx, file))
			}), locksteptest.Options{Ranks: 1}).Wait()
			if (err == nil) != (c.reason == "") || err != nil && !strings.Contains(err.Error(), c.reason) || steps.Load() != c.steps {
				t.Errorf("after %d steps the job ended with %v", steps.Load(), err)
			}
		})
	}
}
