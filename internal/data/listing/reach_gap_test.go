package listing

import "testing"

// This shows a known issue, and is expected to fail.
func TestGapAGlobThatMatchesOnlySomeIdsFailsAJobAfterItsWork(t *testing.T) {
	dir := t.TempDir()
	r := Source{URL: dir + "/*/*2024*.parquet"}.Reaches(dir + "/out")[0]
	if r.WillFind(Output{Ranks: 2}) || r.Reads("part-00000-0001-0-0123456789abcdef.parquet") {
		t.Fatal("the job fails whatever its id")
	}
	if !r.Reads("part-00000-0001-0-0123202489abcdef.parquet") {
		t.Error("this gap has closed, so take it off the known issues")
	}
	t.Log("expected failure: the job begins, and fails if its id has those digits")
}
