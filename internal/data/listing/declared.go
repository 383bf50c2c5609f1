package listing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// ColumnsMark begins the first line of a list that declares its table's columns.
// It adds what the files cannot show: their order, the types of partition columns, or a column that none has yet.
const ColumnsMark = "#columns"

// A Declaration is what such a line says. The zero value says nothing.
type Declaration struct {
	Names []string
	Typed []columnar.Spec // those that were given as name:type
	// Unreadable says, by name, why a job must not read a column that was given as name:type:reason.
	Unreadable map[string]error
}

// parts returns the columns that a list declares, if it does, and its other lines.
func (s Source) parts() (columns, lines []string) {
	if len(s.List) > 0 && strings.HasPrefix(s.List[0], ColumnsMark+"\t") {
		return strings.Split(s.List[0], "\t")[1:], s.List[1:]
	}
	if s.Declared() != "" {
		return nil, s.List[1:]
	}
	return nil, s.List
}

func parseDeclaration(columns []string) (d Declaration, err error) {
	d.Unreadable = map[string]error{}
	for _, column := range columns {
		name, typeName, hasType := strings.Cut(column, ":")
		typeName, reason, hasReason := strings.Cut(typeName, ":")
		name = unescape(name)
		if slices.ContainsFunc(d.Names, func(other string) bool { return columnar.SameName(other, name) }) {
			return d, fmt.Errorf("%s has the column %q twice", ColumnsMark, name)
		}
		d.Names = append(d.Names, name)
		if hasReason {
			d.Unreadable[name] = errors.New(unescape(reason))
		}
		if !hasType || hasReason && typeName == "" {
			continue
		}
		spec, known := columnar.NamedTypes[typeName]
		if !known {
			return d, fmt.Errorf("%s gives the column %q the type %q: choose from %s", ColumnsMark, name, typeName, strings.Join(slices.Sorted(maps.Keys(columnar.NamedTypes)), ", "))
		}
		spec.Name, spec.Nullable = name, true
		d.Typed = append(d.Typed, spec)
	}
	return d, nil
}

// SchemaMark begins the first line of a list whose table has a schema of its own, which follows as JSON.
// The files then have no say in its columns: see columnar.Declared.
const SchemaMark = "#schema"

// Declared returns that JSON, if the table has it.
func (s Source) Declared() string {
	if len(s.List) > 0 {
		if text, found := strings.CutPrefix(s.List[0], SchemaMark+"\t"); found {
			return text
		}
	}
	return ""
}
