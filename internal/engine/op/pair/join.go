package pair

import (
	"context"
	"errors"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// columns are what one reading makes of the input's columns and the partners'.
type columns struct {
	fields []int // to read of the input
	// leaves are those of the joined columns. The first own are the input's, and picked has the others' places among the partners'.
	leaves []*columnar.Leaf
	own    int
	picked []int
	// goesWithPartner says of the input's that a column is a key, and the same in all rows with one partner.
	goesWithPartner []bool
	// order has the joined columns as they are wanted.
	order []int
	// picks says that partners are worth giving as dictionary vectors: they will be encoded, or have strings.
	picks bool
}

func (m *Matcher) columnsFor(want op.Want) *columns {
	c, ownLeaves := &columns{picks: want.GroupBytes > 0}, 0
	wanted, placeOf := make([]bool, len(m.schema.Fields)), make([]int, len(m.schema.Leaves))
	for _, field := range want.Fields {
		wanted[field] = true
	}
	for field, f := range m.schema.Fields {
		if field < m.own {
			ownLeaves = f.End
		}
		if len(want.Fields) > 0 && !wanted[field] {
			continue
		}
		for leaf := f.First; leaf < f.End; leaf++ {
			l := &m.schema.Leaves[leaf]
			placeOf[leaf], c.leaves = len(c.leaves), append(c.leaves, l)
			if field >= m.own {
				c.picked, c.picks = append(c.picked, leaf-ownLeaves), c.picks || l.Width == 0
				continue
			}
			// The padding is the partner of rows with any key. A decimal of no fixed width, or an INT96, has several spellings.
			isSpelledOneWay := l.Physical != format.Int96 && (l.Kind != columnar.Decimal || l.Width > 0)
			c.goesWithPartner = append(c.goesWithPartner, slices.Contains(m.lookup.Key, field) && isSpelledOneWay && !m.lookup.Alone.Any())
		}
		if field < m.own {
			c.fields, c.own = append(c.fields, field), len(c.leaves)
		}
	}
	if len(c.fields) == 0 {
		c.fields = m.lookup.Key[:min(len(m.lookup.Key), 1)] // A batch of no columns has no rows.
	}
	for _, leaf := range m.schema.LeavesOf(want.Fields) {
		c.order = append(c.order, placeOf[leaf])
	}
	return c
}

// A joiner makes batches of pairs for one consumer.
type joiner struct {
	*columns
	want       op.Want
	to         op.Consumer
	out        *stream.Out // if not nil, batches go through it
	batchBytes int
	partners   *Partners
	store      *columnar.RowStore // their picked columns
	offset     int64              // of the next batch
	count      Count
	decider    decider

	// The rest lasts from one reading to the next.
	keys          key.Keys
	numbers       []int32
	pairs         index.Pairs // room for rows of a batch, and their partners
	hits          Hits
	pending       index.Pairs
	regrouper     regrouper
	chunkRows     int
	joined, given columnar.Batch
	picker        columnar.Picker
	companions    []columnar.Companion // the columns of joined that go with the partners
}

// joiner returns one that the caller must retire.
func (m *Matcher) joiner(c *columns, want op.Want, to op.Consumer) *joiner {
	j := m.joiners.Get()
	j.columns, j.want, j.to, j.batchBytes, j.offset, j.count, j.decider = c, want, to, m.batchBytes, 0, Count{}, decider{}
	if j.chunkRows == 0 {
		j.chunkRows = plan.ChunkRows
	}
	if j.picker.Limit = want.GroupBytes / 2; want.GroupBytes == 0 {
		j.picker.Limit = m.batchBytes
	}
	j.joined.Columns = slices.Grow(j.joined.Columns[:0], len(c.leaves))[:len(c.leaves)]
	for i, leaf := range c.leaves {
		j.joined.Columns[i].Reset(leaf)
	}
	return j
}

// retire counts a joiner's rows, and lets go of its partners.
func (m *Matcher) retire(j *joiner) {
	if j.want.Last {
		m.add(j.count, &j.decider)
	}
	j.want, j.to, j.out, j.partners, j.store, j.hits.Partners = op.Want{}, op.Consumer{}, nil, nil, nil, nil
	j.picker.Use(nil)
	m.joiners.Put(j)
}

// use says whose rows the next pairs have.
func (j *joiner) use(p *Partners) {
	if p != j.partners && p.Rows != nil {
		j.store = p.Rows.Select(j.picked)
		if j.picks {
			j.picker.Use(j.store)
		}
	}
	j.partners = p
}

// match gives all the matches of a batch, whose rows have the keys of p with these numbers.
func (j *joiner) match(ctx context.Context, b op.Batch, p *Partners, keys []int32) error {
	j.use(p)
	most := max(len(keys)+len(keys)/2, plan.ChunkRows)
	return unlessEnough(p.Groups.Match(keys, most, &j.pairs, func(pairs index.Pairs) error { return j.giveAll(ctx, b, pairs) }))
}

// errEnough ends the pairs of one batch, since nobody wants the rest.
var errEnough = errors.New("the reader has enough rows")

func unlessEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (j *joiner) giveAll(ctx context.Context, b op.Batch, all index.Pairs) error {
	if j.want.HasEnough() {
		return errEnough
	}
	j.count.Given += int64(all.Len())
	regroups, repeated, widest := j.want.Regroup && j.partners != onlyPadding, all.Len(), 0
	if regroups { // Its rows are then far apart, and dear to measure.
		repeated, widest = j.regrouper.regroup(all), b.Widest()
	}
	for _, part := range []index.Pairs{all.Slice(0, repeated), all.Slice(repeated, all.Len())} {
		for part.Len() > 0 {
			n := j.fit(b.Batch, widest, part)
			if err := j.give(ctx, b, part.Slice(0, n)); err != nil {
				return err
			}
			part = part.Slice(n, part.Len())
		}
	}
	// The writer may have stopped using a column's dictionary for the partners that came only
	// once. It cannot start again within a row group, so the next batch gets a new one.
	if regroups && j.to.Groups != nil && all.Len() >= plan.ChunkRows && repeated >= all.Len()/4 {
		return j.to.Groups.EndGroup()
	}
	return nil
}

// fit returns how many of p make a chunk. Each try shows how many to try next. widest is b.Widest, or 0 if that is not known.
func (j *joiner) fit(b *columnar.Batch, widest int, p index.Pairs) int {
	if widest > 0 && plan.ChunkRows*(widest+j.want.Added+j.partners.Widest) <= j.batchBytes {
		return min(p.Len(), plan.ChunkRows)
	}
	for {
		n := min(p.Len(), j.chunkRows)
		own, room := b.SizeOf(p.Places[:n])+n*j.want.Added, j.batchBytes
		size := own + n*j.partners.Widest
		// Measuring costs a cache miss for each partner. It is worth that if they may not fit, or if a few wide ones would keep all chunks short.
		if size > own && (size+size/8 > room || size*plan.ChunkRows > n*room && !j.partners.AreAlike()) {
			size = own + j.partners.Rows.SizeOf(p.Rows[:n])
		}
		j.chunkRows = min(max(n*room/max(size+size/8, 1), 1), 2*j.chunkRows, plan.ChunkRows)
		if size <= room || n == 1 {
			return n
		}
	}
}

// give passes one chunk on.
func (j *joiner) give(ctx context.Context, b op.Batch, p index.Pairs) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if j.to.Groups != nil && j.to.Groups.BetweenGroups() {
		j.picker.Forget()
	}
	j.joined.Reset()
	j.companions = j.companions[:0]
	// In a chain of lookups that keep every row, each would otherwise copy all columns of those before it.
	whole := j.out != nil && slices.Equal(p.Places, expr.All(b.Rows()))
	for i, goesWithPartner := range j.goesWithPartner {
		if dst, src := &j.joined.Columns[i], &b.Columns[i]; goesWithPartner && j.want.GroupBytes > 0 {
			j.companions = append(j.companions, columnar.Companion{Dst: dst, Src: src})
		} else if !whole {
			dst.Gather(src, p.Places)
		}
	}
	if j.partners != onlyPadding && j.picks {
		j.picker.Pick(j.joined.Columns[j.own:], p.Rows, j.companions, p.Places)
	} else if len(j.picked) > 0 {
		j.store.Gather(j.joined.Columns[j.own:], p.Rows)
	}
	chunk := op.Batch{Batch: op.Choose(&j.given, &j.joined, j.order), Offset: j.offset, Bucket: b.Bucket, Blank: p.Len()}
	for i, column := range j.order {
		if whole && column < j.own {
			chunk.Columns[i] = b.Columns[column]
			chunk.Columns[i].Leaf = j.leaves[column]
		}
	}
	if j.out != nil {
		return j.out.Give(chunk.Batch, p.Places)
	}
	j.offset += int64(p.Len())
	return j.to.Take(chunk)
}
