// Package files runs the lockstep command on tables of text, and holds its outputs to what DuckDB and htslib read.
package files

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/cores"
	"lockstep/test/duck"
	"lockstep/test/s3server"
)

// A place is a directory for a test's files, which may be the bucket of an S3 server.
type place struct {
	*testing.T
	dir    string
	server *s3server.Server
}

func newPlace(t *testing.T, onS3 bool) place {
	const labCores = 2
	t.Parallel()
	t.Cleanup(cores.Take(labCores))
	if !onS3 {
		return place{t, t.TempDir(), nil}
	}
	server := s3server.ForTest(t)
	return place{t, filepath.Join(server.Dir, s3server.Bucket), server}
}

func (p place) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p place) path(name string) string { return p.dir + "/" + name }

func (p place) url(name string) string {
	if p.server == nil {
		return p.path(name)
	}
	return "s3://" + s3server.Bucket + "/" + name
}

func (p place) write(name string, data []byte) {
	p.must(os.MkdirAll(filepath.Dir(p.path(name)), 0o755))
	p.must(os.WriteFile(p.path(name), data, 0o644))
}

func (p place) read(name string) []byte {
	data, err := os.ReadFile(p.path(name))
	p.must(err)
	return data
}

type outcome struct {
	command.Result
	Replacements int
	RoundsSaved  int `json:"rounds_saved"`
}

// attempt runs a job whose output is out.
func (p place) attempt(args ...string) (o outcome) {
	var env []string
	if p.server != nil {
		env = append(s3server.Env(p.server.Endpoint), "LOCKSTEP_RUN_ID=night") // The tables are written behind its back, and so have no ETags.
	}
	p.must(os.RemoveAll(p.path("out")))
	report := filepath.Join(p.TempDir(), "report.json")
	o.Result = command.Run(p, env, slices.Concat(args, []string{"--out", p.url("out"), "--report", report})...)
	data, _ := os.ReadFile(report) // A refusal may leave none.
	_ = json.Unmarshal(data, &struct {
		Replacements *int
		RoundsSaved  *int `json:"rounds_saved"`
	}{&o.Replacements, &o.RoundsSaved})
	return o
}

// gives runs a job, which must have the types and the rows of a query in DuckDB.
func (p place) gives(query string, args ...string) outcome {
	p.Helper()
	o := p.attempt(args...)
	if o.Status != 0 {
		p.Fatal(o.Result)
	}
	if err := duck.Compare(query, "SELECT * FROM "+duck.Table(p.path("out"))); err != nil {
		p.Errorf("%s: %v", strings.Join(args, " "), err)
	}
	return o
}

// fails runs a job, which must say why it commits nothing.
func (p place) fails(words string, args ...string) {
	p.Helper()
	o := p.attempt(args...)
	if _, err := os.Stat(p.path("out/_SUCCESS")); o.Status == 0 || err == nil || !strings.Contains(o.Stderr, words) {
		p.Errorf("want a failure with %q: %s", words, o.Result)
	}
}

// faults returns the flags for a schedule of faults.
func (p place) faults(list string) []string {
	path := filepath.Join(p.TempDir(), "faults.json")
	p.must(os.WriteFile(path, []byte(`{"seed": 1, "faults": [`+list+`]}`), 0o644))
	return []string{"--faults", path}
}

// dying has a worker die in the first round, and another and the coordinator after it.
func (p place) dying() []string {
	return p.faults(`{"on": {"event": "meshed"}, "do": "kill"}, {"on": {"event": "saved", "round": 1}, "do": "kill"},
		{"on": {"event": "saved", "round": 2}, "do": "kill", "role": "coordinator"}`)
}

func (p place) remove(name string) { p.must(os.Remove(p.path(name))) }
