package parquet

import "lockstep/internal/data/columnar"

// Bounds returns those of a field in each row group, as values of the table's type.
func (v *View) Bounds(field int) []columnar.Bounds {
	all, f := make([]columnar.Bounds, len(v.File.Groups)), v.Schema.Fields[field]
	for i := range all {
		all[i] = columnar.Bounds{Nulls: true, Values: true, NaNs: v.Schema.Leaves[f.First].Kind == columnar.Float}
	}
	if f.Nested {
		return all
	}
	converter := v.conversion.Converter([]int{field}, false)
	if len(converter.Leaves) > 0 && (!v.File.skips || v.File.extent(converter.Leaves[0]).inconsistent) {
		return all
	}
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
