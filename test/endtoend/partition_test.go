package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
)

func TestAPartitionedOutputIsReplacedWhole(t *testing.T) {
	t.Parallel()
	for name, onS3 := range map[string]bool{"in a directory": false, "on S3": true} {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			j := newJob(t, onS3)
			write(t, j.Left+"/a.parquet", `SELECT i AS k, [' ', 'a b+c', '1/2=50%', 'NULL', NULL, repeat('é', 100), '..'][1 + i % 7] AS word, i % 2 AS lane FROM range(1000) t(i)`)
			write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(900) t(i)")
			j.On, j.PartitionBy = []string{"k"}, []string{"word", "lane"}
			if dry := command.Succeed(t, j.env(), j.args("join", "--dry-run")...); strings.Count(dry.Stdout, "in the path") != 2 {
				t.Error(dry)
			}
			j.run(t, 3)
			command.Succeed(t, j.env(), j.args("join", "--workers", "3")...)
			j.PartitionBy = []string{"lane"}
			if result, _ := j.attempt(t, 3); result.Status != 2 {
				t.Errorf("the output was taken for that of another partitioning: %s", result)
			}
			if result := command.Run(t, j.env(), j.args("verify")...); result.Status != 1 {
				t.Error(result)
			}
			j.LeftWhere = "k < 0"
			j.run(t, 3, "--overwrite")
			files, _ := filepath.Glob(j.out + "/*=*/*")
			if len(files) != 1 || !strings.Contains(files[0], "/lane=__HIVE_DEFAULT_PARTITION__/") {
				t.Errorf("an empty result is %q", files)
			}
			write(t, j.out+"/lane=1/mine.parquet", "SELECT 1")
			if result, _ := j.attempt(t, 3, "--overwrite"); result.Status != 2 || !strings.Contains(result.Stderr, "mine.parquet") {
				t.Error(result)
			}
		})
	}
}

func TestAJobDoesNotReplaceThePartitionThatItReads(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i AS k, i % 2 AS lane FROM range(100) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(90) t(i)")
	j.On, j.PartitionBy = []string{"k"}, []string{"lane"}
	j.run(t, 2)
	check := j.args("verify")
	j.Left, j.PartitionBy = j.out+"/lane=1", nil
	if result, _ := j.attempt(t, 2, "--overwrite"); result.Status != 2 || !strings.Contains(result.Stderr, "would replace") {
		t.Error(result)
	}
	command.Succeed(t, nil, check...)
}

func TestVerifyChecksWhichPartitionARowIsIn(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT (i % 5)::UTINYINT AS k, i FROM range(100) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i::INTEGER AS k FROM range(3, 7) t(i)")
	j.On, j.How, j.PartitionBy = []string{"k"}, "full", []string{"k"}
	j.run(t, 2)
	must(t, os.Rename(j.out+"/k=6", j.out+"/k=7"))
	if result := command.Run(t, nil, j.args("verify", "--rows-only")...); result.Status != 1 {
		t.Error(result)
	}
}

func TestWhatCannotBePartitionedEndsWithASentence(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i AS k, i / 2 AS half, repeat('x', 300) AS long, 'infinity'::DATE AS never, '' AS blank, chr(65535) AS odd, 1 AS _hidden FROM range(20000) t(i)")
	j.Right, j.On, j.How = j.Left, []string{"k"}, "semi"
	for by, want := range map[string]struct {
		status int
		phrase string
	}{
		"k": {1, "too many values"}, "long": {1, "cannot hold"}, "never": {1, "cannot hold"}, "blank": {1, "cannot hold"}, "odd": {1, "cannot hold"},
		"half": {2, "only strings"}, "colour": {2, "no column"}, "k,K": {2, "twice"}, "_hidden": {2, "skip"},
	} {
		j.out = t.TempDir()
		if result, r := j.attempt(t, 2, "--partition-by", by); result.Status != want.status || !strings.Contains(r.Reason, want.phrase) || r.Replacements > 0 {
			t.Error(result)
		}
	}
}

// The worker has too little memory to keep a file of each partition open.
func TestEachPartitionKeepsASortedTablesOrder(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i, i % 100 AS k, if(i < 300000, hash(i) % 12, i // 50000)::BIGINT AS lane, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS p FROM range(500000) t(i)", "ROW_GROUP_SIZE 10000")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(100) t(i)")
	j.On, j.PartitionBy = []string{"k"}, []string{"lane"}
	j.run(t, 1, "--memory", "128MiB")
	files, _ := filepath.Glob(j.out + "/lane=0/*")
	falls := value[int64](t, `SELECT count(*) FILTER (i < before) FROM (SELECT i, lag(i) OVER (PARTITION BY lane ORDER BY filename, file_row_number) AS before
		FROM read_parquet(`+duck.Quote(j.out+"/*/*.parquet")+`, filename = true, file_row_number = true))`)
	if falls > 0 || len(files) < 2 {
		t.Errorf("the order is broken in %d places, and the first partition has %d files", falls, len(files))
	}
}

func TestAJobCannotWriteIntoAnotherJobsPartitions(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i AS k FROM range(10) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(10) t(i)")
	j.On = []string{"k"}
	table := j.out
	// A table of the user's own may have an output for each of its partitions.
	for out, status := range []int{0, 0, 2, 2} {
		j.out = table + []string{"/night=1", "/night=2", "/night=1/x=1", "/night=1/x=1/y=2/"}[out]
		result := command.Run(t, nil, j.args("join", "--workers", "2")...)
		if result.Status != status || status == 2 && !strings.Contains(result.Stderr, "would be a partition") {
			t.Error(j.out, result)
		}
	}
}
