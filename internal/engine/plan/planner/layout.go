package planner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/where"
)

var tableNames = [2]string{left: "left", right: "right"}

// newLayout checks the keys and the chosen columns, and narrows the tables to what has to be read.
func newLayout(ctx context.Context, args *Args, tables [2]*table.Table) (l Layout, err error) {
	for _, name := range args.On {
		table.MatchTypes(tables, key.Fields(name, tables[left].Schema, tables[right].Schema))
	}
	keys, err := key.Pair(tables[left].Schema, tables[right].Schema, args.On, 0)
	if err != nil {
		return l, err
	}
	for i := range args.On {
		if err := table.Comparable(tables[left].Columns[keys[left].Fields[i]], tables[right].Columns[keys[right].Fields[i]]); err != nil {
			return l, err
		}
	}
	parts, err := outputOrigins(args, tables, keys)
	if err != nil {
		return l, err
	}
	l.Origins = slices.Concat(parts[left], parts[right])
	if len(l.Origins) == 0 {
		return l, errors.New("no column is chosen for the output")
	}
	for i, t := range tables {
		filtered, err := where.Prune(ctx, t, args.Where(i))
		if err != nil {
			return l, fmt.Errorf("in the filter of the %s table, %w", tableNames[i], err)
		}
		if err := narrow(ctx, &l, i, t, slices.Concat(keys[i].Fields, filtered), isPadded(args.How, i)); err != nil {
			return l, err
		}
	}
	err = describeOutput(&l, args, tables, len(parts[left]))
	return l, err
}

// isPadded reports whether some output rows may have NULL in place of a table's row.
func isPadded(how Kind, which int) bool { return how.Pairs() && how.Unpaired()[1-which].Any() }

// outputOrigins returns the fields that each table gives, by their places in the
// whole tables. A USING key comes once: where the left table gives it, or else
// where the right one is asked for it.
func outputOrigins(args *Args, tables [2]*table.Table, keys [2]*key.Format) (parts [2][]Origin, err error) {
	names := [2][]string{args.LeftColumns, args.RightColumns}
	if !args.How.Pairs() {
		if len(names[right]) > 0 {
			return parts, fmt.Errorf("%s joins give no right columns, so none can be chosen", args.How)
		}
		names[right] = []string{}
	}
	for i, t := range tables {
		fields, err := chosenFields(t.Schema, tableNames[i], names[i])
		if err != nil {
			return parts, err
		}
		for _, field := range fields {
			from := Origin{noField, noField}
			from[i] = field
			if k := slices.Index(keys[i].Fields, field); k >= 0 && keys[i].Using[k] {
				from = usingOrigin(args.How, keys[left].Fields[k], keys[right].Fields[k])
				if i == right && (names[right] == nil || slices.Contains(parts[left], from)) {
					continue
				}
			}
			parts[i] = append(parts[i], from)
		}
	}
	return parts, nil
}

// usingOrigin takes a USING key from the table that has a part in every output row.
func usingOrigin(how Kind, leftField, rightField int) Origin {
	switch how {
	case Right:
		return Origin{noField, rightField}
	case Full:
		return Origin{leftField, rightField}
	}
	return Origin{leftField, noField}
}

// chosenFields returns all fields if names is nil.
func chosenFields(s *columnar.Schema, tableName string, names []string) (fields []int, err error) {
	if names == nil {
		for i := range s.Fields {
			fields = append(fields, i)
		}
	}
	for _, name := range names {
		field, err := key.FindColumn(s, tableName, name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(fields, field) {
			return nil, fmt.Errorf("column %q of the %s table is chosen twice", s.Fields[field].Name, tableName)
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// narrow leaves a table only the fields that are needed and what the output has of it, and renumbers Origins to match.
func narrow(ctx context.Context, l *Layout, which int, t *table.Table, needed []int, padded bool) (err error) {
	whole, given := t.Schema, l.Given(which)
	if padded {
		whole, err = whole.Nullable(given...)
		if err != nil {
			return fmt.Errorf("in the %s table, %w, as this kind of join needs: leave it out, or write the table again", tableNames[which], err)
		}
	}
	read := slices.Compact(slices.Sorted(slices.Values(slices.Concat(given, needed))))
	for i, from := range l.Origins {
		l.Origins[i][which] = slices.Index(read, from[which]) // noField stays
	}
	l.Tables[which], l.Read[which], l.Partial[which] = whole.Marshal(), read, len(read) < len(whole.Fields)
	if t.Own != nil {
		l.Own[which] = t.Own.Marshal()
	}
	return t.Choose(ctx, whole, read)
}

// describeOutput settles the output's schema, and the metadata under which its
// values mean what they did. Fields after the first leftFields may get a suffix.
func describeOutput(l *Layout, args *Args, tables [2]*table.Table, leftFields int) (err error) {
	fields, columns := make([]columnar.Field, len(l.Origins)), make([]*table.Column, len(l.Origins))
	for i, from := range l.Origins {
		fields[i], columns[i], err = outputField(args.How, tables, from)
		if err != nil {
			return err
		}
	}
	schema := columnar.SchemaOf(fields[:leftFields]...).Concat(columnar.SchemaOf(fields[leftFields:]...))
	files, err := hive.NewLayout(schema, args.PartitionBy)
	if err != nil {
		return err
	}
	for _, i := range files.InPath {
		if err := columns[i].CheckInPath(&schema.Leaves[schema.Fields[i].First]); err != nil {
			return err
		}
	}
	var stored []*table.Column
	for _, i := range files.InFiles {
		stored = append(stored, columns[i])
	}
	l.Output, l.InPath = schema.Marshal(), files.Columns()
	l.Metadata, err = table.Metadata(files.Stored, stored)
	return err
}

func outputField(how Kind, tables [2]*table.Table, from Origin) (columnar.Field, *table.Column, error) {
	for i, t := range tables {
		if from[1-i] != noField {
			continue
		}
		if isPadded(how, i) {
			return t.Schema.Fields[from[i]], t.Columns[from[i]].Padded(), nil
		}
		return t.Schema.Fields[from[i]], t.Columns[from[i]], nil
	}
	a, b := tables[left].Schema.Fields[from[left]], tables[right].Schema.Fields[from[right]]
	field, ok := columnar.Common(a, b)
	if !ok {
		return field, nil, fmt.Errorf("key %q is %s on the left and %s on the right, and a full join has no type that holds both: "+
			"join on %s=%s, which keeps both columns", a.Name, a.Type, b.Type, a.Name, b.Name)
	}
	return field, table.Coalesced(tables[left].Columns[from[left]], tables[right].Columns[from[right]], a.Type == b.Type), nil
}
