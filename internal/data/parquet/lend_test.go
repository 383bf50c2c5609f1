package parquet

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestRowsCopiedFromALentDictionaryOutlastIt(t *testing.T) {
	type row struct {
		A int64  `parquet:"a,dict,snappy"`
		B *int32 `parquet:"b,dict,optional"`
	}
	r, rows := rand.New(rand.NewPCG(1, 2)), make([]row, 5000)
	for i := range rows {
		if rows[i].A = r.Int64(); i%3 > 0 {
			rows[i].B = new(r.Int32N(400))
		}
	}
	var file bytes.Buffer
	ct.Check(t, parquetgo.Write(&file, rows, parquetgo.MaxRowsPerRowGroup(500)))
	f, want := open(t, file.Bytes()), libraryRows(t, file.Bytes())
	for _, batchRows := range []int{100, 333} { // The second spans row groups.
		appended, gathered, lent := columnar.NewBatch(f.Schema), columnar.NewBatch(f.Schema), false
		ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{Encoded: true, Lends: true, BatchRows: batchRows}, func(b *columnar.Batch) {
			lent = lent || b.Columns[0].Dictionary.Lent
			appended.Append(b, 0, b.Rows())
			for i := range int32(b.Rows()) {
				gathered.Gather(b, []int32{i})
			}
		}))
		if !lent || appended.Columns[0].Dictionary != nil || gathered.Columns[1].Dictionary != nil {
			t.Errorf("a copy has a dictionary, or none was lent (%v)", lent)
		}
		ct.SameRows(t, ct.Spell(appended), want)
		ct.SameRows(t, ct.Spell(gathered), want)
	}
}

func TestBatchesOutlastTheDictionariesThatWereMergedIntoThem(t *testing.T) {
	type row struct {
		Text string `parquet:"text,dict,optional,zstd"`
	}
	rows := make([]row, 5000)
	for i := range rows {
		rows[i].Text = strings.Repeat(strconv.Itoa(i/20), i%3*500)
	}
	var file bytes.Buffer
	ct.Check(t, parquetgo.Write(&file, rows, parquetgo.MaxRowsPerRowGroup(100)))
	f := open(t, file.Bytes())
	r := f.Read(t.Context(), 0, f.Rows, ReadOptions{Encoded: true, BatchRows: 333})
	var batches []*columnar.Batch
	for read := 0; read < len(rows); {
		b := columnar.NewBatch(f.Schema)
		ct.Check(t, r.Next(b))
		batches, read = append(batches, b), read+b.Rows()
	}
	r.Close()
	all := columnar.NewBatch(f.Schema)
	for _, b := range batches {
		all.Append(b, 0, b.Rows())
	}
	ct.SameRows(t, ct.Spell(all), libraryRows(t, file.Bytes()))
}
