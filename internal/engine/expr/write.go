package expr

import (
	"encoding/binary"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A writer appends vectors to the columns of their type's Field.
type writer struct {
	layout *layout
	// The levels of the slots of one column, and the places of the values among them.
	def, rep []byte
	places   []int32
	values   vector
}

func newWriter(t Type) *writer { return &writer{layout: layoutOf(t.Field(""), 0)} }

func (w *writer) write(dst []columnar.Column, v *vector) { w.writePart(dst, v, w.layout) }

// ConstantWriter returns what appends the value of a constant to the leaves of the Field of its type.
func ConstantWriter(t Type) func(dst []columnar.Column, constant *Expr) error {
	w := newWriter(t)
	return func(dst []columnar.Column, constant *Expr) error {
		v, err := fold(constant)
		if err != nil {
			return err
		}
		return try(func() { w.write(dst, v) })
	}
}

// writePart writes a value around which there is no list, and no NULL.
func (w *writer) writePart(dst []columnar.Column, v *vector, l *layout) {
	if l.kind == Struct && len(v.null) == 0 {
		for i, member := range l.children {
			w.writePart(dst, v.children[i], member)
		}
		return
	}
	for i := l.first; i < l.end; i++ {
		c := &dst[i]
		c.Flatten()
		w.def, w.rep, w.places = w.def[:0], w.rep[:0], w.places[:0]
		if l.children == nil {
			for _, null := range v.null {
				w.def = append(w.def, c.Leaf.MaxDef-null)
			}
			c.AppendDef(w.def, v.n)
			appendValues(c, v)
			continue
		}
		var leaf *vector
		for row := range v.n {
			w.addSlots(&leaf, v, l, i, row, 0)
		}
		c.AppendDef(w.def, len(w.def))
		if c.Leaf.MaxRep > 0 {
			c.AppendRep(w.rep)
		}
		if leaf != nil {
			appendValues(c, w.values.pick(leaf, w.places))
		}
		c.Spread(w.def, len(w.places))
	}
}

// addSlots adds those that a value of v has in one column. If it gets to the vector of that column, it sets leaf.
func (w *writer) addSlots(leaf **vector, v *vector, l *layout, column, place int, rep byte) {
	def := l.def
	switch {
	case v.isNull(place):
		def--
	case l.children == nil:
		*leaf, w.places = v, append(w.places, int32(place))
	case l.kind == Struct:
		for i, member := range l.children {
			if member.first <= column && column < member.end {
				w.addSlots(leaf, v.children[i], member, column, place, rep)
			}
		}
		return
	case v.starts[place] < v.ends[place]:
		for element := v.starts[place]; element < v.ends[place]; element, rep = element+1, l.rep+1 {
			w.addSlots(leaf, v.children[0], l.children[0], column, element, rep)
		}
		return
	}
	w.def, w.rep = append(w.def, def), append(w.rep, rep)
}

var widestDecimal = spanOf(decimal(mostDigits, 0))

// appendValues appends a slot for each value, and no levels.
func appendValues(c *columnar.Column, v *vector) {
	width := c.Leaf.Width
	out := mem.Extend(&c.Data, width*v.n)
	switch {
	case width == 0:
		appendStrings(c, v)
	case v.kind.isBytes():
		for i := range v.present {
			copy(out[i*width:], v.text(i))
		}
	case v.kind == Float:
		convert(mem.View[float32](out), v.floats(), All(v.n))
	case width == 1:
		convert(out, v.ints, All(v.n))
	case width == 4:
		convert(mem.View[int32](out), v.ints, All(v.n))
	case width == 8:
		copy(mem.View[int64](out), v.ints)
	default:
		for i := range v.present {
			x := v.exact(i)
			if !x.isNarrow() && !widestDecimal.has(x) {
				fail("overflow: %s has more than %d digits", x.appendText(nil), mostDigits)
			}
			binary.BigEndian.PutUint64(out[i*width:], uint64(x.high))
			binary.BigEndian.PutUint64(out[i*width+8:], x.low)
		}
	}
	for i, null := range v.null {
		if null != 0 {
			clear(out[i*width:][:width])
		}
	}
}

// appendStrings copies together the strings that lie end to end, as all do that a kernel has built.
func appendStrings(c *columnar.Column, v *vector) {
	offsets := mem.Extend(&c.Offsets, v.n)
	starts, ends, data := v.starts[:len(offsets)], v.ends[:len(offsets)], c.Data
	from, to := 0, 0 // what is still to be copied
	for i := range offsets {
		if !v.isNull(i) {
			if starts[i] != to {
				data, from = append(data, v.data[from:to]...), starts[i]
			}
			to = ends[i]
		}
		offsets[i] = len(data) + to - from
	}
	c.Data = append(mem.Grow(data, to-from), v.data[from:to]...)
}
