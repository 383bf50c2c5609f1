package input_test

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"lockstep"
	"lockstep/input"
	"lockstep/locksteptest"
)

type row struct {
	ID int64 `parquet:"id"`
}

func write[T any](t *testing.T, path string, rows []T, options ...parquet.WriterOption) string {
	t.Helper()
	check(t, os.MkdirAll(filepath.Dir(path), 0o777))
	check(t, parquet.WriteFile(path, rows, options...))
	return path
}

// numbers writes the ids 0 to 999, in order, into files of uneven sizes. The partition column half is 1 from 500.
func numbers(t *testing.T) string {
	dir, cuts := t.TempDir(), []int64{0, 3, 3, 500, 510, 1000}
	for i, from := range cuts[:len(cuts)-1] {
		var rows []row
		for id := from; id < cuts[i+1]; id++ {
			rows = append(rows, row{id})
		}
		write(t, fmt.Sprintf("%s/half=%d/%d.parquet", dir, from/500, i), rows, parquet.MaxRowsPerRowGroup(70))
	}
	return dir
}

func ofArgs(args []byte) []string { return []string{string(args)} }

func reading(step lockstep.Step, rounds int) lockstep.Program {
	plan := func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Commit: saved.Round == rounds}, nil
	}
	return input.Declare(lockstep.Program{Name: "reading", Version: "1", Plan: plan, Step: step}, ofArgs)
}

func ids(ctx context.Context, r *lockstep.Round, o input.Options) (all []int64, _ error) {
	for batch, err := range input.Read(ctx, r, string(r.Args()), o) {
		if err != nil {
			return nil, err
		}
		values, err := input.Values[int64](batch, "id")
		if err != nil {
			return nil, err
		}
		all = append(all, values...)
	}
	return all, nil
}

func upTo1000(keep func(int64) bool) (all []int64) {
	for id := range int64(1000) {
		if keep(id) {
			all = append(all, id)
		}
	}
	return all
}

func TestTheSharesAreTheTableInOrderInEveryRoundAndOnReplacements(t *testing.T) {
	dir := numbers(t)
	list := filepath.Join(t.TempDir(), "list")
	check(t, os.WriteFile(list, []byte(dir+"/half=1\n"+dir+"/half=0\n"), 0o666))
	queries := map[string]func(int64) bool{
		"":                                    func(int64) bool { return true },
		"half = 1":                            func(id int64) bool { return id >= 500 },
		"id < 5 OR id BETWEEN 300 AND 640":    func(id int64) bool { return id < 5 || id >= 300 && id <= 640 },
		"id IN (72, 73, 999) OR half IS NULL": func(id int64) bool { return id == 72 || id == 73 || id == 999 },
		"id < 0":                              func(int64) bool { return false },
	}
	step := func(ctx context.Context, r *lockstep.Round) error {
		for _, where := range slices.Sorted(maps.Keys(queries)) {
			var own []int64
			for part := range r.Number() {
				some, err := ids(ctx, r, input.Options{Columns: []string{"id"}, Where: where, Part: part, Parts: r.Number()})
				if err != nil {
					return err
				}
				own = append(own, some...)
			}
			all, err := lockstep.AllGather(ctx, r, own)
			if err != nil {
				return err
			}
			if !slices.Equal(slices.Concat(all...), upTo1000(queries[where])) {
				t.Errorf("in round %d, %q gave %v", r.Number(), where, all)
			}
			if even := 1000 / r.Ranks(); where == "" && (len(own) < even/2 || len(own) > 2*even) {
				t.Errorf("rank %d has %d rows", r.Rank(), len(own))
			}
		}
		return nil
	}
	for url, ranks := range map[string]int{dir: 7, dir + "/*/*.parquet": 2, "@" + list: 3} {
		kills := []locksteptest.Kill{{Rank: 1, Round: 1}, {Rank: 0, Round: 2, BeforeStep: true}, {Rank: 1, Round: 3}}
		_, err := locksteptest.Run(t, reading(step, 3), locksteptest.Options{Ranks: ranks, Args: []byte(url), Kills: kills}).Wait()
		check(t, err)
	}
}

