package parquet

// A join repeats a partner's values, but most partners come only once or twice in a row group. A dictionary then pays an
// index for every row, and the value besides. Under Zstandard such a page is written plain, and each repeat is a match.
// The column's indexer finds the repeats all the same, and starts anew with each page.

import (
	"cmp"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/zpage"
)

const (
	// A match takes about so many bits more than an index, for its length and the literals before it.
	matchBits = 5
	// A match reaches only within its page, so such a page may be so many times as large as others.
	repeatPages = 28
	// So many chunks follow one finding of whether their entries need a search.
	chunksForEachVerdict = 8
)

// A verdict is the answer to a question that is asked once for each chunk.
type verdict uint8

const (
	undecided verdict = iota
	yes
	no
)

// mayRepeat reports whether a leaf's values are long enough to be matches.
func mayRepeat(leaf *columnar.Leaf) bool {
	return leaf.Width == 0 || leaf.Width >= 4 && leaf.Width <= zpage.LongestValue
}

// repeatsPay reports whether the open page, as it stands, is better with matches than with indexes.
// A chunk keeps to what its first page had, since readers expect a dictionary from the start or not at all.
func (c *columnWriter) repeatsPay() bool {
	x := &c.indexer
	if !c.indexing || c.repeats != undecided {
		return c.indexing && c.repeats == yes
	}
	values := len(x.Indexes)
	if c.indexed || x.Len() <= sampledEntries || (values-x.Len())*(x.width()+matchBits) >= values*x.width() {
		return false
	}
	if c.searches == undecided {
		if c.searches = no; NeedsSearch(x.Entries()) {
			c.searches = yes
		}
	}
	return c.searches == no
}

// compressRepeats compresses the open page into the scratch, and returns its size. It fails if the page or a value is too large for that.
func (c *columnWriter) compressRepeats(levels []byte) (size int, ok bool) {
	const lengthBytes = 4
	x := &c.indexer
	entries := x.Entries()
	size = len(levels) + len(x.Indexes)*cmp.Or(c.leaf.Width, lengthBytes) + c.valueBytes
	for i := 1; i < len(entries.Offsets); i++ {
		if lengthBytes+entries.Offsets[i]-entries.Offsets[i-1] > zpage.LongestValue {
			return 0, false
		}
	}
	if size > zpage.LargestPage {
		return 0, false
	}
	c.bounds.add(entries)
	f := c.begin(c.scratch.packed, levels, size)
	f.Repeats(x.Indexes, entries)
	c.scratch.packed = f.End()
	return size, true
}
