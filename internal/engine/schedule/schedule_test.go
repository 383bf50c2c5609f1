package schedule

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A world has ranks that do a query's work on paper, and knows which row has really met which bucket.
// It believes only what the shares say, so it notices if the schedule loses track of anything.
type world struct {
	*testing.T
	*rand.Rand
	p      *Progress
	tables [2]groups
	// trouble is the chance of each kind of fault.
	trouble float64
	ranks   int
	shuffle bool
	// overruns says that rounds are given up for being too long.
	overruns bool
	// A worker takes cost for a row, and heavyWeight times as much more for a heavy one. It lives for life, unless that is zero.
	cost, life  time.Duration
	heavy       split.Span
	heavyWeight int64
	// morsels, unless it is zero, is how many a share has. script is called at each tick of a round.
	morsels      int
	script       func(*run)
	noSuccessors bool
	// gauged says that workers' links are known to be as slow as they are. The last round has spared some.
	gauged, allBusy bool
	spared          plan.Ranges
	portions        []byte
	// took and deals are of all rounds so far.
	took  time.Duration
	deals int

	objects []object // by Where
	// joined and filled count, by bucket and row, how often that probe row's matches were written, and that build row was saved.
	joined, filled map[[2]int]int
	decided        map[int]int
	written        int64
}

// An object has, for each of some buckets, a bit for each build row of a pass, or for each probe row whose key its flags have.
type object map[int]uint64

// groups is a table of up to 63 rows.
type groups []split.Group

func (g groups) Offsets() *split.Offsets   { return split.NewOffsets(g) }
func (g groups) Splits(n int) []split.Span { return g.Offsets().Divide(g.all(), n, split.Slack) }
func (g groups) Front(s split.Span, bytes, slack float64) split.Span {
	return g.Offsets().Front(s, bytes, slack)
}
func (g groups) all() split.Span { return g.Offsets().All() }

func bitsOf(s split.Span) uint64 { return 1<<s.To - 1<<s.From }

var stages = Stages{Fill: 0, Lookup: 1, Decide: 2, Send: 3, Join: 4, Held: 0, Passing: 1}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), p: &Progress{}}
	for side := range w.tables {
		for range w.IntN(10) {
			w.tables[side] = append(w.tables[side], split.Group{Rows: 1 + w.Int64N(7), Bytes: 1 + w.Int64N(100)})
		}
	}
	w.ranks, w.shuffle = 1+w.IntN(6), w.IntN(2) == 0
	w.cost = time.Duration(1+w.IntN(20)) * tick
	w.forget()
	return w
}

func (w *world) forget() {
	w.joined, w.filled, w.decided = map[[2]int]int{}, map[[2]int]int{}, map[int]int{}
}

func (w *world) fault() bool { return w.Float64() < w.trouble }

// rareFault takes two faults in a row.
func (w *world) rareFault() bool {
	first := w.fault()
	return first && w.fault()
}

// plan plans a round as a planner might, in a coordinator that has just read the log.
func (w *world) plan() ([]plan.Work, []plan.Share) {
	if w.rareFault() {
		w.ranks = 1 + w.IntN(9)
	}
	a := Attendance{Ranks: w.ranks, Least: w.IntN(w.ranks + 1), Portions: w.portions}
	for rank := range w.ranks {
		if w.fault() {
			a.Absent.Add(rank)
		}
	}
	if w.fault() {
		a.Portions = make([]byte, w.ranks)
		for rank := range a.Portions {
			a.Portions[rank] = byte(w.IntN(fullPortion + 1))
		}
	}
	a.Absent = a.Absent.Union(w.spared.Within(plan.Below(w.ranks)))
	w.p.Attend(a, [2]Source{w.tables[0], w.tables[1]})
	if present := w.ranks - w.p.Away.Len(); present < max(a.Least, 1) || present > max(a.Least, 1) && len(a.Absent.Without(w.p.Away)) > 0 {
		w.Fatalf("with %+v, the ranks %v are away", a, w.p.Away)
	}
	w.shuffle = w.shuffle || w.rareFault()
	o := Wish{Stages: stages, Reads: [2]bool{w.p.Tables[skew.Build].Unread(), true}, Parts: 1, Shuffle: w.shuffle}
	if w.trouble > 0 {
		o.Parts = 1 + w.IntN(3)
		o.Reads[skew.Probe] = !o.Reads[skew.Build] || w.IntN(2) == 0
	}
	o.Morsels = func(side skew.Side, s split.Span) []split.Span {
		return w.tables[side].Offsets().Divide(s, cmp.Or(w.morsels, 1+w.IntN(3)), NearestEdge)
	}
	work, shares := w.p.Plan(o)
	var logged bytes.Buffer
	must(w.T, gob.NewEncoder(&logged).Encode(w.p))
	w.p = &Progress{}
	must(w.T, gob.NewDecoder(&logged).Decode(w.p))
	return work, shares
}

