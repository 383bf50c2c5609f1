package where

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// What a filter means is held to DuckDB by TestRandomFiltersAndPartitionings, in test/endtoend.

var schema = columnar.Flat(
	columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "f", Kind: columnar.Float, Width: 8},
	columnar.Spec{Name: "s", Kind: columnar.String}, columnar.Spec{Name: "day", Kind: columnar.Date}, columnar.Spec{Name: "at", Kind: columnar.Timestamp},
)

// In these, the position of the fault is marked with ^.
var refused = []string{
	" ^", "^n", "n =^", "n = 1 ^n", "n = 1 AND^", "(n = 1^", "n = 1^)", "s = 'é' OR ^colour = 1", "n = ^f", "1 = ^1", "n ^+ 1 = 2", "^abs(n) = 1", "^s.a = 1",
	"s ^LIKE 'a%'", "s = ^'a", `s = ^"a"`, "n IN (^)", "n IN (1^;", "n IS ^TRUE", "n BETWEEN 1 ^OR 2", "n = ^--1", "n = ^0x10", "n = ^1_000", "n = 1^::INT", "n = '1'::^INT",
	"s = ^1", "n = ^'1.5'", "n = ^TRUE", "n = ^1e16", "n IN (1e0, ^9007199254740993)", "n = ^0.00000000000000000000001", "f = ^1e999", "f = ^-1105600848615112640.", "f = ^0.12345678901234567890123456789012345678",
	"day = ^'2023-02-29'", "day = ^'2024-02-29 12:00'", "day = ^20240229", "day > ^'epoch'", "at > ^'2024-02-29'", "at > ^TIMESTAMP '2024-02-29 00:00:00+00'",
	"at > ^'2024-02-29 00:00:00.1234567+00'",
	"^(n) = 1", "n = ^(1)", "n = 1 /^* a */", "n = ^CAST('1' AS DOUBLE)", "n ^IN (SELECT n FROM t)",
}

func TestWhatIsRefusedHasItsPosition(t *testing.T) {
	for _, marked := range refused {
		before, after, _ := strings.Cut(marked, "^")
		if _, err := Compile(before+after, schema, nil); !strings.HasPrefix(fmt.Sprint(err), fmt.Sprintf("at position %d ", 1+len([]rune(before)))) {
			t.Errorf("%s: %v", marked, err)
		}
	}
}

func FuzzCompile(f *testing.F) {
	for _, marked := range refused {
		f.Add(strings.ReplaceAll(marked, "^", ""))
	}
	f.Fuzz(func(_ *testing.T, expression string) {
		filter, _ := Compile(expression, schema, nil)
		filter.Reject(nil, columnar.NewBatch(schema))
	})
}

func TestALongListIsPackedAndKeepsItsItems(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(s)
	var even []string
	var odd []int32
	for n := int64(0); n < 10_000; n += 2 {
		columnar.AppendValue(&b.Columns[0], n)
		columnar.AppendValue(&b.Columns[0], n+1)
		even, odd = append(even, fmt.Sprint(n)), append(odd, int32(n+1))
	}
	filter := must(Compile("n IN ("+strings.Join(even, ",")+")", s, nil))
	if nodes := len(filter.root.predicate.condition.Args); nodes > 10 {
		t.Errorf("it keeps %d nodes for %d items", nodes, len(even))
	}
	if got := filter.Reject(nil, b); !slices.Equal(got, odd) {
		t.Errorf("it rejects %d rows, which are not the odd ones", len(got))
	}
}

func TestAGeneratedFilterMayNestDeeply(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(s)
	for n := range int64(3) {
		columnar.AppendValue(&b.Columns[0], n)
	}
	for before, after := range map[string]string{"(": " OR n=2)", "n=2 OR (": ")"} {
		nested := func(n int) string { return strings.Repeat(before, n) + "n=0" + strings.Repeat(after, n) }
		if got := must(Compile(nested(15000), s, nil)).Reject(nil, b); !slices.Equal(got, []int32{1}) { // more than a flag holds
			t.Errorf("%s rejects the rows %v", nested(2), got)
		}
		if _, err := Compile(nested(1e6), s, nil); !strings.Contains(fmt.Sprint(err), "the limit") {
			t.Errorf("%s: %v", nested(2), err)
		}
	}
}

