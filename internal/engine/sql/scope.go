package sql

import (
	"slices"

	"lockstep/internal/data/columnar"
)

// A scope is the names that a FROM clause, or a part of one, provides.
type scope struct {
	tables         []table
	columns        []column         // those of *, which also are those that need no table's name
	places, others map[string][]int // by name, and by the other name
	// earlier is how many of the columns stand before a comma. In a join after that comma, a name means one of the others if it can.
	earlier int
}

// A table is a name before a dot, and the columns that can follow it.
type table struct {
	name string
	*scope
}

type column struct {
	name  string
	also  string // another name, if not empty
	value *term
	// merged has the columns that USING has made one. The value is one of them, or else the first that is not NULL.
	merged []column
}

func (s *scope) names() (names []string) {
	for _, c := range s.columns {
		names = append(names, c.name)
	}
	return names
}

// beside returns the scope of two parts of a FROM clause.
func (s *scope) beside(right *scope) *scope {
	return &scope{tables: slices.Concat(s.tables, right.tables), columns: slices.Concat(s.columns, right.columns)}
}

// table returns the columns of the table with a name, or nil.
func (s *scope) table(at int, name string) (found *scope) {
	for _, t := range s.tables {
		if name == "" || !columnar.SameName(t.name, name) {
			continue
		}
		if found != nil {
			refuse(at, "two tables are called %q: give one another name with AS", name)
		}
		found = t.scope
	}
	return found
}

// candidates returns the places of the columns that a name could mean. One of a USING hides all others.
func (s *scope) candidates(name string) []int {
	if s.places == nil {
		s.places, s.others = placesOf(s.names()), placesOf(mapped(s.columns, func(c column) string { return c.also }))
	}
	all := s.places[columnar.LowerName(name)]
	if all == nil {
		all = s.others[columnar.LowerName(name)]
	}
	if later := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return i < s.earlier }); len(later) > 0 {
		all = later
	}
	if merged := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return s.columns[i].merged == nil }); len(merged) > 0 {
		return merged
	}
	return all
}

// place returns that of the column with a name, or -1.
func (s *scope) place(at int, name string) int {
	found := s.candidates(name)
	if len(found) > 1 {
		refuse(at, "the column %q is ambiguous, since more than one table has it: write its table's name and a dot before it", name)
	}
	if len(found) == 0 {
		return -1
	}
	return found[0]
}

// find returns the column that a path starts with, or nil, and the members that follow. In a.b, a is a table if it can be.
func (s *scope) find(at int, path []string) (_ *column, members []string) {
	if len(path) > 1 {
		if t := s.table(at, path[0]); t != nil && t.place(at, path[1]) >= 0 {
			return t.find(at, path[1:])
		}
	}
	if i := s.place(at, path[0]); i >= 0 {
		c := s.columns[i]
		if c.also != "" && !columnar.SameName(c.name, path[0]) { // A result's column is called as it was written.
			c.value = new(*c.value)
			c.value.text = c.also
		}
		return &c, path[1:]
	}
	return nil, nil
}
