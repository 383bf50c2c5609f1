package location

import (
	"strings"
	"testing"

	"lockstep/internal/joblog"
)

func TestFilesAreNotSaidToHaveChangedIfAnotherVersionNamedThemOtherwise(t *testing.T) {
	inputs := func(program, file string) []joblog.Input {
		return []joblog.Input{{Name: joblog.ProgramInput, Version: program}, {Name: "/in/a", Version: file}}
	}
	sub := Submission{Inputs: func() ([]joblog.Input, error) { return inputs("2", "1-1-1/1"), nil }}
	for want, first := range map[string]joblog.Entry{
		"another version of the program": {Format: 4, Inputs: inputs("1", "1-1-1")},
		"an earlier release":             {Format: 4, Inputs: inputs("2", "1-1-1")},
		"/in/a was changed":              {Format: 5, Inputs: inputs("2", "1-1-1/0")},
	} {
		got := sub.changesSince(&joblog.History{Leader: &joblog.Takeover{}, Entries: []joblog.Entry{first}})
		if !strings.Contains(got, want) || first.Format == 4 && strings.Contains(got, "/in/a") {
			t.Errorf("%q should say %s", got, want)
		}
	}
}
