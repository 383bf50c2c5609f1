package table

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// schemaMark begins the first line of a list whose table has a schema of its own, which follows as JSON.
// The files then have no say in its columns: see columnar.Declared.
const schemaMark = "#schema"

// Declared returns that JSON, if the table has it.
func (s Source) Declared() string {
	if len(s.List) > 0 {
		if text, found := strings.CutPrefix(s.List[0], schemaMark+"\t"); found {
			return text
		}
	}
	return ""
}

// Declare gives an Opener what Source.Declared returned for its table.
func (o *Opener) Declare(text string) *Opener {
	if text != "" {
		o.declared = sync.OnceValues(func() (*columnar.Declared, error) { return columnar.ParseDeclared(text) })
	}
	return o
}

// renamed returns a file's schema with the table's names.
func (o *Opener) renamed(footer *parquet.File) (*columnar.Schema, error) {
	if known := o.inspected[footer.Schema]; known != nil || o.declared == nil {
		return cmp.Or(known, footer.Schema), nil
	}
	d, err := o.declared()
	if err != nil {
		return nil, err
	}
	own, err := d.Rename(footer.Schema)
	if err != nil {
		return nil, fmt.Errorf("%s %w", footer.URL(), err)
	}
	return own, nil
}

// fitFiles gives t its declared columns. It leaves each file the partition values that count.
func (t *Table) fitFiles(files []File, footers []*parquet.File) error {
	d, err := t.Declare(t.Source.Declared()).declared()
	if err != nil {
		return fmt.Errorf("in the %s of %s, %w", schemaMark, t.Source, err)
	}
	t.inspected = map[*columnar.Schema]*columnar.Schema{}
	for _, footer := range footers {
		if t.inspected[footer.Schema], err = t.renamed(footer); err != nil {
			return err
		}
	}
	schema, conflicts, err := parquet.Fit(d, footers, t.inspected)
	if err != nil {
		return err
	}
	var defaults []PartitionValue
	for _, field := range d.Fields {
		if field.Default != nil {
			defaults = append(defaults, PartitionValue{Name: field.Name, Value: *field.Default})
		}
	}
	for i, f := range files {
		if files[i].Partition, err = constantsOf(slices.Concat(f.Partition, defaults), t.inspected[footers[i].Schema], schema); err != nil {
			return fmt.Errorf("%s %w", f.URL, err)
		}
	}
	t.Schema, t.whole = schema, schema
	t.describeDeclared(files, footers)
	for i, c := range t.Columns {
		c.conflict = cmp.Or(conflicts[i], c.conflict)
	}
	return nil
}

// fieldNamed is Schema.Find for the very name. A declared table may have two that differ only by case.
func fieldNamed(s *columnar.Schema, name string) int {
	return slices.IndexFunc(s.Fields, func(f columnar.Field) bool { return f.Name == name })
}

// constantsOf returns the first of some values for each column that a file lacks.
func constantsOf(values []PartitionValue, file, table *columnar.Schema) (constants []PartitionValue, _ error) {
	for _, p := range values {
		if fieldNamed(file, p.Name) >= 0 || slices.ContainsFunc(constants, func(c PartitionValue) bool { return c.Name == p.Name }) {
			continue
		}
		field := fieldNamed(table, p.Name)
		if field < 0 {
			return nil, fmt.Errorf("has a value for %q, which is no column of %s", p.Name, schemaMark)
		}
		p.AsStored = true
		column := table.Fields[field]
		if _, fits := p.encodeAs(&table.Leaves[column.First]); fits && !column.Nested {
			constants = append(constants, p)
		} else if table.Leaves[column.First].Kind != columnar.Null { // which a column in conflict is
			return nil, fmt.Errorf("lacks the column %q, and cannot be given the value %.100q as %.100s: rewrite the table's files", p.Name, p.Value, column.Type)
		}
	}
	return constants, nil
}

