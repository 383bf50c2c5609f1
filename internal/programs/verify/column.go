package verify

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/parquet-go/parquet-go/format"
	"github.com/zeebo/xxh3"
)

// A row's hash is made from a sum with one term for each value in the row. The
// term is a hash of the value, salted with its column. So the columns of a file
// may come in any order, and a dictionary's entries are hashed once. A column that
// is NULL adds nothing, and neither does one that the file lacks.

// A hashFunc sets hashes[i] to the term of v's ith value.
type hashFunc func(v *values, hashes []uint64)

// An accumulator adds one leaf's terms to the sums of a row group's rows.
type accumulator struct {
	sums  []uint64
	hash  hashFunc
	salt  uint64     // for what nested columns have beside their values
	gap   *gap       // if not nil, the leaf that is read only stands in for one that the file lacks
	audit *audit     // if not nil, it is shown every page
	pages *pageAudit // likewise

	dictionary []uint64 // the terms of its entries
	rows       int      // how many have begun
	position   uint64   // of the last slot within its row
}

// contents returns the hashFunc for values that must come out as they went in.
func contents(salt uint64) hashFunc {
	return func(v *values, hashes []uint64) {
		for i, word := range v.words {
			hashes[i] = mix(salt, word)
		}
		for i, s := range v.spans {
			hashes[i] = xxh3.HashSeed(v.data[s.from:s.to], salt)
		}
	}
}

// contentsInto returns the accumulator for a leaf that is stored as type t, and whose table has it at some scale.
// Files may store one number in different ways, so those are hashed by their values.
func contentsInto(sums []uint64, salt uint64, field, leaf int, t valueType, scale int) accumulator {
	salt = mix(mix(salt, uint64(field)), uint64(leaf))
	a := accumulator{sums: sums, hash: contents(salt), salt: mix(salt, salt>>32)}
	switch {
	case t.Digits > 0 || t.hasUnit():
		a.hash = keyColumn{scale: scale}.hasher(t, salt)
	case t.Physical == format.Float:
		a.hash = func(v *values, hashes []uint64) {
			for i, word := range v.words {
				hashes[i] = mix(salt, asDouble(uint32(word)))
			}
		}
	}
	return a
}

// asDouble returns the bits of a float as a double.
func asDouble(bits uint32) uint64 { return math.Float64bits(float64(math.Float32frombits(bits))) }

// readChunk decodes one leaf of a row group once, for any number of accumulators.
func (s *scanner) readChunk(g rowGroup, index int, into []accumulator) (err error) {
	if len(into) == 0 {
		return nil
	}
	c, l := g.Columns[index].Chunk, s.leaves[index]
	defer func() {
		if err != nil {
			err = fmt.Errorf("column %q: %w", s.fields[l.field].Name, err)
		}
	}()
	if c.Physical != l.Physical {
		return fmt.Errorf("a chunk is %v, but the schema says %v", c.Physical, l.Physical)
	}
	previous := s.shape
	s.shape, s.page.rest = shape{index: index, start: c.start(), lastDefinition: -1}, frontCoded{}
	for offset, slots := c.start(), int64(0); slots < c.Slots || s.page.rest.slots > 0; slots += int64(s.page.slots) {
		offset, err = s.nextPage(offset, l, c.Codec)
		if err != nil {
			return err
		}
		if err := s.shape.addPage(&s.page, l, strings.HasPrefix(s.Writer, "DuckDB")); err != nil {
			return err
		}
		for i := range into {
			into[i].addPage(&s.page, l, &s.hashes)
		}
	}
	if int64(into[0].rows) != g.Rows {
		return fmt.Errorf("it has %d rows in a row group of %d", into[0].rows, g.Rows)
	}
	if l.index > 0 && previous.index == index-1 && previous.start == g.Columns[index-1].Chunk.start() && previous.withNext != s.shape.withPrevious {
		return errors.New("its members disagree on their lists or NULLs")
	}
	return nil
}

// A shape has hashes of what a chunk's levels say of the groups that its leaf shares with its neighbours.
type shape struct {
	index                  int   // of the leaf
	start                  int64 // of the chunk
	withPrevious, withNext uint64
	lastDefinition         int
}

