package expr

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

func TestNumbersThatNoFunctionTakesArePrintedAsNumbers(t *testing.T) {
	half, wide := &format.Float16Type{}, &format.DecimalType{Precision: 60, Scale: 2}
	for _, c := range []struct {
		annotation   format.LogicalTypeValue
		stored       []byte
		text, inJSON string
	}{
		{half, []byte{0, 0x3e}, "1.5", "1.5"},
		{half, []byte{0, 0x82}, "-3.0517578e-05", "-3.0517578e-05"},
		{half, []byte{0, 0xfc}, "-inf", `"-Infinity"`},
		{wide, bytes.Repeat([]byte{0xff}, 32), "-0.01", "-0.01"},
		{wide, append(append(make([]byte, 11), 1), make([]byte, 20)...), "14615016373309029182036848327162830196559325429.76", "14615016373309029182036848327162830196559325429.76"},
	} {
		e := format.SchemaElement{Name: "a", Type: thrift.New(format.FixedLenByteArray), TypeLength: thrift.New(int32(len(c.stored))), RepetitionType: thrift.New(format.Required)}
		e.LogicalType.Value = c.annotation
		schema := schemaOf(e)
		b := columnar.NewBatch(schema)
		b.Columns[0].Data = c.stored
		for asJSON, want := range map[bool]string{false: c.text, true: c.inJSON} {
			texts := must(must(NewPrinter(Column(0, TypesOf(schema)[0]), schema, asJSON)).Print(b, 1))
			if got, _ := texts.At(0); string(got) != want {
				t.Errorf("%x is printed as %s, not %s", c.stored, got, want)
			}
		}
	}
}
