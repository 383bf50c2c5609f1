package exec

import (
	"context"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// partners are build rows that probe rows can be matched with: a rank's own
// partition, or the answers to its lookups.
type partners struct {
	rows   *columnar.RowStore // only the columns that the output has
	widest int                // no row is larger
	groups *index.Groups      // nil until all rows are in
	// padding is the number of a made-up key whose one row is all NULL. A probe row
	// that goes to the output by itself is matched with that, like any other pair.
	padding int32
}

func (p *partners) append(b *columnar.Batch) error {
	p.widest = max(p.widest, b.Widest())
	return p.rows.Append(b)
}

// nullRow returns a batch of one row in which every field is NULL.
func nullRow(s *columnar.Schema) *columnar.Batch {
	b := columnar.NewBatch(s)
	for i := range b.Columns {
		b.Columns[i].AppendNull()
	}
	return b
}

// A matcher turns probe rows into encoded row groups of the output. One goroutine owns it.
type matcher struct {
	out      *output
	partners *partners
	// masks are for the probe rows with no partner, and for those with one.
	masks [2]keyMask
	// keySide is the table from which a full join takes its key: the probe table, unless the
	// probe row is the padding.
	keySide skew.Side
	// regroup lets it change the order of a batch's rows.
	regroup bool
	stream  *hive.Stream

	batch      *columnar.Batch // of probe rows, for the caller to fill
	pairs      index.Pairs     // room for rows of the batch, and their partners
	regrouper  regrouper
	chunkRows  int
	joined     *columnar.Batch
	held       *columnar.Batch      // the partners of joined's rows
	picker     columnar.Picker      // of those
	keys       []columnar.Companion // the columns of joined that go with them
	received   int64                // probe rows, in a shuffle
	joinedRows int64
}

func newMatcher(out *output, probe *columnar.Schema) *matcher {
	c := out.columns
	return &matcher{
		out: out, stream: out.files.NewStream(), chunkRows: spec.ChunkRows,
		keySide: skew.Probe, regroup: out.job.How.Pairs() && !out.job.KeepsOrder(out.plan),
		batch: columnar.NewBatch(probe), joined: columnar.NewBatch(c.output), held: columnar.NewBatch(c.held),
		picker: columnar.Picker{Limit: out.sizes.GroupBytes / 2},
	}
}

// A keyMask says what becomes of the probe rows that have a partner, or of those that have
// none. decide computes number&own | other, which gives the key to match such a row with:
// its own, the padding's, or None. The processor would often mispredict a branch.
type keyMask struct {
	own, other int32
	rows       int64 // so far
}

// use sets the rows to match with.
func (m *matcher) use(p *partners) {
	m.partners = p
	m.picker.Use(p.rows)
	for i, hasPartner := range []bool{false, true} {
		switch {
		case hasPartner && m.out.job.How.Pairs():
			m.masks[i].own = -1
		case m.out.job.Unpaired(skew.Probe).Include(hasPartner):
			m.masks[i].other = p.padding
		default:
			m.masks[i].other = index.None
		}
	}
}

// release lets go of those rows.
func (m *matcher) release() {
	m.partners = nil
	m.picker.Use(nil)
}

// decide counts a probe row as having a partner or not, and returns the key to match it with.
func (m *matcher) decide(number int32, hasPartner bool) int32 {
	i := 0
	if hasPartner {
		i = 1
	}
	v := &m.masks[i]
	v.rows++
	return number&v.own | v.other
}

// match writes all the matches of the batch, whose rows have the keys with
// these numbers.
func (m *matcher) match(ctx context.Context, keys []int32) error {
	most := max(len(keys)+len(keys)/2, spec.ChunkRows)
	return m.partners.groups.Match(keys, most, &m.pairs, func(p index.Pairs) error { return m.writePairs(ctx, p) })
}

func (m *matcher) writePairs(ctx context.Context, all index.Pairs) error {
	m.joinedRows += int64(all.Len())
	repeated := all.Len()
	if m.regroup {
		repeated = m.regrouper.regroup(all)
	}
	for _, part := range []index.Pairs{all.Slice(0, repeated), all.Slice(repeated, all.Len())} {
		for part.Len() > 0 {
			n := m.fit(part)
			if err := m.write(ctx, part.Slice(0, n)); err != nil {
				return err
			}
			part = part.Slice(n, part.Len())
		}
	}
	// The writer may have stopped using a column's dictionary for the partners that came only
	// once. It cannot start again within a row group, so the next batch gets a new one.
	if m.regroup && all.Len() >= spec.ChunkRows && repeated >= all.Len()/4 {
		return m.stream.EndGroup()
	}
	return nil
}

// fit returns how many of p make a chunk. Each try shows how many to try next.
func (m *matcher) fit(p index.Pairs) int {
	for {
		n := min(p.Len(), m.chunkRows)
		own, room := m.batch.SizeOf(p.Places[:n]), m.out.sizes.BatchBytes
		size := own + n*m.partners.widest
		if size+size/8 > room { // Only then is it worth a cache miss for each partner.
			size = own + m.partners.rows.SizeOf(p.Rows[:n])
		}
		m.chunkRows = min(max(n*room/max(size+size/8, 1), 1), 2*m.chunkRows, spec.ChunkRows)
		if size <= room || n == 1 {
			return n
		}
	}
}

func (m *matcher) write(ctx context.Context, p index.Pairs) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if m.stream.BetweenGroups() {
		m.picker.Forget()
	}
	if err := m.join(p); err != nil {
		return lockstep.Fatal(err)
	}
	return m.stream.Write(m.joined)
}

// join fills joined with some pairs.
func (m *matcher) join(p index.Pairs) error {
	m.joined.Reset()
	m.keys = m.keys[:0]
	for i, from := range m.out.columns.from {
		if m.out.columns.goesWithPartner[i] {
			m.keys = append(m.keys, columnar.Companion{Dst: &m.joined.Columns[i], Src: &m.batch.Columns[from[skew.Probe]]})
		}
	}
	m.picker.Pick(m.held.Columns, p.Rows, m.keys, p.Places)
	for i, from := range m.out.columns.from {
		var err error
		switch c, build, probe := &m.joined.Columns[i], from[skew.Build], from[skew.Probe]; {
		case m.out.columns.goesWithPartner[i]: // The picker has filled it.
		case build == spec.NoField:
			c.Gather(&m.batch.Columns[probe], p.Places)
		case probe == spec.NoField: // The two have one type, so they can trade memory.
			*c, m.held.Columns[build] = m.held.Columns[build], *c
		case m.keySide == skew.Probe:
			err = key.Cast(c, &m.batch.Columns[probe], p.Places)
		default:
			err = key.Cast(c, &m.held.Columns[build], upTo[int32](p.Len()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func upTo[T int | int32](n int) []T {
	numbers := make([]T, n)
	for i := range numbers {
		numbers[i] = T(i)
	}
	return numbers
}
