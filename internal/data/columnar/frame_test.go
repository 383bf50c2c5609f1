package columnar_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
)

func TestGatherAndAppend(t *testing.T) {
	r := ct.Seeded(t)
	for range 50 {
		s := ct.RandomSchema(t, r)
		got := columnar.NewBatch(s)
		var want []string
		for range 3 {
			src := ct.RandomBatch(r, s, 100)
			rows, spelled := ct.RandomRows(r.IntN(400), 100, r.Int32N), ct.Spell(src)
			got.Gather(src, rows)
			got.Append(src, 10, 30)
			want = slices.Concat(want, ct.Pick(spelled, rows), spelled[10:30])
		}
		ct.SameRows(t, ct.Spell(got), want)
	}
}

func TestScatterDeliversEachRowInOrder(t *testing.T) {
	r := ct.Seeded(t)
	for _, n := range []int{1, 2, 7, 64, 4000} {
		for range 6 {
			s := ct.RandomSchema(t, r)
			scatter, twin, want := columnar.NewScatter(n), columnar.NewScatter(n), make([][]string, n)
			// What a Scatter did before must not show in its frames.
			twin.Add(ct.RandomBatch(r, s, 50), ct.RandomRows(900, 50, r.Int32N), make([]int32, 900))
			twin.Take(0, true)
			for range 3 {
				b := ct.RandomBatch(r, s, 200)
				rows := ct.RandomRows(r.IntN(700), 200, r.Int32N)
				to := ct.RandomRows(len(rows), n, r.Int32N)
				scatter.Add(b, rows, to)
				twin.Add(b, rows, to)
				for i, row := range ct.Pick(ct.Spell(b), rows) {
					want[to[i]] = append(want[to[i]], row)
				}
			}
			var all []byte
			for to := range n {
				if rows := scatter.Waiting(to); rows != len(want[to]) {
					t.Fatalf("%d rows wait, not %d", rows, len(want[to]))
				}
				frame := scatter.Take(to, to%2 == 0)
				if !bytes.Equal(frame, twin.Take(to, to%2 == 0)) {
					t.Fatal("the same calls made different frames")
				}
				all = append(all, frame...)
			}
			got := columnar.NewBatch(s)
			ct.Check(t, got.AppendFrame(all))
			ct.SameRows(t, ct.Spell(got), slices.Concat(want...))
			if scatter.Size() != 0 {
				t.Errorf("%d bytes are left", scatter.Size())
			}
		}
	}
}

func TestACutFrameIsRefused(t *testing.T) {
	r := ct.Seeded(t)
	for range 10 {
		s := ct.RandomSchema(t, r)
		b := ct.RandomBatch(r, s, 5)
		frame := b.Frame(nil, 0, 5)
		for n := 1; n < len(frame); n++ {
			b.Reset()
			if b.AppendFrame(frame[:n]) == nil {
				t.Fatalf("%d of %d bytes were accepted", n, len(frame))
			}
		}
	}
}

func TestMovingRowsAllocatesOnlyTheFrame(t *testing.T) {
	r := ct.Seeded(t)
	s := ct.RandomSchema(t, r)
	src, dst, scatter := ct.RandomBatch(r, s, 1000), columnar.NewBatch(s), columnar.NewScatter(1)
	rows, to := ct.RandomRows(200, 1000, r.Int32N), make([]int32, 200)
	// Under the race detector a pool drops buffers at random, so the mean needs many runs.
	if n := testing.AllocsPerRun(300, func() {
		dst.Reset()
		dst.Gather(src, rows)
		scatter.Add(dst, to, to)
		ct.Check(t, dst.AppendFrame(scatter.Take(0, false)))
	}); n > 2 {
		t.Errorf("%v allocations for 200 rows", n)
	}
}

// A replacement must send the same bytes, though its compressor has another history.
func TestCompressionForgetsEarlierFrames(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	var batches []*columnar.Batch
	var frames [][]byte
	for range 40 {
		b := columnar.NewBatch(s)
		for range 50 + r.IntN(3000) {
			b.Columns[0].AppendBytes(fmt.Appendf(nil, "much the same %d/%x", r.IntN(9), r.Uint32()))
		}
		batches, frames = append(batches, b), append(frames, new(columnar.Packer).Pack(b, b.Size()))
	}
	var p columnar.Packer
	for _, i := range r.Perm(len(batches)) {
		if frames[i] == nil || !bytes.Equal(frames[i], p.Pack(batches[i], batches[i].Size())) {
			t.Fatalf("frame %d was not compressed, or came out differently", i)
		}
	}
}

func TestAFrameThatCompressesVeryWellArrivesAndIsSmall(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "zero", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "cell", Kind: columnar.Binary})
	for _, cell := range []int{0, 9, 3000} {
		b, scatter := columnar.NewBatch(s), columnar.NewScatter(1)
		columnar.AppendValue(&b.Columns[0], int64(0))
		b.Columns[1].AppendBytes(make([]byte, cell))
		for rows := 1; rows < 5000; rows += 1 + rows/4 {
			got := columnar.NewBatch(s)
			scatter.Add(b, make([]int32, rows), make([]int32, rows))
			frame := scatter.Take(0, true)
			if err := got.AppendFrame(frame); err != nil || got.Size() != rows*b.Size() || len(frame) > 100+got.Size()/100 {
				t.Fatalf("%d rows with cells of %d bytes, in a frame of %d: %v", rows, cell, len(frame), err)
			}
		}
	}
}

func TestLevelsAppearWithTheFirstNull(t *testing.T) {
	b := columnar.NewBatch(columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 4, Nullable: true}, columnar.Spec{Name: "s", Kind: columnar.String, Nullable: true}))
	for _, null := range []bool{false, true, false} {
		if n, s := &b.Columns[0], &b.Columns[1]; null {
			n.AppendNull()
			s.AppendNull()
		} else {
			columnar.AppendValue(n, int32(7))
			s.AppendBytes([]byte("x"))
		}
	}
	full := "|\x00\x00\x01\x07\x00\x00\x00|\x01\x00\x01x"
	ct.SameRows(t, ct.Spell(b), []string{full, "|\x00\x00\x00|\x01\x00\x00", full})
	if b.RowSize(0)+b.RowSize(1)+b.RowSize(2) != b.Size() {
		t.Error("the rows' sizes do not add up")
	}
}

func FuzzFrame(f *testing.F) {
	schema := func(t testing.TB, seed uint8) *columnar.Schema {
		return ct.RandomSchema(t, rand.New(rand.NewPCG(uint64(seed), 0)))
	}
	for seed := range uint8(20) {
		b := ct.RandomBatch(rand.New(rand.NewPCG(1, uint64(seed))), schema(f, seed), 12)
		f.Add(seed, b.Frame(nil, 0, 9))
		f.Add(seed, new(columnar.Packer).Pack(b, 1<<30))
	}
	f.Fuzz(func(t *testing.T, seed uint8, frame []byte) {
		s := schema(t, seed)
		b, again := columnar.NewBatch(s), columnar.NewBatch(s)
		if b.AppendFrame(frame) != nil {
			return
		}
		ct.Check(t, again.AppendFrame(b.Frame(nil, 0, b.Rows())))
		ct.SameRows(t, ct.Spell(again), ct.Spell(b))
		w, err := parquet.NewWriter(io.Discard, s, parquet.WriteOptions{})
		ct.Check(t, err)
		ct.Check(t, errors.Join(w.Write(b), w.Close()))
	})
}
