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
	columns []pickedColumn // the store's, and then the Companions'
	entries int            // that they have
	size    int
	// latest has, by the low bits of a row's number, the last such row's entry plus first, and below that tagBits with the rest of its number.
	// What is below first has been forgotten, so it seldom needs clearing. A row that another has displaced gets a second entry.
	latest  []uint32
	first   uint32
	tagBits int
	// After a batch with too few repeats, it does not look for them in the next pause batches, of which so many are left.
	pause, paused int

	indexes, fresh, firsts []int32
	flat                   Column
}

// A pickedColumn has a value for each entry. If the store lists a column's values, its Entries are themselves a vector, over a copy of the list.
type pickedColumn struct {
	*Dictionary // nil for a repeated column
	hasNulls    bool
}

// A Companion is a column from elsewhere that is not repeated, and has one value for all uses of a picked row, as a join's key does.
type Companion struct{ Dst, Src *Column }

// Unless one row in so many comes again, keeping rows costs more than it saves.
const rowsForEachRepeat = 16

// A batch of tellingRows shows whether rows repeat. If they begin to, that is noticed after longestPause batches at most.
const tellingRows, longestPause = 4096, 7

// An entry's number has leastEntryBits at least.
const leastEntryBits = 24

// Use makes it pick from another store. With nil it lets go of the last one.
func (p *Picker) Use(store *RowStore) {
	if p.store = store; store == nil {
		return
	}
	const slotBytes = 4
	rowBits := bits.Len(uint(store.Rows()))
	slotBits := min(rowBits, max(bits.Len(uint(p.Limit/slotBytes/2)), rowBits+leastEntryBits-32))
	p.Forget()
	p.pause, p.paused = 0, 0
	if size := 1 << slotBits; size > len(p.latest) || size < len(p.latest)/4 || p.tagBits > 0 || slotBits < rowBits {
		clear(mem.Resize(&p.latest, size))
		p.first, p.tagBits = 1, rowBits-slotBits
	}
}

// Forget ends the dictionaries. A good time is the end of a row group, after which an encoder has forgotten them too.
func (p *Picker) Forget() { p.first, p.entries = p.first+uint32(p.entries), 0 }

// Pick makes dst the given rows, with one column for each that the store holds. It makes each companion's Dst the rows of its Src at
// places. All are valid until the next call, which must have the same companions.
func (p *Picker) Pick(dst []Column, rows []int32, companions []Companion, places []int32) {
	for i := range dst {
		dst[i].Reset(dst[i].Leaf)
	}
	if p.paused > 0 {
		p.paused--
		p.gather(dst, rows, companions, places)
		return
	}
	if uint64(p.first)+uint64(p.entries+len(rows)) >= 1<<(32-p.tagBits) {
		clear(p.latest)
		p.first, p.entries = 1, 0
	}
	before := p.entries
	earlier := p.number(rows)
	fresh, few := p.findFresh(rows, before), len(rows)/rowsForEachRepeat
	if len(rows)-len(fresh) <= few {
		p.drop(fresh, before)
		p.gather(dst, rows, companions, places)
		if len(rows) >= tellingRows {
			p.pause, p.paused = min(2*p.pause+1, longestPause), p.pause
		}
		return
	}
	if p.pause = 0; before == 0 {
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
		gatherFixed(p.firsts, places, p.firsts)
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

// gather is Pick with flat columns.
func (p *Picker) gather(dst []Column, rows []int32, companions []Companion, places []int32) {
	p.store.Gather(dst, rows)
	for _, c := range companions {
		c.Dst.Reset(c.Dst.Leaf)
		c.Dst.Gather(c.Src, places)
	}
}

// number fills indexes, and gives entries to the rows that have none yet. It returns how many had one before. It has no
// branch that the processor could mispredict.
func (p *Picker) number(wanted []int32) (earlier int) {
	latest, first, before, n := p.latest, p.first, uint32(p.entries), uint32(p.entries)
	mask, slotBits, tagBits := uint32(len(latest)-1), uint(bits.TrailingZeros(uint(len(latest))))&31, uint(p.tagBits)&31
	indexes := mem.Resize(&p.indexes, len(wanted))[:len(wanted)]
	for i, row := range wanted {
		const step = 64
		if i%step == 0 && tagBits == 0 {
			mem.Prefetch(latest, wanted[min(i+step, len(wanted)):min(i+2*step, len(wanted))])
		}
		slot, tag := &latest[uint32(row)&mask], uint32(row)>>slotBits
		// Another row's tag turns into high bits, and so does a forgotten entry.
		entry := min(bits.RotateLeft32(*slot-(first<<tagBits|tag), -int(tagBits)), n)
		*slot, indexes[i] = (first+entry)<<tagBits|tag, int32(entry)
		n, earlier = n+uint32(mem.Bit(entry == n)), earlier+mem.Bit(entry < before)
	}
	p.entries = int(n)
	return earlier
}

// findFresh returns the rows of the entries from before on, and fills firsts with where each is first wanted.
func (p *Picker) findFresh(wanted []int32, before int) []int32 {
	firsts, n := mem.Resize(&p.firsts, p.entries-before+1), 0
	for i, entry := range p.indexes {
		firsts[n] = int32(i)
		n += mem.Bit(int(entry) == before+n)
	}
	p.firsts = firsts[:n]
	gatherFixed(mem.Resize(&p.fresh, n), wanted, p.firsts)
	return p.fresh
}

// drop takes back the entries from before on, which are those of some rows.
func (p *Picker) drop(rows []int32, before int) {
	for _, row := range rows {
		p.latest[int(row)&(len(p.latest)-1)] = 0
	}
	p.entries = before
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
	for i, column := range p.store.given {
		if list := p.store.cells[i].list; list != nil && column != unwanted {
			d := &Dictionary{Longest: p.store.cells[i].longest}
			d.Entries.Reset(list.Leaf)
			d.Entries.AppendSlots(list, 0, list.Slots())
			p.columns[column].Entries.Dictionary = d
		}
	}
}

// refer makes dst a vector of c, whose entries from before on are new.
func (p *Picker) refer(dst *Column, c *pickedColumn, before int) {
	entries, end := &c.Entries, p.entries
	p.size += entries.RangeSize(before, end)
	dst.Reset(dst.Leaf)
	c.hasNulls = c.hasNulls || entries.Levels(before, end) != nil
	if list := entries.Dictionary; list != nil {
		indexes := mem.Extend(&dst.Indexes, len(p.indexes))
		gatherFixed(indexes, entries.Indexes, p.indexes)
		if dst.Dictionary = list; c.hasNulls {
			gatherFixed(mem.Extend(&dst.Def, len(indexes)), list.Entries.Def, indexes)
		}
		return
	}
	if c.hasNulls {
		gatherFixed(dst.extendDef(len(p.indexes)), entries.Def, p.indexes)
	}
	added := Column{Leaf: entries.Leaf, Offsets: entries.Offsets[min(before, len(entries.Offsets)):]}
	c.Longest = max(c.Longest, added.longest())
	dst.appendEntries(c.Dictionary, p.indexes)
}
