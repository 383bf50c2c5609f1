package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/parquet"
)

// PartitionValue is the value that a column has in all rows of a file.
type PartitionValue struct {
	Name string `json:"name"`
	// Value is spelled as in a path. Its escapes matter: a writer has them to tell a string from a spelling of NULL.
	Value string `json:"value"`
	// AsStored is set in a table with a schemaMark: see encodeStored.
	AsStored bool `json:"as_stored,omitempty"`
}

func (p PartitionValue) sameColumn(other PartitionValue) bool {
	return columnar.SameName(p.Name, other.Name)
}

const (
	nullPartition = hive.Null
	// nullWord is how DuckDB 1.3 spells NULL, and how all writers spell the string.
	nullWord = "NULL"
)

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

// encode is encodeAs for the widest column of some kind.
func (p PartitionValue) encode(kind columnar.Kind) (value []byte, ok bool) {
	return p.encodeAs(&columnar.Leaf{Kind: kind, Bits: 64, Width: 8})
}

// encodeAs returns the value as a column holds it, or nil for NULL.
// A number or a date must have its usual spelling, so that nothing is lost.
func (p PartitionValue) encodeAs(leaf *columnar.Leaf) (value []byte, ok bool) {
	switch text := unescape(p.Value); {
	case p.Value == nullPartition, p.Value == nullWord && leaf.Kind != columnar.String && !p.AsStored:
		return nil, true
	case leaf.Kind == columnar.Bool && text == "true":
		return []byte{1}, true
	case leaf.Kind == columnar.Bool:
		return []byte{0}, text == "false"
	case p.AsStored:
		return encodeStored(text, leaf)
	case leaf.Kind == columnar.Int:
		n, err := strconv.ParseInt(text, 10, leaf.Bits)
		return binary.LittleEndian.AppendUint64(nil, uint64(n))[:leaf.Width], err == nil && strconv.FormatInt(n, 10) == text
	case leaf.Kind == columnar.Uint:
		n, err := strconv.ParseUint(text, 10, leaf.Bits)
		return binary.LittleEndian.AppendUint64(nil, n)[:leaf.Width], err == nil && strconv.FormatUint(n, 10) == text
	case leaf.Kind == columnar.Date:
		const secondsInDay = 24 * 60 * 60
		day, err := time.Parse(time.DateOnly, text)
		return binary.LittleEndian.AppendUint32(nil, uint32(day.Unix()/secondsInDay)), err == nil
	case leaf.Kind == columnar.String:
		return append([]byte{}, text...), true
	default:
		return nil, false
	}
}

// leaveStoredPartitions takes from the files the partition values of columns that
// all of them store as well, as Polars has them do. The files know such a
// column's type, and a path does not. It returns, by name, why a column has no one meaning.
func leaveStoredPartitions(ctx context.Context, files []File, footers []*parquet.File) (map[string]error, error) {
	conflicts := leaveTablesDirectories(files, footers)
	for _, first := range files[0].Partition {
		if slices.ContainsFunc(footers, func(f *parquet.File) bool { return f.Schema.Find(first.Name) < 0 }) {
			continue
		}
		at, err := firstContradicted(ctx, first, files, footers)
		if err != nil {
			return nil, err
		}
		if at >= 0 && conflicts[first.Name] == nil {
			zone := ""
			if s := footers[at].Schema; s.Leaves[s.Fields[s.Find(first.Name)].First].UTC {
				zone = " (a time with no zone is read as UTC)"
			}
			conflicts[first.Name] = fmt.Errorf("the partition value of %s is not what its column %q holds%s: "+
				"correct one, or list the files in an @FILE that declares the columns, which reads what they hold", files[at].URL, first.Name, zone)
		}
		for i, f := range files {
			files[i].Partition = slices.DeleteFunc(slices.Clone(f.Partition), first.sameColumn)
		}
	}
	return conflicts, nil
}

