package expr

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/annotation"
)

// A Kind is one of DuckDB's types, without its parameters. Plans store its number, so a new one goes last.
type Kind uint8

// The kinds. Those from TinyInt to Double are the numbers.
const (
	Null Kind = iota // of a bare NULL, which fits any type
	Boolean
	TinyInt
	SmallInt
	Integer
	BigInt
	HugeInt
	UTinyInt
	USmallInt
	UInteger
	UBigInt
	Decimal
	Float
	Double
	Varchar
	Blob
	UUID
	Date
	Timestamp
	TimestampNS
	TimestampTZ // its time zone is UTC
	TimestampTZNS
	Time
	TimeNS
	Interval // only as a constant that is added or subtracted
	Struct
	List
	Map   // cannot be compared
	Other // can only be passed on, or tested for NULL
)

var kindNames = [...]string{
	"NULL", "BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT", "DECIMAL", "FLOAT", "DOUBLE",
	"VARCHAR", "BLOB", "UUID", "DATE", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS", "TIME", "TIME_NS", "INTERVAL", "STRUCT", "LIST", "MAP", "OPAQUE",
}

var kindAliases = map[string]Kind{
	"BOOL": Boolean, "INT1": TinyInt, "INT2": SmallInt, "SHORT": SmallInt, "INT": Integer, "INT4": Integer, "INT32": Integer, "INT8": BigInt, "INT64": BigInt, "LONG": BigInt,
	"NUMERIC": Decimal, "DEC": Decimal, "REAL": Float, "FLOAT4": Float, "FLOAT8": Double, "DOUBLE PRECISION": Double,
	"TEXT": Varchar, "STRING": Varchar, "CHAR": Varchar, "BYTEA": Blob,
	"DATETIME": Timestamp, "TIMESTAMP WITHOUT TIME ZONE": Timestamp, "TIMESTAMPTZ": TimestampTZ,
}

func (k Kind) isInteger() bool   { return TinyInt <= k && k <= UBigInt }
func (k Kind) isUnsigned() bool  { return UTinyInt <= k && k <= UBigInt }
func (k Kind) isExact() bool     { return TinyInt <= k && k <= Decimal }
func (k Kind) isFloat() bool     { return k == Float || k == Double }
func (k Kind) isNumber() bool    { return TinyInt <= k && k <= Double }
func (k Kind) isBytes() bool     { return Varchar <= k && k <= UUID || k == Other }
func (k Kind) hasDate() bool     { return Date <= k && k <= TimestampTZNS }
func (k Kind) hasZone() bool     { return k == TimestampTZ || k == TimestampTZNS }
func (k Kind) isTimeOfDay() bool { return k == Time || k == TimeNS }
func (k Kind) isNested() bool    { return Struct <= k && k <= Map }
func (k Kind) floatBits() int    { return 32 << (k - Float) }

// A decimal has at most mostDigits, of which 64 bits hold wordDigits.
const mostDigits, wordDigits = 38, 18

// A Type is what DuckDB would call a value. Every type has NULL among its values.
type Type struct {
	Kind      Kind
	Precision int      `json:",omitempty"` // of a Decimal
	Scale     int      `json:",omitempty"` // of a Decimal
	Children  []Type   `json:",omitempty"` // a Struct's members, a List's element, or a Map's Struct of key and value
	Names     []string `json:",omitempty"` // of a Struct's members
	Stored    []byte   `json:",omitempty"` // of Other: a marshalled schema of one such column
	JSON      bool     `json:",omitempty"` // of a Varchar that a file says is JSON. No CAST names it.
	Variant   bool     `json:",omitempty"` // of a Struct that a file says is one. It can only be passed on, or tested for NULL.
	// Required says which Children cannot be NULL. It is kept only in a variant, whose readers insist on it.
	Required []bool `json:",omitempty"`

	meaning    *annotation.Column
	unreadable error
}

// UnreadableType returns the type of a column that cannot be read, as when files disagree on it. No operation takes it.
// A plan stores it as NULL, and has it only where nothing reads it.
func UnreadableType(why error) Type { return Type{unreadable: why} }

// Unreadable returns why values of the type cannot be read, or nil.
func (t Type) Unreadable() error { return t.unreadable }

