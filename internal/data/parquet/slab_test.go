package parquet

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestAReaderSaysWhenAPageExceedsItsRoom(t *testing.T) {
	const entries, entryBytes = 100, 10_000
	rows := make([]struct {
		Text string `parquet:",dict"`
	}, entries)
	for i := range rows {
		rows[i].Text = fmt.Sprintf("%0*d", entryBytes, i)
	}
	var out bytes.Buffer
	ct.Check(t, parquetgo.Write(&out, rows, parquetgo.Compression(&parquetgo.Zstd)))
	for percent, want := range map[int]int{80: 1, 120: 0} {
		calls := 0
		o := ReadOptions{PageBytes: entries * entryBytes * percent / 100, Exceeding: func() { calls++ }}
		if ct.Check(t, eachBatch(open(t, out.Bytes()), 0, entries, o, func(*columnar.Batch) {})); calls != want {
			t.Errorf("with room for %d%% of the page, it said so %d times", percent, calls)
		}
	}
}

func TestMoreRoomForOneColumnLetsAFileBeReadButMovesNoBatch(t *testing.T) {
	f := open(t, numbered(t, 200_000))
	batches := func(columnBytes int) (rows []int) {
		o := ReadOptions{PageBytes: largestPage / 4, ColumnBytes: columnBytes}
		ct.Check(t, eachBatch(f, 0, f.Rows, o, func(b *columnar.Batch) { rows = append(rows, b.Rows()) }))
		return rows
	}
	if some, ample := batches(2*largestPage), batches(1<<30); !slices.Equal(some, ample) {
		t.Errorf("the batches have %v rows, and with more room %v", some, ample)
	}
}
