package columnar

import (
	"bytes"
	"encoding/binary"
	"math"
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
	// journal/bugs/fastparquet-misreads-the-default-output.md.
	Soft bool
	// Dense says that memory matters more than speed, as when there are thousands of dictionaries.
	// What it saves was not measured by itself. It is off because a fuller table is slower. The writer turns it on for a
	// column with under 128 KiB of a row group. See journal/bugs/wide-table-kills-small-workers.md.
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
	keys    []uint64 // of each entry, but for the latest that were trusted
	// table uses open addressing. A slot is 0, or has an entry's index plus 1 in as many bits as number the slots. The bits above those
	// are from the key's hash, so that a new value seldom has to be compared with another, which would be a cache miss.
	table []uint32
	shift uint
	room  int // the entries that there may be before the table grows, or the limit is reached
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
		at, tag := d.home(key)
		for d.table[at] != 0 {
			at = (at + 1) & (size - 1)
		}
		d.table[at] = tag | uint32(i+1)
	}
	// While it is small the table is sparse, so that the first probe nearly always settles it.
	switch {
	case d.limits.Dense || size >= 4*CachedEntries:
		d.room = size / 2
	case size >= CachedEntries/2:
		d.room = size / 4
	default:
		d.room = size / 8
	}
	if !d.limits.Soft {
		d.room = min(d.room, d.limits.Entries, d.limits.Bytes/max(d.entries.Leaf.Width, 1))
	}
}

// grow makes room for another entry, unless the dictionary is full.
func (d *dictionaryBuilder) grow() (ok bool) {
	if n := len(d.keys); !d.limits.Soft && (n >= d.limits.Entries || (n+1)*max(d.entries.Leaf.Width, 1) > d.limits.Bytes) {
		return false
	}
	d.resize(2 * len(d.table))
	return true
}

// truncate keeps the first n entries. Nothing may be looked up afterwards.
func (d *dictionaryBuilder) truncate(n int) {
	d.entries.Data, d.keys = d.entries.SlotData(0, n), d.keys[:min(n, len(d.keys))]
	if d.entries.Leaf.Width == 0 {
		d.entries.Offsets = d.entries.Offsets[:n+1]
	}
}

// home returns the first slot to try for a key, and the upper bits of the slot that has it.
func (d *dictionaryBuilder) home(key uint64) (at int, tag uint32) {
	hash := (key ^ key>>32) * 0x9e3779b97f4a7c15
	return int(hash >> (d.shift & 63)), uint32(hash) &^ uint32(len(d.table)-1)
}

// index appends each value's index, or appends nothing and reports that the dictionary is full.
func (d *dictionaryBuilder) index(values *Column, indexes *[]int32) bool {
	d.catchUp()
	before := len(*indexes)
	out := mem.Extend(indexes, values.Slots())
	for done := 0; done < len(out); {
		end := min(done+stretchValues, len(out))
		switch values.Leaf.Width {
		case 4:
			done += indexNumbers(d, mem.View[uint32](values.Data)[done:end], out[done:end])
		case 8:
			done += indexNumbers(d, mem.View[uint64](values.Data)[done:end], out[done:end])
		default:
			done += d.indexBytes(values, done, out[done:end])
		}
		if done < end && (len(d.keys) < d.room || !d.grow()) {
			*indexes = (*indexes)[:before]
			return false
		}
	}
	return true
}

func (d *dictionaryBuilder) len() int {
	if d.entries.Leaf == nil {
		return 0
	}
	return d.entries.Slots()
}

// trust makes entries of values without looking them up, if there is room.
func (d *dictionaryBuilder) trust(values *Column) (ok bool) {
	n := values.Slots()
	size := len(d.entries.Data) + len(values.SlotData(0, n))
	if !d.limits.Soft && (d.len()+n > d.limits.Entries || size > d.limits.Bytes) {
		return false
	}
	d.makeRoom(size)
	d.entries.AppendSlots(values, 0, n)
	return true
}

// catchUp puts the entries that were trusted into the table.
func (d *dictionaryBuilder) catchUp() {
	before := len(d.keys)
	keys := mem.Extend(&d.keys, d.len()-before)
	if len(keys) == 0 {
		return
	}
	for i := range keys {
		switch v := d.entries.Bytes(before + i); d.entries.Leaf.Width {
		case 4:
			keys[i] = uint64(binary.LittleEndian.Uint32(v))
		case 8:
			keys[i] = binary.LittleEndian.Uint64(v)
		default:
			keys[i] = keyOf(v)
		}
	}
	d.resize(max(len(d.table), 4<<bits.Len(uint(len(d.keys)))))
}

