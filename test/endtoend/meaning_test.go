package endtoend

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"github.com/apache/arrow-go/v18/arrow"

	"lockstep/test/command"
	"lockstep/test/duck"
)

// succeeds joins the whole left table, has verify agree with and without workers, and returns the output's location.
func (c tableTrial) succeeds(flags ...string) (out string) {
	c.Helper()
	out = c.newOut()
	if result := c.join(c.at(""), out, flags...); result.Status != 0 {
		c.Fatal(result)
	}
	check := append([]string{"verify", "--left", c.at(""), "--right", c.Right, "--on", strings.Join(c.On, ","), "--out", out}, flags...)
	command.Succeed(c.T, nil, check...)
	command.Succeed(c.T, nil, append(check, "--workers", "2")...)
	return out
}

// wantValues checks the distinct values of an expression in an output, in order and with commas between them.
func (c tableTrial) wantValues(out, expression, want string) {
	c.Helper()
	query := fmt.Sprintf("SELECT string_agg(coalesce(v, '-'), ',' ORDER BY v) FROM (SELECT DISTINCT (%s)::VARCHAR AS v FROM %s)", expression, duck.Table(out))
	if got := value[string](c.T, query); got != want {
		c.Errorf("%s has the values %s, not %s", expression, got, want)
	}
}

func TestAFilterSeesAPartitionKeyInItsOwnTablesType(t *testing.T) {
	for _, test := range []struct{ values, rightType, where, want string }{
		{"1 5 10 22", "VARCHAR", "k BETWEEN '1' AND '5'", "1,5"},
		{"1 5 10 NULL", "VARCHAR", "k > 5 OR k IS NULL", "10"},
		{"2024-02-29 2024-03-01", "VARCHAR", "k > DATE '2024-02-29'", "2024-03-01"},
		{"true false", "BOOLEAN", "k > 'maybe'", "true"},
		{"true false", "BOOLEAN", "NOT k", "false"},
		{"true false", "BOOLEAN", "k = TRUE", "true"},
	} {
		t.Run(test.where, func(t *testing.T) {
			c := newTableTrial(t, false)
			for k := range strings.FieldsSeq(test.values) {
				c.put("k="+k+"/p.parquet", "i AS pos")
			}
			write(t, c.Right+"/a.parquet", fmt.Sprintf("SELECT unnest(string_split('%s', ' '))::%s AS k", test.values, test.rightType))
			c.wantValues(c.succeeds("--left-where", test.where), "k", test.want)
		})
	}
}

func TestAnEscapedSpellingOfNULLIsAString(t *testing.T) {
	c := newTableTrial(t, false)
	for _, site := range []string{"%5F_HIVE_DEFAULT_PARTITION__", "__HIVE_DEFAULT_PARTITION__", "%4EULL", "7"} {
		c.put("site="+site+"/p.parquet", "i AS k")
	}
	c.wantValues(c.succeeds(), "site", "7,NULL,__HIVE_DEFAULT_PARTITION__,-")
}

func TestAPartitionIsNotNamedSoThatReadersTakeItForSomethingElse(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, ['7', 'NULL', 'null', 'a._COPYING_', NULL][1 + i % 5] AS code")
	c.Left = c.succeeds("--partition-by", "code")
	for _, name := range []string{"%4EULL", "%6Eull", "a._COPYING%5F"} {
		if _, err := os.Stat(c.Left + "/code=" + name); err != nil {
			t.Error(err)
		}
	}
	c.wantValues(c.succeeds(), "code", "7,NULL,a._COPYING_,null,-")
}

func TestNumbersThatStandForSomethingElseCannotBePartitionColumns(t *testing.T) {
	c := newTableTrial(t, false)
	month := arrow.Field{Name: "v", Type: arrow.PrimitiveTypes.Int64, Metadata: arrow.MetadataFrom(map[string]string{"ARROW:extension:name": "pandas.period"})}
	k := arrow.Field{Name: "k", Type: arrow.PrimitiveTypes.Int64}
	for phrase, metadata := range map[string]string{
		"pandas.period": footer("ARROW:schema", arrowSchema(t, k, month)),
		"a duration":    footer("ARROW:schema", arrowSchema(t, k, arrow.Field{Name: "v", Type: arrow.FixedWidthTypes.Duration_ms})),
		"interval day":  footer("org.apache.spark.sql.parquet.row.metadata", `{"fields": [{"name": "v", "type": "interval day"}]}`),
	} {
		c.put("a.parquet", "i AS k, i % 2 AS v", metadata)
		if result := c.join(c.at(""), c.newOut(), "--partition-by", "v"); result.Status != 2 || !strings.Contains(result.Stderr, phrase) {
			t.Error(result)
		}
	}
}

