package verify

import (
	"fmt"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// A valueType is what a leaf holds. A list or map has only Logical.
type valueType struct {
	Physical format.Type `json:"physical"`
	Width    int         `json:"width,omitempty"`   // in bytes, if all values have one
	Logical  string      `json:"logical,omitempty"` // the annotation, unless Bits says it
	Bits     int         `json:"bits,omitempty"`    // of an integer
	Unsigned bool        `json:"unsigned,omitempty"`
	// Keys can be compared if they are of one family. Their values count units
	// of ten to the minus Scale.
	Family string `json:"family,omitempty"`
	Scale  int    `json:"scale,omitempty"`
	Digits int    `json:"digits,omitempty"` // of a decimal
	IsUTC  bool   `json:"utc,omitempty"`
}

const (
	familyBoolean   = "boolean"
	familyBytes     = "string"
	familyDate      = "date"
	familyNull      = "null" // has no values, so it goes with any other
	familyNumber    = "number"
	familyTime      = "time"
	familyTimestamp = "timestamp"
)

func integerType(bits int, unsigned bool) valueType {
	if bits == 64 {
		return valueType{Physical: format.Int64, Width: 8, Bits: bits, Unsigned: unsigned, Family: familyNumber}
	}
	return valueType{Physical: format.Int32, Width: 4, Bits: bits, Unsigned: unsigned, Family: familyNumber}
}

func typeOf(e *format.SchemaElement) valueType {
	var t valueType
	if e.NumChildren.V <= 0 {
		t = bareType(e.Type.V, int(e.TypeLength.V))
	}
	annotation := annotationOf(e)
	if annotation == nil {
		return t
	}
	t.Logical, t.Bits = annotation.String(), 0
	switch a := annotation.(type) {
	case *format.IntType:
		t.Logical, t.Bits, t.Unsigned = "", int(a.BitWidth), !a.IsSigned
	case *format.DecimalType:
		t.Family, t.Scale, t.Digits = familyNumber, int(a.Scale), int(a.Precision)
	case *format.NullType:
		t.Family = familyNull
	case *format.DateType:
		t.Family = familyDate
	case *format.TimeType:
		t.Family, t.Scale, t.IsUTC = familyTime, scaleOf(a.Unit), a.IsAdjustedToUTC
	case *format.TimestampType:
		t.Family, t.Scale, t.IsUTC = familyTimestamp, scaleOf(a.Unit), a.IsAdjustedToUTC
	}
	return t
}

func bareType(physical format.Type, length int) valueType {
	t := valueType{Physical: physical}
	switch physical {
	case format.Boolean:
		t.Family = familyBoolean
	case format.Int32:
		return integerType(32, false)
	case format.Int64:
		return integerType(64, false)
	case format.Int96:
		t.Width, t.Family, t.Scale = 12, familyTimestamp, 9
	case format.Float:
		t.Width = 4
	case format.Double:
		t.Width = 8
	case format.ByteArray:
		t.Family = familyBytes
	case format.FixedLenByteArray:
		t.Width, t.Family = length, familyBytes
	}
	return t
}

type interval struct{}

func (interval) String() string { return "INTERVAL" }

// annotationOf returns an element's logical type, which older writers give as a converted type.
func annotationOf(e *format.SchemaElement) fmt.Stringer {
	if e.LogicalType.Value != nil {
		return e.LogicalType.Value
	}
	if !e.ConvertedType.Valid {
		return nil
	}
	millis, micros := format.TimeUnit{Value: &format.MilliSeconds{}}, format.TimeUnit{Value: &format.MicroSeconds{}}
	return map[deprecated.ConvertedType]fmt.Stringer{
		deprecated.UTF8:            &format.StringType{},
		deprecated.Map:             &format.MapType{},
		deprecated.List:            &format.ListType{},
		deprecated.Enum:            &format.EnumType{},
		deprecated.Decimal:         &format.DecimalType{Scale: e.Scale.V, Precision: e.Precision.V},
		deprecated.Date:            &format.DateType{},
		deprecated.TimeMillis:      &format.TimeType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimeMicros:      &format.TimeType{IsAdjustedToUTC: true, Unit: micros},
		deprecated.TimestampMillis: &format.TimestampType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimestampMicros: &format.TimestampType{IsAdjustedToUTC: true, Unit: micros},
		deprecated.Uint8:           &format.IntType{BitWidth: 8},
		deprecated.Uint16:          &format.IntType{BitWidth: 16},
		deprecated.Uint32:          &format.IntType{BitWidth: 32},
		deprecated.Uint64:          &format.IntType{BitWidth: 64},
		deprecated.Int8:            &format.IntType{BitWidth: 8, IsSigned: true},
		deprecated.Int16:           &format.IntType{BitWidth: 16, IsSigned: true},
		deprecated.Int32:           &format.IntType{BitWidth: 32, IsSigned: true},
		deprecated.Int64:           &format.IntType{BitWidth: 64, IsSigned: true},
		deprecated.Json:            &format.JsonType{},
		deprecated.Bson:            &format.BsonType{},
		deprecated.Interval:        interval{},
	}[e.ConvertedType.V]
}

func scaleOf(unit format.TimeUnit) int {
	return map[string]int{"MILLIS": 3, "MICROS": 6, "NANOS": 9}[unit.String()]
}

func (t valueType) String() string {
	physical := t.Physical.String()
	if t.Physical == format.FixedLenByteArray {
		physical += fmt.Sprintf("(%d)", t.Width)
	}
	switch {
	case t.Unsigned:
		return fmt.Sprintf("UINT%d", t.Bits)
	case t.Bits > 0:
		return fmt.Sprintf("INT%d", t.Bits)
	case t.Logical != "":
		return t.Logical + " as " + physical
	}
	return physical
}

// widen returns the value whose low bytes, as many as the type has, are those of word.
func (t *valueType) widen(word uint64) uint64 {
	switch {
	case t.Width == 8:
		return word
	case t.Unsigned:
		return uint64(uint32(word))
	}
	return uint64(int32(word))
}

func (t valueType) isFloat() bool { return t.Physical == format.Float || t.Physical == format.Double }

func (t valueType) hasUnit() bool {
	return (t.Family == familyTime || t.Family == familyTimestamp) && t.Physical != format.Int96
}

// decimalType is stored as DuckDB would, which has none of over 38 digits.
func decimalType(digits, scale int) (_ valueType, ok bool) {
	e := format.SchemaElement{LogicalType: format.LogicalType{Value: &format.DecimalType{Precision: int32(digits), Scale: int32(scale)}}}
	e.Type.V, e.TypeLength.V = format.FixedLenByteArray, 16
	if digits <= 9 {
		e.Type.V = format.Int32
	} else if digits <= 18 {
		e.Type.V = format.Int64
	}
	return typeOf(&e), digits <= 38
}

// uniteTypes returns the narrowest type that holds the values of both, if there is one.
func uniteTypes(a, b valueType) (valueType, bool) {
	switch {
	case a == b || b.Family == familyNull:
		return a, true
	case a.Family == familyNull:
		return b, true
	case a.isFloat() && b.isFloat():
		return bareType(format.Double, 0), true
	case a.Digits > 0 && b.Digits > 0:
		scale := max(a.Scale, b.Scale)
		return decimalType(max(a.Digits-a.Scale, b.Digits-b.Scale)+scale, scale)
	case a.hasUnit() && b.hasUnit():
		if b.Scale > a.Scale {
			a, b = b, a
		}
		return a, a.Family == b.Family && a.IsUTC == b.IsUTC
	case a.Bits == 0 || b.Bits == 0:
		return a, false
	case a.Unsigned == b.Unsigned:
		return integerType(max(a.Bits, b.Bits), a.Unsigned), true
	case a.Unsigned:
		a, b = b, a
	}
	bits := max(a.Bits, 2*b.Bits)
	return integerType(bits, false), bits <= 64
}
