package parquet

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet/internal/rle"
)

func TestLevelsThatLeaveAPagesValuesUnusedAreDamage(t *testing.T) {
	type row struct {
		Array []int64 `parquet:"array,optional,list"`
		Text  *string `parquet:"text"`
	}
	var rows []row
	for i := range int64(1000) {
		rows = append(rows, row{[]int64{i / 100, i / 100}, new("a")})
	}
	f := fileOf(t, rows)
	b := columnar.NewBatch(f.Schema)
	ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{}, func(some *columnar.Batch) { b.Append(some, 0, some.Rows()) }))
	for _, plain := range []bool{false, true} {
		sound := withoutChecksums(t, write(t, f.Schema, WriteOptions{Codec: Uncompressed, Basic: true, Plain: plain}, b))
		for name, levels := range map[string][]byte{"arrays": rle.AppendRun(nil, 2, 2000, 2), "strings": rle.AppendRun(nil, 1, 1000, 1)} {
			damaged := open(t, bytes.Replace(sound, levels, append(bytes.Clone(levels[:len(levels)-1]), 0), 1))
			damaged.Writer = "DuckDB"
			if err := eachBatch(damaged, 0, f.Rows, ReadOptions{}, func(*columnar.Batch) {}); err == nil {
				t.Errorf("all %s have become NULL (plain: %v)", name, plain)
			}
		}
	}
}

func TestThePaddingOfIndexesWithNoWidthIsNotLeftOver(t *testing.T) {
	var v dictionaryValues
	v.decoder.Reset([]byte{3}, 0) // one packed group, as parquet-mr writes for a dictionary of one entry
	ct.Check(t, rle.Read(&v.decoder, make([]int32, 3)))
	if hasLeftOver(&v) {
		t.Error("a sound page is refused")
	}
}

// The file is from COPY (SELECT i % 7 AS x, 'chr' || i % 5 AS s FROM range(512) t(i)).
func TestTheSpareBlockOfIndexesThatDuckDB13WritesIsNoDamage(t *testing.T) {
	data, err := os.ReadFile("testdata/duckdb-1.3.2-full-blocks.parquet")
	ct.Check(t, err)
	f := open(t, data)
	want := columnar.NewBatch(f.Schema)
	for i := range int64(512) {
		columnar.AppendValue(&want.Columns[0], i%7)
		want.Columns[1].AppendBytes(fmt.Append(nil, "chr", i%5))
	}
	ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{}), ct.Spell(want))
}
