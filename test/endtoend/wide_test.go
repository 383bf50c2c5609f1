package endtoend

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// DuckDB makes each of these columns one page of 1 MB, and such a worker has room for 24.
func TestARowGroupWhosePagesDoNotFitTogetherIsNotReadAgainAndAgain(t *testing.T) {
	columns := []string{"i % 5000 AS k"}
	for c := range 60 {
		columns = append(columns, fmt.Sprintf("hash(i, %d) >> 44 AS c%[1]d", c))
	}
	for _, plan := range []string{"lookup", "shuffle"} {
		t.Run(plan, func(t *testing.T) {
			parallel(t)
			j := newJob(t, true)
			j.On, j.How = []string{"k"}, "left"
			write(t, j.Left+"/a.parquet", "SELECT "+strings.Join(columns, ", ")+" FROM range(122880) t(i)", "COMPRESSION zstd")
			write(t, j.Right+"/a.parquet", "SELECT i AS k, -i AS partner FROM range(4000) t(i)")
			file, err := os.Stat(j.Left + "/a.parquet")
			must(t, err)
			r := j.run(t, 1, "--plan", plan, "--memory", "128MiB", "--recheck", "never")
			// Each round fetches the pages from their start, and the spills are fetched once.
			if times := float64(r.StoreBytesRead) / float64(file.Size()); times > min(float64(r.RoundsSaved)+1.5, 8) && r.Replacements == 0 {
				t.Errorf("the table was read %.1f times", times)
			}
		})
	}
}
