package columnar

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar/mem"
)

// DictionaryLimits say when a dictionary is full.
type DictionaryLimits struct {
	Entries, Bytes int
	// Soft says that it is never full, and is only expected to stay within about Bytes.
	// Every page of a column can then use the dictionary, as fastparquet needs for strings; no gain in time or size was
	// measured. It is off because the caller must then bound the memory. See
	// journal/bug-fastparquet-misreads-the-default-output.md.
	Soft bool
	// Dense says that memory matters more than speed, as when there are thousands of dictionaries.
	// What it saves was not measured by itself. It is off because a fuller table is slower. The writer turns it on for a
	// column with under 128 KiB of a row group. See journal/bug-wide-table-kills-small-workers.md.
	Dense bool
}

// A dictionary within these limits stays in a core's cache.
const (
	CachedEntries = 1 << 14
	CachedBytes   = 512 << 10
)

// dictionaryBuilder numbers the distinct values of one column.
type dictionaryBuilder struct {
	limits  DictionaryLimits
	entries Column
	keys    []uint64 // of each entry
	table   []uint32 // open addressing: an entry's index plus 1, or 0
	shift   uint
}

func (d *dictionaryBuilder) reset(leaf *Leaf, limits DictionaryLimits) {
	d.limits = limits
	d.entries.Reset(leaf)
	d.keys = d.keys[:0]
	d.resize(max(len(d.table), 16, 256*mem.Bit(!limits.Dense)))
}

func (d *dictionaryBuilder) resize(size int) {
	clear(mem.Resize(&d.table, size))
	d.shift = uint(64 - bits.TrailingZeros(uint(size)))
	for i, key := range d.keys {
		at := d.home(key)
		for d.table[at] != 0 {
			at = (at + 1) & (size - 1)
		}
		d.table[at] = uint32(i + 1)
	}
}

// truncate keeps the first n entries. Nothing may be looked up afterwards.
func (d *dictionaryBuilder) truncate(n int) {
	d.entries.Data, d.keys = d.entries.SlotData(0, n), d.keys[:n]
	if d.entries.Leaf.Width == 0 {
		d.entries.Offsets = d.entries.Offsets[:n+1]
	}
}

func (d *dictionaryBuilder) home(key uint64) int {
	return int((key ^ key>>32) * 0x9e3779b97f4a7c15 >> (d.shift & 63))
}

// index appends each value's index, or appends nothing and reports that the dictionary is full.
func (d *dictionaryBuilder) index(values *Column, indexes *[]int32) (ok bool) {
	before := len(*indexes)
	out := mem.Extend(indexes, values.Slots())
	switch values.Leaf.Width {
	case 4:
		ok = indexNumbers(d, mem.View[uint32](values.Data), values, out)
	case 8:
		ok = indexNumbers(d, mem.View[uint64](values.Data), values, out)
	default:
		ok = d.indexBytes(values, out)
	}
	if !ok {
		*indexes = (*indexes)[:before]
	}
	return ok
}

func indexNumbers[T uint32 | uint64](d *dictionaryBuilder, numbers []T, values *Column, out []int32) bool {
	if len(d.keys) > CachedEntries/4 {
		prefetch(d, numbers)
	}
	for i, v := range numbers {
		entry := int(d.table[d.home(uint64(v))]) - 1
		if entry < 0 || d.keys[entry] != uint64(v) {
			entry = d.find(uint64(v), values.Bytes(i))
			if entry < 0 {
				return false
			}
		}
		out[i] = int32(entry)
	}
	return true
}

// prefetch reads where numbers would be in the table. No branch waits on what it
// reads, so the processor has many misses under way at once. The result is only
// there so that the reads are not optimised away.
//
//go:noinline
func prefetch[T uint32 | uint64](d *dictionaryBuilder, numbers []T) (sum uint64) {
	for _, v := range numbers {
		sum += d.keys[max(d.table[d.home(uint64(v))], 1)-1]
	}
	return sum
}

// A value of this length is compared with the one before it, which costs less than its hash.
const longValue = 32

func (d *dictionaryBuilder) indexBytes(values *Column, out []int32) bool {
	var last []byte
	for i := range out {
		v := values.Bytes(i)
		var key uint64
		switch {
		case len(v) < 8:
			key, last = mem.Head(v)|uint64(len(v)), nil // the whole value, so equal keys are enough
		case len(v) >= longValue && bytes.Equal(v, last):
			out[i] = out[i-1]
			continue
		default:
			last = v
			key = xxh3.Hash(v) | 8
		}
		entry := int(d.table[d.home(key)]) - 1
		if entry < 0 || d.keys[entry] != key || (len(v) >= 8 && !bytes.Equal(d.entries.Bytes(entry), v)) {
			entry = d.find(key, v)
			if entry < 0 {
				return false
			}
		}
		out[i] = int32(entry)
	}
	return true
}

// find returns a value's entry, new if need be, or -1 if there is no room.
func (d *dictionaryBuilder) find(key uint64, v []byte) int {
	at := d.home(key)
	for ; d.table[at] != 0; at = (at + 1) & (len(d.table) - 1) {
		if entry := int(d.table[at]) - 1; d.keys[entry] == key && bytes.Equal(d.entries.Bytes(entry), v) {
			return entry
		}
	}
	if !d.limits.Soft && (len(d.keys) == d.limits.Entries || len(d.entries.Data)+len(v) > d.limits.Bytes) {
		return -1
	}
	data := d.entries.Data
	if n := len(data) + len(v); n > max(cap(data), CachedBytes) && n <= d.limits.Bytes {
		// Large steps, because memory costs nothing until it is touched and each step touches all of it again.
		d.entries.Data = append(make([]byte, 0, min(4*n, d.limits.Bytes)), data...)
	}
	d.entries.AppendBytes(v)
	d.keys = append(mem.Grow(d.keys, 1), key)
	d.table[at] = uint32(len(d.keys))
	// While it is small the table is sparse, so that the first probe nearly always settles it.
	n := len(d.keys)
	if 2*n > len(d.table) || !d.limits.Dense && max(8*min(n, CachedEntries/16), 4*min(n, CachedEntries)) > len(d.table) {
		d.resize(2 * len(d.table))
	}
	return len(d.keys) - 1
}
