package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep/internal/programs/verify"
	"lockstep/locksteptest"
)

// A keyRow joined with a table that has each key once is the same keyRow.
type keyRow struct {
	Key int64 `parquet:"key"`
}

// newJob returns a job whose right table has the keys 1 to 9 and nothing else.
func newJob(t *testing.T) verify.Job {
	dir := t.TempDir()
	write(t, dir+"/right/keys.parquet", []keyRow{{1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}, {9}})
	return verify.Job{Left: dir + "/left", Right: dir + "/right", On: []string{"key"}, Out: dir + "/out"}
}

func put(t *testing.T, path string, data []byte) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)); err != nil {
		t.Fatal(err)
	}
}

func wantRight[T any](t *testing.T, job verify.Job, rows []T) verify.Result {
	t.Helper()
	commit(t, job.Out, rows)
	result, err := verify.Check(t.Context(), job)
	if err != nil {
		t.Error(err)
	}
	return result
}

func wantWrong[T any](t *testing.T, job verify.Job, rows []T) {
	t.Helper()
	commit(t, job.Out, rows)
	if _, err := verify.Check(t.Context(), job); !errors.Is(err, verify.ErrWrong) {
		t.Errorf("a wrong output gave %v", err)
	}
}

func wantRefusal(t *testing.T, job verify.Job, words ...string) {
	t.Helper()
	commit(t, job.Out, []keyRow{{1}})
	_, err := verify.Check(t.Context(), job)
	for _, word := range words {
		if err == nil || errors.Is(err, verify.ErrWrong) || !strings.Contains(err.Error(), word) {
			t.Errorf("%s gave %v, want a refusal with %q", job.Left, err, word)
		}
	}
}

func TestATableNeedsANameOrAFile(t *testing.T) {
	for _, list := range [][]string{nil, {"#columns\tday"}} {
		job := newJob(t)
		job.Left, job.LeftList = "", list
		wantRefusal(t, job, "no name")
	}
}

func TestAFileThatTheJoinLeftOutIsNoticedWhateverItsName(t *testing.T) {
	for _, name := range []string{"b", "b.pq", "b.PARQUET", "b.csv", "deeper/b", "_b=2"} {
		job := newJob(t)
		write(t, job.Left+"/a.parquet", []keyRow{{1}})
		write(t, job.Left+"/"+name, []keyRow{{2}})
		wantWrong(t, job, []keyRow{{1}})
		wantRight(t, job, []keyRow{{1}, {2}})
	}
}

func TestHiddenParquetIsReportedAndOtherObjectsArePassedOver(t *testing.T) {
	job := newJob(t)
	data := write(t, job.Left+"/a.parquet", []keyRow{{1}})
	for name, data := range map[string][]byte{
		".b.parquet": data, "_drafts/0/c.parquet": data, "_drafts/0/unfinished.parquet": data[:20],
		"_SUCCESS": nil, "README": []byte("About this table"), "empty": nil,
	} {
		put(t, job.Left+"/"+name, data)
	}
	if remarks := wantRight(t, job, []keyRow{{1}}).Remarks; len(remarks) != 1 || !strings.Contains(remarks[0], ": 2, such as "+job.Left+"/.b.parquet") {
		t.Errorf("the remarks are %q", remarks)
	}
}

func TestWhatClaimsToBeParquetAndIsNotStopsTheCheck(t *testing.T) {
	for name, data := range map[string]string{"b.parquet": "", "b.PQ": "text", "cut-short": "PAR1 and no footer", "encrypted": "PARE......PARE"} {
		job := newJob(t)
		write(t, job.Left+"/a.parquet", []keyRow{{1}})
		put(t, job.Left+"/"+name, []byte(data))
		wantRefusal(t, job, name)
	}
}

type partitionedRow struct {
	Key   int64   `parquet:"key"`
	Chrom *string `parquet:"chrom"`
	Day   int32   `parquet:"_day,date"`
	Lane  int64   `parquet:"lane"`
	Code  string  `parquet:"code"`
}

