package planner

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// The pilot sample of a table is pilotRows rows, in pilotWindows windows. Each begins with a
// row group, and has at most windowGroups of those, since each takes a request.
// The planner draws it while the workers start, so it costs no time.
const (
	pilotRows    = 1 << 18
	pilotWindows = 8
	windowGroups = 4
)

// A pilotSample is what that sample shows of a table's keys.
type pilotSample struct {
	Name     string // see pilotName
	Rows     float64
	Distinct float64
	Singles  float64 // keys that were drawn once
	Early    float64 // keys in the first half of the rows
	// Hot is the part of the rows whose keys a shuffle would leave where they are.
	Hot      float64
	KeyBytes float64
	Rejected float64 // by the filter

	// These are for the first plan alone.
	source *scan.Table
	keys   *index.Set
	sample *cardinality.Sample
	common []float64 // how often each key was drawn, of those that were leastHot times
}

// pilotSeed is the same for all samples, so that their keys can be compared.
var pilotSeed = rand.Uint64()

// pilotName tells a table's samples apart. A key's form depends on the types that it is compared with.
func pilotName(key []int, against []byte) string {
	name := fmt.Sprint(key)
	for i := range key {
		name += fieldsOf(against).Fields[i].Type
	}
	return name
}

// pilot returns the pilot sample of a key among the fields that a scan reads. It is drawn once, and only of distinct fields.
func (t *Table) pilot(ctx context.Context, s *plan.Scan, fields []int, against []byte) (pilotSample, error) {
	name := pilotName(fields, against)
	if t.sampled.Name == name {
		return t.sampled, nil
	}
	if len(slices.Compact(slices.Sorted(slices.Values(fields)))) < max(len(fields), 1) {
		return pilotSample{}, nil
	}
	source, err := scan.Open(&plan.Table{Schema: t.Schema, Own: t.Own}, &plan.Scan{Fields: s.Fields, Where: s.Where})
	if err != nil {
		return pilotSample{}, err
	}
	if t.in != nil { // which has the footers
		source.Opener = t.in.Opener
	}
	source.Format = key.Of(source.Schema, fields, fieldsOf(against), upTo(len(fields)), pilotSeed)
	if source.Filter != nil {
		source.Format.SetFilter(source.Filter)
	}
	sample, err := drawPilot(ctx, source, &t.Catalog, 1)
	sample.Name = name
	t.sampled = sample
	return sample, err
}

func readKeys(ctx context.Context, s *scan.Table, c *catalog, spans []split.Span) *scan.Scan {
	return scan.Keys(ctx, s.Inputs(plan.Sampled(c.pieces(spans...))), s.Format.Needs(), parquet.ReadOptions{Window: 4 * plan.MiB, Waste: 2 * plan.MiB})
}

// drawPilot draws scale times the usual windows.
func drawPilot(ctx context.Context, s *scan.Table, c *catalog, scale int) (pilotSample, error) {
	reading := readKeys(ctx, s, c, pilotSpans(c.Groups, scale))
	defer reading.Close()
	batch, format := s.KeyBatch()
	rows := c.offsets().All().Rows()
	set := index.NewSet(int(min(rows, pilotRows)))
	var keys key.Keys
	var numbers []int32
	var rejected int
	_, err := reading.EachBatch(ctx, batch, func(int64) error {
		if set.Size() < 64*plan.MiB { // which only keys of kilobytes reach
			format.Read(batch, &keys)
			numbers, rejected = set.Add(numbers, &keys), rejected+len(keys.Rejected)
		}
		return nil
	})

	counts := make([]float64, set.Len())
	for _, number := range numbers {
		if number >= 0 {
			counts[number]++
		}
	}
	sample := pilotSample{Rows: float64(max(len(numbers), 1)), Distinct: float64(set.Len()), Rejected: float64(rejected)}
	sample.source, sample.keys, sample.sample = s, set, cardinality.NewSample(numbers, set.Len(), rows)
	sample.Early = float64(slices.Max(append(slices.Clip(numbers[:len(numbers)/2]), 0)) + 1)
	sample.KeyBytes = max(8, float64(set.Keys.Size())/max(sample.Distinct, 1))
	for _, count := range counts {
		if count == 1 {
			sample.Singles++
		} else if count >= leastHot {
			sample.common = append(sample.common, count)
		}
	}
	return sample, err
}

const leastHot = 4

// hot returns Hot for a table of so many rows. A shuffle leaves a key's probe rows where they are if the key is
// common enough for the sampling round to see it, and for copying its build row to every rank to pay.
func (s pilotSample) hot(ranks int, rows int64) (part float64) {
	for _, count := range s.common {
		if count >= float64(ranks*ranks)*s.Rows/float64(rows) {
			part += count / s.Rows
		}
	}
	return part
}

// thinned returns the sample as if its keys were those of the rows that pass, where only some part does.
func (s pilotSample) thinned(passing float64) pilotSample {
	passed := s.Rows - s.Rejected
	s.Rows = passed / min(passing, 1)
	s.Rejected = s.Rows - passed
	return s
}

