package parquet

import (
	"bytes"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/store"
)

func TestASeriesFetchesALittleMoreThanItsLargestFooter(t *testing.T) {
	const kib = 1 << 10
	rows := make([]struct{ N int64 }, 100_000)
	var series Series
	for i, c := range []struct{ footer, requests, mostBytes int64 }{
		{1 * kib, 1, firstGuess}, {2 * kib, 1, leastGuess}, {100 * kib, 2, 110 * kib}, {120 * kib, 1, 127 * kib},
		{1 * kib, 1, 152 * kib}, {600 * kib, 2, 753 * kib}, {1 * kib, 1, mostGuess},
	} {
		var data bytes.Buffer
		note := strings.Repeat("x", int(c.footer))
		ct.Check(t, parquetgo.Write(&data, rows, parquetgo.KeyValueMetadata("note", note)))
		m := &memoryStore{data: data.Bytes()}
		f, err := series.Open(t.Context(), m, store.Object{Size: int64(data.Len())})
		ct.Check(t, err)
		if f.Metadata["note"] != note || m.requests.Load() != c.requests || m.bytes.Load() > c.mostBytes {
			t.Errorf("file %d took %d requests for %d bytes, and has a note of %d", i, m.requests.Load(), m.bytes.Load(), len(f.Metadata["note"]))
		}
	}
}
