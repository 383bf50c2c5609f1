// Package pair gives rows together with their partners. It is the half of a lookup that
// neither asks nor waits: the partners are at hand, as a lookup's answers or as buckets.
package pair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// A Matcher pairs the rows of one plan.Lookup, morsel after morsel. Goroutines may share it.
type Matcher struct {
	lookup     plan.Lookup
	schema     *columnar.Schema
	own        int // of its fields are the input's, and the rest the partner's
	batchBytes int
	joiners    op.Spares[joiner]

	mu    sync.Mutex
	count Count
}

// A Count says what became of a Matcher's rows.
type Count struct {
	// Taken are the rows of its input. Each is Matched, Unmatched or Rejected, unless it is a copy that another bucket decides for.
	Taken, Matched, Unmatched, Rejected int64
	// Given are the rows that last readings have got.
	Given int64
}

// NewMatcher returns one for rows of the schema in. The schema out has their fields, and then the
// partner's if there are pairs. Its batches have about batchBytes.
func NewMatcher(l *plan.Lookup, in, out *columnar.Schema, batchBytes int) *Matcher {
	return &Matcher{lookup: *l, schema: out, own: len(in.Fields), batchBytes: batchBytes}
}

// Count leaves out the readings that are under way.
func (m *Matcher) Count() Count {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.count
}

func (m *Matcher) add(c Count, d *decider) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count.Taken += c.Taken
	m.count.Unmatched += d[0].rows
	m.count.Matched += d[1].rows
	m.count.Rejected += c.Rejected
	m.count.Given += c.Given
}

// A decider says what becomes of the rows that have no partner, and of those that have one.
// decide computes number&own | other, which gives the key to match such a row with: its
// own, the padding's, or None. The processor would often mispredict a branch.
type decider [2]struct {
	own, other int32
	rows       int64 // so far
}

// use returns the partners that the keys from decide are of.
func (d *decider) use(l *plan.Lookup, p *Partners) *Partners {
	if !l.Pairs {
		p = onlyPadding
	}
	for i, hasPartner := range []bool{false, true} {
		switch {
		case hasPartner && l.Pairs:
			d[i].own = -1
		case l.Alone.Include(hasPartner):
			d[i].other = p.Padding
		default:
			d[i].other = index.None
		}
	}
	return p
}

// decide counts a row as having a partner or not, and returns the key to match it with.
func (d *decider) decide(number int32, hasPartner bool) int32 {
	i := 0
	if hasPartner {
		i = 1
	}
	v := &d[i]
	v.rows++
	return number&v.own | v.other
}

// Rejected stands for the key of a row that is among op.Batch.Rejected.
const Rejected = index.None - 1

// Answered returns rows with the partners that a lookup has got. keyOf, which it keeps and changes, has a number
// for each row: its key's, index.None or Rejected. found flags the keys that have a partner. p is needed only for pairs.
func (m *Matcher) Answered(in op.Rows, keyOf []int32, found index.Bitset, p *Partners) op.Rows {
	var d decider
	count := Count{Taken: int64(len(keyOf))}
	a := &answered{matcher: m, in: in, keyOf: keyOf, partners: d.use(&m.lookup, p)}
	for row, number := range keyOf {
		if number == Rejected {
			keyOf[row] = index.None
			count.Rejected++
		} else {
			keyOf[row] = d.decide(number, found.Has(number))
		}
	}
	m.add(count, &d)
	a.marks = sync.OnceValue(a.mark)
	return a
}

type answered struct {
	matcher  *Matcher
	in       op.Rows
	keyOf    []int32 // by row, the key to match it with
	partners *Partners
	marks    func() []int64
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
	if want.Copy != nil {
		copying, later := *want.Copy, want.Copy.Passes
		ours.Copy, copying.Passes = &copying, func(offset, rows int64) bool {
			return a.passes(offset, rows) && (later == nil || later(a.before(offset), rows))
		}
	}
	consumers := make([]op.Consumer, len(to))
	for i, c := range to {
		j := m.joiner(columns, want, c)
		defer m.retire(j)
		consumers[i] = j.consumer(func(b op.Batch) error {
			if want.Again {
				j.offset = a.before(b.Offset)
			}
			return j.match(ctx, b, a.partners, a.keyOf[b.Offset:][:b.Rows()])
		})
	}
	return a.in.Read(ctx, ours, consumers...)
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

// passes reports whether each of some rows is given exactly once.
func (a *answered) passes(offset, rows int64) bool {
	for _, number := range a.keyOf[offset:][:rows] {
		if a.given(number) != 1 {
			return false
		}
	}
	return true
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

// Local is some buckets that this rank holds.
type Local struct {
	*Partners
	Keys *index.Set
	// Matched gets the flags of the keys that are found.
	Matched index.Bitset
	// Decides reports whether it is these buckets that say if a row with a heavy key has
	// a partner. The others have a copy of the row only to pair it. Nil means always.
	Decides func(hash uint64) bool
}

// Found returns rows with the partners that it finds for them batch by batch, so it reads its input only when it is
// read. format is of the input's keys. held returns the buckets for an op.Batch.Bucket, and goroutines call it at once.
func (m *Matcher) Found(in op.Rows, format *key.Format, held func(bucket int) *Local) op.Rows {
	return &found{m, in, format, held}
}

type found struct {
	matcher *Matcher
	in      op.Rows
	format  *key.Format
	held    func(bucket int) *Local
}

func (f *found) Schema() *columnar.Schema { return f.matcher.schema }

func (f *found) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	if want.Again {
		return errors.New("rows whose partners are found batch by batch have no offsets: fill a set with them before another lookup")
	}
	m := f.matcher
	columns, ours := m.columnsFor(want), want
	ours.Fields, ours.Regroup, ours.Added, ours.Copy = nil, false, 0, nil
	wanted, consumers := f.in.Schema().LeavesOf(columns.fields), make([]op.Consumer, len(to))
	for i, c := range to {
		j, chosen := m.joiner(columns, want, c), new(columnar.Batch)
		defer m.retire(j)
		consumers[i] = j.consumer(func(b op.Batch) error {
			local := f.held(b.Bucket)
			partners := j.decider.use(&m.lookup, local.Partners)
			f.find(j, b, local)
			b.Batch = op.Choose(chosen, b.Batch, wanted)
			return j.match(ctx, b, partners, j.numbers)
		})
	}
	return f.in.Read(ctx, ours, consumers...)
}

// find makes j.numbers the keys to match a batch's rows with.
func (f *found) find(j *joiner, b op.Batch, local *Local) {
	b.Keys(f.format, &j.keys)
	j.numbers = local.Keys.Find(j.numbers[:0], &j.keys)
	local.Matched.Set(j.numbers...)
	for row, number := range j.numbers {
		switch {
		case local.Decides == nil || j.keys.Null[row] || local.Decides(j.keys.Hashes[row]):
			j.numbers[row] = j.decider.decide(number, number != index.None)
		case !f.matcher.lookup.Pairs:
			j.numbers[row] = index.None
		}
	}
	for _, row := range b.Rejected { // Their keys are Null, so they were taken for unmatched.
		j.numbers[row] = index.None
		j.decider[0].rows--
		j.count.Rejected++
	}
	j.count.Taken += int64(b.Rows())
}
