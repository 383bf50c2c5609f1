package python

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep"
)

func TestSharesAreOnlyDealtOfTheFilesThatTheJobIsKnownBy(t *testing.T) {
	for changed, move := range map[string][2]string{"day=2": {"t/day=2", "away"}, "day=3": {"spare", "t/day=3"}, "": {"spare", "away"}} {
		for _, url := range []string{"t", "./t/", "t/*/*.parquet", "@list"} {
			t.Chdir(t.TempDir())
			err := errors.Join(os.WriteFile("p.py", []byte("# lockstep-input: {args}\n"), 0o666), os.WriteFile("list", []byte("t\n"), 0o666))
			for _, dir := range []string{"t/day=1", "t/day=2", "t/_hidden/below", "spare"} {
				err = errors.Join(err, os.MkdirAll(dir, 0o777), parquet.WriteFile(filepath.Join(dir, "a.parquet"), []struct{ K int64 }{{1}}))
			}
			args, argsErr := NewArgs("p.py", url, "out", func([]string) (*Remote, error) { return &Remote{Libraries: "any"}, nil })
			err = errors.Join(err, argsErr, os.WriteFile("t/README", []byte("This is no table."), 0o666))
			_, listing, inputsErr := Program.Inputs(t.Context(), args)
			if err := errors.Join(err, inputsErr, os.Rename(move[0], move[1])); err != nil {
				t.Fatal(err)
			}
			_, err = Program.Plan(t.Context(), &lockstep.Saved{Args: args, Out: "out", Ranks: 2, Limits: lockstep.Limits{Memory: 1 << 30}, Listing: listing})
			if (err == nil) != (changed == "") || err != nil && !strings.Contains(err.Error(), changed) {
				t.Errorf("%s: after a move of %q, the first plan gave %v", url, move, err)
			}
		}
	}
}
