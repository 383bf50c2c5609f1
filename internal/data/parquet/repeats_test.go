package parquet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// partners returns so many rows that are drawn from a table, as a join gives them.
func partners(r *rand.Rand, table *columnar.Batch, rows int) *columnar.Batch {
	chosen := make([]int32, rows)
	for i := range chosen {
		chosen[i] = r.Int32N(int32(table.Rows()))
	}
	return table.Take(chosen)
}

func allNames(s *columnar.Schema) map[string]bool {
	names := map[string]bool{}
	for _, f := range s.Fields {
		names[f.Name] = true
	}
	return names
}

// The small row groups have small pages, and dictionaries that fill up within one.
func TestRandomPartnersComeBackUnchanged(t *testing.T) {
	for range 12 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := ct.Seeded(t)
			s := ct.RandomSchema(t, r)
			b := partners(r, ct.RandomBatch(r, s, 3000), 4500)
			data := write(t, s, WriteOptions{Codec: Zstd, Repeated: allNames(s), GroupBytes: 1 << (15 + r.IntN(10))}, b)
			ct.SameRows(t, readRows(t, open(t, data), 0, int64(b.Rows()), ReadOptions{}), ct.Spell(b))
			ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
		})
	}
}

var partnerSchema = columnar.Flat(columnar.Spec{Name: "id", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "name", Kind: columnar.String})

func drawnNames(r *rand.Rand, rows int) *columnar.Batch {
	b := columnar.NewBatch(partnerSchema)
	for range rows {
		columnar.AppendValue(&b.Columns[0], r.Int64())
		b.Columns[1].AppendBytes(fmt.Appendf(nil, "lab/%016x", r.Uint64()))
	}
	return b
}

func TestPartnersThatSeldomRepeatAreSmallerThanWithADictionary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	const rows = 100_000
	// Half of the rows have one of a few partners, and the others each their own.
	b, busy, rest := columnar.NewBatch(partnerSchema), drawnNames(r, 2000), drawnNames(r, rows)
	for row := range int32(rows) {
		if r.IntN(2) == 0 {
			b.Gather(busy, []int32{r.Int32N(2000)})
		} else {
			b.Gather(rest, []int32{row})
		}
	}
	data := write(t, partnerSchema, WriteOptions{Codec: Zstd, Repeated: allNames(partnerSchema)}, b)
	ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
	// Snappy leaves the random numbers and their indexes as they are.
	for i, o := range []WriteOptions{{Codec: Snappy}, {Codec: Zstd}} {
		m, other := footer(t, data).RowGroups[0].Columns[i].MetaData, footer(t, write(t, partnerSchema, o, b)).RowGroups[0].Columns[i].MetaData
		if indexed := other.TotalCompressedSize; m.DictionaryPageOffset != 0 || m.TotalCompressedSize >= indexed {
			t.Errorf("%s has %d bytes, and a dictionary at %d. Entries and indexes would take %d", m.PathInSchema, m.TotalCompressedSize, m.DictionaryPageOffset, indexed)
		}
	}
}

func TestPartnersThatOftenRepeatKeepTheirDictionary(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	data := write(t, partnerSchema, WriteOptions{Codec: Zstd}, partners(r, drawnNames(r, 5000), 100_000))
	for _, c := range footer(t, data).RowGroups[0].Columns {
		if c.MetaData.DictionaryPageOffset == 0 {
			t.Errorf("%s has no dictionary", c.MetaData.PathInSchema)
		}
	}
}

// fastparquet needs a column of strings to be plain in all pages or in none.
func TestRepeatedStringsStayPlainAndBoundedWhateverComes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	long := drawnNames(r, 100)
	columnar.AppendValue(&long.Columns[0], int64(-1))
	long.Columns[1].AppendBytes([]byte("lab/8" + strings.Repeat("z", 50_000)))
	for name, b := range map[string]*columnar.Batch{
		"one value":                            partners(r, drawnNames(r, 1), 400_000),
		"a value that is too long for a match": partners(r, long, 1000),
		"more than a dictionary holds":         drawnNames(r, maxEntries+5000),
	} {
		data := write(t, partnerSchema, WriteOptions{Codec: Zstd, Repeated: allNames(partnerSchema)}, b)
		ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
		var want, got bounds
		want.add(&b.Columns[1])
		for _, g := range footer(t, data).RowGroups {
			m, both := g.Columns[1].MetaData, columnar.Column{}
			if m.DictionaryPageOffset != 0 {
				t.Errorf("%s: a chunk has a dictionary", name)
			}
			both.Reset(&partnerSchema.Leaves[1])
			both.AppendBytes(m.Statistics.MinValue)
			both.AppendBytes(m.Statistics.MaxValue)
			got.add(&both)
		}
		if string(got.least) > string(want.least) || string(got.greatest) < string(want.greatest) {
			t.Errorf("%s: the bounds are %.30q and %.30q", name, got.least, got.greatest)
		}
	}
}

func TestProseIsStillSearched(t *testing.T) {
	r, words := rand.New(rand.NewPCG(1, 1)), strings.Fields("heterozygous deletion upstream chromosome pathogenic uncertain significance frameshift")
	b := columnar.NewBatch(partnerSchema)
	for row := range int64(20_000) {
		var sentence []byte
		for range 20 {
			sentence = append(append(sentence, words[r.IntN(len(words))]...), ' ')
		}
		columnar.AppendValue(&b.Columns[0], row)
		b.Columns[1].AppendBytes(sentence)
	}
	for _, unique := range []bool{true, false} {
		data := write(t, partnerSchema, WriteOptions{Codec: Zstd, Unique: map[string]bool{"name": unique}}, b)
		if whole := len(b.Columns[1].Data); len(data) > whole/4 { // Huffman codes alone leave half.
			t.Errorf("%d bytes of prose take %d. It has a dictionary: %v", whole, len(data), !unique)
		}
	}
}
