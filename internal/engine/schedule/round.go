package schedule

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// Stages says which of a query's stages and sets does what.
type Stages struct {
	// Fill puts the build table into the set Held. Lookup takes the probe table through that, and Decide loads it afterwards. Any may be plan.NoStage.
	Fill, Lookup, Decide int
	// In a shuffle, Send puts the probe table into the set Passing, and Join takes that through Held.
	Send, Join    int
	Held, Passing plan.SetID
}

// A Wish is what the planner wants of a round. Work that earlier rounds have left unfinished comes first.
type Wish struct {
	Stages
	// Reads says, by skew.Side, which tables the round is for. Of each split it takes the first of so many Parts.
	Reads [2]bool
	Parts int
	// Morsels cuts a rank's slice of a table. Empty ones are dropped.
	Morsels func(side skew.Side, slice split.Span) []split.Span
	Shuffle bool
	Sizes   plan.Sizes
}

// A Morsel is a plan.Morsel with its first Maker. If the job has fewer ranks by now, that wraps around.
// In a Scanning it is the number of its share, and a share beyond the ranks has no worker until it is dealt.
type Morsel struct {
	split.Span
	Maker, Stay int
	Asked       uint64
}

func byRows(a, b Morsel) int { return cmp.Compare(a.From, b.From) }

func positionsOf(morsels []Morsel) plan.Ranges {
	spans := make([]split.Span, len(morsels))
	for i, m := range morsels {
		spans[i] = m.Span
	}
	return plan.RangesOf(spans...)
}

func rowsOf(morsels []Morsel) (rows int64) {
	for _, m := range morsels {
		rows += m.Rows()
	}
	return rows
}

// A Pass is some morsels that fill a set. Its unit of work is a bucket, which takes the rows of them all. So they are never cut anew.
type Pass struct {
	ID      uint64
	Morsels []Morsel
	// Sizes are those of its first round, which shape what its morsels give.
	Sizes plan.Sizes
	// Lacking are the buckets that have yet to take it, and Count is the sum of the others'.
	Lacking plan.Ranges
	Count   plan.Count
	// Recut says that its buckets need not all get their rows in the same pieces: it was resized.
	Recut bool
	// Each of its Halvings gives a rank half as many of those buckets at once.
	Halvings Halvings
}

// Rows returns those of its morsels.
func (p *Pass) Rows() int64 { return rowsOf(p.Morsels) }

// A Round is what Plan has given out. Nothing else changes until it is taken, so it can be planned again.
type Round struct {
	Work  []plan.Work
	Sizes plan.Sizes
	// Slices has, by skew.Side, what it takes of each split, and Passes the passes that it begins with those.
	Slices [2][]split.Span
	Passes [2]Pass
	// Scanned are the morsels of its Scanning, and Told those of its Reflagging.
	Scanned, Told []Morsel
	// Final says that it has all rows that remain, so that no later round needs the set unless some work is left.
	Final bool
}

// HasNewRows reports whether it takes any of the splits.
func (r *Round) HasNewRows() bool { return hasRows(slices.Concat(r.Slices[:]...)) }

// ScannedRows returns those of its Scanning.
func (r *Round) ScannedRows() int64 { return rowsOf(r.Scanned) }

// find returns the place of its first work of some kind, or -1.
func (r *Round) find(action plan.Action) int {
	return slices.IndexFunc(r.Work, func(w plan.Work) bool { return w.Action == action })
}

// Waves returns the most morsels of its Scanning that a rank has, and the rows of the largest.
func (r *Round) Waves() (waves int, rows int64) {
	for _, w := range r.Work {
		if w.Action == plan.Scanning {
			waves = len(w.Makers)
		}
	}
	for _, m := range r.Scanned {
		rows = max(rows, m.Rows())
	}
	return waves, rows
}

// A drafter makes one round.
type drafter struct {
	*Progress
	Wish
	shares []plan.Share
	// putOff says, by skew.Side, that some buckets lack the open pass and are not given it.
	putOff [2]bool
}

