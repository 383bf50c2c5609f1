package columnar

import (
	"bytes"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// A Code says how one column's values are spelled in a record: see Layout. It is plain data, and part of a plan.
// The zero Code leaves values as they are. Any code can spell any value, though one that it does not foresee takes more bytes.
type Code struct {
	// Apart says that the column is not in the record. It stays a column, which a frame can compress.
	Apart bool `json:",omitempty"`
	// If Bits is not zero, a number of 4 or 8 bytes is its distance above Base, in so many bits.
	Bits int   `json:",omitempty"`
	Base int64 `json:",omitempty"`
	// If there is a List, a value is its place in that.
	List [][]byte `json:",omitempty"`
	// If there is an Alphabet too, a string is the place of its beginning, and then Least to Most letters. The list has longer beginnings first.
	Alphabet    []byte `json:",omitempty"`
	Least, Most int    `json:",omitempty"`
}

const (
	// A tag is read with one load of 8 bytes, from any bit.
	mostBits = 56
	// Every worker gets the lists with every plan.
	mostListed, mostListBytes = 250, 2 << 10
	// A beginning is copied with one move.
	longestPrefix, mostPrefixes  = 32, 64
	mostLetters, largestAlphabet = 64, 128
)

// Fits reports whether a leaf can have the code.
func (c *Code) Fits(leaf *Leaf) bool {
	switch {
	case len(c.Alphabet) > 0:
		return leaf.Width == 0 && len(c.Alphabet) <= largestAlphabet && 0 <= c.Least && c.Least <= c.Most && c.Most <= mostLetters &&
			len(c.List) > 0 && len(c.List) <= mostPrefixes && !slices.ContainsFunc(c.List, func(p []byte) bool { return len(p) > longestPrefix })
	case len(c.List) > 0:
		return len(c.List) <= mostListed && !slices.ContainsFunc(c.List, func(v []byte) bool { return leaf.Width > 0 && len(v) != leaf.Width })
	}
	return c.Bits == 0 || c.Bits > 0 && c.Bits <= mostBits && int(leaf.MaxDef)+1 < 1<<c.Bits && (leaf.Width == 4 || leaf.Width == 8)
}

// Learn returns a code for a column of which some rows are a fair sample. It is Apart if no code comes near to what compressed frames take, as with prose.
func Learn(sample *Column) Code {
	const leastRows, triedRows = 64, 512
	rows := sample.Rows()
	if sample.Leaf.MaxRep > 0 || rows < leastRows {
		return Code{Apart: true}
	}
	flat, _, _ := sample.Flat(0, rows, new(Column))
	// The rows on which a code is tried are not among those that it is learnt from.
	tried, taught := &Batch{Columns: make([]Column, 1)}, &Column{}
	tried.Columns[0].Reset(flat.Leaf)
	taught.Reset(flat.Leaf)
	for row, step := 0, max(rows/triedRows, 4); row < rows; row += step {
		tried.Columns[0].AppendSlots(flat, row, row+1)
		taught.AppendSlots(flat, row+1, min(row+step, rows))
	}
	code, size := Code{}, packedBits(tried, Code{})
	for _, learn := range []func(*Column) Code{learnList, learnRange, learnSpelling} {
		other := learn(taught)
		if otherSize := packedBits(tried, other); otherSize < size {
			code, size = other, otherSize
		}
	}
	// A column that is apart costs more time than it would in a record, and a byte or two in each frame.
	const allowance, bitsAllowed = 1.125, 3
	if compressed := 8 * len(new(Packer).Frame(tried, true)); float64(size) > allowance*float64(compressed)+bitsAllowed*float64(tried.Rows()) {
		return Code{Apart: true}
	}
	return code
}

// packedBits returns what a batch of one column takes under a code.
func packedBits(b *Batch, code Code) int {
	l := newLayout([]*Leaf{b.Columns[0].Leaf}, []int{0}, []Code{code})
	packed := l.NewBatch()
	_ = new(RowPacker).Pack(l, packed.Columns, b) // A sample has no value of gigabytes.
	c := &l.cells[0]
	return 8*(len(packed.Columns[0].Data)-l.head*b.Rows()) + (int(c.bits)+8*c.plainWidth())*b.Rows()
}

// eachValue yields those that are not NULL.
func (c *Column) eachValue(yield func([]byte) bool) {
	for slot := range c.Slots() {
		if !c.Null(slot) && !yield(c.Bytes(slot)) {
			return
		}
	}
}

func learnList(sample *Column) (c Code) {
	seen, size := map[string]bool{}, 0
	for v := range sample.eachValue {
		if seen[string(v)] {
			continue
		}
		if size += len(v); len(c.List) == mostListed || size > mostListBytes {
			return Code{}
		}
		seen[string(v)], c.List = true, append(c.List, bytes.Clone(v))
	}
	return c
}

// number returns a value of 4 or 8 bytes as a signed integer, whatever it means. Floats of one sign are then in order too.
func number(v []byte) int64 {
	if len(v) == 4 {
		return int64(mem.View[int32](v)[0])
	}
	return mem.View[int64](v)[0]
}

// learnRange finds the range for which tags and escapes together take the fewest bits.
func learnRange(sample *Column) (c Code) {
	width, reserved := sample.Leaf.Width, uint64(max(sample.Leaf.MaxDef, 1))+1 // A join may add NULLs.
	var numbers []int64
	for v := range sample.eachValue {
		if width != 4 && width != 8 {
			return c
		}
		numbers = append(numbers, number(v))
	}
	if len(numbers) == 0 {
		return c
	}
	slices.Sort(numbers)
	// An escape counts twice, since it is slow too.
	escapeBits, least := 2*8*(width+1), 8*width*sample.Slots()
	all := bits.Len64(uint64(numbers[len(numbers)-1]-numbers[0])) + 1
	for n := min(max(all, bits.Len64(reserved)+1), mostBits); uint64(1)<<n > reserved; n-- {
		span, first, count := uint64(1)<<n-reserved, 0, 0
		for from, to := 0, 0; to < len(numbers); to++ {
			for uint64(numbers[to]-numbers[from]) >= span {
				from++
			}
			if to-from >= count {
				first, count = from, to-from+1
			}
		}
		if size := n*sample.Slots() + escapeBits*(len(numbers)-count); size < least {
			spare := span - 1 - uint64(numbers[first+count-1]-numbers[first])
			least, c = size, Code{Bits: n, Base: numbers[first] - int64(spare/2)}
		} else if count < len(numbers)/2 {
			break
		}
	}
	return c
}

// learnSpelling finds the common beginnings of strings, and the letters that follow them.
func learnSpelling(sample *Column) Code {
	if sample.Leaf.Width > 0 {
		return Code{}
	}
	texts := slices.Collect(sample.eachValue)
	if len(texts) == 0 || sample.VariableBytes() > (longestPrefix+mostLetters)*len(texts) {
		return Code{}
	}
	slices.SortFunc(texts, bytes.Compare)
	c := Code{Least: mostLetters}
	var letters [256]bool
	// A beginning grows by a byte that many of its strings have next. In a random tail, no byte is that common.
	const ofBeginning, ofAll = 8, mostPrefixes / 2
	var descend func(some [][]byte, depth int)
	descend = func(some [][]byte, depth int) {
		ends := false
		for from, to := 0, 1; from < len(some); from, to = to, to+1 {
			for to < len(some) && len(some[from]) > depth && some[to][depth] == some[from][depth] {
				to++
			}
			if n := to - from; n > max(len(some)/ofBeginning, len(texts)/ofAll, 1) && depth < longestPrefix {
				descend(some[from:to], depth+1)
				continue
			}
			for _, text := range some[from:to] {
				if rest := text[depth:]; len(rest) <= mostLetters {
					ends, c.Least, c.Most = true, min(c.Least, len(rest)), max(c.Most, len(rest))
					for _, b := range rest {
						letters[b] = true
					}
				}
			}
		}
		if ends {
			c.List = append(c.List, bytes.Clone(some[0][:depth]))
		}
	}
	descend(texts, 0)
	slices.SortStableFunc(c.List, func(a, b []byte) int { return len(b) - len(a) })
	for b, seen := range letters {
		if seen {
			c.Alphabet = append(c.Alphabet, byte(b))
		}
	}
	if len(c.Alphabet) == 0 || !c.Fits(sample.Leaf) {
		return Code{}
	}
	return c
}
