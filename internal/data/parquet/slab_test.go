package parquet

import (
	"bytes"
	"fmt"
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
