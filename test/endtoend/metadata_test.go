package endtoend

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"lockstep/test/command"
	"lockstep/test/duck"
)

// footer returns the option of COPY that writes keys and values into a footer.
func footer(pairs ...string) string {
	var entries []string
	for i := 0; i < len(pairs); i += 2 {
		entries = append(entries, duck.Quote(pairs[i])+": "+duck.Quote(pairs[i+1]))
	}
	return "KV_METADATA {" + strings.Join(entries, ", ") + "}"
}

// joinsAll joins the whole left table, and returns a way to look keys up in the
// output's footers, which must all agree.
func (c tableTrial) joinsAll() (lookUp func(key string) string) {
	_, out := c.joins(c.at(""), c.read("hive_partitioning = false", "*.parquet"))
	return func(key string) string { return footerOf(c.T, out, key) }
}

func footerOf(t *testing.T, out, key string) string {
	return value[string](t, fmt.Sprintf(`SELECT coalesce(string_agg(DISTINCT decode(value)), 'absent')
		FROM parquet_kv_metadata(%s) WHERE decode(key) = %s`, duck.Quote(out+"/*.parquet"), duck.Quote(key)))
}

func TestSparksCalendarIsCarriedOverOrRefused(t *testing.T) {
	const spark = "org.apache.spark."
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, DATE '1000-01-06' AS born, TIMESTAMPTZ '1850-01-01' AS seen",
		footer(spark+"version", "3.5.1", spark+"legacyDateTime", "", spark+"timeZone", "Europe/Paris"))
	c.put("modern.parquet", "i AS k, DATE '1582-10-15' AS born")
	lookUp := c.joinsAll()
	for key, want := range map[string]string{"version": "3.5.1", "legacyDateTime": "", "timeZone": "Europe/Paris", "legacyINT96": "absent"} {
		if got := lookUp(spark + key); got != want {
			t.Errorf("%s is %q, not %q", key, got, want)
		}
	}

	c.put("b.parquet", "i AS k, DATE '1582-10-14' AS born")
	c.refuses(c.at(""), "calendar", `"born"`, "a.parquet", "b.parquet")
	c.put("b.parquet", "i AS k, TIMESTAMPTZ '1850-01-01' AS seen", footer(spark+"version", "2.4.8"))
	c.refuses(c.at(""), "time zone", `"seen"`, "a.parquet", "b.parquet")
	// The right table's key is not in the output, but is compared with the left's.
	write(t, c.Right+"/a.parquet", "SELECT DATE '1000-01-06' AS born")
	c.On = []string{"born"}
	c.refuses(c.at("a.parquet"), "calendar", "variants/a.parquet", "samples/a.parquet")
}

func arrowSchema(t *testing.T, fields ...arrow.Field) string {
	var message bytes.Buffer
	must(t, ipc.NewWriter(&message, ipc.WithSchema(arrow.NewSchema(fields, nil))).Close())
	return base64.StdEncoding.EncodeToString(message.Bytes())
}

func TestArrowAndPandasTypesAreCarriedOverOrRefused(t *testing.T) {
	field := func(name string, of arrow.DataType) arrow.Field {
		return arrow.Field{Name: name, Type: of, Nullable: true}
	}
	enum := field("grade", &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Uint8, ValueType: arrow.BinaryTypes.LargeString})
	enum.Metadata = arrow.MetadataFrom(map[string]string{"_PL_ENUM_VALUES2": "1;b1;a"})
	waits := field("waits", arrow.ListOfField(field("element", arrow.FixedWidthTypes.Duration_ms)))
	seen := field("seen", &arrow.TimestampType{Unit: arrow.Microsecond, TimeZone: "Asia/Tokyo"})

	c := newTableTrial(t, false)
	c.put("a.parquet", "i::INT AS k, [i] AS waits, TIMESTAMPTZ '2020-01-01' AS seen", footer(
		"ARROW:schema", arrowSchema(t, field("k", arrow.PrimitiveTypes.Int32), waits, seen),
		"pandas", `{"index_columns": ["k"], "columns": [{"name": "k", "field_name": "k", "pandas_type": "int32", "numpy_type": "Int32"}]}`))
	c.put("b.parquet", "i AS k, {n: 1.5::DECIMAL(9, 2), m: MAP {'a': i::UTINYINT}} AS grade")
	write(t, c.Right+"/a.parquet", "SELECT if(i > 0, 'a', NULL) AS grade, i AS k FROM range(9) t(i)",
		footer("ARROW:schema", arrowSchema(t, enum, field("k", arrow.PrimitiveTypes.Int64))))
	lookUp := c.joinsAll()

	reader, err := ipc.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(lookUp("ARROW:schema"))))
	must(t, err)
	plain := arrow.StructOf(field("n", &arrow.Decimal128Type{Precision: 9, Scale: 2}),
		field("m", arrow.MapOf(arrow.BinaryTypes.String, arrow.PrimitiveTypes.Uint8)))
	enum.Name = "grade_1"
	want := arrow.NewSchema([]arrow.Field{field("k", arrow.PrimitiveTypes.Int64), waits, seen, field("grade", plain), enum}, nil)
	if got := reader.Schema(); !got.Equal(want) {
		t.Errorf("got %v, want %v", got, want)
	}
	inArrow, _ := reader.Schema().Metadata().GetValue("pandas")
	for _, pandas := range []string{lookUp("pandas"), inArrow} {
		c.mentions(pandas, `"numpy_type":"Int64"`, `"index_columns":[]`)
	}

	c.put("c.parquet", "i AS k, [i] AS waits")
	c.refuses(c.at(""), "a duration in ms", `"waits"`, "a.parquet", "c.parquet")
	write(t, c.Right+"/a.parquet", "SELECT 1::BIGINT AS k", footer("ARROW:schema", arrowSchema(t, field("k", arrow.FixedWidthTypes.Duration_s))))
	c.put("c.parquet", "i AS k", footer("ARROW:schema", arrowSchema(t, field("k", arrow.FixedWidthTypes.Duration_ms))))
	c.refuses(c.at("c.parquet"), "a duration in ms", "a duration in s")
}

