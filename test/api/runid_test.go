package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/location"
	"lockstep/store"
)

// night runs a job of three rounds whose steps read something that Lockstep cannot see. It fails in round failIn.
type night struct {
	out   string
	steps []int // the rounds that the last command ran
}

func (n *night) run(t *testing.T, id string, overwrite bool, failIn int) (lockstep.Result, error) {
	n.steps = nil
	step := func(_ context.Context, r *lockstep.Round) error {
		if n.steps = append(n.steps, r.Number()); r.Number() == failIn {
			return lockstep.Fatal(os.ErrInvalid)
		}
		return nil
	}
	return lockstep.Run(t.Context(), lockstep.Job{
		Program: lockstep.Program{Name: "night", Plan: rounds(3), Step: step},
		Out:     n.out, RunID: id, Overwrite: overwrite, Workers: 1, Platform: new(lockstep.InProcess),
	})
}

func TestOnlyTheSameRunIDResumesOrReportsAProgram(t *testing.T) {
	const finished, unfinished = 0, 3
	anew, resumed, reported, refused := []int{1, 2, 3}, []int{3}, []int{}, []int(nil)
	for _, c := range []struct {
		failIn    int
		id        string
		overwrite bool
		want      []int
	}{
		{unfinished, "same", false, resumed}, {unfinished, "same", true, resumed},
		{unfinished, "other", false, refused}, {unfinished, "other", true, anew},
		{unfinished, "", false, refused}, {unfinished, "", true, refused},
		{finished, "same", false, reported}, {finished, "same", true, anew},
		{finished, "other", false, refused}, {finished, "other", true, anew},
		{finished, "", false, refused}, {finished, "", true, anew},
	} {
		for _, given := range []string{"monday", ""} {
			n := night{out: t.TempDir()}
			first, _ := n.run(t, given, false, c.failIn)
			if first.RunID == "" || given != "" && first.RunID != given {
				t.Fatalf("given %q, the job has the id %q", given, first.RunID)
			}
			result, err := n.run(t, strings.Replace(c.id, "same", first.RunID, 1), c.overwrite, 0)
			switch {
			case c.want == nil && (!errors.Is(err, lockstep.ErrRefused) || !strings.Contains(result.Reason, "Job.RunID "+first.RunID)):
				t.Errorf("%+v after %q is not refused with its id: %v", c, given, err)
			case c.want != nil && err != nil, !slices.Equal(n.steps, c.want):
				t.Errorf("%+v after %q ran the rounds %v: %v", c, given, n.steps, err)
			case c.want == nil:
				if result, err := n.run(t, first.RunID, false, 0); err != nil || slices.Contains(n.steps, 1) {
					t.Errorf("%+v after %q has cost the job its rounds: %+v, %v", c, given, result, err)
				}
			}
		}
	}
}

// Otherwise a job would take replies from the workers of its copy.
func TestCommandsWithOneRunIDAreApartOnTheNetwork(t *testing.T) {
	n := night{out: t.TempDir()}
	n.run(t, "monday", false, 3)
	n.run(t, "monday", false, 0)
	out, _ := store.Open(t.Context(), n.out)
	owner, err := location.ReadOwner(t.Context(), out)
	if err != nil {
		t.Fatal(err)
	}
	log, err := owner.ReadLog(t.Context())
	var runs []string
	for _, e := range log.Entries {
		var config struct{ Run string }
		if e.Takeover != nil && json.Unmarshal(e.Takeover.Config, &config) == nil {
			runs = append(runs, config.Run)
		}
	}
	if err != nil || len(runs) != 2 || runs[0] == runs[1] {
		t.Errorf("the commands' workers have the ids %q: %v", runs, err)
	}
}

func TestARunIDIsOneShortLineOfText(t *testing.T) {
	for _, id := range []string{"2027-01-08\r", "caf\xe9", strings.Repeat("x", 1001)} {
		n := night{out: t.TempDir()}
		if _, err := n.run(t, id, false, 0); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), "one line of text") {
			t.Errorf("%.20q gave %v", id, err)
		}
	}
}
