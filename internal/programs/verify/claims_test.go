package verify_test

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/programs/verify"
	"lockstep/store"
)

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

func TestFalseClaimsAboutAPageAreFound(t *testing.T) {
	rows := []measuredRow{{Key: 1, Name: new("bb")}, {Key: 2, Name: new("dd")}, {Key: 3}}
	for what, falsify := range map[string]func(*testing.T, []byte, format.ColumnChunk){
		"its count of NULLs": func(t *testing.T, data []byte, c format.ColumnChunk) {
			changeInPlace(t, data[c.MetaData.DataPageOffset:], func(h *format.PageHeader) { h.DataPageHeaderV2.V.NumNulls = 2 })
		},
		"its first row in the page index": func(t *testing.T, data []byte, c format.ColumnChunk) {
			changeInPlace(t, data[c.OffsetIndexOffset:], func(index *format.OffsetIndex) { index.PageLocations[0].FirstRowIndex = 1 })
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
			if _, err := verify.Check(t.Context(), job); err == nil || !strings.Contains(err.Error(), `"name": page 1`) && !strings.Contains(err.Error(), "misplaces") {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestALogAboveALinksTargetIsFound(t *testing.T) {
	dir, rows := t.TempDir(), []measuredRow{{Key: 1}, {Key: 2}, {Key: 3}}
	job := verify.Job{Left: t.TempDir(), Right: dir + "/rows.parquet", On: []string{"key"}, How: "semi", Out: dir + "/out"}
	write(t, job.Right, rows)
	write(t, dir+"/delta/part/dead.parquet", rows)
	put(t, dir+"/delta/_delta_log/00000000000000000000.json", []byte("{}"))
	if err := os.Symlink(dir+"/delta/part", job.Left+"/part"); err != nil {
		t.Fatal(err)
	}
	commit(t, job.Out, rows)
	wantRefusal(t, job, "Delta")
}
