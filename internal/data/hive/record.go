package hive

// A path does not say whether 1 is a number or a string, so each file's footer has the types of its partition columns.

import (
	"encoding/json"
	"maps"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

const recordKey = "lockstep.partitions"

// Recorded returns a footer's metadata with the partition columns added, if there are any.
func (l *Layout) Recorded(metadata map[string]string) map[string]string {
	if len(l.InPath) == 0 {
		return metadata
	}
	text, _ := json.Marshal(l.Columns()) // It has only strings.
	all := map[string]string{recordKey: string(text)}
	maps.Copy(all, metadata)
	return all
}

// RecordOf returns what Recorded added to a file. Another writer may have carried that over to a table with other partitions.
func RecordOf(f *parquet.File) string {
	if !strings.HasPrefix(f.Writer, "lockstep ") {
		return ""
	}
	return f.Metadata[recordKey]
}

// typesByName undoes TypeName.
var typesByName = map[string]columnar.Spec{
	"string": {Kind: columnar.String}, "bool": {Kind: columnar.Bool}, "date32": {Kind: columnar.Date},
	"int8": {Kind: columnar.Int, Width: 1}, "int16": {Kind: columnar.Int, Width: 2}, "int32": {Kind: columnar.Int, Width: 4}, "int64": {Kind: columnar.Int, Width: 8},
	"uint8": {Kind: columnar.Uint, Width: 1}, "uint16": {Kind: columnar.Uint, Width: 2}, "uint32": {Kind: columnar.Uint, Width: 4}, "uint64": {Kind: columnar.Uint, Width: 8},
}

// RecordedType returns the type that a record gives a partition column.
func RecordedType(record, name string) (_ columnar.Spec, ok bool) {
	var columns []Column
	_ = json.Unmarshal([]byte(record), &columns) // A file with no record has no columns.
	for _, c := range columns {
		if spec, known := typesByName[c.Type]; known && columnar.SameName(c.Name, name) {
			return spec, true
		}
	}
	return columnar.Spec{}, false
}
