// Package key brings the key columns of two tables to one form, in which keys
// are equal exactly when their values are, and hashes them.
//
// A key of one column that fits 64 bits is a word. Its hash is a permutation
// of that word, so equal hashes mean equal keys and nothing else is kept. Any
// other key is a string of bytes with a hash beside it.
package key

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Format says how to read one table's keys. Goroutines may share it.
type Format struct {
	// Fields are the key columns' places in the table's schema.
	Fields []int

	components []component
	seed       uint64
	scale      uint64 // see Places
	filter     Filter
}

// A Filter is a condition on the rows of one schema, as a where.Filter is.
type Filter interface {
	// Fields returns those that it reads, in order.
	Fields() []int
	// Reject appends the rows of b that do not pass.
	Reject(rows []int32, b *columnar.Batch) []int32
}

// SetFilter makes Read reject the rows that do not pass a filter.
func (f *Format) SetFilter(filter Filter) { f.filter = filter }

// Filters reports whether there is such a filter.
func (f *Format) Filters() bool { return f.filter != nil }

// Needs returns the fields that Read looks at. The keys come first.
func (f *Format) Needs() []int {
	if f.filter == nil {
		return slices.Clone(f.Fields)
	}
	others := slices.DeleteFunc(f.filter.Fields(), func(field int) bool { return slices.Contains(f.Fields, field) })
	return slices.Concat(f.Fields, others)
}

// Pair returns the formats of two tables that are joined on some keys, or a
// sentence that says why they cannot be. A key is a column of both, or LEFT=RIGHT.
// The seed varies the hash, so that no set of keys is bad for every job.
func Pair(left, right *columnar.Schema, on []string, seed uint64) ([2]*Format, error) {
	formats := [2]*Format{{seed: seed}, {seed: seed}}
	if len(on) == 0 {
		return formats, errors.New("no key column is named")
	}
	for _, name := range on {
		names, _ := columnNames(name, left, right)
		var leaves [2]*columnar.Leaf
		var fields [2]columnar.Field
		for side, schema := range []*columnar.Schema{left, right} {
			table := [2]string{"left", "right"}[side]
			i, err := FindColumn(schema, table, names[side])
			if err != nil {
				return formats, err
			}
			field := schema.Fields[i]
			if slices.Contains(formats[side].Fields, i) {
				return formats, fmt.Errorf("the key column %q is named twice", field.Name)
			}
			if field.Nested || familyOf(&schema.Leaves[field.First]) == unusable {
				return formats, fmt.Errorf("column %q of the %s table is %s, which cannot be a key", field.Name, table, field.Type)
			}
			formats[side].Fields = append(formats[side].Fields, i)
			fields[side], leaves[side] = field, &schema.Leaves[field.First]
		}
		if !matchable(leaves[0], leaves[1]) {
			return formats, fmt.Errorf("the keys in column %q cannot be compared: %s on the left and %s on the right",
				name, fields[0].Type, fields[1].Type)
		}
		for side, f := range formats {
			f.components = append(f.components, newComponent(fields[side].First, leaves[side], leaves[1-side]))
		}
	}
	return formats, nil
}

// KeysOnly returns the format of batches that hold only the fields that it Needs. It has no filter.
func (f *Format) KeysOnly() *Format {
	only := &Format{components: slices.Clone(f.components), seed: f.seed, scale: f.scale}
	for i := range only.components {
		only.Fields = append(only.Fields, i)
		only.components[i].column = i
	}
	return only
}

// Keys are the keys of a batch's rows. The zero value is ready for Read.
type Keys struct {
	Hashes []uint64
	// Null marks the rows that can match nothing: those with a NULL in the
	// key, or with a value that the other table's type cannot hold.
	Null []bool
	// Rejected lists the rows that do not pass the filter. They are Null too.
	Rejected []int32

	// These are the keys that are not words. Those that are too long for their cells have so many bytes of data.
	cells []cell
	data  []byte
	long  int

	ends  []int
	words [][]uint64 // by part
	wide  wideNumber
}

func (f *Format) isWord() bool { return len(f.components) == 1 && f.components[0].form == word }