func TestKeysOfDifferentExtensionTypesAreRefused(t *testing.T) {
	period := func(frequency string) string {
		return footer("ARROW:schema", arrowSchema(t, arrow.Field{Name: "k", Type: arrow.PrimitiveTypes.Int64, Metadata: arrow.MetadataFrom(
			map[string]string{"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": `{"freq": "` + frequency + `"}`})}))
	}
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k", period("M"))
	c.bothRefuse(c.at(""), "cannot be compared", `"M"`)
	write(t, c.Right+"/a.parquet", "SELECT 1::BIGINT AS k", period("D"))
	c.bothRefuse(c.at(""), "cannot be compared", `"M"`, `"D"`)
	write(t, c.Right+"/a.parquet", "SELECT 1::BIGINT AS k", period("M"))
	c.joinsAll()
}

func TestSignedAndUnsignedIntegersOf128BitsAreNotMixed(t *testing.T) {
	// Arrow's library has no such integers. These schemas are from Polars, for one column k.
	const (
		signed   = "/////3YAAAAEAAAA8v///xQAAAAEAAEAAAAKAAsACAAKAAQA+P///wwAAAAIAAgAAAAEAAEAAAAEAAAA7P///zgAAAAgAAAAGAAAAAECAAAQABIABAAQABEACAAAAAwAAAAAAPT///+AAAAAAQAAAAgACQAEAAgAAQAAAGsA"
		unsigned = "/////3IAAAAEAAAA8v///xQAAAAEAAEAAAAKAAsACAAKAAQA+P///wwAAAAIAAgAAAAEAAEAAAAEAAAA7P///zQAAAAgAAAAGAAAAAECAAAQABIABAAQABEACAAAAAwAAAAAAPb///+AAAAAAAAGAAgABAABAAAAawA="
		allOnes  = "unhex(repeat('ff', 16)) AS k"
	)
	c := newTableTrial(t, false)
	c.put("a.parquet", allOnes, footer("ARROW:schema", signed))
	write(t, c.Right+"/a.parquet", "SELECT "+allOnes, footer("ARROW:schema", unsigned))
	c.bothRefuse(c.at(""), "cannot be compared", "128")
	write(t, c.Right+"/a.parquet", "SELECT "+allOnes, footer("ARROW:schema", signed))
	c.joinsAll()
	c.put("b.parquet", allOnes, footer("ARROW:schema", unsigned))
	c.bothRefuse(c.at(""), "128", "a.parquet", "b.parquet")
}

func TestAFullJoinKeepsThePandasDtypeOfItsKey(t *testing.T) {
	dtype := func(name string) string {
		return footer("pandas", `{"columns": [{"field_name": "k", "numpy_type": "`+name+`"}]}`)
	}
	c := newTableTrial(t, false)
	c.How = "full"
	for _, keys := range []struct{ left, leftDtype, right, want string }{
		{"INT", "Int32", "BIGINT", "Int64"}, {"BIGINT", "object", "BIGINT", "Int64"}, {"UBIGINT", "UInt64", "BIGINT", "absent"},
	} {
		c.put("a.parquet", "nullif(i, 0)::"+keys.left+" AS k", dtype(keys.leftDtype))
		write(t, c.Right+"/a.parquet", "SELECT 9007199254740993::"+keys.right+" AS k", dtype("Int64"))
		c.run(t, 2, "--overwrite")
		c.mentions(footerOf(t, c.out, "pandas"), keys.want)
	}
}

