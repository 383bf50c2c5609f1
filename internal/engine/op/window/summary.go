package window

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// summarize gives the summaries of a segment's first partition and its last, which alone can go on in other segments.
// It cuts their rows wherever a row of another segment may have the edge of a frame, or may take a value. The runs between the cuts are the summaries.
func (w *worker) summarize() error {
	for _, partition := range slices.Compact([]int{0, len(w.partitions.starts) - 2}) {
		first, end := w.partitions.starts[partition], w.partitions.starts[partition+1]
		cuts, reaches, err := w.cuts(first, end)
		if err != nil {
			return lockstep.Fatal(err)
		}
		for len(cuts) > 1 {
			rows := mem.Resize(&w.tied, min(len(cuts)-1, keyRows))
			for i := range rows {
				rows[i] = w.rows[cuts[i]]
			}
			n := len(rows)
			for n > 1 && w.held.SizeOf(rows[:n]) > w.sizes.BatchBytes {
				n /= 2
			}
			if err := w.fillSummaries(rows[:n], cuts[:n+1], reaches, end); err != nil {
				return lockstep.Fatal(err)
			}
			if err := w.give(); err != nil {
				return err
			}
			cuts = cuts[n:]
		}
	}
	return nil
}

// A reach is how far the frames of other segments' rows can come into a partition: those before it up to one entry, and those after it back to another.
type reach struct{ upTo, backTo int32 }

// cuts returns those of one partition, in order, and the reach of each call.
func (w *worker) cuts(first, end int32) (cuts []int32, reaches []reach, _ error) {
	_, afterFirstPeers := w.peers.around(int(first))
	lastPeers, _ := w.peers.around(int(end - 1))
	edges := make([]bool, len(w.rows)+1)
	edges[first], edges[afterFirstPeers], edges[lastPeers], edges[end] = true, true, true, true
	for _, c := range w.calls {
		var ofFirst, ofLast [2]int32
		for side := range c.frame {
			b := &c.frame[side]
			if err := cmp.Or(w.edges(ofFirst[side:][:1], b, int(first)), w.edges(ofLast[side:][:1], b, int(end-1))); err != nil {
				return nil, nil, err
			}
			for entry := first + 1; entry < end && b.Unit != expr.Unbounded; entry++ {
				if entry <= ofFirst[side] || entry >= ofLast[side] {
					edges[entry] = edges[entry] || b.Unit == expr.Rows || w.peers.of[entry] != w.peers.of[entry-1]
				}
			}
		}
		reaches = append(reaches, reach{ofFirst[1], ofLast[0]})
	}
	all := slices.Clone(edges)
	for _, c := range w.calls {
		if err := c.isolate(&w.stretch, all, edges); err != nil {
			return nil, nil, err
		}
	}
	for entry := first; entry <= end; entry++ {
		if all[entry] {
			cuts = append(cuts, entry)
		}
	}
	return cuts, reaches, nil
}

// isolate cuts before and after each entry that a NthValue could count from some edges.
func (c *call) isolate(s *stretch, cuts, edges []bool) error {
	if c.Value == nil {
		return nil
	}
	entries, err := c.counted(s)
	passed, left := 0, int64(0) // edges, and entries still to be counted
	for i := range entries {
		step := func(n, of int) int { return n + mem.Bit(c.N < 0)*(of-1-2*n) } // It counts back from the end if N does.
		entry := int(entries[step(i, len(entries))])
		for ; passed <= step(entry, len(s.rows)); passed++ {
			if edges[step(passed, len(edges))] {
				left = max(c.N, -c.N)
			}
		}
		if left > 0 {
			cuts[entry], cuts[entry+1], left = true, true, left-1
		}
	}
	return err
}

