package pair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
)

// Rejected stands for the key of a row that is among op.Batch.Rejected.
const Rejected = index.None - 1

// Answered returns rows with the partners that a lookup has got. keyOf, which it keeps and changes, has a number
// for each row: its key's, index.None or Rejected. found flags the keys that have a partner. p is needed only for pairs.
func (m *Matcher) Answered(in op.Rows, keyOf []int32, found index.Bitset, p *Partners) op.Rows {
	if m.condition != nil {
		return m.answeredIf(in, keyOf, p)
	}
	var d decider
	count := Count{Taken: int64(len(keyOf))}
	a := &answered{matcher: m, in: in, keyOf: keyOf, partners: d.use(&m.lookup, p)}
	if m.lookup.Pairs && p.Groups.AreSingle() { // The groups are in the cache now, and will not be when the rows are read.
		if d[0].other != index.None {
			d[0].other = p.paddingRow()
		}
		a.partners, found = &Partners{Rows: p.Rows, Widest: p.Widest, Groups: p.Groups.ByRow(keyOf, p.Rows.Rows())}, nil
	}
	count.Rejected = d.decideAll(keyOf, found)
	m.add(count, &d)
	a.all = sync.OnceValue(func() int64 {
		if !a.partners.Groups.AreSingle() {
			return a.sum(keyOf)
		}
		return d.kept()
	})
	a.marks = sync.OnceValue(a.mark)
	return a
}

type answered struct {
	matcher  *Matcher
	in       op.Rows
	keyOf    []int32 // by row, the key to match it with
	partners *Partners
	marks    func() []int64
	all      func() int64 // the rows that it gives
}

func (a *answered) Schema() *columnar.Schema { return a.matcher.schema }

// Read reads its input even if no row has a partner, so that a damaged file fails the job whatever its keys.
func (a *answered) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	m := a.matcher
	if !m.lookup.Pairs && !m.lookup.Alone.Any() {
		want.Advance(len(a.keyOf))
		return nil
	}
	columns, ours := m.columnsFor(want), want
	ours.Fields, ours.Again, ours.Regroup, ours.Added = columns.fields, true, false, 0
	if len(columns.picked) == 0 && !want.Last && a.givesEachOnce() { // as when a later lookup reads its keys
		want.Again, want.Regroup = true, false
		return a.in.Read(ctx, want, to...)
	}
	var given tally
	consumers := make([]op.Consumer, len(to))
	for i, c := range to {
		c = given.counting(c)
		j := m.joiner(columns, want, c)
		defer m.retire(j)
		consumers[i] = c
		consumers[i].Take = func(b op.Batch) error {
			if want.Again {
				j.offset = a.before(b.Offset)
			}
			return j.match(ctx, b, a.partners, a.keyOf[b.Offset:][:b.Rows()])
		}
	}
	if err := a.in.Read(ctx, ours, consumers...); err != nil {
		return err
	}
	return given.expect(a.all(), &want)
}

// A tally counts the rows of a reading that follows that of the keys. Behind a filter, nothing else knows how many there must be.
type tally struct{ rows atomic.Int64 }

func (t *tally) counting(c op.Consumer) op.Consumer {
	take := c.Take
	c.Take = func(b op.Batch) error {
		t.rows.Add(int64(b.Rows() - len(b.Rejected)))
		return take(b)
	}
	return c
}

// expect allows fewer rows only if the reader has had enough, since joins then stop.
func (t *tally) expect(rows int64, want *op.Want) error {
	if got := t.rows.Load(); got > rows || got < rows && !want.HasEnough() {
		return fmt.Errorf("the keys that were looked up stand for %d rows, but %d have come", rows, got)
	}
	return nil
}

// given returns how many times a row with some key is given.
func (a *answered) given(number int32) int {
	switch groups := a.partners.Groups; {
	case number == index.None:
		return 0
	case groups.AreSingle():
		return 1
	default:
		return len(groups.Rows(number))
	}
}

func (a *answered) givesEachOnce() bool {
	return !slices.ContainsFunc(a.keyOf, func(number int32) bool { return a.given(number) != 1 })
}

// markRows is how far apart the rows are for which mark has the answer of before. Only a later lookup needs those.
const markRows = 1024

func (a *answered) mark() []int64 {
	marks := make([]int64, 1, len(a.keyOf)/markRows+2)
	for keys := range slices.Chunk(a.keyOf, markRows) {
		marks = append(marks, marks[len(marks)-1]+a.sum(keys))
	}
	return marks
}

func (a *answered) sum(keys []int32) (rows int64) {
	for _, number := range keys {
		rows += int64(a.given(number))
	}
	return rows
}

// before returns how many rows are given for those of the input before some offset.
func (a *answered) before(offset int64) int64 {
	return a.marks()[offset/markRows] + a.sum(a.keyOf[offset/markRows*markRows:offset])
}
