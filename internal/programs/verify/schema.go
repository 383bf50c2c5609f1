package verify

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// A node is a column, or a part of a nested one.
type node struct {
	Name     string `json:"name"`
	Optional bool   `json:"optional,omitempty"`
	Repeated bool   `json:"repeated,omitempty"`
	// Conflict says how the files disagree on a column, which then has the null type and cannot be read.
	Conflict string `json:"conflict,omitempty"`
	Children []node `json:"children,omitempty"`
	valueType
	annotations
	// Wider is a leaf's type if the files that have no values for it count too. It is nil if they change nothing.
	Wider *valueType `json:"wider,omitempty"`
	// AllNull says that no file has a value in the column, whose type is then only a writer's guess.
	AllNull bool `json:"all_null,omitempty"`

	id      int32 // its field id in a file, or 0
	isEmpty bool  // it is a leaf below a column, and is said to have no values
	guess   *node // the union of such leaves in other files, until the types of all values are known
}

// parseSchema returns the top-level columns of a schema in Parquet's form.
func parseSchema(elements []format.SchemaElement) ([]node, error) {
	root, rest := parseNode(elements)
	if len(rest) > 0 || len(root.Children) == 0 {
		return nil, errors.New("its schema is damaged")
	}
	root = root.inThreeLevels()
	for _, l := range leavesOf(root.Children) {
		const mostDigits = 1000 // in any engine
		if isDecimal := strings.HasPrefix(l.Logical, "DECIMAL"); isDecimal && (l.Scale < 0 || l.Scale > l.Digits || l.Digits > mostDigits) {
			return nil, fmt.Errorf("its schema is damaged: column %q is %s", root.Children[l.field].Name, l.Logical)
		}
	}
	return root.Children, nil
}

func parseNode(elements []format.SchemaElement) (node, []format.SchemaElement) {
	e, rest := &elements[0], elements[1:]
	n := node{Name: e.Name, Optional: e.RepetitionType.V == format.Optional, Repeated: e.RepetitionType.V == format.Repeated, valueType: typeOf(e), id: e.FieldID}
	for range e.NumChildren.V {
		var child node
		child, rest = parseNode(rest)
		n.Children = append(n.Children, child)
	}
	if e.ConvertedType.Valid && e.ConvertedType.V == deprecated.MapKeyValue && len(n.Children) == 1 && n.Children[0].Repeated {
		n.valueType = groupType(&format.MapType{}) // as early writers marked a map
	}
	return n, rest
}

// String spells a node's type, the same whichever way a writer did. It leaves out
// whether a value may be NULL, which is no part of a type in SQL.
func (n node) String() string {
	text := n.valueType.String()
	if n.isGroup() {
		var children []string
		for _, child := range n.Children {
			children = append(children, strings.TrimSpace(child.Name+" "+child.String()))
		}
		text = n.Logical + "<" + strings.Join(children, ", ") + ">"
	}
	if n.Repeated {
		return "repeated " + text
	}
	return text
}

func (n node) readable() error {
	if n.Conflict != "" {
		return errors.New(n.Conflict)
	}
	return nil
}

func (n node) isGroup() bool { return len(n.Children) > 0 }

func (n node) leafCount() int {
	count := 0
	for _, child := range n.Children {
		count += child.leafCount()
	}
	return max(count, 1)
}

// isNull reports whether a column has the type that holds nothing but NULLs.
func (n node) isNull() bool { return n.Family == familyNull && !n.Repeated }

// unite returns the narrowest type that holds the values of both, if there is one.
// It has all members of their structs, in order of first appearance.
func unite(a, b node) (_ node, ok bool) {
	switch {
	case b.isNull():
		return a, true
	case a.isNull():
		b.Name = a.Name
		return b, true
	case a.isEmpty && !b.isEmpty && !b.Repeated:
		b.Name = a.Name
		return unite(b, a)
	case b.isEmpty && a.isEmpty:
		if wider, ok := uniteTypes(a.valueType, b.valueType); ok {
			a.valueType = wider
		}
		return a, true
	case b.isEmpty && !a.Repeated:
		if a.guess != nil {
			b, _ = unite(*a.guess, b)
		}
		a.guess = &b
		return a, true
	case a.Repeated != b.Repeated || a.isGroup() != b.isGroup() || !slices.Equal(a.shredded(), b.shredded()):
		return a, false
	}
	a.valueType, ok = uniteTypes(a.valueType, b.valueType)
	a.Children = slices.Clone(a.Children)
	positions := counterparts(a.Children, b.Children)
	for i := 0; ok && i < len(b.Children); i++ {
		if at := positions[i]; at >= 0 {
			a.Children[at], ok = unite(a.Children[at], b.Children[i])
		} else {
			a.Children = append(a.Children, b.Children[i])
		}
	}
	return a, ok
}

