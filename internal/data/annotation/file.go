package annotation

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

// A File is one of a table's files.
type File struct {
	Footer
	Schema   *columnar.Schema
	Rows     int64
	Metadata map[string]string
	// IsOwn says that a job wrote it as a part of a partitioned output.
	IsOwn     bool
	Constants []Constant
}

// A Constant is a column that has one value in all of a file's rows, such as a partition's. Value is nil for NULL.
type Constant struct {
	Name  string
	Value []byte
}

// A Footer tells what is known of a file's values. The methods are those of parquet.File.
type Footer interface {
	URL() string
	AllNull(field int) bool
	NoValues(leaf int) bool
	HasNulls(field int) (has, known bool)
	HasNullValues(ctx context.Context, field, leaf int) (bool, error)
	MayBeBelow(leaf int, limit int64) bool
	IsWithin(leaf int, low, high int64) bool
}

// A parsedFooter is a file with its metadata parsed. Metadata that cannot be parsed
// says nothing, as to most readers.
type parsedFooter struct {
	File
	*statements
}

// statements are what a footer says whatever its values are. Files that are alike share them.
type statements struct {
	types  []columnar.Type
	empty  map[*columnar.Leaf]bool // the leaves of nested fields that have no values
	arrow  []arrow.Field           // by field, or nil
	pandas pandasFrame
	enums  map[int][][]string // see enumsKey
	spark  struct{ Fields []sparkField }
	geo    struct{ Columns map[string]map[string]any }

	lostOrders     map[int][]string         // see lostOrdersKey
	partitionEnums map[string]string        // see partitionEnumsKey
	units          map[string]time.Duration // see unitsKey
}

// parseFooter is given the footer before, if there is one.
func parseFooter(f File, last *parsedFooter) *parsedFooter {
	empty := map[*columnar.Leaf]bool{}
	for i := range f.Schema.Leaves {
		if leaf := &f.Schema.Leaves[i]; len(leaf.Path) > 1 && f.Rows > 0 && f.NoValues(i) {
			empty[leaf] = true
		}
	}
	if last != nil && f.Schema == last.Schema && maps.Equal(f.Metadata, last.Metadata) && maps.Equal(empty, last.empty) {
		return &parsedFooter{f, last.statements}
	}
	w := &parsedFooter{f, &statements{types: f.Schema.Types(), empty: empty}}
	stated, _ := arrow.Decode(f.Metadata[arrow.Key])
	if len(stated) == len(w.types) {
		w.arrow = stated
	}
	_ = json.Unmarshal([]byte(f.Metadata[pandasKey]), &w.pandas)
	_ = json.Unmarshal([]byte(f.Metadata[sparkSchemaKey]), &w.spark)
	_ = json.Unmarshal([]byte(f.Metadata[geoKey]), &w.geo)
	_ = json.Unmarshal([]byte(f.Metadata[enumsKey]), &w.enums)
	_ = json.Unmarshal([]byte(f.Metadata[lostOrdersKey]), &w.lostOrders)
	_ = json.Unmarshal([]byte(f.Metadata[unitsKey]), &w.units)
	if f.IsOwn {
		_ = json.Unmarshal([]byte(f.Metadata[partitionEnumsKey]), &w.partitionEnums)
	}
	w.restoreIntervals()
	return w
}

// hasNulls takes pandas' word that a field has none, if the file's statistics do not say.
func (w *parsedFooter) hasNulls(field int) bool {
	has, known := w.HasNulls(field)
	return has || !known && w.pandas.Columns == nil
}
