package columnar

import (
	"math"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// DictionaryEncoder turns values into indexes into a dictionary that it builds,
// for a compressed frame or for a Parquet page.
//
// Equal strings always share an entry, although a dictionary vector's entries could
// be used as they are: readers that keep a column as a dictionary, as pyarrow
// can, may take its entries to be distinct. Equal numbers nearly always do.
type DictionaryEncoder struct {
	Limits DictionaryLimits
	// Indexes has one for each value that was added. The caller may shorten it.
	Indexes []int32

	dictionary  dictionaryBuilder
	translation translation // from the latest dictionary vector
	// While that vector's entries are distinct and are first used in their own order, ours are the first inStep of them, but for
	// one NULL at hole. Its indexes then need no table, which would seldom be in the cache. Otherwise inStep is negative.
	inStep, hole int32
}

const noHole = math.MaxInt32

// Reset begins a new dictionary.
func (x *DictionaryEncoder) Reset(leaf *Leaf) {
	x.dictionary.reset(leaf, x.Limits)
	x.translation.forget()
	x.Indexes = x.Indexes[:0]
}

// Len returns the number of entries.
func (x *DictionaryEncoder) Len() int { return len(x.dictionary.keys) }

// Entries returns the dictionary, which the caller must not change.
func (x *DictionaryEncoder) Entries() *Column { return &x.dictionary.entries }

// Truncate discards all but the first n entries. Nothing may be added until Reset.
func (x *DictionaryEncoder) Truncate(n int) { x.dictionary.truncate(n) }

// Add encodes values, which has no nulls. If the dictionary is full, it adds no index and returns false.
func (x *DictionaryEncoder) Add(values, scratch *Column) (ok bool) {
	if values.Dictionary != nil {
		return x.translate(values, scratch)
	}
	return x.dictionary.index(values, &x.Indexes)
}

// translate is Add for a dictionary vector. It looks up only the entries that it has not met.
func (x *DictionaryEncoder) translate(values, scratch *Column) bool {
	before, t := len(x.Indexes), &x.translation
	if t.from != values.Dictionary {
		t.forget()
		t.from, x.inStep, x.hole = values.Dictionary, 0, noHole
	}
	if x.inStep >= 0 && x.keepStep(values, scratch) {
		return true
	}
	t.follow(values.Dictionary)
	if x.inStep >= 0 {
		x.Indexes = x.Indexes[:before]
		x.breakStep()
	}
	if t.lookUp(values.Indexes, mem.Extend(&x.Indexes, values.Slots())) {
		return true
	}
	fresh := t.begin(values.Indexes)
	scratch.Reset(values.Leaf)
	scratch.GatherValues(&values.Dictionary.Entries, fresh)
	x.Indexes = x.Indexes[:before]
	if !x.dictionary.index(scratch, &x.Indexes) {
		return false
	}
	for i, entry := range fresh {
		t.table[entry] = x.Indexes[before+i]
	}
	x.Indexes = x.Indexes[:before]
	gatherFixed(mem.Extend(&x.Indexes, values.Slots()), t.table, values.Indexes)
	return true
}

// keepStep is translate while the two dictionaries are in step. It reports whether they still are.
func (x *DictionaryEncoder) keepStep(values, scratch *Column) bool {
	entries, next, hole := &values.Dictionary.Entries, x.inStep, x.hole
	if x.Len() != placeOf(next, hole) {
		return false
	}
	out := mem.Extend(&x.Indexes, values.Slots())
	for i, entry := range values.Indexes {
		if entry > next || entry == hole {
			if entry != next+1 || hole != noHole || !entries.Null(int(next)) {
				return false
			}
			hole, next = next, entry
		}
		out[i], next = int32(placeOf(entry, hole)), next+int32(mem.Bit(entry == next))
	}
	fresh, end := entries.Present(int(x.inStep), int(next), scratch), len(x.Indexes)
	if !x.addFresh(&fresh) || x.Len() != placeOf(next, hole) {
		return false
	}
	x.Indexes, x.inStep, x.hole = x.Indexes[:end], next, hole
	return true
}

// addFresh adds entries of a vector that is in step. They are looked up only to see that they are new.
func (x *DictionaryEncoder) addFresh(fresh *Column) (ok bool) {
	// Numbers of which so many have all differed are drawn from millions. A row group repeats too few to be worth finding.
	const trustedAfter = 4096
	if d := &x.dictionary; x.Len() >= trustedAfter && !d.limits.Dense {
		switch fresh.Leaf.Physical {
		case format.Int32, format.Float:
			return trust(d, mem.View[uint32](fresh.Data), fresh.Data)
		case format.Int64, format.Double:
			return trust(d, mem.View[uint64](fresh.Data), fresh.Data)
		}
	}
	return x.dictionary.index(fresh, &x.Indexes)
}

func placeOf(entry, hole int32) int { return int(entry) - mem.Bit(entry > hole) }

// breakStep puts the entries that were in step into the table.
func (x *DictionaryEncoder) breakStep() {
	t := &x.translation
	for entry := range x.inStep {
		if entry != x.hole {
			t.table[entry], t.seen = int32(placeOf(entry, x.hole)), append(t.seen, entry)
		}
	}
	x.inStep = -1
}
