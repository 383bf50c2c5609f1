package key

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// table returns a schema with one column for each leaf, named a, b and so on.
func table(leaves ...columnar.Leaf) *columnar.Schema {
	s := &columnar.Schema{Leaves: leaves}
	for i := range leaves {
		s.Fields = append(s.Fields, columnar.Field{Name: string(rune('a' + i)), First: i, End: i + 1, Type: "some type"})
	}
	return s
}

func decimal(physical format.Type, width, scale int) columnar.Leaf {
	return columnar.Leaf{Kind: columnar.Decimal, Physical: physical, Width: width, Scale: scale}
}

func timestamp(unit int64) columnar.Leaf {
	return columnar.Leaf{Kind: columnar.Timestamp, Physical: format.Int64, Width: 8, Unit: unit}
}

var (
	int32s  = columnar.Leaf{Kind: columnar.Int, Physical: format.Int32, Width: 4}
	int64s  = columnar.Leaf{Kind: columnar.Int, Physical: format.Int64, Width: 8}
	uint32s = columnar.Leaf{Kind: columnar.Uint, Physical: format.Int32, Width: 4}
	uint64s = columnar.Leaf{Kind: columnar.Uint, Physical: format.Int64, Width: 8}
	strs    = columnar.Leaf{Kind: columnar.String, Physical: format.ByteArray, MaxDef: 1}
	int96s  = columnar.Leaf{Physical: format.Int96, Width: 12}
)

// stored returns a value as a leaf holds it, or nil if it cannot.
func stored(l *columnar.Leaf, value *big.Rat) []byte {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(l.Decimals())), nil)
	scaled := new(big.Rat).Mul(value, new(big.Rat).SetInt(unit))
	if !scaled.IsInt() {
		return nil
	}
	n, width := scaled.Num(), l.Width
	if l.Physical == format.Int96 {
		days, rest := new(big.Int).DivMod(n, nanosecondsPerDay, new(big.Int))
		if days.BitLen() > 30 {
			return nil
		}
		return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, rest.Uint64()), uint32(days.Int64()+2_440_588))
	}
	if width == 0 {
		width = n.BitLen()/8 + 2
	}
	size := new(big.Int).Lsh(one, uint(8*width))
	least := new(big.Int)
	if l.Kind != columnar.Uint {
		least.Neg(least.Rsh(size, 1))
	}
	if n.Cmp(least) < 0 || n.Cmp(new(big.Int).Add(least, size)) >= 0 {
		return nil
	}
	b := new(big.Int).Mod(n, size).FillBytes(make([]byte, width))
	if !l.BigEndian() {
		slices.Reverse(b)
	}
	return b
}

func equal(a *Keys, i int, b *Keys, j int) bool {
	return !a.Null[i] && !b.Null[j] && a.Hashes[i] == b.Hashes[j] && (a.Words() || string(a.Bytes(i)) == string(b.Bytes(j)))
}

func TestEveryPairOfTypesComparesByValue(t *testing.T) {
	var values []*big.Rat
	for v := range strings.FieldsSeq(`0 1 -1 10 100 -100 0.5 -0.5 0.01 1.5 1.001 -1.000001 0.000000001 255 -256 2147483647
		2147483648 -2147483648 4294967295 4294967296 9223372036854775807 9223372036854775808 -9223372036854775808
		18446744073709551615 18446744073709551616 92233720368547758.07 100000000000 -1e30 1e30`) {
		value, _ := new(big.Rat).SetString(v)
		values = append(values, value)
	}
	for _, leaves := range [][]columnar.Leaf{
		{
			int32s, int64s, uint32s, uint64s, decimal(format.Int32, 4, 2), decimal(format.Int64, 8, 2), decimal(format.Int64, 8, 18),
			decimal(format.FixedLenByteArray, 5, 3), decimal(format.FixedLenByteArray, 8, 0), decimal(format.FixedLenByteArray, 8, 20),
			decimal(format.FixedLenByteArray, 16, 6), decimal(format.FixedLenByteArray, 32, 30), decimal(format.ByteArray, 0, 2),
		},
		{timestamp(1), timestamp(1e3), timestamp(1e6), int96s},
	} {
		for _, left := range leaves {
			for _, right := range leaves {
				compareAll(t, [2]*columnar.Schema{table(left), table(right)}, values)
			}
		}
	}
}

