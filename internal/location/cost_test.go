package location

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

func TestAdviceToOverwriteSaysWhatWouldBeDeleted(t *testing.T) {
	ctx, out := t.Context(), t.TempDir()
	s, err := store.Open(ctx, out)
	if err != nil {
		t.Fatal(err)
	}
	expect := func(reason, added string) {
		t.Helper()
		if got := WithCostOfOverwrite(ctx, out, reason); got != reason+added {
			t.Errorf("got %q, want it to end in %q", got, added)
		}
	}
	const advice, would = "give --overwrite", "; --overwrite would delete "
	expect(advice, would+"no published rows")
	c := &contents{store: s, success: manifest{Job: 7}}
	for _, dir := range []string{"day=1", "day=2", "gone=1"} {
		key := joblog.FileKey(7, dir, joblog.NoPosition, 0, wire.Attempt{Round: 1}, 0, ".parquet")
		if c.success.Files = append(c.success.Files, manifestFile{Name: key, Rows: 600}); dir != "gone=1" {
			err = errors.Join(err, s.Put(ctx, key))
		}
	}
	if err := errors.Join(err, c.keepManifest(ctx)); err != nil { // An overwrite has removed _SUCCESS, and died.
		t.Fatal(err)
	}
	expect(advice, would+"1,200 rows in 2 files, in 2 partitions: day=1, day=2")
	expect("another reason", "")
	expect(replacesNothingElse, "")
}

func TestWhatWouldBeDeletedIsToldInFewWords(t *testing.T) {
	rows := map[string]int64{strings.Repeat("z", 5000) + "=1/part": 1}
	for day := range 2000 {
		rows[fmt.Sprintf("day=%04d/part", day)] = 1
	}
	if got := describeFiles(rows); len(got) > 300 || !strings.Contains(got, "2,001 partitions: day=0000, ") || !strings.Contains(got, "day=0008, ..., zzz") {
		t.Error(got)
	}
}
