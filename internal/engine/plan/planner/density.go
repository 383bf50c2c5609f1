package planner

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// This file finds out whether some parts of a lookup's probe table give more of the output than others.
// The pilot samples say whether that is likely, and only then is more read.

const (
	// A rank may write so many times the mean before anything is done about it.
	unevenOutput = 1.1
	// A smaller share is done too soon to matter, and so is the writing if no rows give leastDensity rows each.
	leastSpreadRows, leastDensity = 1 << 14, 0.05
	// The closer look has so many windows. It sorts the rows between them into so many classes, for each of which a rank writes a file.
	densityWindows, densityClasses = 128, 4
	// The coordinator reads at most so many build keys for the first look, and for the closer one. It does so in keyReaders goroutines.
	firstLookKeys, closerLookKeys, keyReaders = 1 << 22, 1 << 24, 16
)

// A density is how many rows each of a window's gives, and the standard error of that.
type density struct{ rows, doubt float64 }

// spreadMatches deals the probe table in another order if the ranks would write unevenly. It needs the samples' keys, which only a step's first plan has.
func (p *step) spreadMatches(ctx context.Context) error {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	// Through the store, all ranks must have the same waves.
	if p.Plan != PlanLookup || p.viaStore() || !p.isPlain() || !p.canSample() || probe.Rows < leastSpreadRows*int64(p.ranks()) ||
		build.Pilot.keys == nil || probe.Pilot.keys == nil || build.table.in == nil || probe.table.in == nil {
		return nil
	}
	if p.pairs() && p.unpaired(skew.Probe).Unmatched && !build.Pilot.repeats() && probe.Pilot.Rejected == 0 { // Each row gives one.
		return nil
	}
	c := &probe.table.Catalog
	partners, seen, err := p.firstLook(ctx)
	if err != nil || !isUneven(p.densities(&probe.Pilot, partners, seen), seen) {
		return err
	}
	windows := int64(densityWindows)
	if build.Rows > closerLookKeys { // Each may take a row group or two of it.
		windows /= 2
	}
	closer, err := drawWindows(ctx, probe.Pilot.source, c, evenSpans(c, windows))
	if err == nil {
		partners, seen, err = p.countPartners(ctx, &closer, closerLookKeys)
	}
	if err != nil {
		return err
	}
	if found := p.densities(&closer, partners, seen); isUneven(found, seen) {
		probe.Order = spread(c.offsets(), classify(closer.windows, found, probe.Rows), p.ranks())
		p.attend()
	}
	return nil
}

// firstLook is countPartners for the probe table's pilot sample. It reads nothing, unless both tables are in the order of their keys: their samples then meet only by chance.
func (p *step) firstLook(ctx context.Context) (partners []atomic.Int64, seen float64, _ error) {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	if seen = build.Pilot.Rows / float64(build.Rows); seen < 1 && build.Clustered && probe.Clustered {
		return p.countPartners(ctx, &probe.Pilot, firstLookKeys)
	}
	partners = make([]atomic.Int64, probe.Pilot.keys.Len())
	inProbe := probe.Pilot.keys.Find(nil, &build.Pilot.keys.Keys)
	for _, number := range build.Pilot.drawn {
		if number >= 0 && inProbe[number] != index.None {
			partners[inProbe[number]].Add(1)
		}
	}
	return partners, seen, nil
}