// settled returns n widened for its guesses, with its empty leaves like any other.
func (n node) settled() node {
	// A finer unit might not hold a timestamp.
	if n.guess != nil && !n.isGroup() && n.Family != familyTimestamp {
		if wider, ok := uniteTypes(n.valueType, n.guess.valueType); ok {
			n.valueType = wider
		}
	}
	n.isEmpty, n.guess, n.Children = false, nil, slices.Clone(n.Children)
	for i, child := range n.Children {
		n.Children[i] = child.settled()
	}
	return n
}

// widest returns the widest type that an output may give a leaf. Values are hashed at its scale.
func (n node) widest() valueType {
	if n.Wider != nil {
		return *n.Wider
	}
	return n.valueType
}

// noteWider sets Wider in the leaves of a table's nodes, for the types that one file's nodes have.
func noteWider(ours, theirs []node) {
	for i, at := range counterparts(ours, theirs) {
		their := theirs[i]
		if at < 0 || !fits(ours[at], their) {
			continue
		}
		n := &ours[at]
		noteWider(n.Children, their.Children)
		if wider, ok := uniteTypes(n.widest(), their.valueType); ok && wider != n.valueType && !n.isNull() {
			n.Wider = &wider
		}
	}
}

// narrowedTo returns an output's node with the table's type in each leaf that is wider only
// by what files without values declare. Earlier versions let those count, and no value is changed by it.
func (n node) narrowedTo(table node) node {
	holds := func(a, b valueType) bool {
		united, ok := uniteTypes(a, b)
		return ok && united == a
	}
	if table.Wider != nil && holds(n.valueType, table.valueType) && holds(*table.Wider, n.valueType) {
		n.valueType = table.valueType
	}
	n.Children = slices.Clone(n.Children)
	for i := range min(len(n.Children), len(table.Children)) {
		n.Children[i] = n.Children[i].narrowedTo(table.Children[i])
	}
	return n
}

// storedAlike returns n with one storage for all decimals of a precision. Writers choose it freely, and values are hashed without it.
func (n node) storedAlike() node {
	if n.Digits > 0 {
		n.valueType, _ = decimalType(n.Digits, n.Scale)
	}
	if n.Wider != nil && n.Wider.Digits > 0 {
		wider, _ := decimalType(n.Wider.Digits, n.Wider.Scale)
		n.Wider = &wider
	}
	n.Children = slices.Clone(n.Children)
	for i, child := range n.Children {
		n.Children[i] = child.storedAlike()
	}
	return n
}

// leafAt returns the ith of n's leaves, or the last if it has too few.
func (n node) leafAt(i int) node {
	for at, child := range n.Children {
		if i < child.leafCount() || at == len(n.Children)-1 {
			return child.leafAt(i)
		}
		i -= child.leafCount()
	}
	return n
}

// shredded returns the typed leaves of a variant, each as its path and type. Their
// names are a part of the values, so files must agree on them to the letter.
func (n node) shredded() (leaves []string) {
	var walk func(n node, path string)
	walk = func(n node, path string) {
		for _, child := range n.Children {
			walk(child, path+strconv.Quote(child.Name))
		}
		if !n.isGroup() {
			leaves = append(leaves, path+n.String())
		}
	}
	if typed := findColumn(n.Children, "typed_value"); typed >= 0 && findColumn(n.Children, "metadata") >= 0 {
		walk(n.Children[typed], "")
	}
	slices.Sort(leaves)
	return leaves
}

