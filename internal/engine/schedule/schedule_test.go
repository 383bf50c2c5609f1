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

	"lockstep"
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
func (g groups) all() split.Span           { return g.Offsets().All() }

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

// deal plans a round as a planner might, in a coordinator that has just read the log.
func (w *world) deal() ([]plan.Work, []plan.Share) {
	if w.rareFault() {
		w.ranks = 1 + w.IntN(9)
	}
	a := Attendance{Ranks: w.ranks, Least: w.IntN(w.ranks + 1)}
	for rank := range w.ranks {
		if w.fault() {
			a.Absent.Add(rank)
		}
	}
	w.p.Attend(a, [2]Source{w.tables[0], w.tables[1]})
	if present := w.ranks - w.p.Away.Len(); present < max(a.Least, 1) || present > max(a.Least, 1) && len(a.Absent.Without(w.p.Away)) > 0 {
		w.Fatalf("with %+v, the ranks %v are away", a, w.p.Away)
	}
	w.shuffle = w.shuffle || w.rareFault()
	o := Order{Stages: stages, Reads: [2]bool{w.p.Tables[skew.Build].Unread(), true}, Parts: 1, Shuffle: w.shuffle, InStep: w.fault()}
	if w.trouble > 0 {
		o.Parts = 1 + w.IntN(3)
		o.Reads[skew.Probe] = !o.Reads[skew.Build] || w.IntN(2) == 0
	}
	o.Morsels = func(side skew.Side, s split.Span) []split.Span {
		return w.tables[side].Offsets().Divide(s, 1+w.IntN(3), NearestEdge)
	}
	work, shares := w.p.Deal(o)
	var logged bytes.Buffer
	must(w.T, gob.NewEncoder(&logged).Encode(w.p))
	w.p = &Progress{}
	must(w.T, gob.NewDecoder(&logged).Decode(w.p))
	return work, shares
}

// round deals a round, does it, and has it taken, unless it is given up.
func (w *world) round() {
	work, shares := w.deal()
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
	_, err := w.p.Take(w.results(work, shares))
	must(w.T, err)
}

func (w *world) results(work []plan.Work, shares []plan.Share) (results []plan.Result) {
	servers := place.Servers{Buckets: w.p.Set.Buckets, Ranks: w.ranks, Away: slices.Collect(w.p.Away.All)}
	for rank := range shares {
		s := step{world: w, rank: rank, work: work, shares: shares, rows: object{}, flags: object{}}
		for _, owned := range servers.Owned(rank) {
			s.buckets = s.buckets.Union(plan.Ranges{{From: int(owned.From), To: int(owned.To)}})
		}
		if !w.p.MayClose() || !w.fault() {
			s.run()
		}
		result, err := lockstep.Decode[plan.Result](lockstep.Encode(s.result))
		must(w.T, err)
		results = append(results, result)
	}
	return results
}

// A step is one rank in one round.
type step struct {
	*world
	rank        int
	work        []plan.Work
	shares      []plan.Share
	buckets     plan.Ranges
	rows, flags object
	unheard     plan.Ranges
	incomplete  bool
	result      plan.Result
}

func (s *step) run() {
	s.load(s.rows, s.shares[s.rank].Saved)
	s.load(s.flags, s.shares[s.rank].Flags)
	for at, work := range s.work {
		leaves := s.p.MayLeave() && s.fault()
		if leaves {
			s.result.Left = []plan.Reason{plan.Late, plan.Replaced}[s.IntN(2)]
		}
		var done plan.Done
		switch buckets := s.buckets.Within(work.Buckets); {
		case work.Action == plan.Scanning:
			done = s.scan(at, leaves)
		case work.Set == stages.Passing && work.Action == plan.Filling:
		case leaves && work.Action == plan.Filling: // It has the rows, but has not saved them.
			s.fetch(at, buckets, s.rows, map[[2]int]int{})
			fallthrough
		case leaves:
			s.incomplete = true
		case work.Action == plan.Filling:
			done = s.fill(at, buckets)
		case work.Action == plan.Loading:
			done = s.join(at-1, buckets)
		case work.Action == plan.Reflagging:
			done.OK = true
			s.fetch(at, buckets, s.flags, map[[2]int]int{})
		case !s.incomplete && len(s.unheard) == 0:
			done = s.decide(buckets)
		}
		s.written += done.Written
		s.result.Done = append(s.result.Done, done)
	}
	if !s.p.MayLeave() || !s.fault() {
		s.result.Flags = []plan.Flags{{Where: s.put(s.flags), Unheard: s.unheard.Coarsened(2)}}
	}
}

func (s *step) load(into object, all []plan.Stored) {
	for _, stored := range all {
		at, _ := lockstep.Decode[int](stored.Where)
		for bucket := range stored.Buckets.All {
			if into[bucket]&s.objects[at][bucket] != 0 || !s.buckets.Has(bucket) {
				s.Fatalf("rank %d should not load bucket %d from %+v", s.rank, bucket, stored)
			}
			into[bucket] |= s.objects[at][bucket]
		}
	}
}

