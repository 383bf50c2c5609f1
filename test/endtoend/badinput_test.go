package endtoend

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/duck"
)

func TestBadInputGetsOneSentence(t *testing.T) {
	t.Parallel()
	const refused, failed = 2, 1
	edit := func(t *testing.T, path string, change func([]byte) []byte) {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, change(data), 0o644))
	}
	for _, c := range []struct {
		name    string
		spoil   func(*testing.T, *job)
		status  int
		culprit string
	}{
		{"missing path", func(_ *testing.T, j *job) { j.Right += "-absent" }, refused, "samples-absent"},
		{"no Parquet file", func(t *testing.T, j *job) { must(t, os.Remove(j.Right+"/a.parquet")) }, refused, "samples"},
		{"missing column", func(_ *testing.T, j *job) { j.On = []string{"absent"} }, refused, "absent"},
		{"keys that cannot be compared", func(_ *testing.T, j *job) { j.On = []string{"mixed"} }, refused, "mixed"},
		{"a list against a number", func(_ *testing.T, j *job) { j.On = []string{"listed=k"} }, refused, "listed"},
		{"schemas that differ", func(t *testing.T, j *job) {
			write(t, j.Left+"/odd.parquet", "SELECT 1::BIGINT AS k, 'x' AS mixed, [1::BIGINT] AS listed")
		}, refused, "odd.parquet"},
		{"cut file", func(t *testing.T, j *job) {
			edit(t, j.Left+"/b.parquet", func(b []byte) []byte { return b[:len(b)/2] })
		}, refused, "b.parquet"},
		{"file of no bytes", func(t *testing.T, j *job) { must(t, os.Truncate(j.Left+"/b.parquet", 0)) }, refused, "b.parquet"},
		// Planning reads the first rows of a file, and only the join itself the last.
		{"corrupt last page", func(t *testing.T, j *job) {
			write(t, j.Left+"/b.parquet", "SELECT i AS k, i AS mixed, [i] AS listed FROM range(1000000) t(i)")
			at := value[int](t, "SELECT max(data_page_offset) FROM parquet_metadata("+duck.Quote(j.Left+"/b.parquet")+")")
			edit(t, j.Left+"/b.parquet", func(b []byte) []byte {
				copy(b[at+100:], bytes.Repeat([]byte{0xff}, 1000))
				return b
			})
		}, failed, "b.parquet"},
		{"corrupt first page", func(t *testing.T, j *job) {
			edit(t, j.Left+"/b.parquet", func(b []byte) []byte {
				copy(b[len(b)/2:], bytes.Repeat([]byte{0xff}, len(b)/3))
				return b
			})
		}, refused, "b.parquet"},
		{"output in use", func(t *testing.T, j *job) { write(t, j.out+"/theirs.parquet", "SELECT 1") }, refused, "out"},
		{"output is an input", func(_ *testing.T, j *job) { j.out = j.Left }, refused, "variants"},
		{"output inside an input", func(_ *testing.T, j *job) { j.out = j.Left + "/out" }, refused, "variants"},
	} {
		for _, onS3 := range []bool{false, true} {
			t.Run(c.name+map[bool]string{true: " on S3"}[onS3], func(t *testing.T) {
				parallel(t)
				j := newJob(t, onS3)
				j.On = []string{"k"}
				for _, name := range []string{"a", "b"} {
					write(t, j.Left+"/"+name+".parquet", "SELECT i AS k, i AS mixed, [i] AS listed FROM range(20000) t(i)")
				}
				write(t, j.Right+"/a.parquet", "SELECT i AS k, 'x' AS mixed, [i] AS listed FROM range(100) t(i)")
				c.spoil(t, &j)
				inputs := snapshot(t, j.Left)

				result, r := j.attempt(t, 2)
				if result.Status != c.status || r.Status != map[int]string{refused: "refused", failed: "failed"}[c.status] {
					t.Errorf("want exit status %d, got a report that says %q from %s", c.status, r.Status, result)
				}
				if !strings.Contains(r.Reason, c.culprit) || strings.Contains(r.Reason, "\n") || strings.Count(result.Stderr, r.Reason) != 1 {
					t.Errorf("want one sentence that names %s, got the reason %q from %s", c.culprit, r.Reason, result)
				}
				if r.Replacements > 0 {
					t.Errorf("%d workers were replaced", r.Replacements)
				}
				if _, err := os.Stat(filepath.Join(j.out, "_SUCCESS")); err == nil {
					t.Error("there is a _SUCCESS")
				}
				if after := snapshot(t, j.Left); len(after) != len(inputs) {
					t.Errorf("the input was written to: %v", after)
				}
			})
		}
	}
}
