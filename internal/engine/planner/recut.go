package planner

// Ranks that share a row group each fetch the dictionaries and the pages in which their rows lie. If those are far larger than
// their own part, a first round has each such chunk read by a rank or a few, and written again in small parts: see parquet.Recut.
// The files stay the truth, so a chunk that has not been recut, for whatever reason, costs only time.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
)

const (
	// A reader of a recut wastes a part at each end, and needs a request for the index.
	leastRecut = 4 * parquet.RecutPart
	// Each piece of a plan names those of its row groups.
	mostRecuts = 4096
	// A chunk is recut through one connection at recutRate bytes a second, and wasted bytes come through several.
	recutRate, wasteRate = 80e6, 320e6
	// A byte that is uploaded too takes as long as recutCost that are only fetched. Beside that a stretch takes stretchSeconds, and the round roundSeconds.
	recutCost, stretchSeconds, roundSeconds = 1.75, 0.2, 1
	// No round is shorter than the download of the largest page. To come nearer than this, too many ranks would each fetch its start.
	aboveFloor = 1.2
)

// chooseRecuts returns the stretches of the job's inputs that should be recut.
func (j *job) chooseRecuts(ctx context.Context) ([]plan.Uncut, error) {
	p, chunks := j.Step, map[int][]table.Chunk{}
	for number, t := range j.Tables {
		if t.in == nil || len(t.Catalog.Files) == 0 || !strings.HasPrefix(t.Catalog.Files[0].URL, "s3://") { // The kernel has a local file once.
			continue
		}
		var err error
		if chunks[number], err = t.in.Chunks(ctx, leastRecut, 2*t.Rows/int64(p.ranks())); err != nil {
			return nil, err
		}
	}
	if most, _ := j.weighRecuts(chunks); most <= roundSeconds { // even if each is one page
		return nil, nil
	}
	for _, some := range chunks {
		if err := table.Measure(ctx, some); err != nil {
			return nil, err
		}
	}
	wasted, chosen := j.weighRecuts(chunks)
	uncut := stretches(chosen, p.ranks())
	if _, takes := p.dealRecuts(uncut); wasted <= takes || len(uncut) > mostRecuts || takes > p.life()/plan.RecutPatience {
		return nil, nil
	}
	return uncut, nil
}

// weighRecuts returns those of some chunks of which a rank would fetch over twice its own part, and the seconds that it would waste on them.
func (j *job) weighRecuts(chunks map[int][]table.Chunk) (wasted float64, chosen []table.Chunk) {
	type key struct {
		file string
		parquet.ChunkID
	}
	seen := map[key]bool{} // A table may be scanned twice.
	for _, number := range slices.Sorted(maps.Keys(chunks)) {
		t, byGroup, most := j.Tables[number], map[int]float64{}, 0.0
		for _, c := range chunks[number] {
			own := float64(c.Bytes()) * float64(t.Rows) / float64(j.Step.ranks()) / float64(t.Catalog.Groups[c.Group].Rows)
			if c.Least < leastRecut || float64(c.Least) < 2*own {
				continue
			}
			byGroup[c.Group] += float64(c.Least) - own
			if most = max(most, byGroup[c.Group]); !seen[key{nameOf(c.File), c.ChunkID}] {
				seen[key{nameOf(c.File), c.ChunkID}], chosen = true, append(chosen, c)
			}
		}
		wasted += most / j.Step.rateUpTo(wasteRate)
	}
	return wasted, chosen
}

// stretches divides some chunks so that so many ranks would end together, and returns the most work first.
// Within a page each stretch is shorter than the last, since its rank must first fetch those before.
func stretches(chunks []table.Chunk, ranks int) (uncut []plan.Uncut) {
	var all, floor float64
	for _, c := range chunks {
		all, floor = all+recutCost*float64(c.Bytes()), max(floor, float64(min(2*c.Least, c.Bytes()))) // A stretch may begin at the end of a page.
	}
	each := aboveFloor * max(floor, all/float64(ranks))
	for _, c := range chunks {
		for bytes, start := float64(c.Bytes()), 0.0; start < 1; {
			skipped := min(start*bytes, float64(c.Least))
			stop := min(start+(each-skipped)/recutCost/bytes, 1)
			uncut, start = append(uncut, plan.Uncut{File: c.File, Stretch: parquet.Stretch{ChunkID: c.ChunkID, Start: start, Stop: stop}, Skipped: skipped}), stop
		}
	}
	slices.SortStableFunc(uncut, func(a, b plan.Uncut) int { return cmp.Compare(workOf(b), workOf(a)) })
	return uncut
}

// workOf returns the bytes that would take as long to fetch.
func workOf(u plan.Uncut) float64 { return u.Skipped + recutCost*(u.Stop-u.Start)*float64(u.Bytes()) }

func (p *step) rateUpTo(most float64) float64 {
	return min(cmp.Or(float64(p.saved.LinkRate), most), most)
}

// dealRecuts gives each stretch to the rank that has the least so far. It returns the seconds that the round should take.
func (p *step) dealRecuts(uncut []plan.Uncut) (shares []plan.Share, seconds float64) {
	ranks := slices.Collect(plan.Below(p.Progress.Ranks).Without(p.Progress.Away).All)
	shares, loads := make([]plan.Share, p.Progress.Ranks), make([]float64, len(ranks))
	for _, c := range uncut {
		at := slices.Index(loads, slices.Min(loads))
		loads[at] += stretchSeconds + workOf(c)/p.rateUpTo(recutRate)
		shares[ranks[at]].Uncut = append(shares[ranks[at]].Uncut, c)
	}
	return shares, roundSeconds + slices.Max(loads)
}

func (p *step) planRecuts(round *lockstep.Plan, task *plan.Task) []plan.Share {
	shares, seconds := p.dealRecuts(p.Uncut)
	round.Takes, task.Takes, task.Sizes.PlannedFor = duration(seconds), duration(seconds), p.saved.Memory
	return shares
}

// takeRecuts takes in a round of recutting.
func (j *job) takeRecuts(results []plan.Result) {
	j.Recuts, j.Step.Uncut = map[string][]listing.Recut{}, nil
	for _, r := range results {
		for _, f := range r.Recut {
			j.Recuts[nameOf(f)] = append(j.Recuts[nameOf(f)], f.Recuts...)
		}
	}
	j.linkRecuts()
}

func (j *job) linkRecuts() {
	for _, t := range j.Tables {
		t.Catalog.recuts = j.Recuts
	}
}

func nameOf(f listing.File) string { return f.URL + " " + f.Version }

// recutsOf returns those of a piece's row groups.
func (c *catalog) recutsOf(p *plan.Piece) (recuts []listing.Recut) {
	if len(c.recuts) == 0 {
		return nil
	}
	first, _ := c.offsets().Group(p.From)
	last, _ := c.offsets().Group(p.To - 1)
	for _, r := range c.recuts[nameOf(p.File)] {
		if c.Starts[first] <= r.From && r.From < c.Ends[last] {
			recuts = append(recuts, r)
		}
	}
	return recuts
}
