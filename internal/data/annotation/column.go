// Package annotation says what a column's values mean beyond their Parquet type: a duration, an enum, a time zone,
// a legacy calendar. Arrow, pandas, Spark and GeoParquet each say so in a footer in their own way. It reads no file.
//
//	Describe  a Column for each field of a table, from what its files' footers say
//	Column    what follows for comparing such values, and for those that are computed from them
//	Metadata  the footer metadata under which an output's fields mean the same
package annotation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

// Column is what the footers' metadata says that a column's values mean, beyond
// their Parquet type. Each kind of writer has its own way to say so.
type Column struct {
	name string
	// conflict is how the files disagree on it, which matters only to a job that reads it.
	conflict error
	widened  bool // some file has it in another type than the table
	large    bool // it is nested, and has integers that a float64 may not hold
	padded   bool // it may have NULLs for which its dtype in a file did not allow
	// scale is what a query has multiplied a duration by. It is NaN if that differs between the values.
	scale scale
	// missing is the factor that a ratio of durations, from which the values come, still needs to make up for their units, or 0.
	missing float64
	// anyUnit says that the values count the units of whichever duration they meet.
	anyUnit bool
	// counted is the unit of the durations from which plain numbers were made, or 0. See Counting.
	counted time.Duration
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

// Named returns a column of which no footer says anything.
func Named(name string) *Column { return &Column{name: name} }

// Conflict returns why the column cannot be read, or nil.
func (c *Column) Conflict() error { return c.conflict }

// SetConflict gives the column such a reason.
func (c *Column) SetConflict(err error) { c.conflict = err }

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
	c.readUnit(w, t.Name)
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
