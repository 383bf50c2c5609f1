package annotation

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockstep/internal/data/columnar"
)

// An orderedPart is an ordered categorical of pandas or pyarrow. Its order is written only in its dictionary pages.
type orderedPart struct {
	file       string // in which it is one, unless it is a partition column
	categories func() ([]string, error)
	chosen     bool     // see Chosen
	enum       []string // its categories, if it is an ENUM of DuckDB's
}

// ErrNoOrder says that the categories of a column have no one order.
var ErrNoOrder = errors.New("no one list of them is known for all of its values")

// ErrNotAscending says that categories which are numbers or times have an order of their own.
var ErrNotAscending = errors.New("they are numbers or times that do not ascend, and only text can be given another order")

// and returns the order of the values of two parts.
func (p *orderedPart) and(other *orderedPart) *orderedPart {
	if p.enum != nil && slices.Equal(p.enum, other.enum) {
		return p
	}
	return &orderedPart{file: p.file, categories: sync.OnceValues(func() ([]string, error) {
		ours, err := p.categories()
		if err != nil {
			return nil, err
		}
		theirs, err := other.categories()
		if err != nil {
			return nil, err
		}
		return OneOrder(ours, theirs)
	}), chosen: p.chosen && other.chosen}
}

func (c *Column) isPolarsEnum(path string) bool {
	hint := c.arrow[path]
	return hint != nil && enumValues(hint.Field) != ""
}

func (c *Column) enumOrder(path string) *orderedPart {
	return &orderedPart{categories: func() ([]string, error) { return c.categories(path) }}
}

// andEnum returns the order of the values of a part and of a Polars enum. An output has them as text.
func (p *orderedPart) andEnum(enum *Column, path string) *orderedPart {
	both := p.and(enum.enumOrder(path))
	both.chosen = true
	return both
}

// OneOrder unites two lists of categories, if they are the same or both in the order of their text.
func OneOrder(a, b []string) ([]string, error) {
	switch {
	case a == nil, slices.Equal(a, b):
		return b, nil
	case b == nil:
		return a, nil
	case slices.IsSorted(a) && slices.IsSorted(b):
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))), nil
	}
	return nil, ErrNoOrder
}

// OfLiterals returns the meaning of such values, if each is NULL or one of some strings of a query's text.
func (c *Column) OfLiterals(literals []string) *Column {
	known := *c
	known.literals = literals
	return &known
}

// Literals returns those that OfLiterals was given, or nil.
func (c *Column) Literals() []string { return c.literals }

// noteOrderedCategories marks a part as one. pyarrow writes such an order for strings and bytes alone, and fastparquet for numbers too.
func (c *Column) noteOrderedCategories(w *parsedFooter, t columnar.Type, path string) {
	if t.Form != columnar.Value || c.ordered[path] != nil {
		return
	}
	// An output has numbers without their order, as pyarrow's file of them does.
	if isNumber := t.Leaf.Width > 0; !isNumber || w.pandas.Creator.Library == "fastparquet" {
		c.ordered[path] = &orderedPart{file: w.URL(), chosen: isNumber}
	}
}

// enumsKey is where the Python package notes the ENUMs of a DuckDB relation, which DuckDB writes as plain text.
// By the position of each column that has one, since names may repeat, it lists the values of each leaf.
const enumsKey = "lockstep.enums"

func (c *Column) readEnums(w *parsedFooter, field int, t columnar.Type) {
	enums, paths := w.enums[field], leafPaths(t, "")
	for i := 0; len(enums) == len(paths) && i < len(paths); i++ {
		if values := enums[i]; values != nil {
			c.ordered[paths[i]] = &orderedPart{w.URL(), func() ([]string, error) { return values, nil }, true, values}
		}
	}
}

// lostOrdersKey is where the Python package notes the parts of a table in memory whose order its file does not keep.
// By the position of each column that has one, it lists a key of lostOrders for each leaf, or "".
const lostOrdersKey = "lockstep.lost_orders"

var (
	errBignum  = errors.New("is a BIGNUM, which is ordered only by itself or beside integers: cast it to DOUBLE or VARCHAR")
	lostOrders = map[string]error{
		"bignum":     errBignum,
		"categories": errors.New("their order is kept only if they are text, and the chunks of the table agree on it"),
	}
)

// partitionEnumsKey is where an output has the enumValues of its partition columns, by name. Its Arrow schema lacks those columns.
const partitionEnumsKey = "lockstep.partition_enums"

// NotePartitions adds to an output's metadata the order of each partition column that is not that of its text.
func NotePartitions(metadata map[string]string, byName map[string]*Column) {
	enums := map[string]string{}
	for name, c := range byName {
		if p := c.ordered[""]; p != nil && p.file != "" { // pandas and DuckDB too write such a partition as text.
			continue
		}
		if values, err := c.Categories(); err == nil && !slices.IsSorted(values) {
			enums[name] = spellEnum(values)
		}
	}
	if len(enums) > 0 {
		text, _ := json.Marshal(enums) // It has only strings.
		metadata[partitionEnumsKey] = string(text)
	}
}

