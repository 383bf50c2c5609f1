package engine_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/join"
	"lockstep/locksteptest"
)

// joinWithAFalseBound filters two row groups, with n from 1,000 to 1,099 and from 2,000 to 2,099. The footer says that the second ends at 2,050.
func joinWithAFalseBound(t *testing.T, where string) (lockstep.Result, error) {
	schema := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8})
	groups := []*columnar.Batch{columnar.NewBatch(schema), columnar.NewBatch(schema)}
	for row := range int64(200) {
		columnar.AppendValue(&groups[row/100].Columns[0], 1000*(1+row/100)+row%100)
		columnar.AppendValue(&groups[row/100].Columns[1], row%100)
	}
	path := writeGroups(t, schema, groups...)
	file, err := os.ReadFile(path)
	must(t, err)
	binary.LittleEndian.PutUint64(file[bytes.LastIndex(file, binary.LittleEndian.AppendUint64(nil, 2099)):], 2050)
	must(t, os.WriteFile(path, file, 0o600))
	args, _ := json.Marshal(join.Args{Left: path, LeftWhere: where, Right: rowsOf(100, unique).write(t), On: []string{"key"}})
	return locksteptest.Run(t, join.Program, locksteptest.Options{Ranks: 2, Args: args}).Wait()
}

func TestStatisticsThatARowContradictsFailAJobThatHasSkippedByThem(t *testing.T) {
	if _, err := joinWithAFalseBound(t, "n >= 2000"); err == nil || !strings.Contains(err.Error(), "contradicts the statistics") {
		t.Errorf("the job ends with %v", err)
	}
	if result, err := joinWithAFalseBound(t, "n >= 1050"); err != nil || result.RowsOut != 150 {
		t.Errorf("a job that skips nothing gives %d rows: %v", result.RowsOut, err)
	}
}

func TestGapAFilterLosesRowsIfOnlyTheStatisticsOfSkippedRowGroupsAreFalse(t *testing.T) {
	const right = 101
	if result, err := joinWithAFalseBound(t, "n < 1100 OR n = 2099"); err != nil || result.RowsOut == right {
		t.Errorf("this gap has closed, so take it off the known issues: %d rows, %v", result.RowsOut, err)
	}
}