// round plans a round, does it, and has it taken, unless it is given up.
func (w *world) round() {
	work, shares := w.plan()
	if w.rareFault() {
		if w.overruns {
			w.p.Overran()
		}
		if w.p.Written == 0 && w.fault() {
			w.p.Restart()
			w.forget()
		}
		return
	}
	w.newRun(work, shares).finish().take()
}

// finish runs rounds until the job is done, of which there may be so many, and checks it.
func (w *world) finish(most int) {
	for rounds := 0; !w.finished(); rounds++ {
		if rounds == most {
			w.Fatalf("after %d rounds: %+v", most, w.p)
		}
		w.round()
	}
	rows := [2]int64{w.tables[0].all().Rows(), w.tables[1].all().Rows()}
	must(w.T, w.p.Check([2]plan.Table{{Rows: rows[0]}, {Rows: rows[1]}}))
	for bucket := range w.p.Set.Buckets {
		for side, times := range []map[[2]int]int{w.filled, w.joined} {
			for row := range int(rows[side]) {
				if n := times[[2]int{bucket, row}]; n != 1 {
					w.Fatalf("row %d of table %d has counted %d times in bucket %d", row, side, n, bucket)
				}
			}
		}
		if n := w.decided[bucket]; n > 1 || n == 0 && !w.p.Shape.FlagsLost || w.p.Written != w.written {
			w.Fatalf("bucket %d was decided %d times, and %d of %d written rows were counted", bucket, w.decided[bucket], w.p.Written, w.written)
		}
	}
}

func (w *world) finished() bool { return w.p.Begun() && w.p.Finished() }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var seeds = flag.Int("seeds", 2000, "how many jobs to draw")

func eachWorld(t *testing.T, n int, test func(*world)) {
	for seed := range uint64(n) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newWorld(t, seed))
		})
	}
}

// Workers are absent, slow or frozen, die, have no room and miss keys, and so do coordinators die. Rounds are given up, the job changes its size, and a lookup turns into a shuffle.
func TestEveryRowMeetsEveryBucketOnceWhateverGoesWrong(t *testing.T) {
	eachWorld(t, *seeds, func(w *world) {
		w.trouble, w.p.Shape.Dispensable = 0.5*w.Float64(), w.IntN(3) == 0
		w.gauged = w.IntN(2) == 0
		if w.IntN(3) == 0 {
			w.heavy, w.heavyWeight = split.Span{From: 3, To: 9}, 10
		}
		for rounds := w.IntN(20); rounds > 0 && !w.finished(); rounds-- {
			w.round()
		}
		// Once the faults end, each round completes an open pass, or all rows that it has time for.
		w.trouble = 0
		w.finish(6)
	})
}

func TestPassesThatAreMadeSmallerStillReachEveryBucketOnce(t *testing.T) {
	eachWorld(t, *seeds/4, func(w *world) {
		w.trouble, w.overruns = 0.5, true
		for rounds := 0; rounds < 15 && !w.finished(); rounds++ {
			w.round()
		}
		w.trouble = 0
		w.finish(30 + 2*w.p.Set.Buckets)
	})
}

func TestAJobWithoutFaultsTakesOneRound(t *testing.T) {
	eachWorld(t, 100, func(w *world) {
		w.cost = tick
		w.finish(1)
	})
}

func TestAJobEndsHoweverTroubledEachRoundIs(t *testing.T) {
	eachWorld(t, *seeds/20, func(w *world) {
		chance := []float64{1, 0.9, 0.6}[w.IntN(3)]
		for rounds := 0; !w.finished(); rounds++ {
			w.trouble = 0
			work, shares := w.plan()
			w.trouble = chance
			if w.newRun(work, shares).finish().take(); w.p.Stalled > closingStalls || rounds > 500 {
				w.Fatalf("%d of %d rounds in a row have counted nothing", w.p.Stalled, rounds)
			}
		}
		w.finish(0)
	})
}

