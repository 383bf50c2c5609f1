package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/key"
)

// keysOf makes keys of a kind from numbers, of which 0 stands for NULL.
func keysOf(t testing.TB, kind columnar.Kind, numbers []int64) *key.Keys {
	s := columnar.Flat(columnar.Spec{Name: "k", Kind: kind, Width: 8, Nullable: true})
	formats, err := key.Pair(s, s, []string{"k"}, 3)
	if err != nil {
		t.Fatal(err)
	}
	b := columnar.NewBatch(s)
	for _, n := range numbers {
		switch c := &b.Columns[0]; {
		case n == 0:
			c.AppendNull()
		case kind == columnar.Int:
			columnar.AppendValue(c, n)
		default:
			c.AppendBytes(fmt.Append(nil, n))
		}
	}
	keys := new(key.Keys)
	formats[0].Read(b, keys)
	return keys
}

func draw(n int, below int64) []int64 {
	random := rand.New(rand.NewPCG(uint64(n), 1))
	numbers := make([]int64, n)
	for i := range numbers {
		numbers[i] = random.Int64N(below)
	}
	return numbers
}

func rowsOf(g *Groups, key int32) (rows []int32) {
	_ = g.Match([]int32{None, key}, 2, new(Pairs), func(p Pairs) error {
		rows = append(rows, p.Rows...)
		return nil
	})
	return rows
}

func TestFindsWhatAMapFinds(t *testing.T) {
	for _, rows := range []int{0, 1, 2, 100, 3000} {
		for _, variant := range []string{"words", "strings", "strings whose hashes collide"} {
			kind := columnar.String
			if variant == "words" {
				kind = columnar.Int
			}
			built, sought := draw(rows, 1000), draw(2000, 1200)
			for i := range built {
				built[i]++ // a row with a NULL key is never held
			}
			build, probe := keysOf(t, kind, built), keysOf(t, kind, sought)
			if variant == "strings whose hashes collide" {
				for _, hashes := range [][]uint64{build.Hashes, probe.Hashes} {
					for i := range hashes {
						hashes[i] |= ^uint64(3) // which also makes the search wrap around
					}
				}
			}
			want := map[int64][]int32{}
			for row, n := range built {
				want[n] = append(want[n], int32(row))
			}
			set := NewSet(0)
			keyOf := set.Add(nil, build)
			groups := NewGroups(keyOf, set.Len(), []Range{{0, int32(rows)}})
			for i, number := range set.Find(nil, probe) {
				if got := rowsOf(groups, number); !slices.Equal(got, want[sought[i]]) {
					t.Fatalf("%d %s: key %d has rows %v, want %v", rows, variant, sought[i], got, want[sought[i]])
				}
			}
		}
	}
}

func TestAKeysRowsComeInTheOrderGiven(t *testing.T) {
	groups := NewGroups([]int32{0, 2, 0, 0, 2}, 3, []Range{{3, 5}, {0, 3}})
	for key, want := range [][]int32{{3, 0, 2}, nil, {4, 1}} {
		if got := rowsOf(groups, int32(key)); !slices.Equal(got, want) {
			t.Errorf("key %d has rows %v, want %v", key, got, want)
		}
	}
}

// BenchmarkSet numbers the keys of a table the size of one rank's in the main job, and then probes it.
func BenchmarkSet(b *testing.B) {
	const rows, chunk = 900_000, 4096
	for name, kind := range map[string]columnar.Kind{"words": columnar.Int, "strings": columnar.String} {
		chunks := func(below int64) (all []*key.Keys) {
			for numbers := range slices.Chunk(draw(rows, below), chunk) {
				all = append(all, keysOf(b, kind, numbers))
			}
			return all
		}
		var x *Set
		var numbers []int32
		run := func(what string, all []*key.Keys, add bool) {
			b.Run(name+"/"+what, func(b *testing.B) {
				for b.Loop() {
					if add {
						x = NewSet(rows)
					}
					for _, keys := range all {
						numbers = x.number(numbers[:0], keys, add)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/key")
			})
		}
		zipf := make([]int64, rows)
		for i := range zipf {
			zipf[i] = int64(math.Pow(2e9, rand.Float64()))
		}
		var wave []*key.Keys
		for numbers := range slices.Chunk(zipf, chunk) {
			wave = append(wave, keysOf(b, kind, numbers))
		}
		run("wave", wave, true)
		run("add", chunks(8*rows), true)
		run("present", chunks(8*rows), false)
		run("absent", chunks(1000*rows), false)
	}
}
