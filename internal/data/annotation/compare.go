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

// This file says what a column's stored values stand for, and when those of two columns stand for the same.

// hint returns the Arrow type of a part, or nil.
func (c *Column) hint(path string) *arrowHint {
	if path == "" && c.intervals != nil {
		return c.intervals
	}
	return c.arrow[path]
}

// standsFor spells what a part's stored values stand for. It is empty if they stand for themselves.
func (c *Column) standsFor(path string) string {
	if mark := c.spark[path]; mark.interval() != "" {
		return "Spark's " + mark.interval()
	} else if mark.Type == "variant" {
		return "a variant"
	}
	if hint := c.hint(path); hint != nil {
		return strings.Join(storedAs(hint.Field), " and ")
	}
	return ""
}

// String names the column and what it stands for, for a message.
func (c *Column) String() string { return c.spell("") }

func (c *Column) spell(path string) string {
	meaning := cmp.Or(c.standsFor(path), "plain")
	if c.geo != nil {
		meaning = "the geometry " + c.geometry()
	}
	if c.name == "" {
		return fmt.Sprintf("a value is %.100s", meaning)
	}
	return fmt.Sprintf("%q is %.100s", c.name+path, meaning)
}

// hasValues reports whether a part may have any but NULL. One without goes with any other.
func (c *Column) hasValues(path string) bool {
	if hint := c.hint(path); hint != nil {
		return !hint.guessed
	}
	return c.files == 0 // No file describes it, as for a partition column.
}

// IsNull reports whether the column is known to have only NULLs.
func (c *Column) IsNull() bool { return !c.hasValues("") }

// Unit returns what one of the column's integers counts, if it is a duration, and otherwise 0.
func (c *Column) Unit() time.Duration {
	if c.spark[""].interval() == sparkMicroseconds {
		return time.Microsecond
	}
	if hint := c.arrow[""]; hint != nil && hint.Type.ID == arrow.Duration && len(storedAs(hint.Field)) == 1 {
		return map[int32]time.Duration{
			arrow.Second: time.Second, arrow.Millisecond: time.Millisecond, arrow.Microsecond: time.Microsecond, arrow.Nanosecond: time.Nanosecond,
		}[hint.Type.Params[0]]
	}
	return 0
}

// IsSpan reports whether the values are durations, or Spark's numbers of months.
func (c *Column) IsSpan() bool { return c.Unit() > 0 || c.spark[""].interval() != "" }

// CheckUnitless refuses a column with durations or periods, whose numbers depend on the unit that their writer chose.
func (c *Column) CheckUnitless() error {
	for _, path := range slices.Sorted(maps.Keys(c.arrow)) {
		if hint := c.arrow[path]; c.hasValues(path) && (hint.Type.ID == arrow.Duration || hint.Metadata["ARROW:extension:name"] == "pandas.period") {
			return fmt.Errorf("%s, and the table would get its number without its unit: cast it to BIGINT in a query, in the unit that the table has", c.spell(path))
		}
	}
	return nil
}

// IsCoded reports whether the stored values are codes, whose digits or bytes are not what their writer would show.
func (c *Column) IsCoded() bool {
	var extension string
	if hint := c.arrow[""]; hint != nil {
		extension = hint.Metadata["ARROW:extension:name"]
	}
	return c.geo != nil || c.isWideInteger("") || c.IsVariant() || extension == "pandas.period" || extension == "geoarrow.wkb"
}

// IsVariant reports whether Spark's schema says that the column is one.
func (c *Column) IsVariant() bool { return c.spark[""].Type == "variant" }

func (c *Column) isWideInteger(path string) bool {
	hint := c.arrow[path]
	return hint != nil && hint.Type.ID == arrow.Int && hint.Type.Params[0] > 64
}

// LostWidths returns, for each leaf of the type that stores the column, the fixed width in bytes that it needs and lacks, or 0.
func (c *Column) LostWidths(stored *columnar.Schema) []int {
	widths := make([]int, len(stored.Leaves))
	for i, path := range leafPaths(stored.Types()[0], "") {
		if c.isWideInteger(path) && stored.Leaves[i].Width == 0 {
			widths[i] = int(c.arrow[path].plain.Params[0])
		}
	}
	return widths
}

// IsWideInteger reports whether the values are integers of more than 64 bits, which are stored as bytes.
func (c *Column) IsWideInteger() bool { return c.isWideInteger("") }

// Collation returns the name of the one by which Spark compares the column's strings, if it has one.
func (c *Column) Collation() string {
	name := c.spark[""].Collation
	return strings.ToUpper(name[strings.Index(name, ".")+1:]) // after its provider
}

// CheckEqualAsStored refuses a column in which equal values need not have equal bytes.
func (c *Column) CheckEqualAsStored() error {
	for _, path := range slices.Sorted(maps.Keys(c.spark)) {
		switch mark := c.spark[path]; {
		case mark.Collation != "":
			return fmt.Errorf("%q has the collation %s, but would be compared byte by byte: write it with the collation UTF8_BINARY, or cast it to VARCHAR",
				c.name+path, mark.Collation)
		case mark.Type == "variant":
			return fmt.Errorf("%q is a variant, and those cannot be compared: write what is to be compared as a column of its own", c.name+path)
		}
	}
	return nil
}

// CheckOrderedAsStored refuses a column whose values need not be in the order of their stored forms.
func (c *Column) CheckOrderedAsStored() error {
	for _, path := range slices.Sorted(maps.Keys(c.arrow)) {
		switch categories, err := c.categories(path); {
		case err != nil:
			return err
		case !slices.IsSorted(categories):
			return fmt.Errorf("%q has ordered categories, but would be put in the order of their text: compare that part by itself", c.name+path)
		case c.isWideInteger(path) && c.arrow[path].Type.Params[1] == 1:
			return fmt.Errorf("%s, but would be put in the order of its bytes: write it as a decimal", c.spell(path))
		}
	}
	return nil
}

// Alike refuses two columns in which the same stored value stands for different things.
func Alike(a, b *Column) error {
	if a == b {
		return nil
	}
	calendar := assertions{}
	if err := cmp.Or(a.conflict, b.conflict, calendar.addAll(a.calendar), calendar.addAll(b.calendar)); err != nil {
		return err
	}
	for _, path := range pathsOf(a, b) {
		differ := a.standsFor(path) != b.standsFor(path) || a.geo != nil && b.geo != nil && a.geometry() != b.geometry()
		if differ && a.hasValues(path) && b.hasValues(path) {
			return unlike(a, b, path)
		}
	}
	return nil
}

func unlike(a, b *Column, path string) error {
	return fmt.Errorf("%s on the left and %s on the right: write both with one type", a.spell(path), b.spell(path))
}

// pathsOf returns, in order, the parts of which either column says something.
func pathsOf(a, b *Column) []string {
	paths := []string{""}
	for _, c := range []*Column{a, b} {
		paths = slices.AppendSeq(slices.AppendSeq(paths, maps.Keys(c.arrow)), maps.Keys(c.spark))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Comparable refuses two key columns whose values are not equal just where their bytes are.
func Comparable(left, right *Column) error {
	if err := cmp.Or(left.conflict, right.conflict); err != nil {
		return err
	}
	if err := cmp.Or(left.CheckEqualAsStored(), right.CheckEqualAsStored(), Alike(left, right)); err != nil {
		return fmt.Errorf("the keys cannot be compared: %w", err)
	}
	return nil
}
