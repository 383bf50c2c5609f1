package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/parquet"
)

// Column is what the footers' metadata says that a column's values mean, beyond
// their Parquet type. Each kind of writer has its own way to say so.
type Column struct {
	name string
	// conflict is how the files disagree on it, which matters only to a job that reads it.
	conflict error
	guessed  bool // it is a partition column, whose type follows from its values alone
	widened  bool // some file has it in another type than the table
	large    bool // it is nested, and has integers that a float64 may not hold
	padded   bool // it may have NULLs for which its dtype in a file did not allow
	// scale is what a query has multiplied a duration by. It is NaN if that differs between the values.
	scale scale
	// missing is the factor that a ratio of durations, from which the values come, still needs to make up for their units, or 0.
	missing float64
	// anyUnit says that the values count the units of whichever duration they meet.
	anyUnit bool
	// literals, if not nil, are all the strings that it can have.
	literals []string
	// anyAge says that a query computed the dates or times, so that no statistics show whether some are old.
	anyAge bool
	// rebased says of each leaf that may be old, by its path, whether it is in the legacy calendar. mixedTimes says that one is so only in part.
	rebased    map[string]bool
	mixedTimes bool
	// intervals is the Arrow type of pandas' intervals of integers, once Padded has taken that from the column.
	intervals *arrowHint
	// assertions are what all files must agree on. calendar holds those that also
	// bind the other columns of an output, since a footer states them only once.
	assertions, calendar assertions

	arrow        map[string]*arrowHint // by path within the column
	byArrow      bool                  // some file has an Arrow schema
	pandas       *pandasColumn
	spark        map[string]sparkMark // by path
	sparkHint    sparkHint
	byNewSpark   bool // some file was written by newSpark or a later one
	geo          map[string]any
	sparkVersion string
	ordered      map[string]*orderedPart // by path
	unrounded    map[string][]largePart  // by path: see noteUnrounded
	files        int                     // whose metadata was read
	last         *statements             // of the last of those
}

func newColumn(name string) *Column {
	return &Column{
		name: name, assertions: assertions{}, calendar: assertions{}, rebased: map[string]bool{},
		arrow: map[string]*arrowHint{}, spark: map[string]sparkMark{}, ordered: map[string]*orderedPart{}, unrounded: map[string][]largePart{},
	}
}

// assertions are by topic.
type assertions map[string]assertion

// An assertion is what a file says of a column. An empty value says "nothing special".
type assertion struct{ value, column, file string }

// add notes an assertion, unless it contradicts an earlier one.
func (all assertions) add(topic string, c assertion) error {
	first, known := all[topic]
	if !known {
		all[topic] = c
	}
	if !known || first.value == c.value {
		return nil
	}
	return fmt.Errorf("%s is %.100s for column %q of %s but %.100s for column %q of %s, and one output cannot have both: rewrite one so that they agree",
		topic, cmp.Or(first.value, "plain"), first.column, first.file, cmp.Or(c.value, "plain"), c.column, c.file)
}

// A parsedFooter is a file with its metadata parsed. Metadata that cannot be parsed
// says nothing, as to most readers.
type parsedFooter struct {
	*parquet.File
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

	lostOrders     map[int][]string  // see lostOrdersKey
	partitionEnums map[string]string // see partitionEnumsKey
}

// parseFooter is given the footer before, if there is one.
func parseFooter(f *parquet.File, last *parsedFooter) *parsedFooter {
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
	if hive.RecordOf(f) != "" {
		_ = json.Unmarshal([]byte(f.Metadata[partitionEnumsKey]), &w.partitionEnums)
	}
	w.restoreIntervals()
	return w
}

