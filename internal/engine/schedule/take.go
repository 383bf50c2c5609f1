package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// Taken is what Take has made of a round.
type Taken struct {
	// Kept are the seals that count, by their places.
	Kept []int
	// Moved has, by rank, what others have done of its share or a later round must.
	Moved []Moved
}

// Moved is so many Rows that a rank should have read, and the work of so many Buckets.
type Moved struct {
	Rows    int64
	Buckets int
}

// A taker takes in one round.
type taker struct {
	*Progress
	Taken
	served []plan.Ranges
	// seals are by Work and then by share. Match flags come after the last Work.
	seals  []map[int][]*Seal
	places map[*Seal]int
	// These are what flags should have heard of: the morsels whose Scanning counts, and the pass that the loaded buckets have joined.
	scanned, sent []Morsel
	loaded        plan.Ranges
}

// Take counts a cover of the round that was last planned. After an error, which says what does not add up, p is of no further use.
func (p *Progress) Take(seals []Seal) (Taken, error) {
	r := &p.Planned
	t := taker{Progress: p, served: p.served(&p.Set), seals: make([]map[int][]*Seal, len(r.Work)+1), places: map[*Seal]int{}}
	t.Moved = make([]Moved, p.Ranks)
	for at := range t.seals {
		t.seals[at] = map[int][]*Seal{}
	}
	for i := range seals {
		s := &seals[i]
		if err := r.check(s, t.served); err != nil {
			return Taken{}, err
		}
		if at, counts := r.placeOf(s); counts {
			t.seals[at][s.Share], t.places[s] = append(t.seals[at][s.Share], s), i
		}
	}
	for side, pass := range r.Passes {
		table := &p.Tables[side]
		if len(r.Slices[side]) > 0 {
			table.Rounds++
		}
		if len(pass.Morsels) > 0 {
			table.Open = &pass
			table.remove(positionsOf(pass.Morsels))
		}
	}
	// The later works decide whether the rows of a fill are still needed.
	for _, take := range []func() error{t.takeScan, t.takeLoad, t.takeFill, t.takeDecisions} {
		if err := take(); err != nil {
			return Taken{}, err
		}
	}
	counted := len(t.Kept) > 0
	if p.Stalled++; t.takeFlags() || counted {
		p.Stalled = 0
	} else {
		p.takeBack()
	}
	p.Behind, p.Planned = r.Final, Round{}
	slices.Sort(t.Kept)
	return t.Taken, cmp.Or(t.checkSaved(), p.checkFlags())
}

// placeOf returns the place of a seal's Work, or the one after the last for match flags, and whether it can count.
func (r *Round) placeOf(s *Seal) (at int, counts bool) {
	if s.Says == plan.Flagged {
		return len(r.Work), true
	}
	return s.Work, s.Says == plan.Did
}

// check returns an error unless a seal is of work that the round has.
func (r *Round) check(s *Seal, served []plan.Ranges) error {
	var given plan.Ranges
	switch scans := s.Says != plan.Flagged && s.Work == r.find(plan.Scanning); {
	case s.Says != plan.Did && s.Says != plan.Flagged && s.Says != plan.Weighed:
		return nil
	case s.Work < 0 || s.Work >= len(r.Work) || s.Share < 0:
	case scans && s.Share < len(r.Slices[skew.Probe]):
		given = plan.RangesOf(r.Slices[skew.Probe][s.Share])
	case scans || s.Says == plan.Weighed || s.Share >= len(served):
	case s.Says == plan.Did:
		given = served[s.Share].Within(r.Work[s.Work].Buckets)
	default:
		given = served[s.Share]
	}
	switch {
	case len(s.Units) == 0 || !given.Covers(s.Units):
		return fmt.Errorf("rank %d has reported work that the round does not have", s.Rank)
	case s.Made != s.Written:
		return fmt.Errorf("%d rows were joined, but %d were written", s.Made, s.Written)
	}
	return nil
}

