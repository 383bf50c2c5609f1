package endtoend

import (
	"path/filepath"
	"testing"
)

// Each rank fetches pieces from several parts of the file.
func TestClusteredMatchesAreExactOnS3(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	write(t, j.Left+"/a.parquet", "SELECT i // 4 AS k, hash(i) AS v FROM range(400000) t(i)", "ROW_GROUP_SIZE 20000")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(100000) t(i) WHERE i < 40000 OR i % 9 = 0")
	j.On = []string{"k"}
	j.run(t, 4, "--plan", "lookup")
	if files, _ := filepath.Glob(j.out + "/*.parquet"); len(files) < 7 {
		t.Errorf("there are only %d files, so ranks did not get both dense and sparse rows", len(files))
	}
}
