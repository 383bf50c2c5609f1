package columnar

import "lockstep/internal/data/columnar/mem"

// DictionaryEncoder turns values into indexes into a dictionary that it builds,
// for a compressed frame or for a Parquet page.
//
// Equal strings always share an entry, although a dictionary vector's entries could
// be used as they are: readers that keep a column as a dictionary, as pyarrow
// can, may take its entries to be distinct. Equal numbers nearly always do.
type DictionaryEncoder struct {
	Limits DictionaryLimits
	// Private says that no reader sees the entries, so strings may be treated like numbers.
	Private bool
	// Indexes has one for each value that was added. The caller may shorten it.
	Indexes []int32

	dictionary  dictionaryBuilder
	translation translation // from the latest dictionary vector

	// A vector's entries are mostly first used in their own order, as a Picker's are. An index above all earlier ones
	// is then new and any other is not, which needs no look at a table that would seldom be in the cache.
	highest  int32
	fresh    []int32 // the new highest indexes of the latest values
	isAlone  bool    // all of our entries are from that vector's dictionary
	isInStep bool    // and they are its first ones, so the translation's table is not kept
	looked   int     // of its entries have been looked up
}

// Reset begins a new dictionary.
func (x *DictionaryEncoder) Reset(leaf *Leaf) {
	x.dictionary.reset(leaf, x.Limits)
	x.translation.forget()
	x.Indexes = x.Indexes[:0]
}

// Len returns the number of entries.
func (x *DictionaryEncoder) Len() int { return x.dictionary.len() }

// Entries returns the dictionary, which the caller must not change.
func (x *DictionaryEncoder) Entries() *Column { return &x.dictionary.entries }

// Truncate discards all but the first n entries. Nothing may be added until Reset.
func (x *DictionaryEncoder) Truncate(n int) { x.dictionary.truncate(n) }

// Add encodes values, which has no nulls. If the dictionary is full, it adds no index and returns false. Nothing may then be added until Reset.
func (x *DictionaryEncoder) Add(values, scratch *Column) (ok bool) {
	if values.Dictionary != nil {
		return x.translate(values, scratch)
	}
	x.leaveStep()
	x.isAlone = false
	return x.dictionary.index(values, &x.Indexes)
}

// translate is Add for a dictionary vector. It looks up only the entries that it has not met.
func (x *DictionaryEncoder) translate(values, scratch *Column) bool {
	t, indexes := &x.translation, values.Indexes
	if t.from != values.Dictionary {
		t.forget()
		t.from, x.highest, x.fresh, x.looked = values.Dictionary, -1, x.fresh[:0], 0
		x.isAlone, x.isInStep = x.Len() == 0, x.Len() == 0
	}
	if !x.isInStep && len(x.fresh) == 0 && x.addKnown(indexes) {
		return true
	}
	x.fresh, x.highest = mem.Records(mem.Resize(&x.fresh, len(indexes)), indexes, x.highest)
	if x.Len()+len(x.fresh) != int(x.highest)+1 {
		x.leaveStep()
	}
	switch {
	case !x.addEntries(x.fresh, scratch):
		return false
	case x.isInStep:
		x.Indexes = append(mem.Grow(x.Indexes, len(indexes)), indexes...)
		return true
	case x.addKnown(indexes):
		return true
	}
	rest := t.begin(indexes)
	if !x.addEntries(rest, scratch) {
		return false
	}
	t.seen = t.seen[:len(t.seen)-len(rest)] // Both have noted them.
	return x.addKnown(indexes)
}

// addKnown adds some indexes if all of their entries have been met.
func (x *DictionaryEncoder) addKnown(indexes []int32) (ok bool) {
	before, t := len(x.Indexes), &x.translation
	t.follow(t.from)
	if ok = t.lookUp(indexes, mem.Extend(&x.Indexes, len(indexes))); !ok {
		x.Indexes = x.Indexes[:before]
	}
	return ok
}

// addEntries gives places to some of the vector's entries, which are distinct and have none.
func (x *DictionaryEncoder) addEntries(entries []int32, scratch *Column) bool {
	if len(entries) == 0 {
		return true
	}
	d, t, before, end := &x.dictionary, &x.translation, x.Len(), len(x.Indexes)
	values := *scratch
	if x.isInStep {
		from := t.from.Entries
		from.Def = nil
		values = from.Present(before, before+len(entries), nil)
	} else {
		values.Reset(d.entries.Leaf)
		values.GatherValues(&t.from.Entries, entries)
		*scratch = values
	}
	trusts := x.trusts()
	if trusts && !d.trust(&values) || !trusts && !d.index(&values, &x.Indexes) {
		return false
	}
	places := x.Indexes[end:]
	x.Indexes, x.looked = x.Indexes[:end], x.looked+len(entries)
	if x.isInStep && x.Len() == before+len(entries) {
		return true
	}
	x.leaveStepAt(before)
	t.follow(t.from)
	t.seen = append(mem.Grow(t.seen, len(entries)), entries...)
	if trusts {
		for i, entry := range entries {
			t.table[entry] = int32(before + i)
		}
	}
	for i, place := range places {
		t.table[entries[i]] = place
	}
	return true
}

// trusts reports whether the vector's entries may be taken to differ. If so many have nearly all done
// so, they are drawn from a million or more, and a row group repeats too few to be worth finding.
func (x *DictionaryEncoder) trusts() bool {
	const enough, mostEqual = 4096, 8
	return x.isAlone && x.looked >= enough && x.looked-x.Len() <= mostEqual && !x.Limits.Dense && (x.Private || x.Entries().Leaf.Width > 0)
}

func (x *DictionaryEncoder) leaveStep() { x.leaveStepAt(x.Len()) }

// leaveStepAt puts the n entries that were in step into the table.
func (x *DictionaryEncoder) leaveStepAt(n int) {
	if t := &x.translation; x.isInStep && t.from != nil {
		t.follow(t.from)
		for entry := range int32(n) {
			t.table[entry], t.seen = entry, append(t.seen, entry)
		}
	}
	x.isInStep = false
}
