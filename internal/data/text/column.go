package text

import (
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A column is a field of a table, or a part of one, as a parser fills it. While a batch is filled, each of its slots has a definition level.
type column struct {
	name, path string
	form       columnar.Form
	// children are a struct's members, a list's element, or a map's key and value.
	children []*column
	// def is its definition level where it is not NULL. rep is the repetition level of the innermost list or map that is around it, or is itself.
	def, rep uint8
	// leaves are those at or below it that are wanted.
	leaves []*column

	// These are for a leaf. place is that of out in a batch, and scalar is nil for a string.
	leaf    *columnar.Leaf
	place   int
	out     *columnar.Column
	scalar  scalar
	reading Reading

	// These are for JSON. A struct counts its visits, and each member knows the last that it was seen in. places has one more than that of each.
	visits, seenIn int
	places         map[string]int
}

// columnsOf returns all fields of a schema, of which some leaves are wanted.
func columnsOf(schema *columnar.Schema, leaves []int, l *Layout) (fields []*column) {
	places := make(map[*columnar.Leaf]int, len(leaves))
	for place, leaf := range leaves {
		places[&schema.Leaves[leaf]] = place
	}
	var build func(t columnar.Type, at memberPath, def, rep uint8) *column
	build = func(t columnar.Type, at memberPath, def, rep uint8) *column {
		c := &column{name: t.Name, path: at.String(), form: t.Form, def: def + uint8(mem.Bit(t.Nullable)), rep: rep, leaf: t.Leaf}
		if place, wanted := places[t.Leaf]; wanted {
			if c.reading = l.readingOf(at); l.Format == VCF { // Its header states every type.
				c.reading |= stated
			}
			c.place, c.leaves, c.scalar = place, []*column{c}, scalarOf(t.Leaf, c.reading)
		}
		for _, child := range t.Children {
			if t.Form == columnar.Struct {
				c.children = append(c.children, build(child, at.with(child.Name), c.def, rep))
			} else {
				c.rep = rep + 1
				c.children = append(c.children, build(child, at, c.def+1, c.rep))
			}
			c.leaves = append(c.leaves, c.children[len(c.children)-1].leaves...)
		}
		return c
	}
	for _, t := range schema.Types() {
		fields = append(fields, build(t, memberPath{t.Name}, 0, 0))
	}
	return fields
}

// readingOf also finds one that is stored by the spelling of its path, as in the plan of an unfinished job of an earlier release.
func (l *Layout) readingOf(at memberPath) Reading {
	if r, has := l.Readings[at.key()]; has {
		return r
	}
	return l.Readings[at.String()]
}

func leavesOf(columns []*column) (leaves []*column) {
	for _, c := range columns {
		leaves = append(leaves, c.leaves...)
	}
	return leaves
}

func (c *column) isWanted() bool { return len(c.leaves) > 0 }

func wanted(columns []*column) []*column {
	return slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return !c.isWanted() })
}

// begin gives a leaf a slot's levels.
func (c *column) begin(def, rep uint8) {
	out := c.out
	if out.Def = append(out.Def, def); c.rep > 0 {
		if out.Rep = append(out.Rep, rep); rep == 0 {
			out.Starts = append(out.Starts, 0)
		}
		out.Starts[len(out.Starts)-1] = len(out.Rep)
	}
}

// blank gives each of its wanted leaves a slot with no value.
func (c *column) blank(def, rep uint8) {
	for _, leaf := range c.leaves {
		leaf.begin(def, rep)
		if out, width := leaf.out, leaf.leaf.Width; width == 0 {
			out.Offsets = append(out.Offsets, len(out.Data))
		} else {
			clear(mem.Extend(&out.Data, width))
		}
	}
}

// null appends a NULL, and empty a list or a map with no elements.
func (c *column) null(rep uint8)  { c.blank(c.def-1, rep) }
func (c *column) empty(rep uint8) { c.blank(c.def, rep) }

// beginList gives a leaf the levels of a row that has so many slots in its outermost list.
func (c *column) beginList(def uint8, n int) {
	out := c.out
	mem.Fill(mem.Extend(&out.Def, n), def)
	reps := mem.Extend(&out.Rep, n)
	mem.Fill(reps, 1)
	reps[0], out.Starts = 0, append(out.Starts, len(out.Rep))
}

// nullList appends a row in whose outermost list it is NULL so many times.
func (c *column) nullList(n int) {
	for _, leaf := range c.leaves {
		leaf.beginList(c.def-1, n)
		if out, width := leaf.out, leaf.leaf.Width; width > 0 {
			clear(mem.Extend(&out.Data, n*width))
		} else {
			offsets := mem.Extend(&out.Offsets, n)
			for i := range offsets {
				offsets[i] = len(out.Data)
			}
		}
	}
}

// add appends a value to a leaf that is wanted.
func (c *column) add(value []byte, rep uint8) error {
	c.begin(c.def, rep)
	if out := c.out; c.scalar == nil {
		out.Data = append(out.Data, value...)
		out.Offsets = append(out.Offsets, len(out.Data))
	} else if !c.scalar(mem.Extend(&out.Data, c.leaf.Width), value) {
		return c.misfit(value)
	}
	return nil
}

// misfit is the error for a value that its type cannot hold.
func (c *column) misfit(value []byte) error {
	if string(value) == dumpNull {
		return fmt.Errorf("column %q has the value %s, which does not fit its type, %s. If that is a NULL, %s", c.path, value, typeOf(c.leaf), advise("null=%%5CN"))
	}
	wider := "string"
	if _, isNumber := parseFloat(value, false); isNumber && c.leaf.Kind == columnar.Int {
		wider = "double"
		if _, isWhole := parseInt(value, false); isWhole {
			wider = "int64"
		}
	}
	return fmt.Errorf("column %q has the value %q, which does not fit its type, %s: %s", c.path, brief(value), typeOf(c.leaf), advise("types=%s:%s", inOption(c.path), wider))
}
