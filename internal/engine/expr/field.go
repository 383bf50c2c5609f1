package expr

import (
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// TypesOf returns the types that DuckDB gives the fields of a schema.
func TypesOf(s *columnar.Schema) []Type {
	types := make([]Type, len(s.Fields))
	if len(types) > 0 {
		for i, stored := range s.Types() {
			types[i] = typeOf(stored)
		}
	}
	return types
}

func typeOf(stored columnar.Type) Type {
	members := Type{Kind: Struct}
	for _, child := range stored.Children {
		members.Children, members.Names = append(members.Children, typeOf(child)), append(members.Names, child.Name)
	}
	switch stored.Form {
	case columnar.Struct:
		if _, members.Variant = stored.Annotation.(*format.VariantType); members.Variant || looksLikeVariant(members) {
			return withRequired(members, stored)
		}
		return members
	case columnar.List:
		return Type{Kind: List, Children: members.Children}
	case columnar.Map:
		members.Names = []string{"key", "value"}
		return Type{Kind: Map, Children: []Type{members}}
	}
	leaf := stored.Leaf
	if kind := kindOf(leaf); kind != Other {
		_, isJSON := stored.Annotation.(*format.JsonType)
		return Type{Kind: kind, Precision: leaf.Precision, Scale: leaf.Scale, JSON: isJSON}
	}
	e := format.SchemaElement{Type: thrift.New(leaf.Physical), RepetitionType: thrift.New(format.Optional)}
	e.LogicalType.Value, _ = stored.Annotation.(format.LogicalTypeValue)
	if e.LogicalType.Value == nil && stored.Annotation != nil {
		e.ConvertedType.Set(deprecated.Interval) // the one annotation that has only the older form
	}
	if leaf.Physical == format.FixedLenByteArray {
		e.TypeLength.Set(int32(leaf.Width))
	}
	if d, ok := stored.Annotation.(*format.DecimalType); ok { // DuckDB goes by the older form.
		e.ConvertedType, e.Precision, e.Scale = thrift.New(deprecated.Decimal), thrift.New(d.Precision), thrift.New(d.Scale)
	}
	return Type{Kind: Other, Stored: schemaOf(e).Marshal()}
}

// looksLikeVariant reports whether a struct may be one of Spark 4.0, which says so only in the footer's metadata.
func looksLikeVariant(t Type) bool {
	i := slices.Index(t.Names, "metadata")
	return i >= 0 && t.Children[i].Kind == Blob && slices.Contains(t.Names, "value")
}

// withRequired sets Required in t and in all its parts, where any is.
func withRequired(t Type, stored columnar.Type) Type {
	if t.Kind != Struct && t.Kind != List {
		return t
	}
	required := make([]bool, len(t.Children))
	for i, child := range stored.Children {
		t.Children[i], required[i] = withRequired(t.Children[i], child), !child.Nullable
	}
	if slices.Contains(required, true) {
		t.Required = required
	}
	return t
}

func kindOf(l *columnar.Leaf) Kind {
	size := Kind(bits.Len(uint(l.Bits-1) / 8))
	switch {
	case l.Kind == columnar.Int:
		return TinyInt + size
	case l.Kind == columnar.Uint:
		return UTinyInt + size
	case l.Physical == format.Int96:
		return Timestamp
	case l.Precision > mostDigits, l.Kind == columnar.Time && l.Zoned:
		return Other
	case l.Kind == columnar.Timestamp && l.Zoned && l.Unit == 1:
		return TimestampTZNS
	case l.Kind == columnar.Timestamp && l.Zoned:
		return TimestampTZ
	case l.Kind == columnar.Timestamp && l.Unit == 1:
		return TimestampNS
	case l.Kind == columnar.Time && l.Unit == 1:
		return TimeNS
	}
	return [...]Kind{
		columnar.Other: Other, columnar.Null: Null, columnar.Bool: Boolean, columnar.Float: Float + Kind(l.Width/8), columnar.Decimal: Decimal,
		columnar.String: Varchar, columnar.Binary: Blob, columnar.UUID: UUID, columnar.Date: Date, columnar.Time: Time, columnar.Timestamp: Timestamp,
	}[l.Kind]
}

// Field returns the column in which Eval puts values of the type. It may be NULL, as may all its parts but a map's keys and those that are Required.
// TypesOf gives the type back, except that a HugeInt becomes DECIMAL(38,0).
// An Interval has no column: Compile refuses it.
func (t Type) Field(name string) columnar.Field { return schemaOf(t.elements(name)...).Fields[0] }

// schemaOf returns the schema of one field.
func schemaOf(elements ...format.SchemaElement) *columnar.Schema {
	return must(columnar.NewSchema(append([]format.SchemaElement{{NumChildren: thrift.New[int32](1)}}, elements...)))
}

// must is for errors that only a bug in this package can cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic("expr: " + err.Error())
	}
	return v
}