func TestAPathThatAnyStatisticContradictsIsRefused(t *testing.T) {
	c := newTableTrial(t, false)
	for path, stored := range map[string]string{
		"v=2024-01-01": "DATE '2024-01-01' + (i // 4999)::INT", "v=chr12": "'chr1'", "v=chr1": "if(i = 4999, 'chr12', 'chr1')",
		"v=7": "nullif(7, i)", "v=01": "2", "v=4294967297": "1::INT",
		"v=true": "false", "v=false": "i % 2 = 0", "v=0.5": "0.25::DOUBLE", "v=1.5": "(1.5 + i // 4999)::FLOAT", "v=NULL": "1::DOUBLE",
		"v=2024-01-02": "TIMESTAMP '2024-01-02' + to_seconds(i)", "v=20-29": "20 + i % 10",
	} {
		write(t, c.Left+"/"+path+"/a.parquet", "SELECT i AS k, "+stored+" AS v FROM range(5000) t(i)", "ROW_GROUP_SIZE 2048")
		c.bothRefuse(c.at(path+"/*"), `"v"`, path)
	}
	if result := c.join(c.at("v=7/*"), c.newOut(), "--left-columns", "k"); result.Status != 0 {
		t.Errorf("a job that does not read the column gives %s", result)
	}
	c.put("right/v=01/b=true/f=0.1/z=0/t=2024-01-02 03%3A00%3A00/a.parquet", "i AS k, 1 AS v, true AS b, 0.1::FLOAT AS f, 0::DOUBLE AS z, TIMESTAMP '2024-01-02 03:00' AS t")
	c.joins(c.at("right"), c.read("hive_partitioning = false", "right/**/*.parquet"))
}

// Polars 1 and DuckDB 1 give an enum the bounds of all its categories, whichever of them a file has.
func TestAPathIsNotRefusedForStatisticsThatTheRowsDoNotBearOut(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("v=b/a.parquet", "i AS k, 'b' AS v")
	changeFooter(t, c.Left+"/v=b/a.parquet", func(footer *format.FileMetaData) {
		s := &footer.RowGroups[0].Columns[1].MetaData.Statistics
		s.Min, s.Max, s.MinValue, s.MaxValue = nil, nil, []byte("a"), []byte("c")
	})
	c.joins(c.at(""), c.read("hive_partitioning = false", "*/*"))
}

func TestPandasIsToldOfTheNullsThatOtherFilesBringAndOfEveryTime(t *testing.T) {
	c := newTableTrial(t, false)
	entry := func(name string) string {
		return fmt.Sprintf(`{"name": %q, "field_name": %[1]q, "pandas_type": "int64", "numpy_type": "int64"}`, name)
	}
	c.put("a.parquet", "i AS k, i AS lacking, i AS gaps", footer("pandas", `{"columns": [`+entry("k")+","+entry("lacking")+","+entry("gaps")+"]}"))
	c.put("b.parquet", "i AS k, nullif(i, 3) AS gaps, DATE '2024-02-29' AS day, {seen: TIMESTAMPTZ '2024-02-29'} AS s")
	c.mentions(c.joinsAll()("pandas"), `"k","pandas_type":"int64","numpy_type":"int64"`,
		`"lacking","pandas_type":"int64","numpy_type":"Int64"`, `"gaps","pandas_type":"int64","numpy_type":"Int64"`,
		`"day","pandas_type":"datetime"`, `"s.seen","pandas_type":"datetimetz","numpy_type":"datetime64[us]","metadata":{"timezone":"UTC"}`)
}

func TestAColumnThatIsAllNullInAFileTakesTheOthersType(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, TIMESTAMP '9999-12-31' AS valid_to, 1::INT AS n")
	c.put("b.parquet", "i AS k, NULL::TIMESTAMP_NS AS valid_to, NULL::BIGINT AS n")
	c.wantValues(c.succeeds(), "year(valid_to) || typeof(n)", "9999INTEGER,-")
}

func TestAMemberThatIsAllNullInAFileTakesTheOthersType(t *testing.T) {
	for _, order := range [][2]string{{"a", "b"}, {"b", "a"}} {
		t.Run(order[0], func(t *testing.T) {
			c := newTableTrial(t, false)
			c.put(order[0]+".parquet", "i AS k, {t: TIMESTAMP '9999-12-31'} AS s, {n: 1, wide: 3, word: 'x', l: [{a: 1}]} AS u")
			c.put(order[1]+".parquet", "i AS k, NULL::STRUCT(t TIMESTAMP_NS) AS s, {word: NULL::INT, n: 2, wide: NULL::BIGINT, l: NULL::INT} AS u")
			c.wantValues(c.succeeds(), "concat(year(s.t), u.word, u.n, u.l[1].a, typeof(u.wide))", "2BIGINT,9999x11BIGINT")
		})
	}
}

