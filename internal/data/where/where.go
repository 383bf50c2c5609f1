// Package where filters rows by a SQL expression, which means what it does in DuckDB.
// Compile refuses an expression whose meaning there it cannot reproduce exactly.
//
// Each value has a sort key: bytes that compare as the values do. So every comparison of a
// column with literals is a set of ranges of keys, which serves for rows and statistics alike.
//
// A row passes only if the expression is true, and NULL is not. The parser moves each NOT
// down to the comparisons, so that above them NULL can be taken for false.
package where

import (
	"bytes"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// A Filter is an expression on the rows of one schema. Goroutines may share it. All rows pass the nil Filter.
type Filter struct {
	expression string
	own        *columnar.Schema
	fields     []int
	root       *node
}

// Fields returns those that it reads, in order.
func (f *Filter) Fields() []int {
	if f == nil {
		return nil
	}
	return slices.Clone(f.fields)
}

// On returns the same filter for another schema, which must have its Fields.
func (f *Filter) On(s *columnar.Schema) *Filter {
	if f == nil {
		return nil
	}
	other, err := Compile(f.expression, s, f.own)
	if err != nil {
		panic("where: " + err.Error())
	}
	return other
}

// A node is a comparison, or the AND or the OR of other nodes.
type node struct {
	*comparison
	operands []*node
	or       bool
}

// evaluate returns a result for each of some things, given how to test those with a comparison.
func (n *node) evaluate(test func(*comparison) []bool) []bool {
	if n.comparison != nil {
		return test(n.comparison)
	}
	results := n.operands[0].evaluate(test)
	for _, operand := range n.operands[1:] {
		for i, result := range operand.evaluate(test) {
			if result == n.or {
				results[i] = result
			}
		}
	}
	return results
}

// Reject appends the rows of b that do not pass.
func (f *Filter) Reject(rows []int32, b *columnar.Batch) []int32 {
	if f == nil {
		return rows
	}
	for row, passes := range f.root.evaluate(func(c *comparison) []bool { return c.test(&b.Columns[c.column]) }) {
		if !passes {
			rows = append(rows, int32(row))
		}
	}
	return rows
}

// MayPass reports for each row group of a file whether its statistics and the
// file's partition values leave it open that a row passes.
func (f *Filter) MayPass(v *parquet.View) []bool {
	return f.root.evaluate(func(c *comparison) (results []bool) {
		for _, b := range v.Bounds(c.field) {
			results = append(results, b.Nulls && c.null || b.Values && c.overlaps(b))
		}
		return results
	})
}

// A comparison is the values of one field for which a part of the expression is true.
type comparison struct {
	field, column int
	nullable      bool
	null          bool // NULL is among them
	// The others are ranges of keys. The keys below the first cut are among them if
	// lowest is set, and at each cut that changes.
	lowest bool
	cuts   [][]byte
	key    keyFunc // needed only if there are cuts
}

// place returns how many cuts are at or below a key, and whether the key is in a range.
func (c *comparison) place(key []byte) (cuts int, inside bool) {
	cuts, equal := slices.BinarySearchFunc(c.cuts, key, bytes.Compare)
	if equal {
		cuts++
	}
	return cuts, c.lowest == (cuts%2 == 0)
}

func (c *comparison) test(column *columnar.Column) []bool {
	results := make([]bool, column.Rows())
	switch d := column.Dictionary; {
	case len(c.cuts) == 0:
		for row := range results {
			results[row] = c.lowest
		}
	case d != nil && d.Len() < len(results):
		entries := make([]bool, d.Len())
		c.testValues(&d.Entries, entries)
		for row, entry := range column.Indexes {
			results[row] = entries[entry]
		}
	default:
		c.testValues(column, results)
	}
	for row := 0; c.nullable && len(column.Def) > 0 && row < len(results); row++ {
		if slot, _ := column.SlotRange(row, row+1); column.Def[slot] == 0 {
			results[row] = c.null
		}
	}
	return results
}

func (c *comparison) testValues(column *columnar.Column, results []bool) {
	var buffer keyBuffer
	for slot := range results {
		_, results[slot] = c.place(c.key(&buffer, column.Bytes(slot)))
	}
}

// overlaps reports whether a value within some bounds could be in a range.
func (c *comparison) overlaps(b parquet.Bounds) bool {
	if len(c.cuts) == 0 {
		return c.lowest
	}
	if b.Least == nil {
		return true
	}
	least, greatest := c.key(new(keyBuffer), b.Least), c.key(new(keyBuffer), b.Greatest)
	first, inside := c.place(least)
	last, _ := c.place(greatest)
	_, nanInside := c.place(nanKey)
	// Some writers have put a NaN in a bound, and the other bound is then no good either.
	broken := bytes.Compare(least, greatest) > 0 || b.NaNs && bytes.Equal(greatest, nanKey)
	return inside || first != last || b.NaNs && nanInside || broken
}
