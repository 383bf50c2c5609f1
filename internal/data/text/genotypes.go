package text

import (
	"bytes"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// genotypes parses the samples of a VCF's records. It finds all values of one, and then fills one member after another.
type genotypes struct {
	keyed
	samples int
	// names are the samples', as a column.
	names columnar.Column
	// format is the last FORMAT. keys has the wanted member for each of its keys, or nil, and absent has the other wanted ones.
	format []byte
	keys   []*column
	absent []*column
	// values has one for each key of each sample.
	values, found []extent
}

func newGenotypes(element *column, names []string) *genotypes {
	g := &genotypes{keyed: keyedOf(element), samples: len(names)}
	g.names.Reset(element.children[0].leaf)
	for _, name := range names {
		g.names.AppendBytes([]byte(name))
	}
	return g
}

func (g *genotypes) setFormat(format []byte) (err error) {
	g.format, g.keys, g.absent = append(g.format[:0], format...), g.keys[:0], wanted(g.children[1:])
	if bytes.Count(format, []byte{':'}) > len(g.children)+mostUndeclared {
		return fmt.Errorf("FORMAT has far more keys than the header: %q", brief(format))
	}
	for key := range bytes.SplitSeq(format, []byte{':'}) {
		place := -1
		if !isDot(key) {
			place, err = g.find(key, 0)
		}
		var c *column
		if place > 0 && g.children[place].isWanted() {
			if c = g.children[place]; slices.Contains(g.keys, c) {
				err = fmt.Errorf("FORMAT has %s twice", key)
			}
			g.absent = slices.DeleteFunc(g.absent, func(other *column) bool { return other == c })
		}
		if g.keys = append(g.keys, c); err != nil {
			return err
		}
	}
	return nil
}

// mostUndeclared bounds the memory for a record's values.
const mostUndeclared = 64

// parse appends a list with a struct for each sample.
func (g *genotypes) parse(text []byte, format, samples extent) error {
	if g.format == nil || !bytes.Equal(format.of(text), g.format) {
		if err := g.setFormat(format.of(text)); err != nil {
			return err
		}
	}
	if names := g.children[0]; names.isWanted() {
		names.beginList(names.def, g.samples)
		offsets, base := mem.Extend(&names.out.Offsets, g.samples), len(names.out.Data)
		for i, end := range g.names.Offsets[1:] {
			offsets[i] = base + end
		}
		copy(mem.Extend(&names.out.Data, len(g.names.Data)), g.names.Data)
	}
	for _, c := range g.absent {
		c.nullList(g.samples)
	}
	if !slices.ContainsFunc(g.keys, func(c *column) bool { return c != nil }) {
		return nil
	}
	err := g.split(text, samples)
	for key := 0; key < len(g.keys) && err == nil; key++ {
		if c := g.keys[key]; c != nil {
			err = g.add(c, text, g.values[key:], int(samples.to-samples.from))
		}
	}
	return err
}

// split finds the values. A sample may lack its last ones, which are then empty.
func (g *genotypes) split(text []byte, samples extent) error {
	width := len(g.keys)
	all := width * g.samples
	g.values = splitAt(g.values[:0], text, samples, '\t', ':', all+1)
	isRegular := len(g.values) == all
	for i := width - 1; i < all-1 && isRegular; i += width {
		isRegular = text[g.values[i].to] == '\t'
	}
	if isRegular {
		return nil
	}
	g.found, g.values = g.values, g.found
	clear(mem.Resize(&g.values, all))
	first, key := 0, 0
	for _, value := range g.found {
		if key == width || len(g.found) > all {
			return fmt.Errorf("a sample has more values than its FORMAT, %q, has keys", brief(g.format))
		}
		if g.values[first+key], key = value, key+1; value.to < samples.to && text[value.to] == '\t' {
			first, key = first+width, 0
		}
	}
	return nil
}

// add gives a member the first of each sample's values, which have at most so many bytes together.
func (g *genotypes) add(c *column, text []byte, values []extent, bytes int) error {
	leaf := c.leaves[0]
	if c == leaf && c.scalar == nil {
		g.addStrings(c, text, values, bytes)
		return nil
	}
	for sample := 0; sample < g.samples; sample++ {
		if leaf.leaf.Kind == columnar.Int && leaf.leaf.Bits == 32 {
			if sample = g.addCounts(leaf, c != leaf, text, values, sample); sample == g.samples {
				break
			}
		}
		if err := c.addDotted(values[sample*len(g.keys)].of(text), ',', uint8(min(sample, 1))); err != nil {
			return err
		}
	}
	return nil
}

func (g *genotypes) addStrings(c *column, text []byte, values []extent, bytes int) {
	c.beginList(c.def, g.samples)
	out, width := c.out, len(g.keys)
	levels, offsets, at := out.Def[len(out.Def)-g.samples:], mem.Extend(&out.Offsets, g.samples), len(out.Data)
	data := mem.Grow(out.Data, bytes+mem.ShortValue)
	data = data[:cap(data)]
	for i := range offsets {
		switch value := values[i*width]; {
		case isDot(value.of(text)):
			levels[i]--
		case value.to-value.from <= 8 && int(value.from)+8 <= len(text):
			little.PutUint64(data[at:], little.Uint64(text[value.from:]))
			at += int(value.to - value.from)
		default:
			at += copy(data[at:], value.of(text))
		}
		offsets[i] = at
	}
	out.Data = data[:at]
}

// addCounts takes the values from some sample on, for as long as they are dots or small numbers with no sign. It returns the sample at which it stops.
func (g *genotypes) addCounts(leaf *column, isList bool, text []byte, values []extent, sample int) int {
	const room = 1024 // slots, at least, in each turn
	out, width, first := leaf.out, len(g.keys), sample
	out.Def, out.Rep, out.Data = mem.Grow(out.Def, room), mem.Grow(out.Rep, room), mem.Grow(out.Data, 4*room)
	end := min(cap(out.Def), cap(out.Rep), cap(out.Data)/4)
	levels, reps, numbers, slot := out.Def[:end], out.Rep[:end], mem.View[int32](out.Data[:4*end]), len(out.Def)
	null := leaf.def - uint8(1+2*mem.Bit(isList))
samples:
	for ; sample < g.samples; sample++ {
		value := values[sample*width]
		if int(value.to)+8 > len(text) || slot+int(value.to-value.from) >= end {
			break
		}
		next, rep := slot, uint8(min(sample, 1))
		for at := value.from; ; rep = leaf.rep {
			length, n := leadingDigits(little.Uint64(text[at:]))
			levels[next], reps[next], numbers[next] = leaf.def, rep, int32(n)
			if next, at = next+1, at+length; length > 0 && at == value.to {
				break
			}
			if length > 0 && isList && at < value.to && text[at] == ',' {
				at++
			} else if isDot(value.of(text)) {
				levels[slot], numbers[slot] = null, 0
				break
			} else {
				break samples
			}
		}
		slot = next
	}
	if first == 0 && sample > 0 {
		out.Starts = append(out.Starts, 0)
	}
	if out.Def, out.Rep, out.Data = levels[:slot], reps[:slot], out.Data[:4*slot]; sample > 0 {
		out.Starts[len(out.Starts)-1] = slot
	}
	return sample
}
