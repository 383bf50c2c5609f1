package annotation

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
)

// This file gives the meaning of values that are made from a column's. No Column is changed once its table is open.

var (
	// Plain is the meaning of values that mean what their type says.
	Plain = &Column{}
	// Nulls is that of a column with nothing but NULL.
	Nulls = &Column{files: 1, padded: true}
)

// Padded returns the column as it is in an output that has NULL for it in some rows.
func (c *Column) Padded() *Column {
	if c.padded {
		return c
	}
	padded := *c
	if padded.padded = true; c.pandas != nil {
		padded.pandas = c.pandas.nullable()
	}
	// pandas has no NULL among intervals of integers, and would invent bounds. Its own merge makes
	// them floats. The extension has to go, since pyarrow prefers it to the dtype.
	if closed, ok := c.integerIntervals(); ok {
		padded.arrow, padded.intervals = maps.Clone(c.arrow), c.arrow[""]
		delete(padded.arrow, "")
		padded.pandas = &pandasColumn{PandasType: "object", NumpyType: floatIntervals + closed + "]"}
	}
	return &padded
}

// Member returns the meaning of a struct's member.
func (c *Column) Member(name string) *Column { return c.part(memberStep(name)) }

// Element returns the meaning of a list's elements.
func (c *Column) Element() *Column { return c.Child(0) }

// Child returns the meaning of the ith part of a list or a map.
func (c *Column) Child(i int) *Column { return c.part(fmt.Sprintf("[%d]", i)) }

func (c *Column) part(step string) *Column {
	p := &Column{
		conflict: c.conflict, large: c.large, padded: true, calendar: c.calendar, files: c.files,
		arrow: below(c.arrow, step), spark: below(c.spark, step), ordered: below(c.ordered, step), unrounded: below(c.unrounded, step),
		byArrow: c.byArrow, byNewSpark: c.byNewSpark, sparkVersion: c.sparkVersion, mixedTimes: c.mixedTimes, rebased: below(c.rebased, step),
	}
	p.ownCalendar()
	if c.name != "" {
		p.name = c.name + step
	}
	if c.pandas != nil && c.large && p.keyType() == "plain" {
		p.pandas = nullableIntegers
	}
	return p
}

// nullableIntegers keeps pandas from rounding integers beside a NULL. An output has it in its own width, and only for integers.
var nullableIntegers = &pandasColumn{NumpyType: "Int64"}

// below returns what a map has for the paths that begin with a step, by the rest of each.
func below[T any](all map[string]T, step string) map[string]T {
	parts := map[string]T{}
	for path, part := range all {
		if rest, ok := strings.CutPrefix(path, step); ok && (rest == "" || rest[0] == '.' || rest[0] == '[') {
			parts[rest] = part
		}
	}
	return parts
}

// Loosened returns the meaning of other values of the same kind, such as sums of the column's. They
// have its unit, zone and collation, but need not be among its categories, nor fit its widths.
func (c *Column) Loosened() *Column {
	loose := *c
	loose.widened, loose.ordered, loose.sparkHint = true, nil, sparkHint{}
	loose.arrow, loose.spark = map[string]*arrowHint{}, map[string]sparkMark{}
	for path, hint := range c.arrow {
		loose.arrow[path] = hint.loosened()
	}
	for path, mark := range c.spark {
		loose.spark[path] = mark.loosened()
	}
	return &loose
}

func (h *arrowHint) loosened() *arrowHint {
	if enumValues(h.Field) != "" {
		return &arrowHint{disputed: true}
	}
	return &arrowHint{Field: h.Field, plain: h.plain, disputed: true}
}

func (m sparkMark) loosened() sparkMark {
	if widest := m.interval(); widest != "" {
		m.Type = widest
	}
	return m
}

// Computed returns the meaning of plain values that are computed from some columns. If those are pandas'
// integers, then so are any integers among these, since pandas would round them beside a NULL.
func Computed(from ...*Column) *Column {
	computed, padded, missing := Plain, false, 0.0
	for _, c := range from {
		if p := c.pandas; p != nil && (p.isNullableInteger() || computed == Plain && p.isOneOf("int", "uint") && p.PandasType != "categorical") {
			computed = &Column{pandas: p, widened: true}
		}
		padded, missing = padded || c.padded, cmp.Or(missing, c.missing)
	}
	if missing != 0 {
		computed = &Column{pandas: computed.pandas, widened: computed.widened, missing: missing}
	}
	if padded {
		return computed.Padded()
	}
	return computed
}

