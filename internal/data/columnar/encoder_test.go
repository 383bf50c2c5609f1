package columnar_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// The vectors use their entries in order, with gaps, or at random, and enough of those differ to be trusted.
func TestAnEncoderGivesEachValueItsEntryAndHasNoOthers(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "s", Kind: columnar.String})
	for try := range 60 {
		leaf, domain := &s.Leaves[try%2], []int64{50, 20_000, 1 << 60, 1 << 60}[r.IntN(4)]
		x := columnar.DictionaryEncoder{Limits: columnar.DictionaryLimits{Soft: true}, Private: r.IntN(2) == 0}
		x.Reset(leaf)
		var scratch columnar.Column
		var want [][]byte
		for range 1 + r.IntN(2) {
			d, next := new(columnar.Dictionary), int32(0)
			d.Entries.Reset(leaf)
			for range 15_000 {
				d.Entries.AppendBytes(binary.LittleEndian.AppendUint64(nil, uint64(r.Int64N(domain))))
			}
			for disorderFrom := r.Int32N(12_000); next < 9000; {
				values := columnar.Column{Leaf: leaf, Offsets: []int{0}, Dictionary: d}
				for range r.IntN(2000) {
					entry := r.Int32N(next + 1)
					if r.IntN(2) == 0 && next > disorderFrom {
						next += r.Int32N(3)
						entry = next
					} else if r.IntN(2) == 0 {
						entry = next
					}
					values.Indexes, want, next = append(values.Indexes, entry), append(want, d.Entries.Bytes(int(entry))), max(next, entry+1)
				}
				if r.IntN(30) == 0 {
					values.Flatten()
				}
				if !x.Add(&values, &scratch) {
					t.Fatal("the dictionary is full")
				}
			}
		}
		used, distinct := map[int32]bool{}, map[string]bool{}
		for i, index := range x.Indexes {
			if used[index], distinct[string(want[i])] = true, true; !bytes.Equal(x.Entries().Bytes(int(index)), want[i]) {
				t.Fatalf("value %d has the wrong entry", i)
			}
		}
		if len(x.Indexes) != len(want) || len(used) != x.Len() || len(distinct) != x.Len() {
			t.Fatalf("%d values, %d of them distinct, have %d indexes, which use %d of %d entries", len(want), len(distinct), len(x.Indexes), len(used), x.Len())
		}
	}
}
