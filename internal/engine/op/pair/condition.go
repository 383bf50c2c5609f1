package pair

import (
	"context"
	"math"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op/interval"
)

// A condition is a plan.Lookup's, taken apart.
type condition struct {
	whole, rest *expr.Expr // rest is what the bounds leave, or nil
	bounds      interval.Bounds
	// both has the fields of in, and then those of held.
	in, held, both *columnar.Schema
	// fields and leaves are those that it reads of the row, and heldLeaves those of the partner.
	fields, leaves, heldLeaves []int
}

func newCondition(e *expr.Expr, in, held *columnar.Schema) *condition {
	c := &condition{whole: e, in: in, held: held, both: in}
	if held != nil && len(held.Fields) > 0 {
		c.both = in.Concat(held)
	}
	c.bounds, c.rest = interval.Split(e, len(in.Fields))
	for _, field := range e.Columns() {
		if field < len(in.Fields) {
			c.fields, c.leaves = append(c.fields, field), append(c.leaves, in.LeavesOf([]int{field})...)
		} else if field < len(c.both.Fields) { // Compile refuses any other.
			c.heldLeaves = append(c.heldLeaves, held.LeavesOf([]int{field - len(in.Fields)})...)
		}
	}
	return c
}

// An indexed is the index of some partners for one condition. It is nil if it would not pay, or cannot be made.
type indexed struct {
	*condition
	*interval.Index
}

// fewPartners is how many a key may have before testing each costs more than sorting them.
const fewPartners = 8

// testedPairs is how many pairs are tested at a time: few enough to stay in a core's cache.
const testedPairs = 4096

// A tester finds the pairs for which a condition is true, for one consumer.
type tester struct {
	*condition
	ctx                 context.Context
	batchBytes          int
	wholeTest, restTest *expr.Evaluator
	search              *interval.Search

	// These are of the batch at hand. Places are among its hits.
	batch      *columnar.Batch
	hits       *Hits
	candidates candidates
	test       *expr.Evaluator // nil if all candidates pass

	partners *Partners
	store    *columnar.RowStore // their heldLeaves
	index    *interval.Index

	everyone     everyone
	pairs        index.Pairs
	joined       *columnar.Batch
	gathered     []columnar.Column
	rows, passed []int32
	open         []int32
	matched      []bool
}

// Candidates are the partners that are to be tested. An interval.Search is one kind, and describes the methods.
type candidates interface {
	Take(p *index.Pairs, rows []int32, each int) (done int)
	HasMore(row int32) bool
}

// everyone has all partners of each row's key.
type everyone struct {
	groups      *index.Groups
	keys, taken []int32 // by row
}

func (e *everyone) Take(p *index.Pairs, rows []int32, each int) (done int) {
	for i, row := range rows {
		left := e.groups.Rows(e.keys[row])[e.taken[row]:]
		left = left[:min(len(left), each, cap(p.Rows)-p.Len())]
		for _, partner := range left {
			p.Places, p.Rows = append(p.Places, row), append(p.Rows, partner)
		}
		if e.taken[row] += int32(len(left)); p.Len() == cap(p.Rows) {
			return i
		}
	}
	return len(rows)
}

func (e *everyone) HasMore(row int32) bool {
	return int(e.taken[row]) < len(e.groups.Rows(e.keys[row]))
}

func (c *condition) tester(ctx context.Context, batchBytes int) (_ *tester, err error) {
	t := &tester{condition: c, ctx: ctx, batchBytes: batchBytes, joined: columnar.NewBatch(c.both), gathered: make([]columnar.Column, len(c.heldLeaves))}
	t.pairs = index.Pairs{Places: make([]int32, 0, testedPairs), Rows: make([]int32, 0, testedPairs)}
	if t.wholeTest, err = expr.Compile(c.whole, c.both); err == nil && c.rest != nil {
		t.restTest, err = expr.Compile(c.rest, c.both)
	}
	if err == nil {
		t.search, err = c.bounds.Search(c.in)
	}
	return t, err
}

// begin begins with a batch, which has the condition's columns in their places.
func (t *tester) begin(b *columnar.Batch, hits *Hits) {
	if t.batch, t.hits = b, hits; hits.Partners != t.partners {
		t.partners, t.store = hits.Partners, hits.Partners.Rows.Select(t.heldLeaves)
		t.index = t.sharedIndex()
	}
	clear(mem.Resize(&t.matched, len(hits.Rows)))
	if t.test = t.wholeTest; t.index == nil {
		t.candidates, t.everyone.groups, t.everyone.keys = &t.everyone, t.partners.Groups, hits.Keys
		clear(mem.Resize(&t.everyone.taken, len(hits.Keys)))
	} else if t.candidates = t.search; t.search.Begin(t.index, b, hits.Rows, hits.Keys) {
		t.test = t.restTest
	}
}

