package columnar

import "lockstep/internal/data/columnar/mem"

// DictionaryEncoder turns values into indexes into a dictionary that it builds,
// for a compressed frame or for a Parquet page.
//
// Equal values always share an entry, although a dictionary vector's entries could
// be used as they are: readers that keep a column as a dictionary, as pyarrow
// can, may take its entries to be distinct.
type DictionaryEncoder struct {
	Limits DictionaryLimits
	// Indexes has one for each value that was added. The caller may shorten it.
	Indexes []int32

	dictionary  dictionaryBuilder
	translation translation // from the latest dictionary vector
}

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
	t.follow(values.Dictionary)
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