func TestAMemberThatIsAllNullDoesNotSetTheOthersAtOdds(t *testing.T) {
	for _, order := range []string{"abc", "bac", "cab"} {
		t.Run(order, func(t *testing.T) {
			c := newTableTrial(t, false)
			c.put(order[:1]+".parquet", "i AS k, {v: NULL::BIGINT} AS s")
			c.put(order[1:2]+".parquet", "i AS k, {v: 1::UINTEGER} AS s")
			c.put(order[2:]+".parquet", "i AS k, {v: 18446744073709551615::UBIGINT} AS s")
			c.wantValues(c.succeeds(), "concat(typeof(s.v), s.v)", "UBIGINT,UBIGINT1,UBIGINT18446744073709551615")
		})
	}
}

// Outputs that earlier versions wrote lack such members, and must still be found right.
func TestAFileWithNoRowsAddsNoMembersIfItDisagreesOnOneThatIsAllNull(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, {n: 1, v: NULL::INT} AS s")
	write(t, c.Left+"/b.parquet", "SELECT 1::BIGINT AS k, {n: 1, v: 'x', added: 1} AS s WHERE false")
	c.wantValues(c.succeeds(), "contains(typeof(s), 'added')::VARCHAR", "false")
}

func TestNoFileIsPublishedThatAnInputsGlobWouldFind(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("night/site=b7/a.parquet", "i AS k")
	// Only the rows show that the output has such a directory.
	result := c.join(c.at("*/*b?/*.parquet"), c.Left+"/out", "--partition-by", "site")
	if published, _ := filepath.Glob(c.Left + "/out/site=*/*"); result.Status == 0 || len(published) > 0 {
		t.Errorf("%q were published by %s", published, result)
	}
	c.mentions(result.Stderr, "would be a part of the input")
	// The glob would match that job's files, so no other job may read it as if they were not missing.
	c.refuses(c.at("*/*b?/*.parquet"), "out is the output of a job that has not finished")
	must(t, os.RemoveAll(c.Left+"/out"))
	if result := c.join(c.at("*/*b?/*.parquet"), c.Left+"/other", "--partition-by", "k"); result.Status != 0 {
		t.Error(result)
	}
}

func TestAHiddenOutputMayHaveNamesThatAnInputsGlobMatches(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("night/site=b7/a.parquet", "i AS k")
	if result := c.join(c.at("*/*b?/*.parquet"), c.Left+"/_out", "--partition-by", "site"); result.Status != 0 {
		t.Error(result)
	}
}

func TestAMemberThatIsAllNullInAFileTakesTheOthersArrowType(t *testing.T) {
	k := arrow.Field{Name: "k", Type: arrow.PrimitiveTypes.Int64}
	typed := func(member arrow.DataType) string {
		return footer("ARROW:schema", arrowSchema(t, k, arrow.Field{Name: "s", Type: arrow.StructOf(arrow.Field{Name: "v", Type: member, Nullable: true}), Nullable: true}))
	}
	for _, order := range [][2]string{{"a", "b"}, {"b", "a"}} {
		t.Run(order[0], func(t *testing.T) {
			c := newTableTrial(t, false)
			c.put(order[0]+".parquet", "i AS k, {v: i} AS s", typed(arrow.FixedWidthTypes.Duration_ms))
			want := footerOf(t, c.succeeds(), "ARROW:schema")
			c.put(order[1]+".parquet", "i AS k, {v: NULL::BIGINT} AS s", typed(arrow.FixedWidthTypes.Duration_s))
			if footerOf(t, c.succeeds(), "ARROW:schema") != want {
				t.Error("the file without values has changed the output's Arrow schema")
			}
		})
	}
}

func TestVerifyAcceptsATypeThatOnlyAFileWithoutValuesAsksFor(t *testing.T) {
	const row = "i AS k, 1.5::%s AS d, {n: 1, t: TIMESTAMP '2024-02-29 00:00:0%d'::%s} AS s"
	c := newTableTrial(t, false)
	c.put("a.parquet", fmt.Sprintf(row, "DECIMAL(4, 1)", 1, "TIMESTAMP_MS"))
	c.put("b.parquet", "NULL::BIGINT AS k, NULL::DECIMAL(9, 3) AS d, {n: 1, t: NULL::TIMESTAMP} AS s")
	write(t, c.Right+"/a.parquet", "SELECT i AS k FROM range(50) t(i)")
	for _, test := range []struct {
		decimal   string
		second    int
		timestamp string
		status    int
	}{
		{"DECIMAL(4, 1)", 1, "TIMESTAMP_MS", 0},
		{"DECIMAL(4, 1)", 1, "TIMESTAMP", 0},
		{"DECIMAL(9, 3)", 1, "TIMESTAMP", 0},
		{"DECIMAL(9, 3)", 2, "TIMESTAMP", 1},
		{"DECIMAL(9, 3)", 1, "TIMESTAMP_NS", 1},
		{"DECIMAL(9, 4)", 1, "TIMESTAMP", 1},
		{"DECIMAL(3, 1)", 1, "TIMESTAMP", 1},
	} {
		out := c.newOut()
		write(t, out+"/a.parquet", "SELECT "+fmt.Sprintf(row, test.decimal, test.second, test.timestamp)+" FROM range(50) t(i)")
		check := []string{"verify", "--left", c.Left, "--right", c.Right, "--on", "k", "--out", out, "--rows-only"}
		if test.status == 0 && test.decimal == "DECIMAL(9, 3)" {
			command.Succeed(t, nil, append(check, "--workers", "2")...)
		}
		if result := command.Run(t, nil, check...); result.Status != test.status {
			t.Errorf("%+v gives %s", test, result)
		}
	}
}