// takeBack puts the rows of the round's new passes back in the splits. No bucket has them, so they can be cut smaller.
func (p *Progress) takeBack() {
	for side, pass := range p.Planned.Passes {
		if len(pass.Morsels) == 0 {
			continue
		}
		t := &p.Tables[side]
		t.Splits = append(t.Splits, positionsOf(pass.Morsels).Spans()...)
		if t.Open, t.Rounds = nil, t.Rounds-1; skew.Side(side) == skew.Build {
			p.Set.Passes--
		}
	}
}

// choose returns a cover of some work by the seals that are fit.
func (t *taker) choose(at int, isFit func(*Seal) bool) (chosen []*Seal, units plan.Ranges) {
	for share := range max(t.Ranks, len(t.Planned.Slices[skew.Probe])) {
		some, more := cover(t.seals[at][share], isFit)
		chosen, units = append(chosen, some...), append(units, more...)
	}
	return chosen, plan.Ranges(nil).Union(units)
}

// keep counts the seals of some work and their files, and returns the sum of their counts.
func (t *taker) keep(at int, chosen []*Seal) (sum plan.Count) {
	work, own := &t.Planned.Work[at], make([]int, t.Ranks)
	for _, s := range chosen {
		t.Kept, t.Written = append(t.Kept, t.places[s]), t.Written+s.Written
		if sum.Add(s.Count); s.Written > 0 && len(s.Where) > 0 {
			t.Spooled = append(t.Spooled, s.Where)
		}
		if s.Rank == s.Share {
			own[s.Rank] += s.Units.Len()
		}
	}
	for rank := range t.Moved {
		switch m := &t.Moved[rank]; {
		case work.Action == plan.Scanning:
			m.Rows = t.Planned.Slices[skew.Probe][rank].Rows() - int64(own[rank])
		case work.Action != plan.Deciding || t.Planned.find(plan.Scanning) < 0: // A server that has not heard all keys cannot decide, through no fault of its own.
			m.Buckets = max(m.Buckets, t.served[rank].Within(work.Buckets).Len()-own[rank])
		}
	}
	return sum
}

func (t *taker) takeScan() error {
	at, probe := t.Planned.find(plan.Scanning), &t.Tables[skew.Probe]
	if probe.Stopped = nil; at < 0 {
		return nil
	}
	chosen, rows := t.choose(at, nil)
	for _, s := range chosen {
		switch given := int64(s.Units.Len()); {
		case s.Read != given:
			return fmt.Errorf("rank %d has sealed %d rows, but %d were read", s.Rank, given, s.Read)
		case s.Outcomes.Rows() != given && !t.Shape.Uncounted[skew.Probe]:
			return fmt.Errorf("rank %d has sealed %d rows, but %d were found to have a partner or none", s.Rank, given, s.Outcomes.Rows())
		}
		t.Found.Merge(s.Matched)
		for _, m := range s.Morsels {
			t.scanned = append(t.scanned, Morsel{Span: m.Span, Maker: s.Rank, Stay: m.Stay, Asked: m.Asked})
		}
	}
	if len(t.Set.Undecided) > 0 && (!slices.Equal(positionsOf(t.scanned), rows) || rowsOf(t.scanned) != int64(rows.Len())) {
		return errors.New("the morsels that were looked up are not those that were sealed")
	}
	probe.Outcomes.Add(t.keep(at, chosen).Outcomes)
	probe.remove(rows)
	probe.Stopped = t.stopped(rows)
	return probe.cover(rows)
}

// stopped returns a Table's Stopped, if most ranks have left rows. If only a few have, those were late, and others should have their rows.
func (t *taker) stopped(covered plan.Ranges) []int64 {
	rows, stopped := slices.Repeat([]int64{-1}, t.Ranks), 0
	for rank := range rows {
		if left := plan.RangesOf(t.Planned.Slices[skew.Probe][rank]).Without(covered); len(left) > 0 {
			rows[rank], stopped = int64(left[0].From), stopped+1
		}
	}
	if len(covered) == 0 || 2*stopped <= t.Ranks {
		return nil
	}
	return rows
}

