package columnar

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// A Conversion turns the rows of one file into rows of its table, whose schema
// Unite made of the file's and others. Pages are decoded in the file's own schema,
// and columns are then converted where the table's differs.
type Conversion struct {
	file, table *Schema
	origins     []origin // by leaf of the table
}

// An origin says where a leaf of the table gets its values.
type origin struct {
	// leaf is the file's, or -1 if none has to be read.
	leaf int
	// levels turns the file's definition levels into the table's. It is nil if
	// they are the same.
	levels []byte
	// absent says that the file has no values for this leaf. Then leaf is a
	// sibling, which shows where their parent is present, and rep is the parent's
	// repetition level.
	absent bool
	rep    uint8
	// claimed says that only statistics call the leaf absent. Then leaf is the file's own, which is read to make sure.
	claimed bool
	// constant, if not nil, is the value of an absent leaf in every row.
	constant []byte
	// unread is for a Column that is Unread.
	unread bool
}

// NewConversion returns the conversion from a file's schema to its table's. Constants
// gives flat fields of the table one value in all rows, whatever the file holds:
// its bytes, or nil for NULL.
func NewConversion(file TablePart, table *Schema, constants map[int][]byte) (*Conversion, error) {
	v := &Conversion{file: file.Schema, table: table, origins: make([]origin, len(table.Leaves))}
	for field, value := range constants {
		v.origins[table.Fields[field].First] = origin{leaf: -1, levels: []byte{0}, absent: true, constant: value}
	}
	if err := v.trace(table.tree(), file.valued(), nil); err != nil {
		return nil, fmt.Errorf("%s does not have its table's schema: %w", file.Name, err)
	}
	return v, nil
}

// Select returns the conversion to some of the table's fields.
func (v *Conversion) Select(fields ...int) *Conversion {
	chosen := &Conversion{file: v.file, table: v.table.Select(fields...)}
	for _, leaf := range v.table.LeavesOf(fields) {
		chosen.origins = append(chosen.origins, v.origins[leaf])
	}
	return chosen
}

// Members returns the conversion that reads only some members of structs. A path is a field, and then a
// member at each depth. Of a field that begins a path, the leaves below no path are Unread.
func (v *Conversion) Members(paths [][]int) *Conversion {
	only, types := &Conversion{v.file, v.table, slices.Clone(v.origins)}, v.table.Types()
	for _, path := range paths {
		for _, leaf := range v.table.LeavesOf(path[:1]) {
			only.origins[leaf] = origin{leaf: -1, unread: true}
		}
	}
	for _, path := range paths {
		t, first := types[path[0]], v.table.Fields[path[0]].First
		for _, member := range path[1:] {
			t, first = t.Children[member], first+countLeaves(t.Children[:member]...)
		}
		copy(only.origins[first:], v.origins[first:first+countLeaves(t)])
	}
	return only
}

func countLeaves(types ...Type) (n int) {
	for _, t := range types {
		n += mem.Bit(t.Form == Value) + countLeaves(t.Children...)
	}
	return n
}

// Table returns the schema that rows are converted to.
func (v *Conversion) Table() *Schema { return v.table }

// FileLeaves yields each leaf of the file that has to be read, once for each of the table's that needs it.
func (v *Conversion) FileLeaves(yield func(leaf int) bool) {
	for _, source := range v.origins {
		if source.leaf >= 0 && !yield(source.leaf) {
			return
		}
	}
}

