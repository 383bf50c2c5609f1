package columnar

import (
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// SchemaOf returns the schema of fields that were taken from other schemas.
func SchemaOf(fields ...Field) *Schema { return fromFields(fields) }

// Nullable returns s with NULL allowed in some fields. A View reads files in it as it does in s.
func (s *Schema) Nullable(fields ...int) *Schema {
	all := slices.Clone(s.Fields)
	for _, i := range fields {
		f := &all[i]
		f.elements = slices.Clone(f.elements)
		f.elements[0].RepetitionType.Set(format.Optional)
	}
	return fromFields(all)
}

// IsRequired reports whether the field cannot be NULL.
func (f Field) IsRequired() bool { return f.elements[0].RepetitionType.V == format.Required }

// Requiring undoes Nullable for some fields.
func (s *Schema) Requiring(required func(field int) bool) *Schema {
	all, changed := slices.Clone(s.Fields), false
	for i := range all {
		if f := &all[i]; required(i) && !f.IsRequired() {
			f.elements, changed = slices.Clone(f.elements), true
			f.elements[0].RepetitionType.Set(format.Required)
		}
	}
	if !changed {
		return s
	}
	return fromFields(all)
}

// Common returns a nullable field, named as a, whose type holds the values of two
// flat fields without rounding, if there is such a type.
func Common(a, b Field) (_ Field, ok bool) {
	e, ok := commonType(a.elements[0], b.elements[0])
	if !ok {
		return Field{}, false
	}
	e.FieldID = a.elements[0].FieldID
	e.RepetitionType.Set(format.Optional)
	return fromFields([]Field{{Name: a.Name, elements: []format.SchemaElement{e}}}).Fields[0], true
}

func commonType(a, b format.SchemaElement) (_ format.SchemaElement, ok bool) {
	x, y := Leaf{MaxDef: 1}, Leaf{MaxDef: 1}
	_, _ = x.describe(&a), y.describe(&b) // their schemas have been checked
	wider := node{SchemaElement: a}
	widened := wider.widen(&node{SchemaElement: b})
	switch {
	case widened:
		return wider.SchemaElement, true
	case x.Kind == Null:
		return b, true
	case y.Kind == Null:
		return a, true
	case x.wholeDigits() >= 0 && y.wholeDigits() >= 0:
		return commonDecimal(&x, &y)
	case x.Kind != y.Kind:
		return a, false
	case x.Kind == String, x.Kind == Binary:
		return Flat(Spec{Kind: x.Kind}).Fields[0].elements[0], true
	case y.Unit < x.Unit:
		return b, true
	}
	return a, x.Unit > 0
}

// wholeDigits returns how many digits a number can have before the point, or -1 if l has no exact numbers.
func (l *Leaf) wholeDigits() int {
	switch l.Kind {
	case Decimal:
		return l.Precision - l.Scale
	case Int:
		return len(fmt.Sprint(uint64(1) << (l.Bits - 1)))
	case Uint:
		return len(fmt.Sprint(^uint64(0) >> (64 - l.Bits)))
	}
	return -1
}

// commonDecimal is not ok for more digits than DuckDB and Spark can read.
func commonDecimal(x, y *Leaf) (e format.SchemaElement, ok bool) {
	const digitsIn4Bytes, digitsIn8Bytes, digitsIn16Bytes = 9, 18, 38
	scale := max(x.Scale, y.Scale)
	precision := max(x.wholeDigits(), y.wholeDigits()) + scale
	e = format.SchemaElement{ConvertedType: thrift.New(deprecated.Decimal), Precision: thrift.New(int32(precision)), Scale: thrift.New(int32(scale))}
	e.LogicalType.Value = &format.DecimalType{Precision: int32(precision), Scale: int32(scale)}
	switch {
	case precision <= digitsIn4Bytes:
		e.Type.Set(format.Int32)
	case precision <= digitsIn8Bytes:
		e.Type.Set(format.Int64)
	default:
		e.Type.Set(format.FixedLenByteArray)
		e.TypeLength.Set(16)
	}
	return e, precision <= digitsIn16Bytes
}
