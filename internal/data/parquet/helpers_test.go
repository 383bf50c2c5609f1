package parquet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/store"
)

// memoryStore is a store of one object, which counts what is asked of it.
type memoryStore struct {
	store.Store
	data            []byte
	requests, bytes atomic.Int64
	failFrom        int64 // request, if not 0
}

var errStore = errors.New("the store is down")

func (*memoryStore) URL(string) string { return "table.parquet" }

func (m *memoryStore) ReadAt(_ context.Context, _ store.Object, p []byte, offset int64) error {
	if n := m.requests.Add(1); m.failFrom > 0 && n >= m.failFrom {
		return errStore
	}
	m.bytes.Add(int64(copy(p, m.data[offset:offset+int64(len(p))])))
	return nil
}

func (m *memoryStore) open() (*File, error) {
	return Open(context.Background(), m, store.Object{Size: int64(len(m.data))})
}

func open(t testing.TB, data []byte) *File {
	t.Helper()
	f, err := (&memoryStore{data: data}).open()
	ct.Check(t, err)
	return f
}

func eachBatch(f *File, from, to int64, o ReadOptions, do func(*columnar.Batch)) error {
	r := f.Read(context.Background(), from, to, o)
	defer r.Close()
	s := f.Schema
	if o.Fields != nil {
		s = s.Select(o.Fields...)
	}
	for b := columnar.NewBatch(s); ; do(b) {
		if err := r.Next(b); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func readRows(t testing.TB, f *File, from, to int64, o ReadOptions) (rows []string) {
	t.Helper()
	ct.Check(t, eachBatch(f, from, to, o, func(b *columnar.Batch) { rows = append(rows, ct.Spell(b)...) }))
	return rows
}

func write(t testing.TB, s *columnar.Schema, o WriteOptions, batches ...*columnar.Batch) []byte {
	t.Helper()
	var out bytes.Buffer
	w, err := NewWriter(&out, s, o)
	ct.Check(t, err)
	for _, b := range batches {
		ct.Check(t, w.Write(b))
	}
	ct.Check(t, w.Close())
	return out.Bytes()
}

func fourColumns(nullable bool, width int) (*columnar.Schema, *columnar.Batch) {
	s := columnar.Flat(
		columnar.Spec{Name: "sorted", Kind: columnar.Int, Width: 8, Nullable: nullable}, columnar.Spec{Name: "random", Kind: columnar.Int, Width: width},
		columnar.Spec{Name: "few", Kind: columnar.String, Nullable: nullable}, columnar.Spec{Name: "many", Kind: columnar.String},
	)
	b, r := columnar.NewBatch(s), rand.New(rand.NewPCG(1, 2))
	for row := range 100_000 {
		columnar.AppendValue(&b.Columns[0], int64(row))
		b.Columns[1].AppendBytes(binary.LittleEndian.AppendUint64(nil, r.Uint64())[:width])
		b.Columns[2].AppendBytes(fmt.Append(nil, r.IntN(50)))
		b.Columns[3].AppendBytes(fmt.Append(nil, r.Uint64()))
	}
	return s, b
}
