package annotation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

// An arrowHint is the Arrow type that the first file gave a part of a column.
type arrowHint struct {
	arrow.Field            // without children
	plain       arrow.Type // for that file's Parquet type, which may be narrower than the table's
	// disputed says that another file has the same meaning in another form,
	// such as large strings for strings, or no dictionary.
	disputed bool
	// guessed says that the file has no values there, so that any other file's word counts for more.
	guessed bool
}

func (h *arrowHint) equals(f arrow.Field) bool {
	return h.Type == f.Type && h.Index.ID == f.Index.ID && maps.Equal(h.Metadata, f.Metadata)
}

// aboutPart returns a topic as it concerns one part of a column.
func aboutPart(topic, path string) string {
	if path == "" {
		return topic
	}
	return topic + " of the part " + path
}

// readArrow takes in a file's Arrow type for a part of the column, and for all
// below it. Stated is nil if the file has only its Parquet type.
func (c *Column) readArrow(w *parsedFooter, t columnar.Type, stated *arrow.Field, path string) error {
	if t.Form == columnar.Value && t.Leaf.Kind == columnar.Null {
		return nil
	}
	var members []arrow.Field
	if stated != nil {
		members = stated.Children
		if stated.Type.ID == arrow.Map && len(members) == 1 {
			members = members[0].Children
		}
	}
	own := arrow.Field{Type: plainArrowType(t)}
	if stated != nil && len(members) == len(t.Children) {
		own = arrow.Field{Type: stated.Type, Index: stated.Index, Metadata: maps.Clone(stated.Metadata)}
		delete(own.Metadata, "PARQUET:field_id") // the output numbers its fields itself
		if isOldEnum(own) {
			delete(own.Metadata, oldEnumKey)
		}
	} else {
		members = nil
	}
	if stated != nil && (stated.Ordered || isOldEnum(*stated)) && enumValues(*stated) == "" {
		c.noteOrderedCategories(w, t, path)
	}
	if w.empty[t.Leaf] {
		c.arrow[path] = cmp.Or(c.arrow[path], &arrowHint{Field: own, plain: plainArrowType(t), guessed: true})
		return nil
	}
	// Files may differ in an enum's values, and in the zone that they show instants in. Neither changes a stored value.
	binding := arrowMeaning(own)
	if storedAs(own) == nil && t.Form == columnar.Value && (t.Leaf.UTC || enumValues(own) != "") {
		binding = ""
	}
	if err := c.assert(w, aboutPart("the Arrow type", path), binding); err != nil {
		return err
	}
	if hint := c.arrow[path]; hint == nil || hint.guessed {
		c.arrow[path] = &arrowHint{Field: own, plain: plainArrowType(t)}
	} else if arrowMeaning(hint.Field) != arrowMeaning(own) {
		c.reconcile(w, path, &arrowHint{Field: own, plain: plainArrowType(t)})
	} else if !hint.equals(own) {
		hint.disputed = true
	}
	for i, child := range t.Children {
		var member *arrow.Field
		if members != nil {
			member = &members[i]
		}
		if err := c.readArrow(w, child, member, childPath(path, t, i)); err != nil {
			return err
		}
	}
	return nil
}

// reconcile is for a file that gives a part another zone or enum than those before it. An enum that has only
// gained values is the longer one. Otherwise instants are in UTC, and enums are text that has no known order.
func (c *Column) reconcile(w *parsedFooter, path string, theirs *arrowHint) {
	ours := c.arrow[path]
	switch a, b := enumValues(ours.Field), enumValues(theirs.Field); {
	case extendsEnum(a, b):
	case extendsEnum(b, a):
		c.arrow[path] = theirs
	default:
		c.arrow[path] = &arrowHint{disputed: true}
		if path == "" && a == "" && b == "" {
			c.showInUTC(w)
		}
		if before := c.ordered[path]; a != "" || b != "" {
			c.ordered[path] = &orderedPart{file: w.URL(), categories: func() ([]string, error) { return nil, ErrNoOrder }, chosen: before == nil || before.chosen}
		}
	}
}

