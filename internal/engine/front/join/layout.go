package join

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/where"
)

// The tables, where a pair is in the order of the command and not by skew.Side.
const (
	left  = 0
	right = 1
)

var tableNames = [2]string{left: planner.LeftTable, right: planner.RightTable}

// A layout says which fields of the left and the right table are read, and what the output makes of them.
type layout struct {
	tables [2]*planner.Table
	// read has the fields of the whole tables that are read, and schemas has just those.
	read    [2][]int
	schemas [2]*columnar.Schema
	where   [2]string
	keys    []joinKey
	// origins has, for each field of the output, the one of an operand that it comes from, and columns what its values mean.
	output  *columnar.Schema
	origins []origin
	columns []*annotation.Column
}

func upTo(n int) []int { return slices.Collect(plan.Below(n).All) }

// An origin is a field of the left table and one of the right, or noField. Only
// the key of a full join has both.
type origin [2]int

// noField is the part of an origin for a table that does not give the field.
const noField = plan.Null

// given returns the fields of one table that the output has, in the table's order.
func (l *layout) given(which int) (fields []int) {
	for _, from := range l.origins {
		if from[which] != noField {
			fields = append(fields, from[which])
		}
	}
	slices.Sort(fields)
	return fields
}

// newLayout checks the keys and the chosen columns, and narrows the tables to what has to be read.
func newLayout(ctx context.Context, args *Args, tables [2]*table.Table) (l layout, err error) {
	if l.keys, err = bindKeys(ctx, args.On, tables); err != nil {
		return l, err
	}
	parts, err := outputOrigins(args, tables, l.keys)
	if err != nil {
		return l, err
	}
	l.origins = slices.Concat(parts[left], parts[right])
	if len(l.origins) == 0 {
		return l, errors.New("no column is chosen for the output")
	}
	for i, t := range tables {
		l.where[i] = args.Where(i)
		filtered, err := where.Prune(ctx, t, l.where[i])
		if err != nil {
			return l, fmt.Errorf("in the filter of the %s table, %w", tableNames[i], err)
		}
		if err := narrow(ctx, &l, i, t, slices.Concat(keyFields(l.keys, i), filtered), isPadded(args.How, i)); err != nil {
			return l, err
		}
	}
	if err := describeOutput(&l, args, tables, len(parts[left])); err != nil {
		return l, err
	}
	l.giveCastKeys()
	return l, nil
}

// giveCastKeys has a full join take its key from the UUIDs that it computes of text, and not from that text.
func (l *layout) giveCastKeys() {
	both := l.operands()
	for k, key := range l.keys {
		from := origin{slices.Index(l.read[left], key.fields[left]), slices.Index(l.read[right], key.fields[right])}
		at := slices.Index(l.origins, from)
		for i, o := range both {
			if key.using && at >= 0 && spellsUUIDs(o.schema.Fields[from[i]], both[1-i].schema.Fields[from[1-i]]) {
				l.origins[at][i] = o.Key[k]
			}
		}
	}
}

// isPadded reports whether some output rows may have NULL in place of a table's row.
func isPadded(how Kind, which int) bool { return how.Pairs() && how.Unpaired()[1-which].Any() }

// outputOrigins returns the fields that each table gives, by their places in the
// whole tables. A USING key comes once: where the left table gives it, or else
// where the right one is asked for it.
func outputOrigins(args *Args, tables [2]*table.Table, keys []joinKey) (parts [2][]origin, err error) {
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
			from := origin{noField, noField}
			from[i] = field
			if k := slices.IndexFunc(keys, func(k joinKey) bool { return k.using && k.fields[i] == field }); k >= 0 {
				from = usingOrigin(args.How, keys[k].fields[left], keys[k].fields[right])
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
func usingOrigin(how Kind, leftField, rightField int) origin {
	switch how {
	case Right:
		return origin{noField, rightField}
	case Full:
		return origin{leftField, rightField}
	}
	return origin{leftField, noField}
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
func narrow(ctx context.Context, l *layout, which int, t *table.Table, needed []int, padded bool) (err error) {
	whole, given := t.Schema, l.given(which)
	if padded {
		whole = whole.Nullable(given...)
	}
	read := slices.Compact(slices.Sorted(slices.Values(slices.Concat(given, needed))))
	for i, from := range l.origins {
		l.origins[i][which] = slices.Index(read, from[which]) // noField stays
	}
	l.read[which] = read
	l.tables[which], err = planner.NewTable(ctx, tableNames[which], t, whole, read)
	l.schemas[which] = t.Schema
	return err
}

// describeOutput settles the output's schema. Fields after the first leftFields may get a suffix.
func describeOutput(l *layout, args *Args, tables [2]*table.Table, leftFields int) (err error) {
	fields, columns := make([]columnar.Field, len(l.origins)), make([]*annotation.Column, len(l.origins))
	for i, from := range l.origins {
		fields[i], columns[i], err = outputField(args.How, tables, from)
		if err != nil {
			return err
		}
	}
	l.output, l.columns = columnar.SchemaOf(fields[:leftFields]...).Concat(columnar.SchemaOf(fields[leftFields:]...)), columns
	return nil
}

// sameNesting reports whether the leaves of two nested fields can stand for each other. Writers differ in which members may be NULL.
func sameNesting(a, b columnar.Field) bool {
	ours, theirs := columnar.SchemaOf(a), columnar.SchemaOf(b)
	return a.Type == b.Type || expr.TypesOf(ours)[0].Equal(expr.TypesOf(theirs)[0]) && slices.EqualFunc(ours.Leaves, theirs.Leaves, func(x, y columnar.Leaf) bool {
		return int(x.MaxDef) == len(x.Path) && int(y.MaxDef) == len(y.Path) && x.MaxDef == y.MaxDef && x.StoresLike(&y)
	})
}

func outputField(how Kind, tables [2]*table.Table, from origin) (columnar.Field, *annotation.Column, error) {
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
	field, ok := a, sameNesting(a, b)
	switch {
	case spellsUUIDs(a, b), spellsUUIDs(b, a):
		field, ok = expr.Type{Kind: expr.UUID}.Field(a.Name), true
	case !a.Nested && !b.Nested:
		field, ok = columnar.Common(a, b)
	}
	if !ok {
		return field, nil, fmt.Errorf("key %q is %s on the left and %s on the right, and a full join has no type that holds both: "+
			"join on %s=%s, which keeps both columns", a.Name, a.Type, b.Type, a.Name, b.Name)
	}
	return field, annotation.Coalesced(tables[left].Columns[from[left]], tables[right].Columns[from[right]], a.Type == b.Type), nil
}