// Meaning returns what the footers add to the type and its parts, such as the unit of a duration, or nil. Package meaning
// keeps it while a query is bound, and spells out in the tree whatever follows from it. So Equal ignores it, and no plan has it.
func (t Type) Meaning() *annotation.Column { return t.meaning }

// WithMeaning returns the type with another Meaning.
func (t Type) WithMeaning(c *annotation.Column) Type {
	t.meaning = c
	return t
}

// ParseType returns the type that a CAST names, in any case, such as "double precision", or "DECIMAL" with 15 and 2.
func ParseType(name string, parameters ...int) (Type, error) {
	name = strings.ToUpper(name)
	kind, ok := kindAliases[name]
	if i := slices.Index(kindNames[:Interval], name); i > 0 {
		kind, ok = Kind(i), true
	}
	switch {
	case !ok:
		return Type{}, fmt.Errorf("the type %s is not supported; these are: %s", name, strings.Join(kindNames[Boolean:Interval], ", "))
	case kind == Decimal && len(parameters) == 0:
		return decimal(wordDigits, 3), nil
	case kind == Decimal:
		p := append(slices.Clip(parameters), 0)
		if len(parameters) > 2 || p[0] < 1 || p[0] > mostDigits || p[1] < 0 || p[1] > p[0] {
			return Type{}, fmt.Errorf("a DECIMAL has 1 to %d digits, and at most all of them come after the point", mostDigits)
		}
		return decimal(p[0], p[1]), nil
	case len(parameters) > 1, len(parameters) == 1 && kind != Varchar: // DuckDB ignores the length of a VARCHAR.
		return Type{}, fmt.Errorf("the type %s is supported only without parameters", name)
	}
	return Type{Kind: kind}, nil
}

func decimal(precision, scale int) Type {
	return Type{Kind: Decimal, Precision: precision, Scale: scale}
}

var integerDigits = [...]int{TinyInt: 3, SmallInt: 5, Integer: 10, BigInt: 19, HugeInt: 38, UTinyInt: 3, USmallInt: 5, UInteger: 10, UBigInt: 20}

// wholeDigits returns how many digits an exact number can have before its point.
func (t Type) wholeDigits() int {
	if t.Kind.isInteger() {
		return integerDigits[t.Kind]
	}
	return t.Precision - t.Scale
}

// Equal reports whether two types are the same.
func (t Type) Equal(u Type) bool {
	return t.Kind == u.Kind && t.Precision == u.Precision && t.Scale == u.Scale && t.JSON == u.JSON && t.Variant == u.Variant && slices.Equal(t.Required, u.Required) &&
		slices.EqualFunc(t.Children, u.Children, Type.Equal) && slices.Equal(t.Names, u.Names) && slices.Equal(t.Stored, u.Stored)
}

// Ordered reports whether values of the type can be compared, and so be keys of a join, a group or a sort.
func (t Type) Ordered() bool {
	return t.Kind != Interval && t.Kind != Map && t.Kind != Other && !t.Variant && !slices.ContainsFunc(t.Children, func(c Type) bool { return !c.Ordered() })
}

// IsExact reports whether equal values of the type cannot be told apart, as 0.0 and -0.0 can.
func (t Type) IsExact() bool {
	return !t.Kind.isFloat() && !slices.ContainsFunc(t.Children, func(c Type) bool { return !c.IsExact() })
}

// String spells the type as DuckDB does, but quotes no names.
func (t Type) String() string {
	if t.unreadable != nil {
		return "UNREADABLE"
	}
	if t.JSON {
		return "JSON"
	}
	if t.Variant {
		return "VARIANT"
	}
	switch t.Kind {
	case Decimal:
		return fmt.Sprintf("DECIMAL(%d,%d)", t.Precision, t.Scale)
	case List:
		return t.Children[0].String() + "[]"
	case Map:
		return fmt.Sprintf("MAP(%v, %v)", t.Children[0].Children[0], t.Children[0].Children[1])
	case Struct:
		var members []string
		for i, member := range t.Children {
			members = append(members, t.Names[i]+" "+member.String())
		}
		return "STRUCT(" + strings.Join(members, ", ") + ")"
	}
	return kindNames[t.Kind]
}
