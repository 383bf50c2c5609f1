package columnar

import (
	"math"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

func TestADecimalWithImpossibleDigitsIsRefused(t *testing.T) {
	for decimal, valid := range map[format.DecimalType]bool{
		{Precision: 9, Scale: 9}: true, {Precision: 76}: true,
		{Precision: 9, Scale: math.MaxInt32}: false, {Precision: 9, Scale: math.MinInt32}: false, {Precision: math.MaxInt32, Scale: math.MaxInt32}: false,
	} {
		e := format.SchemaElement{Name: "price", Type: thrift.New(format.ByteArray), LogicalType: format.LogicalType{Value: &decimal}}
		if _, err := NewSchema([]format.SchemaElement{{NumChildren: thrift.New(int32(1))}, e}); (err == nil) != valid {
			t.Errorf("%+v gave %v", decimal, err)
		}
	}
}
