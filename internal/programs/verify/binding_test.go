package verify

import (
	"fmt"
	"slices"
	"testing"
)

func TestNamesPairOffInAnyASCIICaseAndInOrder(t *testing.T) {
	nodes := func(names ...string) (all []node) {
		for _, name := range names {
			all = append(all, node{Name: name})
		}
		return all
	}
	got := counterparts(nodes("a", "\xff", "A", "\u212a", "\ufffd", "σ"), nodes("A", "\xfe", "\ufffd", "k", "a", "a", "\xff", "ς"))
	if want := []int{0, -1, 4, -1, 2, -1, 1, -1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// To compare each name with the others would take longer than a test is given.
func TestColumnsAreMatchedWithoutComparingAllPairs(t *testing.T) {
	const width = 150_000
	file := &description{fields: make([]node, width), isEmpty: make([]bool, width)}
	for i := range file.fields {
		file.fields[i] = node{Name: fmt.Sprint("c", i), valueType: stringType()}
	}
	columns := uniteFiles([]*description{file})
	slices.Reverse(columns)
	for leaf, bindings := range bind(columns, file.fields) {
		if len(bindings) != 1 || bindings[0].column != width-1-leaf {
			t.Fatalf("leaf %d is bound to %v", leaf, bindings)
		}
	}
}
