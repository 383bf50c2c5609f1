package zpage

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"
)

func FuzzSnappyOfDrawnStrings(f *testing.F) {
	for seed := range uint64(seeds) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		p, entries := page{levels: alphabet(r)(scale(r, 100_000))}, drawEntries(r, 0, 4*LongestValue)
		for size := scale(r, 1<<21); len(p.plain) < size; {
			v := entries.Bytes(scale(r, entries.Slots()))
			p.plain = append(binary.LittleEndian.AppendUint32(p.plain, uint32(len(v))), v...)
		}
		block := AppendSnappy(binary.AppendUvarint(nil, uint64(len(p.whole()))), p.levels, p.plain[:len(p.plain):len(p.plain)])
		if got, err := snappy.DecodeStrict(nil, block); err != nil || !bytes.Equal(got, p.whole()) {
			t.Fatalf("a page of %d bytes came back as %d others: %v", len(p.whole()), len(got), err)
		}
	})
}
