package parquet

import (
	"context"
	"errors"
	"io"
	"slices"

	"lockstep/internal/data/columnar"
)

// Union returns the schema of files that are read as one table. columnar.Unite has the rules.
func Union(files []*File) (_ *columnar.Schema, conflicts []error, err error) {
	var parts []columnar.TablePart
	for _, f := range slices.CompactFunc(slices.Clone(files), (*File).isLike) {
		parts = append(parts, f.tablePart(f.Schema))
	}
	return columnar.Unite(parts)
}

// Fit is Union for a table with a declared schema. Renamed has what that makes of each file's.
func Fit(d *columnar.Declared, files []*File, renamed map[*columnar.Schema]*columnar.Schema) (_ *columnar.Schema, conflicts []error, err error) {
	var parts []columnar.TablePart
	for _, f := range slices.CompactFunc(slices.Clone(files), (*File).isLike) {
		parts = append(parts, f.tablePart(renamed[f.Schema]))
	}
	return d.Fit(parts)
}

// isLike reports whether two files of a Series are the same to a table's schema.
func (f *File) isLike(other *File) bool { return f.Schema == other.Schema && f.blanks == other.blanks }

func (f *File) tablePart(own *columnar.Schema) columnar.TablePart {
	return columnar.TablePart{Name: f.URL(), Schema: own, AllNull: f.AllNull, NoValues: f.NoValues}
}

// A View is a file as a part of a table, whose schema is the Union of the file's
// with others.
type View struct {
	File   *File
	Schema *columnar.Schema // the table's

	conversion *columnar.Conversion
	partial    bool  // Select has left some fields out
	audited    []int // leaves of the file: see Auditing
}

// View returns f as a part of a table with the schema s. Constants gives flat
// fields of s one value in all rows, whatever the file holds: its bytes, or nil
// for NULL.
func (f *File) View(s *columnar.Schema, constants map[int][]byte) (*View, error) {
	return f.ViewRenamed(f.Schema, s, constants)
}

// ViewRenamed is View for a file whose schema a columnar.Declared has renamed to own.
func (f *File) ViewRenamed(own, s *columnar.Schema, constants map[int][]byte) (*View, error) {
	conversion, err := columnar.NewConversion(f.tablePart(own), s, constants)
	if err != nil {
		return nil, err
	}
	return &View{File: f, Schema: s, conversion: conversion}, nil
}

// Of returns the same view of another file, with the same constants, or nil unless that file is like v's.
func (v *View) Of(f *File) *View {
	if !f.isLike(v.File) {
		return nil
	}
	return &View{File: f, Schema: v.Schema, conversion: v.conversion, partial: v.partial}
}

// Select returns a view of some fields. Its readers fetch no byte of the others,
// even where that would save requests.
func (v *View) Select(fields ...int) *View {
	chosen := v.conversion.Select(fields...)
	return &View{File: v.File, Schema: chosen.Table(), conversion: chosen, partial: true}
}

// Members is Select for members of structs: see columnar.Conversion.Members.
func (v *View) Members(paths [][]int) *View {
	if len(paths) == 0 {
		return v
	}
	return &View{File: v.File, Schema: v.Schema, conversion: v.conversion.Members(paths), partial: true}
}

// Weigh returns the part of a row group's Bytes and Size that the view reads.
func (v *View) Weigh(g *Group) (bytes, size int64) {
	for leaf := range v.conversion.FileLeaves {
		c := g.Summary(leaf)
		bytes, size = bytes+c.Bytes, size+c.Size
	}
	return bytes, size
}

// ViewReader is a Reader whose batches are in a table's schema.
type ViewReader struct {
	source    *File
	converter *columnar.Converter
	file      *Reader // nil if no chosen column needs the file
	// Without a file, rows are counted here.
	left, batchRows int64
}

// Read is File.Read, with o.Fields counted in the table's schema.
func (v *View) Read(ctx context.Context, from, to int64, o ReadOptions) *ViewReader {
	converter := v.conversion.Converter(o.Fields, o.Encoded)
	o = o.withDefaults()
	o.exact, o.audited = v.partial, v.audited
	o.BatchRows = max(1, min(o.BatchRows, o.BatchBytes/(1+converter.AddedBytes)))
	r := &ViewReader{source: v.File, converter: converter, left: to - from, batchRows: int64(o.BatchRows)}
	if len(converter.Leaves) > 0 {
		r.file = v.File.read(ctx, from, to, converter.Leaves, o)
	}
	return r
}

// Next replaces b's rows with the next ones, or returns io.EOF.
func (r *ViewReader) Next(b *columnar.Batch) error {
	err := r.converter.Convert(b, r.advance)
	if errors.Is(err, columnar.ErrMisfit) || errors.Is(err, columnar.ErrNotNull) {
		return r.source.explain(err)
	}
	return err
}

// advance reads one batch in the file's schema, and returns its rows.
func (r *ViewReader) advance(b *columnar.Batch) (int, error) {
	if r.file != nil {
		if err := r.file.Next(b); err != nil {
			return 0, err
		}
		return b.Rows(), nil
	}
	if r.left <= 0 {
		return 0, io.EOF
	}
	rows := min(r.left, r.batchRows)
	r.left -= rows
	return int(rows), nil
}

// Close stops fetching. It must be called.
func (r *ViewReader) Close() {
	if r.file != nil {
		r.file.Close()
	}
}