// The slots of so many values are fetched together, and then stay in the nearest cache.
const stretchValues = 256

// indexNumbers returns how many of the numbers it had room for.
func indexNumbers[T uint32 | uint64](d *dictionaryBuilder, numbers []T, out []int32) (done int) {
	prefetch(d, numbers)
	before, table, mask := len(d.keys), d.table, uint32(len(d.table)-1)
	keys := mem.Grow(d.keys, min(len(numbers), d.room-before))
	out = out[:len(numbers)]
next:
	for ; done < len(numbers); done++ {
		key := uint64(numbers[done])
		at, tag := d.home(key)
		for ; table[at] != 0; at = (at + 1) & int(mask) {
			if entry := (table[at] ^ tag) - 1; entry < mask && keys[entry] == key {
				out[done] = int32(entry)
				continue next
			}
		}
		if len(keys) == d.room {
			break
		}
		out[done], keys = int32(len(keys)), append(keys, key)
		table[at] = tag | uint32(len(keys))
	}
	d.keys = keys
	added := mem.View[T](mem.Extend(&d.entries.Data, (len(keys)-before)*d.entries.Leaf.Width))
	for i, key := range keys[before:] {
		added[i] = T(key)
	}
	return done
}

// prefetch reads where keys would be in a large table. No branch waits on what it
// reads, so the processor has many misses under way at once. The result is only
// there so that the reads are not optimised away.
//
//go:noinline
func prefetch[T uint32 | uint64](d *dictionaryBuilder, keys []T) (sum uint32) {
	if len(d.keys) > CachedEntries/4 {
		for _, key := range keys {
			at, _ := d.home(uint64(key))
			sum += d.table[at]
		}
	}
	return sum
}

const (
	// A value of this length is compared with the one before it, which costs less than its hash.
	longValue = 32
	// A value of under wholeKey bytes is its own key, with its length. Any other's key is a hash, with the bit wholeKey set.
	wholeKey = 8
	// sameAgain is neither, and stands for the value before.
	sameAgain = math.MaxUint64 &^ wholeKey
)

func keyOf(v []byte) uint64 {
	if len(v) < wholeKey {
		return mem.Head(v) | uint64(len(v))
	}
	return xxh3.Hash(v) | wholeKey
}

// indexBytes is indexNumbers for the values from first on, of any other width.
func (d *dictionaryBuilder) indexBytes(values *Column, first int, out []int32) (done int) {
	var buffer [stretchValues]uint64
	var last []byte
	keys := buffer[:len(out)]
	for i := range keys {
		switch v := values.Bytes(first + i); {
		case len(v) < wholeKey:
			keys[i], last = mem.Head(v)|uint64(len(v)), nil
		case len(v) >= longValue && bytes.Equal(v, last):
			keys[i] = sameAgain
		default:
			keys[i], last = keyOf(v), v
		}
	}
	prefetch(d, keys)
	table, mask := d.table, uint32(len(d.table)-1)
next:
	for i, key := range keys {
		if key == sameAgain {
			out[i] = out[i-1]
			continue
		}
		at, tag := d.home(key)
		for ; table[at] != 0; at = (at + 1) & int(mask) {
			entry := (table[at] ^ tag) - 1
			if entry < mask && d.keys[entry] == key && (key&wholeKey == 0 || bytes.Equal(d.entries.Bytes(int(entry)), values.Bytes(first+i))) {
				out[i] = int32(entry)
				continue next
			}
		}
		if !d.add(key, values.Bytes(first+i)) {
			return i
		}
		out[i], table[at] = int32(len(d.keys)-1), tag|uint32(len(d.keys))
	}
	return len(keys)
}

// add appends an entry, if there is room.
func (d *dictionaryBuilder) add(key uint64, v []byte) (ok bool) {
	n := len(d.entries.Data) + len(v)
	if len(d.keys) == d.room || !d.limits.Soft && n > d.limits.Bytes {
		return false
	}
	d.makeRoom(n)
	d.entries.AppendBytes(v)
	d.keys = append(mem.Grow(d.keys, 1), key)
	return true
}

// makeRoom lets the entries have n bytes. It takes large steps, because memory costs nothing until it is touched and each step touches all of it again.
func (d *dictionaryBuilder) makeRoom(n int) {
	if data := d.entries.Data; n > max(cap(data), CachedBytes) && n <= d.limits.Bytes {
		d.entries.Data = append(mem.Fresh(min(4*n, d.limits.Bytes))[:0], data...)
	}
}