// sharedIndex returns the partners' index, which the first to need it makes.
func (t *tester) sharedIndex() (x *interval.Index) {
	p := t.partners
	p.indexing.Lock()
	defer p.indexing.Unlock()
	for _, known := range p.indexes {
		if known.whole.Equal(t.whole) && len(known.in.Fields) == len(t.in.Fields) {
			return known.Index
		}
	}
	if len(t.bounds) > 0 && p.Groups.Most() > fewPartners {
		// A value that cannot be computed is an error only if the whole condition gets to it.
		x, _ = t.bounds.Index(interval.Partners{Schema: t.held, Rows: p.Rows.Rows(), Groups: p.Groups, Read: func(from int) (*columnar.Batch, int) {
			rows := mem.Resize(&t.rows, min(p.Rows.Rows()-from, testedPairs, t.batchBytes/max(p.Widest, 1)+1))
			for i := range rows {
				rows[i] = int32(from + i)
			}
			return &columnar.Batch{Columns: t.gather(rows)}, len(rows)
		}})
	}
	p.indexes = append(p.indexes, indexed{t.condition, x})
	return x
}

// gather puts what the condition reads of some partners in their columns of joined, and returns those.
func (t *tester) gather(partners []int32) []columnar.Column {
	columns := t.joined.Columns[len(t.in.Leaves):]
	for i, leaf := range t.heldLeaves {
		t.gathered[i].Reset(columns[leaf].Leaf)
	}
	t.store.Gather(t.gathered, partners)
	for i, leaf := range t.heldLeaves {
		columns[leaf] = t.gathered[i]
	}
	return columns
}

// each calls do with the pairs that pass, a few at a time and in order. It tests at most about so many more partners of each of some hits.
func (t *tester) each(places []int32, most int, do func(index.Pairs) error) error {
	for len(places) > 0 {
		if err := t.ctx.Err(); err != nil {
			return err
		}
		p := t.pairs
		places = places[t.candidates.Take(&p, places, most):]
		for p.Len() > 0 {
			n := t.fit(p)
			passed, err := t.filter(p.Slice(0, n))
			if err != nil {
				return lockstep.Fatal(err)
			}
			if err := do(passed); err != nil {
				return err
			}
			p = p.Slice(n, p.Len())
		}
	}
	return nil
}

// fit returns how many of some pairs can be tested at once, and makes t.rows their rows in the batch.
func (t *tester) fit(p index.Pairs) int {
	if t.test == nil {
		return p.Len()
	}
	rows := mem.Resize(&t.rows, p.Len())
	for i, place := range p.Places {
		rows[i] = t.hits.Rows[place]
	}
	for n := p.Len(); ; n /= 2 {
		size := 0
		for _, leaf := range t.leaves {
			size += (&columnar.Batch{Columns: t.batch.Columns[leaf:][:1]}).SizeOf(rows[:n])
		}
		if n == 1 || size+n*t.partners.Widest <= t.batchBytes || size+t.store.SizeOf(p.Rows[:n]) <= t.batchBytes {
			return n
		}
	}
}

// filter keeps the pairs that pass, of those that fit.
func (t *tester) filter(p index.Pairs) (_ index.Pairs, err error) {
	if t.test == nil {
		return p, nil
	}
	for _, leaf := range t.leaves {
		c := &t.joined.Columns[leaf]
		c.Reset(c.Leaf)
		c.Gather(&t.batch.Columns[leaf], t.rows[:p.Len()])
	}
	t.gather(p.Rows)
	t.passed, err = t.test.Select(t.passed[:0], t.joined, expr.All(p.Len()))
	for i, at := range t.passed {
		p.Places[i], p.Rows[i] = p.Places[at], p.Rows[at]
	}
	return p.Slice(0, len(t.passed)), err
}

// all calls do with all pairs that pass, a few at a time and in order. It returns their rows, in the memory of the hits.
func (t *tester) all(do func(index.Pairs) error) ([]int32, error) {
	err := t.each(expr.All(len(t.hits.Rows)), math.MaxInt32, func(p index.Pairs) error {
		for _, place := range p.Places {
			t.matched[place] = true
		}
		return do(p)
	})
	return t.matchedRows(), err
}

// some returns the rows for which any partner passes, in the memory of the hits. Each turn tests twice as many
// partners of the rows that are still open, so a row costs at most about twice the tests that it needs.
func (t *tester) some() ([]int32, error) {
	matched := t.matched
	t.open = append(t.open[:0], expr.All(len(matched))...)
	for most := 1; len(t.open) > 0; most = min(2*most, testedPairs/2) {
		err := t.each(t.open, most, func(p index.Pairs) error {
			for _, place := range p.Places {
				matched[place] = true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		t.open = slices.DeleteFunc(t.open, func(place int32) bool { return matched[place] || !t.candidates.HasMore(place) })
	}
	return t.matchedRows(), nil
}

func (t *tester) matchedRows() []int32 {
	rows, n := t.hits.Rows, 0
	for place, row := range rows {
		rows[n] = row
		n += mem.Bit(t.matched[place])
	}
	return rows[:n]
}
