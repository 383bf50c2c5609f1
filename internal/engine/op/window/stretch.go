package window

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op/sort"
)

// A stretch is whole partitions, as entries that are numbered in the window's order. Those from first to end are its own rows.
// Any before and after them are summaries, each of which stands for one row or more.
type stretch struct {
	held       *columnar.Batch
	rows       []int32 // of held, by entry
	first, end int
	// summaries has all, and borrowed the row there of each entry that is one: first those before, and then those after.
	summaries *Summaries
	borrowed  []int32

	partitions, peers runs
	ties              *expr.Order // nil if no result depends on them

	keys, numbered expr.Keys
	tied, moved    []int32
	sorter         sort.Sorter
}

// runs divides the entries into those that have equal keys.
type runs struct {
	order  *expr.Order
	starts []int32 // of each run, and then the number of entries
	of     []int32 // the run of each entry
}

// around returns the range of an entry's run.
func (r *runs) around(entry int) (from, to int32) {
	return r.starts[r.of[entry]], r.starts[r.of[entry]+1]
}

func (s *stretch) prepare(w *expr.Window, in *columnar.Schema, fields []*expr.Expr) error {
	var errs [3]error
	s.held = columnar.NewBatch(in)
	s.partitions.order, errs[0] = expr.NewOrder(w.Keys()[:len(w.Partition)], in)
	s.peers.order, errs[1] = expr.NewOrder(w.Order, in)
	if ties := w.Ties(fields); ties != nil {
		s.ties, errs[2] = expr.NewOrder(ties, in)
	}
	return cmp.Or(errs[:]...)
}

// arrange makes entries of the held rows, and of the summaries that belong around them if there are any.
func (s *stretch) arrange(summaries *Summaries) (err error) {
	own := s.held.Rows()
	s.summaries, s.borrowed, s.first = summaries, s.borrowed[:0], 0
	if summaries != nil {
		if err := s.borrow(); err != nil {
			return err
		}
	}
	all := expr.All(s.held.Rows())
	if s.rows, s.end = all, s.first+own; s.first > 0 {
		s.moved = append(append(append(s.moved[:0], all[own:][:s.first]...), all[:own]...), all[s.end:]...)
		s.rows = s.moved
	}
	if err := s.divide(&s.partitions, nil); err != nil {
		return err
	}
	if err := s.divide(&s.peers, s.partitions.of); err != nil || s.ties == nil {
		return err
	}
	return s.breakTies()
}

// keyRows is how many keys are held at once, where each is needed only briefly.
const keyRows = 1024

// divide finds the runs. Unless within is nil, none crosses the end of one of those.
func (s *stretch) divide(r *runs, within []int32) error {
	starts, of := append(r.starts[:0], 0), mem.Resize(&r.of, len(s.rows))
	of[0] = 0
	for from := 0; from < len(of)-1; from += keyRows { // Each chunk begins with the last entry of the one before.
		s.keys.Reset()
		if err := r.order.Append(&s.keys, s.held, s.rows[from:min(from+keyRows+1, len(of))]); err != nil {
			return err
		}
		for i := 1; i < s.keys.Len(); i++ {
			if entry := from + i; within != nil && within[entry] != within[entry-1] || !bytes.Equal(s.keys.At(i), s.keys.At(i-1)) {
				starts = append(starts, int32(entry))
			}
			of[from+i] = int32(len(starts) - 1)
		}
	}
	r.starts = append(starts, int32(len(of)))
	return nil
}

// breakTies puts its own peers in the order of their values. So no result depends on the order in which the rows came.
func (s *stretch) breakTies() error {
	var entries []int32
	s.tied = s.tied[:0]
	for entry, own := s.first, s.peers.of[:s.end]; entry < len(own); entry++ {
		if entry > s.first && own[entry-1] == own[entry] || entry+1 < len(own) && own[entry+1] == own[entry] {
			entries, s.tied = append(entries, int32(entry)), append(s.tied, s.rows[entry])
		}
	}
	if entries == nil {
		return nil
	}
	var key []byte
	s.numbered.Reset()
	for rows := range slices.Chunk(s.tied, keyRows) {
		s.keys.Reset()
		if err := s.ties.Append(&s.keys, s.held, rows); err != nil {
			return err
		}
		for i := range rows {
			key = append(binary.BigEndian.AppendUint32(key[:0], uint32(s.peers.of[entries[s.numbered.Len()]])), s.keys.At(i)...)
			s.numbered.Append(key)
		}
	}
	s.moved = append(s.moved[:0], s.rows...)
	s.rows = s.moved
	for i, place := range s.sorter.First(&s.numbered, len(entries)) {
		s.rows[entries[i]] = s.tied[place]
	}
	return nil
}

// A bound is one end of a call's frame.
type bound struct {
	expr.Bound
	past       int32       // 1 for the last row, whose edge is the entry after it
	key, limit *expr.Order // for expr.Values
}

func newBound(b expr.Bound, past int32, order []expr.SortKey, in *columnar.Schema) (made bound, err error) {
	if made = (bound{Bound: b, past: past}); b.Unit != expr.Values {
		return made, nil
	}
	key, limit := order[0], order[0]
	key.Value, limit.Value = b.Key, b.Limit
	if made.key, err = expr.NewOrder([]expr.SortKey{key}, in); err == nil {
		made.limit, err = expr.NewOrder([]expr.SortKey{limit}, in)
	}
	return made, err
}

// edges finds a bound for some entries, which begin with from. It never falls from one to the next.
func (s *stretch) edges(edges []int32, b *bound, from int) error {
	if b.Unit == expr.Values {
		return s.edgesByValue(edges, b, from)
	}
	offset := b.Offset + int64(b.past)
	for i := range edges {
		first, end := s.partitions.around(from + i)
		switch b.Unit {
		case expr.Rows:
			edges[i] = int32(min(max(int64(from+i)+offset, int64(first)), int64(end)))
		case expr.Peers:
			of := s.peers.of
			edges[i] = s.peers.starts[min(max(int64(of[from+i])+offset, int64(of[first])), int64(of[end-1])+1)]
		default:
			edges[i] = first + b.past*(end-first)
		}
	}
	return nil
}

func (s *stretch) edgesByValue(edges []int32, b *bound, from int) error {
	at, _ := s.partitions.around(from)
	_, last := s.partitions.around(from + len(edges) - 1)
	keys, limits, base := &s.numbered, &s.keys, at
	keys.Reset()
	if err := b.key.Append(keys, s.held, s.rows[at:last]); err != nil {
		return err
	}
	for i := range edges {
		if i%keyRows == 0 {
			limits.Reset()
			if err := b.limit.Append(limits, s.held, s.rows[from+i:from+min(i+keyRows, len(edges))]); err != nil {
				return err
			}
		}
		first, end := s.partitions.around(from + i)
		for at = max(at, first); at < end && bytes.Compare(keys.At(int(at-base)), limits.At(i%keyRows)) < int(b.past); {
			at++
		}
		edges[i] = at
	}
	return nil
}

// counting returns the sum of some count over the entries before each. Each of its own counts one.
func (s *stretch) counting(ofSummary func(row int32) int64) func(entry int32) int64 {
	sums := make([]int64, len(s.borrowed)+1)
	for i, row := range s.borrowed {
		sums[i+1] = sums[i] + ofSummary(row)
	}
	first, end := int32(s.first), int32(s.end)
	return func(entry int32) int64 {
		own := min(max(entry, first), end) - first
		return sums[entry-own] + int64(own)
	}
}