func compareAll(t *testing.T, schemas [2]*columnar.Schema, values []*big.Rat) {
	formats, err := Pair(schemas[0], schemas[1], []string{"a"}, 7)
	if err != nil {
		t.Fatal(err)
	}
	var held [2][]*big.Rat
	var keys [2]Keys
	for side, s := range schemas {
		b := columnar.NewBatch(s)
		for _, v := range values {
			if data := stored(&s.Leaves[0], v); data != nil {
				b.Columns[0].AppendBytes(data)
				held[side] = append(held[side], v)
			}
		}
		formats[side].Read(b, &keys[side])
	}
	for i, l := range held[0] {
		for j, r := range held[1] {
			if got := equal(&keys[0], i, &keys[1], j); got != (l.Cmp(r) == 0) {
				t.Errorf("%v as %+v equals %v as %+v: %v", l, schemas[0].Leaves[0], r, schemas[1].Leaves[0], got)
			}
		}
	}
}

func TestSeveralColumnsAndNulls(t *testing.T) {
	s := table(strs, strs, int32s)
	formats, err := Pair(s, s, []string{"a", "b", "c"}, 1)
	if err != nil {
		t.Fatal(err)
	}
	b := columnar.NewBatch(s)
	rows := [][2]string{{"ab", "c"}, {"a", "bc"}, {"", "abc"}, {"NULL", "abc"}, {"ab", "c"}}
	for _, row := range rows {
		for i, v := range row {
			if v == "NULL" {
				b.Columns[i].AppendNull()
			} else {
				b.Columns[i].AppendBytes([]byte(v))
			}
		}
		columnar.AppendValue(&b.Columns[2], int32(-4))
	}
	var k Keys
	formats[0].Read(b, &k)
	for i := range rows {
		for j := range rows {
			if want := rows[i] == rows[j] && rows[i][0] != "NULL"; equal(&k, i, &k, j) != want {
				t.Errorf("%q and %q: want %v", rows[i], rows[j], want)
			}
		}
	}
	if got := formats[0].Text(b, 0); got != "ab, c, -4" {
		t.Errorf("the text is %q", got)
	}
	if n := testing.AllocsPerRun(10, func() { formats[0].Read(b, &k) }); n > 0 {
		t.Errorf("%v allocations for a batch", n)
	}
}

