package scan

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/compute"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

type (
	inner struct{ X, Y int64 }
	outer struct {
		List  []string
		Inner *inner
	}
	nested struct {
		S    outer
		N, M int64
	}
)

const nestedRows = 20_000

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A nestedFile has, in row n, N = n, M = n%7 and S.Inner.Y = -n.
type nestedFile struct {
	name    string
	data    []byte
	schema  *columnar.Schema
	s, n, m *expr.Expr
}

func newNestedFile(t *testing.T) *nestedFile {
	var rows []nested
	for n := range int64(nestedRows) {
		rows = append(rows, nested{outer{[]string{"a", "b"}, &inner{1, -n}}, n, n % 7})
	}
	var out bytes.Buffer
	columnartest.Check(t, pq.Write(&out, rows, pq.MaxRowsPerRowGroup(1500)))
	f := &nestedFile{name: filepath.Join(t.TempDir(), "a.parquet"), data: out.Bytes()}
	f.schema = sure(columnar.NewSchema(f.damage(t).Metadata().Schema))
	types := expr.TypesOf(f.schema)
	f.s, f.n, f.m = expr.Column(0, types[0]), expr.Column(1, types[1]), expr.Column(2, types[2])
	return f
}

// damage writes the file with noise in place of some leaves.
func (f *nestedFile) damage(t *testing.T, leaves ...int) *pq.File {
	file, data := sure(pq.OpenFile(bytes.NewReader(f.data), int64(len(f.data)))), slices.Clone(f.data)
	for _, g := range file.Metadata().RowGroups {
		for _, leaf := range leaves {
			m := g.Columns[leaf].MetaData
			copy(data[m.DataPageOffset:], bytes.Repeat([]byte{0xff}, int(m.TotalCompressedSize)))
		}
	}
	columnartest.Check(t, os.WriteFile(f.name, data, 0o666))
	return file
}

func (f *nestedFile) scan(s plan.Scan) op.Rows {
	s.Fields = []int{0, 1, 2}
	source := &Source{Table: sure(Open(&plan.Table{Schema: f.schema.Marshal()}, &s)), Limits: Limits{BatchRows: 700}}
	return source.Rows([]Piece{{File: listing.File{URL: f.name, Size: int64(len(f.data))}, Span: split.Span{To: nestedRows}}})
}

func computed(in op.Rows, batchBytes int, values ...*expr.Expr) op.Rows {
	var fields []columnar.Field
	for i, v := range values {
		if fields = append(fields, v.Type.Field(fmt.Sprint(i))); v.Op == expr.OpColumn {
			fields[i] = in.Schema().Fields[v.Index]
		}
	}
	return sure(compute.New(values, in.Schema(), columnar.SchemaOf(fields...), batchBytes)).Of(in)
}

// numbers returns the last wanted column of the rows that are not rejected, by offset.
func numbers(t *testing.T, rows op.Rows, want op.Want, consumers int) map[int64]int64 {
	var mu sync.Mutex
	got := map[int64]int64{}
	columnartest.Check(t, rows.Read(t.Context(), want, slices.Repeat([]op.Consumer{{Take: func(b op.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		for _, row := range stream.Passing(b, new([]int32)) {
			got[b.Offset+int64(row)] = columnar.Values[int64](&b.Columns[len(b.Columns)-1])[row]
		}
		return nil
	}}}, consumers)...))
	return got
}

// repeating gives each row as often as its first field, modulo 4, says.
func repeating(in op.Rows) op.Rows {
	return stream.Of(in, in.Schema(), func(want op.Want) stream.Reading {
		return stream.Reading{Fields: []int{0, 1}, Start: func(out *stream.Out) (stream.Worker, error) {
			return stream.Worker{Take: func(b op.Batch, rows []int32) (err error) {
				var from []int32
				for _, row := range rows {
					from = append(from, slices.Repeat([]int32{row}, int(columnar.Values[int64](&b.Columns[0])[row]%4))...)
				}
				for some := range slices.Chunk(from, 101) {
					err = out.Give(op.Choose(new(columnar.Batch), b.Take(some), want.Fields), some)
				}
				return err
			}}, nil
		}}
	})
}

func TestRowsKeepTheirOffsetsThroughOperatorsAndNoFilterIsEvaluatedTwice(t *testing.T) {
	f := newNestedFile(t)
	quotient := sure(expr.Call(expr.OpQuotient, f.n, f.m)) // which fails for a row that does not pass
	for name, s := range map[string]plan.Scan{"where": {Where: "M <> 0"}, "filter": {Filter: sure(expr.Call(expr.OpNotEqual, f.m, sure(expr.Number("0"))))}} {
		for _, batchBytes := range []int{500, 1 << 20} {
			f.damage(t)
			rows := repeating(computed(f.scan(s), batchBytes, f.n, quotient))
			first, again := numbers(t, rows, op.Want{Fields: []int{0}}, 1), numbers(t, rows, op.Want{Fields: []int{0, 1}, Again: true}, 4)
			last, offset := numbers(t, computed(f.scanned(t, s), batchBytes, f.n), op.Want{Again: true, Last: true}, 4), int64(0)
			for n := range int64(nestedRows) {
				for range n % 4 * min(n%7, 1) {
					if first[offset] != n || again[offset] != n/(n%7) {
						t.Fatalf("%s: at offset %d is %d with %d, for row %d", name, offset, first[offset], again[offset], n)
					}
					offset++
				}
			}
			if len(first) != int(offset) || len(again) != int(offset) || len(last) != nestedRows*6/7 {
				t.Errorf("%s: the readings have %d, %d and %d rows", name, len(first), len(again), len(last))
			}
		}
	}
}

// scanned returns rows that have been read once. The column M is damaged afterwards.
func (f *nestedFile) scanned(t *testing.T, s plan.Scan) op.Rows {
	f.damage(t)
	defer f.damage(t, 4)
	rows := f.scan(s)
	numbers(t, rows, op.Want{Fields: []int{1}}, 1)
	return rows
}

func TestOtherMembersOfAStructAreNotRead(t *testing.T) {
	f := newNestedFile(t)
	f.damage(t, 0, 1)
	y := sure(expr.Member(sure(expr.Member(f.s, "Inner")), "Y"))
	s := plan.Scan{Members: [][]int{y.Path()}, Filter: sure(expr.Call(expr.OpLess, y, sure(expr.Number("-99"))))}
	got := numbers(t, computed(f.scan(s), 500, f.n, y), op.Want{Last: true}, 1)
	for offset := range int64(max(len(got), nestedRows-100)) {
		if got[offset] != -100-offset {
			t.Fatalf("row %d has %d", offset, got[offset])
		}
	}
}

func TestTheLastReadingFindsDamageInAFieldThatNobodyWants(t *testing.T) {
	f := newNestedFile(t)
	f.damage(t, 4)
	if f.scan(plan.Scan{}).Read(t.Context(), op.Want{Fields: []int{1}, Last: true}, op.Consumer{Take: func(op.Batch) error { return nil }}) == nil {
		t.Error("it has not")
	}
}
