package schedule

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A Leaving is what one rank has left of a round: so many Rows that it should have read, and the work of so many Buckets.
type Leaving struct {
	Rank    int
	Why     plan.Reason
	Rows    int64
	Buckets int
}

// A taker takes in one round.
type taker struct {
	*Progress
	results []plan.Result
	served  []plan.Ranges
	slices  []split.Span // of the probe table
	left    []Leaving    // by rank
	// counted says that some work has.
	counted bool
	// These are what flags should have heard of: the morsels whose Scanning is done, and the pass that the loaded buckets have joined.
	scanned, sent []Morsel
	loaded, told  plan.Ranges
}

// Take counts what the ranks have done of the round that was last dealt, and returns what they have left.
// After an error, which says what does not add up, p is of no further use.
func (p *Progress) Take(results []plan.Result) ([]Leaving, error) {
	if len(results) != p.Ranks {
		return nil, fmt.Errorf("%d ranks have reported, but it had %d", len(results), p.Ranks)
	}
	t := taker{Progress: p, results: results, served: p.served(&p.Set), slices: p.Slices(skew.Probe), left: make([]Leaving, p.Ranks)}
	for side, pass := range p.Dealt.Passes {
		p.Tables[side].advance(p.Slices(skew.Side(side)))
		if len(pass.Morsels) > 0 {
			p.Tables[side].Open = &pass
		}
	}
	for at, work := range p.Dealt.Work {
		if err := t.take(at, &work); err != nil {
			return nil, err
		}
	}
	t.takeFlags()
	if p.Stalled++; t.counted {
		p.Stalled = 0
	} else if !slices.ContainsFunc(p.Dealt.Work, func(w plan.Work) bool { return w.Action == plan.Scanning }) {
		p.takeBack()
	}
	p.Dealt = Round{}
	return t.leavers(), cmp.Or(t.checkSaved(), p.checkFlags())
}

// takeBack puts the rows of the round's new passes back in the splits. No bucket has them, so they can be cut smaller.
func (p *Progress) takeBack() {
	for side, pass := range p.Dealt.Passes {
		if len(pass.Morsels) == 0 {
			continue
		}
		t := &p.Tables[side]
		for rank, rows := range p.Dealt.Rows[side] {
			t.Splits[rank].From -= rows
		}
		if t.Open, t.Rounds = nil, t.Rounds-1; skew.Side(side) == skew.Build {
			p.Set.Passes--
		}
	}
}

func (t *taker) take(at int, work *plan.Work) error {
	build, probe, set := &t.Tables[skew.Build], &t.Tables[skew.Probe], &t.Set
	switch {
	case work.Action == plan.Scanning:
		return t.takeScan(at)
	case work.Action == plan.Filling && probe.Open != nil && work.ID == probe.Open.ID:
		return nil // Its Loading says what became of it.
	}
	done, count, err := t.takeBuckets(at, work)
	switch work.Action {
	case plan.Filling:
		set.Passes = work.Pass + 1
		return cmp.Or(err, build.deliver(done, count))
	case plan.Loading:
		t.loaded, t.sent = done, probe.Open.Morsels
		return cmp.Or(err, probe.deliver(done, count))
	case plan.Reflagging:
		t.told = done
		return err
	}
	waiting := build.lacking().Union(probe.lacking())
	for _, gap := range set.afterReflagging(t.told, t.Dealt.Told) {
		waiting = waiting.Union(gap.Buckets)
	}
	if early := done.Within(waiting); len(early) > 0 {
		return fmt.Errorf("the rows of bucket %d were found to have a partner or none before it had seen all rows and keys", early[0].From)
	}
	set.Undecided = set.Undecided.Without(done)
	build.Outcomes.Add(count.Outcomes)
	return err
}

// done returns a rank's part of some work, and counts its files.
func (t *taker) done(rank, at int) (d plan.Done, _ error) {
	if all := t.results[rank].Done; at < len(all) {
		d = all[at]
	}
	if t.Written += d.Written; d.Made != d.Written {
		return d, fmt.Errorf("%d rows were joined, but %d were written", d.Made, d.Written)
	}
	if !d.OK && d.Written > 0 {
		return d, fmt.Errorf("rank %d has left its work, but %d rows were written", rank, d.Written)
	}
	if d.Written > 0 && len(d.Where) > 0 {
		t.Spooled = append(t.Spooled, d.Where)
	}
	return d, nil
}

// takeBuckets returns those for which some work is done, and the sum of their counts.
func (t *taker) takeBuckets(at int, work *plan.Work) (done plan.Ranges, sum plan.Count, _ error) {
	for rank, served := range t.served {
		buckets := served.Within(work.Buckets)
		switch d, err := t.done(rank, at); {
		case err != nil:
			return nil, sum, err
		case !d.OK:
			t.left[rank].Buckets = max(t.left[rank].Buckets, buckets.Len())
		case len(buckets) > 0:
			done, t.counted = append(done, buckets...), true
			sum.Add(d.Count)
			switch work.Action {
			case plan.Loading:
				t.Found.Merge(d.Matched)
			case plan.Deciding:
				t.Flagged.Merge(d.Matched)
			case plan.Filling:
				t.Set.Saved = append(t.Set.Saved, Saved{plan.Stored{Set: work.Set, Pass: work.Pass, Buckets: buckets, Where: d.Where}, d.Footprint})
			}
		case d.Count != plan.Count{}:
			return nil, sum, fmt.Errorf("rank %d has counted rows, but was given no bucket", rank)
		}
	}
	return plan.Ranges(nil).Union(done), sum, nil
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
	switch pass.Lacking = pass.Lacking.Without(buckets); {
	case len(pass.Lacking) > 0:
		return nil
	case pass.Count.Read != rowsOf(pass.Morsels):
		return fmt.Errorf("%d rows were given out, but %d were read", rowsOf(pass.Morsels), pass.Count.Read)
	case pass.Count.Sent != pass.Count.Received:
		return fmt.Errorf("%d rows were sent, but %d were received", pass.Count.Sent, pass.Count.Received)
	}
	t.Open = nil
	return cmp.Or(t.cover(pass.Morsels), pass.checkContents())
}

