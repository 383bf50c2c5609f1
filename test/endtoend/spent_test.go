package endtoend

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep/test/command"
)

func TestTheReportSaysWhereTheTimeWent(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	j.On = []string{"sample_id"}
	command.Succeed(t, j.env(), "gen", "--out", j.url(filepath.Dir(j.Left)), "--variants", "400000", "--samples", "60000")
	path := filepath.Join(t.TempDir(), "report.json")
	command.Succeed(t, j.env(), j.args("join", "--workers", "2", "--plan", "lookup", "--report", path)...)

	type request struct {
		Kind            string
		Median, Slowest float64
	}
	var r struct {
		Spent    []float64 `json:"spent_seconds"`
		Requests []request
		Timeline []struct{}
	}
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, json.Unmarshal(data, &r))
	for _, kind := range []string{"upload", "peers", "download"} {
		if !slices.ContainsFunc(r.Requests, func(q request) bool { return q.Kind == kind && q.Median > 0 && q.Slowest >= q.Median }) {
			t.Errorf("%s is missing from %+v", kind, r.Requests)
		}
	}
	if len(r.Spent) == 0 || slices.Max(r.Spent) <= 0 || len(r.Timeline) == 0 {
		t.Errorf("the workers have spent %v, and the timeline has %d moments", r.Spent, len(r.Timeline))
	}
}