// countPartners returns those of each key of a sample of the probe table, among about so many build rows at most. They are the part seen of
// the rows that could be partners. It is zero if a part would mislead.
func (p *step) countPartners(ctx context.Context, s *pilotSample, most float64) (partners []atomic.Int64, seen float64, _ error) {
	build := &p.Sides[skew.Build]
	groups, rows := p.groupsNear(s.windows)
	partners, seen = make([]atomic.Int64, s.keys.Len()), min(most/max(rows, 1), 1)
	if seen < 1 && build.Clustered && p.Sides[skew.Probe].Clustered {
		return partners, 0, nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(keyReaders)
	for i, n := 0, int(seen*float64(len(groups))); i < n; i++ {
		group := groups[i*len(groups)/n]
		reads.Go(func() error {
			reading := readKeys(ctx, build.Pilot.source, &build.table.Catalog, []split.Span{group})
			defer reading.Close()
			batch, format := build.Pilot.source.KeyBatch()
			var keys key.Keys
			var numbers []int32
			_, err := reading.EachBatch(ctx, batch, func(int64) error {
				format.Read(batch, &keys)
				numbers = s.keys.Find(numbers[:0], &keys)
				for _, number := range numbers {
					if number != index.None {
						partners[number].Add(1)
					}
				}
				return nil
			})
			return err
		})
	}
	return partners, seen, reads.Wait()
}

// groupsNear returns the build table's row groups whose statistics allow partners for some windows of the probe table, and their rows.
func (p *step) groupsNear(windows []split.Span) (groups []split.Span, rows float64) {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	var ranges [][2][]parquet.ChunkSummary // by column of the key, side and row group
	for i := range build.Pilot.source.Format.Fields {
		var chunks [2][]parquet.ChunkSummary
		var decimals [2]int
		for side, f := range [2]*feed{skew.Build: build, skew.Probe: probe} {
			in, field := f.table.in, f.Pilot.source.Format.Fields[i]
			chunks[side], decimals[side] = in.Chunks(field), in.Schema.Leaves[in.Schema.Fields[field].First].Decimals()
		}
		if decimals[0] == decimals[1] && len(chunks[skew.Build]) == len(build.table.Catalog.Groups) && len(chunks[skew.Probe]) == len(probe.table.Catalog.Groups) {
			ranges = append(ranges, chunks)
		}
	}
	var sampled []int
	for _, w := range windows {
		first, _ := probe.table.Catalog.offsets().Group(w.From)
		for last, _ := probe.table.Catalog.offsets().Group(w.To - 1); first <= last; first++ {
			sampled = append(sampled, first)
		}
	}
	var from int64
	for b, g := range build.table.Catalog.Groups {
		overlaps := func(s int) bool {
			return !slices.ContainsFunc(ranges, func(r [2][]parquet.ChunkSummary) bool { return r[skew.Build][b].Apart(r[skew.Probe][s]) })
		}
		if from += g.Rows; slices.ContainsFunc(sampled, overlaps) {
			groups, rows = append(groups, split.Span{From: from - g.Rows, To: from}), rows+float64(g.Rows)
		}
	}
	return groups, rows
}

// densities returns one for each window of a sample. If only a part of the partners was seen, a row without any may yet have one. They are then those of the matches.
func (p *step) densities(s *pilotSample, partners []atomic.Int64, seen float64) (found []density) {
	alone, drawn := p.unpaired(skew.Probe), s.drawn
	gives := func(number int32) float64 {
		var n int64
		if number >= 0 {
			n = partners[number].Load()
		}
		switch {
		case number == rejectedRow:
			return 0
		case p.pairs() && n > 0:
			return float64(n)
		case !p.pairs() && seen < 1:
			return float64(min(n, 1))
		case alone.Include(n > 0):
			return 1
		}
		return 0
	}
	byKey := make([]float64, len(partners))
	for _, w := range s.windows {
		if w.Rows() > int64(len(drawn)) { // The sample had no room for its keys.
			return nil
		}
		var sum, variance float64
		clear(byKey)
		for _, number := range drawn[:w.Rows()] {
			rows := gives(number)
			if sum, variance = sum+rows, variance+rows*rows; seen < 1 && number >= 0 { // All rows of a key have the same luck.
				variance, byKey[number] = variance+2*rows*byKey[number], byKey[number]+rows
			}
		}
		found, drawn = append(found, density{sum / float64(w.Rows()), math.Sqrt(variance) / float64(w.Rows())}), drawn[w.Rows():]
	}
	return found
}

// isUneven reports whether some window is denser than the mean, by more than chance and by enough to matter.
func isUneven(found []density, seen float64) bool {
	const sigmas = 3
	var mean float64
	for _, d := range found {
		mean += d.rows / float64(len(found))
	}
	return seen > 0 && slices.ContainsFunc(found, func(d density) bool {
		return d.rows > max(mean+sigmas*d.doubt, unevenOutput*mean, leastDensity*seen)
	})
}

// evenSpans returns so many windows that are spread evenly over a table. They begin with row groups if there are enough of those.
func evenSpans(c *catalog, n int64) (spans []split.Span) {
	rows, end := c.offsets().All().Rows(), int64(0)
	for i := range n {
		from := i * rows / n
		if _, group := c.offsets().Group(from); group.Rows() <= rows/n && group.From >= end {
			from = group.From
		}
		end = from + min(pilotRows, rows)/n
		spans = append(spans, split.Span{From: from, To: end})
	}
	return spans
}

// classify returns a table's rows by their density, the densest first. Those between two
// windows go by the denser, since a rank that writes less than it should delays nobody.
func classify(windows []split.Span, found []density, rows int64) []order {
	classes, most := make([]order, densityClasses), 0.0
	for _, d := range found {
		most = max(most, d.rows)
	}
	for i, w := range windows {
		d, to := found[i].rows, rows
		if i+1 < len(windows) {
			d, to = max(d, found[i+1].rows), windows[i+1].From
		}
		classes[int(math.Round((densityClasses-1)*(1-d/most)))].add(split.Span{From: w.From, To: to})
	}
	return classes
}
