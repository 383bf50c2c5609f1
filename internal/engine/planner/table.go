package planner

import (
	"context"
	"math"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Table is what one scan reads: some fields of an input's row groups, or a part of a spool. It has all that a step needs of the footers.
type Table struct {
	plan.Table
	Catalog catalog
	// Stored is a row's mean size in the files.
	Stored  float64
	Fields  []field
	Columns float64
	// Pruned says that a filter has ruled out some row groups, and Partial that the files have other columns too, which must not be fetched.
	Pruned, Partial bool
	Spooled         bool
	SmallFiles      int // of the Catalog
	// Clustered has, for the fields that were asked about, whether row groups hold different ranges of them.
	Clustered map[int]bool
	// SortedBy, Unique and Prose are as in a table.Table.
	SortedBy string
	Unique   []int
	Prose    []int `json:",omitempty"`
	// Codes has, for the fields that were asked about, what table.Table.Codes has returned.
	Codes map[int][]columnar.Code

	// These last only until the next plan is made.
	name    string
	in      *table.Table
	peeked  bool
	sampled pilotSample
}

// A field that is flat has a mean size InMemory and Stored. Any other has Nested leaves.
type field struct {
	InMemory, Stored float64
	Nested           int
}

// NewTable narrows a table, which must be pruned already, to some fields: see table.Table.Choose. The report calls it by a name.
func NewTable(ctx context.Context, name string, in *table.Table, whole *columnar.Schema, fields []int) (*Table, error) {
	t := &Table{name: name}
	return t, t.choose(ctx, in, whole, fields)
}

func (t *Table) choose(ctx context.Context, in *table.Table, whole *columnar.Schema, fields []int) error {
	t.in, t.URL, t.Schema, t.Partial, t.Clustered = in, in.Source.String(), whole.Marshal(), len(fields) < len(whole.Fields) && !in.IsText(), map[int]bool{}
	if t.Declared = in.Source.Declared(); in.Own != nil {
		t.Own = in.Own.Marshal()
	}
	if err := in.Choose(ctx, whole, fields); err != nil {
		return err
	}
	t.Rows, t.RowBytes, t.Columns, t.Pruned = in.Rows, in.Bytes/float64(max(in.Rows, 1)), float64(len(in.Schema.Leaves)), in.Pruned > 0
	t.Skips, t.Estimated, t.Fields = t.Pruned, in.IsText(), make([]field, len(fields))
	for i, f := range in.Schema.Fields {
		if f.Nested {
			t.Fields[i].Nested = f.End - f.First
		} else {
			t.Fields[i].InMemory, t.Fields[i].Stored = in.RowBytes([]int{i})
		}
	}
	t.list()
	return nil
}

// requestBytes take a worker about as long to read as one more file does, however small.
const requestBytes = 128 * plan.KiB

// list makes the Catalog.
func (t *Table) list() {
	c, rows := catalog{Files: slices.Grow(t.Catalog.Files[:0], len(t.in.Files)), Footers: t.in.FooterSizes()}, int64(0)
	t.Stored, t.SmallFiles = 0, 0
	for at, file := range t.in.Files {
		for i, g := range file.Groups {
			// Bytes in the file cost link time, and bytes in memory CPU time.
			weight := (g.Bytes + g.Size) / 2
			if i == 0 || g.First != file.Groups[i-1].First+file.Groups[i-1].Rows {
				c.Files = append(c.Files, plan.Piece{File: file.File, Span: split.Span{From: rows}, Base: rows - g.First})
				c.FooterOf = append(c.FooterOf, at)
				if file.IsSmall() {
					t.SmallFiles, weight = t.SmallFiles+1, max(weight, requestBytes)
				}
			}
			c.Groups, c.Starts = append(c.Groups, split.Group{Rows: g.Rows, Bytes: weight}), append(c.Starts, g.Offset)
			rows, t.Stored = rows+g.Rows, t.Stored+float64(g.Bytes)/float64(t.Rows)
			c.Files[len(c.Files)-1].To, c.Ends = rows, append(c.Ends, g.End)
		}
	}
	c.Files = plan.TrimDeletions(c.Files)
	t.Catalog = c
}

// peek learns what the footers do not show, if those are at hand and it has not yet.
func (t *Table) peek(ctx context.Context) error {
	if t.peeked || t.in == nil {
		return nil
	}
	err := t.in.Peek(ctx)
	if t.peeked, t.RowBytes, t.Unique, t.Prose = true, t.in.Bytes/float64(max(t.Rows, 1)), t.in.Unique, t.in.Prose; !t.Spooled {
		t.SortedBy = t.in.SortedBy
	}
	return err
}

func (t *Table) clustered(field int) bool {
	if _, known := t.Clustered[field]; !known && t.in != nil {
		t.Clustered[field] = t.in.Clustered(field)
	}
	return t.Clustered[field]
}

func (t *Table) codes(field int) []columnar.Code {
	if _, known := t.Codes[field]; !known && t.in != nil && t.peeked {
		if t.Codes == nil {
			t.Codes = map[int][]columnar.Code{}
		}
		t.Codes[field] = t.in.Codes(field)
	}
	return t.Codes[field]
}

// prefetches reports whether its pieces are fetched whole. They are not if that would fetch other
// columns too, unless most files are small. Local files are in the kernel's cache as it is.
func (t *Table) prefetches() bool {
	return (!t.Partial || 2*t.SmallFiles > len(t.Catalog.Files)) && len(t.Catalog.Files) > 0 && strings.HasPrefix(t.Catalog.Files[0].URL, "s3://")
}

// readersFor returns how many readers of it can share some room for pages, and each still hold those of all its columns.
func (t *Table) readersFor(room int) float64 {
	group := t.RowBytes * float64(t.Rows) / float64(max(len(t.Catalog.Groups), 1))
	return max(math.Floor(float64(room)/max(min(group, t.Columns*parquet.UsualPages), 1)), 1)
}

// requests returns the least that it takes to read so many of its rows.
func (t *Table) requests(rows float64) int {
	return int(rows / float64(max(t.Rows, 1)) * float64(len(t.Catalog.Files)))
}