// fillSummaries makes a batch of those between some cuts of a partition. Rows has the first of each.
func (w *worker) fillSummaries(rows, cuts []int32, reaches []reach, end int32) error {
	w.given.Reset()
	field := len(w.in.Fields)
	w.part(0, field).Gather(w.held, rows)
	counts := w.part(field, field+plan.SummaryCounts).Columns
	for i, from := range cuts[:len(rows)] {
		to := cuts[i+1]
		// The entry after it is seen to begin other peers than this one's first row, so those are not counted here.
		hidden := max(w.peers.of[min(to, end-1)]-w.peers.of[from]-1, 0)
		for j, count := range []int32{from, to - from, hidden} {
			columnar.AppendValue(&counts[j], int64(count))
		}
	}
	field += plan.SummaryCounts
	for i, c := range w.calls {
		if c.Aggregate == nil {
			continue
		}
		c.states.Reset()
		c.states.Grow(len(rows))
		for group := range rows {
			if piece := cuts[group:][:2]; piece[0] < reaches[i].upTo || piece[1] > reaches[i].backTo {
				if err := c.add(&w.stretch, piece, int32(group)); err != nil {
					return err
				}
			}
		}
		if err := c.states.AppendPartial(w.part(field, field+1).Columns, expr.All(len(rows))); err != nil {
			return err
		}
		field++
	}
	return nil
}

// Summaries are those of all segments. They do not depend on the order in which they were read. Goroutines may share them.
type Summaries struct {
	schema *columnar.Schema
	all    *columnar.Batch
	counts int // the first field after those of a row
	// These are by row of all: its segment, its partition's key, the rows that it stands for, and the groups of peers that only it can tell of.
	segments    []uint64
	partitions  expr.Keys
	rows, peers []int64
	ordered     []int32
}

// ReadSummaries reads what a Window gave that Summarizes. It stops once they take more than room, and they are then of no use.
func ReadSummaries(ctx context.Context, w *plan.Window, rows op.Rows, room int64) (*Summaries, error) {
	s := &Summaries{schema: rows.Schema(), all: columnar.NewBatch(rows.Schema())}
	s.counts = len(s.schema.Fields) - len(w.SummaryTypes())
	var passing []int32
	err := rows.Read(ctx, op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		if s.Size() <= room {
			s.all.Gather(b.Batch, stream.Passing(b, &passing))
			s.all.Flatten()
		}
		return nil
	}})
	if err != nil {
		return nil, err
	}
	order, err := expr.NewOrder(w.Keys()[:len(w.Partition)], s.schema)
	if err != nil {
		return nil, err
	}
	counts := s.all.Columns[s.schema.Fields[s.counts-1].First:]
	s.segments, s.rows, s.peers = columnar.Values[uint64](&counts[0]), columnar.Values[int64](&counts[2]), columnar.Values[int64](&counts[3])
	entries := columnar.Values[int64](&counts[1])
	s.ordered = slices.SortedFunc(slices.Values(expr.All(s.all.Rows())), func(a, b int32) int {
		return cmp.Or(cmp.Compare(s.segments[a], s.segments[b]), cmp.Compare(entries[a], entries[b]))
	})
	return s, lockstep.Fatal(order.Append(&s.partitions, s.all, expr.All(s.all.Rows())))
}

// Size returns about the bytes that they take.
func (s *Summaries) Size() int64 { return int64(s.all.Size() + s.partitions.Size() + 4*s.all.Rows()) }

// states returns the columns of the nth aggregate's.
func (s *Summaries) states(nth int) []columnar.Column {
	f := s.schema.Fields[s.counts+plan.SummaryCounts+nth]
	return s.all.Columns[f.First:f.End]
}

// borrow adds to the held segment the summaries of its first partition in earlier segments, and of its last in later ones.
func (s *stretch) borrow() error {
	all := s.summaries
	s.keys.Reset()
	if err := s.partitions.order.Append(&s.keys, s.held, []int32{0, int32(s.held.Rows() - 1)}); err != nil {
		return err
	}
	segment := columnar.Values[uint64](&s.held.Columns[len(s.held.Columns)-1])[0]
	own, _ := slices.BinarySearchFunc(all.ordered, segment, func(row int32, segment uint64) int { return cmp.Compare(all.segments[row], segment) })
	from, later := own, own
	for from > 0 && bytes.Equal(all.partitions.At(int(all.ordered[from-1])), s.keys.At(0)) {
		from--
	}
	for later < len(all.ordered) && all.segments[all.ordered[later]] == segment {
		later++
	}
	to := later
	for to < len(all.ordered) && bytes.Equal(all.partitions.At(int(all.ordered[to])), s.keys.At(1)) {
		to++
	}
	s.borrowed, s.first = append(append(s.borrowed, all.ordered[from:own]...), all.ordered[later:to]...), own-from
	s.held.Gather(&columnar.Batch{Columns: all.all.Columns[:len(s.held.Columns)]}, s.borrowed)
	return nil
}
