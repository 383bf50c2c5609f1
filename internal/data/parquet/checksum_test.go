package parquet

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestNoFlippedBitGivesAFileWithChecksumsOtherRows(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "s", Kind: columnar.String})
	b := columnar.NewBatch(s)
	for i := range int64(200) {
		columnar.AppendValue(&b.Columns[0], i*i)
		b.Columns[1].AppendBytes(strconv.AppendInt(nil, i%7, 10))
	}
	data, want := write(t, s, WriteOptions{FooterChecksum: true}, b), ct.Spell(b)
	sound := open(t, data)
	ct.SameRows(t, libraryRows(t, data), want)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		f, err := (&memoryStore{data: damaged}).open()
		var got []string
		if err == nil {
			err = eachBatch(f, 0, f.Rows, ReadOptions{}, func(b *columnar.Batch) { got = append(got, ct.Spell(b)...) })
		}
		if err == nil && (f.FooterHash != sound.FooterHash || !slices.Equal(got, want)) {
			t.Fatalf("bit %d of byte %d of %d goes unnoticed", bit%8, bit/8, len(data))
		}
	}
}

func TestAFootersChecksumIsFoundWhereverTheFirstRequestEnds(t *testing.T) {
	for length := firstGuess - 200; length < firstGuess; length++ {
		data := write(t, columnar.Flat(anInteger), WriteOptions{FooterChecksum: true, Metadata: map[string]string{"k": strings.Repeat("x", length)}})
		open(t, data)
		data[len(data)/2] = 'y'
		if _, err := (&memoryStore{data: data}).open(); err == nil {
			t.Fatalf("damage to %d bytes of metadata goes unnoticed", length)
		}
	}
}