func (s *step) put(o object) []byte {
	s.objects = append(s.objects, o)
	return lockstep.Encode(len(s.objects) - 1)
}

// fetch brings all morsels of some work to some buckets.
func (s *step) fetch(at int, buckets plan.Ranges, into object, times map[[2]int]int) (c plan.Count) {
	for maker, share := range s.shares {
		for _, m := range share.Morsels[at][:s.work[at].Morsels(maker)] {
			for bucket := range buckets.All {
				into[bucket] |= bitsOf(m.Span)
				c.Received += m.Rows()
				countRows(times, bucket, m.Span)
			}
			if buckets.Has(m.Stay * place.Cut) {
				c.Add(plan.Count{Read: m.Rows(), Sent: m.Rows() * int64(s.p.Set.Buckets)})
			}
		}
	}
	return c
}

func countRows(times map[[2]int]int, bucket int, rows split.Span) {
	for row := rows.From; row < rows.To; row++ {
		times[[2]int{bucket, int(row)}]++
	}
}

func (s *step) fill(at int, buckets plan.Ranges) plan.Done {
	pass := object{}
	count := s.fetch(at, buckets, pass, s.filled)
	for bucket, rows := range pass {
		s.rows[bucket] |= rows
	}
	return plan.Done{OK: true, Count: count, Where: s.put(pass)}
}

func (s *step) join(at int, buckets plan.Ranges) plan.Done {
	s.expectAll(s.rows, skew.Build, buckets)
	c := s.fetch(at, buckets, s.flags, s.joined)
	c.Outcomes.Matched, c.Made, c.Written = c.Read, c.Received, c.Received
	return plan.Done{OK: true, Count: c}
}

func (s *step) scan(at int, leaves bool) (d plan.Done) {
	for asker, share := range s.shares {
		if len(share.Morsels[at]) > 0 && s.fault() { // A second server has answered it, or nobody.
			s.unheard.Add(asker)
			continue
		}
		for _, m := range share.Morsels[at] {
			for bucket := range s.buckets.All {
				s.flags[bucket] |= bitsOf(m.Span)
			}
		}
	}
	if leaves {
		return d
	}
	for _, m := range s.shares[s.rank].Morsels[at] {
		if m.Rows() > 0 && s.p.Away.Has(s.rank) {
			s.Fatalf("rank %d is away, but is to write the rows %v", s.rank, m.Span)
		}
		for bucket := range s.p.Set.Buckets {
			countRows(s.joined, bucket, m.Span)
		}
		d.Add(plan.Count{Read: m.Rows(), Outcomes: plan.Outcomes{Matched: m.Rows()}, Made: m.Rows(), Written: m.Rows()})
	}
	d.OK = true
	return d
}

func (s *step) decide(buckets plan.Ranges) plan.Done {
	s.expectAll(s.rows, skew.Build, buckets)
	s.expectAll(s.flags, skew.Probe, buckets)
	done := plan.Done{OK: true}
	for bucket := range buckets.All {
		s.decided[bucket]++
	}
	if buckets.Has(0) {
		done.Outcomes.Unmatched = s.tables[skew.Build].all().Rows()
	}
	return done
}