// ofPart returns what the sample would be of one of so many parts, if the rows that pass were divided by their keys.
func (s pilotSample) ofPart(parts int) pilotSample {
	n := float64(parts)
	return pilotSample{Rows: (s.Rows - s.Rejected) / n, Distinct: s.Distinct / n, Singles: s.Singles / n, Early: s.Early / n, KeyBytes: s.KeyBytes, Name: s.Name}
}

// PilotPieces returns the rows that a pilot sample is drawn from.
func (t *Table) PilotPieces() []plan.Piece {
	return plan.Sampled(t.Catalog.pieces(pilotSpans(t.Catalog.Groups, 1)...))
}

// pilotSpans returns the first rows of row groups that are spread over a table.
func pilotSpans(groups []split.Group, scale int) (spans []split.Span) {
	starts := make([]int64, len(groups)+1)
	for i, g := range groups {
		starts[i+1] = starts[i] + g.Rows
	}
	n := min(len(groups), scale*pilotWindows)
	for i := range n {
		first := i * len(groups) / n
		from, next := starts[first], starts[min((i+1)*len(groups)/n, first+windowGroups)]
		spans = append(spans, split.Span{From: from, To: min(from+int64(scale*pilotRows/n), next)})
	}
	return spans
}

// recount corrects Rejected by more windows, which begin anywhere. Those take longer to reach.
func (s *pilotSample) recount(ctx context.Context, t *Table) error {
	c := &t.Catalog
	if s.source == nil || !s.source.Format.Filters() {
		return nil
	}
	reading := readKeys(ctx, s.source, c, fairSpans(c.offsets().All().Rows()))
	defer reading.Close()
	batch, format := s.source.KeyBatch()
	var keys key.Keys
	var read, rejected int
	_, err := reading.EachBatch(ctx, batch, func(int64) error {
		format.Read(batch, &keys)
		read, rejected = read+batch.Rows(), rejected+len(keys.Rejected)
		return nil
	})
	s.Rejected = s.Rows * float64(rejected) / float64(max(read, 1))
	t.sampled = *s
	return err
}

// fairSpans returns a window in each of some equal parts of a table. Its place moves on by the golden
// ratio from part to part, so that the windows do not fall on the same rows of files that are alike.
func fairSpans(rows int64) (spans []split.Span) {
	const parts, windowRows = 64, pilotRows / pilotWindows
	for i := range int64(parts) {
		from, to := i*rows/parts, (i+1)*rows/parts
		from += int64(math.Mod(float64(i)*math.Phi, 1) * float64(max(to-from-windowRows, 0)))
		spans = append(spans, split.Span{From: from, To: min(from+windowRows, to)})
	}
	return spans
}

// passing estimates the part of the rows that pass the filter. It is never zero.
func (s pilotSample) passing() float64 { return 1 - s.Rejected/(s.Rows+1) }

// repeats reports whether any key was drawn twice.
func (s pilotSample) repeats() bool { return s.Singles < s.Distinct }

// distinct estimates the keys among so many rows. They grow as a power of the rows (Heaps' law),
// and the keys that were drawn once give the slope at the sample's end (Good and Turing).
func (s pilotSample) distinct(rows float64) float64 {
	return min(s.Distinct*math.Pow(rows/max(s.Rows, 1), s.Singles/max(s.Distinct, 1)), rows)
}

// mostDistinct takes the slope from the sample's halves, which holds too if equal keys lie together.
func (s pilotSample) mostDistinct(rows float64) float64 {
	return min(s.Distinct*math.Pow(max(rows/s.Rows, 1), math.Log2(s.Distinct/s.Early)), rows)
}

// guessPilot makes up the pilot sample of the probe table that a rank's share would give.
func (p *step) guessPilot() {
	pilot, share := &p.Sides[skew.Probe].Pilot, max(float64(p.Sides[skew.Probe].Rows)/float64(p.ranks()), 1)
	rows := min(share, groupRows)
	*pilot = pilotSample{Rows: rows, Distinct: p.guessDistinct(rows), KeyBytes: max(pilot.KeyBytes, 8)}
	more := max(share, 2*rows)
	pilot.Singles = pilot.Distinct * math.Log(p.guessDistinct(more)/pilot.Distinct) / math.Log(more/rows)
}

// guessDistinct estimates the keys among so many consecutive probe rows, as if they
// were drawn evenly from the build table's. If the probe table is in the order of
// its key, they come from only as large a part of the build table.
//
// The build table's keys are taken to be unique. So if the probe table stores its own
// in fewer bytes, that is because they repeat.
func (p *step) guessDistinct(rows float64) float64 {
	// A repeat is stored as an index or a reference back, of about repeatBytes. Where
	// that is nearly all of a key's size, the sizes say only that new keys are few.
	const repeatBytes, few = 2.5, 0.1
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	candidates, newKeys := max(float64(p.Sides[skew.Build].Rows), 1), 1.0
	if probe.Clustered {
		candidates = max(candidates*rows/float64(max(p.Sides[skew.Probe].Rows, 1)), 1)
	} else if probe.KeyBytes < build.KeyBytes && build.KeyBytes > repeatBytes {
		newKeys = max((probe.KeyBytes-repeatBytes)/(build.KeyBytes-repeatBytes), few)
	}
	return min(-candidates*math.Expm1(-rows/candidates), rows*newKeys)
}
