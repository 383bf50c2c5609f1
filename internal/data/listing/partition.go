package listing

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/parquet"
)

// PartitionValue is the value that a column has in all rows of a file.
type PartitionValue struct {
	Name string `json:"name"`
	// Value is spelled as in a path. Its escapes matter: a writer has them to tell a string from a spelling of NULL.
	Value string `json:"value"`
	// AsStored is set in a table with a SchemaMark. A date, a time or a decimal is then spelled as its integer.
	AsStored bool `json:"as_stored,omitempty"`
}

// SameColumn reports whether both are values of one column.
func (p PartitionValue) SameColumn(other PartitionValue) bool {
	return columnar.SameName(p.Name, other.Name)
}

// NullWord is how DuckDB 1.3 spells NULL, and how all writers spell the string.
const NullWord = "NULL"

// IsKnown reports whether p is no spelling of NULL.
func (p PartitionValue) IsKnown() bool { return p.Value != hive.Null && p.Value != NullWord }

// Text returns the value without its escapes.
func (p PartitionValue) Text() string { return unescape(p.Value) }

// partitionsOf returns the values in the directories of a path.
func partitionsOf(key string) (values []PartitionValue) {
	for name := range strings.SplitSeq(path.Dir(key), "/") {
		if value, ok := parsePartition(name); ok {
			values = append(values, value)
		}
	}
	return values
}

// partitionsAtEnd returns the values in the name=value directories that dir ends in.
func partitionsAtEnd(dir string) []PartitionValue {
	parent, name, _ := cutLast(dir, "/")
	if value, ok := parsePartition(name); ok {
		return append(partitionsAtEnd(parent), value)
	}
	return nil
}

func parsePartition(text string) (_ PartitionValue, ok bool) {
	name, value, ok := strings.Cut(text, "=")
	return PartitionValue{Name: unescape(name), Value: value}, ok && name != ""
}

// unescape undoes each %XX. Any other % stands for itself, as in Hive.
func unescape(text string) string {
	parts := strings.Split(text, "%")
	for i := 1; i < len(parts); i++ {
		parts[i] = "%" + parts[i]
		if plain, err := url.PathUnescape(parts[i]); err == nil {
			parts[i] = plain
		}
	}
	return strings.Join(parts, "")
}

// LeaveTablesDirectories is for the directories in which a job puts the partitions of a Delta or an Iceberg table. They are no
// columns. Iceberg's files have all columns themselves. Delta's lack some, so a job that reads every column is refused.
func LeaveTablesDirectories(files []File, footers []*parquet.File) map[string]error {
	conflicts := map[string]error{}
	for i, f := range files {
		if len(f.Partition) == 0 || !inTable.MatchString(f.URL) {
			continue
		}
		own := partitionsAtEnd(path.Dir(f.URL))
		if footers[i].HasFieldIDs() {
			files[i].Partition = slices.DeleteFunc(slices.Clone(f.Partition), func(p PartitionValue) bool { return slices.Contains(own, p) })
			continue
		}
		for _, p := range f.Partition {
			if slices.Contains(own, p) {
				conflicts[p.Name] = fmt.Errorf("the partition columns of %s are only in its Delta table's log: "+
					"give the Python package the table or a result's dataset(), or choose the columns to read", f.URL)
			}
		}
	}
	return conflicts
}
