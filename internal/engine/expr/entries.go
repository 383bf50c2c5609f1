package expr

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// entryGroups has the groups of a dictionary's entries from one batch to the next, for groups that go by one column.
// A join's partners come with such a dictionary, however many pairs they have.
type entryGroups struct {
	dictionary *columnar.Dictionary
	rows       int // that have come with it
	// table has one more than the group of NULL, and then of each entry. known lists those that are not 0.
	table, known []int32

	keys, fresh []int32
}

// pays reports whether a column's entries have come several times each.
func (e *entryGroups) pays(c *columnar.Column, rows int) bool {
	const rowsToAnEntry = 2
	if c.Dictionary != e.dictionary {
		e.forget()
		e.dictionary, e.rows = c.Dictionary, 0
	}
	e.rows += rows
	return c.Dictionary != nil && e.rows >= rowsToAnEntry*c.Dictionary.Len()
}

func (e *entryGroups) forget() {
	for _, key := range e.known {
		e.table[key] = 0
	}
	e.known = e.known[:0]
}

func (g *Groups) findByEntry(groups []int32, b *columnar.Batch, rows []int32) error {
	const awaited = -1
	e, c := &g.byEntry, &b.Columns[g.inputs[0]]
	clear(mem.Extend(&e.table, max(1+c.Dictionary.Len()-len(e.table), 0)))
	table, keys, before := e.table, mem.Resize(&e.keys, len(rows)), len(e.known)
	e.fresh = e.fresh[:0]
	for i, row := range rows {
		key := (c.Indexes[row] + 1) & -int32(mem.Bit(!c.Null(int(row))))
		if keys[i] = key; table[key] == 0 {
			table[key], e.known, e.fresh = awaited, append(e.known, key), append(e.fresh, row)
		}
	}
	found := mem.Resize(&g.coded.groups, len(e.fresh))
	if err := g.findHashed(found, b, e.fresh); err != nil {
		e.forget()
		return err
	}
	for i, key := range e.known[before:] {
		table[key] = found[i] + 1
	}
	for i, key := range keys {
		groups[i] = table[key] - 1
	}
	return nil
}