// readPartitionEnum is given each different order that the files note for a partition column. An output has it as text, as other readers do.
func (c *Column) readPartitionEnum(noted []string) {
	values, err := parseEnum(noted[0])
	if len(noted) > 1 {
		err = ErrNoOrder
	}
	if values != nil || err != nil {
		c.ordered[""] = &orderedPart{categories: func() ([]string, error) { return values, err }, chosen: true}
	}
}

// readLostOrder comes after readArrow, which says whether an output can have the column.
func (c *Column) readLostOrder(w *parsedFooter, field int, t columnar.Type) {
	causes, paths := w.lostOrders[field], leafPaths(t, "")
	for i := 0; len(causes) == len(paths) && i < len(paths); i++ {
		if err := lostOrders[causes[i]]; err != nil {
			before := c.ordered[paths[i]]
			c.ordered[paths[i]] = &orderedPart{file: w.URL(), categories: func() ([]string, error) { return nil, err }, chosen: before == nil || before.chosen}
		}
	}
}

// dropCategories makes plain text of the column's enums and ordered categoricals.
func (c *Column) dropCategories() {
	clear(c.ordered)
	for path, hint := range c.arrow {
		if enumValues(hint.Field) != "" {
			c.arrow[path] = hint.loosened()
		}
	}
}

// IsOrdered reports whether the column is an ordered categorical. If its table has no rows, it has no Categories.
func (c *Column) IsOrdered() bool { return c.ordered[""] != nil }

// IsBignum reports whether the values are the text of DuckDB's integers of any length.
func (c *Column) IsBignum() bool {
	_, err := c.Categories()
	return errors.Is(err, errBignum)
}

// Enum returns the values of an ENUM of DuckDB's in their order, and nil for any other column.
func (c *Column) Enum() []string {
	if p := c.ordered[""]; p != nil {
		return p.enum
	}
	return nil
}

// checkCategories refuses a column whose order an output would lose, since that has new dictionaries.
func (c *Column) checkCategories() error {
	for _, path := range slices.Sorted(maps.Keys(c.ordered)) {
		if p := c.ordered[path]; !p.chosen {
			return fmt.Errorf("column %q of %s is an ordered categorical, and the output would lose the order: leave it out (--left-columns, "+
				"--right-columns, or the columns that a program reads), cast it to VARCHAR in a query, or write it after .cat.as_unordered()", c.name, p.file)
		}
	}
	return nil
}

// Chosen returns the meaning of a value that a query picks among several, such as a group's key, a greatest or the result of a CASE.
// An output may have those without their order.
func (c *Column) Chosen() *Column {
	if len(c.ordered) == 0 {
		return c
	}
	chosen := *c
	chosen.ordered = map[string]*orderedPart{}
	for path, p := range c.ordered {
		chosen.ordered[path] = &orderedPart{p.file, p.categories, true, p.enum}
	}
	return &chosen
}

// Categories returns, in their order, those of an ordered categorical that came from WithCategories, or of an enum. Any other column has none.
func (c *Column) Categories() ([]string, error) { return c.categories("") }

func (c *Column) categories(path string) (categories []string, err error) {
	if p := c.ordered[path]; p != nil {
		categories, err = p.categories()
	} else if hint := c.arrow[path]; hint != nil {
		categories, err = parseEnum(enumValues(hint.Field))
	}
	if errors.Is(err, errBignum) {
		return nil, fmt.Errorf("%q %w", c.name+path, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%q has ordered categories, but %w: cast it to VARCHAR for the order of their text", c.name+path, err)
	}
	return categories, nil
}

// parseEnum reads Polars' list, in which each value follows its length in bytes and a semicolon.
func parseEnum(text string) (values []string, _ error) {
	for text != "" {
		digits, rest, _ := strings.Cut(text, ";")
		n, err := strconv.Atoi(digits)
		if err != nil || n < 0 || n > len(rest) {
			return nil, ErrNoOrder
		}
		values, text = append(values, rest[:n]), rest[n:]
	}
	return values, nil
}

func spellEnum(values []string) string {
	var text []byte
	for _, v := range values {
		text = fmt.Appendf(text, "%d;%s", len(v), v)
	}
	return string(text)
}

// WithCategories returns a column of some type that is able to give its Categories. Read returns those of
// one of its leaves, from the table's dictionaries. It is called when they are first asked for.
func (c *Column) WithCategories(t columnar.Type, read func(leaf int) ([]string, error)) *Column {
	if len(c.ordered) == 0 {
		return c
	}
	able := *c
	able.ordered = maps.Clone(c.ordered)
	for leaf, path := range leafPaths(t, "") {
		if p := c.ordered[path]; p != nil && p.categories == nil {
			able.ordered[path] = &orderedPart{file: p.file, chosen: p.chosen, categories: sync.OnceValues(func() ([]string, error) { return read(leaf) })}
		}
	}
	return &able
}

// leafPaths returns the path of each leaf of a part.
func leafPaths(t columnar.Type, path string) (paths []string) {
	if t.Form == columnar.Value {
		return []string{path}
	}
	for i, child := range t.Children {
		paths = append(paths, leafPaths(child, childPath(path, t, i))...)
	}
	return paths
}