func TestPartitionColumnsComeLastWithTheTypeOfTheirValues(t *testing.T) {
	job := newJob(t)
	job.Left += "/above=1"
	write(t, job.Left+"/chrom=1/_day=1970-01-03/lane=-4/code=007/p.parquet", []keyRow{{1}, {2}})
	write(t, job.Left+"/chrom=X%2fY+%/_day=1969-12-31/lane=5/code=8/p.parquet", []keyRow{{3}})
	write(t, job.Left+"/chrom=__HIVE_DEFAULT_PARTITION__/_day=1970-01-01/lane=5/code=8/p.parquet", []keyRow{{4}})
	rows := []partitionedRow{{1, new("1"), 2, -4, "007"}, {2, new("1"), 2, -4, "007"}, {3, new("X/Y+%"), -1, 5, "8"}, {4, nil, 0, 5, "8"}}
	wantRight(t, job, rows)
	args, _ := json.Marshal(job)
	if _, err := locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 3, Args: args}).Wait(); err != nil {
		t.Error(err)
	}
	wantWrong(t, job, []keyRow{{1}, {2}, {3}, {4}})
	rows[1].Chrom, rows[2].Chrom = rows[2].Chrom, rows[1].Chrom
	wantWrong(t, job, rows)
}

func TestAPartitionColumnCanBeAKey(t *testing.T) {
	type before struct {
		Depth int32 `parquet:"depth"`
	}
	type after struct {
		Depth int32 `parquet:"depth"`
		Key   int64 `parquet:"key"`
	}
	job := newJob(t)
	for i, key := range []string{"3", "30", "__HIVE_DEFAULT_PARTITION__"} {
		write(t, job.Left+"/key="+key+"/p.parquet", []before{{int32(i)}})
	}
	wantRight(t, job, []after{{0, 3}})
}

func TestFilesAreUnitedByNameAndIntegersWiden(t *testing.T) {
	type first struct {
		Key   int32  `parquet:"key"`
		Count uint32 `parquet:"count"`
	}
	type second struct {
		Tags  []string `parquet:"tags,list"`
		Count int8     `parquet:"count"`
		Key   int64    `parquet:"key"`
	}
	type united struct {
		Key   int64    `parquet:"key"`
		Count int64    `parquet:"count"`
		Tags  []string `parquet:"tags,list,optional"`
	}
	job := newJob(t)
	write(t, job.Left+"/a.parquet", []first{{1, 1<<32 - 1}})
	write(t, job.Left+"/b.parquet", []second{{[]string{"x"}, -1, 2}, {[]string{}, 0, 3}})
	wantRight(t, job, []united{{1, 1<<32 - 1, nil}, {2, -1, []string{"x"}}, {3, 0, []string{}}})
	wantWrong(t, job, []united{{1, -1, nil}, {2, -1, []string{"x"}}, {3, 0, []string{}}})
	wantWrong(t, job, []united{{1, 1<<32 - 1, []string{}}, {2, -1, []string{"x"}}, {3, 0, []string{}}})

	write(t, job.Left+"/c.parquet", []struct {
		Tags float64 `parquet:"tags"`
	}{{1}})
	wantRefusal(t, job, `"tags"`, "b.parquet", "c.parquet")
}

func TestAMemberThatAFileLacksIsNullWhereItsStructIsNot(t *testing.T) {
	type before struct {
		Depths []int32 `parquet:"depths,list"`
	}
	type after struct {
		Depths []int32 `parquet:"depths,list"`
		Filter *string `parquet:"filter"`
	}
	job := newJob(t)
	write(t, job.Left+"/a.parquet", []callsRow[before]{{1, []call[before]{{&before{[]int32{7, 8}}}, {nil}, {&before{}}}}, {2, nil}})
	added := callsRow[after]{3, []call[after]{{&after{nil, new("PASS")}}}}
	write(t, job.Left+"/b.parquet", []callsRow[after]{added})
	rows := []callsRow[after]{{1, []call[after]{{&after{[]int32{7, 8}, nil}}, {nil}, {&after{}}}}, {2, nil}, added}
	wantRight(t, job, rows)
	rows[0].Calls[2].Info.Filter = new("")
	wantWrong(t, job, rows)
}

