package engine_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	library "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	"lockstep/join"
	"lockstep/locksteptest"
)

// namedRows writes a table with a key, and strings that are a hash of some number for each row.
func namedRows(t *testing.T, rows int, key func(row int) int, name string, number func(row int) int) string {
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: name, Kind: columnar.String})
	b := columnar.NewBatch(schema)
	for row := range rows {
		columnar.AppendValue(&b.Columns[0], int64(key(row)))
		b.Columns[1].AppendBytes(fmt.Appendf(nil, "%x", binary.BigEndian.AppendUint64(nil, uint64(number(row))*0x9e3779b97f4a7c15)))
	}
	return writeGroups(t, schema, b)
}

// joinedFiles runs a join on the column key.
func joinedFiles(t *testing.T, args join.Args) (files []*library.File) {
	args.On = []string{"key"}
	encoded, _ := json.Marshal(args)
	job := locksteptest.Run(t, join.Program, locksteptest.Options{Ranks: 2, Args: encoded})
	_, err := job.Wait()
	must(t, err)
	names, err := filepath.Glob(filepath.Join(job.Out, "*.parquet"))
	must(t, err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(t, err)
		f, err := library.OpenFile(bytes.NewReader(data), int64(len(data)))
		must(t, err)
		files = append(files, f)
	}
	return files
}

func TestStringsArePlainInEveryFileOrInNoneByWhetherTheOutputRepeatsThem(t *testing.T) {
	const large, small = 60_000, 20_000
	inTurn := func(row int) int { return row % 5000 } // more than the planner looks at
	for name, c := range map[string]struct {
		how                        join.Kind
		leftKey, rightKey, numbers func(int) int
		plain                      []string
	}{
		"each row comes once":          {join.Inner, unique, unique, unique, []string{"a", "b"}},
		"partners repeat":              {join.Left, below(1000), unique, unique, []string{"a"}},
		"a row has several partners":   {join.Inner, unique, below(5000), unique, []string{"b"}},
		"a semi join repeats no row":   {join.Semi, below(5000), below(5000), unique, []string{"a"}},
		"the strings repeat":           {join.Inner, unique, unique, below(100_000), nil},
		"the strings come round again": {join.Inner, unique, unique, inTurn, nil},
	} {
		left, right := namedRows(t, large, c.leftKey, "a", c.numbers), namedRows(t, small, c.rightKey, "b", c.numbers)
		for _, plan := range plans {
			chunks := 0
			for _, f := range joinedFiles(t, join.Args{Left: left, Right: right, How: c.how, Plan: plan, MinRounds: 2}) {
				for _, g := range f.Metadata().RowGroups {
					for _, chunk := range g.Columns[1:] {
						column, isPlain := chunk.MetaData.PathInSchema[0], chunk.MetaData.DictionaryPageOffset == 0
						if chunks++; isPlain != slices.Contains(c.plain, column) {
							t.Errorf("%s, by %s: a chunk of %s is plain: %v", name, plan, column, isPlain)
						}
					}
				}
			}
			if chunks < 2 {
				t.Errorf("%s, by %s: the output has %d chunks", name, plan, chunks)
			}
		}
	}
}

func TestStringsThatComeRoundAgainGetADictionaryThoughTheirTableHasNone(t *testing.T) {
	const names, days = 30_000, 3
	type row struct {
		Key  int64  `parquet:"key"`
		Name string `parquet:"name,plain"`
	}
	day := make([]row, names)
	for i := range day {
		day[i].Name = fmt.Sprintf("%x", uint64(i)*0x9e3779b97f4a7c15)
	}
	for _, files := range []int{1, days} {
		left := t.TempDir()
		for i := range files {
			must(t, library.WriteFile(filepath.Join(left, fmt.Sprint(i, ".parquet")), slices.Repeat(day, days/files)))
		}
		for _, f := range joinedFiles(t, join.Args{Left: left, Right: namedRows(t, 1, unique, "b", unique)}) {
			if f.Metadata().RowGroups[0].Columns[1].MetaData.DictionaryPageOffset == 0 {
				t.Errorf("the names from %d files are plain", files)
			}
		}
	}
}

func TestInAnyOrderEveryKindOfLookupGivesTheSameRows(t *testing.T) {
	for _, how := range []join.Kind{join.Inner, join.Left, join.Right, join.Full, join.Semi, join.Anti} {
		c := trial{left: rowsOf(60_000, below(3000)), right: rowsOf(4000, below(4000)), args: join.Args{How: how, Plan: join.PlanLookup, AnyOrder: true, MinRounds: 2}}
		c.left.shuffled, c.options.Ranks = true, 3
		c.check(t, c.start(t, join.Program))
	}
}

func TestInAnyOrderTheOutputIsSmallerIfKeysRepeat(t *testing.T) {
	left, right := namedRows(t, 60_000, below(100), "a", below(1)), namedRows(t, 100, unique, "b", unique)
	size := func(anyOrder bool) (bytes int64) {
		for _, f := range joinedFiles(t, join.Args{Left: left, Right: right, Plan: join.PlanLookup, AnyOrder: anyOrder}) {
			bytes += f.Size()
		}
		return bytes
	}
	if regrouped, inOrder := size(true), size(false); 2*regrouped > inOrder {
		t.Errorf("the output has %d bytes in any order, and %d in the table's", regrouped, inOrder)
	}
}

func TestUnderZstandardPartnersThatSeldomRepeatArePlainInEveryFile(t *testing.T) {
	const large, small = 60_000, 40_000
	for name, c := range map[string]struct {
		partners int
		codec    string
		isPlain  bool
	}{
		"about half of the rows repeat one": {small, "zstd", true},
		"nearly all do":                     {1000, "zstd", false},
		"Snappy has no such matches":        {small, "snappy", false},
	} {
		left, right := namedRows(t, large, below(c.partners), "a", unique), namedRows(t, small, unique, "b", unique)
		files := joinedFiles(t, join.Args{Left: left, Right: right, Plan: join.PlanLookup, Codec: c.codec})
		for _, f := range files {
			for _, g := range f.Metadata().RowGroups {
				if isPlain := g.Columns[2].MetaData.DictionaryPageOffset == 0; isPlain != c.isPlain {
					t.Errorf("%s: a chunk of the partners' strings is plain: %v", name, isPlain)
				}
			}
		}
		if len(files) < 2 {
			t.Errorf("%s: the output has %d files", name, len(files))
		}
	}
}
