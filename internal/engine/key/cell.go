package key

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
)

// A cell is a key that is not a word. Its last byte is the key's length, and those before are the key, padded with zeros. So most
// keys cost one cache miss, and are compared as two words. If a key is longer, they are its place in Keys.data, and its length plus outside.
type cell struct{ low, high uint64 }

const (
	cellBytes = 16
	outside   = cellBytes << 56
)

// Words reports whether equal hashes mean equal keys. If not, compare Bytes.
func (k *Keys) Words() bool { return len(k.cells) == 0 }

// Bytes returns a row's key, if keys are not words.
func (k *Keys) Bytes(row int) []byte {
	c := &k.cells[row]
	if c.high >= outside {
		return k.data[c.low:][:c.high-outside]
	}
	return (*[cellBytes]byte)(unsafe.Pointer(c))[:c.high>>56]
}

// Equal reports whether a row's key, which is not a word, is that of one of other's rows.
func (k *Keys) Equal(row int, other *Keys, otherRow int) bool {
	a, b := k.cells[row], other.cells[otherRow]
	if a.high < outside || a.high != b.high {
		return (a.low^b.low)|(a.high^b.high) == 0
	}
	return bytes.Equal(k.Bytes(row), other.Bytes(otherRow))
}

// Size returns the bytes that keys take which are not words.
func (k *Keys) Size() int { return cellBytes*len(k.cells) + k.long }

// divide makes the cells of keys that lie in data one after another, up to ends.
func (k *Keys) divide() {
	k.data, k.cells = slices.Grow(k.data, cellBytes), resize(k.cells, len(k.ends))
	from := 0
	for row, end := range k.ends {
		if n := uint64(end - from); n < cellBytes {
			key, inHigh := k.data[from:from+cellBytes], (n-8)&-(n/8)
			k.cells[row] = cell{binary.LittleEndian.Uint64(key) & (1<<(8*n) - 1), binary.LittleEndian.Uint64(key[8:])&(1<<(8*inHigh)-1) | n<<56}
		} else {
			k.cells[row], k.long = cell{uint64(from), outside + n}, k.long+end-from
		}
		from = end
	}
}

// Keep leaves only some rows, which are in order and not Null.
func (k *Keys) Keep(rows []int32) {
	for i, row := range rows {
		k.Hashes[i] = k.Hashes[row]
	}
	if !k.Words() {
		for i, row := range rows {
			k.cells[i] = k.cells[row]
		}
		k.cells = k.cells[:len(rows)]
	}
	k.Hashes, k.Null = k.Hashes[:len(rows)], k.Null[:len(rows)]
	clear(k.Null)
}

// AppendRow adds the key of one of other's rows, which is not Null. Both must
// come from the same Format.
func (k *Keys) AppendRow(other *Keys, row int) {
	k.Hashes = append(k.Hashes, other.Hashes[row])
	k.Null = append(k.Null, false)
	if other.Words() {
		return
	}
	if len(k.cells) == cap(k.cells) {
		k.cells = append(huge.Make[cell](0, cap(k.Hashes)), k.cells...)
	}
	c := other.cells[row]
	if c.high >= outside {
		key := other.Bytes(row)
		if need := len(k.data) + len(key); need > cap(k.data) { // Each step touches all of it again, so there are few.
			k.data = append(huge.Make[byte](0, max(need+need/4, min(8*need, need/len(k.Hashes)*cap(k.Hashes)))), k.data...)
		}
		c.low, k.data, k.long = uint64(len(k.data)), append(k.data, key...), k.long+len(key)
	}
	k.cells = append(k.cells, c)
}

// Prefetch has some rows' keys brought to the cache, unless they are words. A row may be negative.
func (k *Keys) Prefetch(rows []int32) {
	mem.Prefetch(k.cells, rows)
	// Of a long key it asks for both ends, and for two places between.
	const each, together = 4, 32
	var places [each * together]int
	for ; len(rows) > 0 && k.long > 0; rows = rows[min(len(rows), together):] {
		some := rows[:min(len(rows), together)]
		for i, row := range some {
			c := k.cells[row&^(row>>31)] // max would be a branch
			isLong := -(c.high / outside)
			first, last := int(c.low&isLong), int((c.high-outside-1)&isLong)
			*(*[each]int)(places[each*i:]) = [each]int{first, first + last/3, first + last - last/3, first + last}
		}
		mem.PrefetchBytes(k.data, places[:each*len(some)])
	}
}
