package table

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/columnar/safethrift"
)

func TestSparkIsToldTheTypesThatItReadsInTheInput(t *testing.T) {
	column := func(name string, physical format.Type) (e format.SchemaElement) {
		e.Name = name
		e.Type.Set(physical)
		e.RepetitionType.Set(format.Optional)
		return e
	}
	micros, nanos := column("v", format.Int64), column("v", format.Int64)
	micros.LogicalType.Value = &format.TimeType{Unit: format.TimeUnit{Value: &format.MicroSeconds{}}}
	nanos.LogicalType.Value = &format.TimestampType{Unit: format.TimeUnit{Value: &format.NanoSeconds{}}}
	geometry, geography, null := column("v", format.ByteArray), column("v", format.ByteArray), column("v", format.Boolean)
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
		{nanos, []string{""}, "4.3.0", "timestamp_ntz(9)"},
		{nanos, []string{""}, "3.5.0", "long"},
		{geometry, []string{"geometry(SRID:0)"}, "4.2.0", "geometry(SRID:0)"},
		{geometry, []string{""}, "4.3.0", "geometry(SRID:0)"},
		{geography, []string{""}, "4.3.0", "geography(OGC:CRS84, SPHERICAL)"},
		{null, []string{"void"}, "", "void"},
	} {
		v := sparkTable(t, c.stored, "", c.stated...)
		types, columns := v.Schema.Types(), v.Columns
		if c.beside != "" {
			w := sparkTable(t, column("w", format.Int32), c.beside, "interval year")
			types, columns = append(types, w.Schema.Types()...), append(columns, w.Columns...)
		}
		text, _ := json.Marshal(sparkSchema(types, columns))
		if !strings.Contains(string(text), fmt.Sprintf(`"name":"v","type":%q`, c.want)) {
			t.Errorf("for %q beside Spark %q, want %s in %s", c.stated, c.beside, c.want, text)
		}
	}
}

// sparkTable returns a table of one column and no rows, with a file for each type that Spark is said to have given it.
func sparkTable(t *testing.T, column format.SchemaElement, version string, stated ...string) *Table {
	dir, root := t.TempDir(), format.SchemaElement{}
	root.NumChildren.Set(1)
	for i, name := range stated {
		footer := safethrift.Append(nil, &format.FileMetaData{Schema: []format.SchemaElement{root, column}, KeyValueMetadata: []format.KeyValue{
			{Key: sparkVersionKey, Value: version},
			{Key: sparkSchemaKey, Value: fmt.Sprintf(`{"fields": [{"name": %q, "type": %q}]}`, column.Name, name)},
		}})
		size := binary.LittleEndian.AppendUint32(nil, uint32(len(footer)))
		if err := os.WriteFile(fmt.Sprintf("%s/%d.parquet", dir, i), fmt.Appendf(nil, "PAR1%s%sPAR1", footer, size), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	listing, err := List(t.Context(), Source{URL: dir})
	if err != nil {
		t.Fatal(err)
	}
	table, err := Inspect(t.Context(), listing)
	if err != nil {
		t.Fatal(err)
	}
	return table
}
