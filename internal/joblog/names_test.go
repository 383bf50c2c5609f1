package joblog

import (
	"strings"
	"testing"

	"lockstep/internal/proto/wire"
)

func TestAFileIsItsJobsOnlyAtItsOwnDepth(t *testing.T) {
	const job = wire.Job(0xabc)
	for _, partition := range []string{"", "a=1", "a=/b=x.y"} {
		key := FileKey(job, partition, 7, 3, wire.Attempt{Round: 1}, 0, ".parquet")
		_, fromBelow, _ := strings.Cut(key, "/")
		if JobOf(key) != job || JobOf("above=1/"+key) != 0 || JobOf(fromBelow) != 0 {
			t.Errorf("%s is of the jobs %v, %v from above and %v from below", key, JobOf(key), JobOf("above=1/"+key), JobOf(fromBelow))
		}
	}
}

func TestAJobInAFolderBelowHasNoFilesInTheLocation(t *testing.T) {
	for _, folder := range []string{"sub/", "_sub/", "a=1/sub/"} {
		for _, partition := range []string{"", "a=1"} {
			if key := folder + FileKey(1, partition, 7, 3, wire.Attempt{Round: 1}, 0, ".parquet"); JobOf(key) != 0 {
				t.Errorf("%s is taken for an earlier job's, whose uploads are aborted", key)
			}
		}
	}
}

func TestFilesOfOnePositionSortAsTheyWereBegun(t *testing.T) {
	for _, partition := range []string{"", "a=1"} {
		for _, position := range []int64{7, NoPosition} {
			key := func(n int) string { return FileKey(1, partition, position, 3, wire.Attempt{Round: 1}, n, ".parquet") }
			for n := range 1000 {
				if key(n) >= key(n+1) || JobOf(key(n)) != 1 {
					t.Fatalf("%s comes before %s", key(n), key(n+1))
				}
			}
		}
	}
}
