package parquet

import (
	"math"
	"math/bits"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

const (
	// So many values show whether a dictionary still pays.
	trialValues = 2048
	// A dictionary that does not pay yet is given more time if its values repeat as often
	// as values drawn at random from this many would. A chunk is usually several times as long.
	promisingEntries = 1 << 15
	// A longer value is priced at this many bytes, since compression takes much of the rest.
	maxValuePrice = 8
)

// indexer turns the values of one chunk into indexes into its dictionary page, and
// measures whether that pays. Its Indexes are those of the open page.
type indexer struct {
	columnar.DictionaryEncoder
	page, trial mark                // where the open page and the present trial began
	dictionary  columnar.Dictionary // see values
	draws       int                 // runs of one value in the chunk, which say more about the next value than rows do
}

// A mark is a place in the open page, and the dictionary's length at that time.
type mark struct{ indexes, entries int }

func (x *indexer) mark() mark { return mark{len(x.Indexes), x.Len()} }

func (x *indexer) startChunk(leaf *columnar.Leaf) {
	x.Reset(leaf)
	x.draws = 0
	x.startPage()
}

func (x *indexer) startPage() {
	x.Indexes = x.Indexes[:0]
	x.page, x.trial = x.mark(), x.mark()
}

// add is Add, and counts the draws in a sample.
func (x *indexer) add(values, scratch *columnar.Column) (ok bool) {
	const sampled = 256
	before := x.mark()
	ok = x.Add(values, scratch)
	if added := x.Indexes[before.indexes:]; len(added) > 0 {
		sample := added[:min(len(added), sampled)]
		x.draws += max(1+(runs(sample)-1)*(len(added)-1)/max(len(sample)-1, 1), x.Len()-before.entries)
	}
	return ok
}

// values returns the last n of the open page, as a vector that is valid until the next call.
func (x *indexer) values(n int) columnar.Column {
	x.dictionary.Entries = *x.Entries()
	return columnar.Column{Leaf: x.Entries().Leaf, Dictionary: &x.dictionary, Indexes: x.Indexes[len(x.Indexes)-n:]}
}

// width returns the bits in an index.
func (x *indexer) width() int { return bits.Len(uint(max(x.Len(), 2) - 1)) }

// pays reports whether the values since a mark take less room as entries and indexes than at so many bytes each.
// If repeats are to be matches instead, they must also save enough to be worth finding.
func (x *indexer) pays(since mark, plain float64, asMatches bool) bool {
	const worthFinding = 0.9
	indexes, width, fresh := x.Indexes[since.indexes:], x.width(), x.Len()-since.entries
	all, entries := plain*float64(len(indexes)), float64(fresh*price(x.Entries().Leaf))
	if asMatches && float64((len(indexes)-fresh)*(width+matchBits)/8)+entries < worthFinding*all {
		return true
	}
	room := all - entries
	return float64(len(indexes)*width/8) < room || float64(runs(indexes)*(1+(width+7)/8)) < room
}

func runs(indexes []int32) (n int) {
	last := int32(-1)
	for _, index := range indexes {
		n, last = n+mem.Bit(index != last), index
	}
	return n
}

// price returns the bytes that a value is expected to take in a compressed page.
func price(leaf *columnar.Leaf) int {
	if leaf.Width == 0 {
		return maxValuePrice
	}
	return min(leaf.Width, maxValuePrice)
}

// promising reports whether the dictionary is likely to pay once it has met most of the column's values.
func (x *indexer) promising() bool {
	return float64(x.Len()) <= -promisingEntries*math.Expm1(-float64(x.draws)/promisingEntries)
}
