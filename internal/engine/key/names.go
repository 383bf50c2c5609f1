package key

import (
	"fmt"
	"strings"

	"lockstep/internal/data/columnar"
)

// columnNames returns a key's column in the left and the right table. It is
// LEFT=RIGHT if it has an equals sign, unless both tables have a column of that name.
func columnNames(key string, left, right *columnar.Schema) (names [2]string, using bool) {
	leftName, rightName, paired := strings.Cut(key, "=")
	if !paired || find(left, key) >= 0 && find(right, key) >= 0 {
		return [2]string{key, key}, true
	}
	return [2]string{leftName, rightName}, false
}

// Fields returns a key's field in the left and the right table, or -1, and whether it names them once for both.
func Fields(key string, left, right *columnar.Schema) (_ [2]int, using bool) {
	names, using := columnNames(key, left, right)
	return [2]int{find(left, names[0]), find(right, names[1])}, using
}

// find ignores spaces around a name, unless a column has them too.
func find(s *columnar.Schema, name string) int {
	if i := s.LookUp(name); i >= 0 {
		return i
	}
	return s.LookUp(strings.TrimSpace(name))
}

// listedColumns is how many of a table's columns an error names.
const listedColumns = 50

// FindColumn returns the field that a user means by a name, or an error that
// lists those which the table, left or right, does have.
func FindColumn(s *columnar.Schema, table, name string) (int, error) {
	if i := find(s, name); i >= 0 {
		return i, nil
	}
	var names []string
	for _, f := range s.Fields[:min(len(s.Fields), listedColumns)] {
		names = append(names, f.Name)
	}
	if more := len(s.Fields) - listedColumns; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return -1, fmt.Errorf("the %s table has no column %q; it has %s", table, strings.TrimSpace(name), strings.Join(names, ", "))
}
