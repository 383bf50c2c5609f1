package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"
)

// An outputColumn is a column that the output must have.
type outputColumn struct {
	node
	// onRight says that it is among the right table's, and gets a suffix if its name is taken.
	onRight bool
	// It is the slot-th of the columns that go into an input's row hash.
	from *input
	slot int
	// Or else it is the USING key of a full join, which comes from either input.
	// node is then the left's, and other the right's.
	key   *keyColumn
	other node
}

// layOut works out the output's columns, and tells each input which of its own are among them.
func (c *check) layOut() error {
	if err := c.How.check(); err != nil {
		return err
	}
	givers := []*input{c.left, c.right}
	if !c.How.hasPairs() {
		if len(c.Chosen[1]) > 0 {
			return fmt.Errorf("%s joins have no right columns", c.How)
		}
		givers = givers[:1]
	}
	var given []int // the USING keys that the output has so far
	for side, in := range givers {
		positions, err := in.choose(c.Chosen[side])
		if err != nil {
			return err
		}
		for _, at := range positions {
			k := slices.IndexFunc(in.keys, func(k keyColumn) bool { return k.position == at && k.isUsing })
			var column outputColumn
			switch {
			case k < 0:
				column = in.carry(at)
			case in == c.right && (c.Chosen[side] == nil || slices.Contains(given, k)):
				continue
			default:
				column, given = c.carryKey(k), append(given, k)
			}
			column.onRight = in == c.right
			c.columns = append(c.columns, column)
		}
	}
	if len(c.columns) == 0 {
		return errors.New("no column is chosen")
	}
	return c.moveToPath()
}

// moveToPath takes the partition columns out of the files' columns.
func (c *check) moveToPath() error {
	if len(c.PartitionBy) == 0 {
		return nil
	}
	// They are known by their names in the output, so the suffixes must be settled first.
	var named []node
	taken := map[string]bool{}
	for i := range c.columns {
		column := &c.columns[i]
		for n, own := 1, column.Name; column.onRight && taken[lowered(column.Name)]; n++ {
			column.Name = fmt.Sprintf("%s_%d", own, n)
		}
		named, taken[lowered(column.Name)] = append(named, column.node), true
	}
	for _, name := range c.PartitionBy {
		at := findInAnyCase(named, strings.TrimSpace(name))
		if at < 0 {
			return fmt.Errorf("the output has no column %q to partition by", name)
		}
		if column := c.columns[at]; column.Meaning != "" && column.Family != familyBytes {
			return fmt.Errorf("column %q is %s, which a path cannot hold", column.Name, column.withMeaning())
		}
		c.inPath = append(c.inPath, c.columns[at])
		c.columns, named = slices.Delete(c.columns, at, at+1), slices.Delete(named, at, at+1)
	}
	return nil
}

// into returns the accumulator for a leaf of the column that is stored as type t.
func (w outputColumn) into(c *check, sums [3][]uint64, index int, t valueType) accumulator {
	if declared := w.leafAt(index).valueType; w.key == nil && t.Physical == format.Int96 && declared.hasUnit() { // See withoutInt96.
		a, convert := w.into(c, sums, index, declared), recast(t, declared)
		hash := a.hash
		a.hash = func(v *values, hashes []uint64) { hash(convert(v), hashes) }
		return a
	}
	switch scale := max(t.Scale, w.leafAt(index).widest().Scale); w.from {
	case c.left:
		return contentsInto(sums[0], c.left.salt, w.slot, index, t, scale)
	case c.right:
		return contentsInto(sums[1], c.right.salt, w.slot, index, t, scale)
	}
	return w.key.coalescedInto(sums[2], t)
}

// pathType returns the type as which the column's values are read from a path.
func (w outputColumn) pathType() valueType {
	t := w.valueType
	if w.key != nil {
		t, _ = uniteTypes(t, w.other.valueType)
	}
	if t.Family == familyBytes {
		return stringType()
	}
	return t
}

// pathValues returns the values that a file's path gives the partition columns.
func (c *check) pathValues(key string) ([]partitionValue, error) {
	if len(c.inPath) == 0 && c.RowsOnly {
		return nil, nil
	}
	steps := strings.Split(key, "/")
	values := parsePartition(steps[:len(steps)-1])
	fits := func(p partitionValue, w outputColumn) bool { return p.Name == w.Name && p.isOf(w.pathType()) }
	if len(values) != len(steps)-1 || !slices.EqualFunc(values, c.inPath, fits) {
		return nil, fmt.Errorf("its directories are not name=value for the partition columns %q", c.PartitionBy)
	}
	return values, nil
}

