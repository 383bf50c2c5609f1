package table

import (
	"cmp"

	"lockstep/internal/data/parquet"
)

// Clustered reports whether the footers show row groups to hold different ranges
// of a field's values. In a table that is in no order, nearly all ranges overlap.
func (t *Table) Clustered(field int) bool {
	// A position starts again with each chromosome, so many ranges may overlap even so.
	const groupsForEachApart = 4
	chunks, apart := t.Chunks(field), 0
	for i, c := range chunks {
		next, far := chunks[(i+1)%len(chunks)], chunks[(i+len(chunks)/2)%len(chunks)]
		if c.Apart(next) || c.Apart(far) {
			apart++
		}
	}
	return apart > 0 && apart*groupsForEachApart >= len(chunks)
}

// RowBytes returns the mean size of some flat fields in a row, in memory and in the files.
func (t *Table) RowBytes(fields []int) (inMemory, stored float64) {
	rows := float64(max(t.Rows, 1))
	for _, field := range fields {
		for _, c := range t.Chunks(field) {
			inMemory, stored = inMemory+float64(c.Size)/rows, stored+float64(c.Bytes)/rows
		}
	}
	return inMemory, stored
}

// Chunks returns a flat field's chunks, in the files that store it. Among very many files, a small one stands for its neighbours too.
func (t *Table) Chunks(field int) (chunks []parquet.ChunkSummary) {
	const enoughFiles = 4096
	step, rows := int64(1), int64(0)
	if len(t.Files) > enoughFiles {
		step = max(t.Rows/enoughFiles, 1)
	}
	for _, f := range t.Files {
		before := rows
		for _, g := range f.Groups {
			rows += g.Rows
		}
		if rows/step == before/step {
			continue
		}
		schema, scale := cmp.Or(t.inspected[f.footer.Schema], f.footer.Schema), max(float64(step)/float64(rows-before), 1)
		own := schema.Find(t.Schema.Fields[field].Name)
		if own < 0 || schema.Fields[own].Nested {
			continue
		}
		for _, g := range f.Groups {
			c := g.Summary(schema.Fields[own].First)
			c.Bytes, c.Size, c.Encoded = int64(scale*float64(c.Bytes)), int64(scale*float64(c.Size)), int64(scale*float64(c.Encoded))
			chunks = append(chunks, c)
		}
	}
	return chunks
}
