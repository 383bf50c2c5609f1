package table

import (
	"cmp"
	"math"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Clustered reports whether the footers show row groups to hold different ranges
// of a field's values. In a table that is in no order, nearly all ranges overlap.
func (t *Table) Clustered(field int) bool {
	// A position starts again with each chromosome, so many ranges may overlap even so.
	const groupsForEachApart = 4
	chunks, apart := t.chunks(field, enoughChunks), 0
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
	if t.IsText() {
		const usualPacking = 3 // in the Parquet that is made of it
		inMemory = t.textBytes(t.Schema.LeavesOf(fields))
		return inMemory, inMemory / usualPacking
	}
	rows := float64(max(t.Rows, 1))
	for _, field := range fields {
		for _, c := range t.chunks(field, enoughChunks) {
			inMemory, stored = inMemory+float64(c.Size)/rows, stored+float64(c.Bytes)/rows
		}
	}
	return inMemory, stored
}

// enoughChunks serve for an estimate. Unpacking every column of 38,000 row groups keeps all workers waiting for half a second.
const enoughChunks = 2048

// chunks returns those of a flat field, in the files that store it, but about so many at most. Of more, each stands for its neighbours too.
func (t *Table) chunks(field, most int) []parquet.ChunkSummary {
	step, groups := int64(1), 0
	for i := range t.Files {
		groups += len(t.Files[i].Groups)
	}
	if groups > most {
		step = max(t.Rows/int64(most), 1)
	}
	chunks := make([]parquet.ChunkSummary, 0, min(groups, most))
	// One row is drawn in each step. Its place moves on by the golden ratio, so that files that are alike do not all give the same group.
	drawn := func(n int64) int64 { return n*step + int64(math.Mod(float64(n)*math.Phi, 1)*float64(step)) }
	var schema *columnar.Schema
	var own int
	var rows, wanted, counted int64 // so far, the next that is drawn, and what the chunks stand for
	for _, f := range t.Files {
		if next := cmp.Or(t.inspected[f.footer.Schema], f.footer.Schema); next != schema {
			schema, own = next, next.Find(t.Schema.Fields[field].Name)
		}
		for _, g := range f.Groups {
			if rows += g.Rows; rows <= wanted {
				continue
			}
			if wanted = drawn(rows / step); wanted < rows {
				wanted = drawn(rows/step + 1)
			}
			stands := wanted/step*step - counted
			if counted += stands; own >= 0 && !schema.Fields[own].Nested {
				c, scale := g.Summary(schema.Fields[own].First), float64(stands)/float64(g.Rows)
				c.Bytes, c.Size, c.Encoded = int64(scale*float64(c.Bytes)), int64(scale*float64(c.Size)), int64(scale*float64(c.Encoded))
				chunks = append(chunks, c)
			}
		}
	}
	return chunks
}