// trace finds the origins of the leaves below t, a node of the table, in the
// file's node own. below has the table's level for each level under own's.
func (v *Conversion) trace(t, own *node, below []byte) error {
	levels := append(slices.Clip(below), t.def)
	if t.form() == Value || own.form() == Value {
		return v.traceLeaf(t, own, levels)
	}
	places, err := match(own, t)
	if err != nil {
		return err
	}
	for i, child := range t.children {
		switch place := places[i]; {
		case v.origins[child.leaf].absent: // a constant
		case place < 0 || (child.null || own.children[place].null || own.children[place].empty) && !holdsLeaf(child, own.children[place]):
			missing := origin{leaf: own.leaf, levels: levels, absent: true, rep: own.rep}
			if place >= 0 && !child.null && own.children[place].form() == Value && v.file.Leaves[own.children[place].leaf].Kind != Null {
				missing.leaf, missing.claimed = own.children[place].leaf, true
			} else if own.def == 0 {
				missing.leaf = -1
			}
			v.setAll(child, missing)
		case own.children[place].is(format.Required):
			err = v.trace(child, own.children[place], below)
		default:
			err = v.trace(child, own.children[place], levels)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// holdsLeaf reports whether both are leaves, and t can hold own's values.
func holdsLeaf(t, own *node) bool {
	return t.form() == Value && own.form() == Value && t.rep == own.rep && t.holds(own)
}

func (v *Conversion) traceLeaf(t, own *node, levels []byte) error {
	if t.rep != own.rep || t.def < own.def || !casts(t, own) {
		return fmt.Errorf("column %q is %v, not %v", v.file.Leaves[own.leaf].Name(), own, t)
	}
	if t.def == own.def {
		levels = nil
	}
	v.origins[t.leaf] = origin{leaf: own.leaf, levels: levels}
	return nil
}

func (v *Conversion) setAll(t *node, o origin) {
	v.origins[t.leaf] = o
	for _, child := range t.children {
		v.setAll(child, o)
	}
}

// Converter carries out a Conversion for some of the table's fields, batch by batch.
type Converter struct {
	// Leaves are the file's leaves that have to be read, in the order that Convert wants them.
	Leaves []int
	// AddedBytes is the size of the cells in a row that do not come from the file.
	AddedBytes int

	origins   []origin      // by column of a batch
	constants []*Dictionary // by column of a batch, where a constant is to be a dictionary vector
	own       Batch         // in the file's schema: a column for each of Leaves
}

// Converter returns one for the given fields of the table, or for all if there are
// none. With encoded, constants become dictionary vectors.
func (v *Conversion) Converter(fields []int, encoded bool) *Converter {
	r := &Converter{}
	for _, leaf := range v.table.LeavesOf(fields) {
		source := v.origins[leaf]
		var constant *Dictionary
		if encoded && source.constant != nil {
			constant = &Dictionary{Longest: len(source.constant)}
			constant.Entries.Reset(&v.table.Leaves[leaf])
			constant.Entries.AppendBytes(source.constant)
		}
		r.origins, r.constants = append(r.origins, source), append(r.constants, constant)
		if source.absent {
			r.AddedBytes += cmp.Or(v.table.Leaves[leaf].Width, OffsetSize+len(source.constant))
		}
		if source.leaf >= 0 {
			r.Leaves = append(r.Leaves, source.leaf)
			r.own.Columns = append(r.own.Columns, Column{Leaf: &v.file.Leaves[source.leaf]})
		}
	}
	return r
}

// ErrMisfit is for a time that is too far from 1970, or an unsigned integer that is too large.
var ErrMisfit = errors.New("a value that does not fit in the finer unit, or the signed integer, that its table has for it")

// ErrNotNull is for a file that was given its place in a table on the word of false statistics.
var ErrNotNull = errors.New("a value, though its statistics count only NULLs, and its table's other files have another type")

// Convert replaces b's rows with those that read puts in a batch of the file's
// Leaves. Read says how many there are, since that batch may have no column.
func (r *Converter) Convert(b *Batch, read func(*Batch) (rows int, err error)) error {
	b.Reset()
	r.swap(b)
	rows, err := read(&r.own)
	r.swap(b)
	if err != nil {
		b.Reset()
		return err
	}
	own := r.own.Columns
	for i, source := range r.origins {
		switch c := &b.Columns[i]; {
		case source.unread:
			c.Unread = true
		case r.constants[i] != nil:
			clear(mem.Extend(&c.Indexes, rows))
			c.SettleIndexes(r.constants[i], rows)
		case source.leaf < 0:
			c.appendConstant(source, rows)
		case source.claimed && own[0].Slots() > 0 && (len(own[0].Def) == 0 || slices.Contains(own[0].Def, own[0].Leaf.MaxDef)):
			return fmt.Errorf("column %q has %w", own[0].Leaf.Name(), ErrNotNull)
		default:
			if !c.convert(source, &own[0]) {
				return fmt.Errorf("column %q has %w", c.Leaf.Name(), ErrMisfit)
			}
			own = own[1:]
		}
	}
	return nil
}

// swap swaps memory between b and the file's batch, for the columns whose values
// need no conversion. They are then decoded in place, and not copied.
func (r *Converter) swap(b *Batch) {
	own := r.own.Columns
	for i, source := range r.origins {
		if source.leaf < 0 {
			continue
		}
		c, d := &b.Columns[i], &own[0]
		if !source.absent && c.Leaf.takesAsIs(d.Leaf) {
			*c, *d = *d, *c
			c.Leaf, d.Leaf = d.Leaf, c.Leaf
		}
		own = own[1:]
	}
}

func (l *Leaf) takesAsIs(own *Leaf) bool { return l.StoresLike(own) && !l.signs(own) }

// convert completes c from the file's column, unless that was read into c's own memory. It reports whether all values fit.
func (c *Column) convert(source origin, own *Column) bool {
	switch {
	case source.absent:
		for slot := range own.Slots() {
			c.appendAbsent(source, own, slot)
		}
		return true
	case !c.Leaf.takesAsIs(own.Leaf):
		if _, ok := c.Cast(own); !ok {
			return false
		}
	}
	if source.levels != nil {
		for i, level := range c.Def {
			c.Def[i] = source.levels[level]
		}
	}
	return true
}

// appendAbsent appends a NULL if a slot of the sibling begins a new parent.
func (c *Column) appendAbsent(source origin, sibling *Column, slot int) {
	def, rep := sibling.Leaf.MaxDef, byte(0)
	if len(sibling.Def) > 0 {
		def = sibling.Def[slot]
	}
	if len(sibling.Rep) > 0 {
		rep = sibling.Rep[slot]
	}
	if rep <= source.rep {
		c.appendNulls(1, source.levels[min(int(def), len(source.levels)-1)], rep)
	}
}

func (c *Column) appendConstant(source origin, rows int) {
	if source.constant == nil {
		c.appendNulls(rows, source.levels[0], 0)
		return
	}
	for range rows {
		c.AppendBytes(source.constant)
	}
}
