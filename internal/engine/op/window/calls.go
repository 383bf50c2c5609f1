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

	// parts are the ranges of entries that make up each row's frame, in order. There is one unless it excludes some.
	parts   []ranges
	scratch []int32
	picked  []int32
	sums    summing
}

// ranges has the first entry and the end for each row. Neither falls from one row to the next.
type ranges [2][]int32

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
	frames := &mem.Resize(&c.parts, map[expr.Exclusion]int{"": 1, expr.ExcludeRow: 2, expr.ExcludeGroup: 2, expr.ExcludeTies: 3}[c.Exclude])[0]
	for end := range frames {
		if err := s.edges(mem.Resize(&frames[end], len(c.places)), &c.frame[end], s.first); err != nil {
			return err
		}
	}
	for i, from := range frames[0] {
		frames[1][i] = max(frames[1][i], from)
	}
	if c.Exclude != "" {
		c.exclude(s)
	}
	if c.Aggregate != nil {
		return c.aggregate(s, room)
	}
	return c.pick(s)
}

// exclude divides the first part into what comes before the excluded rows, perhaps the row itself, and what comes after them.
func (c *call) exclude(s *stretch) {
	for part := 1; part < len(c.parts); part++ {
		mem.Resize(&c.parts[part][0], len(c.places))
		mem.Resize(&c.parts[part][1], len(c.places))
	}
	before, itself, after := c.parts[0], c.parts[1], c.parts[len(c.parts)-1]
	for i, end := range before[1] {
		within := func(entry int32) int32 { return min(max(entry, before[0][i]), end) }
		row := int32(s.first + i)
		from, to := row, row+1
		if c.Exclude != expr.ExcludeRow {
			from, to = s.peers.around(int(row))
		}
		itself[0][i], itself[1][i] = within(row), within(row+1)
		before[1][i], after[0][i], after[1][i] = within(from), within(to), end
	}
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
	var counted [3][2]int // the ranges of entries, by part
	rows, last := c.picked[:0], -1
	defer func() { c.picked = rows }()
	for i := range c.places {
		at, left := -1, max(c.N, -c.N)
		for turn := 0; turn < len(c.parts) && at < 0; turn++ {
			part := turn + mem.Bit(c.N < 0)*(len(c.parts)-1-2*turn)
			r := &counted[part]
			for end := range r {
				for r[end] < len(entries) && entries[r[end]] < c.parts[part][end][i] {
					r[end]++
				}
			}
			switch n := int64(r[1] - r[0]); {
			case left > n:
				left -= n
			case c.N < 0:
				at = r[1] - int(left)
			default:
				at = r[0] + int(left) - 1
			}
		}
		if c.places[i] = 0; at < 0 {
			continue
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
