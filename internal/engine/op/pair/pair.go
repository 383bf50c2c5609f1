// Package pair gives rows together with their partners. It is the half of a lookup that
// neither asks nor waits: the partners are at hand, as a lookup's answers, as buckets or as a broadcast.
//
//	answered.go     rows whose keys have been looked up
//	found.go        rows that have come to their partners' buckets
//	streamed.go     rows whose partners are found batch by batch, and perhaps tested
//	conditional.go  the first two as the third, if there is a condition
//	condition.go    testing pairs
//	join.go         making batches of pairs
package pair

import (
	"slices"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// A Matcher pairs the rows of one plan.Lookup, morsel after morsel. Goroutines may share it.
type Matcher struct {
	lookup     plan.Lookup
	schema     *columnar.Schema
	own        int // of its fields are the input's, and the rest the partner's
	batchBytes int
	condition  *condition // or nil
	joiners    *op.Spares[joiner]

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

// New returns one for rows of the schema in. held is that of the fields that the set holds, or nil if there are none. The
// schema out has the rows' fields, and then the partner's if there are pairs. Its batches have about batchBytes.
func New(l *plan.Lookup, in, held, out *columnar.Schema, batchBytes int) (*Matcher, error) {
	m := &Matcher{lookup: *l, schema: out, own: len(in.Fields), batchBytes: batchBytes, joiners: new(op.Spares[joiner])}
	if l.Condition == nil {
		return m, nil
	}
	m.condition = newCondition(l.Condition, in, held)
	_, err := expr.Compile(l.Condition, m.condition.both)
	return m, err
}

// Anew returns one for the same lookup that has counted nothing, so that some rows can be counted by themselves.
func (m *Matcher) Anew() *Matcher {
	return &Matcher{lookup: m.lookup, schema: m.schema, own: m.own, batchBytes: m.batchBytes, condition: m.condition, joiners: m.joiners}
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

// decideAll is decide for each of some numbers, which it replaces. Those have a partner that found flags, or without that all
// that are not negative. It returns how many are Rejected.
func (d *decider) decideAll(numbers []int32, found index.Bitset) (rejected int64) {
	own, with, without, matched := d[1].own, d[1].other, d[0].other, int64(0)
	decide := func(_ int, some []int32) bool {
		var haves, rejects int32
		for i, number := range some {
			isRejected, has := -int32(mem.Bit(number == Rejected)), ^number>>31
			if found != nil {
				has = -int32(mem.Bit(found.Has(number | isRejected)))
			}
			some[i] = (number&own|with)&has | without&^has | isRejected
			haves, rejects = haves-has, rejects-isRejected
		}
		matched, rejected = matched+int64(haves), rejected+int64(rejects)
		return true
	}
	if without == index.None {
		index.Occupied(numbers)(decide)
	} else {
		decide(0, numbers)
	}
	d[0].rows, d[1].rows = d[0].rows+int64(len(numbers))-matched-rejected, d[1].rows+matched
	return rejected
}

// kept returns how many rows have been given a key.
func (d *decider) kept() (rows int64) {
	for _, v := range d {
		rows += v.rows * int64(mem.Bit(v.other != index.None))
	}
	return rows
}

// countAll counts some rows, of which the matched ones have a partner. It leaves out the copies. All are in order.
func (d *decider) countAll(rows, matched, copies []int32) {
	d[0].rows += int64(len(rows) - len(matched))
	d[1].rows += int64(len(matched))
	for _, row := range copies {
		_, hasPartner := slices.BinarySearch(matched, row)
		d[mem.Bit(hasPartner)].rows--
	}
}
