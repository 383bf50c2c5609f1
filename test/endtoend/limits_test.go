package endtoend

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestAWrongKeyIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT 'chr' || hash(i) % 24 AS chrom, i AS id FROM range(1200000) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT 'chr' || hash(-i) % 24 AS chrom, 3 * i AS id FROM range(480000) t(i)")
	j.On = []string{"chrom"}
	for _, c := range []struct {
		flags   string
		status  int
		phrases []string
	}{
		{"", 2, []string{"about 24 billion rows from 1.7 million", "--max-rows"}},
		{"--dry-run", 2, []string{"about 24 billion rows from 1.7 million", "--max-rows"}},
		{"--max-rows 1e8", 2, []string{"about 24 billion", "--max-rows is 100000000"}},
		{"--max-rows 3e10 --dry-run", 0, []string{"about 24 billion"}},
		{"--max-rows 3e10 --max-cost 0.01", 2, []string{"--max-cost is $0.01"}},
		{"--how semi --dry-run", 0, []string{"about 1.2 million"}},
	} {
		result := command.Run(t, nil, j.args("join", strings.Fields(c.flags)...)...)
		for _, phrase := range c.phrases {
			if result.Status != c.status || !strings.Contains(result.String(), phrase) {
				t.Errorf("want status %d and %q: %s", c.status, phrase, result)
			}
		}
	}
	if _, err := os.Stat(j.out); err == nil {
		t.Error("something was written")
	}
}

// The key that repeats is in the end of each file, where no sample is drawn.
func TestAJobThatPassesALimitIsStoppedAndCanBeResumed(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	const table = "SELECT if(i < 400000, i, -1) AS k FROM range(%d) t(i)"
	tables := func(repeats int) {
		for _, dir := range []string{j.Left, j.Right} {
			write(t, dir+"/a.parquet", fmt.Sprintf(table, 400_000+repeats), "ROW_GROUP_SIZE 1000000")
		}
	}
	fails := func(phrase string, flags ...string) {
		t.Helper()
		if result, r := j.attempt(t, 2, flags...); result.Status != 1 || !strings.Contains(r.Reason, phrase) {
			t.Error(result)
		}
		if _, err := os.Stat(j.out + "/_SUCCESS"); err == nil {
			t.Error("there is an output")
		}
	}
	j.On = []string{"k"}
	tables(200_000) // 40 billion rows, so it must be stopped within a round
	fails("has passed 5,000,000 rows", "--max-rows", "5000000")
	fails("has cost over $0.001", "--max-rows", "1e11", "--max-cost", "0.001")

	must(t, os.RemoveAll(j.out))
	tables(100)
	fails("has passed 409,999 rows", "--max-rows", "409999", "--rounds", "3")
	if r := j.run(t, 2, "--max-rows", "410000", "--max-cost", "1", "--rounds", "3"); r.RowsOut != 410_000 {
		t.Errorf("there are %d rows", r.RowsOut)
	}
	if result := command.Run(t, nil, j.args("verify", "--max-rows", "409999")...); result.Status != 1 {
		t.Error(result)
	}
}

func TestAPriceForTransferCountsTowardsTheLimitAndChangesThePlan(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	// Every rank asks for nearly all of the wide rows, so a lookup sends far more than a shuffle.
	write(t, j.Left+"/a.parquet", "SELECT i, hash(i) % 5000 AS k FROM range(400000) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i::UBIGINT AS k, (SELECT string_agg(md5(i || '-' || n), '') FROM range(20) u(n)) AS wide FROM range(5000) t(i)")
	j.On = []string{"k"}
	free, priced := j.run(t, 8, "--max-cost", "0.5"), j.run(t, 8, "--max-cost", "0.5", "--transfer-price", "1", "--overwrite")
	if priced.BytesDirect > free.BytesDirect/2 {
		t.Errorf("%d bytes were sent at a price, and %d without", priced.BytesDirect, free.BytesDirect)
	}
	if result, r := j.attempt(t, 8, "--max-cost", "0.5", "--transfer-price", "1000", "--overwrite"); result.Status != 2 || !strings.Contains(r.Reason, "--max-cost is $0.5") {
		t.Error(result)
	}
}