func TestAFullJoinsKeyMeansWhatBothKeysMeant(t *testing.T) {
	wait := arrow.Field{Name: "k", Type: arrow.FixedWidthTypes.Duration_ms, Nullable: true}
	described := wait
	described.Metadata = arrow.MetadataFrom(map[string]string{"comment": "how long"})
	c := newTableTrial(t, false)
	for name, field := range map[string]arrow.Field{"wait": wait, "described": described} {
		c.put(name+".parquet", "i AS k", footer("ARROW:schema", arrowSchema(t, field)))
	}
	schema := arrow.NewSchema([]arrow.Field{{Name: "k", Type: arrow.Null, Nullable: true}}, nil)
	var nothing bytes.Buffer
	must(t, pqarrow.WriteTable(array.NewTableFromSlice(schema, [][]arrow.Array{{array.NewNull(1)}}), &nothing, 1, nil, pqarrow.DefaultWriterProps()))
	c.putText("nothing.parquet", nothing.String())

	for _, pair := range [][2]string{{"wait", "described"}, {"wait", "nothing"}, {"nothing", "wait"}} {
		out := c.newOut()
		if result := command.Run(t, c.env(), "join", "--left", c.at(pair[0]+".parquet"), "--right", c.at(pair[1]+".parquet"),
			"--on", "k", "--how", "full", "--out", out, "--workers", "1"); result.Status != 0 {
			t.Fatal(result)
		}
		reader, err := ipc.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(footerOf(t, out, "ARROW:schema"))))
		must(t, err)
		if got := reader.Schema().Field(0).Type; !arrow.TypeEqual(got, wait.Type) {
			t.Errorf("the key of %v is %v, not %v", pair, got, wait.Type)
		}
	}
}

func TestSparksIntervalsAndGeometriesAreCarriedOver(t *testing.T) {
	const key = "org.apache.spark.sql.parquet.row.metadata"
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, i AS wait, ST_AsWKB('POINT(1 2)'::GEOMETRY) AS site", footer(
		key, `{"type": "struct", "fields": [{"name": "wait", "type": "interval day to second", "nullable": true, "metadata": {}}]}`,
		"geo", `{"version": "1.1.0", "primary_column": "site",
			"columns": {"site": {"encoding": "WKB", "geometry_types": ["Point"], "edges": "planar", "bbox": [1, 2, 1, 2]}}}`))
	lookUp := c.joinsAll()
	c.mentions(lookUp(key), `"name":"wait","type":"interval day to second"`, `"name":"label","type":"string"`)
	c.mentions(lookUp("geo"), `"site":{"edges":"planar","encoding":"WKB","geometry_types":[]}`)
}

func TestAKeyWithACollationIsRefused(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "'A' AS k", footer("org.apache.spark.sql.parquet.row.metadata",
		`{"fields": [{"name": "k", "type": "string", "metadata": {"__COLLATIONS": {"k": "spark.UTF8_LCASE"}}}]}`))
	write(t, c.Right+"/a.parquet", "SELECT 'a' AS k")
	c.refuses(c.at(""), `"k"`, "UTF8_LCASE")
}

func TestAPandasIndexThatNoColumnHoldsIsRefusedIfItHasAName(t *testing.T) {
	const metadata = `{"index_columns": [{"kind": "range", "name": %s, "start": 0, "stop": 50, "step": 1}]}`
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k", footer("pandas", fmt.Sprintf(metadata, "null")))
	c.joinsAll()
	c.put("a.parquet", "i AS k", footer("pandas", fmt.Sprintf(metadata, `"sample"`)))
	c.refuses(c.at(""), `"sample"`, "index=True")
}

func TestAnOrderedCategoricalIsRefusedUnlessItIsLeftOut(t *testing.T) {
	parallel(t)
	grade := arrow.Field{Name: "grade", Nullable: true, Type: &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String, Ordered: true}}
	for _, metadata := range []string{
		footer("ARROW:schema", arrowSchema(t, arrow.Field{Name: "k", Type: arrow.PrimitiveTypes.Int64, Nullable: true}, grade)),
		footer("pandas", `{"columns": [{"field_name": "grade", "pandas_type": "categorical", "numpy_type": "int8", "metadata": {"ordered": true}}]}`),
	} {
		j := newJob(t, false)
		j.On = []string{"k"}
		write(t, j.Left+"/a.parquet", "SELECT i AS k, 'low' AS grade FROM range(5) t(i)", metadata)
		write(t, j.Right+"/a.parquet", "SELECT 1::BIGINT AS k")
		if result, r := j.attempt(t, 1); result.Status != 2 || !strings.Contains(r.Reason, `"grade"`) || !strings.Contains(r.Reason, "as_unordered") {
			t.Error(result)
		}
		j.LeftColumns = []string{"k"}
		j.run(t, 1, "--overwrite")
	}
}