// Plan returns the next round's work and each rank's share, whose morsels have no pieces yet.
func (p *Progress) Plan(o Wish) ([]plan.Work, []plan.Share) {
	d, set := drafter{Progress: p, Wish: o, shares: make([]plan.Share, p.Ranks)}, &p.Set
	p.Planned = Round{Sizes: o.Sizes}
	if open := p.Tables[skew.Build].Open != nil; open || o.Reads[skew.Build] {
		work := plan.Work{Action: plan.Filling, Stage: o.Fill, Set: o.Held, Pass: set.Passes}
		if open {
			work.Pass--
		}
		d.fill(skew.Build, work)
	}
	if o.Reads[skew.Probe] && d.hasAll(skew.Build) {
		d.probe()
		if p.Planned.Final = d.hasAll(skew.Probe); d.tell() && p.Planned.Final {
			d.decide()
		}
	}
	p.Locate(set, o.Held, d.shares)
	return slices.Clone(p.Planned.Work), d.shares
}

// hasAll reports whether the round has all rows of a table that remain.
func (d *drafter) hasAll(side skew.Side) bool {
	t := &d.Tables[side]
	return !d.putOff[side] && (!t.Unread() || slices.Equal(d.Planned.Slices[side], t.Splits))
}

func (d *drafter) probe() {
	if t := &d.Tables[skew.Probe]; d.Shuffle || t.Open != nil {
		work := plan.Work{Action: plan.Filling, Stage: d.Send, Set: d.Passing, Pass: t.Rounds}
		if t.Open != nil {
			work.Pass--
		}
		if buckets := d.fill(skew.Probe, work); len(buckets) > 0 {
			d.add(plan.Work{Action: plan.Loading, Stage: d.Join, Set: d.Passing, Pass: work.Pass, Buckets: buckets}, nil)
		}
	} else if morsels := d.cut(skew.Probe); rowsOf(morsels) > 0 {
		d.Planned.Scanned = morsels
		d.add(plan.Work{Action: plan.Scanning, Stage: d.Lookup}, morsels)
	}
}

// tell adds a Reflagging if any flags have gaps. It reports whether the round leaves none of those out.
func (d *drafter) tell() (all bool) {
	untold := d.Set.untold()
	if len(untold.Morsels) > 0 {
		d.IDs++
		d.Planned.Told = d.halvedMorsels(untold.Morsels, d.Set.ReflaggingHalvings)
		d.add(plan.Work{Action: plan.Reflagging, Stage: d.Lookup, Set: d.Held, Buckets: untold.Buckets, ID: d.IDs}, d.Planned.Told)
	}
	return len(d.Planned.Told) == len(untold.Morsels)
}

// decide adds a Deciding. A rank that decides saves neither rows nor flags, so one of only some buckets waits for a round of its own.
func (d *drafter) decide() {
	work := plan.Work{Action: plan.Deciding, Stage: d.Decide, Set: d.Held, Buckets: d.Set.Undecided}
	if h := d.Set.DecidingHalvings; h > 0 {
		if len(d.Planned.Work) > 0 {
			return
		}
		work.Buckets = d.halved(work.Buckets, h)
	}
	if len(work.Buckets) > 0 {
		d.add(work, nil)
	}
}

// fill adds a table's open pass, or else a new one if that has any rows. It returns the buckets that are to take it.
func (d *drafter) fill(side skew.Side, work plan.Work) plan.Ranges {
	pass := d.Tables[side].Open
	if pass != nil {
		work.Again = new(pass.Sizes)
	} else if morsels := d.cut(side); len(morsels) > 0 {
		d.IDs++
		pass = &d.Planned.Passes[side]
		*pass = Pass{ID: d.IDs, Morsels: morsels, Sizes: d.Sizes, Lacking: plan.Below(d.Set.Buckets)}
	} else {
		return nil
	}
	work.ID, work.Buckets = pass.ID, pass.Lacking
	if pass.Halvings > 0 {
		work.Buckets = d.halved(pass.Lacking, pass.Halvings)
		d.putOff[side] = work.Buckets.Len() < pass.Lacking.Len()
	}
	d.add(work, pass.Morsels)
	return work.Buckets
}

