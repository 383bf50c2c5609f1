package columnar_test

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
)

// codedBatch returns random rows, and codes that foresee some of their values.
func codedBatch(r *rand.Rand, s *columnar.Schema, rows int) (*columnar.Batch, []columnar.Code) {
	b, codes := ct.RandomBatch(r, s, rows), make([]columnar.Code, len(s.Leaves))
	for i := range codes {
		c, code := &b.Columns[i], &codes[i]
		switch width := c.Leaf.Width; {
		case r.IntN(3) == 0:
			code.Apart = r.IntN(2) == 0
		case r.IntN(3) == 0 || width != 0 && width != 4 && width != 8:
			for range 1 + r.IntN(40) {
				code.List = append(code.List, slices.Clone(c.Bytes(r.IntN(c.Slots()))))
			}
		case width > 0:
			code.Bits = 3 + r.IntN(8*min(width, 7)-2)
			code.Base = []int64{0, -5, math.MinInt64, math.MaxInt64 - 2, math.MinInt32, r.Int64()}[r.IntN(6)]
			for slot := range c.Slots() {
				v := code.Base - 2 + r.Int64N(1<<code.Bits+4)
				for at := 0; at < width && !c.Null(slot) && slot%8 > 0; at++ {
					c.Bytes(slot)[at] = byte(v >> (8 * at))
				}
			}
		default:
			for _, letter := range r.Perm(256)[:1+r.IntN(128)>>r.IntN(7)] {
				code.Alphabet = append(code.Alphabet, byte(letter))
			}
			for at := range c.Data {
				if r.IntN(100) > 0 {
					c.Data[at] = code.Alphabet[r.IntN(len(code.Alphabet))]
				}
			}
			for range r.IntN(20) {
				v := c.Bytes(r.IntN(c.Slots()))
				code.List = append(code.List, slices.Clone(v[:min(len(v), r.IntN(33))]))
			}
			code.List, code.Least = append(code.List, nil), r.IntN(3)
			code.Most = code.Least + r.IntN(63)
		}
	}
	return b, codes
}

func layoutOf(t testing.TB, s *columnar.Schema, codes []columnar.Code) *columnar.Layout {
	l, err := columnar.NewLayout(s, s.LeavesOf(nil), codes)
	ct.Check(t, err)
	return l
}

func TestARowStoreGivesBackAnyRowsUnderAnyCodesAlsoAfterTheyHaveTravelled(t *testing.T) {
	r := ct.Seeded(t)
	for range 400 {
		s := ct.RandomSchema(t, r)
		first, codes := codedBatch(r, s, 1+r.IntN(300))
		l := layoutOf(t, s, codes[:len(codes)*min(r.IntN(8), 1)])
		store, copied := columnar.NewRowStore(l), columnar.NewRowStore(l)
		store.Expect(r.IntN(500), r.IntN(1<<14), r.IntN(1<<16))
		var all []string
		for _, b := range []*columnar.Batch{first, ct.RandomBatch(r, s, 1+r.IntN(100)), first} {
			ct.Check(t, store.Append(b))
			all = append(all, ct.Spell(b)...)
		}
		rows, got := ct.RandomRows(300, len(all), r.Int32N), columnar.NewBatch(s)
		store.Gather(got.Columns, rows)
		ct.SameRows(t, ct.Spell(got), ct.Pick(all, rows))
		for i, row := range rows {
			if size := store.RowSize(int(row)); size < got.RowSize(i)-len(s.Leaves) || size > store.WidestFrom(int(row)) { // A level is a byte.
				t.Fatalf("a row of %d bytes is said to have %d, and at most %d", got.RowSize(i), size, store.WidestFrom(int(row)))
			}
		}

		sent, received := l.NewBatch(), l.NewBatch()
		store.GatherPacked(sent.Columns, rows)
		ct.Check(t, received.AppendFrame(new(columnar.Packer).Frame(sent, r.IntN(2) == 0)))
		ct.Check(t, copied.AppendPacked(received))
		columns, again := r.Perm(len(s.Leaves))[:1+r.IntN(len(s.Leaves))], ct.RandomRows(200, len(rows), r.Int32N)
		some, want := &columnar.Batch{Columns: make([]columnar.Column, len(columns))}, new(columnar.Batch)
		for i, column := range columns {
			some.Columns[i].Reset(&s.Leaves[column])
			want.Columns = append(want.Columns, got.Columns[column])
		}
		copied.Select(columns).Gather(some.Columns, again)
		ct.SameRows(t, ct.Spell(some), ct.Pick(ct.Spell(want), again))
	}
}