// extendsEnum reports whether one list of enumValues has all of another's, in the same order. Neither may be empty.
func extendsEnum(longer, shorter string) bool {
	all, _ := parseEnum(longer)
	wanted, _ := parseEnum(shorter)
	missing := wanted
	for _, value := range all {
		if len(missing) > 0 && missing[0] == value {
			missing = missing[1:]
		}
	}
	return len(wanted) > 0 && len(missing) == 0
}

// childPath names a part of a column the same in every file.
func childPath(path string, parent columnar.Type, i int) string {
	if parent.Form == columnar.Struct {
		return path + memberStep(parent.Children[i].Name)
	}
	return fmt.Sprintf("%s[%d]", path, i)
}

var stepEscapes = strings.NewReplacer(".", `\.`, "[", `\[`, `\`, `\\`)

func memberStep(name string) string { return "." + stepEscapes.Replace(columnar.LowerName(name)) }

// arrowMeaning spells what a reader would get wrong without the Arrow type.
func arrowMeaning(f arrow.Field) string {
	parts := storedAs(f)
	if !slices.Contains([]string{"", "UTC", "Etc/UTC", "+00:00"}, f.Type.Zone) {
		parts = append(parts, "a timestamp in "+f.Type.Zone)
	}
	if values := enumValues(f); values != "" {
		parts = append(parts, "an enum of "+values)
	}
	return strings.Join(parts, " and ")
}

// storedAs is the part of arrowMeaning that changes which value the stored bytes stand for.
func storedAs(f arrow.Field) (parts []string) {
	switch t := f.Type; {
	case t.ID == arrow.Duration:
		parts = append(parts, "a duration in "+map[int32]string{arrow.Second: "s", arrow.Millisecond: "ms", arrow.Microsecond: "us", arrow.Nanosecond: "ns"}[t.Params[0]])
	case t.ID == arrow.Int && t.Params[0] > 64:
		parts = append(parts, fmt.Sprintf("%s integer of %d bits", map[int32]string{0: "an unsigned", 1: "a signed"}[t.Params[1]], t.Params[0]))
	}
	// These two extensions only repeat a Parquet type.
	if name := f.Metadata["ARROW:extension:name"]; !slices.Contains([]string{"", "arrow.uuid", "arrow.json"}, name) {
		parts = append(parts, "the extension "+name+f.Metadata["ARROW:extension:metadata"])
	}
	return parts
}

// enumValues returns those of a Polars enum, in order, or nothing for any other field.
func enumValues(f arrow.Field) string {
	return f.Metadata["_PL_ENUM_VALUES"] + f.Metadata["_PL_ENUM_VALUES2"]
}

const oldEnumKey = "POLARS.CATEGORICAL_TYPE"

// isOldEnum reports whether a field is an enum of Polars 1.16 or earlier. Like ordered categories, it has its order only in its dictionary.
func isOldEnum(f arrow.Field) bool { return f.Metadata[oldEnumKey] == "ENUM" && enumValues(f) == "" }

// Enums returns the values of each enum that a footer's metadata describes, by its leaf.
func Enums(metadata map[string]string) map[int][]string {
	fields, _ := arrow.Decode(metadata[arrow.Key]) // Without an Arrow schema there are none.
	enums, leaf := map[int][]string{}, 0
	var walk func([]arrow.Field)
	walk = func(fields []arrow.Field) {
		for _, f := range fields {
			if walk(f.Children); len(f.Children) == 0 {
				if values, _ := parseEnum(enumValues(f)); values != nil {
					enums[leaf] = values
				}
				leaf++
			}
		}
	}
	walk(fields)
	return enums
}

// arrowFields returns nil unless a column comes with an Arrow schema. Readers
// then go by that, so it has to describe every column.
func arrowFields(types []columnar.Type, columns []*Column) (fields []arrow.Field) {
	if !slices.ContainsFunc(columns, func(c *Column) bool { return c.byArrow }) {
		return nil
	}
	for i, t := range types {
		fields = append(fields, columns[i].arrowField(t, ""))
	}
	return fields
}

// arrowField starts from the Parquet type, which has the table's widths, members
// and NULLs, and adds what the files agree on.
func (c *Column) arrowField(t columnar.Type, path string) arrow.Field {
	f := arrow.Field{Name: t.Name, Nullable: t.Nullable, Type: plainArrowType(t)}
	if hint := c.arrow[path]; hint != nil && (!hint.disputed || arrowMeaning(hint.Field) != "") {
		if f.Type == hint.plain && (f.Type.ID != arrow.Int || hint.Type.ID != arrow.Int) {
			f.Type = hint.Type
		}
		f.Type.Zone = cmp.Or(hint.Type.Zone, f.Type.Zone)
		// pandas fails on such a member's dictionary if it is empty, as in a row group of rows with no partner.
		if t.Form != columnar.Value || !t.Leaf.InheritsNulls {
			f.Index = hint.Index
		}
		// pyarrow reads a dictionary of times by the Parquet type alone, and so would lose the other files' unit or zone.
		if hint.disputed && (f.Type.ID == arrow.Duration || f.Type.ID == arrow.Timestamp) {
			f.Index = arrow.Type{}
		}
		// An extension holds only for the type that stored it.
		outgrown := hint.Metadata["ARROW:extension:name"] != "" && t.Form == columnar.Value && plainArrowType(t) != hint.plain
		if len(hint.Metadata) > 0 && !outgrown {
			f.Metadata = hint.Metadata
		}
		// An index may be just wide enough for the categories of one row group, and
		// ours mix the rows of many. Only an enum is known to have no more.
		if f.Index.ID == arrow.Int && enumValues(f) == "" {
			f.Index.Params[0] = max(f.Index.Params[0], 32)
		}
	}
	for i, child := range t.Children {
		f.Children = append(f.Children, c.arrowField(child, childPath(path, t, i)))
	}
	if t.Form == columnar.Map {
		f.Children[0].Nullable = false
		f.Children = []arrow.Field{{Name: "entries", Type: arrow.Type{ID: arrow.Struct}, Children: f.Children}}
	}
	return f
}

// plainArrowType returns the type that Arrow gives to a Parquet type.
func plainArrowType(t columnar.Type) arrow.Type {
	of := func(id arrow.ID, params ...int) (t arrow.Type) {
		t.ID = id
		for i, p := range params {
			t.Params[i] = int32(p)
		}
		return t
	}
	if t.Form != columnar.Value {
		return of(map[columnar.Form]arrow.ID{columnar.Struct: arrow.Struct, columnar.List: arrow.List, columnar.Map: arrow.Map}[t.Form])
	}
	leaf := t.Leaf
	unit := map[int64]int{1e6: arrow.Millisecond, 1e3: arrow.Microsecond, 1: arrow.Nanosecond}[leaf.Unit]
	switch leaf.Kind {
	case columnar.Null:
		return of(arrow.Null)
	case columnar.Bool:
		return of(arrow.Bool)
	case columnar.Int:
		return of(arrow.Int, leaf.Bits, 1)
	case columnar.Uint:
		return of(arrow.Int, leaf.Bits, 0)
	case columnar.Float:
		return of(arrow.Float, leaf.Width/4)
	case columnar.String:
		return of(arrow.String)
	case columnar.Date:
		return of(arrow.Date, 0)
	case columnar.Time:
		return of(arrow.Time, unit, 8*leaf.Width)
	case columnar.Timestamp:
		timestamp := of(arrow.Timestamp, unit)
		if leaf.UTC {
			timestamp.Zone = "UTC"
		}
		return timestamp
	case columnar.Decimal:
		const digitsIn128Bits = 38
		if leaf.Precision > digitsIn128Bits {
			return of(arrow.Decimal, leaf.Precision, leaf.Scale, 256)
		}
		return of(arrow.Decimal, leaf.Precision, leaf.Scale, 128)
	}
	switch {
	case leaf.Physical == format.Int96:
		return of(arrow.Timestamp, arrow.Nanosecond)
	case leaf.Kind == columnar.Other && leaf.Width == 2:
		return of(arrow.Float, 0)
	case leaf.Width > 0:
		return of(arrow.FixedSizeBinary, leaf.Width)
	default:
		return of(arrow.Binary)
	}
}
