// Package arrow reads and writes the schema that pyarrow, pandas and Polars keep
// in a Parquet footer, where it says what Parquet's own types cannot: that an
// integer is a duration, or which time zone a timestamp is shown in.
//
// It is Arrow's IPC message for a schema, in base64. The numbers here are those
// of Arrow's Schema.fbs and Message.fbs.
package arrow

// Key is the footer's key for the schema.
const Key = "ARROW:schema"

// Field is a column, or a part of one.
type Field struct {
	Name     string
	Nullable bool
	Type     Type
	// Index is the integer type of a dictionary-encoded field, and otherwise zero.
	Index Type
	// Ordered says that the dictionary's order is that of its values. Encode leaves it out.
	Ordered  bool
	Metadata map[string]string
	Children []Field
}

// Type is a member of Arrow's union of types.
type Type struct {
	ID ID
	// Params are the type's numbers, in the order of its table. See the IDs.
	Params [3]int32
	Zone   string // of a Timestamp
}

// ID says which type. Types that have no name here pass through too.
type ID byte

// The types, with their Params.
const (
	Null            ID = 1
	Int             ID = 2 // bits, 1 if signed
	Float           ID = 3 // 0 for half, 1 for single, 2 for double precision
	Binary          ID = 4
	String          ID = 5
	Bool            ID = 6
	Decimal         ID = 7  // precision, scale, bits
	Date            ID = 8  // 0 for days, 1 for milliseconds
	Time            ID = 9  // unit, bits
	Timestamp       ID = 10 // unit
	Interval        ID = 11 // unit
	List            ID = 12
	Struct          ID = 13
	FixedSizeBinary ID = 15 // bytes
	FixedSizeList   ID = 16 // elements
	Map             ID = 17 // 1 if keys are sorted; the one child is a Struct of key and value
	Duration        ID = 18 // unit
)

// The units of time.
const (
	Second = iota
	Millisecond
	Microsecond
	Nanosecond
)

// A param is a number in a type's table.
type param struct {
	bytes    int
	fallback int32 // its value if the table leaves it out
}

// params has those of each type that has any.
var params = map[ID][]param{
	Int:             {{4, 0}, {1, 0}},
	Float:           {{2, 0}},
	Decimal:         {{4, 0}, {4, 0}, {4, 128}},
	Date:            {{2, Millisecond}},
	Time:            {{2, Millisecond}, {4, 32}},
	Timestamp:       {{2, 0}},
	Interval:        {{2, 0}},
	FixedSizeBinary: {{4, 0}},
	FixedSizeList:   {{4, 0}},
	Map:             {{1, 0}},
	Duration:        {{2, Millisecond}},
}

// The slots of the tables that are used, and the values that mark a message.
const (
	messageVersion, messageKind, messageHeader = 0, 1, 2
	schemaFields, schemaMetadata               = 1, 2
	fieldName, fieldNullable, fieldTypeID      = 0, 1, 2
	fieldType, fieldDictionary                 = 3, 4
	fieldChildren, fieldMetadata               = 5, 6
	dictionaryID, dictionaryIndex              = 0, 1
	dictionaryOrdered                          = 2
	entryKey, entryValue                       = 0, 1
	timestampZone                              = 1

	version5, kindSchema = 4, 1
	continuation         = "\xff\xff\xff\xff"
)
