package parquet

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/meta"
)

// What is trusted of each file in testdata/writers: its counts of NULLs, and the columns that have bounds.
// DuckDB and parquet-mr give "float" none, since it has a NaN.
var trustedOfWriters = map[string]string{
	"clickhouse-26.12.1":    "counts signed unsigned float decimal repeating distinct",
	"datafusion-56.0.0":     "counts signed unsigned float decimal repeating distinct",
	"duckdb-0.9.2":          "signed unsigned decimal repeating",
	"duckdb-1.4.1":          "counts signed unsigned decimal repeating distinct",
	"duckdb-2.0.1":          "counts signed unsigned decimal repeating distinct",
	"fastparquet-2023.10.1": "counts unsigned float",
	"parquet-mr-1.17.0":     "counts signed unsigned decimal repeating distinct",
	"polars-0.19.19":        "signed",
	"polars-1.31.0":         "signed repeating",
	"polars-1.44.2":         "signed repeating",
	"polars-2.0.0":          "counts signed unsigned decimal repeating distinct",
	"polars-2.2.0":          "counts signed unsigned float decimal repeating distinct",
	"pyarrow-10.0.1":        "",
	"pyarrow-11.0.0":        "counts signed unsigned float decimal repeating distinct",
	"pyarrow-27.0.0":        "counts signed unsigned float decimal repeating distinct",
}

func TestWhatIsTrustedOfRealWritersIsTrue(t *testing.T) {
	paths, err := filepath.Glob("testdata/writers/*.parquet")
	if ct.Check(t, err); len(paths) != len(trustedOfWriters) {
		t.Errorf("there are %d files for %d writers", len(paths), len(trustedOfWriters))
	}
	for _, path := range paths {
		writer := strings.TrimSuffix(filepath.Base(path), ".parquet")
		t.Run(writer, func(t *testing.T) {
			data, err := os.ReadFile(path)
			ct.Check(t, err)
			f := open(t, data)
			view, err := f.View(f.Schema, nil)
			ct.Check(t, err)
			var trusted []string
			if _, known := f.HasNulls(0); known {
				trusted = append(trusted, "counts")
			}
			for field, column := range f.Schema.Fields {
				all := view.Bounds(field)
				for i, g := range f.Groups {
					ct.Check(t, eachBatch(f, g.First, g.First+g.Rows, ReadOptions{Fields: []int{field}}, func(b *columnar.Batch) {
						if row := firstOutside(&b.Columns[0], all[i]); row >= 0 {
							t.Errorf("%s has %s in row group %d, whose bounds are %+v", column.Name, ct.Spell(b)[row], i, all[i])
						}
					}))
				}
				if all[0].Greatest != nil {
					trusted = append(trusted, column.Name)
				}
			}
			if got := strings.Join(trusted, " "); got != trustedOfWriters[writer] {
				t.Errorf("trusted are %q, not %q", got, trustedOfWriters[writer])
			}
		})
	}
}

// firstOutside returns the first row of a flat column that some bounds rule out, or -1.
func firstOutside(c *columnar.Column, b columnar.Bounds) int {
	for row := range c.Slots() {
		switch {
		case c.Null(row):
			if !b.Nulls {
				return row
			}
		case !b.Values:
			return row
		case b.Greatest == nil, b.NaNs && math.IsNaN(floatBound(c.Bytes(row))):
		case compareBounds(c.Bytes(row), b.Least, c.Leaf) < 0, compareBounds(c.Bytes(row), b.Greatest, c.Leaf) > 0:
			return row
		}
	}
	return -1
}

// withFooter returns a file whose footer has been changed.
func withFooter(t *testing.T, data []byte, change func(*format.FileMetaData)) []byte {
	m := footer(t, slices.Clone(data))
	change(m)
	end := len(data) - trailerSize - int(binary.LittleEndian.Uint32(data[len(data)-trailerSize:]))
	data = safethrift.Append(slices.Clone(data[:end]), m)
	return append(binary.LittleEndian.AppendUint32(data, uint32(len(data)-end)), magic...)
}