// encodeStored is encodeAs for a value that is spelled as Parquet stores it: a date, a time or a decimal as its integer.
func encodeStored(text string, leaf *columnar.Leaf) (value []byte, ok bool) {
	switch leaf.Kind {
	case columnar.String, columnar.Binary, columnar.UUID:
		return append([]byte{}, text...), leaf.Width == 0 || leaf.Width == len(text)
	case columnar.Float:
		x, err := strconv.ParseFloat(text, 8*leaf.Width)
		if leaf.Width == 4 {
			return binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(x))), err == nil
		}
		return binary.LittleEndian.AppendUint64(nil, math.Float64bits(x)), err == nil
	case columnar.Decimal:
		n, ok := new(big.Int).SetString(text, 10)
		if !ok || leaf.Width == 0 || len(strings.TrimLeft(text, "-")) > leaf.Precision {
			return nil, false
		}
		value = n.Mod(n, new(big.Int).Lsh(big.NewInt(1), uint(8*leaf.Width))).FillBytes(make([]byte, leaf.Width))
		if !leaf.BigEndian() {
			slices.Reverse(value)
		}
		return value, true
	case columnar.Int, columnar.Date, columnar.Time, columnar.Timestamp:
		n, err := strconv.ParseInt(text, 10, cmp.Or(leaf.Bits, 8*leaf.Width))
		return binary.LittleEndian.AppendUint64(nil, uint64(n))[:leaf.Width], err == nil
	}
	return nil, false
}

// describeDeclared is describe for a declared table. A writer's metadata is about the column as that writer
// knew it, so it is dropped if any file has the column in another type than the table, or if the files disagree.
// What the declared type does not show is always kept: the calendar, and Spark's variants, intervals and collations.
// Categories never are: the table's column is a string, to which any other writer may add any text.
func (t *Table) describeDeclared(files []File, footers []*parquet.File) {
	for _, field := range t.Schema.Fields {
		t.Columns = append(t.Columns, newColumn(field.Name))
	}
	withoutRequired := func(f columnar.Field) string { return strings.ReplaceAll(f.Type, "required ", "") }
	types, columnsOf, changed := t.Schema.Types(), map[*columnar.Schema][]*Column{}, map[*Column]bool{}
	renamed := map[*columnar.Schema][]columnar.Type{}
	for stored, own := range t.inspected {
		columnsOf[stored], renamed[stored] = make([]*Column, len(own.Fields)), own.Types()
		for i, was := range stored.Types() {
			if place := fieldNamed(t.Schema, own.Fields[i].Name); place >= 0 {
				c, differs := t.Columns[place], withoutRequired(own.Fields[i]) != withoutRequired(t.Schema.Fields[place])
				columnsOf[stored][i], c.widened = c, c.widened || differs && !own.Fields[i].Nested
				changed[c] = changed[c] || differs || !sameMembers(was, types[place])
			}
		}
	}
	var w *parsedFooter
	withRows, withoutNulls := 0, map[*Column]int{} // counts of files
	for i, footer := range footers {
		if footer.Rows == 0 {
			continue
		}
		w, withRows = parseFooter(footer, w), withRows+1
		for field, c := range columnsOf[footer.Schema] {
			if c == nil || footer.AllNull(field) {
				continue
			}
			if !changed[c] {
				if c.conflict = cmp.Or(c.conflict, c.read(w, field)); c.conflict != nil && len(c.spark) == 0 {
					bare := newColumn(c.name)
					bare.assertions, bare.calendar, bare.sparkVersion = c.assertions, c.calendar, c.sparkVersion
					bare.rebased, bare.mixedTimes = c.rebased, c.mixedTimes
					delete(bare.assertions, pandasZoneTopic)
					changed[c], *c = true, *bare
				}
			}
			if changed[c] {
				declared := renamed[footer.Schema][field]
				c.conflict = cmp.Or(c.conflict, c.readCalendar(w, field, declared), c.readSpark(w, w.types[field], declared))
				c.sparkHint = sparkHint{}
			}
			if !w.hasNulls(field) {
				withoutNulls[c]++
			}
		}
		for _, p := range files[i].Partition {
			field := t.Schema.Find(p.Name)
			t.Columns[field].readPartition(p, &t.Schema.Leaves[t.Schema.Fields[field].First], files[i].URL)
		}
	}
	for i, c := range t.Columns {
		if stated, wasInt96 := c.calendar[int96Topic]; wasInt96 && changed[c] {
			delete(c.calendar, int96Topic)
			c.conflict = cmp.Or(c.conflict, c.calendar.add(datesTopic, stated))
		}
		c.dropCategories()
		if withoutNulls[c] < withRows {
			t.Columns[i] = c.Padded()
		}
	}
}

// sameMembers reports whether the structs in two types have the same names in the same order.
func sameMembers(a, b columnar.Type) bool {
	return slices.EqualFunc(a.Children, b.Children, func(x, y columnar.Type) bool {
		return (a.Form != columnar.Struct || x.Name == y.Name) && sameMembers(x, y)
	})
}
