package sample

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// A rank samples every key of a split of up to SmallSplit rows, and of a longer one only
// so many Windows of WindowRows rows. A small sample is a single window.
const (
	SmallSplit = 1 << 20
	Windows    = 8
	WindowRows = 1 << 14
)

// namedByRank is how many of its commonest keys a rank sends as text, for the report.
const namedByRank = 20

// drawnKeys are what one rank drew from one table, or a part of that.
type drawnKeys struct {
	// Counts says how often each of Classes was drawn. Without them, the aggregator of a
	// hot key would receive as much as all others together.
	Classes []skew.KeyClass
	Counts  []int
	Names   map[skew.KeyClass]string
}

// sampledParts returns the parts of a split to read, and how much of it they are.
func sampledParts(pieces []scan.Piece, small bool, seed uint64) ([]scan.Piece, float64) {
	whole, n := int64(SmallSplit), int64(Windows)
	if small {
		whole, n = WindowRows, 1
	}
	if len(pieces) == 0 || pieces[len(pieces)-1].To-pieces[0].From <= whole {
		return pieces, 1
	}
	from := pieces[0].From
	slot := (pieces[len(pieces)-1].To - from) / n
	random := rand.New(rand.NewPCG(seed, uint64(from)))
	var parts []scan.Piece
	for i := range n {
		// At a random place, since every file or row group may be sorted.
		start := from + i*slot + random.Int64N(slot-WindowRows)
		for _, p := range pieces {
			p.From, p.To = max(p.From, start), min(p.To, start+WindowRows)
			if p.Rows() > 0 && !p.Text.IsFar(p.From-p.Base) {
				parts = append(parts, p)
			}
		}
	}
	return parts, float64(WindowRows) / float64(slot)
}

// draw samples the rows of a split, so that each row drawn stands for weight rows. What it
// returns depends only on the plan.
func (s *sampler) draw(ctx context.Context, t *keyedTable, pieces []scan.Piece, weight float64) (*keyCounts, error) {
	z, seed, memory := &s.task.Sizes, s.task.Query.Seed, s.round.Memory()
	parts, fraction := sampledParts(pieces, s.task.Work[0].Small, seed)
	counts := &keyCounts{counts: map[skew.KeyClass]int{}, names: map[skew.KeyClass]string{}}
	keys := scan.Keys(ctx, t.Inputs(parts), t.needs, parquet.ReadOptions{
		BatchBytes: z.BatchBytes, Window: z.Window / 4, PageBytes: plan.PageBytes(memory, len(s.task.Work)), RowBytes: z.LargestRow(memory, 1, false),
	})
	defer keys.Close()
	return counts, keys.EachSegment(func(part *scan.Segment) error { return counts.draw(ctx, t, part, max(weight*fraction, 1), seed) })
}

// draw takes one row at random from every gap rows. A fixed step would
// see only some of the keys that come in a fixed pattern.
func (t *keyCounts) draw(ctx context.Context, s *keyedTable, part *scan.Segment, gap float64, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, uint64(part.From)))
	stratum := float64(part.From)
	next := int64(stratum + gap*random.Float64())

	read, format := s.Schema.Select(s.needs...), s.keyFormat
	batch, picked, drawn := columnar.NewBatch(read), columnar.NewBatch(read), columnar.NewBatch(s.keySchema)
	var rows []int32
	var keys key.Keys
	count := func() {
		format.Read(drawn, &keys)
		for row, hash := range keys.Hashes {
			if keys.Null[row] {
				continue
			}
			class := skew.ClassOf(hash)
			t.counts[class]++
			if t.counts[class] == 2 {
				t.names[class] = format.Text(drawn, row)
			}
		}
	}
	return part.Read(ctx, batch, func(first int64) error {
		for rows = rows[:0]; next < first+int64(batch.Rows()); next = int64(stratum + gap*random.Float64()) {
			rows = append(rows, int32(next-first))
			stratum += gap
		}
		picked.Reset()
		picked.Gather(batch, rows)
		s.eachKeys(drawn, picked, count)
		return nil
	})
}

// keyCounts counts the keys that a rank draws from a table.
type keyCounts struct {
	counts map[skew.KeyClass]int
	names  map[skew.KeyClass]string // of those drawn twice
}

// parts divides what was drawn by class.
func (t *keyCounts) parts(n int) []drawnKeys {
	parts := make([]drawnKeys, n)
	for _, class := range slices.Sorted(maps.Keys(t.counts)) {
		part := &parts[class.Part(n)]
		part.Classes, part.Counts = append(part.Classes, class), append(part.Counts, t.counts[class])
	}
	commonest := slices.SortedFunc(maps.Keys(t.names), func(a, b skew.KeyClass) int {
		return cmp.Or(t.counts[b]-t.counts[a], cmp.Compare(a, b))
	})
	for _, class := range commonest[:min(len(commonest), namedByRank)] {
		part := &parts[class.Part(n)]
		if part.Names == nil {
			part.Names = map[skew.KeyClass]string{}
		}
		part.Names[class] = t.names[class]
	}
	return parts
}