func TestAViewOfDictionaryVectorsHasTheRecordsOfTheirValues(t *testing.T) {
	r := ct.Seeded(t)
	for range 300 {
		s := ct.RandomSchema(t, r)
		entries, codes := codedBatch(r, s, 1+r.IntN(30))
		l, vectors, dictionaries := layoutOf(t, s, codes), columnar.NewBatch(s), make([]columnar.Dictionary, len(s.Leaves))
		var packer columnar.RowPacker
		for try := range 3 { // The second has the dictionaries of the first, and the third has others.
			if try == 2 {
				entries, dictionaries = ct.RandomBatch(r, s, 1+r.IntN(30)), make([]columnar.Dictionary, len(s.Leaves))
			}
			rows, flat, want := ct.RandomRows(400, entries.Rows(), r.Int32N), columnar.NewBatch(s), l.NewBatch()
			flat.Gather(entries, rows)
			for i, c := range flat.Columns {
				if vectors.Columns[i] = c; c.Leaf.MaxRep == 0 {
					dictionaries[i] = columnar.Dictionary{Entries: entries.Columns[i], Longest: len(entries.Columns[i].Data)}
					vectors.Columns[i] = columnar.Column{Leaf: c.Leaf, Def: c.Def, Dictionary: &dictionaries[i], Indexes: rows}
				}
			}
			got, err := packer.View(l, nil, vectors)
			ct.Check(t, errors.Join(err, new(columnar.RowPacker).Pack(l, want.Columns, flat)))
			if !slices.Equal((&columnar.Batch{Columns: got}).Frame(nil, 0, len(rows)), want.Frame(nil, 0, len(rows))) {
				t.Fatal("the packed rows differ")
			}
		}
	}
}

func TestValuesAreGatheredFromAColumnThatNoCacheHolds(t *testing.T) {
	const rows = 300_000
	r, s := ct.Seeded(t), columnar.Flat(columnar.Spec{Name: "v", Kind: columnar.Int, Width: 4})
	all := columnar.NewBatch(s)
	for row := range int32(rows) {
		columnar.AppendValue(&all.Columns[0], row)
	}
	for range 50 {
		chosen, got := ct.RandomRows(300, rows, r.Int32N), columnar.NewBatch(s)
		if got.Gather(all, chosen); !slices.Equal(columnar.Values[int32](&got.Columns[0]), chosen) {
			t.Fatalf("%d rows are gathered wrongly", len(chosen))
		}
	}
}

func TestALearntCodeTakesFewBitsMoreThanItsValuesHaveOrElseItsColumnIsApart(t *testing.T) {
	var r *rand.Rand
	letters := func(alphabet string, n int) (text string) {
		for range n {
			text += string(alphabet[r.IntN(len(alphabet))])
		}
		return text
	}
	words := strings.Fields("the quick brown foxes jumped over several lazy sleeping dogs before breakfast")
	text, number := columnar.Spec{Name: "v", Kind: columnar.String}, columnar.Spec{Name: "v", Kind: columnar.Int, Width: 8, Nullable: true}
	const apart = -1
	for name, c := range map[string]struct {
		spec  columnar.Spec
		next  func() any
		bytes float64
	}{
		"a few words":             {text, func() any { return words[r.IntN(len(words))] }, 1},
		"a prefix and hex digits": {text, func() any { return words[r.IntN(3)] + "/ID-" + letters("0123456789abcdef", 8) }, 5},
		"bases":                   {text, func() any { return letters("ACGT", 40) }, 11},
		"a range":                 {number, func() any { return 1e15 + r.Int64N(1<<22) }, 3.1},
		"a range and a sentinel":  {number, func() any { return min(r.Int64N(1000)-5, 0)<<50 + r.Int64N(1<<14) }, 2.1},
		"random numbers":          {number, func() any { return int64(r.Uint64()) }, 9},
		"mostly NULL":             {number, func() any { return []any{r.Int64N(1 << 50), nil}[min(r.IntN(10), 1)] }, apart},
		"prose": {text, func() any {
			var prose string
			for range 30 {
				prose += words[r.IntN(len(words))] + " "
			}
			return prose
		}, apart},
	} {
		r = rand.New(rand.NewPCG(1, 2))
		s := columnar.Flat(c.spec)
		sample, rest := columnar.NewBatch(s), columnar.NewBatch(s)
		for i := range 8000 {
			column := &[]*columnar.Batch{sample, rest}[i%2].Columns[0]
			switch v := c.next().(type) {
			case string:
				column.AppendBytes([]byte(v))
			case int64:
				columnar.AppendValue(column, v)
			default:
				column.AppendNull()
			}
		}
		code := columnar.Learn(&sample.Columns[0])
		store := columnar.NewRowStore(layoutOf(t, s, []columnar.Code{code}))
		ct.Check(t, store.Append(rest))
		size := float64(len(store.Packed().Columns[0].Data)) / float64(rest.Rows())
		if _, isApart := store.Apart(0); isApart != (c.bytes == apart) || !isApart && size > c.bytes {
			t.Errorf("%s: a value takes %.2f bytes under %+v", name, size, code)
		}
	}
}

