package workload_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep/internal/programs/workload"
	"lockstep/locksteptest"
)

type row struct {
	Key        *int64  `parquet:"sample_id"`
	Annotation *string `parquet:"annotation"`
}

func generate(t *testing.T, spec workload.Spec) workload.Spec {
	t.Helper()
	spec.Out = t.TempDir()
	if err := workload.Generate(t.Context(), spec); err != nil {
		t.Fatal(err)
	}
	return spec
}

func read(t *testing.T, spec workload.Spec, table string) (rows []row, size int64) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(spec.Out, table, "*.parquet"))
	for _, path := range paths {
		part, err := parquet.ReadFile[row](path)
		if err != nil {
			t.Fatal(err)
		}
		info, _ := os.Stat(path)
		rows, size = append(rows, part...), size+info.Size()
	}
	return rows, size
}

func countKeys(rows []row) map[int64]int {
	counts := make(map[int64]int)
	for _, r := range rows {
		if r.Key != nil {
			counts[*r.Key]++
		}
	}
	return counts
}

func TestShapes(t *testing.T) {
	const variants, samples = 40_000, 6_000
	// The commonest key's share of each table, and output rows for each variant.
	for shape, want := range map[workload.KeyShape][3]float64{
		workload.Zipf:    {0.11, 0, 0.9},
		workload.Uniform: {0, 0, 0.9},
		workload.Half:    {0.5, 0, 0.95},
		workload.Right:   {0, 0.5, 1.2},
		workload.Both:    {0.01, 0.01, 1.88},
		workload.Late:    {0.33, 0, 1},
		workload.Medium:  {0, 0, 0.95},
		workload.Strided: {0, 0, 0.9},
		workload.Null:    {0, 0, 0.09},
	} {
		spec := generate(t, workload.Spec{Variants: variants, Samples: samples, Seed: 1, Keys: shape})
		leftRows, _ := read(t, spec, "variants")
		rightRows, _ := read(t, spec, "samples")
		left, right := countKeys(leftRows), countKeys(rightRows)
		var joined int
		for key, n := range left {
			joined += n * right[key]
		}
		top := func(counts map[int64]int) float64 { return float64(slices.Max(slices.Collect(maps.Values(counts)))) }
		for i, got := range [3]float64{top(left) / variants, top(right) / samples, float64(joined) / variants} {
			if got < want[i]-0.02 || got > want[i]+0.02 {
				t.Errorf("%s: figure %d is %.3f, want %.2f", shape, i, got, want[i])
			}
		}
	}
}

func TestNightlyHasItsSizeAndUniqueSamples(t *testing.T) {
	spec := generate(t, workload.Spec{Variants: 100_000, Samples: 100_000, Seed: 2})
	for _, table := range []string{"variants", "samples"} {
		rows, size := read(t, spec, table)
		if each := size / 100_000; len(rows) != 100_000 || each < 40 || each > 50 {
			t.Errorf("%s has %d rows of %d bytes", table, len(rows), each)
		}
		if table == "samples" && len(countKeys(rows)) != len(rows) {
			t.Error("two samples have one key")
		}
	}
}

func TestRowsDependOnTheSeedAndNotOnTheFiles(t *testing.T) {
	variants := func(seed uint64, fileRows int64) []row {
		rows, _ := read(t, generate(t, workload.Spec{Variants: 1000, Samples: 150, Seed: seed, FileRows: fileRows}), "variants")
		return rows
	}
	if !reflect.DeepEqual(variants(3, 0), variants(3, 77)) {
		t.Error("the files' size changed the rows")
	}
	if reflect.DeepEqual(variants(3, 0), variants(4, 0)) {
		t.Error("the seed did not change the rows")
	}
}

func TestWorkersWriteTheSameTables(t *testing.T) {
	alone := generate(t, workload.Spec{Variants: 3000, Samples: 450, Seed: 5, FileRows: 100})
	swarm := alone
	swarm.Out = t.TempDir()
	args, _ := json.Marshal(swarm)
	if _, err := locksteptest.Run(t, workload.Program, locksteptest.Options{Ranks: 3, Args: args}).Wait(); err != nil {
		t.Fatal(err)
	}
	for _, table := range []string{"variants", "samples"} {
		want, _ := read(t, alone, table)
		if got, _ := read(t, swarm, table); !reflect.DeepEqual(got, want) {
			t.Errorf("the %s differ", table)
		}
	}
}

func TestAPlaceInUseIsRefused(t *testing.T) {
	if spec := generate(t, workload.Spec{}); spec.Check(t.Context()) == nil {
		t.Error("the tables would have been mixed with those already there")
	}
}

// rowGroups returns how many row groups each of a table's files has.
func rowGroups(t *testing.T, spec workload.Spec, table string) (counts []int) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(spec.Out, table, "*.parquet"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			t.Fatal(err)
		}
		counts = append(counts, len(file.RowGroups()))
	}
	return counts
}

func TestEachTableHasTheFilesThatAreAskedForAndTheSameRows(t *testing.T) {
	spec := workload.Spec{Variants: 1000, Samples: 150, Seed: 1}
	whole := generate(t, spec)
	spec.VariantFiles, spec.SampleFiles = 41, 9
	cut := generate(t, spec)
	for table, want := range map[string]int{"variants": 41, "samples": 9} {
		before, _ := read(t, whole, table)
		after, _ := read(t, cut, table)
		if files := len(rowGroups(t, cut, table)); files != want || !reflect.DeepEqual(before, after) {
			t.Errorf("%s has %d rows in %d files, which are not its %d rows in %d", table, len(after), files, len(before), want)
		}
	}
}

// The model of the main job rests on this. The sizes are those of a file of each table of the main job.
func TestASixteenthOfAFileHasAsManyRowGroupsAtASixteenthOfTheirSize(t *testing.T) {
	const variants, samples = 6_000_000_000 / 4096, 1_000_000
	whole := generate(t, workload.Spec{Variants: variants, Samples: samples, VariantFiles: 1})
	small := generate(t, workload.Spec{Variants: variants / 16, Samples: samples / 16, GroupBytes: 8 << 20 / 16})
	for _, table := range []string{"variants", "samples"} {
		if want, got := rowGroups(t, whole, table), rowGroups(t, small, table); !slices.Equal(got, want) {
			t.Errorf("%s has %v row groups, not %v", table, got, want)
		}
	}
}

// mainJobKeys returns how many different keys so many variants of the main job are expected to have.
func mainJobKeys(rows float64) float64 {
	const samples, step = 9e8, 1.001
	keys := rows / 10 // those that match nothing
	for x := 0.5; x < samples; x *= step {
		keys -= x * (step - 1) * math.Expm1(-0.9*rows/x/math.Log(2*samples))
	}
	return keys
}

func TestAShareRepeatsKeysAsAWorkerOfTheMainJobSeesThem(t *testing.T) {
	const shrink, share = 64, 6_000_000 / 64
	spec := generate(t, workload.Spec{Variants: 2 * share, Samples: 2 * share, Share: share})
	variants, _ := read(t, spec, "variants")
	for _, rows := range []int{share, share / 4} {
		counts := countKeys(variants[share/2:][:rows])
		if got, want := float64(len(counts)), mainJobKeys(float64(rows*shrink))/shrink; math.Abs(got/want-1) > 0.06 {
			t.Errorf("%d rows have %v keys, and should have about %.0f", rows, got, want)
		}
		if top := float64(slices.Max(slices.Collect(maps.Values(counts)))) / float64(rows); top < 0.04 || top > 0.055 {
			t.Errorf("the commonest key is on %.3f of %d rows", top, rows)
		}
	}
}
