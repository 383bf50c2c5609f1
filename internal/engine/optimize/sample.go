package optimize

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// scanned is a Scan, with what has been worked out about it.
type scanned struct {
	Scan
	number int
	parts  map[string]*expr.Expr // the columns that are members and elements
	// carried is the bytes of a row that reach a grouping or the output.
	carried float64

	passed  [][]int32 // the rows of each batch of the Sample that pass the Filter
	drawn   float64
	counted []count
}

type count struct {
	values   []*expr.Expr
	distinct float64
}

func (s *scanned) compile(e *expr.Expr) *expr.Evaluator {
	return must(expr.Compile(e.MapColumns(placeIn(s.Sampled)), s.Schema.Select(s.Sampled...)))
}

// placeIn returns a function that finds a number among some that are in order.
func placeIn(sorted []int) func(int) int {
	return func(n int) int {
		place, _ := slices.BinarySearch(sorted, n)
		return place
	}
}

// passing filters the sample, and estimates the table's rows that pass.
func (s *scanned) passing() float64 {
	var filter *expr.Evaluator
	if s.Filter != nil && len(s.Sample) > 0 {
		filter = s.compile(s.Filter)
	}
	passed := 0.0
	s.passed, s.drawn = nil, 0
	for _, b := range s.Sample {
		rows := expr.All(b.Rows())
		if filter != nil {
			if chosen, err := filter.Select(nil, b, rows); err == nil { // An error is for the job to find, if it reads that row.
				rows = chosen
			}
		}
		s.passed, s.drawn, passed = append(s.passed, rows), s.drawn+float64(b.Rows()), passed+float64(len(rows))
	}
	if s.drawn >= s.Rows {
		return passed
	}
	return s.Rows * (passed + 1) / (s.drawn + 1)
}

// distinct estimates how many values some expressions have together, in the rows that pass.
func (s *scanned) distinct(values []*expr.Expr) float64 {
	for _, c := range s.counted {
		if slices.EqualFunc(c.values, values, (*expr.Expr).Equal) {
			return c.distinct
		}
	}
	distinct := s.Rows
	if hashes, ok := s.hashes(values); ok {
		distinct = extrapolate(hashes, s.drawn/s.Rows)
	}
	s.counted = append(s.counted, count{values, max(distinct, 1)})
	return max(distinct, 1)
}

// distinctElements estimates how many strings some lists have, in the rows that pass. Without a sample it returns the guess.
func (s *scanned) distinctElements(lists *expr.Expr, guess float64) float64 {
	const mostElements = 1 << 16
	var runs [][]uint64
	evaluator, results, drawn := s.compile(lists), columnar.NewBatch(columnar.SchemaOf(lists.Type.Field("value"))), 0.0
	for i, b := range s.Sample {
		rows, hashes := s.passed[i], []uint64(nil)
		for len(rows) > 0 && len(hashes) < mostElements/len(s.Sample) {
			n := min(len(rows), 1+len(s.passed[i])-len(rows)) // It doubles, since one list may be very long.
			if results.Reset(); evaluator.Eval(results.Columns, b, rows[:n]) != nil {
				return guess
			}
			for slot, c := 0, &results.Columns[0]; slot < c.Slots(); slot++ {
				hashes = append(hashes, xxh3.Hash(c.Bytes(slot)))
			}
			rows = rows[n:]
		}
		runs, drawn = append(runs, hashes), drawn+float64(b.Rows())*(1-float64(len(rows))/max(float64(len(s.passed[i])), 1))
	}
	if drawn == 0 {
		return guess
	}
	return max(extrapolate(runs, drawn/s.Rows), 1)
}

// hashes returns one for each row that passes, by batch.
func (s *scanned) hashes(values []*expr.Expr) (hashes [][]uint64, ok bool) {
	hashes = mapped(s.passed, func(rows []int32) []uint64 { return make([]uint64, len(rows)) })
	for _, value := range values {
		evaluator, results := s.compile(value), columnar.NewBatch(columnar.SchemaOf(value.Type.Field("value")))
		for i, b := range s.Sample {
			if results.Reset(); evaluator.Eval(results.Columns, b, s.passed[i]) != nil {
				return nil, false
			}
			for leaf := range results.Columns {
				c := &results.Columns[leaf]
				for row := range hashes[i] {
					for slot, end := c.SlotRange(row, row+1); slot < end; slot++ {
						hashes[i][row] = xxh3.HashSeed(c.Bytes(slot), hashes[i][row])
					}
				}
			}
		}
	}
	return hashes, s.drawn > 0
}

// extrapolate estimates a table's distinct values from runs of rows that are some part of it. Those that were drawn once and
// twice show how many were missed (Chao and Lin, 2012). Equal neighbours are one draw, since a table may be sorted.
func extrapolate(runs [][]uint64, part float64) float64 {
	const often = 3
	hashes := 0
	for i := range runs {
		runs[i] = slices.Compact(runs[i])
		hashes += len(runs[i])
	}
	// With a map, this was half of all planning.
	mask := uint64(1)<<bits.Len(uint(hashes+hashes/2)) - 1
	held, draws := make([]uint64, mask+1), make([]byte, mask+1)
	for _, run := range runs {
		for i, hash := range run {
			at := hash & mask
			for draws[at] != 0 && held[at] != hash {
				at = (at + 1) & mask
			}
			if held[at], draws[at] = hash, min(draws[at]+1, often); i == 0 {
				draws[at] = often // A run begins with some value, however seldom the value changes.
			}
		}
	}
	seen, once, twice := float64(len(draws)-mem.Count(draws, 0)), float64(mem.Count(draws, 1)), float64(mem.Count(draws, 2))
	if part >= 1 || once == 0 {
		return seen
	}
	return seen + once*once/(2*twice+once*part/(1-part))
}
