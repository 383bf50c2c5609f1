package parquet

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestARowThatIsTooLargeIsNotDecodedToItsEnd(t *testing.T) {
	type row struct {
		Numbers []int64  `parquet:"numbers,list"`
		Words   []string `parquet:"words,list"`
	}
	const limit = 256 << 10
	for _, long := range []row{{Numbers: make([]int64, 400_000)}, {Words: slices.Repeat([]string{strings.Repeat("a", 1000)}, 4000)}} {
		f := fileOf(t, []row{{Numbers: []int64{1}}, long})
		r, b := f.Read(t.Context(), 0, f.Rows, ReadOptions{RowBytes: limit}), columnar.NewBatch(f.Schema)
		err := r.Next(b)
		r.Close()
		if decoded := len(b.Columns[0].Data) + len(b.Columns[1].Data); !errors.Is(err, ErrLargeRow) || decoded > 2*limit {
			t.Errorf("after %d bytes, the error is %v", decoded, err)
		}
		ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{RowBytes: 16 * limit}, func(*columnar.Batch) {}))
	}
}

func TestAFileKnowsTheMemoryThatItsFooterTakes(t *testing.T) {
	s := columnar.Flat(slices.Repeat([]columnar.Spec{{Name: "n", Kind: columnar.Int, Width: 4}}, 50)...)
	b := columnar.NewBatch(s)
	for i := range b.Columns {
		columnar.AppendValue(&b.Columns[i], int32(i))
	}
	var data bytes.Buffer
	w, err := NewWriter(&data, s, WriteOptions{Plain: true})
	ct.Check(t, err)
	groups := w.NewRowGroupWriter()
	for range 1000 {
		ct.Check(t, errors.Join(groups.Write(b), groups.Flush()))
	}
	ct.Check(t, w.Close())
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	f := open(t, data.Bytes())
	if held := heap() - before; len(f.Groups) != 1000 || held > f.Footprint*3/2 {
		t.Errorf("%d row groups hold %d bytes, and are said to hold %d", len(f.Groups), held, f.Footprint)
	}
}

func TestLevelsThatDescribeNoRowsAreDamage(t *testing.T) {
	type row struct {
		Items []laxItem `parquet:"items,list"`
	}
	one := int64(1)
	f := fileOf(t, []row{{[]laxItem{{&one, nil}, {nil, &one}}}, {}, {[]laxItem{{&one, nil}}}})
	for name, damage := range map[string]func(a, b *columnar.Column){
		"":         func(_, _ *columnar.Column) {},
		"disagree": func(_, b *columnar.Column) { b.Def[3] = 0 },
		"is empty": func(a, b *columnar.Column) { a.Def[1], b.Def[1] = 0, 0 },
	} {
		r, b := f.Read(t.Context(), 0, f.Rows, ReadOptions{}), columnar.NewBatch(f.Schema)
		ct.Check(t, r.Next(b))
		if err := r.Next(columnar.NewBatch(f.Schema)); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		r.Close()
		damage(&b.Columns[0], &b.Columns[1])
		err := eachBatch(open(t, write(t, f.Schema, WriteOptions{}, b)), 0, f.Rows, ReadOptions{}, func(*columnar.Batch) {})
		if corrupt, is := errors.AsType[*CorruptError](err); is != (name != "") || is && !strings.Contains(corrupt.Reason, name) {
			t.Errorf("got %v, want %q", err, name)
		}
	}
}

func TestOnlyDuckDBMayRepeatTheSlotOfANullArray(t *testing.T) {
	type item struct {
		Number int64  `parquet:"number"`
		Text   string `parquet:"text"`
	}
	type row struct {
		Array []item `parquet:"array,optional,list"`
	}
	read := func(f *File) (all *columnar.Batch, err error) {
		all = columnar.NewBatch(f.Schema)
		return all, eachBatch(f, 0, f.Rows, ReadOptions{}, func(b *columnar.Batch) { all.Append(b, 0, b.Rows()) })
	}
	whole := []item{{1, "a"}, {2, "bc"}}
	want, err := read(fileOf(t, []row{{}, {whole}, {}}))
	ct.Check(t, err)
	for _, test := range []struct {
		writer      string
		first, next byte // definition levels
		isRead      bool
	}{{"DuckDB version v2.0.1", 0, 0, true}, {"other", 0, 0, false}, {"DuckDB", 0, 1, false}, {"DuckDB", 1, 0, false}, {"DuckDB", 1, 1, false}} {
		f := fileOf(t, []row{{make([]item, 2)}, {whole}, {make([]item, 2)}})
		b, err := read(f)
		ct.Check(t, err)
		for i := range b.Columns {
			b.Columns[i].Def = []byte{test.first, test.next, 2, 2, test.first, test.next}
		}
		f = open(t, write(t, f.Schema, WriteOptions{}, b))
		f.Writer = test.writer
		got, err := read(f)
		if (err == nil) != test.isRead || err != nil && !strings.Contains(err.Error(), "is empty") {
			t.Errorf("%+v: got %v", test, err)
		} else if err == nil && !bytes.Equal(write(t, f.Schema, WriteOptions{}, got), write(t, f.Schema, WriteOptions{}, want)) {
			t.Errorf("got %+v, want %+v", got.Columns, want.Columns)
		}
	}
}

func TestNullsWithSeveralSlotsAreDamageUnlessAllListsHaveAsMany(t *testing.T) {
	type row struct {
		Array []int64 `parquet:"array,optional,list"`
	}
	for _, nulls := range []int{2, 5} {
		f := fileOf(t, []row{{[]int64{1, 2}}, {[]int64{3, 4, 5}}})
		damaged := columnar.NewBatch(f.Schema)
		ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{}, func(b *columnar.Batch) { damaged.Append(b, 0, b.Rows()) }))
		damaged.Columns[0].Def = bytes.Repeat([]byte{f.Schema.Leaves[0].MaxDef}, 5)
		clear(damaged.Columns[0].Def[:nulls])
		f = open(t, write(t, f.Schema, WriteOptions{}, damaged))
		f.Writer = "DuckDB"
		if err := eachBatch(f, 0, f.Rows, ReadOptions{}, func(*columnar.Batch) {}); err == nil {
			t.Errorf("%d slots of lists of two sizes pass for NULL arrays", nulls)
		}
	}
}

// Reading should fail. This known issue is expected to show.
func TestGapDamageThatLooksLikeDuckDBsNullArrayIsReadAsOne(t *testing.T) {
	type row struct {
		Array []int64 `parquet:"array,optional,list"`
	}
	f := fileOf(t, []row{{[]int64{1, 2}}})
	damaged := columnar.NewBatch(f.Schema)
	ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{}, func(b *columnar.Batch) { damaged.Append(b, 0, b.Rows()) }))
	damaged.Columns[0].Def = []byte{0, 0}
	f = open(t, write(t, f.Schema, WriteOptions{}, damaged))
	f.Writer = "DuckDB"
	if err := eachBatch(f, 0, f.Rows, ReadOptions{}, func(*columnar.Batch) {}); err != nil {
		t.Fatalf("this gap has closed, so take it off the known issues: %v", err)
	}
	t.Log("expected failure: the damage is read as a NULL")
	null := fileOf(t, []row{{}})
	ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{}), readRows(t, null, 0, null.Rows, ReadOptions{}))
}