func (t *taker) takeLoad() error {
	at, probe := t.Planned.find(plan.Loading), &t.Tables[skew.Probe]
	if at < 0 {
		return nil
	}
	chosen, buckets := t.choose(at, nil)
	for _, s := range chosen {
		t.Found.Merge(s.Matched)
	}
	t.loaded, t.sent = buckets, probe.Open.Morsels
	return probe.deliver(buckets, t.keep(at, chosen))
}

// filling returns the place of the round's Filling of the step's own set, or -1. What became of rows that only pass is up to their Loading.
func (r *Round) filling() int {
	if load := r.find(plan.Loading); r.find(plan.Filling) == 0 && load != 1 {
		return 0
	}
	return -1
}

// takeFill counts rows that were not saved only for buckets that no later round needs.
func (t *taker) takeFill() error {
	at := t.Planned.filling()
	if at < 0 {
		return nil
	}
	work, needed := &t.Planned.Work[at], t.needed()
	if deciding := t.Planned.find(plan.Deciding); !t.Shape.Dispensable {
		var decided plan.Ranges
		if deciding >= 0 {
			_, decided = t.choose(deciding, t.mayDecide)
		}
		needed = needed.Union(t.Set.Undecided.Without(decided))
	}
	chosen, buckets := t.choose(at, func(s *Seal) bool { return len(s.Where) > 0 || !needed.Meets(s.Units) })
	for _, s := range chosen {
		t.Set.Saved = append(t.Set.Saved, Saved{plan.Stored{Set: work.Set, Pass: work.Pass, Buckets: s.Units, Where: s.Where}, s.Footprint})
	}
	t.Set.Passes = work.Pass + 1
	return t.Tables[skew.Build].deliver(buckets, t.keep(at, chosen))
}

// needed returns the buckets in which later rounds may look rows up.
func (t *taker) needed() plan.Ranges {
	if probe := &t.Tables[skew.Probe]; t.Planned.Final && !probe.Unread() {
		return probe.lacking()
	}
	return plan.Below(t.Set.Buckets)
}

// mayDecide reports whether all rows that a Deciding's buckets have taken count.
func (t *taker) mayDecide(s *Seal) bool { return !t.Tables[skew.Probe].lacking().Meets(s.Units) }

func (t *taker) takeDecisions() error {
	r, build := &t.Planned, &t.Tables[skew.Build]
	at := r.find(plan.Deciding)
	if at < 0 {
		return nil
	}
	scanning, loads, tells := positionsOf(r.Scanned), r.bucketsOf(plan.Loading), r.bucketsOf(plan.Reflagging)
	chosen, buckets := t.choose(at, func(s *Seal) bool { return t.mayDecide(s) && !build.lacking().Meets(s.Units) })
	for _, s := range chosen {
		if h := &s.Heard; !h.Scanned.Covers(scanning) || !h.Loaded && loads.Meets(s.Units) || !h.Told && tells.Meets(s.Units) {
			return fmt.Errorf("the rows of bucket %d were found to have a partner or none before it had seen all rows and keys", s.Units[0].From)
		}
		t.Flagged.Merge(s.Matched)
	}
	t.Set.Undecided = t.Set.Undecided.Without(buckets)
	build.Outcomes.Add(t.keep(at, chosen).Outcomes)
	return nil
}

// bucketsOf returns those of some kind of work.
func (r *Round) bucketsOf(action plan.Action) plan.Ranges {
	if at := r.find(action); at >= 0 {
		return r.Work[at].Buckets
	}
	return nil
}

// lacking returns the buckets that have yet to take the open pass.
func (t *Table) lacking() plan.Ranges {
	if t.Open == nil {
		return nil
	}
	return t.Open.Lacking
}

