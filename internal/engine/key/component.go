package key

import (
	"math/big"
	"math/bits"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A family is a set of types whose values can be compared with each other.
type family int

const (
	unusable family = iota
	booleans
	numbers
	texts
	uuids
	dates
	times
	timestamps
	nulls // equal to nothing, and so comparable with anything
)

func familyOf(l *columnar.Leaf) family {
	if l.Physical == format.Int96 {
		return timestamps
	}
	return families[l.Kind]
}

var families = [...]family{
	columnar.Bool: booleans, columnar.Int: numbers, columnar.Uint: numbers, columnar.Decimal: numbers, columnar.String: texts, columnar.Binary: texts,
	columnar.UUID: uuids, columnar.Date: dates, columnar.Time: times, columnar.Timestamp: timestamps, columnar.Null: nulls,
}

func matchable(a, b *columnar.Leaf) bool {
	// Comparing an instant with a reading of a wall clock needs a time zone.
	if a.Kind == columnar.Timestamp && b.Kind == columnar.Timestamp {
		return a.UTC == b.UTC
	}
	return familyOf(a) == familyOf(b) || a.Kind == columnar.Null || b.Kind == columnar.Null
}

// A representation is what both tables' values of one key column become.
type representation int

const (
	word representation = iota // 64 bits
	wide                       // a number of any size, as bytes
	raw                        // the value's own bytes
)

// A component reads one key column of one table.
//
// Numbers are compared in the coarser of the two tables' units. Dividing
// cannot overflow as multiplying can, and a value that leaves a remainder
// equals nothing in the other table.
type component struct {
	column  int
	leaf    *columnar.Leaf
	form    representation
	divisor *big.Int
	// mixedSigns is set if just one table's column is unsigned. A word with
	// its top bit set then means a different number in each.
	mixedSigns bool
}

func newComponent(column int, own, other *columnar.Leaf) component {
	p := component{column: column, leaf: own, divisor: big.NewInt(1)}
	if f := familyOf(own); f == texts || f == uuids || f == nulls || familyOf(other) == nulls {
		p.form = raw
		return p
	}
	digits := own.Decimals() - other.Decimals()
	if digits > 0 {
		p.divisor = powerOfTen(digits)
	}
	const wordDigits = 18
	if !fitsWord(own) || !fitsWord(other) || max(digits, -digits) > wordDigits {
		p.form = wide
	}
	p.mixedSigns = (own.Kind == columnar.Uint) != (other.Kind == columnar.Uint)
	return p
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

func fitsWord(l *columnar.Leaf) bool { return l.Width > 0 && l.Width <= 8 }

// long stands for a value that shortValue cannot hold.
const long = 8

// read fills words from c: with the values if they are words, and otherwise as shortValue does.
func (p *component) read(c *columnar.Column, words []uint64, null []bool) {
	switch {
	case p.form == word:
		p.readWords(c, words, null)
	case p.form == wide || c.Leaf.Width > 0:
		for row := range words {
			words[row] = long
		}
	case c.Dictionary == nil:
		for row := range words {
			words[row] = shortValue(c.Data[c.Offsets[row]:c.Offsets[row+1]])
		}
	case c.Dictionary.Len() <= len(words)/2:
		var room [256]uint64
		entries := resize(room[:], c.Dictionary.Len())
		p.read(&c.Dictionary.Entries, entries, nil)
		for row, entry := range c.Indexes {
			words[row] = entries[entry]
		}
	default:
		data, offsets := c.Dictionary.Entries.Data, c.Dictionary.Entries.Offsets
		for row, entry := range c.Indexes {
			words[row] = shortValue(data[offsets[entry]:offsets[entry+1]])
		}
	}
}

// shortValue returns a value's length and then its bytes as a little-endian word, or long.
func shortValue(v []byte) uint64 {
	if len(v) >= long {
		return long
	}
	return bits.ReverseBytes64(mem.Head(v))<<8 | uint64(len(v))
}

// readWords fills words from c, and marks the rows that can match nothing.
func (p *component) readWords(c *columnar.Column, words []uint64, null []bool) {
	switch l := p.leaf; {
	case l.BigEndian():
		for row := range words {
			words[row] = uint64(int64(mem.Head(c.Bytes(row))) >> (64 - 8*l.Width))
		}
	case l.Width == 8 && c.Dictionary == nil:
		copy(words, columnar.Values[uint64](c))
	case l.Width == 8:
		widen[uint64](words, c)
	case l.Width == 1:
		widen[uint8](words, c)
	case l.Kind == columnar.Uint:
		widen[uint32](words, c)
	default:
		widen[int32](words, c)
	}
	if d := p.divisor.Int64(); d > 1 {
		for row, w := range words {
			if !p.leaf.IsInfinite(int64(w)) {
				words[row] = uint64(int64(w) / d)
				null[row] = null[row] || int64(w)%d != 0
			}
		}
	}
	if p.mixedSigns {
		for row, w := range words {
			null[row] = null[row] || int64(w) < 0
		}
	}
}

func widen[T uint8 | int32 | uint32 | uint64](words []uint64, c *columnar.Column) {
	if c.Dictionary != nil {
		values := columnar.Values[T](&c.Dictionary.Entries)
		for row, entry := range c.Indexes {
			words[row] = uint64(values[entry])
		}
		return
	}
	for row, v := range columnar.Values[T](c) {
		words[row] = uint64(v)
	}
}
