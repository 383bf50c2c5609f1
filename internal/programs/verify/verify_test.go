package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep/internal/programs/verify"
	"lockstep/locksteptest"
	"lockstep/store"
)

type leftRow struct {
	ID   int64   `parquet:"id"`
	Key  *int32  `parquet:"key"`
	Tags []int64 `parquet:"tags,list"`
}

type rightRow struct {
	Key  *int64  `parquet:"key"`
	ID   float32 `parquet:"id"`
	Note *string `parquet:"note,dict"`
}

type outRow struct {
	ID      int64   `parquet:"id"`
	Key     *int32  `parquet:"key"`
	Tags    []int64 `parquet:"tags,list"`
	RightID float32 `parquet:"id_1"`
	Note    *string `parquet:"note"`
}

// fixture writes two tables with null, negative and repeated keys of different
// widths, and returns their join as nested loops find it.
func fixture(t *testing.T) (verify.Job, []outRow) {
	dir := t.TempDir()
	job := verify.Job{Left: dir + "/left", Right: dir + "/right", On: []string{"key"}, Out: dir + "/out"}
	var left []leftRow
	var right []rightRow
	for i := range 600 {
		left = append(left, leftRow{int64(i), new(int32(i%50 - 25)), []int64{1, 2, int64(i)}[:i%4]})
		if i%9 == 8 {
			left[i].Key = nil
		}
	}
	for i := range 120 {
		right = append(right, rightRow{new(int64(i%40 - 25)), float32(i), new(fmt.Sprint("note ", i%7))})
		if i%11 == 10 {
			right[i].Key = nil
		}
	}
	write(t, job.Left+"/a.parquet", left[:500])
	write(t, job.Left+"/b.parquet", left[500:])
	write(t, job.Left+"/empty.parquet", left[:0])
	write(t, job.Right+"/no-extension", right)
	var rows []outRow
	for _, l := range left {
		for _, r := range right {
			if l.Key != nil && r.Key != nil && int64(*l.Key) == *r.Key {
				rows = append(rows, outRow{l.ID, l.Key, l.Tags, r.ID, r.Note})
			}
		}
	}
	return job, rows
}

func write[T any](t *testing.T, path string, rows []T, options ...parquet.WriterOption) []byte {
	t.Helper()
	var data bytes.Buffer
	if err := parquet.Write(&data, rows, append(options, parquet.MaxRowsPerRowGroup(64))...); err != nil {
		t.Fatal(err)
	}
	put(t, path, data.Bytes())
	return data.Bytes()
}

// commit writes rows as two files and a truthful _SUCCESS.
func commit[T any](t *testing.T, out string, rows []T, options ...parquet.WriterOption) {
	t.Helper()
	var files []map[string]any
	for i, part := range [][]T{rows[:len(rows)/3], rows[len(rows)/3:]} {
		name := fmt.Sprintf("part-%d.parquet", i)
		data := write(t, filepath.Join(out, name), part, options...)
		files = append(files, map[string]any{"name": name, "rows": len(part), "bytes": len(data), "hash": store.Hash(data)})
	}
	manifest, _ := json.Marshal(map[string]any{"rows": len(rows), "files": files})
	if err := os.WriteFile(out+"/_SUCCESS", manifest, 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestARightOutputPassesInAnyOrder(t *testing.T) {
	job, rows := fixture(t)
	slices.Reverse(rows)
	commit(t, job.Out, rows)
	result, err := verify.Check(t.Context(), job)
	if err != nil || result.Rows != int64(len(rows)) || result.Files != 2 {
		t.Fatalf("got %v and error %v, want %d rows in 2 files", result, err, len(rows))
	}
}

func TestWorkersReachTheSameVerdict(t *testing.T) {
	job, rows := fixture(t)
	args, _ := json.Marshal(job)
	commit(t, job.Out, rows)
	result, err := locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 5, Args: args}).Wait()
	if err != nil || fmt.Sprint(result.Notes["rows"]) != fmt.Sprint(len(rows)) {
		t.Errorf("got %v and error %v, want %d rows", result.Notes, err, len(rows))
	}
	rows[7].RightID++
	commit(t, job.Out, rows)
	_, err = locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 5, Args: args}).Wait()
	if err == nil || !strings.Contains(err.Error(), "not the same ones") {
		t.Errorf("an altered row gave %v", err)
	}
}