func TestARankReadsOnlyTheFilesOfItsShareAsTheyWereWhenTheJobBegan(t *testing.T) {
	for _, c := range []struct {
		name, file, failure string
	}{{"added", "half=0/00.parquet", ""}, {"of another rank", "half=1/4.parquet", ""}, {"its own", "half=0/2.parquet", "was changed or removed"}} {
		dir := numbers(t)
		step := func(ctx context.Context, r *lockstep.Round) error {
			if r.Rank() != 0 {
				return nil
			}
			if r.Number() == 1 {
				return parquet.WriteFile(filepath.Join(dir, c.file), []row{{-1}})
			}
			own, err := ids(ctx, r, input.Options{})
			if err == nil && (len(own) == 0 || !slices.Equal(own, upTo1000(func(id int64) bool { return id < int64(len(own)) }))) {
				t.Errorf("%s: it read %v", c.name, own)
			}
			return err
		}
		_, err := locksteptest.Run(t, reading(step, 2), locksteptest.Options{Ranks: 4, Args: []byte(dir)}).Wait()
		if (err == nil) != (c.failure == "") || err != nil && !strings.Contains(err.Error(), c.failure) {
			t.Errorf("%s: the job ended with %v", c.name, err)
		}
	}
}

func TestAJobOnOtherFilesOrAnotherListIsAnotherJob(t *testing.T) {
	file := write(t, filepath.Join(t.TempDir(), "0.parquet"), []row{{1}})
	list, program := filepath.Join(t.TempDir(), "list"), reading(func(context.Context, *lockstep.Round) error { return nil }, 1)
	for name, change := range map[string]func(){
		"file": func() { write(t, file, []row{{1}, {2}}) },
		"list": func() { check(t, os.WriteFile(list, []byte(file+"\tday=2\n"), 0o666)) },
	} {
		check(t, os.WriteFile(list, []byte(file+"\tday=1\n"), 0o666))
		o := locksteptest.Options{Ranks: 1, Args: []byte("@" + list), Out: t.TempDir()}
		for range 2 {
			_, err := locksteptest.Run(t, program, o).Wait()
			check(t, err)
		}
		change()
		if result, err := locksteptest.Run(t, program, o).Wait(); result.Status != "refused" {
			t.Errorf("after a change of the %s, the job ended with %v", name, err)
		}
	}
}

func TestWhatAJoinWouldRefuseRefusesTheJobBeforeAnyStep(t *testing.T) {
	delta, damaged, plain := numbers(t), numbers(t), numbers(t)
	write(t, delta+"/_delta_log/00000000000000000000.json", []row{})
	check(t, os.Truncate(damaged+"/half=0/2.parquet", 100))
	step := func(context.Context, *lockstep.Round) error { t.Error("a step ran"); return nil }
	for _, c := range [][3]string{{delta, "", "Delta"}, {damaged, "", "2.parquet"}, {plain + "/none", "", "does not exist"}, {plain, plain + "/out", "inside the input"}} {
		result, err := locksteptest.Run(t, reading(step, 1), locksteptest.Options{Ranks: 2, Args: []byte(c[0]), Out: c[1]}).Wait()
		if result.Status != "refused" || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("the job ended with %v, and not a refusal with %q", err, c[2])
		}
	}
}