// elements returns the type in Parquet's form, as DuckDB would write it.
func (t Type) elements(name string) []format.SchemaElement {
	const none = -1
	var e format.SchemaElement
	var below []format.SchemaElement
	set := func(physical format.Type, logical format.LogicalTypeValue, older deprecated.ConvertedType) {
		e.LogicalType.Value = logical
		if physical != none {
			e.Type.Set(physical)
		}
		if physical == format.FixedLenByteArray {
			e.TypeLength.Set(16)
		}
		if older != none {
			e.ConvertedType.Set(older)
		}
	}
	micros, nanos := format.TimeUnit{Value: &format.MicroSeconds{}}, format.TimeUnit{Value: &format.NanoSeconds{}}
	switch k := t.Kind; k {
	case Boolean:
		set(format.Boolean, nil, none)
	case Null:
		set(format.Int32, &format.NullType{}, none)
	case Integer:
		set(format.Int32, nil, none)
	case BigInt, Interval:
		set(format.Int64, nil, none)
	case TinyInt, SmallInt:
		set(format.Int32, &format.IntType{BitWidth: 8 << (k - TinyInt), IsSigned: true}, deprecated.Int8+deprecated.ConvertedType(k-TinyInt))
	case UTinyInt, USmallInt, UInteger:
		set(format.Int32, &format.IntType{BitWidth: 8 << (k - UTinyInt)}, deprecated.Uint8+deprecated.ConvertedType(k-UTinyInt))
	case UBigInt:
		set(format.Int64, &format.IntType{BitWidth: 64}, deprecated.Uint64)
	case HugeInt:
		return decimal(mostDigits, 0).elements(name)
	case Decimal:
		physical := format.FixedLenByteArray
		if t.Precision <= wordDigits/2 {
			physical = format.Int32
		} else if t.Precision <= wordDigits {
			physical = format.Int64
		}
		e.Precision, e.Scale = thrift.New(int32(t.Precision)), thrift.New(int32(t.Scale))
		set(physical, &format.DecimalType{Precision: e.Precision.V, Scale: e.Scale.V}, deprecated.Decimal)
	case Float:
		set(format.Float, nil, none)
	case Double:
		set(format.Double, nil, none)
	case Varchar:
		if set(format.ByteArray, &format.StringType{}, deprecated.UTF8); t.JSON {
			set(format.ByteArray, &format.JsonType{}, deprecated.Json)
		}
	case Blob:
		set(format.ByteArray, nil, none)
	case UUID:
		set(format.FixedLenByteArray, &format.UUIDType{}, none)
	case Date:
		set(format.Int32, &format.DateType{}, deprecated.Date)
	case Timestamp, TimestampTZ:
		set(format.Int64, &format.TimestampType{IsAdjustedToUTC: k == TimestampTZ, Unit: micros}, deprecated.TimestampMicros)
	case TimestampNS, TimestampTZNS:
		set(format.Int64, &format.TimestampType{IsAdjustedToUTC: k.hasZone(), Unit: nanos}, none)
	case Time:
		set(format.Int64, &format.TimeType{Unit: micros}, deprecated.TimeMicros)
	case TimeNS:
		set(format.Int64, &format.TimeType{Unit: nanos}, none)
	case Struct:
		for i, member := range t.Children {
			elements := member.elements(t.Names[i])
			if t.Required != nil && t.Required[i] {
				elements[0].RepetitionType.Set(format.Required)
			}
			below = append(below, elements...)
		}
		if t.Variant {
			set(none, &format.VariantType{SpecificationVersion: 1}, none)
		}
	case List:
		set(none, &format.ListType{}, deprecated.List)
		below = Type{Kind: Struct, Children: t.Children, Names: []string{"element"}, Required: t.Required}.elements("list")
		below[0].RepetitionType.Set(format.Repeated)
	case Map:
		set(none, &format.MapType{}, deprecated.Map)
		below = t.Children[0].elements("key_value")
		below[0].RepetitionType.Set(format.Repeated)
		below[1].RepetitionType.Set(format.Required)
	case Other:
		e = must(columnar.ParseSchema(t.Stored)).Elements()[1]
	}
	if t.Kind.isNested() {
		e.NumChildren.Set(int32(len(t.Children)))
	}
	e.Name, e.RepetitionType = name, thrift.New(format.Optional)
	return append([]format.SchemaElement{e}, below...)
}