// choose returns the positions of some columns, or of all if names is nil.
func (t *table) choose(names []string) (positions []int, err error) {
	for at := 0; names == nil && at < len(t.Columns); at++ {
		if err := t.Columns[at].readable(); err != nil {
			return nil, err
		}
		positions = append(positions, at)
	}
	for _, name := range names {
		at, err := t.column(name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(positions, at) {
			return nil, fmt.Errorf("column %q of %s is chosen twice", name, t.Name)
		}
		positions = append(positions, at)
	}
	return positions, nil
}

// column returns the position of a column that the user named, perhaps with spaces around it.
func (t *table) column(name string) (int, error) {
	for _, spelling := range []string{name, strings.TrimSpace(name)} {
		if at := findInAnyCase(t.Columns, spelling); at >= 0 {
			return at, t.Columns[at].readable()
		}
	}
	var names []string
	for _, c := range t.Columns {
		names = append(names, c.Name)
	}
	return -1, fmt.Errorf("%s has no column %q; it has %.1000s", t.Name, strings.TrimSpace(name), strings.Join(names, ", "))
}

func (in *input) carry(position int) outputColumn {
	in.carried = append(in.carried, position)
	return outputColumn{node: in.Columns[position], from: in, slot: len(in.carried) - 1}
}

// carryKey returns the column for the kth key, which both tables name alike.
func (c *check) carryKey(k int) outputColumn {
	left, right := &c.left.keys[k], &c.right.keys[k]
	switch c.How {
	case rightOuter:
		return c.right.carry(right.position)
	case fullOuter:
		left.isCoalesced, right.isCoalesced = true, true
		column := outputColumn{node: c.left.Columns[left.position], key: left, other: c.right.Columns[right.position]}
		if left.spellsUUIDs {
			column.valueType, column.key = column.other.valueType, right
		} else if right.spellsUUIDs {
			column.other.valueType = column.valueType
		}
		return column
	}
	return c.left.carry(left.position)
}

// checkColumns checks that the fields of an output file have the right names and types.
func (c *check) checkColumns(got []node) error {
	if len(got) != len(c.columns) {
		return fmt.Errorf("it has %d columns, not %d", len(got), len(c.columns))
	}
	earlier, inAnyCase := map[string]bool{}, map[string]bool{}
	for i, w := range c.columns {
		g := got[i]
		if c.RowsOnly {
			g, w.node, w.other = g.storedAlike(), w.storedAlike(), w.other.storedAlike()
		}
		if w.key == nil && w.from.Schema != nil {
			g = g.withoutInt96(w.node)
		}
		taken := w.onRight && inAnyCase[lowered(w.Name)]
		switch {
		case g.Name != w.Name && !(taken && strings.HasPrefix(g.Name, w.Name)):
			return fmt.Errorf("column %d is named %q, not %q", i+1, g.Name, w.Name)
		case w.onRight && earlier[g.Name]:
			return fmt.Errorf("two columns are named %q", g.Name)
		case w.key != nil && !holdsBoth(g, w.node, w.other) && !holdsBoth(g, node{valueType: w.widest()}, node{valueType: w.other.widest()}):
			return fmt.Errorf("column %q is %s, which is not the type for %s and %s together", g.Name, g, w.node, w.other)
		case w.key != nil && !c.RowsOnly && g.Bits > 0 && !g.IsMasked && (w.IsMasked || w.other.IsMasked):
			return fmt.Errorf("column %q has lost its pandas dtype, without which pandas rounds large integers", g.Name)
		case w.key == nil && g.narrowedTo(w.node).String() != w.String() && !w.isNull(): // NULLs may be given any type
			return fmt.Errorf("column %q is %s, not %s", g.Name, g, w.node)
		}
		if err := w.checkMeaning(g, !c.RowsOnly); err != nil {
			return err
		}
		earlier[g.Name], inAnyCase[lowered(g.Name)] = true, true
	}
	return nil
}

// withoutInt96 returns an output's node with a declared schema's timestamps where it has INT96, which earlier releases passed on.
func (n node) withoutInt96(table node) node {
	if n.Physical == format.Int96 && table.Family == familyTimestamp {
		n.valueType = table.valueType
	}
	n.Children = slices.Clone(n.Children)
	for i := range min(len(n.Children), len(table.Children)) {
		n.Children[i] = n.Children[i].withoutInt96(table.Children[i])
	}
	return n
}

// holdsBoth reports whether got can be the type of a key that comes from columns of
// two types. If no type of theirs or wider integer will do, it must have the finer
// of their units. That it is wide enough shows in the values.
func holdsBoth(got, a, b node) bool {
	if a.isNull() && b.isNull() {
		return true
	}
	if united, ok := uniteTypes(a.valueType, b.valueType); ok {
		return got.String() == united.String()
	}
	return !got.isGroup() && !got.Repeated && got.Family == a.Family && got.Scale == max(a.Scale, b.Scale)
}
