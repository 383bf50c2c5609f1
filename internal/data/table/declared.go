package table

import (
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
)

// applyDeclaration returns the table's schema, given the one that was found from its files and paths.
func applyDeclaration(d listing.Declaration, found *columnar.Schema, files []listing.File, footers []*parquet.File) (*columnar.Schema, error) {
	if len(d.Names) == 0 {
		return found, nil
	}
	typed := columnar.Flat(d.Typed...)
	for i, field := range typed.Fields {
		for j, f := range files {
			if err := checkType(field, &typed.Leaves[i], f, footers[j]); err != nil {
				return nil, err
			}
		}
	}
	all := found.With(typed)
	order := make([]int, len(d.Names))
	for i, name := range d.Names {
		order[i] = all.Find(name)
		if order[i] < 0 {
			return nil, fmt.Errorf("no file has the column %q of %s, so it needs a type there", name, listing.ColumnsMark)
		}
	}
	for i, field := range all.Fields {
		if !slices.Contains(order, i) {
			return nil, fmt.Errorf("the files have a column %q, which %s lacks", field.Name, listing.ColumnsMark)
		}
	}
	return all.Select(order...), nil
}

// checkType refuses a file whose values in a column the declared type cannot hold.
func checkType(declared columnar.Field, leaf *columnar.Leaf, f listing.File, footer *parquet.File) error {
	for _, p := range f.Partition {
		if !columnar.SameName(p.Name, declared.Name) {
			continue
		}
		if _, fits := encodeAs(p, leaf); !fits {
			return fmt.Errorf("the partition value %s=%s of %s does not have the type that %s gives it", p.Name, p.Value, f.URL, listing.ColumnsMark)
		}
		return nil
	}
	field := footer.Schema.Find(declared.Name)
	if field < 0 || footer.AllNull(field) {
		return nil
	}
	if stored := footer.Schema.Fields[field]; !declared.Holds(stored) {
		return fmt.Errorf("column %q is %s in %s, but %s in %s", declared.Name, stored.Type, f.URL, declared.Type, listing.ColumnsMark)
	}
	return nil
}
