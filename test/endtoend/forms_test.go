package endtoend

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

type listedCall struct {
	Depths []int64 `parquet:"depths,list"`
}

type rowOfLists struct {
	K     int64            `parquet:"k"`
	Calls []listedCall     `parquet:"calls,list"`
	Grid  [][]int64        `parquet:"grid,list" parquet-element:",list"`
	Info  map[string]int64 `parquet:"info"`
}

// listsInForm returns a file of two rows, in which form has rewritten the three elements of each list.
func listsInForm(t *testing.T, k int64, form func(list, entry, element format.SchemaElement) []format.SchemaElement) string {
	var file bytes.Buffer
	must(t, parquet.Write(&file, []rowOfLists{{k, []listedCall{{[]int64{k, 7}}, {}}, [][]int64{{}, {1, k}}, map[string]int64{"a": k}}, {K: k + 1}}))
	data := file.Bytes()
	start := len(data) - 8 - int(binary.LittleEndian.Uint32(data[len(data)-8:]))
	var footer format.FileMetaData
	must(t, thrift.Unmarshal(new(thrift.CompactProtocol), data[start:len(data)-8], &footer))
	for i := len(footer.Schema) - 1; i > 0; i-- {
		switch s := footer.Schema; s[i].LogicalType.Value.(type) {
		case *format.ListType:
			footer.Schema = slices.Replace(s, i, i+3, form(s[i], s[i+1], s[i+2])...)
		case *format.MapType:
			if k == 0 {
				s[i].LogicalType.Value, s[i].ConvertedType = nil, thrift.New(deprecated.MapKeyValue)
			}
		}
	}
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	must(t, err)
	return string(data[:start]) + string(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded)))) + "PAR1"
}

func TestAllFormsOfAListOrAMapAreOneType(t *testing.T) {
	type element = format.SchemaElement
	repeated := func(e element, name string) element {
		e.Name, e.RepetitionType = name, thrift.New(format.Repeated)
		return e
	}
	c := newTableTrial(t, false)
	c.putText("avro.parquet", listsInForm(t, 0, func(list, _, e element) []element { return []element{list, repeated(e, "array")} }))
	c.putText("thrift.parquet", listsInForm(t, 2, func(list, _, e element) []element { return []element{list, repeated(e, list.Name+"_tuple")} }))
	c.putText("standard.parquet", listsInForm(t, 4, func(list, entry, e element) []element { return []element{list, entry, e} }))
	c.putText("hive.parquet", listsInForm(t, 6, func(list, entry, e element) []element {
		entry.Name, e.Name = "bag", "array_element"
		return []element{list, entry, e}
	}))
	c.putText("protobuf.parquet", listsInForm(t, 8, func(list, entry, e element) []element {
		if list.Name == "grid" || list.Name == "element" { // It has no lists of lists.
			return []element{list, repeated(e, "other")}
		}
		return []element{repeated(e, list.Name)}
	}))
	const rows = `SELECT k, if(k % 2 = 0, [{depths: [k, 7]}, {depths: []}], []) AS calls, if(k % 2 = 0, [[], [1, k]], []) AS grid,
		if(k % 2 = 0, MAP {'a': k}, MAP {}) AS info FROM range(10) t(k)`
	c.joins(c.at(""), rows)
	c.joins(c.at("protobuf.parquet"), rows+" WHERE k >= 8")

	out := c.newOut()
	if result := c.join(c.at("protobuf.parquet"), out, "--how", "right"); result.Status != 0 {
		t.Fatal(result)
	}
	if padded := value[int64](t, "SELECT count(*) FROM '"+out+"/*.parquet' WHERE calls IS NULL"); padded != 98 {
		t.Errorf("%d lists are NULL", padded)
	}
}

func TestAnUnknownEncodingIsNamed(t *testing.T) {
	c := newTableTrial(t, false)
	var file bytes.Buffer
	must(t, parquet.Write(&file, []struct {
		K int64 `parquet:"k,delta"`
	}{{1}}, parquet.DataPageVersion(1)))
	const header = "\x15\x02\x15\x0a" // of a page with one value, whose encoding is 5
	for encoding, name := range map[byte]string{10: "the encoding ALP", 42: "the encoding with the number 42"} {
		c.putText("a.parquet", strings.Replace(file.String(), header, header[:3]+string([]byte{2 * encoding}), 1))
		c.mentions(c.join(c.at(""), c.newOut()).Stderr, name, `"k"`, "a.parquet")
	}
}

func TestMarkersInAnOutputAreLetBe(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("a.parquet", "i AS k, i % 2 AS odd")
		out := c.newOut()
		marking := c
		marking.Left = out
		markers := map[string]string{".snakemake_timestamp": "", "_READY": "", ".command.sh": "x", ".nextflow/history": "x", "odd=1/.DS_Store": "x"}
		for name, text := range markers {
			marking.putText(name, text)
		}
		for _, flags := range []string{"--partition-by odd", "--partition-by odd", "--overwrite"} {
			if result := c.join(c.at(""), out, strings.Fields(flags)...); result.Status != 0 {
				c.Fatal(result)
			}
		}
		for name := range markers {
			_, err := os.Stat(out + "/" + name)
			must(c.T, err)
		}
		c.joins(c.url(out), "FROM '"+out+"/*.parquet'")
		for _, name := range []string{".copy.parquet", ".hoodie/hoodie.properties", "_delta_log/.0.json.crc", "_started_1", "_temporary/0/_x"} {
			marking.putText(name, "")
			c.mentions(c.join(c.at(""), out).Stderr, "is in use", name)
			must(c.T, os.Remove(out+"/"+name))
		}
	})
}
