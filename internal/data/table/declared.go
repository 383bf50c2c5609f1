package table

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// columnsMark begins the first line of a list that declares its table's columns.
// It adds what the files cannot show: their order, the types of partition columns, or a column that none has yet.
const columnsMark = "#columns"

// declaration is what such a line says. The zero value says nothing.
type declaration struct {
	names []string
	typed []columnar.Spec // those that were given as name:type
	// unreadable says, by name, why a job must not read a column that was given as name:type:reason.
	unreadable map[string]error
}

// parts returns the columns that a list declares, if it does, and its other lines.
func (s Source) parts() (columns, lines []string) {
	if len(s.List) > 0 && strings.HasPrefix(s.List[0], columnsMark+"\t") {
		return strings.Split(s.List[0], "\t")[1:], s.List[1:]
	}
	if s.Declared() != "" {
		return nil, s.List[1:]
	}
	return nil, s.List
}

func parseDeclaration(columns []string) (d declaration, err error) {
	d.unreadable = map[string]error{}
	for _, column := range columns {
		name, typeName, hasType := strings.Cut(column, ":")
		typeName, reason, hasReason := strings.Cut(typeName, ":")
		name = unescape(name)
		if slices.ContainsFunc(d.names, func(other string) bool { return columnar.SameName(other, name) }) {
			return d, fmt.Errorf("%s has the column %q twice", columnsMark, name)
		}
		d.names = append(d.names, name)
		if hasReason {
			d.unreadable[name] = errors.New(unescape(reason))
		}
		if !hasType || hasReason && typeName == "" {
			continue
		}
		spec, known := columnar.NamedTypes[typeName]
		if !known {
			return d, fmt.Errorf("%s gives the column %q the type %q: choose from %s", columnsMark, name, typeName, strings.Join(slices.Sorted(maps.Keys(columnar.NamedTypes)), ", "))
		}
		spec.Name, spec.Nullable = name, true
		d.typed = append(d.typed, spec)
	}
	return d, nil
}

// apply returns the table's schema, given the one that was found from its files and paths.
func (d declaration) apply(found *columnar.Schema, files []File, footers []*parquet.File) (*columnar.Schema, error) {
	if len(d.names) == 0 {
		return found, nil
	}
	typed := columnar.Flat(d.typed...)
	for i, field := range typed.Fields {
		for j, f := range files {
			if err := checkType(field, &typed.Leaves[i], f, footers[j]); err != nil {
				return nil, err
			}
		}
	}
	all := found.With(typed)
	order := make([]int, len(d.names))
	for i, name := range d.names {
		order[i] = all.Find(name)
		if order[i] < 0 {
			return nil, fmt.Errorf("no file has the column %q of %s, so it needs a type there", name, columnsMark)
		}
	}
	for i, field := range all.Fields {
		if !slices.Contains(order, i) {
			return nil, fmt.Errorf("the files have a column %q, which %s lacks", field.Name, columnsMark)
		}
	}
	return all.Select(order...), nil
}

// checkType refuses a file whose values in a column the declared type cannot hold.
func checkType(declared columnar.Field, leaf *columnar.Leaf, f File, footer *parquet.File) error {
	for _, p := range f.Partition {
		if !columnar.SameName(p.Name, declared.Name) {
			continue
		}
		if _, fits := p.encodeAs(leaf); !fits {
			return fmt.Errorf("the partition value %s=%s of %s does not have the type that %s gives it", p.Name, p.Value, f.URL, columnsMark)
		}
		return nil
	}
	field := footer.Schema.Find(declared.Name)
	if field < 0 || footer.AllNull(field) {
		return nil
	}
	if stored := footer.Schema.Fields[field]; !declared.Holds(stored) {
		return fmt.Errorf("column %q is %s in %s, but %s in %s", declared.Name, stored.Type, f.URL, declared.Type, columnsMark)
	}
	return nil
}
