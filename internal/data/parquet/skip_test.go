package parquet

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/delta"
	"lockstep/internal/data/parquet/internal/rle"
)

var skippedEncodings = []format.Encoding{format.Plain, format.RLEDictionary, format.ByteStreamSplit, format.DeltaByteArray}

// drawValues returns some that often begin like the one before, and a page of them in each of the skippedEncodings.
// The pages of indexes and of split bytes have other values.
func drawValues(r *rand.Rand, n int, fixed bool) (values, pages [][]byte) {
	var last, plain, suffixBytes []byte
	var prefixes, suffixes, indexes []int32
	for run := 1 << r.IntN(8); len(values) < n; {
		prefix, suffix := r.IntN(len(last)+1), r.IntN(1<<r.IntN(8))
		if fixed {
			suffix = 4 - prefix
		} else {
			plain = binary.LittleEndian.AppendUint32(plain, uint32(prefix+suffix))
		}
		for last = slices.Clone(last[:prefix]); len(last) < prefix+suffix; {
			last = append(last, byte(r.Uint32()))
		}
		values, plain, suffixBytes = append(values, last), append(plain, last...), append(suffixBytes, last[prefix:]...)
		prefixes, suffixes, indexes = append(prefixes, int32(prefix)), append(suffixes, int32(suffix)), append(indexes, int32(len(values)/run*7%32))
	}
	lengths, _ := delta.Append(nil, prefixes)
	lengths, _ = delta.Append(lengths, suffixes)
	return values, [][]byte{plain, rle.Append([]byte{5}, indexes, 5), plain, append(lengths, suffixBytes...)}
}

// FuzzSkipping compares the values that follow a skip with those of a page that is read whole.
func FuzzSkipping(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 2))
	for try := range 100 {
		n := 1 + r.IntN(1<<(try%16))
		_, pages := drawValues(r, n, try%2 == 0)
		for kind, page := range pages {
			f.Add(page, uint8(kind), try%2 == 0, uint16(n), r.Uint64())
		}
	}
	f.Fuzz(func(t *testing.T, page []byte, kind uint8, fixed bool, slots uint16, seed uint64) {
		leaf, n := &columnar.Leaf{Physical: format.ByteArray}, max(int(slots), 1)
		if fixed {
			leaf = &columnar.Leaf{Physical: format.FixedLenByteArray, Width: 4}
		}
		open := func() (values, *columnar.Column) {
			c, dst := &columnReader{leaf: leaf}, new(columnar.Column)
			c.dictionary.entries.Reset(leaf)
			for i := range uint32(32) {
				c.dictionary.entries.AppendBytes(binary.LittleEndian.AppendUint32(nil, i))
			}
			dst.Reset(leaf)
			v, length, err := c.newValues(skippedEncodings[int(kind)%len(skippedEncodings)], page, n)
			if err != nil || length*n > 1<<24 {
				t.Skip()
			}
			return v, dst
		}
		whole, want := open()
		isSound, r := whole.read(want, n) == nil, rand.New(rand.NewPCG(seed, 0))
		v, got := open()
		for at := 0; at < n; {
			skipped := r.IntN(n - at)
			read := 1 + r.IntN(min(n-at-skipped, 50))
			got.Reset(leaf)
			if v.(skipper).skip(skipped, leaf.Width) != nil || v.read(got, read) != nil {
				if isSound {
					t.Fatalf("%d values cannot be skipped from %d on", skipped, at)
				}
				return
			}
			for i := range read {
				if isSound && !bytes.Equal(got.Bytes(i), want.Bytes(at+skipped+i)) {
					t.Fatalf("the value %d after a skip from %d by %d differs", i, at, skipped)
				}
			}
			at += skipped + read
		}
	})
}

func TestStringsThatShareBeginningsOfAnyLengthAreRead(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	want, pages := drawValues(r, 5000, false)
	v, _, err := newDeltaStrings(pages[len(pages)-1], len(want))
	var got columnar.Column
	for got.Reset(&columnar.Leaf{}); err == nil && got.Slots() < len(want); {
		err = v.read(&got, min(r.IntN(20), len(want)-got.Slots()))
	}
	for i := range want {
		if err != nil || !bytes.Equal(got.Bytes(i), want[i]) {
			t.Fatalf("the value %d differs: %v", i, err)
		}
	}
}