type call[T any] struct {
	Info *T `parquet:"info"`
}

type callsRow[T any] struct {
	Key   int64     `parquet:"key"`
	Calls []call[T] `parquet:"calls,list"`
}

type lanedRow struct {
	Key  int64 `parquet:"key"`
	Lane int64 `parquet:"lane"`
}

func TestAGlobIsRootedAtItsFixedPrefix(t *testing.T) {
	job := newJob(t)
	root := job.Left
	write(t, root+"/lane=1/a.parquet", []keyRow{{1}})
	write(t, root+"/lane=1/b.parquet", []keyRow{{2}})
	write(t, root+"/lane=2/a.parquet", []keyRow{{3}})
	for glob, rows := range map[string][]lanedRow{"/*/a.*": {{1, 1}, {3, 2}}, "/**/b*": {{2, 1}}, "/lane=[2-9]": {{3, 2}}, "/lane={2,3}": {{3, 2}}} {
		job.Left = root + glob
		wantRight(t, job, rows)
	}
	job.Left = root + "/lane=1/?.parquet"
	wantRight(t, job, []lanedRow{{1, 1}, {2, 1}})
}

func TestAnOutputThatLostThePartitionsOfListedFilesIsWrong(t *testing.T) {
	job := newJob(t)
	root := job.Left
	write(t, root+"/lane=1/a.parquet", []keyRow{{1}})
	write(t, root+"/lane=2/a.parquet", []keyRow{{2}})
	job.Left, job.LeftList = "", []string{root + "/lane=1", root + "/lane=2/a.parquet"}
	wantWrong(t, job, []keyRow{{1}, {2}})
	wantRight(t, job, []lanedRow{{1, 1}, {2, 2}})
}

func TestAnOutputThatHasTheWordNULLAmongIntegersIsWrong(t *testing.T) {
	type row[T any] struct {
		Key  int64 `parquet:"key"`
		Lane *T    `parquet:"lane"`
	}
	job := newJob(t)
	write(t, job.Left+"/lane=1/a.parquet", []keyRow{{1}})
	write(t, job.Left+"/lane=NULL/a.parquet", []keyRow{{2}})
	wantWrong(t, job, []row[string]{{1, new("1")}, {2, new("NULL")}})
	wantRight(t, job, []row[int64]{{1, new(int64(1))}, {2, nil}})
}

func TestAnOutputThatLostAnInfiniteTimestampIsWrong(t *testing.T) {
	type micros struct {
		Key int64 `parquet:"key,timestamp(microsecond)"`
	}
	type nanos struct {
		Key int64 `parquet:"key,timestamp(nanosecond)"`
	}
	job, rows := newJob(t), []micros{{1}, {math.MaxInt64}, {-math.MaxInt64}}
	write(t, job.Left+"/a.parquet", rows)
	write(t, job.Right+"/keys.parquet", []nanos{{1000}, {math.MaxInt64}, {-math.MaxInt64}})
	wantWrong(t, job, rows[:1])
	wantRight(t, job, rows)
}

func TestAFullJoinThatLostThePandasDtypeOfItsKeyIsWrong(t *testing.T) {
	job, rows := newJob(t), []keyRow{{1}}
	job.How = "full"
	write(t, job.Left+"/a.parquet", rows)
	write(t, job.Right+"/keys.parquet", rows, parquet.KeyValueMetadata("pandas", `{"columns": [{"field_name": "key", "numpy_type": "Int64"}]}`))
	wantWrong(t, job, rows)
	job.RowsOnly = true // another engine need not keep it
	wantRight(t, job, rows)
}