func TestPandasIsNotToldOfSecondsIfAnotherFileHasMilliseconds(t *testing.T) {
	c := newTableTrial(t, false)
	for _, unit := range []arrow.TimeUnit{arrow.Second, arrow.Millisecond} {
		schema := arrowSchema(t, arrow.Field{Name: "k", Type: arrow.PrimitiveTypes.Int64}, arrow.Field{Name: "seen", Type: &arrow.TimestampType{Unit: unit}})
		c.put(fmt.Sprint(int(unit), ".parquet"), "i AS k, TIMESTAMP_MS '2024-02-29' AS seen", footer("ARROW:schema", schema, "pandas",
			`{"columns": [{"field_name": "k", "numpy_type": "int64"}, {"field_name": "seen", "numpy_type": "datetime64[`+unit.String()+`]"}]}`))
		c.mentions(c.joinsAll()("pandas"), "datetime64["+unit.String()+"]")
	}
}

func TestACategoricalOfIntegersThatGetsNullsStaysExactInPandas(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, 9007199254740993 AS code",
		footer("pandas", `{"columns": [{"field_name": "code", "pandas_type": "categorical", "numpy_type": "int8"}]}`))
	c.put("b.parquet", "i AS k")
	c.mentions(c.joinsAll()("pandas"), `"code","pandas_type":"int64","numpy_type":"Int64"`)
}

func TestPythonsOwnIntegersThatGetNullsStayExactInPandas(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, 9007199254740993 AS code",
		footer("pandas", `{"columns": [{"field_name": "code", "pandas_type": "object", "numpy_type": "object"}]}`))
	c.put("b.parquet", "i AS k")
	c.mentions(c.joinsAll()("pandas"), `"code","pandas_type":"int64","numpy_type":"Int64"`)
}

func TestACategoricalOfTimesTakesTheZoneThatAnotherFileStates(t *testing.T) {
	const columns = "i AS k, TIMESTAMPTZ '2024-02-29 00:00:00+00' AS seen"
	c := newTableTrial(t, false)
	c.put("a.parquet", columns, footer("pandas", `{"columns": [{"field_name": "seen", "pandas_type": "categorical", "numpy_type": "int8"}]}`))
	c.put("b.parquet", columns,
		footer("pandas", `{"columns": [{"field_name": "seen", "pandas_type": "datetimetz", "metadata": {"timezone": "Asia/Tokyo"}}]}`))
	c.mentions(c.joinsAll()("pandas"), "Asia/Tokyo")
}

// pyarrow's set_column keeps the dtype of the column that it replaces.
func TestPandasIsNotToldThatAColumnOfAnotherTypeIsBoolean(t *testing.T) {
	var entries []string
	for _, name := range []string{"flag", "code", "label", "tags"} {
		entries = append(entries, `{"field_name": "`+name+`", "pandas_type": "bool", "numpy_type": "bool"}`)
	}
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, true AS flag, 9007199254740993 AS code, 'a' AS label, [true] AS tags",
		footer("pandas", `{"columns": [`+strings.Join(entries, ", ")+`]}`))
	c.put("b.parquet", "i AS k")
	told := c.joinsAll()("pandas")
	c.mentions(told, `"flag","pandas_type":"bool","numpy_type":"boolean"`)
	c.mentions(told, `"code","pandas_type":"int64","numpy_type":"Int64"`)
	if strings.Count(told, "boolean") != 1 {
		t.Errorf("pandas is told %s", told)
	}
}

func TestSparksDigitsOfATimeAreKeptOnlyIfAllFilesAgree(t *testing.T) {
	const key = "org.apache.spark.sql.parquet.row.metadata"
	c := newTableTrial(t, false)
	put := func(name, other string) {
		c.put(name, "i AS k, TIME '12:00:01' AS a, TIME '12:00:02' AS b", footer("org.apache.spark.version", "4.3.0",
			key, `{"fields": [{"name": "a", "type": "time(3)"}, {"name": "b", "type": "`+other+`"}]}`))
	}
	put("a.parquet", "time(3)")
	put("b.parquet", "time(6)")
	put("c.parquet", "time(3)")
	c.mentions(footerOf(t, c.succeeds(), key), `"name":"a","type":"time(3)"`, `"name":"b","type":"time(6)"`)
}