// counterparts returns, for each of siblings, the position in among of the node that goes with it,
// or -1. Names are compared as by sameName, and siblings with one name pair off in order.
func counterparts(among, siblings []node) []int {
	unpaired := map[string][]int{}
	for at, n := range among {
		name := foldedASCII(n.Name)
		unpaired[name] = append(unpaired[name], at)
	}
	positions := slices.Repeat([]int{-1}, len(siblings))
	for i, sibling := range siblings {
		name := foldedASCII(sibling.Name)
		if rest := unpaired[name]; len(rest) > 0 {
			positions[i], unpaired[name] = rest[0], rest[1:]
		}
	}
	return positions
}

// A leaf is a part of a column that has values of its own.
type leaf struct {
	valueType
	field, index  int // its top-level column, and which of that column's leaves it is
	isNested      bool
	maxRepetition int
	// For each definition level that has no value, how many steps of the leaf's path
	// exist. Unlike the level, that does not depend on which steps were declared optional.
	nullDepths []uint64
	// elementLevels has, for each repetition level from 1, the definition level from which that list has an element.
	elementLevels []int
	// withPrevious and withNext are the levels of the innermost group that it shares with the leaf before, and after.
	withPrevious, withNext levels
}

type levels struct{ repetition, definition int }

func leavesOf(fields []node) []leaf {
	var leaves []leaf
	var walk func(n node, depth uint64, l leaf)
	walk = func(n node, depth uint64, l leaf) {
		if n.Optional || n.Repeated {
			l.nullDepths = append(slices.Clip(l.nullDepths), depth)
		}
		if n.Repeated {
			l.maxRepetition, l.elementLevels = l.maxRepetition+1, append(slices.Clip(l.elementLevels), len(l.nullDepths))
		}
		for i, child := range n.Children {
			if i > 0 {
				l.withPrevious = levels{l.maxRepetition, len(l.nullDepths)}
				leaves[len(leaves)-1].withNext = l.withPrevious
			}
			walk(child, depth+1, l)
		}
		if !n.isGroup() {
			l.valueType, l.isNested, l.index = n.valueType, depth > 0 || n.Repeated, len(leaves)-l.index
			leaves = append(leaves, l)
		}
	}
	for i, f := range fields {
		walk(f, 0, leaf{field: i, index: len(leaves)})
	}
	return leaves
}

// findColumn returns a column's position, or -1. As in SQL, a name that matches
// nothing exactly may match in another case.
func findColumn(columns []node, name string) int {
	if at := slices.IndexFunc(columns, func(c node) bool { return c.Name == name }); at >= 0 {
		return at
	}
	return slices.IndexFunc(columns, func(c node) bool { return sameName(c.Name, name) })
}

// findInAnyCase is findColumn for what a user typed. There, all letters have a case.
func findInAnyCase(columns []node, name string) int {
	if at := findColumn(columns, name); at >= 0 {
		return at
	}
	// To EqualFold alone, all bytes that are not UTF-8 are one character.
	return slices.IndexFunc(columns, func(c node) bool {
		return strings.EqualFold(c.Name, name) && (utf8.ValidString(c.Name) && utf8.ValidString(name) || lowered(c.Name) == lowered(name))
	})
}

// sameName ignores the case of ASCII letters alone, as DuckDB does.
func sameName(a, b string) bool { return strings.EqualFold(a, b) && foldedASCII(a) == foldedASCII(b) }

func foldedASCII(name string) string {
	spelling := []byte(name)
	for at, b := range spelling {
		if b < utf8.RuneSelf {
			spelling[at] = byte(unicode.ToUpper(rune(b)))
		}
	}
	return string(spelling)
}

// lowered returns a name in lower case, which decides whether it needs a suffix: İ is then i, and ς is not σ.
// It keeps bytes that are not UTF-8.
func lowered(name string) string {
	spelling := make([]byte, 0, len(name))
	for at, r := range name {
		if r == utf8.RuneError && !strings.HasPrefix(name[at:], string(utf8.RuneError)) {
			spelling = append(spelling, name[at])
			continue
		}
		spelling = utf8.AppendRune(spelling, unicode.ToLower(r))
	}
	return string(spelling)
}