func TestATableWithALogIsRefusedUnlessItsLiveFilesAreListed(t *testing.T) {
	for format, log := range map[string]string{"Delta": "_delta_log/00000000000000000000.json", "Iceberg": "metadata/00001-ab.metadata.json"} {
		job := newJob(t)
		above := job.Left
		root := above + "/table"
		put(t, root+"/"+log, []byte("{}"))
		write(t, root+"/data/lane=1/live.parquet", []keyRow{{1}})
		write(t, root+"/data/lane=1/dead.parquet", []keyRow{{2}})
		for _, job.Left = range []string{above, root, root + "/data/lane=1", root + "/*/*/*.parquet", root + "/data/*/live*"} {
			wantRefusal(t, job, format, "@FILE")
		}
		job.Left, job.LeftList = "", []string{root + "/data/lane=1/live.parquet"}
		wantRight(t, job, []lanedRow{{1, 1}})
		job.LeftList[0] += "\tlane=7"
		wantRight(t, job, []lanedRow{{1, 7}})
	}
}

func TestATableThatGenHasNotFinishedIsRefused(t *testing.T) {
	job := newJob(t)
	put(t, job.Left+"/_generating/unfinished", []byte("{}"))
	write(t, job.Left+"/part-00000.parquet", []keyRow{{1}})
	wantRefusal(t, job, "gen that has not finished")
}

func TestAFailureToLookForALogIsNotItsAbsence(t *testing.T) {
	job := newJob(t)
	write(t, job.Left+"/lane=1/a.parquet", []keyRow{{1}})
	if err := os.Symlink("_delta_log", job.Left+"/_delta_log"); err != nil {
		t.Fatal(err)
	}
	job.Left += "/lane=1"
	wantRefusal(t, job, "_delta_log")
}

func TestAFileLongerThanOneReadIsHashedWhole(t *testing.T) {
	type wideRow struct {
		Key  int64  `parquet:"key"`
		Text []byte `parquet:"text,plain"`
	}
	job, rows := newJob(t), slices.Repeat([]wideRow{{1, make([]byte, 30_000)}}, 600)
	write(t, job.Left+"/a.parquet", rows)
	wantRight(t, job, rows)
}

func TestMembersThatDisagreeOnTheirListStopTheCheck(t *testing.T) {
	type entry struct {
		A int32 `parquet:"a"`
		B int32 `parquet:"b"`
	}
	type row struct {
		Key     int64   `parquet:"key"`
		Entries []entry `parquet:"entries,list"`
	}
	var file bytes.Buffer
	w := parquet.NewWriter(&file, parquet.SchemaOf(row{}))
	one := parquet.Int32Value(1)
	_, err := w.WriteRows([]parquet.Row{{parquet.Int64Value(1).Level(0, 0, 0), one.Level(0, 1, 1), one.Level(1, 1, 1), one.Level(0, 1, 2)}})
	if err := errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	job := newJob(t)
	put(t, job.Left+"/a.parquet", file.Bytes())
	put(t, job.Out+"/a.parquet", file.Bytes())
	job.RowsOnly = true
	if _, err := verify.Check(t.Context(), job); err == nil || !strings.Contains(err.Error(), "disagree") {
		t.Errorf("got %v", err)
	}
}

func TestAPageThatNoWorkerCouldHoldStopsTheCheckAtOnce(t *testing.T) {
	type row struct {
		Key   int64  `parquet:"key"`
		Flags []bool `parquet:"flags,list"`
	}
	job, rows := newJob(t), []row{{1, make([]bool, 2<<20)}}
	write(t, job.Left+"/a.parquet", rows)
	wantRight(t, job, rows)
	args, _ := json.Marshal(job)
	_, err := locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 1, Args: args, Memory: 32 << 20}).Wait()
	if err == nil || !strings.Contains(err.Error(), "more memory") || strings.Contains(err.Error(), verify.ErrWrong.Error()) {
		t.Errorf("got %v", err)
	}
}

func TestAFooterStopsTheCheckOnlyIfNoWorkerCouldHoldIt(t *testing.T) {
	job, rows := newJob(t), []keyRow{{1}}
	write(t, job.Left+"/a.parquet", rows, parquet.KeyValueMetadata("note", strings.Repeat("x", 9<<20)))
	wantRight(t, job, rows)
	args, _ := json.Marshal(job)
	for memory, isEnough := range map[int64]bool{40 << 20: false, 64 << 20: true} {
		_, err := locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 1, Args: args, Memory: memory}).Wait()
		if (err == nil) != isEnough || err != nil && !strings.Contains(err.Error(), "more memory") {
			t.Errorf("with %d MiB: %v", memory>>20, err)
		}
	}
}

