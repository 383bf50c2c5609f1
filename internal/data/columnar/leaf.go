package columnar

import (
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// Kind is what a leaf's values mean, whichever of Parquet's two generations of
// annotations said so.
type Kind uint8

// The kinds.
const (
	Other     Kind = iota // passes through, and has no order: INT96, intervals, geometry...
	Bool                  // one byte, 0 or 1
	Int                   // signed, little-endian, Width 4 or 8
	Uint                  // unsigned, little-endian, Width 4 or 8
	Float                 // Width 4 or 8
	String                // also enums and JSON
	Binary                // variable or fixed width
	UUID                  // Width 16
	Date                  // days, as an Int
	Time                  // Units since midnight, as an Int
	Timestamp             // Units since 1970, as an Int
	Decimal               // as an Int if Physical is Int32 or Int64, else big-endian two's complement
	Null                  // has no values: what a writer calls a column in which it saw only nulls
)

// Leaf describes one column of values.
type Leaf struct {
	Path           []string
	Physical       format.Type
	Width          int // bytes in a value, or 0 if that varies
	MaxDef, MaxRep uint8
	InheritsNulls  bool // it is required itself, but a struct or a list around it can be NULL
	Kind           Kind
	Bits           int   // of an Int or Uint: how many of them its values may use
	Precision      int   // of a Decimal
	Scale          int   // of a Decimal
	Unit           int64 // nanoseconds in a tick of a Time or Timestamp
	UTC            bool  // of a Time or Timestamp
	Zoned          bool  // it is UTC by the newer kind of annotation. Readers take one with only the older kind to have no zone

	steps    []pathStep // one for each name in Path
	isRecord bool       // its values are rows that a Layout has packed
}

// A null takes a whole slot, so a damaged width could take all memory.
const maxWidth = 16 << 20

// No engine has decimals of more digits than PostgreSQL. Ten is raised to that power, so a damaged number could take for ever.
const maxDigits = 1000

var physicals = [...]struct {
	width int
	kind  Kind
}{
	format.Boolean: {1, Bool}, format.Int32: {4, Int}, format.Int64: {8, Int}, format.Int96: {12, Other},
	format.Float: {4, Float}, format.Double: {8, Float}, format.ByteArray: {0, Binary}, format.FixedLenByteArray: {0, Binary},
}

// describe fills in what e says of the leaf's values.
func (l *Leaf) describe(e *format.SchemaElement) error {
	l.Physical, l.InheritsNulls = e.Type.V, e.RepetitionType.V != format.Optional && l.MaxDef > l.MaxRep
	if !e.Type.Valid || l.Physical < 0 || int(l.Physical) >= len(physicals) {
		return fmt.Errorf("column %q has no known type", l.Name())
	}
	l.Width, l.Kind = physicals[l.Physical].width, physicals[l.Physical].kind
	if l.Physical == format.FixedLenByteArray {
		l.Width = int(e.TypeLength.V)
		if l.Width <= 0 || l.Width > maxWidth {
			return fmt.Errorf("column %q has values of %d bytes", l.Name(), l.Width)
		}
	}
	// An annotation that does not suit the physical type leaves the values without meaning.
	integer, binary, annotated := l.Kind == Int, l.Kind == Binary, Other
	bits := 8 * l.Width
	switch t := annotation(e).(type) {
	case nil:
		annotated = l.Kind
	case *format.IntType:
		bits = min(bits, int(t.BitWidth))
		annotated = only(integer, Uint)
		if t.IsSigned {
			annotated = only(integer, Int)
		}
	case *format.StringType, *format.EnumType, *format.JsonType:
		annotated = only(binary, String)
	case *format.NullType:
		annotated = only(l.MaxDef > 0, Null)
	case *format.BsonType:
		annotated = only(binary, Binary)
	case *format.UUIDType:
		annotated = only(l.Width == 16, UUID)
	case *format.DateType:
		annotated = only(integer, Date)
	case *format.DecimalType:
		annotated, l.Precision, l.Scale = only(integer || binary, Decimal), int(t.Precision), int(t.Scale)
	case *format.TimeType:
		l.Unit, l.UTC = nanoseconds(t.Unit), t.IsAdjustedToUTC
		annotated = only(integer, Time)
	case *format.TimestampType:
		l.Unit, l.UTC = nanoseconds(t.Unit), t.IsAdjustedToUTC
		annotated = only(integer, Timestamp)
	}
	if (annotated == Time || annotated == Timestamp) && l.Unit == 0 {
		return fmt.Errorf("column %q has no known unit of time", l.Name())
	}
	if annotated == Decimal && (l.Scale < 0 || l.Scale > l.Precision || l.Precision > maxDigits) {
		return fmt.Errorf("column %q is a decimal of %d digits, with %d after its point", l.Name(), l.Precision, l.Scale)
	}
	l.Kind, l.Zoned = annotated, l.UTC && e.LogicalType.Value != nil
	if l.Kind == Int || l.Kind == Uint {
		l.Bits = max(bits, 8)
	}
	return nil
}

func only(suits bool, k Kind) Kind {
	if suits {
		return k
	}
	return Other
}

func nanoseconds(u format.TimeUnit) int64 {
	if u.Value == nil {
		return 0
	}
	return u.Value.Duration().Nanoseconds()
}

// Name returns the leaf's path, with dots.
func (l *Leaf) Name() string { return strings.Join(l.Path, ".") }

// interval has no counterpart among the newer annotations.
type interval struct{}

func (interval) String() string { return "INTERVAL" }

var (
	millis = format.TimeUnit{Value: &format.MilliSeconds{}}
	micros = format.TimeUnit{Value: &format.MicroSeconds{}}

	converted = map[deprecated.ConvertedType]fmt.Stringer{
		deprecated.UTF8: &format.StringType{}, deprecated.Enum: &format.EnumType{},
		deprecated.Json: &format.JsonType{}, deprecated.Bson: &format.BsonType{},
		deprecated.Map: &format.MapType{}, deprecated.List: &format.ListType{},
		deprecated.Date: &format.DateType{}, deprecated.Interval: interval{},
		deprecated.TimeMillis:      &format.TimeType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimeMicros:      &format.TimeType{IsAdjustedToUTC: true, Unit: micros},
		deprecated.TimestampMillis: &format.TimestampType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimestampMicros: &format.TimestampType{IsAdjustedToUTC: true, Unit: micros},
	}
)

// annotation returns e's logical type in the newer terms, or nil.
func annotation(e *format.SchemaElement) fmt.Stringer {
	c, ok := e.ConvertedType.Get()
	switch {
	case e.LogicalType.Value != nil:
		return e.LogicalType.Value
	case !ok:
		return nil
	case c == deprecated.Decimal:
		return &format.DecimalType{Scale: e.Scale.V, Precision: e.Precision.V}
	case c >= deprecated.Uint8 && c <= deprecated.Int64:
		return &format.IntType{BitWidth: 8 << ((c - deprecated.Uint8) % 4), IsSigned: c >= deprecated.Int8}
	default:
		return converted[c]
	}
}

// leafType spells a leaf's type the same way whichever writer annotated it.
func leafType(e *format.SchemaElement) string {
	physical := e.Type.V.String()
	if e.Type.V == format.FixedLenByteArray {
		physical += fmt.Sprintf("(%d)", e.TypeLength.V)
	}
	switch t := annotation(e).(type) {
	case nil:
		return physical
	case *format.IntType:
		if t.IsSigned && int(t.BitWidth) == 8*physicals[e.Type.V].width {
			return physical
		}
	case *format.StringType:
		if e.Type.V == format.ByteArray {
			return t.String()
		}
	}
	return fmt.Sprintf("%v in %s", annotation(e), physical)
}
