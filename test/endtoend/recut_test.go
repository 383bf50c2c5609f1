package endtoend

import (
	"os"
	"testing"
)

// DuckDB puts each column of a row group in one page, of which every rank wants a sixteenth.
func TestATableOfOneRowGroupIsNotReadByEveryRank(t *testing.T) {
	for name, flags := range map[string][]string{
		"by lookup":                  {"--plan", "lookup"},
		"by shuffle despite a death": append(faults(t, `{"on": {"event": "began", "round": 1, "rank": 0}, "at": "0.5s", "do": "kill", "self": true}`), "--plan", "shuffle"),
	} {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			j := newJob(t, true)
			j.On, j.How = []string{"k"}, "left"
			write(t, j.Left+"/a.parquet", `SELECT i % 5000 AS k, hash(i) AS a, hash(i, 1) AS b, hash(i, 2) AS c, hash(i, 3) AS d,
				if(i % 3 = 0, NULL, hex(hash(i, 4) >> 24)) AS text, [hash(i, 5), NULL][:i % 3] AS list FROM range(600000) t(i)`, "ROW_GROUP_SIZE 600000")
			write(t, j.Right+"/a.parquet", "SELECT i AS k, -i AS partner FROM range(4000) t(i)")
			file, err := os.Stat(j.Left + "/a.parquet")
			must(t, err)
			r := j.run(t, 16, append([]string{"--link-rate", "32mbit", "--memory", "1GiB", "--recheck", "never"}, flags...)...)
			// A worker that comes late may leave its stretches to be read from the file.
			if times := float64(r.StoreBytesRead) / float64(file.Size()); times > 7 && r.Replacements == 0 {
				t.Errorf("the table was read %.1f times", times)
			}
		})
	}
}
