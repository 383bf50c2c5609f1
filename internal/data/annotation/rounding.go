package annotation

import (
	"context"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// pandas reads the integers in a list or a struct as floats if one of them is NULL, and no dtype in a footer prevents that.
// Only the rows show whether an output has such a NULL, as a join has only if a row lacks a partner.

// A largePart is a leaf with large integers in a file of pandas', which reads them exactly if it has no NULL.
type largePart struct {
	file        Footer
	field, leaf int
}

// noteUnrounded notes those of a field.
func (c *Column) noteUnrounded(w *parsedFooter, field int) {
	f := w.Schema.Fields[field]
	if !f.Nested || w.pandas.Columns == nil || c.pandas == nil || !c.pandas.isOneOf("object") {
		return
	}
	for i, path := range leafPaths(w.types[field], "") {
		if w.mayBeLarge(f.First + i) {
			c.unrounded[path] = append(c.unrounded[path], largePart{w.Footer, field, i})
		}
	}
}

// anyIsExact reports whether pandas reads one of some parts exactly.
func anyIsExact(ctx context.Context, parts []largePart) (bool, error) {
	for _, p := range parts {
		if rounded, err := p.file.HasNullValues(ctx, p.field, p.leaf); err != nil || !rounded {
			return err == nil, err
		}
	}
	return false, nil
}

// An Unrounded is a leaf of an output that pandas reads exactly only if it has no NULL.
type Unrounded struct {
	Leaf int
	// Level is the least definition level of such a NULL. One below stands for a list with no elements.
	Level uint8
}

// UnroundedLeaves returns those of an output. There is a Column for each field.
func UnroundedLeaves(ctx context.Context, schema *columnar.Schema, columns []*Column) (leaves []Unrounded, err error) {
	leaf := 0
	var visit func(c *Column, t columnar.Type, path string, def, level uint8)
	visit = func(c *Column, t columnar.Type, path string, def, level uint8) {
		switch def += uint8(mem.Bit(t.Nullable)); t.Form {
		case columnar.Value:
			isExact := false
			if err == nil && path != "" && t.Leaf.Bits == 64 && c.standsFor(path) == "" {
				isExact, err = anyIsExact(ctx, c.unrounded[path])
			}
			if isExact {
				leaves = append(leaves, Unrounded{leaf, level})
			}
			leaf++
		case columnar.List, columnar.Map:
			def++
			level = def
		}
		for i, child := range t.Children {
			visit(c, child, childPath(path, t, i), def, level)
		}
	}
	for i, t := range schema.Types() {
		visit(columns[i], t, "", 0, 0)
	}
	return leaves, err
}
