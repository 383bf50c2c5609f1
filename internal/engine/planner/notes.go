package planner

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// This file makes the notes that the report has of a job's rounds.

// heavyKey is a line of the note "heavy_keys". Its rows are estimates from the sample.
type heavyKey struct {
	Key       string `json:"key"`
	LeftRows  int64  `json:"left_rows"`
	RightRows int64  `json:"right_rows"`
	Ranks     int    `json:"ranks"`
}

// totals are of the steps that are done.
type totals struct {
	// Mismatches says, for each step that began again because its contents did not add up, what was wrong.
	Mismatches     []string
	Steps, GivenUp int
	// Read is the rows that they have read.
	Read    int64
	Spilled spilled
	// Unordered says that some of the output is in the order of no input and no sort.
	Unordered bool
	// Outcomes are those of the Counted join, if there is one, and Sides are the names of its tables. Both are by skew.Side.
	Counted  bool
	Sides    [2]string
	Outcomes [2]plan.Outcomes
	// FlagsLost says that its match flags were given up, so that all build rows of some step are among the Matched.
	FlagsLost    bool
	SecondCopies secondCopies
	// Speeds is by the steps' labels, since the cost function errs in another way for each.
	Speeds map[string]speed

	expected [2]int64 // the rows that should reach the Counted join, for a dry run
}

// A speed is how long some rounds Took, the seconds that were Modelled for them, and the pace.Slowdown with which their last step ended.
type speed struct{ Took, Modelled, Slowdown float64 }

// takes returns how long it should take to do what the cost function gives some seconds. A short round says little
// of many long ones, so the cost function counts as if it had been right about a part of those.
func (s speed) takes(seconds float64) time.Duration {
	const trusted = 0.1
	if s.Modelled > 0 {
		seconds *= (s.Took + trusted*seconds) / (s.Modelled + trusted*seconds)
	}
	return duration(seconds)
}

// spilled is the note of that name: what went to the store for want of memory.
type spilled struct {
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
}

func (s *spilled) add(rows, bytes int64) { s.Rows, s.Bytes = s.Rows+rows, s.Bytes+bytes }

func (t *totals) add(p *step) {
	s := t.Speeds[p.spec.Label]
	t.Steps, t.Read, t.Speeds[p.spec.Label] = t.Steps+1, t.Read+p.allRows(), speed{s.Took, s.Modelled, p.Pace.Slowdown}
	t.Unordered = t.Unordered || p.writesOutput() && !p.isOrdered(p.Plan)
	for side, tally := range p.spec.Tally {
		found := p.Progress.Tables[side].Outcomes
		if !p.mustRead() {
			found.Unmatched = p.Sides[side].Rows
		}
		if p.Progress.Shape.FlagsLost && skew.Side(side) == skew.Build {
			found, t.FlagsLost = plan.Outcomes{Matched: p.Progress.Tables[side].Passed}, true
		}
		if tally.Matched {
			t.Outcomes[side].Matched += found.Matched
		}
		if tally.Unmatched {
			t.Outcomes[side].Unmatched += found.Unmatched
		}
	}
}

// lastNotes returns those of the commit.
func (t *totals) lastNotes() map[string]any {
	notes := map[string]any{"second_copies": t.SecondCopies, "steps_done": t.Steps, "spilled": t.Spilled, "order_kept": !t.Unordered}
	if build, probe := t.Outcomes[skew.Build], t.Outcomes[skew.Probe]; t.Counted {
		notes["passing_rows"] = t.bySide(build.Matched+build.Unmatched, probe.Matched+probe.Unmatched)
		unmatched := map[string]*int64{t.Sides[skew.Build]: &build.Unmatched, t.Sides[skew.Probe]: &probe.Unmatched}
		if notes["unmatched_rows"] = unmatched; t.FlagsLost {
			unmatched[t.Sides[skew.Build]], notes["flags_lost"] = nil, "a worker died or was too slow, and only this count needed its match flags"
		}
	}
	return notes
}

func (t *totals) bySide(build, probe int64) map[string]int64 {
	return map[string]int64{t.Sides[skew.Build]: build, t.Sides[skew.Probe]: probe}
}

// roundNotes returns the notes that every round's plan has.
func (j *job) roundNotes() map[string]any {
	p, t := j.Step, &j.Totals
	notes := p.choices()
	notes["builds_given_up"], notes["second_copies"], notes["shuffle_compressed"], notes["spilled"] = t.GivenUp, t.SecondCopies, p.compresses(), t.Spilled
	if len(t.Mismatches) > 0 {
		notes["mismatches"] = t.Mismatches
	}
	if !p.joins() {
		return notes
	}
	heavy := []heavyKey{}
	for _, h := range p.Estimates.Heaviest {
		rows := t.bySide(int64(h.Rows[skew.Build]), int64(h.Rows[skew.Probe]))
		heavy = append(heavy, heavyKey{h.Key, rows[LeftTable], rows[RightTable], h.Partitions})
	}
	if notes["heavy_keys"], notes["heavy_key_count"] = heavy, p.Estimates.Heavy; t.Counted {
		notes["build_side"] = t.Sides[skew.Build]
	}
	return notes
}