// In a query's WHERE, the casts of these values would overflow.
func TestNoStoredValueMakesAFilterFail(t *testing.T) {
	elements := columnar.Flat(columnar.Spec{Name: "end", Kind: columnar.Date}, columnar.Spec{Name: "tiny", Kind: columnar.Int, Width: 1},
		columnar.Spec{Name: "ms", Kind: columnar.Int, Width: 8}).Elements()
	elements[3].ConvertedType.Set(deprecated.TimestampMillis)
	s := must(columnar.NewSchema(elements))
	b := columnar.NewBatch(s)
	for _, sign := range []int32{-1, 1} {
		columnar.AppendValue(&b.Columns[0], sign*2e9)
		columnar.AppendValue(&b.Columns[1], sign*2e9)
		columnar.AppendValue(&b.Columns[2], int64(sign)*9e18)
	}
	for _, expression := range []string{"end > TIMESTAMP '9999-12-31 12:00'", "tiny >= 0.5", "NOT ms < '2024-02-29 00:00:00.0005'"} {
		if got := must(Compile(expression, s, nil)).Reject(nil, b); !slices.Equal(got, []int32{0}) {
			t.Errorf("%s rejects the rows %v", expression, got)
		}
	}
}

func TestGoroutinesShareAFilterOnDictionariesOfAnySize(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "s", Kind: columnar.String, Nullable: true})
	entries := &columnar.NewBatch(s).Columns[0]
	entries.AppendNull()
	for n := 1; n < 100; n++ {
		entries.AppendBytes(fmt.Append(nil, n))
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, own := range []*columnar.Schema{nil, columnar.Flat(columnar.Spec{Name: "s", Kind: columnar.Int, Width: 8, Nullable: true})} {
		filter := must(Compile("s NOT IN ('7', '8') AND s <> '9'", s, own))
		for _, n := range []int{0, 50, 99, 5000, 5000} {
			goroutines.Go(func() {
				var rows, want []int32
				for row := range int32(n) {
					if rows = append(rows, row%100); slices.Contains([]int32{0, 7, 8, 9}, row%100) {
						want = append(want, row)
					}
				}
				b := columnar.NewBatch(s)
				columnartest.Refer(&b.Columns[0], entries, rows)
				if got := filter.Reject(nil, b); !slices.Equal(got, want) {
					t.Errorf("of %d rows, %v are rejected", n, got)
				}
			})
		}
	}
}

func TestRowGroupsThatCannotPassAreRuledOut(t *testing.T) {
	var file bytes.Buffer
	stored := schema.Select(0, 1)
	w, err := parquet.NewWriter(&file, stored, parquet.WriteOptions{})
	if err != nil {
		t.Fatal(err)
	}
	// The groups have 0 and 9, 10 and 19, and NULLs.
	for first := int64(0); first < 30; first += 10 {
		b := columnar.NewBatch(stored)
		for _, n := range []int64{first, first + 9} {
			if columnar.AppendValue(&b.Columns[1], float64(n)); n < 20 {
				columnar.AppendValue(&b.Columns[0], n)
			} else {
				b.Columns[0].AppendNull()
			}
		}
		group := w.NewRowGroupWriter()
		err = errors.Join(err, group.Write(b), group.Close())
	}
	s, openErr := store.Open(t.Context(), t.TempDir())
	if err := errors.Join(err, openErr, w.Close(), s.Put(t.Context(), "a", file.Bytes())); err != nil {
		t.Fatal(err)
	}
	f, err := parquet.Open(t.Context(), s, store.Object{Key: "a", Size: int64(file.Len())})
	if err != nil {
		t.Fatal(err)
	}
	table := schema.Nullable(3, 4)
	view, err := f.View(table, map[int][]byte{2: []byte("chr1")})
	if err != nil {
		t.Fatal(err)
	}
	for expression, want := range map[string][]int{
		"n = 9": {0}, "n > 9": {1}, "n >= 9": {0, 1}, "n < 9.5": {0}, "n IN (-1, 15, 25)": {1}, "n NOT BETWEEN 0 AND 10": {1}, "n <> 5": {0, 1},
		"n IS NULL": {2}, "NOT (n IS NULL OR n < 10)": {1}, "n NOT IN (1, NULL)": nil, "f < 5": {0}, "f > 100": {0, 1, 2}, "f BETWEEN 15 AND 100": {1, 2},
		"s = 'chr1'": {0, 1, 2}, "s <> 'chr1' OR n = 0": {0}, "day > '2024-02-29'": nil, "day IS NULL": {0, 1, 2},
	} {
		filter, err := Compile(expression, table, nil)
		if err != nil {
			t.Fatal(err)
		}
		var got []int
		for group, may := range filter.MayPass(view) {
			if may {
				got = append(got, group)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s leaves the groups %v, not %v", expression, got, want)
		}
	}
}