// Read replaces k with the keys of b's rows.
func (f *Format) Read(b *columnar.Batch, k *Keys) {
	k.reset(b.Rows())
	if k.Rejected = k.Rejected[:0]; f.filter != nil {
		k.Rejected = f.filter.Reject(k.Rejected, b)
	}
	for _, row := range k.Rejected {
		k.Null[row] = true
	}
	for _, p := range f.components {
		markNulls(&b.Columns[p.column], k.Null)
	}
	if f.isWord() {
		p := &f.components[0]
		p.readWords(&b.Columns[p.column], k.Hashes, k.Null)
		if f.scale != 0 {
			for row := range k.Hashes {
				k.Hashes[row] *= f.scale
			}
			return
		}
		f.hashWords(k)
		return
	}
	if len(f.components) == 1 && f.components[0].form == raw {
		k.copyValues(&b.Columns[f.components[0].column])
	} else {
		f.readParts(b, k)
	}
	f.hashBytes(k)
}

// copyValues makes each key of one value, as it is.
func (k *Keys) copyValues(c *columnar.Column) {
	k.ends = resize(k.ends, len(k.Hashes))
	values, width := c, c.Leaf.Width
	if c.Dictionary != nil {
		values = &c.Dictionary.Entries
	}
	switch {
	case c.Dictionary == nil:
		k.data = append(k.data, c.SlotData(0, len(k.ends))...)
		for row := range k.ends {
			if k.ends[row] = (row + 1) * width; width == 0 {
				k.ends[row] = c.Offsets[row+1] - c.Offsets[0]
			}
		}
	case width == 0:
		k.data = mem.GatherStrings(k.data, k.ends, values.Data, values.Offsets, c.Indexes)
	default:
		for row, entry := range c.Indexes {
			k.data = append(k.data, values.Bytes(int(entry))...)
			k.ends[row] = len(k.data)
		}
	}
}

// hashBytes finishes the keys that lie in data. Hashing one right after its stores would wait for them.
func (f *Format) hashBytes(k *Keys) {
	k.divide()
	from := 0
	for row, end := range k.ends {
		k.Hashes[row], from = xxh3.HashSeed(k.data[from:end], f.seed), end
	}
}

func markNulls(c *columnar.Column, null []bool) {
	top := c.Leaf.MaxDef
	for row, level := range c.Def {
		was := null[row] // read first, so that no branch depends on the level
		null[row] = level != top || was
	}
}

// readParts makes each key of its parts, one after another. Each comes after its
// length, which keeps ("ab", "c") apart from ("a", "bc").
//
// A first pass takes each column by itself and packs short values into words, so
// that most parts of a key are then one store each.
func (f *Format) readParts(b *columnar.Batch, k *Keys) {
	n, parts := len(k.Hashes), f.components
	k.words = resize(k.words, len(parts))
	for i := range parts {
		k.words[i] = resize(k.words[i], n)
		parts[i].read(&b.Columns[parts[i].column], k.words[i], k.Null)
	}
	f.joinParts(b, k.words, k)
}

// joinParts needs b only for the values that did not fit in their words.
func (f *Format) joinParts(b *columnar.Batch, words [][]uint64, k *Keys) {
	n, parts := len(k.Hashes), f.components
	k.ends = resize(k.ends, n)
	data, room := k.data, 9*len(parts)
	for row := range n {
		data = slices.Grow(data, room)
		for i := range parts {
			switch w := words[i][row]; {
			case parts[i].form == word: // its fewest bytes, with the sign in the lowest bit
				w = w<<1 ^ uint64(int64(w)>>63)
				to, length := data[len(data):len(data)+9], (bits.Len64(w)+7)/8
				to[0] = byte(length)
				binary.LittleEndian.PutUint64(to[1:], w)
				data = data[:len(data)+1+length]
			case uint8(w) < long:
				binary.LittleEndian.PutUint64(data[len(data):len(data)+8], w)
				data = data[:len(data)+1+int(uint8(w))]
			default:
				data = slices.Grow(k.appendLong(data, &parts[i], b, row), room)
			}
		}
		k.ends[row] = len(data)
	}
	k.data = data
}

// appendLong appends a part of a key that does not fit in a word.
func (k *Keys) appendLong(data []byte, p *component, b *columnar.Batch, row int) []byte {
	if k.Null[row] {
		return data
	}
	value := b.Columns[p.column].Bytes(row)
	if p.form == wide {
		var exact bool
		value, exact = k.wide.canonical(p, value)
		k.Null[row] = !exact
	}
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

// permute is the finaliser of SplitMix64: every step can be undone, and every
// bit of the result depends on every bit of x.
func permute(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