// leaveTablesDirectories is for the directories in which a job puts the partitions of a Delta or an Iceberg table. They are no
// columns. Iceberg's files have all columns themselves. Delta's lack some, so a job that reads every column is refused.
func leaveTablesDirectories(files []File, footers []*parquet.File) map[string]error {
	conflicts := map[string]error{}
	for i, f := range files {
		if len(f.Partition) == 0 || !inTable.MatchString(f.URL) {
			continue
		}
		own := partitionsAtEnd(path.Dir(f.URL))
		if hasFieldIDs(footers[i]) {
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

// partitionColumns returns the columns that the files' partition values make, and the names of those whose types are guesses.
func partitionColumns(files []File, footers []*parquet.File, declared declaration) (_ *columnar.Schema, guessed []string, _ error) {
	first := files[0]
	values := make([][]*PartitionValue, len(first.Partition))
	for _, f := range files {
		for i, p := range f.Partition {
			if slices.IndexFunc(f.Partition, p.sameColumn) != i {
				return nil, nil, fmt.Errorf("%s has two values for the partition column %q", f.URL, p.Name)
			}
			column := slices.IndexFunc(first.Partition, p.sameColumn)
			if column < 0 {
				return nil, nil, unevenPartitions(first, f)
			}
			values[column] = append(values[column], &f.Partition[i])
		}
		if len(f.Partition) != len(first.Partition) {
			return nil, nil, unevenPartitions(first, f)
		}
	}
	specs := make([]columnar.Spec, len(values))
	for i, column := range values {
		name := column[0].Name
		spec, isRecorded := recordedType(column, footers)
		if !isRecorded {
			spec = columnar.Spec{Kind: partitionKind(column), Width: 8}
		}
		spec.Name, spec.Nullable = name, true
		if specs[i] = spec; columnar.Flat(declared.typed...).Find(name) >= 0 {
			continue
		}
		if err := settleNullWord(column, spec.Kind, len(declared.names) > 0); err != nil {
			return nil, nil, err
		}
		if !isRecorded {
			guessed = append(guessed, name)
		}
	}
	return columnar.Flat(specs...), guessed, nil
}

// recordedType returns the type that a partition column had in the jobs that wrote the files, given each file's value.
// Of several it is the widest, if that holds every value. A file with a NULL has a say only if all have.
func recordedType(column []*PartitionValue, footers []*parquet.File) (widest columnar.Spec, ok bool) {
	allNull, seen := !slices.ContainsFunc(column, isKnown), map[string]bool{}
	for i, p := range column {
		record := hive.RecordOf(footers[i])
		if seen[record] || !isKnown(p) && !allNull {
			continue
		}
		seen[record] = true
		if spec, has := hive.RecordedType(record, p.Name); has && spec.Kind == columnar.String {
			return spec, !allNull // A column with no type is recorded so too.
		} else if has && spec.Width >= widest.Width {
			widest, ok = spec, true
		}
	}
	if !ok {
		return widest, false
	}
	leaf := &columnar.Flat(widest).Leaves[0]
	return widest, !slices.ContainsFunc(column, func(p *PartitionValue) bool { _, fits := p.encodeAs(leaf); return !fits })
}

// settleNullWord decides what nullWord means in a column that was given no type.
// It is NULL, except among strings, where only a declaration makes it the word.
func settleNullWord(column []*PartitionValue, kind columnar.Kind, declared bool) error {
	amongStrings := kind == columnar.String && slices.ContainsFunc(column, isKnown)
	for _, p := range column {
		switch {
		case p.Value != nullWord:
		case !amongStrings:
			p.Value = nullPartition
		case !declared:
			return fmt.Errorf("the partition %s=NULL is among strings, where some writers mean NULL by it and others the word: "+
				"for NULL, rename it to %[1]s=%s, and for the word, declare %[1]s:string in the %[3]s line of an @FILE", p.Name, nullPartition, columnsMark)
		}
	}
	return nil
}

func isKnown(p *PartitionValue) bool { return p.Value != nullPartition && p.Value != nullWord }

func unevenPartitions(a, b File) error {
	names := func(f File) (names []string) {
		for _, p := range f.Partition {
			names = append(names, p.Name)
		}
		return names
	}
	return fmt.Errorf("the partition columns differ, %q for %s and %q for %s: move the odd files, or choose the files with a glob or @FILE",
		names(a), a.URL, names(b), b.URL)
}

// partitionKind returns the type of a column with these values.
func partitionKind(values []*PartitionValue) columnar.Kind {
	for _, kind := range []columnar.Kind{columnar.Int, columnar.Date} {
		misfit := func(p *PartitionValue) bool { _, ok := p.encode(kind); return !ok }
		if slices.ContainsFunc(values, isKnown) && !slices.ContainsFunc(values, misfit) {
			return kind
		}
	}
	return columnar.String
}

// MatchTypes gives a key that is a partition column the other table's type, if that holds its
// values. Strings hold anything, so they are the last resort. A field of -1 does not exist.
func MatchTypes(tables [2]*Table, fields [2]int) {
	if min(fields[0], fields[1]) < 0 {
		return
	}
	a, b := tables[0].Schema.Fields[fields[0]], tables[1].Schema.Fields[fields[1]]
	if tables[1].Schema.Leaves[b.First].Kind == columnar.String {
		_ = tables[1].adoptType(fields[1], a) || tables[0].adoptType(fields[0], b)
	} else {
		_ = tables[0].adoptType(fields[0], b) || tables[1].adoptType(fields[1], a)
	}
}

func (t *Table) adoptType(field int, other columnar.Field) bool {
	for _, spec := range columnar.NamedTypes {
		spec.Name, spec.Nullable = t.Schema.Fields[field].Name, true
		typed, fits := columnar.Flat(spec), t.Columns[field].guessed
		for i := 0; i < len(t.Files) && fits; i++ {
			fits = typed.Fields[0].SameType(other) && checkType(typed.Fields[0], &typed.Leaves[0], t.Files[i].File, t.Files[i].footer) == nil
		}
		if fits {
			t.Own = cmp.Or(t.Own, new(columnar.Schema)).With(t.whole.Select(field))
			t.whole = t.whole.With(typed)
			t.Schema = t.whole
			return true
		}
	}
	return false
}