func TestAWrongQueryRefusesTheJobAndSaysWhatToDo(t *testing.T) {
	dir := numbers(t)
	for want, c := range map[string]struct {
		url string
		input.Options
	}{
		"name it in the program's input.Declare": {url: dir + "/half=0"},
		`no column "x"; it has id, half`:         {dir + "/", input.Options{Columns: []string{"x"}}},
		"chosen twice":                           {dir, input.Options{Columns: []string{"id", "ID"}}},
		"no column of":                           {dir, input.Options{Columns: []string{}}},
		"at position 4":                          {dir, input.Options{Where: "id ~ 3"}},
		"no part 2 of 2":                         {dir, input.Options{Part: 2, Parts: 2}},
	} {
		step := func(ctx context.Context, r *lockstep.Round) (err error) {
			for _, err = range input.Read(ctx, r, c.url, c.Options) {
				continue
			}
			return err
		}
		result, err := locksteptest.Run(t, reading(step, 1), locksteptest.Options{Ranks: 1, Args: []byte(dir)}).Wait()
		if result.Status != "refused" || !strings.Contains(err.Error(), want) {
			t.Errorf("the job ended with %v, and not a refusal with %q", err, want)
		}
	}
}

func TestAProgramKeepsItsOwnInputsPlansAndShares(t *testing.T) {
	var seen sync.Map
	program := input.Declare(lockstep.Program{
		Name: "own", Version: "1",
		Inputs: func(context.Context, []byte) ([]lockstep.Input, any, error) { return nil, "listed", nil },
		Plan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if saved.Round == 0 {
				return &lockstep.Plan{Common: []byte(saved.Listing.(string)), Shares: [][]byte{[]byte("a"), []byte("b")}}, nil
			}
			last := saved.Plan
			return &lockstep.Plan{Common: append(last.Common, '+'), Shares: [][]byte{last.Shares[1], last.Shares[0]}, Commit: saved.Round == 3}, nil
		},
		Step: func(ctx context.Context, r *lockstep.Round) error {
			columns, err := input.Columns(ctx, r, string(r.Args()))
			seen.Store(fmt.Sprintf("%d %d %s %s %v", r.Number(), r.Rank(), r.Common(), r.Share(), columns), true)
			return err
		},
	}, ofArgs)
	empty := write(t, filepath.Join(t.TempDir(), "0.parquet"), []row{})
	_, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 2, Args: []byte(empty)}).Wait()
	check(t, err)
	for _, want := range []string{"1 0 listed a", "1 1 listed b", "2 0 listed+ b", "2 1 listed+ a", "3 0 listed++ a", "3 1 listed++ b"} {
		if _, ok := seen.Load(want + " [{id required INT64}]"); !ok {
			seen.Range(func(step, _ any) bool { t.Log(step); return true })
			t.Fatalf("no step had %q", want)
		}
	}
}

func TestAFirstRoundThatIsPlannedAgainKeepsItsShares(t *testing.T) {
	program := input.Declare(lockstep.Program{
		Name: "smaller", Version: "1",
		Plan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Common: []byte("large"), Memory: saved.Memory, Commit: saved.Round > 0}, nil
		},
		Replan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Common: append(saved.Plan.Common, " no more"...), Shares: saved.Plan.Shares}, nil
		},
		Step: func(ctx context.Context, r *lockstep.Round) error {
			if string(r.Common()) != "large no more" || r.Share() != nil {
				return lockstep.Fatal(fmt.Errorf("the plan is %q, %q", r.Common(), r.Share()))
			}
			own, err := ids(ctx, r, input.Options{})
			if err != nil {
				return err
			}
			rows, err := lockstep.AllReduce(ctx, r, len(own), lockstep.Sum)
			if err == nil && rows != 1000 {
				t.Errorf("the ranks read %d rows", rows)
			}
			return err
		},
	}, ofArgs)
	o := locksteptest.Options{Ranks: 2, Args: []byte(numbers(t)), Out: t.TempDir(), Memory: 1 << 30}
	if _, err := locksteptest.Run(t, program, o).Wait(); err == nil {
		t.Fatal("the first plan was run")
	}
	o.Memory /= 2
	_, err := locksteptest.Run(t, program, o).Wait()
	check(t, err)
}

