package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

type (
	strictItem struct {
		A int64  `parquet:"a"`
		B *int64 `parquet:"b"`
	}
	strictRow struct {
		N     int64        `parquet:"n"`
		One   strictItem   `parquet:"one"`
		Items []strictItem `parquet:"items,list"`
	}
	laxItem struct {
		A *int64 `parquet:"a"`
		B *int64 `parquet:"b"`
	}
	laxRow struct {
		N     *int64    `parquet:"n"`
		One   *laxItem  `parquet:"one"`
		Items []laxItem `parquet:"items,list"`
	}
)

func fileOf[T any](t *testing.T, rows []T) *File {
	var data bytes.Buffer
	ct.Check(t, parquetgo.Write(&data, rows))
	return open(t, data.Bytes())
}

func TestAFileIsReadIntoASchemaThatAllowsMoreNulls(t *testing.T) {
	var strict []strictRow
	var lax []laxRow
	for i := range int64(500) {
		var b *int64
		if i%2 == 0 {
			b = &i
		}
		s, l := strictRow{N: i, One: strictItem{i, b}}, laxRow{N: &i, One: &laxItem{&i, b}}
		for range i % 3 {
			s.Items, l.Items = append(s.Items, s.One), append(l.Items, *l.One)
		}
		strict, lax = append(strict, s), append(lax, l)
	}
	f, want := fileOf(t, strict), fileOf(t, lax)
	merged, _, err := Union([]*File{f, want})
	ct.Check(t, err)
	ct.Check(t, merged.Differs(want.Schema))

	view, err := f.View(merged, nil)
	ct.Check(t, err)

	// With the second, the columns' pages do not fit together.
	for _, o := range []ReadOptions{{}, {PageBytes: 6000}, {Encoded: true}} {
		r, b := view.Read(t.Context(), 7, f.Rows, o), columnar.NewBatch(merged)
		var got []string
		for err = r.Next(b); err == nil; err = r.Next(b) {
			got = append(got, ct.Spell(b)...)
		}
		if oneAtATime := r.file.slab != nil; !errors.Is(err, io.EOF) || oneAtATime != (o.PageBytes > 0) {
			t.Errorf("with %+v: error %v, read one at a time: %v", o, err, oneAtATime)
		}
		r.Close()
		ct.SameRows(t, got, readRows(t, want, 7, want.Rows, ReadOptions{}))
	}
}

func viewRows(t *testing.T, f *File, s *columnar.Schema, constants map[int][]byte, fields ...int) (rows []string) {
	view, err := f.View(s, constants)
	ct.Check(t, err)
	if len(fields) > 0 {
		s = s.Select(fields...)
	}
	r, b := view.Read(t.Context(), 0, f.Rows, ReadOptions{Fields: fields, BatchRows: 37, Encoded: true}), columnar.NewBatch(s)
	defer r.Close()
	for err = r.Next(b); err == nil; err = r.Next(b) {
		rows = append(rows, ct.Spell(b)...)
	}
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	return rows
}

func TestAnOlderFileIsReadAsIfItHadTheNewerSchema(t *testing.T) {
	type (
		oldItem struct {
			Tags []int32 `parquet:"tags,list"`
			N    *uint32 `parquet:"n"`
		}
		oldRow struct {
			Items []oldItem `parquet:"items,list"`
			One   *oldItem  `parquet:"one"`
			ID    int32     `parquet:"ID"`
		}
		newItem struct {
			Added *string `parquet:"added"`
			N     *int64  `parquet:"n"`
			Tags  []int64 `parquet:"tags,list"`
		}
		newRow struct {
			ID    int64     `parquet:"id"`
			Extra *newItem  `parquet:"extra"`
			One   *newItem  `parquet:"one"`
			Items []newItem `parquet:"items,list"`
		}
	)
	var older []oldRow
	var newer []newRow
	for i := range int32(200) {
		o, n := oldItem{Tags: slices.Repeat([]int32{-i}, int(i%4))}, newItem{Tags: slices.Repeat([]int64{int64(-i)}, int(i%4))}
		if i%2 == 0 {
			o.N, n.N = new(uint32(-i)), new(int64(uint32(-i)))
		}
		older = append(older, oldRow{ID: -i, Items: slices.Repeat([]oldItem{o}, int(i%3))})
		newer = append(newer, newRow{ID: int64(-i), Items: slices.Repeat([]newItem{n}, int(i%3))})
		if i%5 > 0 {
			older[i].One, newer[i].One = &o, &n
		}
	}
	f, want := fileOf(t, older), fileOf(t, newer)
	s, _, err := Union([]*File{want, f})
	ct.Check(t, err)
	ct.Check(t, s.Differs(want.Schema))
	for _, fields := range [][]int{nil, {1}, {3, 0}} {
		ct.SameRows(t, viewRows(t, f, s, nil, fields...), readRows(t, want, 0, want.Rows, ReadOptions{Fields: fields}))
	}
}

func TestIntegersWidenUntilNoTypeHoldsBoth(t *testing.T) {
	file := func(kind columnar.Kind, width int) *File {
		s := columnar.Flat(columnar.Spec{Name: "n", Kind: kind, Width: width})
		b := columnar.NewBatch(s)
		b.Columns[0].AppendBytes(make([]byte, width))
		return open(t, write(t, s, WriteOptions{}, b))
	}
	for want, files := range map[string][]*File{
		"required INT64":                  {file(columnar.Int, 4), file(columnar.Uint, 4)},
		"required INT(64,false) in INT64": {file(columnar.Uint, 4), file(columnar.Uint, 8)},
		`"n" is INT32 in one and INT(64,`: {file(columnar.Int, 4), file(columnar.Uint, 4), file(columnar.Uint, 8)},
		`"n" is INT64 in one and DOUBLE`:  {file(columnar.Int, 8), file(columnar.Float, 8)},
	} {
		s, conflicts, err := Union(files)
		ct.Check(t, err)
		got := fmt.Sprint(conflicts[0])
		if conflicts[0] == nil {
			got = s.Fields[0].Type
		}
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestNoValueIsLostToStatisticsThatCountOnlyNulls(t *testing.T) {
	type member[T any] struct {
		V *T `parquet:"v"`
	}
	type row[T any] struct {
		Flat  *T          `parquet:"flat"`
		One   member[T]   `parquet:"one"`
		Items []member[T] `parquet:"items,list"`
	}
	narrow, wide := member[int32]{new(int32(7))}, member[int64]{new(int64(7))}
	f := fileOf(t, []row[int32]{{}, {narrow.V, narrow, []member[int32]{{}, narrow}}})
	clear(f.extents)

	want := fileOf(t, []row[int64]{{}, {wide.V, wide, []member[int64]{{}, wide}}})
	ct.SameRows(t, viewRows(t, f, want.Schema, nil), readRows(t, want, 0, want.Rows, ReadOptions{}))

	word := member[string]{new("x")}
	table, conflicts, err := Union([]*File{f, fileOf(t, []row[string]{{word.V, word, []member[string]{word}}})})
	ct.Check(t, errors.Join(append(conflicts, err)...))
	view, err := f.View(table, nil)
	ct.Check(t, err)
	for field := range table.Fields {
		r := view.Read(t.Context(), 0, f.Rows, ReadOptions{Fields: []int{field}, Encoded: true})
		if err := r.Next(columnar.NewBatch(table.Select(field))); !strings.Contains(fmt.Sprint(err), "count only NULLs") {
			t.Errorf("%s gives %v", table.Fields[field].Name, err)
		}
		r.Close()
	}
}
