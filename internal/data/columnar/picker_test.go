package columnar_test

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func storeOf(t *testing.T, s *columnar.Schema, b *columnar.Batch) *columnar.RowStore {
	store := columnar.NewRowStore(columnar.PlainLayout(s, s.LeavesOf(nil)))
	ct.Check(t, store.Append(b))
	return store
}

func TestAPickerGivesBackAnyRowsWithTheirCompanions(t *testing.T) {
	r := ct.Seeded(t)
	for range 100 {
		s := ct.RandomSchema(t, r)
		p, got := columnar.Picker{Limit: 1 << r.IntN(20)}, columnar.NewBatch(s)
		for range 3 {
			all, codes := codedBatch(r, s, 1+r.IntN(400))
			store := columnar.NewRowStore(layoutOf(t, s, codes))
			ct.Check(t, store.Append(all))
			p.Use(store)
			for range 8 {
				rows := ct.RandomRows(1+r.IntN(600), all.Rows(), r.Int32N)
				// Each flat column is its own companion, from a batch that has the rows backwards.
				backwards, places := columnar.NewBatch(s), make([]int32, len(rows))
				for i := range rows {
					places[i] = int32(len(rows) - 1 - i)
				}
				slices.Reverse(rows)
				backwards.Gather(all, rows)
				slices.Reverse(rows)
				along := columnar.NewBatch(s)
				var companions []columnar.Companion
				for i := range s.Leaves {
					if s.Leaves[i].MaxRep > 0 {
						along.Columns[i].Gather(&all.Columns[i], rows)
					} else {
						companions = append(companions, columnar.Companion{Dst: &along.Columns[i], Src: &backwards.Columns[i]})
					}
				}
				p.Pick(got.Columns, rows, companions, places)
				ct.SameRows(t, ct.Spell(got), ct.Pick(ct.Spell(all), rows))
				ct.SameRows(t, ct.Spell(along), ct.Spell(got))
				if r.IntN(4) == 0 {
					p.Forget()
				}
			}
		}
	}
}

// numbers returns a nullable column in which the negative ones are NULL.
func numbers(values []int64) (*columnar.Schema, *columnar.Batch) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true})
	b := columnar.NewBatch(s)
	for _, v := range values {
		if v < 0 {
			b.Columns[0].AppendNull()
		} else {
			columnar.AppendValue(&b.Columns[0], v)
		}
	}
	return s, b
}

func TestAPickerCopiesARowOnceUntilItsLimit(t *testing.T) {
	s, all := numbers(make([]int64, 1000))
	r := ct.Seeded(t)
	for limit, keeps := range map[int]bool{1 << 20: true, 4 << 10: false} {
		p, got, dictionaries := columnar.Picker{Limit: limit}, columnar.NewBatch(s), map[*columnar.Dictionary]bool{}
		p.Use(storeOf(t, s, all))
		for range 20 {
			p.Pick(got.Columns, ct.RandomRows(1000, all.Rows(), r.Int32N), nil, nil)
			dictionaries[got.Columns[0].Dictionary] = true
		}
		if entries := got.Columns[0].Dictionary.Len(); entries > all.Rows() || (len(dictionaries) == 1) != keeps {
			t.Errorf("with a limit of %d it made %d dictionaries, the last of %d entries", limit, len(dictionaries), entries)
		}
	}
}

// The encoder takes a vector's indexes as they are, until an equal value, a second NULL, a flat batch or a new chunk is in the way.
func TestAnEncoderOfPickedRowsHasEachValueOnceAndNoOther(t *testing.T) {
	r := ct.Seeded(t)
	for range 500 {
		values := make([]int64, 200)
		for i := range values {
			values[i] = int64(i + 1)
		}
		for range r.IntN(3) {
			values[r.IntN(len(values))] = []int64{-1, 1, -1}[r.IntN(3)]
		}
		s, all := numbers(values)
		p, got := columnar.Picker{Limit: 1 << 20}, columnar.NewBatch(s)
		p.Use(storeOf(t, s, all))
		x, used := columnar.DictionaryEncoder{Limits: columnar.DictionaryLimits{Soft: true}}, map[string]bool{}
		x.Reset(&s.Leaves[0])
		var compacted, scratch columnar.Column
		for range 6 {
			p.Pick(got.Columns, ct.RandomRows(100, all.Rows(), r.Int32N), nil, nil)
			switch r.IntN(20) {
			case 0:
				got.Flatten()
			case 1:
				x.Reset(&s.Leaves[0])
				clear(used)
			}
			present, before := got.Columns[0].Present(0, got.Rows(), &compacted), len(x.Indexes)
			if !x.Add(&present, &scratch) || len(x.Indexes) != before+present.Slots() {
				t.Fatalf("%d values gave %d indexes", present.Slots(), len(x.Indexes)-before)
			}
			for i, index := range x.Indexes[before:] {
				if used[string(present.Bytes(i))] = true; !bytes.Equal(x.Entries().Bytes(int(index)), present.Bytes(i)) {
					t.Fatalf("value %d has the wrong entry", i)
				}
			}
			if x.Len() != len(used) {
				t.Fatalf("%d values have %d entries", len(used), x.Len())
			}
		}
	}
}

func TestAnEncoderTrustsManyDistinctNumbersButNeverStrings(t *testing.T) {
	const distinct = 10_000
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "s", Kind: columnar.String})
	all, got := columnar.NewBatch(s), columnar.NewBatch(s)
	for i := range int64(distinct + 1) { // The last row is like the first.
		columnar.AppendValue(&all.Columns[0], i%distinct)
		all.Columns[1].AppendBytes(strconv.AppendInt(nil, i%distinct, 10))
	}
	for column, want := range []int{distinct + 1, distinct} {
		p, x := columnar.Picker{Limit: 1 << 20}, columnar.DictionaryEncoder{Limits: columnar.DictionaryLimits{Entries: 1 << 20, Bytes: 1 << 20}}
		p.Use(storeOf(t, s, all))
		x.Reset(&s.Leaves[column])
		var scratch columnar.Column
		add := func(c *columnar.Column) {
			before := len(x.Indexes)
			if !x.Add(c, &scratch) {
				t.Fatal("the dictionary is full")
			}
			for i, index := range x.Indexes[before:] {
				if !bytes.Equal(x.Entries().Bytes(int(index)), c.Bytes(i)) {
					t.Fatalf("value %d has the wrong entry", i)
				}
			}
		}
		for row := range int32(all.Rows()) {
			p.Pick(got.Columns, []int32{0, row, row}, nil, nil)
			add(&got.Columns[column])
		}
		add(&all.Columns[column]) // which finds the entries that were trusted
		if x.Len() != want {
			t.Errorf("column %d has %d entries, not %d", column, x.Len(), want)
		}
	}
}