func TestNothingIsCertainIfTheWriterIsUnknownOrContradictsItself(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true})
	b := columnar.NewBatch(s)
	for i := range int64(100_000) {
		columnar.AppendValue(&b.Columns[0], i)
	}
	data := write(t, s, WriteOptions{GroupBytes: 256 << 10, Basic: true, Codec: Uncompressed}, b)
	last := func(change func(*format.ColumnMetaData)) func(*format.FileMetaData) {
		return func(m *format.FileMetaData) { change(&m.RowGroups[len(m.RowGroups)-1].Columns[0].MetaData) }
	}
	by := func(writer string) func(*format.FileMetaData) {
		return func(m *format.FileMetaData) { m.CreatedBy = writer }
	}
	for name, test := range map[string]struct {
		change  func(*format.FileMetaData)
		certain bool
	}{
		"as written":               {func(*format.FileMetaData) {}, true},
		"by delta-rs":              {by("delta-rs version py-1.8.0"), true},
		"by a later Arrow":         {by("parquet-cpp-arrow version 20.0.0-SNAPSHOT"), true},
		"by nobody":                {by(""), false},
		"by parquet-go":            {by("parquet-go version 18.4.0"), false},
		"by an early Arrow":        {by("parquet-cpp-arrow version 9.0.0"), false},
		"by a longer name":         {by("parquet-mr-other version 2.0"), false},
		"more NULLs than rows":     {last(func(m *format.ColumnMetaData) { m.Statistics.NullCount = m.NumValues + 1 }), false},
		"fewer than no NULLs":      {last(func(m *format.ColumnMetaData) { m.Statistics.NullCount = -1 }), false},
		"bounds beside only NULLs": {last(func(m *format.ColumnMetaData) { m.Statistics.NullCount = m.NumValues }), false},
		"bounds the wrong way round": {last(func(m *format.ColumnMetaData) {
			m.Statistics.MinValue, m.Statistics.MaxValue = m.Statistics.MaxValue, m.Statistics.MinValue
		}), false},
	} {
		f := open(t, withFooter(t, data, test.change))
		view, err := f.View(s, nil)
		ct.Check(t, err)
		first := view.Bounds(0)[0]
		_, counted := f.HasNulls(0)
		for use, isCertain := range map[string]bool{
			"bounds": first.Greatest != nil, "no NULL": !first.Nulls, "count": counted,
			"lower limit": !f.MayBeBelow(0, 0), "range": f.IsWithin(0, 0, 100_000),
		} {
			if isCertain != test.certain || len(f.Groups) < 2 {
				t.Errorf("%s: that its %s is certain is %v, in %d row groups", name, use, isCertain, len(f.Groups))
			}
		}
	}
}

func TestACountOfNullsBelowAListIsNotUsed(t *testing.T) {
	type row struct {
		Items []struct {
			V *int64 `parquet:"v"`
		} `parquet:"items,list"`
	}
	leaf := &fileOf(t, []row{{}}).Schema.Leaves[0]
	m := meta.ColumnMetaData{Type: format.Int64, NumValues: 2}
	m.Statistics.NullCount.Set(0)
	if s, _ := (gate{right: everything}).admit(&m, leaf); s.counted || !s.nulls {
		t.Errorf("a count alone gives %+v", s)
	}
	m.SizeStatistics.DefinitionLevelHistogram = []int64{1, 0, 1}
	if s, _ := (gate{right: everything}).admit(&m, leaf); !s.counted || s.nulls {
		t.Errorf("the histogram of an empty list and a value gives %+v", s)
	}
}

