package annotation

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"

	"github.com/parquet-go/parquet-go/format"
)

func TestSparkIsToldTheTypesThatItReadsInTheInput(t *testing.T) {
	micros, nanos := optional("v", format.Int64), optional("v", format.Int64)
	micros.LogicalType.Value = &format.TimeType{Unit: format.TimeUnit{Value: &format.MicroSeconds{}}}
	nanos.LogicalType.Value = &format.TimestampType{Unit: format.TimeUnit{Value: &format.NanoSeconds{}}}
	geometry, geography, null := optional("v", format.ByteArray), optional("v", format.ByteArray), optional("v", format.Boolean)
	geometry.LogicalType.Value, geography.LogicalType.Value = &format.GeometryType{CRS: "SRID:0"}, &format.GeographyType{}
	null.LogicalType.Value = &format.NullType{}

	for _, c := range []struct {
		stored format.SchemaElement
		stated []string // by each file
		beside string   // the version of Spark that wrote an interval, if any
		want   string
	}{
		{micros, []string{"time(6)"}, "4.1.0", "time(6)"},
		{micros, []string{"time(3)"}, "", "time(3)"},
		{nanos, []string{"timestamp_ntz(7)"}, "", "timestamp_ntz(7)"},
		{nanos, []string{"timestamp_ntz(9)"}, "4.3.0", "timestamp_ntz(9)"},
		{optional("v", format.ByteArray), []string{""}, "3.5.0", "binary"},
		{optional("v", format.Int96), []string{""}, "3.5.0", "timestamp"},
		{geometry, []string{"geometry(SRID:0)"}, "4.2.0", "geometry(SRID:0)"},
		{geometry, []string{""}, "4.3.0", "geometry(SRID:0)"},
		{geography, []string{""}, "4.3.0", "geography(OGC:CRS84, SPHERICAL)"},
		{null, []string{"void"}, "", "void"},
	} {
		v := sparkTable(t, c.stored, "", c.stated...)
		types, columns := v.Schema.Types(), v.Columns
		if c.beside != "" {
			w := sparkTable(t, optional("w", format.Int32), c.beside, "interval year")
			types, columns = append(types, w.Schema.Types()...), append(columns, w.Columns...)
		}
		schema, err := sparkSchema(types, columns)
		if text, _ := json.Marshal(schema); err != nil || !strings.Contains(string(text), fmt.Sprintf(`"name":"v","type":%q`, c.want)) {
			t.Errorf("for %q beside Spark %q, want %s in %s (%v)", c.stated, c.beside, c.want, text, err)
		}
	}
}

func TestAColumnThatSparksSchemaCouldGiveAWrongTypeIsRefused(t *testing.T) {
	micros, nanos := optional("v", format.Int64), optional("v", format.Int64)
	micros.LogicalType.Value = &format.TimeType{Unit: format.TimeUnit{Value: &format.MicroSeconds{}}}
	nanos.LogicalType.Value = &format.TimestampType{Unit: format.TimeUnit{Value: &format.NanoSeconds{}}}
	geometry, geography, null := optional("v", format.ByteArray), optional("v", format.ByteArray), optional("w", format.Boolean)
	geometry.LogicalType.Value, geography.LogicalType.Value = &format.GeometryType{CRS: "srid:5070"}, &format.GeographyType{CRS: "EPSG:4269"}
	null.LogicalType.Value = &format.NullType{}
	half := optional("v", format.FixedLenByteArray)
	half.TypeLength.Set(2)
	half.LogicalType.Value = &format.Float16Type{}
	digits := micros
	digits.Name = "w"
	told := func(other format.SchemaElement, w *testTable) (string, error) {
		v := sparkTable(t, other, "", "")
		metadata, err := Metadata(v.Schema.Concat(w.Schema), append(v.Columns, w.Columns...))
		return metadata[sparkSchemaKey], err
	}

	for stated, column := range map[string]format.SchemaElement{"interval year": optional("w", format.Int32), "void": null, "time(3)": digits} {
		w := sparkTable(t, column, "4.3.0", stated)
		for _, other := range []format.SchemaElement{micros, nanos, geometry, geography, half} {
			if text, err := told(other, w); err == nil || !strings.Contains(err.Error(), `"v"`) || !strings.Contains(err.Error(), `"w"`) {
				t.Errorf("beside %s, %T gives %s and %v", stated, other.LogicalType.Value, text, err)
			}
		}
		for _, other := range []format.Type{format.Int64, format.ByteArray} {
			if text, err := told(optional("v", other), w); !strings.Contains(text, stated) {
				t.Errorf("beside %v, want %s in %s (%v)", other, stated, text, err)
			}
		}
	}
	if text, err := told(nanos, sparkTable(t, optional("w", format.Int32), "4.3.0", "integer")); text != "" || err != nil {
		t.Errorf("where no column needs a schema, got %s and %v", text, err)
	}
}

func optional(name string, physical format.Type) (e format.SchemaElement) {
	e.Name = name
	e.Type.Set(physical)
	e.RepetitionType.Set(format.Optional)
	return e
}

// A testTable is a table's schema, and what its files say of its columns.
type testTable struct {
	Schema  *columnar.Schema
	Columns []*Column
}

// sparkTable returns a table of one column and no rows, with a file for each type that Spark is said to have given it.
// An empty type stands for a file of another writer.
func sparkTable(t *testing.T, column format.SchemaElement, version string, stated ...string) *testTable {
	var root format.SchemaElement
	root.NumChildren.Set(1)
	schema, err := columnar.NewSchema([]format.SchemaElement{root, column})
	if err != nil {
		t.Fatal(err)
	}
	files := make([]File, len(stated))
	for i, name := range stated {
		if files[i] = (File{Footer: noRows{}, Schema: schema}); name != "" {
			files[i].Metadata = map[string]string{sparkVersionKey: version, sparkSchemaKey: fmt.Sprintf(`{"fields": [{"name": %q, "type": %q}]}`, column.Name, name)}
		}
	}
	columns, err := Describe(schema, columnar.Flat(), slices.Values(files))
	if err != nil {
		t.Fatal(err)
	}
	return &testTable{schema, columns}
}

// noRows is the footer of a file that has none.
type noRows struct{ Footer }

func (noRows) URL() string                { return "empty.parquet" }
func (noRows) AllNull(int) bool           { return true }
func (noRows) MayBeBelow(int, int64) bool { return false }
