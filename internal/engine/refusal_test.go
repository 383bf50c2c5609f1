package engine_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/join"
)

func TestBadInputIsRefusedByName(t *testing.T) {
	good := rowsOf(100, func(row int) int { return row })
	strs := testTable{keys: good.keys, kind: columnar.String}
	// with returns a good table with one more file.
	with := func(name string, other testTable, cut int) string {
		dir := good.write(t)
		data, err := os.ReadFile(filepath.Join(other.write(t), "000000000.parquet"))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), data[:len(data)-cut], 0o600))
		return dir
	}
	// Its strings are few, so the file and its footer show little of its size.
	large := rowsOf(40_000, func(row int) int { return row })
	large.padBytes = func(int) int { return 2000 }
	dir, largeDir, dangling, links := good.write(t), large.write(t), good.write(t), t.TempDir()
	must(t, os.Symlink("/nowhere", filepath.Join(dangling, "moved.parquet")))
	must(t, os.Symlink("/", filepath.Join(links, "top")))
	for _, c := range []struct {
		join.Args
		want string
	}{
		{join.Args{Left: filepath.Join(dir, "nowhere"), Right: dir}, "nowhere does not exist"},
		{join.Args{Left: dir, Right: dir, On: []string{"nothing"}}, `no column "nothing"; it has id, key, pad`},
		{join.Args{Left: dir, Right: dir, On: []string{"key = other"}}, `the right table has no column "other"`},
		{join.Args{Left: dir, Right: dir, LeftColumns: []string{"other"}}, `the left table has no column "other"`},
		{join.Args{Left: dir, Right: dir, RightColumns: []string{"id", "ID"}}, "chosen twice"},
		{join.Args{Left: dir, Right: dir, LeftColumns: []string{}, RightColumns: []string{}}, "no column is chosen"},
		{join.Args{Left: dir, Right: dir, How: join.Semi, RightColumns: []string{"id"}}, "no right columns"},
		{join.Args{Left: dir, Right: dir, How: "cross"}, `"cross"`},
		{join.Args{Left: dir, Right: strs.write(t)}, `"key" cannot be compared`},
		{join.Args{Left: dir, Right: with("odd.parquet", strs, 0)}, "odd.parquet differ"},
		{join.Args{Left: with("cut.parquet", good, 9), Right: dir}, "cut.parquet is not a readable"},
		{join.Args{Left: dir, Right: "/elsewhere/"}, "is inside the input"},
		{join.Args{Left: dir, Right: "file:///elsewhere"}, "is inside the input"},
		{join.Args{Left: dir, Right: links + "/top/elsewhere"}, "is inside the input"},
		{join.Args{Left: dir, Right: "/elsewhere/*/part-*.parquet"}, "is inside the input"},
		{join.Args{Left: dir, Right: "/elsewhere/*/part-00001-*"}, "is inside the input"},
		{join.Args{Left: dir, Right: "/elsewhere/*/key=[12]*/*.parquet", PartitionBy: []string{"key"}}, "is inside the input"},
		{join.Args{Left: dir, Right: "/elsewhere/*/key=*/*.parquet"}, "does not exist"},
		{join.Args{Left: dir, Right: "/elsewhere/*/night-*.parquet"}, "does not exist"},
		{join.Args{Left: dangling, Right: dir}, "moved.parquet"},
		{join.Args{Left: dir, Right: dir, Codec: "zip"}, `"zip"`},
		{join.Args{Left: dir, Right: dir, Compress: "maybe"}, `"maybe"`},
		{join.Args{Left: largeDir, Right: largeDir}, "<nil>"},
		{join.Args{Left: with("_cut.parquet", good, 9), Right: with(".cut.parquet", good, 9)}, "<nil>"},
		{join.Args{Left: with("cut", good, 9), Right: dir}, "cut is not a readable"},
		{join.Args{Left: with("whole", good, 0), Right: filepath.Join(dir, "000000000.parquet")}, "<nil>"},
	} {
		if c.On == nil {
			c.On = []string{"key"}
		}
		args, _ := json.Marshal(c.Args)
		_, err := join.Program.Plan(t.Context(), &lockstep.Saved{Args: args, Out: "/elsewhere/out", Ranks: 2, Limits: lockstep.Limits{Memory: 128 * mib}})
		if got := fmt.Sprint(err); !strings.Contains(got, c.want) || strings.Contains(got, "\n") {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestAnOutputInAnInputIsRefusedHoweverABucketsKeyIsSpelt(t *testing.T) {
	for _, out := range []string{"s3://bucket//in/a", "s3a://bucket/in/a", "s3://bucket/in//a/", "s3://bucket/x/../in/a"} {
		if reaches := (listing.Source{URL: "s3://bucket/in/a"}).Reaches(out); len(reaches) != 1 || !reaches[0].WillFind(listing.Output{}) {
			t.Errorf("%s is not seen to be the input", out)
		}
	}
}

func TestAnOutputIsRefusedAtOnceOnlyIfAnInputIsBoundToFindIt(t *testing.T) {
	dir, target := t.TempDir(), t.TempDir()
	must(t, os.Symlink(target, dir+"/linked"))
	must(t, os.Symlink(t.TempDir(), dir+"/_linked"))
	must(t, os.Symlink(".", dir+"/loop1"))
	must(t, os.Symlink(".", dir+"/loop2"))
	for _, c := range []struct {
		input, out string
		refused    bool
	}{
		{"/*/part-00012-*.parquet", "/out", true},
		{"/*/part-00016-*.parquet", "/out", false},
		{"/*/*abc*.parquet", "/out", false},
		{"/*/*-0007-*.parquet", "/out", false},
		{"", "/linked", true},
		{"/*/out/*.parquet", "/linked/out", true},
		{"", "/../" + filepath.Base(target) + "/out", true},
		{"/*/in/*.parquet", "/linked/out", false},
		{"", "/_linked", false},
	} {
		args, _ := json.Marshal(join.Args{Left: dir + c.input, Right: "/nowhere", On: []string{"key"}})
		_, err := join.Program.Plan(t.Context(), &lockstep.Saved{Args: args, Out: dir + c.out, Ranks: 16, Limits: lockstep.Limits{Memory: gib}})
		if strings.Contains(fmt.Sprint(err), "is inside the input") != c.refused {
			t.Errorf("joining %q into %s gives %v", c.input, c.out, err)
		}
	}
}

func TestColumnsThatAloneWouldFillAWorkerAreRefusedUnlessLeftOut(t *testing.T) {
	specs := []columnar.Spec{{Name: "key", Kind: columnar.Int, Width: 8}}
	for i := range 6000 {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint("c", i), Kind: columnar.Int, Width: 4})
	}
	var data bytes.Buffer
	w, err := parquet.NewWriter(&data, columnar.Flat(specs...), parquet.WriteOptions{})
	must(t, err)
	wide, narrow := filepath.Join(t.TempDir(), "wide.parquet"), rowsOf(100, func(row int) int { return row }).write(t)
	must(t, errors.Join(w.Close(), os.WriteFile(wide, data.Bytes(), 0o600)))
	for _, c := range []struct {
		join.Args
		memory int64
		want   string
	}{{join.Args{}, 88, "columns need workers with"}, {join.Args{RightColumns: []string{"c1"}}, 88, "<nil>"}, {join.Args{How: join.Semi}, 88, "<nil>"}, {join.Args{}, 128, "<nil>"}} {
		c.Left, c.Right, c.On = narrow, wide, []string{"key"}
		args, _ := json.Marshal(c.Args)
		_, err := join.Program.Plan(t.Context(), &lockstep.Saved{Args: args, Out: "/elsewhere/out", Ranks: 2, Limits: lockstep.Limits{Memory: c.memory * mib}})
		if got := fmt.Sprint(err); !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestALoopOfLinksWithLongNamesIsNotFollowedEveryWay(t *testing.T) {
	// Such a path is too long before it has too many links.
	dir, name := t.TempDir(), "/"+strings.Repeat("x", 250)
	must(t, os.Symlink(".", dir+name+"1"))
	must(t, os.Symlink(".", dir+name+"2"))
	if reaches := (listing.Source{URL: dir + "/*/*.parquet"}).Reaches(dir + "/out"); len(reaches) > 40 {
		t.Errorf("%d links were followed", len(reaches))
	}
}

func TestForeseeingAnOutputsNamesDoesNotTakeEveryRankInEveryPartition(t *testing.T) {
	reach := listing.Reach{Dir: "out", Glob: "*/a=1/b=2/c=3/*.parquet"}
	cost := func(ranks int) float64 {
		return testing.AllocsPerRun(1, func() { reach.WillFind(listing.Output{Ranks: ranks, PartitionBy: []string{"p", "q", "r"}}) })
	}
	if few, many := cost(10), cost(1000); many > 10*few {
		t.Errorf("it takes %.0f allocations for 10 ranks, and %.0f for 1,000", few, many)
	}
}
