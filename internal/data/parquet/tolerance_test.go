package parquet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/format"

	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/safethrift"
)

func TestValidFootersOfOtherWritersAreRead(t *testing.T) {
	data := numbered(t, 1000)
	body := data[:len(data)-trailerSize-int(binary.LittleEndian.Uint32(data[len(data)-trailerSize:]))]
	for name, change := range map[string]func(*format.ColumnMetaData){
		"no uncompressed size": func(m *format.ColumnMetaData) { m.TotalUncompressedSize = 0 },
		"a key with no value":  func(m *format.ColumnMetaData) { m.KeyValueMetadata = []format.KeyValue{{Key: "lone"}} },
	} {
		t.Run(name, func(t *testing.T) {
			changed := footer(t, data)
			change(&changed.RowGroups[0].Columns[0].MetaData)
			// The library writes an empty value where other writers leave the field out.
			tail := bytes.Replace(safethrift.Append(nil, changed), []byte("lone\x18\x00"), []byte("lone"), 1)
			f := open(t, slices.Concat(body, binary.LittleEndian.AppendUint32(tail, uint32(len(tail))), []byte(magic)))
			ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{}), libraryRows(t, data))
		})
	}
}
