package pair

import (
	"context"
	"errors"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
)

// Local is some buckets that this rank holds.
type Local struct {
	*Partners
	Keys *index.Set
	// Matched gets the flags of the keys that are found.
	Matched index.Bitset
	// Decides is skew.Router.Decides for these buckets. Nil means always.
	Decides func(hash uint64) bool
	// Record, if not nil, is told of each batch's keys, and of their numbers among Keys. Goroutines call it at once.
	Record func(keys *key.Keys, numbers []int32)
}

// find returns the numbers of a batch's keys, in the memory of some others.
func (l *Local) find(numbers []int32, keys *key.Keys) []int32 {
	if numbers = l.Keys.Find(numbers[:0], keys); l.Record != nil {
		l.Record(keys, numbers)
	}
	return numbers
}

// hasCopy reports whether a row with one of some keys is only a copy, which is paired here but neither counted nor given by itself.
func (l *Local) hasCopy(keys *key.Keys, row int) bool {
	return l.Decides != nil && !keys.Null[row] && !l.Decides(keys.Hashes[row])
}

// Found returns rows with the partners that it finds for them batch by batch, so it reads its input only when it is
// read. format is of the input's keys. held returns the buckets for an op.Batch.Bucket, and goroutines call it at once.
func (m *Matcher) Found(in op.Rows, format *key.Format, held func(bucket int) *Local) op.Rows {
	if m.condition != nil {
		return m.foundIf(in, format, held)
	}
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
	ours.Fields, ours.Regroup, ours.Added = nil, false, 0
	wanted, consumers := f.in.Schema().LeavesOf(columns.fields), make([]op.Consumer, len(to))
	for i, c := range to {
		j, chosen := m.joiner(columns, want, c), new(columnar.Batch)
		defer m.retire(j)
		consumers[i] = c
		consumers[i].Take = func(b op.Batch) error {
			local := f.held(b.Bucket)
			partners := j.decider.use(&m.lookup, local.Partners)
			f.find(j, b, local)
			b.Batch = op.Choose(chosen, b.Batch, wanted)
			return j.match(ctx, b, partners, j.numbers)
		}
	}
	return f.in.Read(ctx, ours, consumers...)
}

// find makes j.numbers the keys to match a batch's rows with.
func (f *found) find(j *joiner, b op.Batch, local *Local) {
	b.Keys(f.format, &j.keys)
	j.numbers = local.find(j.numbers, &j.keys)
	local.Matched.Set(j.numbers...)
	for row, number := range j.numbers {
		switch {
		case !local.hasCopy(&j.keys, row):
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