// deliver notes that some buckets have taken the open pass. When all have, its rows must add up.
func (t *Table) deliver(buckets plan.Ranges, count plan.Count) error {
	pass := t.Open
	pass.Count.Add(count)
	t.Outcomes.Add(count.Outcomes)
	t.Passed += count.Passed
	switch pass.Lacking = pass.Lacking.Without(buckets); {
	case len(pass.Lacking) > 0:
		return nil
	case pass.Count.Read != rowsOf(pass.Morsels):
		return fmt.Errorf("%d rows were given out, but %d were read", rowsOf(pass.Morsels), pass.Count.Read)
	case pass.Count.Sent != pass.Count.Received:
		return fmt.Errorf("%d rows were sent, but %d were received", pass.Count.Sent, pass.Count.Received)
	}
	t.Open = nil
	return cmp.Or(t.cover(positionsOf(pass.Morsels)), pass.checkContents())
}

// takeFlags keeps the flags of the buckets that are still undecided, and notes what they lack. It reports whether any were told of keys.
// A flag is that of a row's place in its bucket, which is settled only when all the rows are saved.
func (t *taker) takeFlags() (anyTold bool) {
	set, unsaved := &t.Set, t.Tables[skew.Build].lacking()
	var flags []plan.Stored
	var flagged, told, loaded, deaf, unheard plan.Ranges
	chosen, _ := t.choose(len(t.Planned.Work), nil)
	scanned := positionsOf(t.scanned)
	for _, s := range chosen {
		buckets := s.Units.Within(set.Undecided).Without(unsaved)
		if len(buckets) == 0 {
			continue
		}
		flags, flagged = append(flags, plan.Stored{Buckets: buckets, Where: s.Where}), append(flagged, buckets...)
		if s.Heard.Told {
			told = append(told, buckets...)
		}
		if s.Heard.Loaded {
			loaded = append(loaded, buckets...)
		}
		if lacks := scanned.Without(s.Heard.Scanned); len(lacks) > 0 {
			deaf, unheard = append(deaf, buckets...), unheard.Union(lacks)
		}
	}
	flagged, told, loaded = plan.Ranges(nil).Union(flagged), plan.Ranges(nil).Union(told).Within(t.Planned.bucketsOf(plan.Reflagging)), plan.Ranges(nil).Union(loaded)
	set.replaceFlags(flags)
	set.Gaps = set.afterReflagging(told, t.Planned.Told)
	set.lack(set.Undecided.Without(flagged), t.scanned)
	set.lack(set.Undecided.Within(t.loaded).Without(loaded), t.sent)
	set.lack(deaf, slices.DeleteFunc(t.scanned, func(m Morsel) bool { return !unheard.Meets(plan.RangesOf(m.Span)) }))
	if t.Shape.Dispensable && (len(set.Gaps) > 0 || set.unsaved().Meets(set.Undecided)) {
		t.Shape.NoDeciding, t.Shape.FlagsLost, t.Shape.Uncounted[skew.Build] = true, true, true
		set.Undecided, set.Flags, set.Gaps = nil, nil, nil
	}
	return len(told) > 0
}

// unsaved returns the buckets of which some rows have counted, but are not in the store.
func (s *Set) unsaved() (buckets plan.Ranges) {
	for _, saved := range s.Saved {
		if len(saved.Where) == 0 {
			buckets = append(buckets, saved.Buckets...)
		}
	}
	return plan.Ranges(nil).Union(buckets)
}

// checkSaved returns an error if a later round may need rows that a server has not saved.
func (t *taker) checkSaved() error {
	probe, unsaved := &t.Tables[skew.Probe], t.Set.unsaved()
	if !probe.Unread() {
		unsaved = unsaved.Within(t.Set.Undecided.Union(probe.lacking()))
	}
	if len(unsaved) > 0 {
		return fmt.Errorf("bucket %d is still needed, but its rows were not saved", unsaved[0].From)
	}
	return nil
}
