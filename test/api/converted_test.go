package api_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestAUsersConversionOfAFileOutlivesARerun(t *testing.T) {
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	program := once(func(ctx context.Context, r *lockstep.Round) error {
		f, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		return f.Commit(0)
	})
	program.Inputs = lockstep.NoInputs
	succeed(t, locksteptest.Run(t, program, o))
	files, _ := filepath.Glob(o.Out + "/*.txt")
	converted := strings.TrimSuffix(files[0], ".txt") + ".parquet"
	if err := errors.Join(os.WriteFile(converted, nil, 0o666), os.Remove(o.Out+"/_SUCCESS")); err != nil {
		t.Fatal(err)
	}
	_, result := locksteptest.Run(t, program, o).Wait()
	if _, err := os.Stat(converted); err != nil {
		t.Errorf("the job ended with %v: %v", result, err)
	}
}
