package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep/locksteptest"
)

type pair struct {
	A       int64   `parquet:"sample_a"`
	B       int64   `parquet:"sample_b"`
	Kinship float64 `parquet:"kinship"`
}

func TestTheFamiliesAreThoseOfUnionFindAlsoAfterKills(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, pairs := rand.New(rand.NewPCG(seed, 0)), make([]pair, 3000)
	for i := range pairs {
		pairs[i] = pair{random.Int64N(4000) - 100, random.Int64N(4000) - 100, random.Float64() / 4}
	}
	table := t.TempDir()
	for i, part := range slices.Collect(slices.Chunk(pairs, 1000)) {
		check(t, parquet.WriteFile(filepath.Join(table, fmt.Sprint(i, ".parquet")), part))
	}
	kills := []locksteptest.Kill{{Rank: 1, Round: 1, BeforeStep: true}, {Rank: 0, Round: 1}}
	job := locksteptest.Run(t, relatives, locksteptest.Options{Ranks: 5, Args: []byte(table), Kills: kills})
	result, err := job.Wait()
	check(t, err)

	got := families(t, job.Out)
	if want := unionFind(pairs); !maps.Equal(got, want) || result.RowsOut != int64(len(want)) || result.RoundsRedone > 0 {
		t.Errorf("after %d redos it wrote %d rows, which are not the %d of union-find", result.RoundsRedone, result.RowsOut, len(want))
	}
}

func TestATableWithOtherColumnsFailsTheJob(t *testing.T) {
	file := filepath.Join(t.TempDir(), "members.parquet")
	check(t, parquet.WriteFile(file, []member{{1, 1}}))
	if _, err := locksteptest.Run(t, relatives, locksteptest.Options{Ranks: 2, Args: []byte(file)}).Wait(); err == nil || !strings.Contains(err.Error(), "no column") {
		t.Errorf("the job ended with %v", err)
	}
}

func TestAValueIsReadAsTheNumberThatItIsOrFailsTheJob(t *testing.T) {
	type (
		optional struct {
			A       *uint32 `parquet:"sample_a"`
			B       float64 `parquet:"sample_b"`
			Kinship float32 `parquet:"kinship"`
		}
		decimal struct {
			A       int64 `parquet:"sample_a"`
			B       int64 `parquet:"sample_b"`
			Kinship int32 `parquet:"kinship,decimal(2:4)"`
		}
	)
	large := uint32(1 << 31)
	for _, c := range []struct {
		rows []any
		want map[int64]int64 // nil if the job must fail
	}{
		{[]any{optional{&large, 2, 0.25}}, map[int64]int64{2: 2, 1 << 31: 2}},
		{[]any{decimal{1, 2, 25}, decimal{2, 3, 1}, decimal{3, 4, 25}}, map[int64]int64{1: 1, 2: 1, 3: 3, 4: 3}},
		{[]any{optional{nil, 2, 0.25}}, nil},
		{[]any{optional{&large, 2.5, 0.25}}, nil},
	} {
		file := filepath.Join(t.TempDir(), "pairs.parquet")
		check(t, parquet.WriteFile(file, c.rows, parquet.SchemaOf(c.rows[0])))
		job := locksteptest.Run(t, relatives, locksteptest.Options{Ranks: 2, Args: []byte(file)})
		if _, err := job.Wait(); (err != nil) != (c.want == nil) || !maps.Equal(families(t, job.Out), c.want) {
			t.Errorf("%+v gave %v, %v", c.rows, families(t, job.Out), err)
		}
	}
}

func families(t *testing.T, out string) map[int64]int64 {
	got := map[int64]int64{}
	files, _ := filepath.Glob(filepath.Join(out, "*.parquet"))
	for _, file := range files {
		members, err := parquet.ReadFile[member](file)
		check(t, err)
		for _, m := range members {
			got[m.Sample] = m.Family
		}
	}
	return got
}

func unionFind(pairs []pair) map[int64]int64 {
	parent := map[int64]int64{}
	find := func(sample int64) int64 {
		if _, known := parent[sample]; !known {
			parent[sample] = sample
		}
		for parent[sample] != sample {
			sample = parent[sample]
		}
		return sample
	}
	for _, p := range pairs {
		if p.Kinship >= thirdDegree {
			a, b := find(p.A), find(p.B)
			parent[max(a, b)] = min(a, b)
		}
	}
	for sample := range parent {
		parent[sample] = find(sample)
	}
	return parent
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
