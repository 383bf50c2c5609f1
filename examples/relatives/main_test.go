package main

import (
	"bytes"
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

	got := map[int64]int64{}
	files, _ := filepath.Glob(filepath.Join(job.Out, "*.parquet"))
	for _, file := range files {
		members, err := parquet.ReadFile[member](file)
		check(t, err)
		for _, m := range members {
			got[m.Sample] = m.Family
		}
	}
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

func TestAValueIsReadAsTheNumberThatItIsOrFailsTheFile(t *testing.T) {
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
	if got, err := decodeRow(t, optional{&large, 2, 0.25}); err != nil || !slices.Equal(got, []pair{{1 << 31, 2, 0.25}}) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, row := range []any{optional{nil, 2, 0.25}, optional{&large, 2.5, 0.25}, decimal{1, 2, 1}} {
		if got, err := decodeRow(t, row); err == nil {
			t.Errorf("%+v was read as %v", row, got)
		}
	}
}

func decodeRow(t *testing.T, row any) ([]pair, error) {
	var file bytes.Buffer
	check(t, parquet.Write(&file, []any{row}, parquet.SchemaOf(row)))
	return decode(file.Bytes())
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