func TestAListMayDeclareAnyTypeForAColumnOfNulls(t *testing.T) {
	type guessedRow struct {
		Key  int64    `parquet:"key"`
		Note *float64 `parquet:"note,optional"`
	}
	type declaredRow struct {
		Key  int64   `parquet:"key"`
		Note *string `parquet:"note,optional"`
	}
	job := newJob(t)
	file := job.Left + "/a.parquet"
	job.LeftList = []string{"#columns\tkey\tnote:string", file}
	write(t, file, []guessedRow{{Key: 1}})
	wantRight(t, job, []declaredRow{{Key: 1}})
	wantWrong(t, job, []declaredRow{{1, new("")}})
	write(t, file, []guessedRow{{1, new(0.5)}})
	wantRefusal(t, job, "has values that are not string")
}

type priced[T any] struct {
	Key   T `parquet:"key,decimal(2:5)"`
	Inner struct {
		Price T `parquet:"price,decimal(2:5)"`
	} `parquet:"inner"`
}

func TestAnotherEngineMayStoreADecimalInAnotherWay(t *testing.T) {
	type key struct {
		Key [3]byte `parquet:"key,decimal(2:5)"`
	}
	type finer struct {
		Key   int32 `parquet:"key,decimal(2:5)"`
		Inner struct {
			Price int32 `parquet:"price,decimal(3:5)"`
		} `parquet:"inner"`
	}
	for _, how := range []verify.Kind{"inner", "full"} {
		job := newJob(t)
		job.How = how
		in, out := priced[[3]byte]{Key: [3]byte{2: 1}}, priced[int32]{Key: 1}
		in.Inner.Price, out.Inner.Price = [3]byte{255, 255, 254}, -2
		write(t, job.Left+"/a.parquet", []priced[[3]byte]{in})
		write(t, job.Right+"/keys.parquet", []key{{in.Key}})
		wantWrong(t, job, []priced[int32]{out})
		job.RowsOnly = true
		wantRight(t, job, []priced[int32]{out})
		wantRight(t, job, []priced[[3]byte]{in})
		scaled := finer{Key: 1}
		scaled.Inner.Price, out.Inner.Price = -20, 2
		wantWrong(t, job, []finer{scaled})
		wantWrong(t, job, []priced[int32]{out})
	}
}

func TestOnlyDuckDBMayRepeatTheSlotOfANullArray(t *testing.T) {
	type row struct {
		Key   int64   `parquet:"key"`
		Array []int32 `parquet:"array,optional,list"`
	}
	for _, test := range []struct {
		writer      string
		definitions []int
		isRight     bool
	}{{"DuckDB", []int{0, 0, 0}, true}, {"other", []int{0, 0, 0}, false}, {"DuckDB", []int{0, 1, 1}, false}, {"DuckDB", []int{1, 0, 0}, false}, {"DuckDB", []int{1, 1, 1}, false}} {
		slots := parquet.Row{parquet.Int64Value(1).Level(0, 0, 0)}
		for i, definition := range test.definitions {
			slots = append(slots, parquet.NullValue().Level(min(i, 1), definition, 1))
		}
		var file bytes.Buffer
		w := parquet.NewWriter(&file, parquet.SchemaOf(row{}), parquet.CreatedBy(test.writer, "1", "1"))
		_, err := w.WriteRows([]parquet.Row{slots})
		if err := errors.Join(err, w.Close()); err != nil {
			t.Fatal(err)
		}
		job := newJob(t)
		job.RowsOnly = true
		put(t, job.Left+"/a.parquet", file.Bytes())
		write(t, job.Out+"/a.parquet", []row{{Key: 1}})
		if _, err := verify.Check(t.Context(), job); (err == nil) != test.isRight || err != nil && !strings.Contains(err.Error(), "is empty") {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
