package verify_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/programs/verify"
	"lockstep/store"
)

// These tests show issues of docs/known-issues.md, and fail once those are fixed.

func wantStillPassed(t *testing.T, job verify.Job) {
	t.Helper()
	if _, err := verify.Check(t.Context(), job); err != nil {
		t.Errorf("if this bug no longer shows, take it off the known issues: %v", err)
	}
}

// changeInPlace changes the structure with which data begins.
func changeInPlace[T any](t *testing.T, data []byte, change func(*T)) {
	var structure T
	protocol := new(thrift.CompactProtocol)
	if err := thrift.NewDecoder(protocol.NewReader(bytes.NewReader(data))).Decode(&structure); err != nil {
		t.Fatal(err)
	}
	before, _ := thrift.Marshal(protocol, &structure)
	change(&structure)
	after, _ := thrift.Marshal(protocol, &structure)
	if !bytes.HasPrefix(data, before) || len(after) != len(before) || bytes.Equal(before, after) {
		t.Fatalf("%x cannot become %x in place", before, after)
	}
	copy(data, after)
}

func TestGapFalseStatisticsOfAPagePass(t *testing.T) {
	rows := []measuredRow{{Key: 1, Name: new("bb")}, {Key: 2, Name: new("dd")}, {Key: 3}}
	for what, falsify := range map[string]func(*testing.T, []byte, format.ColumnChunk){
		"its count of NULLs": func(t *testing.T, data []byte, c format.ColumnChunk) {
			changeInPlace(t, data[c.MetaData.DataPageOffset:], func(h *format.PageHeader) { h.DataPageHeaderV2.V.NumNulls = 2 })
		},
		"its bound in the page index": func(t *testing.T, data []byte, c format.ColumnChunk) {
			changeInPlace(t, data[c.ColumnIndexOffset:], func(index *format.ColumnIndex) { index.MaxValues[0] = []byte("cc") })
		},
	} {
		t.Run(what, func(t *testing.T) {
			dir := t.TempDir()
			job := verify.Job{Left: dir + "/rows.parquet", Right: dir + "/rows.parquet", On: []string{"key"}, How: "semi", Out: dir + "/out"}
			data := write(t, job.Left, rows)
			f, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
			if err != nil {
				t.Fatal(err)
			}
			falsify(t, data, f.Metadata().RowGroups[0].Columns[name])
			put(t, job.Out+"/part.parquet", data)
			file := map[string]any{"name": "part.parquet", "rows": len(rows), "bytes": len(data), "hash": store.Hash(data)}
			manifest, _ := json.Marshal(map[string]any{"rows": len(rows), "files": []any{file}})
			put(t, job.Out+"/_SUCCESS", manifest)
			wantStillPassed(t, job)
		})
	}
}

func TestGapALogAboveALinksTargetIsMissed(t *testing.T) {
	dir, rows := t.TempDir(), []measuredRow{{Key: 1}, {Key: 2}, {Key: 3}}
	job := verify.Job{Left: t.TempDir(), Right: dir + "/rows.parquet", On: []string{"key"}, How: "semi", Out: dir + "/out"}
	write(t, job.Right, rows)
	write(t, dir+"/delta/part/dead.parquet", rows)
	put(t, dir+"/delta/_delta_log/00000000000000000000.json", []byte("{}"))
	if err := os.Symlink(dir+"/delta/part", job.Left+"/part"); err != nil {
		t.Fatal(err)
	}
	commit(t, job.Out, rows)
	wantStillPassed(t, job)
}
