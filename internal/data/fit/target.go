// Package fit turns the rows of a result into rows of a table that exists already, such as a Delta or an Iceberg
// table: its columns in its order, with its types, stored names and field ids, and the partition of each row.
//
// There is one rule: a value is written only if the table's type holds it exactly.
package fit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// A target describes a table. The Python package writes it, as JSON.
type target struct {
	Columns    []column
	Partitions []partition
}

// A column is also a member of a struct, the element of a list, or the key or the value of a map.
type column struct {
	// Name is the result's name for it, and Stored that in the files, if it is another.
	Name, Stored string
	ID           int32
	// Type is struct, list, map, decimal, fixed, or one of the primitives.
	Type                     string
	Precision, Scale, Length int32
	Required                 bool
	// Omitted says that only the file's partition has its value.
	Omitted  bool
	Children []column
}

func parse(description string) (t target, err error) {
	if err := json.Unmarshal([]byte(description), &t); err != nil {
		return t, fmt.Errorf("the description of the table to write into: %w", err)
	}
	return t, nil
}

// Directories returns the names of the columns that a Fit makes for a table's partitions. New reports a bad description.
func Directories(description string) (names []string) {
	t, _ := parse(description)
	for i := range t.Partitions {
		names = append(names, directory(i))
	}
	return names
}

func directory(partition int) string { return fmt.Sprint("p", partition) }

const unconverted deprecated.ConvertedType = -1

var micros = format.TimeUnit{Value: &format.MicroSeconds{}}

type storage struct {
	physical  format.Type
	converted deprecated.ConvertedType
	logical   format.LogicalTypeValue
}

var primitives = map[string]storage{
	"boolean":     {format.Boolean, unconverted, nil},
	"byte":        {format.Int32, deprecated.Int8, &format.IntType{BitWidth: 8, IsSigned: true}},
	"short":       {format.Int32, deprecated.Int16, &format.IntType{BitWidth: 16, IsSigned: true}},
	"int":         {format.Int32, unconverted, nil},
	"long":        {format.Int64, unconverted, nil},
	"float":       {format.Float, unconverted, nil},
	"double":      {format.Double, unconverted, nil},
	"string":      {format.ByteArray, deprecated.UTF8, &format.StringType{}},
	"binary":      {format.ByteArray, unconverted, nil},
	"fixed":       {format.FixedLenByteArray, unconverted, nil},
	"uuid":        {format.FixedLenByteArray, unconverted, &format.UUIDType{}},
	"date":        {format.Int32, deprecated.Date, &format.DateType{}},
	"time":        {format.Int64, unconverted, &format.TimeType{Unit: micros}},
	"timestamp":   {format.Int64, unconverted, &format.TimestampType{Unit: micros}},
	"timestamptz": {format.Int64, deprecated.TimestampMicros, &format.TimestampType{IsAdjustedToUTC: true, Unit: micros}},
}

const digitsIn4Bytes, digitsIn8Bytes, mostDigits = 9, 18, 38

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// appendElements appends c in Parquet's own form.
func (c column) appendElements(all []format.SchemaElement) (_ []format.SchemaElement, err error) {
	e := format.SchemaElement{Name: cmp.Or(c.Stored, c.Name), FieldID: c.ID, RepetitionType: thrift.New(format.Optional)}
	if c.Required {
		e.RepetitionType.Set(format.Required)
	}
	s, isPrimitive := primitives[c.Type]
	children, wrapper := int32(len(c.Children)), ""
	switch {
	case c.Type == "struct" && children > 0:
		s.converted = unconverted
	case c.Type == "list" && children == 1:
		s, wrapper = storage{converted: deprecated.List, logical: &format.ListType{}}, "list"
	case c.Type == "map" && children == 2:
		s, wrapper = storage{converted: deprecated.Map, logical: &format.MapType{}}, "key_value"
	case c.Type == "decimal" && children == 0 && c.Precision <= mostDigits:
		s = storage{format.FixedLenByteArray, deprecated.Decimal, &format.DecimalType{Precision: c.Precision, Scale: c.Scale}}
		e.Precision, e.Scale, c.Length = thrift.New(c.Precision), thrift.New(c.Scale), int32(powerOfTen(int(c.Precision)).BitLen()/8+1)
		if c.Precision <= digitsIn4Bytes {
			s.physical = format.Int32
		} else if c.Precision <= digitsIn8Bytes {
			s.physical = format.Int64
		}
	case !isPrimitive || children > 0:
		return nil, fmt.Errorf("the table's column %q has the type %s, which cannot be written", c.Name, c.Type)
	case c.Type == "uuid":
		c.Length = 16
	}
	if e.LogicalType.Value = s.logical; s.converted != unconverted {
		e.ConvertedType.Set(s.converted)
	}
	switch {
	case wrapper != "":
		e.NumChildren.Set(1)
		all = append(all, e)
		e = format.SchemaElement{Name: wrapper, RepetitionType: thrift.New(format.Repeated), NumChildren: thrift.New(children)}
	case children > 0:
		e.NumChildren.Set(children)
	default:
		if e.Type.Set(s.physical); s.physical == format.FixedLenByteArray {
			e.TypeLength.Set(c.Length)
		}
	}
	all = append(all, e)
	for _, child := range c.Children {
		if all, err = child.appendElements(all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (c column) typeName() string {
	if c.Type == "decimal" {
		return fmt.Sprintf("decimal(%d,%d)", c.Precision, c.Scale)
	}
	return cmp.Or(map[string]string{"timestamp": "a timestamp without a zone", "timestamptz": "a timestamp with a zone"}[c.Type], c.Type)
}
