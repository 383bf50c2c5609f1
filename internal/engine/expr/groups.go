package expr

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Groups numbers the distinct values of some expressions from 0. NULLs are equal, and so are NaNs. One goroutine owns it.
//
// All work is done a column at a time. The table finds a row's group by 32 bits of its hash alone, and the values are compared
// afterwards. The few rows that got the wrong group try again with their hash scrambled. See journal/groups.md.
type Groups struct {
	kernels []kernel
	writers []*writer
	// inputs has the column that each expression reads, if each reads only one.
	inputs []int
	chunks *chunker

	n    int
	kept []*vector // the values of the groups
	// packed takes the place of kept for an expression that is a string.
	packed []packedStrings
	slots  []slot

	values                     []*vector
	picked                     []vector
	words                      [][]int64
	theirs                     []int64
	hashes                     []uint64
	key, differs               []byte
	heads, runOf, found, fresh []int32
	runs                       runs
	coded                      struct{ codes, entries, table, rows, groups []int32 }
	byEntry                    entryGroups
	touched                    int32
}

// A slot is empty if its group, which is counted from 1, is 0. No two have the same tag.
type slot struct {
	tag   uint32
	group int32
}

// NewGroups returns no groups, for batches of a schema. Without expressions, all rows are of one group.
func NewGroups(by []*Expr, input *columnar.Schema) (*Groups, error) {
	kernels, chunks, err := compileKeys(by, input)
	if err != nil {
		return nil, err
	}
	g := &Groups{kernels: kernels, chunks: chunks, values: make([]*vector, len(by)), picked: make([]vector, len(by))}
	g.words, g.packed = make([][]int64, len(by)), make([]packedStrings, len(by))
	for _, e := range by {
		g.kept, g.writers = append(g.kept, newVector(e.Type)), append(g.writers, newWriter(e.Type))
		if only := e.onlyInput(); only != nil && !only.Type.Kind.isNested() {
			g.inputs = append(g.inputs, compiler{input: input}.layout(only.Path()).first)
		}
	}
	if len(g.inputs) < len(by) {
		g.inputs = nil
	}
	return g, nil
}

// Len returns the number of groups.
func (g *Groups) Len() int { return g.n }

// Size returns about the bytes that they take.
func (g *Groups) Size() int {
	n := 8 * slotsFor(g.n)
	for j, v := range g.kept {
		n += v.size() + 8*len(g.packed[j].words) + len(g.packed[j].data)
	}
	return n
}

// slotsFor keeps the table at most half full.
func slotsFor(groups int) int { return 1 << bits.Len(uint(2*groups)) }

// Reset removes all groups. It keeps their memory, and a table that is right for as many again.
func (g *Groups) Reset() {
	g.slots, g.n = g.slots[:min(len(g.slots), slotsFor(g.n+chunkRows))], 0
	clear(g.slots)
	g.byEntry.forget()
	for j, v := range g.kept {
		v.clear()
		g.packed[j].reset()
	}
}

// Find appends to dst the group of each of some rows of b, and adds those that are new. An error is the data's.
func (g *Groups) Find(dst []int32, b *columnar.Batch, rows []int32) ([]int32, error) {
	groups := mem.Extend(&dst, len(rows))
	if len(g.kernels) == 0 {
		clear(groups)
		g.n = max(g.n, min(len(rows), 1))
		return dst, nil
	}
	if codes := g.combinations(b, len(rows)/2); codes > 0 {
		return dst, g.findCoded(groups, b, rows, codes)
	}
	if len(g.inputs) == 1 && g.byEntry.pays(&b.Columns[g.inputs[0]], len(rows)) {
		return dst, g.findByEntry(groups, b, rows)
	}
	if heads := g.runs.heads(b, g.inputs, rows); heads != nil {
		err := g.findHashed(mem.Resize(&g.coded.groups, len(heads)), b, heads)
		convert(groups, g.coded.groups, g.runs.of)
		return dst, err
	}
	return dst, g.findHashed(groups, b, rows)
}

// combinations returns how many the entries of the inputs' dictionaries have, or 0 if that is unknown or too many.
func (g *Groups) combinations(b *columnar.Batch, most int) int {
	n := mem.Bit(g.inputs != nil)
	for _, column := range g.inputs {
		d := b.Columns[column].Dictionary
		if d == nil || n*(d.Len()+1) > most {
			return 0
		}
		n *= d.Len() + 1
	}
	return n
}

