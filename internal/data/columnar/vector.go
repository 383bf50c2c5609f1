package columnar

import "lockstep/internal/data/columnar/mem"

// A Dictionary holds the values of dictionary vectors: columns that have an
// index for each row in place of a value. Only a leaf that is not repeated has
// them, and only from a Picker, or a reader that was asked for them.
//
// The pointer is a dictionary's identity. Entries may be added to one, but an
// entry never changes, so work done for an entry holds for every column that has
// the same pointer. Entries need not be distinct, and some may be in no row.
//
// A dictionary that a reader or a merge made is valid for as long as anything refers to
// it, unless it is Lent, and all of it stays in memory for that long. A Picker's is valid until its next Pick.
type Dictionary struct {
	// Entries is a flat column. Whether a row is null is for the row's own
	// level to say; the entry of such a row is zero or empty.
	Entries Column
	// Longest is a length that no entry exceeds, of those that a row refers to.
	Longest int
	// Lent says that it is valid only as long as the batch that it came with. Rows that are copied from that are flat.
	Lent bool
}

// Len returns the number of entries.
func (d *Dictionary) Len() int { return d.Entries.Slots() }

// Flatten gives each row of a dictionary vector its own copy of its value.
// Batch.Size says beforehand how much memory that takes.
func (c *Column) Flatten() {
	if d := c.Dictionary; d != nil {
		c.Dictionary = nil
		c.GatherValues(&d.Entries, c.Indexes)
		c.Indexes, c.merged = c.Indexes[:0], nil
	}
}

// Flat returns a range of rows as a flat column, which is c itself or scratch, and the range in that.
func (c *Column) Flat(from, to int, scratch *Column) (_ *Column, first, end int) {
	if c.Dictionary == nil {
		return c, from, to
	}
	scratch.Reset(c.Leaf)
	scratch.AppendDef(c.Levels(from, to), to-from)
	scratch.GatherValues(&c.Dictionary.Entries, c.Indexes[from:to])
	return scratch, 0, to - from
}

// areShort reports whether the entries may all count as the longest, which spares looking at each row.
func (d *Dictionary) areShort() bool {
	const short, shortIfAlike = 16, 64
	return d.Longest <= short || d.Longest <= shortIfAlike && 2*d.Longest*d.Len() <= 3*len(d.Entries.Data)
}

// expandedSize returns the bytes in the values of some rows of a dictionary vector, or a little more.
func (c *Column) expandedSize(from, to int) int {
	d := c.Dictionary
	if c.Leaf.Width > 0 || d.areShort() {
		return max(c.Leaf.Width, d.Longest) * (to - from)
	}
	return spans(d.Entries.Offsets, c.Indexes[from:to])
}

// appendEntries appends the given entries of d, and no levels. A column that has flat rows stays flat.
func (c *Column) appendEntries(d *Dictionary, indexes []int32) {
	if d.Lent {
		c.Flatten()
		c.GatherValues(&d.Entries, indexes)
		return
	}
	copy(mem.Extend(&c.Indexes, len(indexes)), indexes)
	c.SettleIndexes(d, len(indexes))
}

// SettleIndexes makes values of c out of its last n indexes, which are into d.
func (c *Column) SettleIndexes(d *Dictionary, n int) {
	before := len(c.Indexes) - n
	switch {
	case n == 0 || c.Dictionary == d:
	case c.Dictionary == nil && c.Slots() == 0:
		c.Dictionary = d
	case c.Dictionary == nil:
		c.GatherValues(&d.Entries, c.Indexes)
		c.Indexes = c.Indexes[:0]
	default:
		if c.merged == nil {
			c.merged = &dictionaryMerger{}
			c.merged.Entries.Reset(c.Leaf)
			c.merged.translate(c.Dictionary, c.Indexes[:before])
			c.Dictionary = &c.merged.Dictionary
		}
		c.merged.translate(d, c.Indexes[before:])
	}
}

// dictionaryMerger makes one dictionary for a column whose rows came with several. It
// copies the entries that are used, without looking for equal ones.
type dictionaryMerger struct {
	Dictionary
	translation
}

// translate turns indexes into d into indexes into m.
func (m *dictionaryMerger) translate(d *Dictionary, indexes []int32) {
	m.follow(d)
	fresh := m.begin(indexes)
	for i, entry := range fresh {
		m.table[entry] = int32(m.Len() + i)
	}
	m.Entries.GatherValues(&d.Entries, fresh)
	gatherFixed(indexes, m.table, indexes)
	m.Longest = max(m.Longest, d.Longest)
}

// translation remembers where the entries of one dictionary are in another.
type translation struct {
	from  *Dictionary
	table []int32 // by entry of from
	seen  []int32 // the entries that are not unseen, so that forgetting them costs no more than finding them did
}

const unseen = -1

func (t *translation) forget() {
	for _, entry := range t.seen {
		t.table[entry] = unseen
	}
	t.from, t.seen = nil, t.seen[:0]
}

// follow makes d the dictionary to translate from.
func (t *translation) follow(d *Dictionary) {
	if t.from != d {
		t.forget()
		t.from = d
	}
	added := mem.Extend(&t.table, max(d.Len()-len(t.table), 0))
	for i := range added {
		added[i] = unseen
	}
}

// lookUp fills places, and reports whether every entry had one.
func (t *translation) lookUp(indexes, places []int32) bool {
	table, signs := t.table, int32(0)
	if len(indexes) > 0 && table[indexes[len(indexes)-1]] == unseen {
		return false // as for every stretch of a column whose entries come one after another
	}
	places = places[:len(indexes)]
	for i, entry := range indexes {
		places[i] = table[entry]
		signs |= places[i]
	}
	return signs >= 0
}

// begin returns the entries among indexes that have no place yet, each once and
// in the order that they appear. The caller must put their places in the table.
func (t *translation) begin(indexes []int32) []int32 {
	before, table, n := len(t.seen), t.table, 0
	fresh := mem.Extend(&t.seen, len(indexes))
	for _, entry := range indexes {
		place := table[entry]
		fresh[n], table[entry] = entry, max(place, 0)
		n += mem.Bit(place == unseen)
	}
	t.seen = t.seen[:before+n]
	return fresh[:n]
}
