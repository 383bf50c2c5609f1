package parquet

import (
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// drawDeletions returns those that a function picks, and the other rows.
func drawDeletions(t *testing.T, f *File, rows []string, deletes func(row int) bool) (_ *Deletions, left []string) {
	var bitmap []byte
	for i, row := range rows {
		if deletes(i) {
			bitmap = append(bitmap, make([]byte, i/8+1-len(bitmap))...)
			bitmap[i/8] |= 1 << (i % 8)
		} else {
			left = append(left, row)
		}
	}
	d, err := f.Deletions(bitmap)
	ct.Check(t, err)
	return d, left
}

func TestAFileWithoutSomeRowsIsAShorterFile(t *testing.T) {
	r := ct.Seeded(t)
	for range 200 {
		s := ct.RandomSchema(t, r)
		b := ct.RandomBatch(r, s, 1+r.IntN(6000))
		f, share := open(t, write(t, s, WriteOptions{GroupBytes: 1 << 10 << r.IntN(10)}, b)), 0.0
		d, left := drawDeletions(t, f, ct.Spell(b), func(row int) bool {
			if row == 0 || r.IntN(1500) == 0 {
				share = []float64{0, 0.01, 0.5, 0.99, 1}[r.IntN(5)]
			}
			return r.Float64() < share
		})
		if got := f.Without(d).Rows; got != int64(len(left)) {
			t.Fatalf("it has %d rows, not %d", got, len(left))
		}
		from := r.Int64N(int64(len(left)) + 1)
		to := from + r.Int64N(int64(len(left))-from+1)
		o := ReadOptions{BatchRows: 1 + r.IntN(900), Encoded: r.IntN(2) == 0, Lends: r.IntN(2) == 0, Window: r.IntN(2)}
		ct.SameRows(t, readRows(t, f.Without(d), 0, int64(len(left)), o), left)
		halves := d.For(from, (from+to)/2).And(d.For((from+to)/2, to))
		ct.SameRows(t, readRows(t, f.Without(halves), from, to, o), left[from:to])
	}
}

func TestARowGroupIsNotReadWithoutItsDeletions(t *testing.T) {
	s, b := fourColumns(false, 4)
	f := open(t, write(t, s, WriteOptions{GroupBytes: 512 << 10}, b))
	d, left := drawDeletions(t, f, ct.Spell(b), func(row int) bool { return row < int(f.Groups[1].First) || row == int(f.Groups[2].First) })
	short := f.Without(d)
	ct.SameRows(t, readRows(t, short, 0, short.Rows, ReadOptions{}), left)
	if eachBatch(f.Without(d.For(0, 1)), 0, short.Rows, ReadOptions{}, func(*columnar.Batch) {}) == nil {
		t.Error("a row group was read whose deletions were left behind")
	}
}
