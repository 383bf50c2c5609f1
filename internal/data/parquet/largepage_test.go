package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/safethrift"
)

// largePages returns a file with a page of 5 MB in each column, and no checksums.
func largePages(t *testing.T, codec compress.Codec) []byte {
	type row struct {
		Fixed *[2500]byte `parquet:",plain"`
		Text  string      `parquet:",plain"`
		List  [][800]byte `parquet:",plain"`
	}
	rows := make([]row, 3000)
	for i := range rows {
		rows[i] = row{Text: strings.Repeat(fmt.Sprint(i), 400+50_000*(i%1000/999)), List: make([][800]byte, i%6)}
		if i%4 > 0 {
			rows[i].Fixed = &[2500]byte{byte(i), 2499: byte(i >> 8)}
		}
	}
	var out bytes.Buffer
	ct.Check(t, parquetgo.Write(&out, rows, parquetgo.Compression(codec), parquetgo.DataPageVersion(1), parquetgo.PageBufferSize(1<<26)))
	for _, c := range chunksOf(open(t, out.Bytes()).Groups[0]) {
		var h format.PageHeader
		page := out.Bytes()[c.from:]
		_, err := safethrift.Decode(page, &h)
		ct.Check(t, err)
		crc := binary.AppendVarint(nil, int64(h.CRC))
		copy(page[bytes.Index(page, crc):], append(bytes.Repeat([]byte{0x80}, len(crc)-1), 0))
	}
	return out.Bytes()
}

func TestALargePageIsExpandedAsItIsRead(t *testing.T) {
	for _, codec := range []compress.Codec{&parquetgo.Uncompressed, &parquetgo.Zstd, &parquetgo.Gzip, &parquetgo.Lz4Raw, &parquetgo.Snappy} {
		t.Run(codec.String(), func(t *testing.T) {
			t.Parallel()
			data := largePages(t, codec)
			f, want := open(t, data), libraryRows(t, data)
			for _, rows := range [][2]int64{{0, 3000}, {1990, 2010}} {
				ct.SameRows(t, readRows(t, f, rows[0], rows[1], ReadOptions{Window: 1 << 16}), want[rows[0]:rows[1]])
			}
			// The library's Snappy has no blocks, so there the reader has to start again.
			r := f.Read(t.Context(), 0, f.Rows, ReadOptions{})
			defer r.Close()
			ct.Check(t, r.Next(columnar.NewBatch(f.Schema)))
			if _, streamed := r.columns[1].values.(*streamedValues); streamed == (codec == &parquetgo.Snappy) {
				t.Errorf("streamed is %v", streamed)
			}
			failing, err := (&memoryStore{data: data, failFrom: 4}).open()
			ct.Check(t, err)
			if err := eachBatch(failing, 0, f.Rows, ReadOptions{Window: 1 << 12}, func(*columnar.Batch) {}); !errors.Is(err, errStore) {
				t.Errorf("a failing store gave %v", err)
			}
		})
	}
}

func TestADictionaryThatExpandsGreatlyTakesItsSizeOnlyOnce(t *testing.T) {
	const entries, entryBytes = 100, 400_000
	type row struct {
		Text string `parquet:",dict"`
	}
	rows := make([]row, entries)
	for i := range rows {
		rows[i].Text = strings.Repeat(fmt.Sprintf("%04d", i), entryBytes/4)
	}
	for _, codec := range []compress.Codec{&parquetgo.Zstd, &parquetgo.Gzip} {
		var out bytes.Buffer
		ct.Check(t, parquetgo.Write(&out, rows, parquetgo.Compression(codec)))
		f := open(t, out.Bytes())
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		ct.Check(t, eachBatch(f, 0, 1, ReadOptions{PageBytes: 2 * entries * entryBytes}, func(*columnar.Batch) {}))
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; taken > entries*entryBytes*3/2 {
			t.Errorf("with %s, a page of %d bytes took %d", codec, entries*entryBytes, taken)
		}
	}
}
