package key

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/parquet-go/bitpack"
	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar/mem"
)

// Between ranks a word travels as the 8 bytes of its hash, and any other key as
// a uvarint length and its bytes.

var errMalformed = errors.New("a list of keys is malformed")

// Marshal appends to dst the keys of some rows that are not Null, until dst has
// limit bytes. It returns the rows that are left.
func (k *Keys) Marshal(dst []byte, rows []int32, limit int) (_ []byte, rest []int32) {
	const ahead = 64
	if k.Words() {
		room := min(max(limit-len(dst), 0), 8*len(rows))
		n := (room + 7) / 8
		for i, words := 0, mem.Extend(&dst, 8*n); i < n; i++ {
			if i%ahead == 0 {
				mem.Prefetch(k.Hashes, rows[min(i+ahead, n):min(i+2*ahead, n)])
			}
			binary.LittleEndian.PutUint64(words[8*i:], k.Hashes[rows[i]])
		}
		return dst, rows[n:]
	}
	for i, row := range rows {
		if len(dst) >= limit {
			return dst, rows[i:]
		}
		if i%ahead == 0 {
			k.Prefetch(rows[i:min(i+ahead, len(rows))])
		}
		key := k.Bytes(int(row))
		dst = append(binary.AppendUvarint(dst, uint64(len(key))), key...)
	}
	return dst, nil
}

// Unmarshal replaces k with the keys that Marshal wrote, for either table.
func (f *Format) Unmarshal(data []byte, k *Keys) error {
	k.reset(0)
	if f.isWord() {
		k.Hashes = resize(k.Hashes, len(data)/8)
		data = data[copy(mem.Bytes(k.Hashes), data):]
	} else {
		data = k.unmarshalBytes(data, f.seed)
		k.divide()
	}
	k.Null = resize(k.Null, len(k.Hashes))
	clear(k.Null)
	if len(data) > 0 {
		return errMalformed
	}
	return nil
}

// unmarshalBytes returns what it could not read.
func (k *Keys) unmarshalBytes(data []byte, seed uint64) []byte {
	for {
		length, n := binary.Uvarint(data)
		if n <= 0 || length > uint64(len(data)-n) {
			return data
		}
		key := data[n : n+int(length)]
		k.data, data = append(k.data, key...), data[n+int(length):]
		k.Hashes, k.ends = append(k.Hashes, xxh3.HashSeed(key, seed)), append(k.ends, len(k.data))
	}
}

// Pack shortens what Marshal wrote for one range of buckets, whose hashes are near each other: by 10 bits a word, if there
// are 1,000 ranges. Words become a count, the least hash and a width, and then each hash's distance from the least.
func (f *Format) Pack(marshalled []byte) []byte {
	if !f.isWord() || len(marshalled) == 0 {
		return marshalled
	}
	scratch := mem.Get(len(marshalled))
	defer mem.Put(scratch)
	hashes := mem.View[uint64](scratch[:copy(scratch, marshalled)])
	least, most := hashes[0], hashes[0]
	for _, hash := range hashes {
		least, most = min(least, hash), max(most, hash)
	}
	width := max(bits.Len64(most-least), 1)
	for i := range hashes {
		hashes[i] -= least
	}
	packed := mem.AppendNumbers(nil, int64(len(hashes)), int64(least), int64(width))
	head, size := len(packed), (len(hashes)*width+7)/8
	packed = append(packed, make([]byte, size+bitpack.PaddingInt64)...)
	bitpack.Pack(packed[head:], hashes, uint(width))
	return packed[:head+size]
}

// Unpack is Unmarshal for what Pack returned.
func (f *Format) Unpack(data []byte, k *Keys) error {
	if !f.isWord() || len(data) == 0 {
		return f.Unmarshal(data, k)
	}
	in := mem.Cursor{Rest: data}
	n, least, width := uint64(in.Number()), uint64(in.Number()), uint64(in.Number())
	if size := uint64(len(in.Rest)); in.Failed || width == 0 || width > 64 || n > 8*size || (n*width+7)/8 != size {
		return errMalformed
	}
	k.reset(int(n))
	padded := mem.Get(len(in.Rest) + bitpack.PaddingInt64)
	defer mem.Put(padded)
	copy(padded, in.Rest)
	bitpack.Unpack(k.Hashes, padded, uint(width))
	for i := range k.Hashes {
		k.Hashes[i] += least
	}
	return nil
}
