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

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
)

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
func (t *Table) fitFiles(files []listing.File, footers []*parquet.File) error {
	d, err := t.Declare(t.Source.Declared()).declared()
	if err != nil {
		return fmt.Errorf("in the %s of %s, %w", listing.SchemaMark, t.Source, err)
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
	var defaults []listing.PartitionValue
	for _, field := range d.Fields {
		if field.Default != nil {
			defaults = append(defaults, listing.PartitionValue{Name: field.Name, Value: *field.Default})
		}
	}
	for i, f := range files {
		if files[i].Partition, err = constantsOf(slices.Concat(f.Partition, defaults), t.inspected[footers[i].Schema], schema); err != nil {
			return fmt.Errorf("%s %w", f.URL, err)
		}
	}
	t.Schema, t.whole = schema, schema
	t.Columns = annotation.DescribeDeclared(schema, t.inspected, t.annotated(files, footers))
	for i, c := range t.Columns {
		c.SetConflict(cmp.Or(conflicts[i], c.Conflict()))
	}
	return nil
}

// constantsOf returns the first of some values for each column that a file lacks.
func constantsOf(values []listing.PartitionValue, file, table *columnar.Schema) (constants []listing.PartitionValue, _ error) {
	for _, p := range values {
		if file.FindExactly(p.Name) >= 0 || slices.ContainsFunc(constants, func(c listing.PartitionValue) bool { return c.Name == p.Name }) {
			continue
		}
		field := table.FindExactly(p.Name)
		if field < 0 {
			return nil, fmt.Errorf("has a value for %q, which is no column of %s", p.Name, listing.SchemaMark)
		}
		p.AsStored = true
		column := table.Fields[field]
		if _, fits := encodeAs(p, &table.Leaves[column.First]); fits && !column.Nested {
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
