package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Peek reads the first rows of the first and the last file, for what footers do
// not show: how long the strings in a dictionary are, whether strings repeat, and the order of the rows.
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
	sizes, columns, unique := make([]int, len(chosen)), make([]string, len(chosen)), make([][]int, len(chosen))
	views, heads := make([]*parquet.View, len(chosen)), make([]*columnar.Batch, len(chosen))
	var reads errgroup.Group
	for n, part := range chosen {
		reads.Go(func() (err error) {
			var b *columnar.Batch
			if t.IsText() {
				b, err = t.FirstRows(ctx, &part, part.Groups[0], t.wholeFields(), parquet.ReadOptions{BatchRows: peekedRows})
			} else if views[n], err = t.openHead(ctx, part); err == nil {
				b, err = firstRows(ctx, views[n], part)
			}
			if err == nil {
				heads[n], sizes[n], columns[n], unique[n] = b, medianRow(b), sortedBy(t.Schema, b), t.uniqueStrings(b)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	t.sample = thinned(t.Schema, heads)
	t.Bytes, t.SortedBy = max(t.Bytes, float64(slices.Min(sizes))*float64(t.Rows)), cmp.Or(columns...)
	t.Unique = slices.DeleteFunc(slices.Clone(unique[0]), func(field int) bool { return !slices.Contains(unique[len(unique)-1], field) })
	t.Unique, t.Prose = t.stillUnique(ctx, chosen, views, t.Unique)
	// The first rows may all be of one day, and then only the footers show an order by day.
	for i, field := range t.Schema.Fields {
		if t.SortedBy == "" && t.Clustered(i) {
			t.SortedBy = field.Name
		}
	}
	return nil
}

const peekedRows = 4096

func (t *Table) wholeFields() (fields []int) {
	for field := range t.Schema.Fields {
		fields = append(fields, field)
	}
	return fields
}

// thinned returns as many rows of some batches as are worth learning from.
func thinned(schema *columnar.Schema, batches []*columnar.Batch) *columnar.Batch {
	const mostRows, mostCells, mostBytes = 4096, 1 << 16, 1 << 20
	sample := columnar.NewBatch(schema)
	for _, b := range batches {
		wanted := min(mostRows, mostCells/max(len(schema.Leaves), 1), mostBytes*b.Rows()/(b.Size()+1)) / len(batches)
		rows := make([]int32, min(wanted, b.Rows()))
		for i := range rows {
			rows[i] = int32(i * b.Rows() / len(rows))
		}
		sample.Gather(b, rows)
	}
	return sample
}

// Codes returns one for each leaf of a field, or none if what Peek has read says too little about the other rows.
func (t *Table) Codes(field int) (codes []columnar.Code) {
	f := &t.Schema.Fields[field]
	if t.sample == nil || !f.Nested && t.Clustered(field) {
		return nil
	}
	for i := f.First; i < f.End; i++ {
		codes = append(codes, columnar.Learn(&t.sample.Columns[i]))
	}
	return codes
}

// openHead opens a file. A first row group that firstRows would fetch whole is kept, so that stillUnique need not wait for it again.
func (t *Table) openHead(ctx context.Context, f DataFile) (*parquet.View, error) {
	const most = 9 << 20
	if g := &f.Groups[0]; t.readsAll() && !f.LargeFooter && g.Offset < g.End && g.End-g.Offset <= most {
		return t.Load(ctx, f.File, g.Offset, g.End)
	}
	return t.Open(ctx, f.File)
}

func firstRows(ctx context.Context, v *parquet.View, f DataFile) (*columnar.Batch, error) {
	const window = 8 << 20
	from := f.Groups[0].First
	reader := v.Read(ctx, from, min(v.File.Rows, from+peekedRows), parquet.ReadOptions{Window: window, Waste: window})
	defer reader.Close()
	b := columnar.NewBatch(v.Schema)
	return b, reader.Next(b)
}

// uniqueStrings returns the flat fields of strings that a dictionary would not make smaller, by some rows and by the footers.
func (t *Table) uniqueStrings(b *columnar.Batch) (fields []int) {
	// Of 4,096 values drawn from a million, 8 repeat. A row group would find few of those twice.
	const leastValues, valuesForEachRepeat = 256, 512
	// Values that come in turn do not repeat in a few rows, but the table's own dictionaries made them smaller than this.
	const plainShare, lengthBytes = 0.75, 4
	for i, field := range t.Schema.Fields {
		c := &b.Columns[field.First]
		if field.Nested || c.Leaf.Kind != columnar.String {
			continue
		}
		values, repeats := countRepeats(c)
		n := values.Slots()
		if n < leastValues || repeats > n/valuesForEachRepeat {
			continue
		}
		var encoded int64
		for _, chunk := range t.chunks(i, enoughChunks) {
			encoded += chunk.Encoded
		}
		if plain := float64(values.VariableBytes()+lengthBytes*n) / float64(c.Slots()); float64(encoded) >= plainShare*plain*float64(t.Rows) {
			fields = append(fields, i)
		}
	}
	return fields
}

// stillUnique returns those of some fields of strings that seldom repeat in about as many rows of some files as share a dictionary.
// Most writers give theirs up early, so no footer shows that a table lists the same 30,000 names for each day.
func (t *Table) stillUnique(ctx context.Context, files []DataFile, views []*parquet.View, fields []int) (unique, prose []int) {
	const mostRows, fieldBytes, mostFields, valuesForEachRepeat = 1 << 17, 4 << 20, 4, 10
	if len(fields) == 0 {
		return nil, nil
	}
	schema, room := t.Schema.Select(fields...), fieldBytes*min(len(fields), mostFields)
	b, all := columnar.NewBatch(schema), columnar.NewBatch(schema)
	for i, v := range views {
		if all.Rows() >= mostRows || all.Size() >= room {
			break
		}
		from := files[i].Groups[0].First
		reader := v.Select(fields...).Read(ctx, from, min(v.File.Rows, from+mostRows), parquet.ReadOptions{Window: room})
		for all.Size() < room && reader.Next(b) == nil { // This is only a guess. Damage is for the rows' reader to report.
			all.Append(b, 0, b.Rows())
		}
		reader.Close()
	}
	for i, field := range fields {
		if values, repeats := countRepeats(&all.Columns[i]); repeats <= values.Slots()/valuesForEachRepeat {
			if unique = append(unique, field); parquet.NeedsSearch(&values) {
				prose = append(prose, field)
			}
		}
	}
	return unique, prose
}

// countRepeats returns a column's values, and how many of them equal an earlier one.
func countRepeats(c *columnar.Column) (values columnar.Column, repeats int) {
	values = c.Present(0, c.Slots(), new(columnar.Column))
	x := columnar.DictionaryEncoder{Limits: columnar.DictionaryLimits{Soft: true}}
	x.Reset(c.Leaf)
	x.Add(&values, nil)
	return values, values.Slots() - x.Len()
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
		up, down := steps(&b.Columns[field.First], b.Rows())
		if most := max(up, down); most >= leastSteps && most >= stepsForEachException*min(up, down) {
			return field.Name
		}
	}
	return ""
}

// orderOf returns how to compare the values in two slots. It takes all
// numbers for signed integers, which at worst misses an order.
func orderOf(c *columnar.Column) func(i, j int) int {
	switch {
	case c.Leaf.Physical == format.Int96: // nanoseconds and then a day
		return func(i, j int) int {
			a, b, little := c.Bytes(i), c.Bytes(j), binary.LittleEndian
			return cmp.Or(cmp.Compare(little.Uint32(a[8:]), little.Uint32(b[8:])), cmp.Compare(little.Uint64(a), little.Uint64(b)))
		}
	case c.Leaf.Physical == format.FixedLenByteArray:
	case c.Leaf.Width == 4:
		return compareValues(columnar.Values[int32](c))
	case c.Leaf.Width == 8:
		return compareValues(columnar.Values[int64](c))
	}
	return func(i, j int) int { return bytes.Compare(c.Bytes(i), c.Bytes(j)) }
}

// steps counts the values that are above and below the one before.
func steps(c *columnar.Column, rows int) (up, down int) {
	compare, last := orderOf(c), -1
	for row := range rows {
		if c.Null(row) {
			continue
		}
		if last >= 0 {
			step := compare(row, last)
			up, down = up+max(step, 0), down+max(-step, 0)
		}
		last = row
	}
	return up, down
}

func compareValues[T cmp.Ordered](values []T) func(i, j int) int {
	return func(i, j int) int { return cmp.Compare(values[i], values[j]) }
}