func TestAFileWithNoRowsAddsMembersButChangesNoType(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, {until: [TIMESTAMP '9999-12-31']} AS s")
	write(t, c.Left+"/b.parquet", "SELECT 1::BIGINT AS k, {added: 1, until: [TIMESTAMP_NS '2024-02-29']} AS s WHERE false")
	c.wantValues(c.succeeds(), "year(s.until[1]) || typeof(s.added)", "9999INTEGER")
}

func TestAFileWithNoRowsMayHaveOtherTypesInsideAColumn(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, [7] AS l, {a: 8} AS s, MAP {1: 9} AS m")
	write(t, c.Left+"/b.parquet", "SELECT 1::BIGINT AS k, ['x'] AS l, {a: 'x', b: 1} AS s, MAP {'x': 1} AS m WHERE false")
	c.wantValues(c.succeeds(), "concat(l[1], s.a, m[1])", "789")
}

// respell replaces some bytes of a file, as DuckDB writes only UTF-8.
func respell(t *testing.T, path string, pairs ...string) {
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.NewReplacer(pairs...).Replace(string(data))), 0o644))
}

func TestPartitionValuesAndFiltersKeepBytesThatAreNotUTF8(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("name=M%FCller/p.parquet", "1 AS n")
	c.put("name=M%F6ller/p.parquet", "2 AS n")
	c.put("name=Meier/p.parquet", "3 AS n")
	write(t, c.Right+"/a.parquet", `SELECT unnest(['M\xFCller'::BLOB, 'M\xF6ller'::BLOB, 'Meier'::BLOB]) AS name, unnest([10, 20, 30]) AS partner`)
	c.On = []string{"name"}
	c.wantValues(c.succeeds("--left-columns", "n"), "n + partner", "11,22,33")
	c.wantValues(c.succeeds("--left-columns", "n", "--left-where", "name <> 'M\xfcller'"), "n + partner", "22,33")
}

func TestColumnNamesKeepBytesThatAreNotUTF8(t *testing.T) {
	const size, greetings = "Gr\xf6\xdfe", "Gr\xfc\xdfe"
	c := newTableTrial(t, false)
	for file, name := range map[string]string{"a.parquet": size, "b.parquet": greetings} {
		c.put(file, "i AS k, i AS placeholder")
		respell(t, c.Left+"/"+file, "placeholder", name+"______")
	}
	for _, flags := range [][]string{nil, {"--left-columns", greetings + "______," + size + "______"}} {
		files, _ := filepath.Glob(c.succeeds(flags...) + "/*.parquet")
		data, err := os.ReadFile(files[0])
		must(t, err)
		if !bytes.Contains(data, []byte(size)) || !bytes.Contains(data, []byte(greetings)) {
			t.Errorf("with %q, a column is gone", flags)
		}
	}
	if result := c.join(c.at(""), c.newOut(), "--partition-by", size+"______"); result.Status != 2 {
		t.Error(result)
	}
}

func TestARepetitionThatIsWrittenAsABooleanIsUnderstood(t *testing.T) {
	// fastparquet wrote this with has_nulls="infer": k is 1, 2, 3 and required, and v is "a", NULL, "c".
	data, err := os.ReadFile("testdata/boolean-repetitions.parquet")
	must(t, err)
	c := newTableTrial(t, false)
	c.putText("a.parquet", string(data))
	out := c.succeeds()
	c.wantValues(out, "k || coalesce(v, '-')", "1a,2-,3c")
	query := "SELECT string_agg(DISTINCT repetition_type) FROM parquet_schema(" + duck.Quote(out+"/*.parquet") + ") WHERE name = 'k'"
	if got := value[string](t, query); got != "REQUIRED" {
		t.Errorf("k is %q", got)
	}
}
