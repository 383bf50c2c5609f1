package parquet

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet/internal/rle"
)

// readAsRequired writes an optional column, damages the footer so that it is required, and reads it.
func readAsRequired(t *testing.T, spec columnar.Spec, value func(c *columnar.Column, i int64), histogram []int64) error {
	spec.Name, spec.Nullable = "x", true
	b := columnar.NewBatch(columnar.Flat(spec))
	for i := range int64(200) {
		value(&b.Columns[0], i)
	}
	data := write(t, columnar.Flat(spec), WriteOptions{Basic: true}, b)
	f, err := (&memoryStore{data: withFooter(t, data, func(m *format.FileMetaData) {
		m.Schema[1].RepetitionType.V = format.Required
		m.RowGroups[0].Columns[0].MetaData.SizeStatistics.DefinitionLevelHistogram = histogram
	})}).open()
	if err != nil {
		return err
	}
	return eachBatch(f, 0, f.Rows, ReadOptions{}, func(*columnar.Batch) {})
}

var anInteger = columnar.Spec{Kind: columnar.Int, Width: 8}

func TestAnOptionalColumnThatTheFooterCallsRequiredIsDamaged(t *testing.T) {
	for name, err := range map[string]error{
		"plain":      readAsRequired(t, anInteger, func(c *columnar.Column, i int64) { columnar.AppendValue(c, i<<40*i) }, nil),
		"dictionary": readAsRequired(t, anInteger, func(c *columnar.Column, i int64) { columnar.AppendValue(c, i%8) }, nil),
		"strings": readAsRequired(t, columnar.Spec{Kind: columnar.String},
			func(c *columnar.Column, i int64) { c.AppendBytes(strconv.AppendInt(nil, i, 10)) }, nil),
		"a NULL": readAsRequired(t, anInteger, oneNull, nil),
		"booleans": readAsRequired(t, columnar.Spec{Kind: columnar.Bool},
			func(c *columnar.Column, i int64) { columnar.AppendValue(c, byte(i%2)) }, nil),
		"histogram": readAsRequired(t, anInteger, oneNull, []int64{1, 199}),
	} {
		if err == nil {
			t.Errorf("%s: its levels were read as values", name)
		}
	}
}

func oneNull(c *columnar.Column, i int64) {
	if i == 100 {
		c.AppendNull()
	} else {
		columnar.AppendValue(c, i<<40*i)
	}
}

func TestFastparquetsPaddingIsNotTakenForALastValue(t *testing.T) {
	const values = 10_000 // whose levels are as long as one value
	page := append(rle.AppendRun([]byte{4, 0, 0, 0}, 1, values, 1), make([]byte, 8*values)...)
	if hasLevels(&columnar.Flat(anInteger).Leaves[0], &format.DataPageHeader{NumValues: values}, page) {
		t.Error("a sound page is refused")
	}
}

func TestRequiredValuesMayLookLikeLevels(t *testing.T) {
	levels := []byte{3, 0, 0, 0, 0x90, 3, 1} // 200 ones
	s := columnar.Flat(columnar.Spec{Name: "number", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "bytes", Kind: columnar.Binary})
	b := columnar.NewBatch(s)
	for i := range 200 {
		columnar.AppendValue(&b.Columns[0], binary.LittleEndian.Uint64(append(levels, byte(i))))
		b.Columns[1].AppendBytes(append(levels[4:], bytes.Repeat([]byte{'x'}, i)...))
	}
	data := write(t, s, WriteOptions{Codec: Uncompressed, Basic: true}, b)
	if n := bytes.Count(data, append(levels, 0)) + bytes.Count(data, append(levels, 4)); n < 2 {
		t.Fatal("the pages do not begin like levels")
	}
	ct.SameRows(t, readRows(t, open(t, data), 0, 200, ReadOptions{}), ct.Spell(b))
}
