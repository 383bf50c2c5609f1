package expr

import (
	"encoding/binary"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A layout says where a field, or a part of one, lies in a batch.
type layout struct {
	kind     Kind
	def      byte // the definition level from which it is not NULL
	rep      byte // the number of lists around it
	children []*layout
	// It lies in the columns first to end.
	first, end int
}

// layoutOf returns that of a field whose leaves begin at a column.
func layoutOf(field columnar.Field, column int) *layout {
	var build func(stored columnar.Type, t Type, def, rep byte) *layout
	build = func(stored columnar.Type, t Type, def, rep byte) *layout {
		l := &layout{kind: t.Kind, def: def + byte(mem.Bit(stored.Nullable)), rep: rep, first: column}
		if t.Kind == Map {
			stored.Children = []columnar.Type{{Children: stored.Children}}
		}
		repeats := byte(mem.Bit(t.Kind != Struct))
		for i, child := range stored.Children {
			l.children = append(l.children, build(child, t.Children[i], l.def+repeats, rep+repeats))
		}
		column += mem.Bit(l.children == nil)
		l.end = column
		return l
	}
	stored := columnar.SchemaOf(field).Types()[0]
	return build(stored, typeOf(stored), 0, 0)
}

// reader returns the kernel for a field or a member of type t. Of several columns it touches only those that are wanted, and leaves the vectors of the others empty.
// A nil map wants all.
func (l *layout) reader(t Type, wanted map[int]bool) kernel {
	var r struct {
		leafReader
		starts []int32
		ints   []int64 // v's own, which it does without while it has a column's
	}
	v := newVector(t)
	return func(columns []columnar.Column, rows []int32) *vector {
		if c := &columns[l.first]; l.children == nil && isPlain(c.Leaf) && c.Leaf.Width == 8 && c.Dictionary == nil && areConsecutive(rows) {
			*v = vector{kind: v.kind, n: len(rows), null: v.null[:0], ints: columnar.Values[int64](c)[rows[0]:][:len(rows)]}
			readNulls(v, c, rows, l.def)
			return v
		}
		v.ints = r.ints
		for i := l.first; i < l.end; i++ {
			if l.end-l.first > 1 && wanted != nil && !wanted[i] {
				continue
			}
			c, slots := &columns[i], rows
			if c.Leaf.MaxRep > 0 {
				slots = convert(mem.Resize(&r.starts, len(rows)), c.Starts, rows)
			}
			r.descend(v, l, i, c, slots)
		}
		r.ints = v.ints
		return v
	}
}

// isPlain reports whether a leaf's values are signed integers or doubles that need no conversion.
func isPlain(l *columnar.Leaf) bool {
	return (l.Physical == format.Int32 || l.Physical == format.Int64 || l.Physical == format.Double) &&
		l.Kind != columnar.Uint && kindOf(l) != Other && l.Unit != nanosInMilli
}

const nanosInMilli = 1e6

// A leafReader holds scratch space.
type leafReader struct {
	elements [2][]int32
	entries  []int32
}

// descend fills the vectors on the way from v to the leaf in one column. Each value of v begins at one of slots.
func (r *leafReader) descend(v *vector, l *layout, column int, c *columnar.Column, slots []int32) {
	v.reset(v.kind, len(slots))
	readNulls(v, c, slots, l.def)
	if l.children == nil {
		r.readValues(v, c, slots)
		return
	}
	if l.kind != Struct {
		elements := r.elements[l.rep%2][:0]
		for i, slot := range slots {
			v.starts[i] = len(elements)
			if len(c.Def) == 0 || c.Def[slot] > l.def {
				elements = append(elements, slot)
			}
			for slot++; int(slot) < len(c.Rep) && c.Rep[slot] > l.rep; slot++ {
				if c.Rep[slot] == l.rep+1 {
					elements = append(elements, slot)
				}
			}
			v.ends[i] = len(elements)
		}
		r.elements[l.rep%2], slots = elements, elements
	}
	for i, child := range l.children {
		if child.first <= column && column < child.end {
			r.descend(v.children[i], child, column, c, slots)
		}
	}
}

func readNulls(v *vector, c *columnar.Column, slots []int32, level byte) {
	if def := c.Def; len(def) > 0 {
		null, some := mem.Resize(&v.null, len(slots))[:len(slots)], 0
		for i, slot := range slots {
			bit := mem.Bit(def[slot] < level)
			null[i], some = byte(bit), some|bit
		}
		v.null = null[:some*len(null)]
	}
}

func (r *leafReader) readValues(v *vector, c *columnar.Column, slots []int32) {
	leaf := c.Leaf
	if c.Dictionary != nil {
		c, slots = &c.Dictionary.Entries, entriesOf(c, slots, &r.entries)
	}
	switch narrow := leaf.Width == 4; {
	case v.kind == Null:
		mem.Fill(v.nulls(), 1)
	case v.kind.isBytes() && leaf.Width == 0:
		v.data = c.Data
		starts, ends, offsets := v.starts[:len(slots)], v.ends[:len(slots)], c.Offsets
		for i, slot := range slots {
			starts[i], ends[i] = offsets[slot], offsets[slot+1]
		}
	case v.kind.isBytes():
		v.data = c.Data
		for i, slot := range slots {
			v.starts[i], v.ends[i] = int(slot)*leaf.Width, int(slot+1)*leaf.Width
		}
	case v.kind == Boolean:
		convert(v.ints, c.Data, slots)
	case v.kind == Float:
		convert(v.floats(), columnar.Values[float32](c), slots)
	case leaf.Physical == format.Int96:
		const julianEpoch = 2440588
		for i, slot := range slots {
			b := c.Bytes(int(slot))
			v.ints[i] = (int64(int32(binary.LittleEndian.Uint32(b[8:])))-julianEpoch)*microsInDay + int64(binary.LittleEndian.Uint64(b))/1000
		}
	case leaf.BigEndian():
		for i, slot := range slots {
			v.setExact(i, bigEndian(c.Bytes(int(slot))))
		}
	case narrow && leaf.Kind == columnar.Uint:
		convert(v.ints, columnar.Values[uint32](c), slots)
	case narrow:
		convert(v.ints, columnar.Values[int32](c), slots)
	case v.kind == UBigInt:
		for i, x := range convert(v.ints, columnar.Values[int64](c), slots) {
			v.setExact(i, int128{low: uint64(x)})
		}
	default:
		convert(v.ints, columnar.Values[int64](c), slots)
	}
	if leaf.Unit == nanosInMilli {
		for i := range v.present {
			if !leaf.IsInfinite(v.ints[i]) {
				v.ints[i] = ticks(v.ints[i], 1000, 0)
			}
		}
	}
}

func bigEndian(b []byte) int128 {
	switch len(b) {
	case 0:
		return int128{}
	case 16:
		return int128{int64(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint64(b[8:])}
	}
	return wide(int64(int8(b[0]))).shiftIn(b[1:])
}

// entriesOf returns the indexes of some rows of a dictionary vector.
func entriesOf(c *columnar.Column, rows []int32, scratch *[]int32) []int32 {
	if areConsecutive(rows) {
		return c.Indexes[rows[0]:][:len(rows)]
	}
	return gather(scratch, c.Indexes, rows)
}

// convert fills dst with the given elements of src.
func convert[To, From columnar.Number | int](dst []To, src []From, places []int32) []To {
	dst = dst[:len(places)]
	if areConsecutive(places) {
		for i, x := range src[places[0]:][:len(dst)] {
			dst[i] = To(x)
		}
		return dst
	}
	for i, place := range places {
		dst[i] = To(src[place])
	}
	return dst
}