// CheckUnited refuses two columns that are Alike, if one column cannot have the values of both.
func CheckUnited(a, b *Column) error {
	for _, path := range pathsOf(a, b) {
		if !a.hasValues(path) || !b.hasValues(path) {
			continue
		}
		if a.geometry() != b.geometry() {
			return unlike(a, b, path)
		}
		if ours, theirs := a.spark[path].Collation, b.spark[path].Collation; ours != theirs && ours != "" && theirs != "" {
			return a.CheckEqualAsStored()
		}
	}
	return nil
}

// Coalesced returns the column that has the values of a full join's two comparable keys.
func Coalesced(left, right *Column, sameType bool) *Column {
	return United(left, right, sameType).Padded()
}

// United returns the column that has the values of two that are Alike.
// It has only what is true of both. A part that has no values has no say.
func United(a, b *Column, sameType bool) *Column {
	switch {
	case a.IsNull():
		return b.Padded()
	case b.IsNull():
		return a.Padded()
	}
	both := newColumn(cmp.Or(a.name, b.name))
	both.widened, both.large, both.byArrow = a.widened || b.widened, a.large || b.large, a.byArrow || b.byArrow
	both.scale, both.mixedTimes = commonScale(a, b), a.mixedTimes || b.mixedTimes
	both.sparkHint, both.byNewSpark, both.sparkVersion = a.sparkHint.and(b.sparkHint), a.byNewSpark || b.byNewSpark, max(a.sparkVersion, b.sparkVersion)
	both.anyUnit, both.anyAge, both.missing = a.anyUnit && b.anyUnit, a.anyAge || b.anyAge, cmp.Or(a.missing, b.missing)
	if a.counted == b.counted {
		both.counted = a.counted
	}
	seen := map[largePart]bool{}
	for _, c := range []*Column{a, b} {
		maps.Copy(both.calendar, c.calendar)
		for path, is := range c.rebased {
			both.noteRebased(path, is)
		}
		for path, parts := range c.unrounded {
			for _, p := range parts {
				if !seen[p] { // A column may meet itself, again and again.
					both.unrounded[path], seen[p] = append(both.unrounded[path], p), true
				}
			}
		}
	}
	if both.geo = a.geo; a.geo == nil {
		both.geo = b.geo
	}
	for _, path := range pathsOf(a, b) {
		ours, theirs := a, b
		if !a.hasValues(path) && b.hint(path) != nil {
			ours = b
		} else if !b.hasValues(path) {
			theirs = a
		}
		both.unitePart(path, ours, theirs, sameType)
	}
	if zone := a.assertions[pandasZoneTopic]; zone.value == b.assertions[pandasZoneTopic].value {
		both.assertions[pandasZoneTopic] = zone
	}
	for _, c := range []*Column{b, a} {
		switch p := c.pandas; {
		case p == nil, both.pandas != nil && !both.pandas.isNumPys() && p.isNumPys():
		case !both.arrow[""].disputed:
			both.pandas = p
		case p.nullable().isNullableInteger(): // Without a dtype that can hold NULLs, pandas would round large integers.
			both.pandas, both.widened = p, true
		}
	}
	if a.padded || b.padded {
		return both.Padded()
	}
	return both
}

func (c *Column) unitePart(path string, a, b *Column, sameType bool) {
	switch ours, theirs := a.hint(path), b.hint(path); {
	case ours == nil || theirs == nil || storedAs(ours.Field) == nil && arrowMeaning(ours.Field) != arrowMeaning(theirs.Field):
		c.arrow[path] = &arrowHint{disputed: true}
	case sameType && !theirs.disputed && ours.equals(theirs.Field) && ours.Index == theirs.Index:
		c.arrow[path] = ours
	default: // What the values mean is kept, as among the files of one table.
		c.arrow[path] = &arrowHint{Field: ours.Field, plain: ours.plain, disputed: true}
	}
	switch ours, theirs := a.spark[path], b.spark[path]; {
	case ours.Type != nil && ours.String() == theirs.String(), ours.Collation != "": // In Spark too, a plain string takes the other's collation.
		c.spark[path] = ours
	case theirs.Collation != "", theirs.interval() != "":
		c.spark[path] = theirs.loosened()
	}
	switch ours, theirs := a.ordered[path], b.ordered[path]; {
	case ours != nil && theirs != nil:
		c.ordered[path] = ours.and(theirs)
	case ours != nil && b.isPolarsEnum(path):
		c.ordered[path] = ours.andEnum(b, path)
	case theirs != nil && a.isPolarsEnum(path):
		c.ordered[path] = theirs.andEnum(a, path)
	case a.isPolarsEnum(path) && b.isPolarsEnum(path) && !c.isPolarsEnum(path): // Their categories differ.
		c.ordered[path] = a.enumOrder(path).andEnum(b, path)
	}
}