func TestTheBoundsOfFastparquetsRequiredTimesAreNotTrusted(t *testing.T) {
	const fastparquet = "fastparquet-python version 2026.11.0 (build 0)"
	for _, test := range []struct {
		writer            string
		kind              columnar.Kind
		nullable, trusted bool
	}{
		{fastparquet, columnar.Timestamp, false, false},
		{fastparquet, columnar.Timestamp, true, true},
		{fastparquet, columnar.Int, false, true},
		{"parquet-mr version 1.15.2", columnar.Timestamp, false, true},
	} {
		leaf := &columnar.Flat(columnar.Spec{Kind: test.kind, Width: 8, Nullable: test.nullable}).Leaves[0]
		m := meta.ColumnMetaData{Type: format.Int64, NumValues: 3}
		m.Statistics.Min, m.Statistics.Max = make([]byte, 8), make([]byte, 8)
		if s, _ := newGate(&meta.Footer{CreatedBy: test.writer}).admit(&m, leaf); (s.greatest != nil) != test.trusted {
			t.Errorf("%+v has the bounds %q", test, s.greatest)
		}
	}
}

func TestAReleaseLaterThanAnyTestedMakesNoFilterSkipRows(t *testing.T) {
	s, b := manyColumns(1, 100, 10)
	data := write(t, s, WriteOptions{}, b)
	for writer, skips := range map[string]bool{
		"parquet-cpp-arrow version 27.0.1": true, "parquet-cpp-arrow version 28.0.0": false,
		"parquet-mr version 1.17.2": true, "parquet-mr version 1.100.0": false, "DuckDB version v3.0.0": false,
	} {
		f := open(t, withFooter(t, data, func(m *format.FileMetaData) { m.CreatedBy = writer }))
		view, err := f.View(s, nil)
		if ct.Check(t, err); (view.Bounds(0)[0].Greatest != nil) != skips || !f.IsWithin(0, 0, 10) {
			t.Errorf("the bounds of %s are %+v", writer, view.Bounds(0)[0])
		}
	}
	for _, w := range soundWriters {
		if _, ok := newestTested[w.name]; !ok {
			t.Errorf("%s has no newest release", w.name)
		}
	}
}

// audit reads all of a file, and compares each field with its statistics.
func audit(t *testing.T, f *File, o ReadOptions) error {
	view, err := f.View(f.Schema, nil)
	ct.Check(t, err)
	fields := make([]int, len(f.Schema.Fields))
	for i := range fields {
		fields[i] = i
	}
	r := view.Auditing(fields).Read(t.Context(), 0, f.Rows, o)
	defer r.Close()
	for b := columnar.NewBatch(f.Schema); err == nil; {
		err = r.Next(b)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func hasFalseBounds(t *testing.T, f *File) (isFalse bool) {
	view, err := f.View(f.Schema, nil)
	ct.Check(t, err)
	for field := range f.Schema.Fields {
		for i, g := range f.Groups {
			ct.Check(t, eachBatch(f, g.First, g.First+g.Rows, ReadOptions{Fields: []int{field}}, func(b *columnar.Batch) {
				isFalse = isFalse || firstOutside(&b.Columns[0], view.Bounds(field)[i]) >= 0
			}))
		}
	}
	return isFalse
}

func TestAnAuditPassesTrueStatisticsAndFindsThoseThatRealWritersGotWrong(t *testing.T) {
	found := 0
	for writer := range trustedOfWriters {
		data, err := os.ReadFile("testdata/writers/" + writer + ".parquet")
		ct.Check(t, err)
		asTrusted := withFooter(t, data, func(m *format.FileMetaData) { m.CreatedBy = "parquet-mr version 1.17.0" })
		for _, f := range []*File{open(t, data), open(t, asTrusted)} {
			for _, o := range []ReadOptions{{}, {Encoded: true, BatchRows: 100}, {PageBytes: 100 << 10}} {
				err := audit(t, f, o)
				if isFalse := hasFalseBounds(t, f); isFalse != (err != nil) || isFalse && !strings.Contains(err.Error(), errFalseStatistics.Error()) {
					t.Errorf("%s as %s: %v", writer, f.Writer, err)
				}
				found += mem.Bit(err != nil)
			}
		}
	}
	if found == 0 {
		t.Error("no file has false statistics")
	}
	r := ct.Seeded(t)
	s := ct.RandomSchema(t, r)
	ct.Check(t, audit(t, open(t, write(t, s, WriteOptions{GroupBytes: 64 << 10}, ct.RandomBatch(r, s, 3000))), ReadOptions{Encoded: true}))
}
