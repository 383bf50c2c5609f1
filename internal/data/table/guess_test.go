package table

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep/internal/data/listing"

	library "github.com/parquet-go/parquet-go"
)

func TestEstimatesHoldForVeryManyFilesThatAreAlike(t *testing.T) {
	type row struct{ Sorted, Cycling int64 }
	var rows []row
	for i := range int64(810) {
		rows = append(rows, row{i, i % 10})
	}
	var file bytes.Buffer
	path := filepath.Join(t.TempDir(), "a.parquet")
	if err := library.Write(&file, rows, library.MaxRowsPerRowGroup(100)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	listed, err := listing.List(t.Context(), listing.Source{URL: path})
	if err != nil {
		t.Fatal(err)
	}
	in, err := Inspect(t.Context(), listed)
	if err != nil {
		t.Fatal(err)
	}
	_, want := in.RowBytes([]int{0})
	in.Files, in.Rows = slices.Repeat(in.Files, 2*enoughChunks), 2*enoughChunks*in.Rows
	if _, got := in.RowBytes([]int{0}); math.Abs(got/want-1) > 0.01 {
		t.Errorf("a row has %g bytes, and %g in each file", got, want)
	}
	if !in.Clustered(0) || in.Clustered(1) {
		t.Errorf("clustered: the sorted column %t, the other %t", in.Clustered(0), in.Clustered(1))
	}
	if all, some := len(in.chunks(0, math.MaxInt)), len(in.chunks(0, enoughChunks)); all != 9*len(in.Files) || some > enoughChunks {
		t.Errorf("%d of %d chunks are drawn", some, all)
	}
}