// findCoded looks at the values of only one row for each combination of entries.
func (g *Groups) findCoded(groups []int32, b *columnar.Batch, rows []int32, combinations int) error {
	s := &g.coded
	codes := mem.Resize(&s.codes, len(rows))
	clear(codes)
	for _, column := range g.inputs {
		c := &b.Columns[column]
		null, entries := int32(c.Dictionary.Len()), entriesOf(c, rows, &s.entries)[:len(codes)]
		for i, entry := range entries {
			codes[i] = codes[i]*(null+1) + entry
		}
		for i := 0; i < len(rows) && len(c.Def) > 0; i++ {
			codes[i] += (null - entries[i]) * int32(mem.Bit(c.Def[rows[i]] != c.Leaf.MaxDef))
		}
	}
	table := mem.Resize(&s.table, combinations) // one more than a place in s.rows
	clear(table)
	s.rows = s.rows[:0]
	for i, code := range codes {
		if table[code] == 0 {
			s.rows = append(s.rows, rows[i])
			table[code] = int32(len(s.rows))
		}
		codes[i] = table[code] - 1
	}
	err := g.findHashed(mem.Resize(&s.groups, len(s.rows)), b, s.rows)
	convert(groups, s.groups, codes)
	return err
}

func (g *Groups) findHashed(groups []int32, b *columnar.Batch, rows []int32) error {
	return g.chunks.each(len(rows), func(from, to int) {
		hashes, groups := mem.Resize(&g.hashes, to-from), groups[from:to]
		clear(hashes)
		for j, k := range g.kernels {
			g.values[j] = k(b.Columns, rows[from:to])
			g.addHashes(hashes, j, g.values[j])
		}
		g.reserve(g.n + len(groups))
		g.guess(groups, hashes)
		differs := mem.Resize(&g.differs, len(groups))
		clear(differs)
		for j, v := range g.values {
			g.markDifferent(differs, j, v, groups)
		}
		for i, wrong := 0, mem.Count(differs, 1); wrong > 0; i++ {
			if differs[i] == 0 {
				continue
			}
			if wrong--; !g.has(groups[i], i) { // Equal floats may have different bits.
				groups[i] = g.findAgain(i, hashes[i])
			}
		}
	})
}

func (g *Groups) reserve(groups int) {
	size, old := slotsFor(groups), g.slots
	if size <= len(old) {
		return
	}
	g.slots = make([]slot, size)
	for _, s := range old {
		if s.group != 0 {
			*slotOf(g.slots, s.tag) = s
		}
	}
}

// slotOf returns the slot that has a tag, or else the empty one where it belongs.
func slotOf(slots []slot, tag uint32) *slot {
	for at := int(tag); ; at++ {
		if s := &slots[at&(len(slots)-1)]; s.tag == tag || s.group == 0 {
			return s
		}
	}
}

// guess gives each of g.values the group that has its tag, or a new one. A run of equal hashes is looked up once.
func (g *Groups) guess(groups []int32, hashes []uint64) {
	heads, runs := mem.Resize(&g.heads, len(hashes)+1), mem.Resize(&g.runOf, len(hashes))
	n, last := 0, ^hashes[0]
	for i, hash := range hashes {
		heads[n] = int32(i)
		n += mem.Bit(hash != last)
		runs[i], last = int32(n-1), hash
	}
	slots, found, fresh := g.slots, mem.Resize(&g.found, n), g.fresh[:0]
	if 8*len(slots) > columnar.CachedBytes { // A loop without branches waits for many cache misses at once.
		var sum int32
		for _, i := range heads[:n] {
			sum += slots[int(uint32(hashes[i]))&(len(slots)-1)].group
		}
		g.touched = sum
	}
	for run, i := range heads[:n] {
		s := slotOf(slots, uint32(hashes[i]))
		if s.group == 0 {
			fresh = append(fresh, i)
			*s = slot{uint32(hashes[i]), int32(g.n + len(fresh))}
		}
		found[run] = s.group - 1
	}
	g.fresh = fresh
	g.keep(fresh)
	convert(groups, found, runs)
}

// keep makes groups of some of g.values.
func (g *Groups) keep(places []int32) {
	for j := 0; j < len(g.values) && len(places) > 0; j++ {
		if v := g.values[j]; v.kind.isBytes() {
			g.packed[j].append(v, g.words[j], places)
		} else {
			g.kept[j].append(g.picked[j].pick(v, places))
		}
	}
	g.n += len(places)
}