func TestKeysThatCannotBeComparedAreNamed(t *testing.T) {
	instants := timestamp(1)
	instants.UTC = true
	floats := columnar.Leaf{Kind: columnar.Float, Physical: format.Double, Width: 8}
	for _, c := range []struct {
		left, right columnar.Leaf
		on          []string
		want        string
	}{
		{int64s, strs, []string{"a"}, `"a" cannot be compared`},
		{instants, timestamp(1), []string{"a"}, `"a" cannot be compared`},
		{floats, floats, []string{"a"}, "cannot be a key"},
		{int64s, int64s, []string{"z"}, `left table has no column "z"`},
		{int64s, int64s, []string{"a", "a"}, "named twice"},
		{int64s, int64s, nil, "no key"},
	} {
		if _, err := Pair(table(c.left), table(c.right), c.on, 0); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestPatternedKeysSpreadOverBothHalvesOfTheHash(t *testing.T) {
	const keys, bins = 1 << 16, 256
	for shift := range 48 {
		var high, low [bins]float64
		for i := range uint64(keys) {
			h := permute(i << shift)
			high[h>>56]++
			low[uint32(h)>>24]++
		}
		if most := math.Max(slices.Max(high[:]), slices.Max(low[:])); most > 1.35*keys/bins {
			t.Errorf("multiples of 2^%d put %v keys in one bin", shift, most)
		}
	}
}

func TestAColumnOfTheNullTypeMatchesNothing(t *testing.T) {
	nothing := table(columnar.Leaf{Kind: columnar.Null, Physical: format.Int32, Width: 4, MaxDef: 1})
	for _, other := range []*columnar.Schema{nothing, table(int64s), table(strs)} {
		formats, err := Pair(nothing, other, []string{"a"}, 1)
		if err != nil {
			t.Fatal(err)
		}
		b := columnar.NewBatch(nothing)
		b.Columns[0].AppendNull()
		var keys Keys
		if formats[0].Read(b, &keys); !keys.Null[0] {
			t.Error("a null may match")
		}
	}
}

func TestAKeyDoesNotDependOnHowItsColumnsAreHeld(t *testing.T) {
	texts := []string{"", "\x00", "a", "ab", "seven..", "eight...", strings.Repeat("long", 70), "z"}
	s := table(strs, int32s, strs)
	formats, err := Pair(s, s, []string{"a", "b", "c"}, 7)
	if err != nil {
		t.Fatal(err)
	}
	entries := columnar.NewBatch(s)
	for i, text := range texts {
		entries.Columns[0].AppendBytes([]byte(text))
		columnar.AppendValue(&entries.Columns[1], int32(-i))
		entries.Columns[2].AppendBytes([]byte(text))
	}
	for _, rows := range []int{5, 512} { // fewer than the entries, and every combination of them
		b := columnar.NewBatch(s)
		for i := range b.Columns {
			indexes := make([]int32, rows)
			for row := range indexes {
				indexes[row] = int32((row>>(3*i) + 3*i) % len(texts))
			}
			ct.Refer(&b.Columns[i], &entries.Columns[i], indexes)
		}
		var encoded, flat Keys
		formats[0].Read(b, &encoded)
		b.Flatten()
		formats[1].Read(b, &flat)
		for i := range rows {
			for j := range rows {
				if equal(&encoded, i, &flat, j) != (i == j) {
					t.Fatalf("rows %d and %d have the keys %q and %q", i, j, encoded.Bytes(i), flat.Bytes(j))
				}
			}
		}
	}
}

func TestAKeyOfOneStringIsTheSameFromAnyColumn(t *testing.T) {
	texts, indexes := []string{"sixteen bytes..\x00", "sixteen bytes...", "", "a", "sixteen bytes..", "a\x00", strings.Repeat("long", 70)}, []int32{1, 0, 1, 2, 3, 4, 5, 6, 2}
	read := func(width int, indexes []int32, flat bool) *Keys {
		s := columnar.Flat(columnar.Spec{Name: "a", Kind: columnar.Binary})
		s.Leaves[0].Width = width
		entries, b, keys := columnar.NewBatch(s), columnar.NewBatch(s), new(Keys)
		for _, text := range texts[:slices.Max(indexes)+1] {
			entries.Columns[0].AppendBytes([]byte(text))
		}
		if ct.Refer(&b.Columns[0], &entries.Columns[0], indexes); flat {
			b.Flatten()
		}
		Of(s, []int{0}, s, []int{0}, 7).Read(b, keys)
		return keys
	}
	want := read(0, indexes, true)
	for way, got := range []*Keys{want, read(0, indexes, false), read(16, indexes[:3], true), read(16, indexes[:3], false)} {
		for i := range got.Hashes {
			for j := range indexes {
				if equal(got, i, want, j) != (indexes[i] == indexes[j]) {
					t.Errorf("in way %d, rows %d and %d have the keys %q and %q", way, i, j, got.Bytes(i), want.Bytes(j))
				}
			}
		}
	}
}