func TestWrongRowsAreFound(t *testing.T) {
	changes := map[string]func([]outRow) []outRow{
		"dropped":             func(r []outRow) []outRow { return r[1:] },
		"doubled":             func(r []outRow) []outRow { return append(r, r[0]) },
		"dropped and doubled": func(r []outRow) []outRow { r[0] = r[1]; return r },
		"left value altered":  func(r []outRow) []outRow { r[0].ID++; return r },
		"right value altered": func(r []outRow) []outRow { r[0].RightID++; return r },
		"value made null":     func(r []outRow) []outRow { r[0].Note = nil; return r },
		"list reordered": func(r []outRow) []outRow {
			r[slices.IndexFunc(r, func(r outRow) bool { return len(r.Tags) == 2 })].Tags = []int64{2, 1}
			return r
		},
		// The two rows have one partner, and every column has the values that it had.
		"values traded": func(r []outRow) []outRow {
			other := &r[1+slices.IndexFunc(r[1:], func(o outRow) bool { return o.RightID == r[0].RightID })]
			r[0].Tags, other.Tags = other.Tags, r[0].Tags
			return r
		},
		// Every left row and every right row is still there as often as before.
		"partners swapped": func(r []outRow) []outRow {
			a, b := &r[0], &r[len(r)-1]
			a.RightID, a.Note, b.RightID, b.Note = b.RightID, b.Note, a.RightID, a.Note
			return r
		},
	}
	for name, change := range changes {
		job, rows := fixture(t)
		commit(t, job.Out, change(rows))
		if _, err := verify.Check(t.Context(), job); !errors.Is(err, verify.ErrWrong) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestWrongFilesAreFound(t *testing.T) {
	edit := func(path string, change func([]byte) []byte) {
		data, _ := os.ReadFile(path)
		os.WriteFile(path, change(data), 0o644)
	}
	for phrase, damage := range map[string]func(out string){
		"has not finished": func(out string) { os.Remove(out + "/_SUCCESS") },
		"is missing":       func(out string) { os.Remove(out + "/part-0.parquet") },
		"is not listed":    func(out string) { write(t, out+"/stray.parquet", []outRow{}) },
		"bytes, but":       func(out string) { os.Truncate(out+"/part-1.parquet", 100) },
		"has 3 columns":    func(out string) { commit(t, out, []leftRow{}) },
		"its hash is": func(out string) {
			edit(out+"/part-1.parquet", func(b []byte) []byte { return bytes.Replace(b, []byte("parquet-go"), []byte("parquet-no"), 1) })
		},
		"part-1.parquet": func(out string) {
			edit(out+"/part-1.parquet", func(b []byte) []byte { clear(b[4:200]); return b })
		},
		`"id" is`: func(out string) {
			commit(t, out, []struct {
				ID      uint64  `parquet:"id"`
				Key     *int32  `parquet:"key"`
				Tags    []int64 `parquet:"tags,list"`
				RightID float32 `parquet:"id_1"`
				Note    *string `parquet:"note"`
			}{})
		},
	} {
		job, rows := fixture(t)
		commit(t, job.Out, rows)
		damage(job.Out)
		if _, err := verify.Check(t.Context(), job); !errors.Is(err, verify.ErrWrong) || !strings.Contains(err.Error(), phrase) {
			t.Errorf("got %v, want an error with %q", err, phrase)
		}
	}
}

func TestAStrayCopyIsFoundWhereverAReaderWouldTakeIt(t *testing.T) {
	for name, isRead := range map[string]bool{
		"part-0.parquet.bak": true, "copy": true, "old/part-0": true, "_old/part-0.parquet": true, ".trash/part-0.parquet": true,
		".part-0.parquet.crc": false, "_lockstep/job/state": false,
	} {
		job, rows := fixture(t)
		commit(t, job.Out, rows)
		write(t, filepath.Join(job.Out, name), rows[:len(rows)/3])
		if _, err := verify.Check(t.Context(), job); errors.Is(err, verify.ErrWrong) != isRead || (err != nil) != isRead {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestBadInputIsNotBlamedOnTheOutput(t *testing.T) {
	for phrase, change := range map[string]func(*verify.Job){
		"no column":          func(j *verify.Job) { j.On = []string{"absent"} },
		"is nested":          func(j *verify.Job) { j.On = []string{"tags"} },
		"cannot be compared": func(j *verify.Job) { j.On = []string{"id"} },
		"nowhere":            func(j *verify.Job) { j.Left += "/nowhere" },
		"z.parquet":          func(j *verify.Job) { write(t, j.Left+"/z.parquet", []rightRow{{}}) },
	} {
		job, rows := fixture(t)
		commit(t, job.Out, rows)
		change(&job)
		if _, err := verify.Check(t.Context(), job); err == nil || errors.Is(err, verify.ErrWrong) || !strings.Contains(err.Error(), phrase) {
			t.Errorf("got %v, want an error with %q", err, phrase)
		}
	}
}

func TestAnInfiniteTimeIsNoOtherKey(t *testing.T) {
	type row struct {
		Key int64 `parquet:"key,timestamp(nanosecond)"`
	}
	for _, infinity := range []int64{math.MaxInt64, -math.MaxInt64} {
		dir := t.TempDir()
		job := verify.Job{Left: dir + "/left", Right: dir + "/right", On: []string{"key"}, Out: dir + "/out"}
		write(t, job.Left+"/a.parquet", []row{{5}, {infinity}})
		write(t, job.Right+"/a.parquet", []row{{5}, {^infinity}})
		wantRight(t, job, []row{{5}})
	}
}
