package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// This file makes the notes that the report has of a join's rounds.

// heavyKey is a line of the note "heavy_keys". Its rows are estimates from the sample.
type heavyKey struct {
	Key       string `json:"key"`
	LeftRows  int64  `json:"left_rows"`
	RightRows int64  `json:"right_rows"`
	Ranks     int    `json:"ranks"`
}

// roundNotes returns the notes that every round's plan has.
func (p *planner) roundNotes() map[string]any {
	heavy := []heavyKey{}
	for _, h := range p.Estimates.Heaviest {
		rows := leftRight(&p.Job, h.Rows)
		heavy = append(heavy, heavyKey{h.Key, int64(rows[left]), int64(rows[right]), h.Partitions})
	}
	notes := map[string]any{
		"heavy_keys":         heavy,
		"heavy_key_count":    p.Estimates.Heavy,
		"builds_given_up":    p.FailedBuilds,
		"build_side":         tableNames[p.Job.Which(skew.Build)],
		"shuffle_compressed": p.compresses(),
		"second_copies":      p.SecondCopies,
	}
	maps.Copy(notes, p.choices())
	maps.Copy(notes, p.notes)
	return notes
}

// lastNotes returns those of the commit.
func (p *planner) lastNotes() map[string]any {
	passing := func(side skew.Side) int64 { return p.Job.Rows[side] - p.Progress.Tables[side].Outcomes.Rejected }
	p.noteRows("passing_rows", passing)
	p.noteRows("unmatched_rows", func(side skew.Side) int64 { return passing(side) - p.Progress.Tables[side].Outcomes.Matched })
	p.notes["second_copies"] = p.SecondCopies
	return p.notes
}

// noteRows notes a count for each table.
func (p *planner) noteRows(name string, count func(skew.Side) int64) {
	rows := leftRight(&p.Job, [2]int64{count(skew.Build), count(skew.Probe)})
	p.notes[name] = map[string]int64{tableNames[left]: rows[left], tableNames[right]: rows[right]}
}

// stageTime is a line of the report's note "stages", which is of the last round but for
// leftovers: the seconds into it by which the median rank and the last one ended a stage.
type stageTime struct {
	Stage  string  `json:"stage"`
	Median float64 `json:"median"`
	Last   float64 `json:"last"`
}

func stageTimes(results []plan.Result) (times []stageTime) {
	for stage := range plan.Marks {
		seconds := make([]float64, len(results))
		for rank, r := range results {
			seconds[rank] = r.Marks[stage].Round(time.Millisecond).Seconds()
		}
		slices.Sort(seconds)
		if last := seconds[len(seconds)-1]; last > 0 {
			times = append(times, stageTime{stage.String(), seconds[len(seconds)/2], last})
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
}

const mostCopyLines, mostCopyLinesAtOnce = 100, 20

// A CopyCount has the requests that were Asked of a second server too, those of which it Won, and their Bytes with the replies.
// Rows, and the work of so many Buckets, were left to a later round.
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

func (s *secondCopies) addLeft(round int, left []schedule.Leaving) {
	var lines []copyLine
	for _, l := range left {
		lines = append(lines, copyLine{CopyCause: CopyCause{round, l.Rank, "share", string(l.Why)}, CopyCount: CopyCount{Rows: l.Rows, Buckets: l.Buckets}})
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
