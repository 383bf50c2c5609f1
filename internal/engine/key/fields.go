package key

import "lockstep/internal/data/columnar"

// Of returns the format of some fields, as keys that are compared with fields of another schema. Pair must have accepted their types.
func Of(own *columnar.Schema, fields []int, other *columnar.Schema, otherFields []int, seed uint64) *Format {
	f := &Format{Fields: fields, seed: seed}
	for i, field := range fields {
		column := own.Fields[field].First
		f.components = append(f.components, newComponent(column, &own.Leaves[column], &other.Leaves[other.Fields[otherFields[i]].First]))
	}
	return f
}

// Places returns the format of rows whose last field is a place: see plan.Set.Scale.
func Places(s *columnar.Schema, scale uint64) *Format {
	last := []int{len(s.Fields) - 1}
	f := Of(s, last, s, last, 0)
	f.scale = scale
	return f
}
