package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func writeTyped(b *testing.B, out io.Writer, rows []ct.Variant) {
	w := parquetgo.NewGenericWriter[ct.Variant](out, parquetgo.Compression(&parquetgo.Snappy), parquetgo.MaxRowsPerRowGroup(1<<18))
	_, err := w.Write(rows)
	ct.Check(b, errors.Join(err, w.Close()))
}

// benchTable returns a file that the library wrote, and its rows in batches.
func benchTable(b *testing.B, batchRows int) (data []byte, s *columnar.Schema, batches []*columnar.Batch) {
	var out bytes.Buffer
	writeTyped(b, &out, ct.Variants())
	f := open(b, out.Bytes())
	ct.Check(b, eachBatch(f, 0, f.Rows, ReadOptions{BatchRows: batchRows, BatchBytes: 1 << 30}, func(read *columnar.Batch) {
		batches = append(batches, columnar.NewBatch(f.Schema))
		batches[len(batches)-1].Append(read, 0, read.Rows())
	}))
	return out.Bytes(), f.Schema, batches
}

type counter int

func (c *counter) Write(p []byte) (int, error) { *c += counter(len(p)); return len(p), nil }

func BenchmarkWrite(b *testing.B) {
	data, s, batches := benchTable(b, 4096)
	for _, codec := range []Codec{Snappy, Zstd, Uncompressed} {
		ct.PerRow(b, string(codec), func() int {
			var size counter
			w, err := NewWriter(&size, s, WriteOptions{Codec: codec})
			for _, batch := range batches {
				err = errors.Join(err, w.Write(batch))
			}
			ct.Check(b, errors.Join(err, w.Close()))
			return int(size)
		})
	}
	rows := ct.Variants()
	ct.PerRow(b, "library-typed", func() int {
		var size counter
		writeTyped(b, &size, rows)
		return int(size)
	})
	// This is the library's way for a schema that is not known until it runs.
	schema, generic := parquetgo.NewReader(bytes.NewReader(data)).Schema(), make([]parquetgo.Row, len(rows))
	for i := range rows {
		generic[i] = parquetgo.SchemaOf(ct.Variant{}).Deconstruct(nil, &rows[i])
	}
	ct.PerRow(b, "library-values", func() int {
		var size counter
		w := parquetgo.NewWriter(&size, schema, parquetgo.Compression(&parquetgo.Snappy), parquetgo.MaxRowsPerRowGroup(1<<18))
		_, err := w.WriteRows(generic)
		ct.Check(b, errors.Join(err, w.Close()))
		return int(size)
	})
}

func BenchmarkRead(b *testing.B) {
	data, _, _ := benchTable(b, 4096)
	ct.PerRow(b, "batches", func() int {
		ct.Check(b, eachBatch(open(b, data), 0, ct.BenchRows, ReadOptions{}, func(*columnar.Batch) {}))
		return len(data)
	})
	ct.PerRow(b, "library-values", func() int {
		r, rows := parquetgo.NewReader(bytes.NewReader(data)), make([]parquetgo.Row, 256)
		for err := error(nil); err == nil; {
			_, err = r.ReadRows(rows)
		}
		return len(data)
	})
	// This stops short of rows: dictionary indexes stay as they are, and nulls get no slots.
	ct.PerRow(b, "library-pages", func() int {
		f, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
		ct.Check(b, err)
		for _, g := range f.RowGroups() {
			for _, c := range g.ColumnChunks() {
				pages := c.Pages()
				for page, err := pages.ReadPage(); err == nil; page, err = pages.ReadPage() {
					parquetgo.Release(page)
				}
				ct.Check(b, pages.Close())
			}
		}
		return len(data)
	})
}

// BenchmarkReadRareLongValues reads tables whose first column has a value of 80 kB in one row of 5,000.
func BenchmarkReadRareLongValues(b *testing.B) {
	for _, shape := range rareLongShapes {
		for _, others := range []int{1, 20} {
			data := rareLongFile(b, shape, others, ct.BenchRows)
			ct.PerRow(b, fmt.Sprintf("%s+%d", shape.name, others), func() int {
				ct.Check(b, eachBatch(open(b, data), 0, ct.BenchRows, ReadOptions{Encoded: true}, func(*columnar.Batch) {}))
				return len(data)
			})
		}
	}
}
