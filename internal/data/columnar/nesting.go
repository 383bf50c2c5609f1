package columnar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// A pathStep is a node of a schema, with its levels.
type pathStep struct {
	node     int // tells it from the others in its schema
	def, rep uint8
}

// CheckNesting refuses levels that describe no rows, as damage can leave them: a list that goes on
// although it is empty, or members of a struct or a map that disagree on where that is, or is NULL.
// The columns of b were read from leaves of one schema, which leaf returns.
func CheckNesting(b *Batch, leaf func(column int) *Leaf) error {
	for i := range b.Columns {
		c, own := &b.Columns[i], leaf(i)
		if !c.listsAreWhole(own.steps) {
			return fmt.Errorf("in column %q, a list goes on although it is empty", own.Name())
		}
		if i == 0 {
			continue
		}
		before, shared := leaf(i-1), 0
		for shared < min(len(own.steps), len(before.steps)) && own.steps[shared] == before.steps[shared] {
			shared++
		}
		if shared > 0 && !c.agreesWith(&b.Columns[i-1], own.steps[shared-1]) {
			return fmt.Errorf("columns %q and %q disagree on their lists or NULLs", before.Name(), own.Name())
		}
	}
	return nil
}

// listsAreWhole reports whether each slot that goes on with a list, and the one before it, is an element of that list.
func (c *Column) listsAreWhole(steps []pathStep) bool {
	if len(c.Def) == 0 || len(c.Rep) == 0 {
		return true
	}
	element := elementLevels(steps)
	if c.Rep[0] > 0 {
		return false
	}
	reps, defs, before := c.Rep[1:], c.Def[1:len(c.Rep)], c.Def
	// Eight levels are compared at a time: taking n from one that has been given a top bit leaves that bit if the level is at least n.
	const each, tops = 0x0101010101010101, 0x8080808080808080
	atLeast := func(levels []byte, n uint8) uint64 {
		return (binary.LittleEndian.Uint64(levels) | tops) - each*uint64(n)
	}
	if deepest := steps[len(steps)-1]; deepest.def < 0x80 && c.Leaf.MaxDef < 0x80 {
		whole, broken := len(reps)&^7, uint64(0)
		for depth := uint8(1); depth <= deepest.rep; depth++ {
			for i := 0; i < whole; i += 8 {
				broken |= atLeast(reps[i:], depth) &^ (atLeast(defs[i:], element[depth]) & atLeast(before[i:], element[depth]))
			}
		}
		if broken&tops != 0 {
			return false
		}
		reps, defs, before = reps[whole:], defs[whole:], before[whole:]
	}
	for i, rep := range reps {
		if rep > 0 && min(defs[i], before[i]) < element[rep] {
			return false
		}
	}
	return true
}

// elementLevels returns, by repetition level, the least definition level of an element.
func elementLevels(steps []pathStep) (element [maxNesting + 2]uint8) {
	for _, step := range slices.Backward(steps) {
		element[step.rep] = step.def
	}
	return element
}

// DropRepeatedNulls removes each slot that goes on with a list which is NULL, not just empty, and only
// repeats the definition level of the slot before it. The column was read from the given leaf.
// It leaves them for CheckNesting to refuse, unless those lists can be arrays of one size.
func (c *Column) DropRepeatedNulls(leaf *Leaf) {
	if c.listsAreWhole(leaf.steps) {
		return
	}
	element, kept, row := elementLevels(leaf.steps), 0, 0
	for depth := range leaf.MaxRep {
		if c.fillsUnevenLists(depth+1, element[depth+1]) {
			return
		}
	}
	for slot, rep := range c.Rep {
		def := c.Def[slot]
		if rep > 0 && kept > 0 && def+1 < element[rep] && def == c.Def[kept-1] {
			continue
		}
		if rep == 0 {
			c.Starts[row], row = kept, row+1
		}
		if kept < slot {
			c.Rep[kept], c.Def[kept] = rep, def
			if c.Leaf.Width > 0 {
				copy(c.SlotData(kept, kept+1), c.Bytes(slot))
			} else {
				c.Offsets[kept+1] = c.Offsets[slot+1] // A NULL has no bytes, so none move.
			}
		}
		kept++
	}
	c.Rep, c.Def, c.Starts[row] = c.Rep[:kept], c.Def[:kept], kept
	if c.Leaf.Width > 0 {
		c.Data = c.SlotData(0, kept)
	} else {
		c.Offsets = c.Offsets[:kept+1]
	}
}

// fillsUnevenLists reports whether a NULL among the lists of some depth has several slots, though they differ in
// their number of slots. A NULL with one slot does not count, since it may stand for a parent.
func (c *Column) fillsUnevenLists(depth, element uint8) bool {
	size, isFilled, isUneven := 0, false, false
	for slot := 0; slot < len(c.Rep); {
		isNull, slots := c.Def[slot]+1 < element, 1
		for slot++; slot < len(c.Rep) && c.Rep[slot] >= depth; slot++ {
			if c.Rep[slot] == depth {
				slots++
			}
		}
		if !isNull || slots > 1 {
			size, isFilled, isUneven = slots, isFilled || isNull, isUneven || size > 0 && slots != size
		}
	}
	return isFilled && isUneven
}

// agreesWith reports whether two columns have the same levels, as far as a parent of both.
func (c *Column) agreesWith(other *Column, parent pathStep) bool {
	if parent.rep == 0 && len(c.Def) == 0 && len(other.Def) == 0 {
		return true
	}
	if c.Slots() == other.Slots() && bytes.Equal(c.Rep, other.Rep) && len(c.Def) == len(other.Def) && areEqualUpTo(c.Def, other.Def, parent.def) {
		return true
	}
	ours, theirs := levelCursor{c, parent, 0, c.Slots()}, levelCursor{other, parent, 0, other.Slots()}
	for {
		if levels := ours.next(); levels != theirs.next() {
			return false
		} else if levels == noLevels {
			return true
		}
	}
}

// areEqualUpTo reports whether two columns' levels are, if all above a limit count as that.
func areEqualUpTo(a, b []byte, limit uint8) bool {
	if bytes.Equal(a, b) {
		return true
	}
	differs := 0
	for i, level := range a {
		differs |= min(int(level), int(limit)) ^ min(int(b[i]), int(limit))
	}
	return differs == 0
}

// A levelCursor goes through the levels that a column gives to one of its parents.
type levelCursor struct {
	*Column
	parent    pathStep
	slot, end int
}

const noLevels = -1

// next returns both levels in one number.
func (c *levelCursor) next() int {
	for ; c.slot < c.end; c.slot++ {
		rep, def := uint8(0), c.parent.def
		if len(c.Rep) > 0 {
			rep = c.Rep[c.slot]
		}
		if len(c.Def) > 0 {
			def = min(def, c.Def[c.slot])
		}
		if rep <= c.parent.rep {
			c.slot++
			return int(rep)<<8 | int(def)
		}
	}
	return noLevels
}

// ElementLevel returns the least definition level at which the innermost list around a repeated leaf has an element.
func (l *Leaf) ElementLevel() uint8 { return elementLevels(l.steps)[l.MaxRep] }
