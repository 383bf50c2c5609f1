package planner

// Ranks that share a row group each fetch the dictionaries and the pages in which their rows lie. If those are far larger than
// their own part, a first round has each such chunk read by a rank or a few, and written again in small parts: see parquet.Recut.
// So it does with a row group that is too much for one life, since its last rows could otherwise be read only with all the others.
// The files stay the truth, so a chunk that has not been recut, for whatever reason, costs only time. But a job may
// be unable to read a row group that is too long, so those are given up only if they cannot be recut even without a fault.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

const (
	// A reader of a recut wastes a part at each end, and needs a request for the index. One that is only shared must be worth that request too.
	leastRecut, leastShared = 4 * parquet.RecutPart, 512 * plan.KiB
	// A row group is too long if reading it takes this part of a life. Sending its rows on takes as long again.
	longGroup = 1.0 / 3
	// A round ends after recutPatience times its estimate, since all ranks wait for the last, or after recutLife of a life.
	recutPatience, recutLife = 3, 0.8
	// What is not in the store by then is lost, so an object has only objectSeconds of the link.
	objectSeconds = 0.5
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
	p, chunks, longest := j.Step, map[int][]table.Chunk{}, j.longestGroup()
	for number, t := range j.Tables {
		if t.in == nil || len(t.Catalog.Files) == 0 || !strings.HasPrefix(t.Catalog.Files[0].URL, "s3://") { // The kernel has a local file once.
			continue
		}
		isLarge := func(g parquet.Group) bool {
			return g.Rows >= 2*t.Rows/int64(p.ranks()) && g.Bytes >= leastShared || float64(g.Bytes) > longest
		}
		var err error
		if chunks[number], err = t.in.Chunks(ctx, leastRecut, isLarge); err != nil {
			return nil, err
		}
	}
	if most, _ := j.weighRecuts(chunks, longest); most <= roundSeconds { // even if each is one page
		return nil, nil
	}
	for _, some := range chunks {
		if err := table.Measure(ctx, some); err != nil {
			return nil, err
		}
	}
	wasted, chosen := j.weighRecuts(chunks, longest)
	uncut := stretches(chosen, p.ranks(), longest)
	if _, takes := p.dealRecuts(uncut); wasted <= takes || len(uncut) > mostRecuts && !math.IsInf(wasted, 1) {
		return nil, nil
	}
	return uncut, nil
}

// longestGroup returns the bytes above which a row group is too long. None is if the first workers will do the whole job.
func (j *job) longestGroup() float64 {
	p := j.Step
	seconds := p.effort().seconds
	for _, later := range j.LaterSeconds {
		seconds += later
	}
	if seconds < lifeUsed*p.life() {
		return math.Inf(1)
	}
	return longGroup * p.life() * p.rateUpTo(wasteRate)
}