func (t *taker) takeScan(at int) error {
	probe, asked := &t.Tables[skew.Probe], make([][]uint64, t.Ranks)
	for rank, slice := range t.slices {
		switch d, err := t.done(rank, at); {
		case err != nil:
			return err
		case !d.OK:
			t.left[rank].Rows = slice.Rows()
			probe.leave(slice)
		case d.Read != slice.Rows():
			return fmt.Errorf("rank %d was given %d rows, but %d were read", rank, slice.Rows(), d.Read)
		case d.Outcomes.Rows() != slice.Rows() && !t.Shape.Uncounted[skew.Probe]:
			return fmt.Errorf("rank %d was given %d rows, but %d were found to have a partner or none", rank, slice.Rows(), d.Outcomes.Rows())
		default:
			t.counted = t.counted || slice.Rows() > 0
			probe.Outcomes.Add(d.Outcomes)
			t.Found.Merge(d.Matched)
			asked[rank] = d.Asked
		}
	}
	for i, m := range t.Dealt.Scanned {
		if sums := asked[m.Maker]; len(sums) > 0 {
			t.Dealt.Scanned[i].Asked, asked[m.Maker] = sums[0], sums[1:]
		}
	}
	t.scanned = slices.DeleteFunc(t.Dealt.Scanned, func(m Morsel) bool { return m.Rows() == 0 || t.left[m.Maker].Rows > 0 })
	return probe.cover(t.scanned)
}

// takeFlags keeps the flags of the buckets that are still undecided, and notes what they lack.
// A flag is that of a row's place in its bucket, which is settled only when all the rows are saved.
func (t *taker) takeFlags() {
	set, unsaved := &t.Set, t.Tables[skew.Build].lacking()
	var flags []plan.Stored
	var flagged, deaf, unheard plan.Ranges
	for rank, r := range t.results {
		if buckets := t.served[rank].Within(set.Undecided).Without(unsaved); len(buckets) > 0 && len(r.Flags) > 0 {
			f := r.Flags[0]
			flags, flagged = append(flags, plan.Stored{Set: f.Set, Buckets: buckets, Where: f.Where}), append(flagged, buckets...)
			if t.anyScanned(f.Unheard) {
				deaf, unheard = append(deaf, buckets...), append(unheard, f.Unheard...)
			}
		}
	}
	flagged, unheard = plan.Ranges(nil).Union(flagged), plan.Ranges(nil).Union(unheard)
	set.replaceFlags(flags)
	set.Gaps = set.afterReflagging(t.told.Within(flagged), t.Dealt.Told)
	lost := set.Undecided.Without(flagged)
	set.lack(lost, t.scanned)
	set.lack(lost.Within(t.loaded), t.sent)
	set.lack(deaf, slices.DeleteFunc(t.scanned, func(m Morsel) bool { return !unheard.Has(m.Maker) }))
}

// anyScanned reports whether any of some ranks has done rows of the Scanning. The keys of those that were left will come again.
func (t *taker) anyScanned(ranks plan.Ranges) bool {
	return slices.ContainsFunc(ranks, func(r plan.Range) bool {
		i, _ := slices.BinarySearchFunc(t.scanned, r.From, func(m Morsel, rank int) int { return m.Maker - rank })
		return i < len(t.scanned) && t.scanned[i].Maker < r.To
	})
}

// checkSaved returns an error if a later round may need rows that a server has not saved.
func (t *taker) checkSaved() error {
	probe := &t.Tables[skew.Probe]
	unread, wanted := probe.Unread(), t.Set.Undecided.Union(probe.lacking())
	for _, s := range t.Set.Saved {
		if len(s.Where) == 0 && (unread || len(s.Buckets.Within(wanted)) > 0) {
			return fmt.Errorf("bucket %d is still needed, but its rows were not saved", s.Buckets[0].From)
		}
	}
	return nil
}

// leavers returns those that have left work, and remembers why.
func (t *taker) leavers() (left []Leaving) {
	const longestRest = 6 // doublings
	late := map[int]Rest{}
	for rank, rest := range t.Late {
		late[rank] = Rest{rest.Times, max(rest.Rounds-1, 0)}
	}
	t.Late, t.Lost = late, nil
	for rank, l := range t.left {
		r := &t.results[rank]
		l.Rank, l.Why = rank, r.Left
		if l.Why == "" && len(r.Done)+len(r.Flags) == 0 {
			l.Why = plan.Closed
		}
		if l.Why == "" || l.Rows == 0 && l.Buckets == 0 { // A server that has not heard all keys cannot decide, through no fault of its own.
			continue
		}
		switch left = append(left, l); l.Why {
		case plan.Late:
			late[rank] = Rest{late[rank].Times + 1, 1 << min(late[rank].Times, longestRest)}
		case plan.Replaced, plan.Closed:
			// A new worker that has got its buckets meanwhile can help with rows. But it would be alone with those of a pass.
			if caughtUp := l.Why == plan.Replaced && (len(r.Flags) > 0 || l.Buckets == 0); !caughtUp || t.Tables[skew.Probe].Open != nil {
				t.Lost.Add(rank)
			}
		}
	}
	return left
}
