package columnar

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// A Picker fetches rows of a RowStore that are wanted again and again, such as a join's partners, as dictionary
// vectors. A row is copied when it is first wanted. From then on it is only an index, also in later batches, so
// whoever encodes the vectors looks at each row's values once. One goroutine owns it.
type Picker struct {
	// Limit is about the most bytes of rows that it keeps from one batch to the next. Finding them may take as much again.
	Limit int

	store   *RowStore
	rows    []int32        // that it keeps, in the order of their entries
	columns []pickedColumn // the store's, and then the Companions'
	size    int            // of those
	// entryOf has, by the low bits of a row's number, the last such row's entry. That is believed only if rows agrees, so
	// it needs no clearing. A row that another has displaced gets a second entry.
	entryOf []int32

	indexes, firsts []int32
	flat            Column
}

type pickedColumn struct {
	*Dictionary // nil for a repeated column
	hasNulls    bool
}

// A Companion is a column from elsewhere that is not repeated, and has one value for all uses of a picked row, as a join's key does.
type Companion struct{ Dst, Src *Column }

// Unless one row in so many comes again, keeping rows costs more than it saves.
const rowsForEachRepeat = 16

// Use makes it pick from another store. With nil it lets go of the last one.
func (p *Picker) Use(store *RowStore) {
	if p.store = store; store != nil {
		const entryBytes = 4
		mem.Resize(&p.entryOf, 1<<min(bits.Len(uint(store.Rows())), bits.Len(uint(p.Limit/entryBytes/2))))
		p.Forget()
	}
}

// Forget ends the dictionaries. A good time is the end of a row group, after which an encoder has forgotten them too.
func (p *Picker) Forget() { p.rows = p.rows[:0] }

// Pick makes dst the given rows, with one column for each that the store holds. It makes each companion's Dst the rows of its Src at
// places. All are valid until the next call, which must have the same companions.
func (p *Picker) Pick(dst []Column, rows []int32, companions []Companion, places []int32) {
	for i := range dst {
		dst[i].Reset(dst[i].Leaf)
	}
	before := len(p.rows)
	earlier := p.number(rows)
	fresh, few := p.rows[before:], len(rows)/rowsForEachRepeat
	if len(rows)-len(fresh) <= few {
		p.rows = p.rows[:before]
		p.store.Gather(dst, rows)
		for _, c := range companions {
			c.Dst.Reset(c.Dst.Leaf)
			c.Dst.Gather(c.Src, places)
		}
		return
	}
	if before == 0 {
		p.begin(dst, companions)
	}
	p.store.gatherFlat(func(column int) *Column { return &p.columns[column].Entries }, fresh)
	p.store.gatherRepeated(dst, rows)
	for i := range dst {
		if dst[i].Leaf.MaxRep == 0 {
			p.refer(&dst[i], &p.columns[i], before)
		}
	}
	if len(companions) > 0 {
		p.findFirsts(places, before)
	}
	for i, c := range companions {
		picked := &p.columns[len(dst)+i]
		p.flat.Reset(c.Src.Leaf)
		p.flat.Gather(c.Src, p.firsts)
		p.flat.Flatten()
		picked.Entries.AppendSlots(&p.flat, 0, len(fresh))
		p.refer(c.Dst, picked, before)
	}
	// Where equal rows lie together, those of earlier batches do not come again.
	if p.size > p.Limit || before > 0 && earlier <= few {
		p.Forget()
	}
}

// number fills indexes, and adds the rows that have no entry yet. It returns how many had one before. It has no
// branch that the processor could mispredict.
func (p *Picker) number(wanted []int32) (earlier int) {
	before := len(p.rows)
	mem.Extend(&p.rows, len(wanted)+1)
	rows, entryOf, indexes, n := p.rows, p.entryOf, mem.Resize(&p.indexes, len(wanted)), int32(before)
	for i, row := range wanted {
		if i%stretchValues == 0 {
			p.prefetch(wanted[i:min(i+stretchValues, len(wanted))], n)
		}
		slot := &entryOf[int(row)&(len(entryOf)-1)]
		rows[n] = row
		entry := min(*slot, n)
		if rows[entry] != row {
			entry = n
		}
		*slot, indexes[i] = entry, entry
		n, earlier = n+int32(mem.Bit(entry == n)), earlier+mem.Bit(int(entry) < before)
	}
	p.rows = rows[:n]
	return earlier
}

// prefetch reads what number will, which waits for each row before it can go on to the next. See the other prefetch.
//
//go:noinline
func (p *Picker) prefetch(wanted []int32, entries int32) (sum int32) {
	var buffer [stretchValues]int32
	rows, entryOf, found := p.rows, p.entryOf, buffer[:len(wanted)]
	for i, row := range wanted {
		found[i] = entryOf[int(row)&(len(entryOf)-1)]
	}
	for _, entry := range found {
		sum += rows[min(entry, entries)]
	}
	return sum
}

// findFirsts fills firsts with the place of each new entry's first use.
func (p *Picker) findFirsts(places []int32, before int) {
	firsts, n := mem.Resize(&p.firsts, len(p.rows)-before+1), 0
	for i, entry := range p.indexes {
		firsts[n] = places[i]
		n += mem.Bit(int(entry) == before+n)
	}
	p.firsts = firsts[:n]
}

// begin makes empty dictionaries with new identities, in the memory of the last.
func (p *Picker) begin(dst []Column, companions []Companion) {
	p.size = 0
	for i := range mem.Resize(&p.columns, len(dst)+len(companions)) {
		var leaf *Leaf
		if i < len(dst) {
			leaf = dst[i].Leaf
		} else {
			leaf = companions[i-len(dst)].Dst.Leaf
		}
		if leaf.MaxRep > 0 {
			continue
		}
		d := &Dictionary{}
		if last := p.columns[i].Dictionary; last != nil {
			d.Entries = last.Entries
		}
		d.Entries.Reset(leaf)
		p.columns[i] = pickedColumn{Dictionary: d}
	}
}

// refer makes dst a vector of c, whose entries from before on are new.
func (p *Picker) refer(dst *Column, c *pickedColumn, before int) {
	entries, end := &c.Entries, len(p.rows)
	added := Column{Leaf: entries.Leaf, Offsets: entries.Offsets[min(before, len(entries.Offsets)):]}
	c.Longest, p.size = max(c.Longest, added.longest()), p.size+entries.RangeSize(before, end)
	dst.Reset(dst.Leaf)
	if c.hasNulls = c.hasNulls || entries.Levels(before, end) != nil; c.hasNulls {
		gatherFixed(dst.extendDef(len(p.indexes)), entries.Def, p.indexes)
	}
	dst.appendEntries(c.Dictionary, p.indexes)
}
