package exec

import (
	"runtime"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

func TestRowsThatNearlyFillTheirRoomAreNotMovedWhenMoreComeThanWerePlanned(t *testing.T) {
	const memory, rowBytes = 96 * spec.MiB, 64 * spec.KiB
	most := spec.PartitionRoom(memory) / 2
	j := spec.Job{Held: 0.75 * most / rowBytes}
	j.RowBytes[skew.Build] = rowBytes
	schema := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	p, row := newPartition(&j, &scan.Table{Opener: &table.Opener{Schema: schema}, Format: &key.Format{}}, []int{0}, 1, memory), columnar.NewBatch(schema)
	row.Columns[0].AppendBytes(make([]byte, rowBytes))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for float64(p.rows.Size()) < 0.95*most {
		ct.Check(t, p.append(row))
	}
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; float64(taken) > most/2 {
		t.Errorf("the rows took %d more bytes as they came", taken)
	}
}