func (s *step) expectAll(o object, side skew.Side, buckets plan.Ranges) {
	for bucket := range buckets.All {
		if all := bitsOf(s.tables[side].all()); o[bucket] != all {
			s.Fatalf("rank %d relies on bucket %d, which lacks the rows %b of table %d", s.rank, bucket, all&^o[bucket], side)
		}
	}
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
		if w.decided[bucket] != 1 || w.p.Written != w.written {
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

// Ranks are absent or closed, leave work, lose flags and miss keys. Rounds are given up, the job changes its size, and a lookup turns into a shuffle.
func TestEveryRowMeetsEveryBucketOnceWhateverGoesWrong(t *testing.T) {
	eachWorld(t, *seeds, func(w *world) {
		w.trouble = 0.5 * w.Float64()
		for rounds := w.IntN(20); rounds > 0 && !w.finished(); rounds-- {
			w.round()
		}
		// Once the faults end, each round completes an open pass, the splits, or at least one range that was left.
		w.trouble = 0
		w.finish(5 + len(w.p.Tables[0].Left) + len(w.p.Tables[1].Left) + 2*w.p.Ranks)
	})
}

func TestPassesThatAreMadeSmallerStillReachEveryBucketOnce(t *testing.T) {
	eachWorld(t, *seeds/4, func(w *world) {
		w.trouble, w.overruns = 0.5, true
		for rounds := 0; rounds < 15 && !w.finished(); rounds++ {
			w.round()
		}
		w.trouble = 0
		w.finish(30 + 2*w.p.Set.Buckets + len(w.p.Tables[0].Left) + len(w.p.Tables[1].Left))
	})
}

func TestAJobWithoutFaultsTakesOneRound(t *testing.T) {
	eachWorld(t, 100, func(w *world) { w.finish(1) })
}

func TestAJobEndsEvenIfEveryRankLeavesAllThatItMay(t *testing.T) {
	eachWorld(t, *seeds/20, func(w *world) {
		chance := []float64{1, 0.9, 0.6}[w.IntN(3)]
		for rounds := 0; !w.finished(); rounds++ {
			w.trouble = 0
			work, shares := w.deal()
			w.trouble = chance
			_, err := w.p.Take(w.results(work, shares))
			if must(w.T, err); w.p.Stalled > closingStalls || rounds > 500 {
				w.Fatalf("%d of %d rounds in a row have counted nothing", w.p.Stalled, rounds)
			}
		}
		w.finish(0)
	})
}

func TestResultsThatDoNotAddUpAreRefused(t *testing.T) {
	const fill, scan, decide = 0, 1, 2
	for want, alter := range map[string]func(r *plan.Result){
		"were given out":      func(r *plan.Result) { r.Done[fill].Read++ },
		"rows were sent":      func(r *plan.Result) { r.Done[fill].Received-- },
		"before it had seen":  func(r *plan.Result) { r.Done[fill].OK = false },
		"were not saved":      func(r *plan.Result) { r.Done[fill].Where, r.Done[scan] = nil, plan.Done{} },
		"rank 1 was given":    func(r *plan.Result) { r.Done[scan].Read-- },
		"rows were joined":    func(r *plan.Result) { r.Done[scan].Written++ },
		"has left its work":   func(r *plan.Result) { r.Done[scan].OK = false },
		"partner or none":     func(r *plan.Result) { r.Done[scan].Outcomes.Unmatched++ },
		"none, but build has": func(r *plan.Result) { r.Done[decide].Outcomes.Matched++ },
	} {
		w := newWorld(t, 0)
		w.ranks, w.shuffle, w.tables = 3, false, [2]groups{{{Rows: 30}}, {{Rows: 60}}}
		results := w.results(w.deal())
		alter(&results[1])
		_, err := w.p.Take(results)
		if err = cmp.Or(err, w.p.Check([2]plan.Table{{URL: "build", Rows: 30}, {Rows: 60}})); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARankThatStaysLateIsAwayForLongerEachTime(t *testing.T) {
	p, table := &Progress{}, groups{{Rows: 1e6}}
	var tried []int
	for round := range 20 {
		p.Attend(Attendance{Ranks: 4}, [2]Source{groups{}, table})
		p.Deal(Order{Reads: [2]bool{skew.Probe: true}, Parts: 100, Morsels: func(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }})
		var results []plan.Result
		for _, s := range p.Slices(skew.Probe) {
			results = append(results, plan.Result{Done: []plan.Done{{OK: true, Count: plan.Count{Read: s.Rows(), Outcomes: plan.Outcomes{Matched: s.Rows()}}}}})
		}
		if results[2].Done[0].Read > 0 {
			tried, results[2] = append(tried, round), plan.Result{Left: plan.Late}
		}
		_, err := p.Take(results)
		must(t, err)
	}
	if !slices.Equal(tried, []int{0, 2, 5, 10, 19}) {
		t.Errorf("it got rows in the rounds %v", tried)
	}
}

func TestAPassThatIsTooLongGetsFewerRowsOrElseFewerBuckets(t *testing.T) {
	for taken, want := range map[bool][2]int{false: {50, 32}, true: {100, 8}} {
		p := &Progress{}
		deal := func(parts int) plan.Work {
			p.Attend(Attendance{Ranks: 2, Least: 2}, [2]Source{groups{}, groups{{Rows: 100}}})
			work, _ := p.Deal(Order{Stages: stages, Shuffle: true, Reads: [2]bool{skew.Probe: true}, Parts: parts, Morsels: func(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }})
			return work[0]
		}
		deal(1)
		_, err := p.Take([]plan.Result{{Done: []plan.Done{1: {OK: taken}}}, {}})
		must(t, err)
		p.Overran()
		if w := deal(2); [2]int{int(w.Rows), w.Buckets.Len()} != want {
			t.Errorf("it has %d rows for the buckets %v, want %v", w.Rows, w.Buckets, want)
		}
	}
}

// told has the next round's Reflagging done by some of two ranks, and returns it. With none, the round is too long.
func told(t *testing.T, p *Progress, by ...int) plan.Work {
	work, _ := p.Deal(Order{Stages: stages, Reads: [2]bool{skew.Probe: true}, Parts: 1, Morsels: func(skew.Side, split.Span) []split.Span { return nil }})
	if by == nil {
		p.Overran()
		return work[0]
	}
	results := make([]plan.Result, 2)
	for _, rank := range by {
		results[rank] = plan.Result{Done: []plan.Done{{OK: true}}, Flags: []plan.Flags{{}}}
	}
	_, err := p.Take(results)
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
