package pair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// Partners are rows that others can be paired with: some buckets of a set, or the answers to a lookup.
type Partners struct {
	Rows   *columnar.RowStore // only the columns that a lookup gives
	Widest int                // no row is larger
	Groups *index.Groups      // nil until all rows are in
	// Padding is the number of a made-up key whose one row is a NullRow. If a lookup gives both pairs
	// and rows by themselves, those are matched with that, like any other pair.
	Padding int32

	indexing sync.Mutex
	indexes  []indexed
}

func (p *Partners) paddingRow() int32 { return p.Groups.Rows(p.Padding)[0] }

// AreAlike reports whether no row is far larger than the mean.
func (p *Partners) AreAlike() bool {
	return (p.Widest-p.Rows.Growth())*p.Rows.Rows() <= 4*p.Rows.Size()
}

// Append adds some rows.
func (p *Partners) Append(b *columnar.Batch) error { return p.add(b, p.Rows.Append) }

// AppendPacked is Append for rows that another rank has packed.
func (p *Partners) AppendPacked(b *columnar.Batch) error { return p.add(b, p.Rows.AppendPacked) }

func (p *Partners) add(b *columnar.Batch, add func(*columnar.Batch) error) error {
	first := p.Rows.Rows()
	err := add(b)
	if err == nil {
		p.Widest = max(p.Widest, p.Rows.WidestFrom(first))
	}
	return err
}

// NullRow returns a batch of one row in which every field is NULL.
func NullRow(s *columnar.Schema) *columnar.Batch {
	b := columnar.NewBatch(s)
	for i := range b.Columns {
		b.Columns[i].AppendNull()
	}
	return b
}

// onlyPadding stands in for the partners of a lookup that gives no pairs.
var onlyPadding = &Partners{Groups: index.NewGroups([]int32{0}, 1, nil)}

// A Choice is the rows that have some keys.
type Choice struct {
	*Partners
	Keys []int32
}

// Chosen returns rows of a set by themselves, as a plan.Load with Only gives them, in batches of about
// so many bytes. The schema has the partners' columns. Several consumers get them in no order.
func Chosen(schema *columnar.Schema, batchBytes int, choices ...Choice) op.Rows {
	c := &chosen{matcher: &Matcher{schema: schema, batchBytes: batchBytes, joiners: new(op.Spares[joiner])}}
	for _, all := range choices {
		for keys := range slices.Chunk(all.Keys, plan.ChunkRows) {
			c.chunks = append(c.chunks, Choice{all.Partners, keys})
		}
	}
	return c
}

// chosen pairs its rows with a row of no columns.
type chosen struct {
	matcher *Matcher
	chunks  []Choice
}

func (c *chosen) Schema() *columnar.Schema { return c.matcher.schema }

func (c *chosen) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	if want.Regroup = false; want.Again {
		to = to[:1] // for the offsets
	}
	var taken atomic.Int64
	columns := c.matcher.columnsFor(want)
	return op.Feed(ctx, to, func(ctx context.Context, to op.Consumer) error {
		j := c.matcher.joiner(columns, want, to)
		defer c.matcher.retire(j)
		for i := taken.Add(1) - 1; i < int64(len(c.chunks)); i = taken.Add(1) - 1 {
			if err := j.match(ctx, op.Batch{Batch: new(columnar.Batch)}, c.chunks[i].Partners, c.chunks[i].Keys); err != nil {
				return err
			}
			want.Advance(len(c.chunks[i].Keys))
		}
		return nil
	})
}
