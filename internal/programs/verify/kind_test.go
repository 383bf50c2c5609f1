package verify_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/programs/verify"
	"lockstep/locksteptest"
)

type keyed struct {
	Key *int64 `parquet:"key"`
	ID  *int64 `parquet:"id"`
}

type pair struct {
	Key     *int64 `parquet:"key"`
	ID      *int64 `parquet:"id"`
	RightID *int64 `parquet:"id_1"`
}

// keyedRows has each key from a first one twice, and some NULLs.
func keyedRows(n, first int) (rows []keyed) {
	for i := range n {
		rows = append(rows, keyed{new(int64(first + i/2)), new(int64(i))})
		if i%7 == 6 {
			rows[i].Key = nil
		}
	}
	return rows
}

// nestedLoops returns the rows of each kind of join. Those of a semi or anti join have no RightID.
func nestedLoops(left, right []keyed) map[verify.Kind][]pair {
	equal := func(a, b keyed) bool { return a.Key != nil && b.Key != nil && *a.Key == *b.Key }
	var pairs, matched, leftOnly, rightOnly []pair
	for _, l := range left {
		before := len(pairs)
		for _, r := range right {
			if equal(l, r) {
				pairs = append(pairs, pair{l.Key, l.ID, r.ID})
			}
		}
		if len(pairs) > before {
			matched = append(matched, pair{l.Key, l.ID, nil})
		} else {
			leftOnly = append(leftOnly, pair{l.Key, l.ID, nil})
		}
	}
	for _, r := range right {
		if !slices.ContainsFunc(left, func(l keyed) bool { return equal(l, r) }) {
			rightOnly = append(rightOnly, pair{r.Key, nil, r.ID})
		}
	}
	return map[verify.Kind][]pair{
		"inner": pairs, "left": slices.Concat(pairs, leftOnly), "right": slices.Concat(pairs, rightOnly),
		"full": slices.Concat(pairs, leftOnly, rightOnly), "semi": matched, "anti": leftOnly,
	}
}

func commitAs(t *testing.T, job verify.Job, rows []pair) {
	if job.How != "semi" && job.How != "anti" {
		commit(t, job.Out, rows)
		return
	}
	var narrow []keyed
	for _, row := range rows {
		narrow = append(narrow, keyed{row.Key, row.ID})
	}
	commit(t, job.Out, narrow)
}

func TestEachKindOfJoinPassesOnlyAsItself(t *testing.T) {
	for _, sizes := range [][2]int{{200, 90}, {90, 200}} {
		dir, left, right := t.TempDir(), keyedRows(sizes[0], 0), keyedRows(sizes[1], 20)
		write(t, dir+"/left.parquet", left)
		write(t, dir+"/right.parquet", right)
		answers := nestedLoops(left, right)
		for how, rows := range answers {
			job := verify.Job{Left: dir + "/left.parquet", Right: dir + "/right.parquet", On: []string{"key"}, How: how, Out: dir + "/out"}
			commitAs(t, job, rows)
			args, _ := json.Marshal(job)
			_, here := verify.Check(t.Context(), job)
			_, onWorkers := locksteptest.Run(t, verify.Program, locksteptest.Options{Ranks: 3, Args: args}).Wait()
			if here != nil || onWorkers != nil {
				t.Errorf("the %s join of %v rows: %v, and on workers %v", how, sizes, here, onWorkers)
			}

			last := len(rows) - 1
			wrong := map[string][]pair{
				"with another key":   append(slices.Clone(rows[:last]), pair{new(int64(-1)), rows[last].ID, rows[last].RightID}),
				"with a row doubled": append(slices.Clone(rows[:last]), rows[last-1]),
			}
			for other, rows := range answers {
				wrong[fmt.Sprint("as the ", other, " join")] = rows
			}
			delete(wrong, fmt.Sprint("as the ", how, " join"))
			for name, rows := range wrong {
				commitAs(t, job, rows)
				if _, err := verify.Check(t.Context(), job); !errors.Is(err, verify.ErrWrong) {
					t.Errorf("the %s join of %v rows %s: got %v", how, sizes, name, err)
				}
			}
		}
	}
}

func TestKeysThatDoNotFitTheWorkersAreCheckedInSeveralRounds(t *testing.T) {
	const n = 200_000
	var left, right []keyed
	var full []pair
	for i := range int64(n + n/2) {
		row := pair{Key: &i}
		if i < n {
			left, row.ID = append(left, keyed{&i, &i}), &i
		}
		if i >= n/2 {
			right, row.RightID = append(right, keyed{&i, &i}), &i
		}
		full = append(full, row)
	}
	dir := t.TempDir()
	write(t, dir+"/left.parquet", left)
	write(t, dir+"/right.parquet", right)
	job := verify.Job{Left: dir + "/left.parquet", Right: dir + "/right.parquet", On: []string{"key"}, How: "full", Out: dir + "/out"}
	args, _ := json.Marshal(job)
	options := locksteptest.Options{Ranks: 2, Args: args, Memory: 8 << 20}
	commit(t, job.Out, full)
	if result, err := locksteptest.Run(t, verify.Program, options).Wait(); err != nil || !strings.Contains(string(result.Report), `"rounds_saved":3`) {
		t.Fatalf("a right output gives %v, or does not take three rounds", err)
	}
	full[n-1].RightID, full[n-2].RightID = full[n-2].RightID, full[n-1].RightID
	commit(t, job.Out, full)
	if _, err := locksteptest.Run(t, verify.Program, options).Wait(); err == nil || !strings.Contains(err.Error(), "not the same ones") {
		t.Errorf("two rows that have swapped partners give %v", err)
	}
}