// findAgain returns the group of the ith of g.values, whose tag another group has.
func (g *Groups) findAgain(i int, hash uint64) int32 {
	for attempt := uint64(1); ; attempt++ {
		tag := uint32(mix(hash, attempt))
		s := slotOf(g.slots, tag)
		if s.group == 0 {
			g.keep([]int32{int32(i)})
			*s = slot{tag, int32(g.n)}
		}
		if g.has(s.group-1, i) {
			return s.group - 1
		}
	}
}

// has reports whether the ith of g.values is of a group.
func (g *Groups) has(group int32, i int) bool {
	for j, v := range g.values {
		if v.kind.isBytes() && !g.packed[j].equal(group, v, i, g.words[j][i]) || !v.kind.isBytes() && compareValues(v, i, g.kept[j], int(group)) != 0 {
			return false
		}
	}
	return true
}

// markDifferent sets differs[i] to 1 where the ith value of v may not be the one at places[i] in g.kept[j]. Its loops over
// words have no branch, so that their cache misses overlap.
func (g *Groups) markDifferent(differs []byte, j int, v *vector, places []int32) {
	kept := g.kept[j]
	differs = differs[:len(places)]
	switch {
	case v.kind.isBytes():
		xs, ys := g.words[j][:len(places)], gather(&g.theirs, g.packed[j].words, places)
		for i, y := range ys {
			if byte(xs[i]&y) == longString {
				differs[i] |= byte(mem.Bit(string(g.packed[j].long(y)) != v.text(i)))
			} else {
				differs[i] |= byte(mem.Bit(xs[i] != y))
			}
		}
	case v.kind.isNested() || v.isWide() || kept.isWide():
		for i, place := range places {
			differs[i] |= byte(compareValues(v, i, kept, int(place)) & 1)
		}
	case len(v.null) > 0 || len(kept.null) > 0:
		xs, ys, xNull, yNull := v.ints[:len(places)], kept.ints, v.null, kept.nulls()
		if len(xNull) == 0 {
			xNull = noNulls[:len(places)]
		}
		for i, place := range places {
			differs[i] |= xNull[i] ^ yNull[place] | byte(mem.Bit(xs[i] != ys[place]))&^xNull[i]
		}
	default:
		xs, ys := v.ints[:len(places)], kept.ints
		for i, place := range places {
			differs[i] |= byte(mem.Bit(xs[i] != ys[place]))
		}
	}
}

var noNulls [chunkRows]byte

// mix adds a word to a hash. All bits of the result depend on all bits of both.
func mix(hash, word uint64) uint64 {
	high, low := bits.Mul64(hash^word^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd6e8feb86659fd93)
	return high ^ low
}

// wordsOf returns numbers that are equal for equal values.
func (g *Groups) wordsOf(v *vector, room *[]int64) []int64 {
	words := mem.Resize(room, v.n)
	switch {
	case v.kind.isBytes():
		stringWords(words, v)
	case v.kind.isNested():
		for i := range words {
			g.key = appendKey(g.key[:0], v, i)
			words[i] = int64(xxh3.Hash(g.key))
		}
	default:
		return hashKeys(v, room)
	}
	return words
}

// addHashes mixes each value of the jth expression into a hash. Equal values change it in the same way, whatever form their vectors have.
func (g *Groups) addHashes(hashes []uint64, j int, v *vector) {
	words := g.wordsOf(v, &g.words[j])
	null, high := v.null, v.high
	for i, word := range words[:len(hashes)] {
		if i < len(high) && high[i] != word>>63 {
			word = int64(mix(mix(0, uint64(high[i])), uint64(word)))
		}
		if i < len(null) && null[i] != 0 {
			word = nullWord
		}
		hashes[i] = mix(hashes[i], uint64(word))
	}
}

func (g *Groups) valuesOf(j int, groups []int32) *vector {
	if kind := g.kept[j].kind; kind.isBytes() {
		return g.packed[j].unpack(&g.picked[j], kind, groups)
	}
	return g.picked[j].pick(g.kept[j], groups)
}

// Append appends the values of some groups to the leaves of the Fields of their types, with which dst begins.
// If hashes is not nil, it gets a hash of each group, which is the same on every machine.
func (g *Groups) Append(dst []columnar.Column, hashes []uint64, groups []int32) error {
	clear(hashes)
	return inChunks(len(groups), func(from, to int) {
		columns := dst
		for j, w := range g.writers {
			v := g.valuesOf(j, groups[from:to])
			if w.write(columns, v); hashes != nil {
				g.addHashes(hashes[from:to], j, v)
			}
			columns = columns[w.layout.end:]
		}
	})
}