func TestSealsThatDoNotAddUpAreRefused(t *testing.T) {
	const fill, scan, decide = 0, 1, 2
	for _, c := range []struct {
		want  string
		work  int
		alter func(*Seal)
	}{
		{"were given out", fill, func(s *Seal) { s.Read++ }},
		{"rows were sent", fill, func(s *Seal) { s.Received-- }},
		{"have passed its filter", fill, func(s *Seal) { s.Passed++ }},
		{"does not have", fill, func(s *Seal) { s.Share = 0 }},
		{"does not have", scan, func(s *Seal) { s.Units[0].From-- }},
		{"were read", scan, func(s *Seal) { s.Read-- }},
		{"rows were joined", scan, func(s *Seal) { s.Written++ }},
		{"partner or none", scan, func(s *Seal) { s.Outcomes.Unmatched++ }},
		{"not those that were sealed", scan, func(s *Seal) { s.Morsels = s.Morsels[1:] }},
		{"before it had seen", decide, func(s *Seal) { s.Heard.Scanned = s.Heard.Scanned.Without(plan.Below(1)) }},
		{"none, but build has", decide, func(s *Seal) { s.Outcomes.Matched++ }},
	} {
		w := newWorld(t, 0)
		w.ranks, w.shuffle, w.cost, w.tables = 3, false, tick, [2]groups{{{Rows: 30}}, {{Rows: 60}}}
		seals := w.newRun(w.plan()).finish().seals
		for i, s := range seals {
			if s.Says == plan.Did && s.Work == c.work && s.Rank == 1 {
				c.alter(&seals[i])
			}
		}
		_, err := w.p.Take(seals)
		if err = cmp.Or(err, w.p.Check([2]plan.Table{{URL: "build", Rows: 30}, {Rows: 60}})); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestOfOverlappingSealsTheLargestCounts(t *testing.T) {
	var seals []*Seal
	for _, r := range []plan.Range{{From: 0, To: 2}, {From: 4, To: 6}, {From: 0, To: 5}, {From: 6, To: 7}, {From: 6, To: 7}} {
		seals = append(seals, &Seal{Seal: plan.Seal{Units: plan.Ranges{r}}})
	}
	if chosen, units := cover(seals, nil); !slices.Equal(chosen, []*Seal{seals[2], seals[4]}) || units.Len() != 6 {
		t.Errorf("%d seals cover %v", len(chosen), units)
	}
}

func TestAPassThatIsTooLongGetsFewerRowsOrElseFewerBuckets(t *testing.T) {
	for taken, want := range map[bool][2]int{false: {50, 32}, true: {100, 8}} {
		p := &Progress{}
		next := func(parts int) plan.Work {
			p.Attend(Attendance{Ranks: 2, Least: 2}, [2]Source{groups{}, groups{{Rows: 100}}})
			work, _ := p.Plan(Wish{Stages: stages, Shuffle: true, Reads: [2]bool{skew.Probe: true}, Parts: parts, Morsels: func(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }})
			return work[0]
		}
		var seals []Seal
		if next(1); taken {
			seals = []Seal{{Seal: plan.Seal{Work: 1, Units: plan.Below(place.Cut)}}}
		}
		_, err := p.Take(seals)
		must(t, err)
		p.Overran()
		if w := next(2); [2]int{int(w.Rows), w.Buckets.Len()} != want {
			t.Errorf("it has %d rows for the buckets %v, want %v", w.Rows, w.Buckets, want)
		}
	}
}

// told has the next round's Reflagging done by some of two ranks, and returns it. With none, the round is too long.
func told(t *testing.T, p *Progress, by ...int) plan.Work {
	work, _ := p.Plan(Wish{Stages: stages, Reads: [2]bool{skew.Probe: true}, Parts: 1, Morsels: func(skew.Side, split.Span) []split.Span { return nil }})
	if by == nil {
		p.Overran()
		return work[0]
	}
	var seals []Seal
	for _, rank := range by {
		seals = append(seals, Seal{Seal: plan.Seal{Says: plan.Flagged, Share: rank, Units: p.served(&p.Set)[rank], Heard: plan.Heard{Told: true}}})
	}
	_, err := p.Take(seals)
	must(t, err)
	return work[0]
}

func TestAReflaggingThatIsTooLongGetsFewerMorselsAndNoneThatAllBucketsHaveHeard(t *testing.T) {
	p := &Progress{}
	p.Tables[skew.Probe].Rounds, p.Set = 1, Set{Buckets: 2 * place.Cut, Undecided: plan.Below(2 * place.Cut)}
	p.Attend(Attendance{Ranks: 2, Least: 2}, [2]Source{groups{}, groups{}})
	var morsels []Morsel
	for i := range int64(9) {
		morsels = append(morsels, Morsel{Span: split.Span{From: i, To: i + 1}, Maker: int(i % 2)})
	}
	served := p.served(&p.Set)
	p.Set.lack(served[0], morsels[:8])
	rows := []int64{told(t, p).Rows, told(t, p, 0, 1).Rows}
	p.Set.ReflaggingHalvings = 0
	p.Set.lack(served[1], morsels[8:])
	rows = append(rows, told(t, p, 0).Rows, told(t, p, 1).Rows)
	if !slices.Equal(rows, []int64{8, 4, 5, 1}) || len(p.Set.Gaps) > 0 {
		t.Errorf("reflaggings of %v rows have left %+v", rows, p.Set.Gaps)
	}
}