// weighRecuts returns those of some chunks of which a rank would fetch over twice its own part, and the seconds that it would waste on them.
// It adds those of the row groups that are too long, on which it could waste any time.
func (j *job) weighRecuts(chunks map[int][]table.Chunk, longest float64) (wasted float64, chosen []table.Chunk) {
	type key struct {
		file string
		parquet.ChunkID
	}
	seen := map[key]bool{} // A table may be scanned twice.
	for _, number := range slices.Sorted(maps.Keys(chunks)) {
		t, byGroup, most := j.Tables[number], map[int]float64{}, 0.0
		for _, c := range chunks[number] {
			own := float64(c.Bytes()) * float64(t.Rows) / float64(j.Step.ranks()) / float64(t.Catalog.Groups[c.Group].Rows)
			if float64(c.GroupBytes) > longest {
				most = math.Inf(1)
			} else if c.Least < leastShared || float64(c.Least) < 2*own {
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

// stretches divides some chunks so that so many ranks would end together.
// Within a page each stretch is shorter than the last, since its rank must first fetch those before.
func stretches(chunks []table.Chunk, ranks int, longest float64) (uncut []plan.Uncut) {
	var all, floor float64
	for _, c := range chunks {
		all, floor = all+recutCost*float64(c.Bytes()), max(floor, float64(min(2*c.Least, c.Bytes()))) // A stretch may begin at the end of a page.
	}
	each := aboveFloor * max(floor, all/float64(ranks))
	for _, c := range chunks {
		for u := (plan.Uncut{File: c.File, Stretch: parquet.Stretch{ChunkID: c.ChunkID}, Least: c.Least, TooLong: float64(c.GroupBytes) > longest}); u.Start < 1; u.Start = u.Stop {
			u.Stop = min(u.Start+(each-skipped(u))/recutCost/float64(c.Bytes()), 1)
			uncut = append(uncut, u)
		}
	}
	return uncut
}

// skipped returns about the bytes that must be fetched before its first row.
func skipped(u plan.Uncut) float64 { return min(u.Start*float64(u.Bytes()), float64(u.Least)) }

// workOf returns the bytes that would take as long to fetch.
func workOf(u plan.Uncut) float64 { return skipped(u) + recutCost*bytesOf(u.Stretch) }

func bytesOf(s parquet.Stretch) float64 { return (s.Stop - s.Start) * float64(s.Bytes()) }

func allBytesOf(uncut []plan.Uncut) (bytes float64) {
	for _, u := range uncut {
		bytes += bytesOf(u.Stretch)
	}
	return bytes
}

func (p *step) rateUpTo(most float64) float64 {
	return min(cmp.Or(float64(p.saved.LinkRate), most), most)
}

// dealRecuts gives each stretch, the most work first, to the rank that has the least so far. It returns the seconds that they should take.
func (p *step) dealRecuts(uncut []plan.Uncut) (shares []plan.Share, seconds float64) {
	ranks := slices.Collect(plan.Below(p.Progress.Ranks).Without(p.Progress.Away).All)
	shares, loads := make([]plan.Share, p.Progress.Ranks), make([]float64, len(ranks))
	objectBytes := int64(max(objectSeconds*p.rateUpTo(recutRate), allBytesOf(uncut)/mostRecuts, leastRecut))
	for _, c := range slices.SortedStableFunc(slices.Values(uncut), func(a, b plan.Uncut) int { return cmp.Compare(workOf(b), workOf(a)) }) {
		c.ObjectBytes = objectBytes
		at := slices.Index(loads, slices.Min(loads))
		loads[at] += stretchSeconds + workOf(c)/p.rateUpTo(recutRate)
		shares[ranks[at]].Uncut = append(shares[ranks[at]].Uncut, c)
	}
	return shares, roundSeconds + slices.Max(loads)
}

func (p *step) planRecuts(round *lockstep.Plan, task *plan.Task) []plan.Share {
	shares, seconds := p.dealRecuts(p.Uncut)
	limit := recutLife * p.life() / float64(1+p.Overruns)
	if p.Tries == 0 { // Otherwise the estimate was too low for anything.
		limit = min(limit, recutPatience*seconds)
	}
	task.Takes, task.Sizes.PlannedFor = duration(limit), p.saved.Memory
	round.Takes = min(duration(seconds), task.Takes)
	return shares
}

// takeRecuts takes in a round of recutting. What is left gets another if its row group is too long, or if a life
// was too short for this one and it has done anything.
func (j *job) takeRecuts(results []plan.Result) {
	p := j.Step
	made := map[string][]listing.Recut{}
	for _, r := range results {
		for _, f := range r.Recut {
			made[nameOf(f)] = append(made[nameOf(f)], f.Recuts...)
		}
	}
	j.Recuts = maps.Collect(maps.All(j.Recuts)) // gob makes an empty map nil
	var left []plan.Uncut
	for _, u := range p.Uncut { // Each counts up to its first gap, so that no two recuts have the same row.
		name := nameOf(u.File)
		follows := func(r listing.Recut) bool { return r.ChunkID == u.ChunkID && r.Start == u.Start && r.Stop <= u.Stop }
		for at := slices.IndexFunc(made[name], follows); at >= 0; at = slices.IndexFunc(made[name], follows) {
			j.Recuts[name], u.Start = append(j.Recuts[name], made[name][at]), made[name][at].Stop
		}
		if u.Start < u.Stop {
			left = append(left, u)
		}
	}
	_, seconds := p.dealRecuts(p.Uncut)
	stalled := allBytesOf(left) == allBytesOf(p.Uncut)
	if p.Uncut, p.Overruns = left, 0; stalled || recutPatience*seconds <= recutLife*p.life() {
		p.keepTooLong()
	}
	if stalled && !p.saved.Disturbed {
		p.Tries++
	}
	if p.Tries >= mostTries || len(p.Uncut) == 0 {
		p.Uncut, p.Tries = nil, 0
	} else if !stalled {
		p.Tries = 0
	}
	j.plan.Stalled = new(stalled && len(p.Uncut) > 0)
	j.linkRecuts()
}

// replanRecuts is for a round of recutting that was too much for a worker, or for other workers. Its next try is shorter, and the last.
func (p *step) replanRecuts() {
	if s := p.saved; s.Crashed || !s.Disturbed && s.Memory >= s.Plan.Memory && s.Plan.Exchange == s.Exchange {
		p.Overruns++
	}
	if p.keepTooLong(); p.Overruns >= mostTries || len(p.Uncut) == 0 {
		p.Uncut, p.Tries, p.Overruns = nil, 0, 0
	}
}

func (p *step) keepTooLong() {
	p.Uncut = slices.DeleteFunc(p.Uncut, func(u plan.Uncut) bool { return !u.TooLong })
}

// linkRecuts gives the tables their recuts, once all are made.
func (j *job) linkRecuts() {
	for _, t := range j.Tables {
		if len(j.Recuts) > 0 && len(j.Step.Uncut) == 0 {
			t.Catalog = t.Catalog.withRecuts(j.Recuts, t.Stored)
		}
	}
}

// withRecuts returns the catalog in which each row group that has recuts stands as several, so that work can be cut and sealed within it.
func (c catalog) withRecuts(recuts map[string][]listing.Recut, rowBytes float64) catalog {
	const perWaste, mostParts = 4, 1024 // A part has perWaste times the bytes that its reader wastes.
	with, at := c, int64(0)
	with.Groups, with.Starts, with.Ends, with.isPart, with.sums = nil, nil, nil, nil, nil
	c.recuts, with.recuts = recuts, recuts
	for i, g := range c.Groups {
		bytes, leaves := min(rowBytes*float64(g.Rows), float64(c.Ends[i]-c.Starts[i])), map[int]bool{}
		unchanged, parts := bytes, int64(1)
		for _, r := range c.pieces(split.Span{From: at, To: at + g.Rows})[0].Recuts {
			unchanged, leaves[r.Leaf] = unchanged-bytesOf(r.Stretch), true
		}
		if at += g.Rows; len(leaves) > 0 {
			parts = max(min(int64(bytes/perWaste/(max(unchanged, 0)+float64(len(leaves)*parquet.RecutPart))), g.Rows, mostParts), 1)
		}
		for n := range parts {
			with.Groups = append(with.Groups, split.Group{Rows: g.Rows*(n+1)/parts - g.Rows*n/parts, Bytes: max(g.Bytes/parts, 1)})
			with.Starts, with.Ends, with.isPart = append(with.Starts, c.Starts[i]), append(with.Ends, c.Ends[i]), append(with.isPart, parts > 1)
		}
	}
	return with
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