// Resize gives an open pass other sizes. Its morsels then give other pieces, so it gets another ID.
func (p *Progress) Resize(pass *Pass, z plan.Sizes) {
	p.IDs++
	pass.ID, pass.Sizes, pass.Recut = p.IDs, z, true
}

// cut takes the round's slices of a table, and returns their morsels.
func (d *drafter) cut(side skew.Side) (morsels []Morsel) {
	d.Planned.Slices[side] = d.Tables[side].slices(d.Parts, side == skew.Build)
	starts := place.Starts(d.Portions, d.Set.Buckets)
	for share, slice := range d.Planned.Slices[side] {
		// Rows that may go anywhere stay in the partition of which the rank has the most.
		stay := (2*(share%d.Ranks) + 1) * d.Set.Buckets / place.Cut / (2 * d.Ranks)
		if starts != nil {
			stay = min((starts[share%d.Ranks]+starts[share%d.Ranks+1])/2, d.Set.Buckets-1) / place.Cut
		}
		for _, span := range d.Morsels(side, slice) {
			if span.Rows() > 0 {
				morsels = append(morsels, Morsel{Span: span, Maker: share, Stay: stay})
			}
		}
	}
	return morsels
}

func (d *drafter) add(work plan.Work, morsels []Morsel) {
	at := len(d.Planned.Work)
	for rank := range d.shares {
		d.shares[rank].Morsels = append(d.shares[rank].Morsels, nil)
	}
	for _, m := range morsels {
		if work.Action == plan.Scanning && m.Maker >= d.Ranks {
			continue
		}
		own := &d.shares[m.Maker%d.Ranks].Morsels[at]
		*own = append(*own, plan.Morsel{Span: m.Span, Stay: m.Stay, Asked: m.Asked})
		work.Tags += plan.Tag(m.Maker%d.Ranks, len(*own)-1, m.Span)
	}
	for rank, share := range d.shares {
		for n := range share.Morsels[at] {
			if n == len(work.Makers) {
				work.Makers = append(work.Makers, nil)
			}
			work.Makers[n].Add(rank)
		}
	}
	work.Rows = rowsOf(morsels)
	d.Planned.Work = append(d.Planned.Work, work)
}

// PlanSample returns a round that samples all splits. Nothing of it is to be taken.
func (p *Progress) PlanSample(s Stages, small bool) ([]plan.Work, []plan.Share) {
	d := drafter{Progress: &Progress{Ranks: p.Ranks}, shares: make([]plan.Share, p.Ranks)}
	for side, stage := range [2]int{skew.Build: s.Fill, skew.Probe: s.Lookup} {
		var morsels []Morsel
		for rank := range plan.Below(p.Ranks).Without(p.Away).All {
			morsels = append(morsels, Morsel{Span: p.Tables[side].Splits[rank], Maker: rank, Stay: rank})
		}
		d.add(plan.Work{Action: plan.Sampling, Stage: stage, Set: s.Held, Small: small}, morsels)
	}
	return d.Planned.Work, d.shares
}

// PlanFinish returns a round in which one rank writes a file with no rows. Nothing of it is to be taken.
func (p *Progress) PlanFinish(s Stages) ([]plan.Work, []plan.Share) {
	d := drafter{Progress: &Progress{Ranks: p.Ranks}, shares: make([]plan.Share, p.Ranks)}
	d.add(plan.Work{Action: plan.Finishing, Stage: s.Lookup}, []Morsel{{Maker: plan.Below(p.Ranks).Without(p.Away)[0].From}})
	return d.Planned.Work, d.shares
}