// describe returns what the files say of each field of their table's schema.
func describe(schema, partitions *columnar.Schema, files []File, footers []*parquet.File) ([]*Column, error) {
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
	for i, footer := range footers {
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
				c.conflict, c.widened = cmp.Or(c.conflict, c.read(w, field)), c.widened || !own.Nested && !own.SameType(schema.Fields[place])
			case !hasFallback && own.SameType(schema.Fields[place]):
				fallbacks[c] = statement{w, field}
			}
		}
		for _, p := range files[i].Partition {
			field := schema.Find(p.Name)
			if field < 0 {
				continue
			}
			c, leaf, enum := columns[field], &schema.Leaves[schema.Fields[field].First], w.partitionEnums[p.Name]
			c.readPartition(p, leaf, files[i].URL)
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

// hasNulls takes pandas' word that a field has none, if the file's statistics do not say.
func (w *parsedFooter) hasNulls(field int) bool {
	has, known := w.HasNulls(field)
	return has || !known && w.pandas.Columns == nil
}

// read takes in what a file says of one of its fields.
func (c *Column) read(w *parsedFooter, field int) error {
	c.files, c.large = c.files+1, c.large || w.hasLargeMembers(field)
	defer c.noteUnrounded(w, field)
	if c.last == w.statements {
		return c.readCalendar(w, field, w.types[field])
	}
	c.last = w.statements
	var stated *arrow.Field
	if w.arrow != nil {
		stated, c.byArrow = &w.arrow[field], true
	}
	t := w.types[field]
	c.readEnums(w, field, t)
	defer c.readLostOrder(w, field, t)
	return cmp.Or(c.readArrow(w, t, stated, ""), c.readPandas(w, t), c.readSpark(w, t, t), c.readCalendar(w, field, t), c.readGeo(w, t.Name))
}

// assert notes what a file says on a topic.
func (c *Column) assert(w *parsedFooter, topic, value string) error {
	return c.assertions.add(topic, assertion{value, c.name, w.URL()})
}

// keyType spells what the column's stored values stand for. It is empty for the null type, which goes with any.
func (c *Column) keyType() string {
	switch hint := c.hint(""); {
	case hint != nil:
		return cmp.Or(strings.Join(storedAs(hint.Field), " and "), "plain")
	case c.files == 0: // a partition column
		return "plain"
	}
	return ""
}

// CheckInPath refuses a partition column for the output if its numbers stand for something else, as
// a month of pandas does. Only a footer says for what, and the column would be in no footer.
func (c *Column) CheckInPath(leaf *columnar.Leaf) error {
	meaning := c.keyType()
	switch {
	case leaf.Kind == columnar.String:
		return nil
	case c.spark[""].Type != nil:
		meaning = fmt.Sprint("Spark's ", c.spark[""].Type)
	case c.calendar[datesTopic].value == legacy:
		meaning = "a date in Spark's LEGACY calendar"
	case meaning == "" || meaning == "plain":
		return nil
	}
	return fmt.Errorf("column %q is %.100s, and a directory's name would show only the number that stores it: "+
		"only strings, integers, dates and booleans can be partition columns", c.name, meaning)
}

func (all assertions) addAll(other assertions) error {
	for _, topic := range slices.Sorted(maps.Keys(other)) {
		if err := all.add(topic, other[topic]); err != nil {
			return err
		}
	}
	return nil
}

// Metadata returns the footer metadata under which the fields of a new file mean
// what they did in their tables. There is a Column for each field.
func Metadata(schema *columnar.Schema, columns []*Column) (map[string]string, error) {
	for _, c := range columns {
		if err := cmp.Or(c.checkCategories(), c.checkIntervals()); err != nil {
			return nil, err
		}
	}
	metadata, err := calendarMetadata(columns)
	if err != nil {
		return nil, err
	}
	types := schema.Types()
	forSpark, err := sparkSchema(types, columns)
	if err != nil {
		return nil, err
	}
	for key, value := range map[string]map[string]any{
		pandasKey: pandasMetadata(types, columns), sparkSchemaKey: forSpark, geoKey: geoMetadata(types, columns),
	} {
		if value != nil {
			text, _ := json.Marshal(value) // it was read from JSON
			metadata[key] = string(text)
		}
	}
	// Where there is an Arrow schema, pyarrow takes all other metadata from it.
	if fields := arrowFields(types, columns); fields != nil {
		metadata[arrow.Key] = arrow.Encode(fields, metadata)
	}
	return metadata, nil
}
