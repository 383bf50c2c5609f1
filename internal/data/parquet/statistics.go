package parquet

import (
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

// Bounds is what is certain of one field in one row group.
type Bounds struct {
	// Nulls and Values are false if it has no NULL, or nothing else.
	Nulls, Values bool
	// No value lies outside Least and Greatest, unless those are nil, or NaNs is set and it is one.
	Least, Greatest []byte
	NaNs            bool
}

// statistics are those of a chunk that can be trusted.
type statistics struct {
	nulls, values   bool
	least, greatest []byte // nil unless both are known
}

// Longer bounds would take too much memory in a table of many row groups.
const longestKeptBound = 256

func newStatistics(m *meta.ColumnMetaData, leaf *columnar.Leaf, writer string) statistics {
	nulls, counted := m.Statistics.NullCount.Get()
	s := statistics{nulls: leaf.MaxDef > 0 && (!counted || nulls != 0), values: leaf.MaxDef == 0 || nulls != m.NumValues}
	least, greatest := m.Statistics.MinValue, m.Statistics.MaxValue
	isBytes := m.Type == format.ByteArray || m.Type == format.FixedLenByteArray
	// The older fields were ordered as signed numbers, whatever the type.
	if least == nil && greatest == nil && !isBytes && leaf.Kind != columnar.Uint {
		least, greatest = m.Statistics.Min, m.Statistics.Max
	}
	switch {
	case leaf.Kind == columnar.Other, least == nil, len(greatest) == 0, max(len(least), len(greatest)) > longestKeptBound:
	case leaf.Width > 0 && (len(least) != leaf.Width || len(greatest) != leaf.Width):
	case leaf.Kind == columnar.Decimal && isBytes && (leaf.Width == 0 || strings.HasPrefix(writer, "parquet-cpp version")):
		// The first may have been cut short, and Arrow ordered the second wrongly before version 4.
	case m.DictionaryPageOffset > 0 && strings.HasPrefix(writer, "fastparquet"):
		// It is a categorical, whose bounds are in the order of its categories.
	case leaf.Unit > 0 && leaf.MaxDef == 0 && strings.HasPrefix(writer, "fastparquet"):
		// pandas' NaT is then stored as the least integer, and is left out of the bounds.
	default:
		s.least, s.greatest = least, greatest
	}
	return s
}

// Bounds returns those of a field in each row group, as values of the table's type.
func (v *View) Bounds(field int) []Bounds {
	all, f := make([]Bounds, len(v.File.Groups)), v.Schema.Fields[field]
	for i := range all {
		all[i] = Bounds{Nulls: true, Values: true, NaNs: v.Schema.Leaves[f.First].Kind == columnar.Float}
	}
	if f.Nested {
		return all
	}
	converter := v.conversion.Converter([]int{field}, false)
	b := &columnar.Batch{Columns: []columnar.Column{{Leaf: &v.Schema.Leaves[f.First]}}}
	for i, g := range v.File.Groups {
		// The two bounds are converted as rows would be.
		err := converter.Convert(b, func(own *columnar.Batch) (int, error) {
			if len(converter.Leaves) == 0 {
				return 2, nil
			}
			s := g.chunk(converter.Leaves[0]).statistics
			all[i].Nulls, all[i].Values = s.nulls, s.values
			if own.Reset(); s.greatest != nil {
				own.Columns[0].AppendBytes(s.least)
				own.Columns[0].AppendBytes(s.greatest)
			}
			return own.Rows(), nil
		})
		if err != nil || b.Rows() == 0 {
			continue
		}
		c := &b.Columns[0]
		if len(converter.Leaves) == 0 { // It is a partition column, or the file lacks it.
			all[i].Nulls, all[i].Values = c.Null(0), !c.Null(0)
		}
		all[i].Least, all[i].Greatest = append([]byte{}, c.Bytes(0)...), append([]byte{}, c.Bytes(1)...)
	}
	return all
}
