package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// A rareLongShape is a way to store a column of strings in which one row of 5,000 is long.
type rareLongShape struct {
	name  string
	node  parquetgo.Node
	nulls bool // in place of the short values
}

var rareLongShapes = []rareLongShape{
	{name: "dictionary", node: parquetgo.Optional(parquetgo.Encoded(parquetgo.String(), &parquetgo.RLEDictionary))},
	{name: "nulls", node: parquetgo.Optional(parquetgo.Encoded(parquetgo.String(), &parquetgo.RLEDictionary)), nulls: true},
	{name: "list", node: parquetgo.Repeated(parquetgo.Encoded(parquetgo.String(), &parquetgo.RLEDictionary))},
	{name: "prefixes", node: parquetgo.Optional(parquetgo.Encoded(parquetgo.String(), &parquetgo.DeltaByteArray))},
	{name: "plain", node: parquetgo.Optional(parquetgo.Encoded(parquetgo.String(), &parquetgo.Plain))},
}

// rareLongFile returns a file of such a column, and some columns of integers after it.
func rareLongFile(t testing.TB, shape rareLongShape, others, rows int) []byte {
	columns := parquetgo.Group{"allele": shape.node}
	for i := range others {
		columns[fmt.Sprint("n", i)] = parquetgo.Leaf(parquetgo.Int32Type)
	}
	var out bytes.Buffer
	w := parquetgo.NewWriter(&out, parquetgo.NewSchema("", columns), parquetgo.MaxRowsPerRowGroup(122_880))
	long := strings.Repeat("ACGT", 20_000)
	for i := range rows {
		row := parquetgo.Row{parquetgo.ValueOf(fmt.Sprint("A", i%50)).Level(0, 1, 0)}
		if i%5000 == 2500 {
			row[0] = parquetgo.ValueOf(long).Level(0, 1, 0)
		} else if shape.nulls {
			row[0] = parquetgo.NullValue()
		}
		for column := range others {
			row = append(row, parquetgo.ValueOf(int32(i)).Level(0, 0, 1+column))
		}
		_, err := w.WriteRows([]parquetgo.Row{row})
		ct.Check(t, err)
	}
	ct.Check(t, w.Close())
	return out.Bytes()
}

func TestARareLongValueDoesNotShortenEveryStep(t *testing.T) {
	const rows, share = 50_000, 200 << 10
	for _, shape := range rareLongShapes {
		data := rareLongFile(t, shape, 0, rows)
		f := open(t, data)
		ct.SameRows(t, readRows(t, f, 0, rows, ReadOptions{BatchBytes: share}), libraryRows(t, data))

		r := f.Read(t.Context(), 0, rows, ReadOptions{})
		defer r.Close()
		ct.Check(t, r.enterGroup())
		b, steps := columnar.NewBatch(f.Schema), 0
		for ; b.Rows() < rows; steps++ {
			step, err := r.nextStep(8192, share)
			ct.Check(t, errors.Join(err, r.columns[0].read(&b.Columns[0], step)))
			if size := b.RangeSize(b.Rows()-step, b.Rows()); size > 2*share {
				t.Errorf("%s: a step of %d bytes", shape.name, size)
			}
		}
		if steps > rows/500 {
			t.Errorf("%s: %d rows took %d steps", shape.name, rows, steps)
		}
	}
}
