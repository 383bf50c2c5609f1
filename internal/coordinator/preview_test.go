package coordinator

import (
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
)

func TestOnlyTheRunThatMadeAJobWithUnknownInputsMayReportIt(t *testing.T) {
	log := &joblog.History{Leader: &joblog.Takeover{}, Entries: []joblog.Entry{
		{Takeover: &joblog.Takeover{Config: []byte(`{}`)}, Inputs: []joblog.Input{{Name: location.UnknownInputs, Version: "why"}}},
		{Takeover: &joblog.Takeover{Config: []byte(`{"run": "ours"}`)}},
	}}
	for name, c := range map[string]struct {
		Config
		current bool
	}{
		"a standby or a successor":                 {Config{Job: 1, Takeover: true}, true},
		"one whose command never heard of the job": {Config{Run: "ours", Takeover: true}, true},
		"a later run":                      {Config{Run: "later"}, false},
		"a later run's second coordinator": {Config{Run: "later", Takeover: true}, false},
		"a dry run":                        {Config{}, false},
	} {
		if err := c.checkCurrent(log); (err == nil) != c.current {
			t.Errorf("%s gets %v", name, err)
		}
	}
}