// isFiller reports whether a slot goes on with a list that is NULL. DuckDB fills a NULL
// array of a fixed size with copies of its first slot. Any other such slot is damage.
func (l *leaf) isFiller(repetition, definition int) bool {
	return repetition > 0 && definition+1 < l.elementLevels[repetition-1]
}

func (h *shape) addPage(p *page, l leaf, byDuckDB bool) error {
	if !l.isNested || p.isDictionary {
		return nil
	}
	for slot := range p.slots {
		repetition, definition := p.levels(slot)
		if byDuckDB && definition == h.lastDefinition && l.isFiller(repetition, definition) {
			continue
		}
		if repetition > 0 && min(definition, h.lastDefinition) < l.elementLevels[repetition-1] {
			return errors.New("a list goes on although it is empty")
		}
		h.lastDefinition = definition
		h.withPrevious, h.withNext = l.withPrevious.hash(h.withPrevious, repetition, definition), l.withNext.hash(h.withNext, repetition, definition)
	}
	return nil
}

// hash adds a slot to the hash for a group with these levels, unless it goes on with a list within that group.
func (group levels) hash(sum uint64, repetition, definition int) uint64 {
	if repetition > group.repetition {
		return sum
	}
	return mix(sum+1, uint64(repetition<<8|min(definition, group.definition)))
}

func (a *accumulator) addPage(p *page, l leaf, buffer *[]uint64) {
	if a.audit != nil {
		a.audit.addPage(p)
	}
	if a.pages != nil {
		a.pages.addPage(p)
	}
	if a.gap != nil {
		a.addGap(p, l)
		return
	}
	if p.isDictionary {
		a.hash(&p.values, resize(&a.dictionary, p.values.len()))
		return
	}
	var terms []uint64
	if p.isIndexed {
		terms = resize(buffer, len(p.indices))
		for i, index := range p.indices {
			terms[i] = a.dictionary[index]
		}
	} else {
		terms = resize(buffer, p.values.len())
		a.hash(&p.values, terms)
	}
	if l.isNested {
		a.addNested(p, l, terms)
		return
	}
	sums := a.sums[a.rows:][:p.slots]
	a.rows += p.slots
	if len(terms) == len(sums) {
		for i, term := range terms {
			sums[i] += term
		}
		return
	}
	// A level is 1 for a value and 0 for a NULL, which spares a branch that could not be predicted.
	terms, next := append(terms, 0), uint64(0)
	for i, level := range p.definitions {
		sums[i] += terms[next] * uint64(level)
		next += uint64(level)
	}
}

// addNested ties each value to its place in the row, and each NULL or empty list to its depth too.
func (a *accumulator) addNested(p *page, l leaf, terms []uint64) {
	for slot := range p.slots {
		repetition, definition := p.levels(slot)
		if l.isFiller(repetition, definition) {
			continue
		}
		place := a.advance(repetition)
		if definition < len(l.nullDepths) {
			a.addNull(l.nullDepths[definition], place)
			continue
		}
		a.sums[a.rows-1] += mix(terms[0], place)
		terms = terms[1:]
	}
}

// addGap adds a NULL for each time that the gap's parent occurs, or would if it were not NULL.
func (a *accumulator) addGap(p *page, l leaf) {
	for slot := range p.slots {
		repetition, definition := p.levels(slot)
		if repetition > a.gap.repetition || l.isFiller(repetition, definition) {
			continue
		}
		depth := a.gap.depth
		if definition < len(l.nullDepths) {
			depth = min(depth, l.nullDepths[definition])
		}
		a.addNull(depth, a.advance(repetition))
	}
}

// advance moves to the next slot, and returns a number for its place in its row.
func (a *accumulator) advance(repetition int) uint64 {
	a.position++
	if repetition == 0 {
		a.rows, a.position = a.rows+1, 0
	}
	return a.position<<8 | uint64(repetition)
}

func (a *accumulator) addNull(depth, place uint64) {
	if isWholeColumn := depth == 0 && place == 0; !isWholeColumn {
		a.sums[a.rows-1] += mix(mix(a.salt, depth), place)
	}
}
