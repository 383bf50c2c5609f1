package python

import (
	"errors"
	"os"
	"testing"

	"lockstep"
)

func TestACoordinatorInAnotherDirectoryWatchesTheSubmittersInputs(t *testing.T) {
	for _, url := range []string{"t", "file://t", "t/*.txt", "@list"} {
		home := t.TempDir() + "/[a]"
		if err := os.MkdirAll(home+"/t", 0o777); err != nil {
			t.Fatal(err)
		}
		t.Chdir(home)
		err := errors.Join(os.WriteFile("p.py", []byte("# lockstep-input: {args}\n"), 0o666), os.WriteFile("list", []byte("t\n"), 0o666), os.WriteFile("t/a.txt", nil, 0o666))
		args, argsErr := NewArgs("p.py", url, "out", func([]string) (*Remote, error) { return &Remote{Libraries: "any"}, nil })
		_, listing, inputsErr := Program.Inputs(t.Context(), args)
		first, planErr := Program.Plan(t.Context(), &lockstep.Saved{Args: args, Out: "out", Ranks: 1, Limits: lockstep.Limits{Memory: 1 << 30}, Listing: listing})
		if err := errors.Join(err, argsErr, inputsErr, planErr); err != nil {
			t.Fatal(err)
		}
		t.Chdir(t.TempDir())
		if _, err := Program.Replan(t.Context(), &lockstep.Saved{Args: args, Ranks: 1, Plan: first.Last()}); err != nil {
			t.Errorf("%s: %v", url, err)
		}
	}
}
