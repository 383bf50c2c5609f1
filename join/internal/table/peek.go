package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/columnar"
	"lockstep/internal/parquet"
)

// Peek reads the first rows of the first and the last file, for what footers do
// not show: how long the strings in a dictionary are, and the order of the rows.
func (t *Table) Peek(ctx context.Context) error {
	chosen := slices.DeleteFunc(slices.Clone(t.Files), func(p DataFile) bool { return len(p.Groups) == 0 })
	// A table that could be pruned has an order. If little is left of it, a look would read much of that twice.
	const fewGroups = 32
	if t.Pruned > 0 && len(chosen) > 0 && t.Rows < fewGroups*chosen[0].Groups[0].Rows {
		t.SortedBy = "its filter's columns"
		return nil
	}
	if len(chosen) == 0 {
		return nil
	}
	if len(chosen) > 2 {
		chosen = []DataFile{chosen[0], chosen[len(chosen)-1]}
	}
	sizes, columns := make([]int, len(chosen)), make([]string, len(chosen))
	disorder := make([][]bool, len(chosen))
	var reads errgroup.Group
	for n, part := range chosen {
		reads.Go(func() error {
			b, err := t.firstRows(ctx, part)
			if err == nil {
				sizes[n], columns[n], disorder[n] = medianRow(b), sortedBy(t.Schema, b), unorderedColumns(b)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	t.Bytes, t.SortedBy = max(t.Bytes, float64(slices.Min(sizes))*float64(t.Rows)), cmp.Or(columns...)
	// A few rows can show that a table is not sorted by a column, but not that it is: all may be of one day.
	t.MayBeSorted = !t.readsAll()
	for leaf := range t.Schema.Leaves {
		t.MayBeSorted = t.MayBeSorted || !slices.ContainsFunc(disorder, func(unordered []bool) bool { return unordered[leaf] })
	}
	for i, field := range t.Schema.Fields {
		if t.MayBeSorted && t.SortedBy == "" && t.Clustered(i) {
			t.SortedBy = field.Name
		}
	}
	return nil
}

// unorderedColumns reports for each column whether its values turn back so often that the rows cannot be sorted by it.
// Turns do not depend on whether the order is that of signed numbers, as that of steps does.
func unorderedColumns(b *columnar.Batch) (unordered []bool) {
	const leastTurns, stepsForEachTurn = 32, 4
	for i := range b.Columns {
		c := &b.Columns[i]
		isUnordered := c.Leaf.MaxRep == 0
		for _, compare := range ordersOf(c) {
			up, down, turns := steps(c, b.Rows(), compare)
			isUnordered = isUnordered && turns >= leastTurns && turns*stepsForEachTurn >= up+down
		}
		unordered = append(unordered, isUnordered)
	}
	return unordered
}

func (t *Table) firstRows(ctx context.Context, f DataFile) (*columnar.Batch, error) {
	const wanted, window = 4096, 8 << 20
	v, err := t.Open(ctx, f.File)
	if err != nil {
		return nil, err
	}
	from := f.Groups[0].First
	reader := v.Read(ctx, from, min(v.File.Rows, from+wanted), parquet.ReadOptions{Window: window, Waste: window})
	defer reader.Close()
	b := columnar.NewBatch(t.Schema)
	return b, reader.Next(b)
}

// medianRow returns the median size of b's rows, or 0 if they are too few to tell.
func medianRow(b *columnar.Batch) int {
	const enough = 16
	if b.Rows() < enough {
		return 0
	}
	sizes := make([]int, b.Rows())
	for row := range sizes {
		sizes[row] = b.RowSize(row)
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

// sortedBy returns the first flat column whose values nearly always move one
// way. A position does, although it starts again with each chromosome.
func sortedBy(schema *columnar.Schema, b *columnar.Batch) string {
	const leastSteps, stepsForEachException = 2, 8
	for _, field := range schema.Fields {
		if field.Nested {
			continue
		}
		c := &b.Columns[field.First]
		up, down, _ := steps(c, b.Rows(), ordersOf(c)[0])
		if most := max(up, down); most >= leastSteps && most >= stepsForEachException*min(up, down) {
			return field.Name
		}
	}
	return ""
}

// An order compares the values in two slots.
type order func(i, j int) int

// ordersOf returns those that a column may be sorted in. It takes all numbers for signed integers.
func ordersOf(c *columnar.Column) []order {
	byBytes := func(i, j int) int { return bytes.Compare(c.Bytes(i), c.Bytes(j)) }
	switch {
	case c.Leaf.Kind == columnar.String:
		return []order{byBytes, func(i, j int) int { return bytes.Compare(bytes.ToLower(c.Bytes(i)), bytes.ToLower(c.Bytes(j))) }}
	case c.Leaf.Physical == format.Int96: // nanoseconds and then a day, both little-endian
		return []order{func(i, j int) int {
			a, b := c.Bytes(i), c.Bytes(j)
			return cmp.Or(cmp.Compare(little.Uint32(a[8:]), little.Uint32(b[8:])), cmp.Compare(little.Uint64(a), little.Uint64(b)))
		}}
	case c.Leaf.Physical == format.FixedLenByteArray:
	case c.Leaf.Width == 4:
		return []order{compareValues(columnar.Values[int32](c))}
	case c.Leaf.Width == 8:
		return []order{compareValues(columnar.Values[int64](c))}
	}
	return []order{byBytes}
}

var little = binary.LittleEndian

// steps counts the values that are above and below the one before, and how often those two alternate.
func steps(c *columnar.Column, rows int, compare order) (up, down, turns int) {
	last, direction := -1, 0
	for row := range rows {
		if c.Null(row) {
			continue
		}
		if last >= 0 {
			step := compare(row, last)
			if step*direction < 0 {
				turns++
			}
			up, down, direction = up+max(step, 0), down+max(-step, 0), cmp.Or(step, direction)
		}
		last = row
	}
	return up, down, turns
}

func compareValues[T cmp.Ordered](values []T) order {
	return func(i, j int) int { return cmp.Compare(values[i], values[j]) }
}