func TestAnyColumnHasACodeThatFitsIt(t *testing.T) {
	r := ct.Seeded(t)
	for range 200 {
		s := ct.RandomSchema(t, r)
		b, codes := codedBatch(r, s, 1+r.IntN(400))
		for i := range codes {
			codes[i] = columnar.Learn(&b.Columns[i])
		}
		store, got, rows := columnar.NewRowStore(layoutOf(t, s, codes)), columnar.NewBatch(s), ct.RandomRows(100, b.Rows(), r.Int32N)
		ct.Check(t, store.Append(b))
		store.Gather(got.Columns, rows)
		ct.SameRows(t, ct.Spell(got), ct.Pick(ct.Spell(b), rows))
	}
}

func TestARecordThatIsCutShortOrLengthenedIsRefused(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "a", Kind: columnar.String}, columnar.Spec{Name: "b", Kind: columnar.String, Nullable: true})
	b := columnar.NewBatch(s)
	for _, code := range []columnar.Code{{}, {List: [][]byte{[]byte("other")}}, {List: [][]byte{nil}, Alphabet: []byte("abc"), Most: 20}} {
		l := layoutOf(t, s, []columnar.Code{code, code})
		b.Reset()
		b.Columns[0].AppendBytes([]byte("abcabcabc"))
		b.Columns[1].AppendBytes([]byte("cbacba"))
		whole := l.NewBatch()
		ct.Check(t, new(columnar.RowPacker).Pack(l, whole.Columns, b))
		record := whole.Columns[0].Data
		for n := range len(record) + 2 {
			damaged := l.NewBatch()
			damaged.Columns[0].AppendBytes(append(slices.Clone(record), 0)[:n])
			if err := columnar.NewRowStore(l).AppendPacked(damaged); (err == nil) != (n == len(record)) {
				t.Errorf("%d bytes of %d under %+v: %v", n, len(record), code, err)
			}
		}
	}
}

// Whatever a store accepts must be valid rows. Under the race detector, a load beyond a buffer fails too.
func FuzzRecords(f *testing.F) {
	drawn := func(t testing.TB, seed uint8) (*columnar.Schema, *columnar.Batch, *columnar.Layout) {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		s := ct.RandomSchema(t, r)
		b, codes := codedBatch(r, s, 6)
		return s, b, layoutOf(t, s, codes)
	}
	for seed := range uint8(60) {
		_, b, l := drawn(f, seed)
		packed := l.NewBatch()
		ct.Check(f, new(columnar.RowPacker).Pack(l, packed.Columns, b))
		f.Add(seed, packed.Frame(nil, 0, packed.Rows()))
		f.Add(seed, new(columnar.Packer).Pack(packed, 1<<30))
	}
	f.Fuzz(func(t *testing.T, seed uint8, frame []byte) {
		s, _, l := drawn(t, seed)
		packed, store, b := l.NewBatch(), columnar.NewRowStore(l), columnar.NewBatch(s)
		if packed.AppendFrame(frame) != nil || store.AppendPacked(packed) != nil {
			return
		}
		rows := make([]int32, store.Rows())
		for i := range rows {
			rows[i] = int32(i)
		}
		if store.Gather(b.Columns, rows); b.Size() > store.SizeOf(rows)+len(rows)*len(s.Leaves) {
			t.Fatalf("%d bytes have come of %d", b.Size(), store.SizeOf(rows))
		}
		ct.Check(t, columnar.NewBatch(s).AppendFrame(b.Frame(nil, 0, b.Rows())))
		w, err := parquet.NewWriter(io.Discard, s, parquet.WriteOptions{})
		ct.Check(t, err)
		ct.Check(t, errors.Join(w.Write(b), w.Close()))
	})
}
