package window

import (
	"cmp"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// A call computes one function for a stretch's own rows.
type call struct {
	*expr.WindowCall
	frame        [2]bound
	value, known *expr.Evaluator // of a NthValue. known is nil unless it ignores NULLs
	states       *expr.States
	nth          int // of the aggregates

	// results has one field. Rows that have the same result may share it: places has that of each.
	results *columnar.Batch
	places  []int32

	edges   [2][]int32
	scratch []int32
	sums    summing
}

func newCall(written *expr.WindowCall, order []expr.SortKey, in *columnar.Schema) (*call, error) {
	c := &call{WindowCall: written, results: columnar.NewBatch(columnar.SchemaOf(written.Type.Field("result")))}
	var errs [4]error
	for end, b := range c.Frame {
		c.frame[end], errs[end] = newBound(b, int32(end), order, in)
	}
	switch {
	case c.Aggregate != nil:
		c.states, errs[2] = expr.NewStates(c.Aggregate, in)
	case c.IgnoreNulls:
		c.known, errs[3] = expr.Compile(expr.IsKnown(c.Value), in)
		fallthrough
	case c.Value != nil:
		c.value, errs[2] = expr.Compile(c.Value, in)
	}
	return c, cmp.Or(errs[:]...)
}

func (c *call) compute(s *stretch, room int) error {
	c.results.Reset()
	mem.Resize(&c.places, s.end-s.first)
	if c.Aggregate == nil && c.Value == nil {
		c.rank(s)
		return nil
	}
	for end := range c.edges {
		if err := s.edges(mem.Resize(&c.edges[end], len(c.places)), &c.frame[end], s.first); err != nil {
			return err
		}
	}
	for i, from := range c.edges[0] {
		c.edges[1][i] = max(c.edges[1][i], from)
	}
	if c.Aggregate != nil {
		return c.aggregate(s, room)
	}
	return c.pick(s)
}

func (c *call) rank(s *stretch) {
	copy(c.places, expr.All(len(c.places)))
	data := mem.Extend(&c.results.Columns[0].Data, 8*len(c.places))
	ints, floats := mem.View[int64](data), mem.View[float64](data)
	before := s.counting(func(row int32) int64 { return s.summaries.rows[row] })
	hidden := s.counting(func(row int32) int64 { return 1 + s.summaries.peers[row] })
	for i := range ints {
		entry := int32(s.first + i)
		first, end := s.partitions.around(s.first + i)
		firstPeer, endOfPeers := s.peers.around(s.first + i)
		switch base := before(first); c.Op {
		case expr.RowNumber:
			ints[i] = before(entry) - base + 1
		case expr.Rank:
			ints[i] = before(firstPeer) - base + 1
		case expr.DenseRank:
			ints[i] = int64(s.peers.of[entry]-s.peers.of[first]) + hidden(entry) - hidden(first) - int64(entry-first) + 1
		case expr.PercentRank:
			floats[i] = float64(before(firstPeer)-base) / float64(max(before(end)-base-1, 1))
		case expr.CumeDist:
			floats[i] = float64(before(endOfPeers)-base) / float64(before(end)-base)
		default:
			ints[i] = tile(before(entry)-base, before(end)-base, c.N)
		}
	}
}

// tile returns which of some tiles has a row, from 1. The first few have one row more than the rest.
func tile(row, rows, tiles int64) int64 {
	size, larger := rows/tiles, rows%tiles
	if row < larger*(size+1) {
		return row/(size+1) + 1
	}
	return larger + (row-larger*(size+1))/size + 1
}

// counted returns the entries that a NthValue counts, in order.
func (c *call) counted(s *stretch) (entries []int32, err error) {
	if c.known == nil {
		return expr.All(len(s.rows)), nil
	}
	if c.scratch, err = c.known.Select(c.scratch[:0], s.held, s.rows); err != nil {
		return nil, err
	}
	entry := 0
	for i, row := range c.scratch {
		for s.rows[entry] != row {
			entry++
		}
		c.scratch[i] = int32(entry)
	}
	return c.scratch, nil
}

// pick computes a NthValue. Its first result is NULL.
func (c *call) pick(s *stretch) error {
	entries, err := c.counted(s)
	if err != nil {
		return err
	}
	from, to, last := 0, 0, -1
	rows := c.edges[0][:0] // It is never ahead of the edges that are still needed.
	for i := range c.places {
		for from < len(entries) && entries[from] < c.edges[0][i] {
			from++
		}
		for to < len(entries) && entries[to] < c.edges[1][i] {
			to++
		}
		if c.places[i] = 0; max(c.N, -c.N) > int64(to-from) {
			continue
		}
		at := from + int(c.N) - 1
		if c.N < 0 {
			at = to + int(c.N)
		}
		if at != last {
			rows, last = append(rows, s.rows[entries[at]]), at
		}
		c.places[i] = int32(len(rows))
	}
	for i := range c.results.Columns {
		c.results.Columns[i].AppendNull()
	}
	return c.value.Eval(c.results.Columns, s.held, rows)
}
