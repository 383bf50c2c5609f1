package verify

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

func TestALongFilterTakesOneWordOfARow(t *testing.T) {
	var regions []string
	for i := range 500 {
		regions = append(regions, fmt.Sprintf("(chrom = %d AND pos BETWEEN %d AND %d)", i%22, i*5000, i*5000+900))
	}
	number := integerType(64, false)
	f, err := parseFilter(strings.Join(regions, " OR "), &table{Columns: []node{{Name: "chrom", valueType: number}, {Name: "pos", valueType: number}}})
	if err != nil || f.words != 1 {
		t.Fatalf("it takes %d words: %v", f.words, err)
	}
	words, terms := [][]uint64{make([]uint64, 3)}, make([]uint64, 3)
	for column, stored := range [][]uint64{{3, 3, 4}, {15_900, 15_901, 15_900}} {
		f.rulers[column].hasher(number)(&values{words: stored}, terms)
		for row, term := range terms {
			words[0][row] += term
		}
	}
	for row, want := range []truth{isTrue, isFalse, isFalse} {
		if got := f.root(words, row); got != want {
			t.Errorf("row %d is %d, not %d", row, got, want)
		}
	}
}

func TestADecimalWithADamagedScaleStopsTheCheck(t *testing.T) {
	price := format.SchemaElement{Type: thrift.New(format.Int32), LogicalType: format.LogicalType{Value: &format.DecimalType{Precision: 9, Scale: 1 << 30}}}
	if _, err := parseSchema([]format.SchemaElement{{NumChildren: thrift.New(int32(1))}, price}); err == nil {
		t.Error("it was taken")
	}
}
