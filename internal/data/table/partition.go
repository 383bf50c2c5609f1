package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
)

// encode is encodeAs for the widest column of some kind.
func encode(p listing.PartitionValue, kind columnar.Kind) (value []byte, ok bool) {
	return encodeAs(p, &columnar.Leaf{Kind: kind, Bits: 64, Width: 8})
}

// encodeAs returns the value as a column holds it, or nil for NULL.
// A number or a date must have its usual spelling, so that nothing is lost.
func encodeAs(p listing.PartitionValue, leaf *columnar.Leaf) (value []byte, ok bool) {
	switch text := p.Text(); {
	case p.Value == hive.Null, p.Value == listing.NullWord && leaf.Kind != columnar.String && !p.AsStored:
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
func leaveStoredPartitions(ctx context.Context, files []listing.File, footers []*parquet.File) (map[string]error, error) {
	conflicts := listing.LeaveTablesDirectories(files, footers)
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
			files[i].Partition = slices.DeleteFunc(slices.Clone(f.Partition), first.SameColumn)
		}
	}
	return conflicts, nil
}

// partitionColumns returns the columns that the files' partition values make, and the names of those whose types are guesses.
func partitionColumns(files []listing.File, footers []*parquet.File, declared listing.Declaration) (_ *columnar.Schema, guessed []string, _ error) {
	first := files[0]
	values := make([][]*listing.PartitionValue, len(first.Partition))
	for _, f := range files {
		for i, p := range f.Partition {
			if slices.IndexFunc(f.Partition, p.SameColumn) != i {
				return nil, nil, fmt.Errorf("%s has two values for the partition column %q", f.URL, p.Name)
			}
			column := slices.IndexFunc(first.Partition, p.SameColumn)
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
		if specs[i] = spec; columnar.Flat(declared.Typed...).Find(name) >= 0 {
			continue
		}
		if err := settleNullWord(column, spec.Kind, len(declared.Names) > 0); err != nil {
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
func recordedType(column []*listing.PartitionValue, footers []*parquet.File) (widest columnar.Spec, ok bool) {
	allNull, seen := !slices.ContainsFunc(column, (*listing.PartitionValue).IsKnown), map[string]bool{}
	for i, p := range column {
		record := hive.RecordOf(footers[i])
		if seen[record] || !p.IsKnown() && !allNull {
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
	return widest, !slices.ContainsFunc(column, func(p *listing.PartitionValue) bool { _, fits := encodeAs(*p, leaf); return !fits })
}

// settleNullWord decides what NullWord means in a column that was given no type.
// It is NULL, except among strings, where only a declaration makes it the word.
func settleNullWord(column []*listing.PartitionValue, kind columnar.Kind, declared bool) error {
	amongStrings := kind == columnar.String && slices.ContainsFunc(column, (*listing.PartitionValue).IsKnown)
	for _, p := range column {
		switch {
		case p.Value != listing.NullWord:
		case !amongStrings:
			p.Value = hive.Null
		case !declared:
			return fmt.Errorf("the partition %s=NULL is among strings, where some writers mean NULL by it and others the word: "+
				"for NULL, rename it to %[1]s=%s, and for the word, declare %[1]s:string in the %[3]s line of an @FILE", p.Name, hive.Null, listing.ColumnsMark)
		}
	}
	return nil
}

func unevenPartitions(a, b listing.File) error {
	names := func(f listing.File) (names []string) {
		for _, p := range f.Partition {
			names = append(names, p.Name)
		}
		return names
	}
	return fmt.Errorf("the partition columns differ, %q for %s and %q for %s: move the odd files, or choose the files with a glob or @FILE",
		names(a), a.URL, names(b), b.URL)
}

// partitionKind returns the type of a column with these values.
func partitionKind(values []*listing.PartitionValue) columnar.Kind {
	for _, kind := range []columnar.Kind{columnar.Int, columnar.Date} {
		misfit := func(p *listing.PartitionValue) bool { _, ok := encode(*p, kind); return !ok }
		if slices.ContainsFunc(values, (*listing.PartitionValue).IsKnown) && !slices.ContainsFunc(values, misfit) {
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
		typed, fits := columnar.Flat(spec), slices.ContainsFunc(t.guessed, func(name string) bool { return t.Schema.Find(name) == field })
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
