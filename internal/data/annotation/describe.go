package annotation

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// Describe returns what the files say of each field of their table's schema. Partitions has the fields that come from paths.
func Describe(schema, partitions *columnar.Schema, files iter.Seq[File]) ([]*Column, error) {
	columns := make([]*Column, len(schema.Fields))
	for i, field := range schema.Fields {
		columns[i] = newColumn(field.Name)
	}
	// A file in which a column is all NULL counts only if no other has the column.
	type statement struct {
		w     *parsedFooter
		field int
	}
	fallbacks := map[*Column]statement{}
	withRows, withoutNulls := 0, map[*Column]int{} // counts of files
	var w *parsedFooter
	enums := map[*Column][]string{} // of partition columns
	placesOf := map[*columnar.Schema][]int{}
	for footer := range files {
		w = parseFooter(footer, w)
		err := checkPandasIndex(w)
		if err == nil && placesOf[w.Schema] == nil {
			placesOf[w.Schema], err = w.Schema.PlacesIn(schema)
		}
		if err != nil {
			return nil, err
		}
		if footer.Rows > 0 {
			withRows++
		}
		for field, place := range placesOf[w.Schema] {
			c, own := columns[place], footer.Schema.Fields[field]
			if footer.Rows > 0 && !w.hasNulls(field) {
				withoutNulls[c]++
			}
			_, hasFallback := fallbacks[c]
			switch {
			case partitions.Find(own.Name) >= 0:
			case !footer.AllNull(field):
				c.conflict = cmp.Or(c.conflict, c.read(w, field))
				c.widened = c.widened || !own.Nested && !own.SameType(schema.Fields[place])
			case !hasFallback && own.SameType(schema.Fields[place]):
				fallbacks[c] = statement{w, field}
			}
		}
		for _, p := range footer.Constants {
			field := schema.Find(p.Name)
			c, leaf, enum := columns[field], &schema.Leaves[schema.Fields[field].First], w.partitionEnums[p.Name]
			c.readPartition(p, leaf, footer.URL())
			if leaf.Kind == columnar.String && footer.Rows > 0 && !slices.Contains(enums[c], enum) {
				enums[c] = append(enums[c], enum)
			}
		}
	}
	for c, noted := range enums {
		c.readPartitionEnum(noted)
	}
	for c, s := range fallbacks {
		if c.files == 0 {
			_ = c.read(s.w, s.field) // with no other file, there can be no conflict
		}
	}
	// One file's dtype need not allow for the NULLs of another, or of a file that lacks the column.
	for i, c := range columns {
		if withoutNulls[c] < withRows {
			columns[i] = c.Padded()
		}
	}
	return columns, nil
}

// DescribeDeclared is Describe for a declared table. Renamed has each of the files' schemas with the table's names.
// A writer's metadata is about the column as that writer
// knew it, so it is dropped if any file has the column in another type than the table, or if the files disagree.
// What the declared type does not show is always kept: the calendar, and Spark's variants, intervals and collations.
// Categories never are: the table's column is a string, to which any other writer may add any text.
func DescribeDeclared(schema *columnar.Schema, renamed map[*columnar.Schema]*columnar.Schema, files iter.Seq[File]) (columns []*Column) {
	for _, field := range schema.Fields {
		columns = append(columns, newColumn(field.Name))
	}
	withoutRequired := func(f columnar.Field) string { return strings.ReplaceAll(f.Type, "required ", "") }
	types, columnsOf, changed := schema.Types(), map[*columnar.Schema][]*Column{}, map[*Column]bool{}
	ownTypes := map[*columnar.Schema][]columnar.Type{}
	for stored, own := range renamed {
		columnsOf[stored], ownTypes[stored] = make([]*Column, len(own.Fields)), own.Types()
		for i, was := range stored.Types() {
			if place := schema.FindExactly(own.Fields[i].Name); place >= 0 {
				c, differs := columns[place], withoutRequired(own.Fields[i]) != withoutRequired(schema.Fields[place])
				columnsOf[stored][i], c.widened = c, c.widened || differs && !own.Fields[i].Nested
				changed[c] = changed[c] || differs || !sameMembers(was, types[place])
			}
		}
	}
	var w *parsedFooter
	withRows, withoutNulls := 0, map[*Column]int{} // counts of files
	for footer := range files {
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
				declared := ownTypes[footer.Schema][field]
				c.conflict = cmp.Or(c.conflict, c.readCalendar(w, field, declared), c.readSpark(w, w.types[field], declared))
				c.sparkHint = sparkHint{}
			}
			if !w.hasNulls(field) {
				withoutNulls[c]++
			}
		}
		for _, p := range footer.Constants {
			field := schema.Find(p.Name)
			columns[field].readPartition(p, &schema.Leaves[schema.Fields[field].First], footer.URL())
		}
	}
	for i, c := range columns {
		if stated, wasInt96 := c.calendar[int96Topic]; wasInt96 && changed[c] {
			delete(c.calendar, int96Topic)
			c.conflict = cmp.Or(c.conflict, c.calendar.add(datesTopic, stated))
		}
		c.dropCategories()
		if withoutNulls[c] < withRows {
			columns[i] = c.Padded()
		}
	}
	return columns
}

// sameMembers reports whether the structs in two types have the same names in the same order.
func sameMembers(a, b columnar.Type) bool {
	return slices.EqualFunc(a.Children, b.Children, func(x, y columnar.Type) bool {
		return (a.Form != columnar.Struct || x.Name == y.Name) && sameMembers(x, y)
	})
}