func TestValuesAreReadExactlyOrNotAtAll(t *testing.T) {
	type call struct {
		Depth   *int32   `parquet:"depth"`
		Alleles []string `parquet:"alleles,list"`
	}
	type typed struct {
		Big     uint64           `parquet:"big"`
		Whole   float32          `parquet:"whole"`
		Price   int64            `parquet:"price,decimal(2:10)"`
		Wide    [9]byte          `parquet:"wide,decimal(1:20)"`
		Name    *string          `parquet:"name,dict"`
		At      time.Time        `parquet:"at,timestamp(millisecond)"`
		Day     int32            `parquet:"day,date"`
		Flag    bool             `parquet:"flag"`
		Call    *call            `parquet:"call"`
		Tags    map[string]int64 `parquet:"tags"`
		Nothing float64          `parquet:"nan"`
		Never   int32            `parquet:"never,date"`
	}
	at, minus15 := time.UnixMilli(-1500).UTC(), [9]byte{255, 255, 255, 255, 255, 255, 255, 255, 241}
	file := write(t, filepath.Join(t.TempDir(), "0.parquet"), []typed{
		{math.MaxUint64, -3, 1, minus15, new("a"), at, -1, true, &call{new(int32(7)), []string{"A", "C"}}, map[string]int64{"k": 5}, math.NaN(), math.MaxInt32},
		{At: at, Call: &call{}},
		{At: at},
	})
	step := func(ctx context.Context, r *lockstep.Round) error {
		equals := func(want any) func(any, error) {
			return func(got any, err error) {
				t.Helper()
				if err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("got %v, %v, and not %v", got, err, want)
				}
			}
		}
		fails := func(want string) func(any, error) {
			return func(got any, err error) {
				t.Helper()
				if err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("got %v, %v, and not an error with %q", got, err, want)
				}
			}
		}
		kept, epoch := new(input.Batch), time.Unix(0, 0).UTC()
		for b, err := range input.Read(ctx, r, file, input.Options{}) {
			if err != nil {
				return err
			}
			equals([]uint64{math.MaxUint64, 0, 0})(input.Values[uint64](b, "big"))
			equals([]int64{-3, 0, 0})(input.Values[int64](b, "whole"))
			equals([]float64{0.01, 0, 0})(input.Values[float64](b, "price"))
			wide, err := input.Values[*big.Rat](b, "wide")
			equals("[-3/2 0/1 0/1]")(fmt.Sprint(wide), err)
			equals([]sql.Null[string]{valid("a"), {}, {}})(input.Nullable[string](b, "name"))
			equals([]time.Time{at, at, at})(input.Values[time.Time](b, "at"))
			equals([]time.Time{epoch.AddDate(0, 0, -1), epoch, epoch})(input.Values[time.Time](b, "day"))
			equals([]bool{true, false, false})(input.Values[bool](b, "flag"))
			equals([]sql.Null[int64]{valid[int64](7), {}, {}})(input.Nullable[int64](b, "call", "depth"))
			equals([][]sql.Null[string]{{valid("A"), valid("C")}, {}, nil})(input.Lists[string](b, "call", "alleles"))
			equals([][]sql.Null[int64]{{valid[int64](5)}, {}, {}})(input.Lists[int64](b, "tags", "value"))
			fails("18446744073709551615")(input.Values[int64](b, "big"))
			fails("18446744073709551615")(input.Values[float64](b, "big"))
			fails("-3")(input.Values[uint64](b, "whole"))
			fails("0.01")(input.Values[int64](b, "price"))
			fails("NaN")(input.Values[int64](b, "nan"))
			fails("infinite")(input.Values[time.Time](b, "never"))
			fails("NULL")(input.Values[string](b, "name"))
			fails("type is")(input.Values[int64](b, "day"))
			fails("name a member")(input.Values[int64](b, "call"))
			fails("input.Lists")(input.Nullable[string](b, "call", "alleles"))
			fails("no such column")(input.Values[int64](b, "other"))
			kept = b
		}
		fails("kept past its turn")(input.Values[bool](kept, "flag"))
		return nil
	}
	_, err := locksteptest.Run(t, reading(step, 1), locksteptest.Options{Ranks: 1, Args: []byte(file)}).Wait()
	check(t, err)
}

func valid[T any](v T) sql.Null[T] { return sql.Null[T]{V: v, Valid: true} }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