// choices returns the notes that say what choose has settled.
func (p *step) choices() map[string]any {
	notes := map[string]any{"codec": p.job.Output.Codec, "codec_reason": p.job.Output.CodecReason}
	if p.joins() {
		notes["plan"], notes["plan_reason"] = p.Plan, p.Reason
	}
	return notes
}

// stageTime is a line of the report's note "stages", which is of the last round that did more
// than catch up: the seconds into it by which half of the ranks, nine in ten and all had ended a stage.
type stageTime struct {
	Stage  string  `json:"stage"`
	Median float64 `json:"median"`
	Most   float64 `json:"nine_in_ten"`
	Last   float64 `json:"last"`
	// LastRanks has the slowest few, the last one first.
	LastRanks []int `json:"last_ranks"`
}

const mostLastRanks = 10

func stageTimes(results []plan.Result) (times []stageTime) {
	for stage := range plan.Marks {
		n := len(results)
		seconds, ranks := make([]float64, n), make([]int, n)
		for rank, r := range results {
			seconds[rank], ranks[rank] = r.Marks[stage].Round(time.Millisecond).Seconds(), rank
		}
		slices.SortFunc(ranks, func(a, b int) int { return cmp.Compare(seconds[b], seconds[a]) })
		slices.Sort(seconds)
		if last := seconds[n-1]; last > 0 {
			times = append(times, stageTime{stage.String(), seconds[n/2], seconds[(9*n-1)/10], last, ranks[:min(n/10+1, mostLastRanks)]})
		}
	}
	return times
}

// secondCopies is the note of that name: the work of the whole job that was asked for, or given out, more than once.
type secondCopies struct {
	CopyCount
	// Work has the largest few of each round, up to mostCopyLines. Unlisted counts the rest, which the sums include.
	Work     []copyLine `json:"work,omitempty"`
	Unlisted int        `json:"unlisted,omitempty"`
	// Deals counts the morsels and the runs of buckets that workers were given of other shares, whoever was first with them.
	Deals int `json:"deals"`
}

const mostCopyLines, mostCopyLinesAtOnce = 100, 20

// A CopyCount has the requests that were Asked of a second server too, those of which it Won, and their Bytes with the replies.
// Rows, and the work of so many Buckets, were done by others or left to a later round.
type CopyCount struct {
	Asked   int   `json:"asked"`
	Won     int   `json:"won"`
	Bytes   int64 `json:"bytes"`
	Rows    int64 `json:"rows"`
	Buckets int   `json:"buckets"`
}

func (c *CopyCount) add(o CopyCount) {
	*c = CopyCount{c.Asked + o.Asked, c.Won + o.Won, c.Bytes + o.Bytes, c.Rows + o.Rows, c.Buckets + o.Buckets}
}

// A CopyCause is a rank whose work others did, or began to do. Its Rank is plan.Others if a worker has summed up several.
type CopyCause struct {
	Round int    `json:"round"`
	Rank  int    `json:"rank"`
	What  string `json:"what"`
	Why   string `json:"why"`
}

type copyLine struct {
	CopyCause
	CopyCount
	// Winners are some of the second servers that answered first.
	Winners []int `json:"winners,omitempty"`
}

func (s *secondCopies) addRequests(round int, results []plan.Result) {
	var lines []copyLine
	places := map[CopyCause]int{}
	for _, r := range results {
		s.Deals += r.Deals
		for _, c := range r.SecondCopies {
			cause := CopyCause{round, c.Of, c.What, c.Why}
			if _, ok := places[cause]; !ok {
				places[cause], lines = len(lines), append(lines, copyLine{CopyCause: cause})
			}
			line := &lines[places[cause]]
			line.add(CopyCount{Asked: c.Asked, Won: c.Won, Bytes: c.Bytes})
			winners := slices.Compact(slices.Sorted(slices.Values(append(line.Winners, c.Winners...))))
			line.Winners = winners[:min(len(winners), place.Cut)]
		}
	}
	s.addLines(lines)
}

func (s *secondCopies) addMoved(round int, moved []schedule.Moved, results []plan.Result, reports [][]byte) {
	var lines []copyLine
	for rank, m := range moved {
		why := cmp.Or(results[rank].Left, plan.Late)
		if reports[rank] == nil {
			why = plan.Closed
		} else if why == plan.Late && results[rank].Slow {
			why = plan.SlowLink
		}
		if m != (schedule.Moved{}) {
			lines = append(lines, copyLine{CopyCause: CopyCause{round, rank, "share", string(why)}, CopyCount: CopyCount{Rows: m.Rows, Buckets: m.Buckets}})
		}
	}
	s.addLines(lines)
}

func (s *secondCopies) addLines(lines []copyLine) {
	slices.SortStableFunc(lines, func(a, b copyLine) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Rows, a.Rows)) })
	for _, line := range lines {
		s.add(line.CopyCount)
	}
	listed := min(len(lines), mostCopyLinesAtOnce, mostCopyLines-len(s.Work))
	s.Work, s.Unlisted = append(s.Work, lines[:listed]...), s.Unlisted+len(lines)-listed
}
