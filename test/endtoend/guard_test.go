package endtoend

import (
	"os"
	"strings"
	"testing"
)

func TestAGuardFailsTheJobAndNoRerunGetsPastIt(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	write(t, j.Left+"/a.parquet", "SELECT if(i < 5, '', 'chr') || 1 AS chrom, i AS pos FROM range(1000) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT '1' AS chrom, if(i = 50, 3, i) AS pos, i AS id FROM range(100) t(i)")
	j.On = []string{"chrom", "pos"}
	ends := func(status int, flags string, phrases ...string) {
		t.Helper()
		result, r := j.attempt(t, 2, strings.Fields(flags)...)
		t.Log(r.Reason)
		for _, phrase := range phrases {
			if result.Status != status || !strings.Contains(r.Reason, phrase) {
				t.Errorf("want status %d and %q: %s", status, phrase, result)
			}
		}
	}
	for range 2 {
		ends(1, "--min-matched 1%", "5 of the 1,000 left rows", "0.5%", `left keys has ("chr1", 5)`, `right keys has ("1", 5)`)
	}
	ends(2, "", "--overwrite")
	ends(2, "--min-matched 0.5%", "--overwrite")
	if _, err := os.Stat(j.out + "/_SUCCESS"); err == nil {
		t.Error("there is an output")
	}
	j.run(t, 2, "--min-matched", "0.5%", "--overwrite")
	j.run(t, 2, "--min-matched", "0.005")
	ends(2, "--expect many-to-one", "--overwrite")
	ends(1, "--expect many-to-one --overwrite", "6 pairs for the 5", `repeats the key ("1", 3)`)
	ends(1, "--expect many-to-one --overwrite --how anti", "1 of the left rows")
	j.check(t)
	j.RightWhere = "id <> 50"
	for _, j.How = range []string{"inner", "semi"} {
		j.run(t, 2, "--expect", "many-to-one", "--overwrite")
	}
	j.RightWhere, j.LeftWhere = "", "pos < 3"
	j.run(t, 2, "--expect", "many-to-one", "--min-matched", "100%", "--overwrite")
}
