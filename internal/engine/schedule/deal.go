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

// An Order is what the planner wants of a round. Work that earlier rounds have left unfinished comes first.
type Order struct {
	Stages
	// Reads says, by skew.Side, which tables the round is for. Of each split it takes the first of so many Parts.
	Reads [2]bool
	Parts int
	// Morsels cuts a rank's slice of a table. Empty ones are dropped, unless the ranks go InStep through the probe table's.
	Morsels func(side skew.Side, slice split.Span) []split.Span
	InStep  bool
	Shuffle bool
	Sizes   plan.Sizes
}

// A Morsel is a plan.Morsel with its first Maker. If the job has fewer ranks by now, that wraps around.
type Morsel struct {
	split.Span
	Maker, Stay int
	Asked       uint64
}

func byRows(a, b Morsel) int { return cmp.Compare(a.From, b.From) }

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
	// Recut says that its buckets need not all get their rows in the same pieces: it was resized, or went through the store.
	Recut bool
	// Each of its Halvings gives a rank half as many of those buckets at once.
	Halvings Halvings
}

// Rows returns those of its morsels.
func (p *Pass) Rows() int64 { return rowsOf(p.Morsels) }

// A Round is what Deal has given out. Nothing else changes until it is taken, so it can be dealt again.
type Round struct {
	Work []plan.Work
	// Rows has, by skew.Side and rank, how many it takes off the splits, and Passes the passes that it begins with those.
	Rows   [2][]int64
	Passes [2]Pass
	// Scanned are the morsels of its Scanning, and Told those of its Reflagging.
	Scanned, Told []Morsel
}

// HasNewRows reports whether it takes any off the splits.
func (r *Round) HasNewRows() bool {
	return slices.ContainsFunc(slices.Concat(r.Rows[:]...), func(rows int64) bool { return rows > 0 })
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

// Slices returns, by rank, what the round last dealt takes off the splits of a table.
func (p *Progress) Slices(side skew.Side) (heads []split.Span) {
	for rank, rows := range p.Dealt.Rows[side] {
		from := p.Tables[side].Splits[rank].From
		heads = append(heads, split.Span{From: from, To: from + rows})
	}
	return heads
}

// A dealer makes one round.
type dealer struct {
	*Progress
	Order
	shares []plan.Share
	// putOff says, by skew.Side, that some buckets lack the open pass and are not given it.
	putOff [2]bool
}

// Deal returns the next round's work and each rank's share, whose morsels have no pieces yet.
func (p *Progress) Deal(o Order) ([]plan.Work, []plan.Share) {
	d, set := dealer{Progress: p, Order: o, shares: make([]plan.Share, p.Ranks)}, &p.Set
	p.Dealt = Round{}
	if open := p.Tables[skew.Build].Open != nil; open || o.Reads[skew.Build] {
		work := plan.Work{Action: plan.Filling, Stage: o.Fill, Set: o.Held, Pass: set.Passes}
		if open {
			work.Pass--
		}
		d.fill(skew.Build, work)
	}
	if o.Reads[skew.Probe] && d.allDealt(skew.Build) {
		d.probe()
		if d.tell() && d.allDealt(skew.Probe) {
			d.decide()
		}
	}
	p.Locate(set, o.Held, d.shares)
	return slices.Clone(p.Dealt.Work), d.shares
}

// allDealt reports whether the round has all rows of a table that remain.
func (d *dealer) allDealt(side skew.Side) bool {
	t := &d.Tables[side]
	return !d.putOff[side] && (!t.Unread() || len(t.Left) == 0 && slices.Equal(d.Slices(side), t.Splits))
}

func (d *dealer) probe() {
	if t := &d.Tables[skew.Probe]; d.Shuffle || t.Open != nil {
		work := plan.Work{Action: plan.Filling, Stage: d.Send, Set: d.Passing, Pass: t.Rounds}
		if t.Open != nil {
			work.Pass--
		}
		if buckets := d.fill(skew.Probe, work); len(buckets) > 0 {
			d.add(plan.Work{Action: plan.Loading, Stage: d.Join, Set: d.Passing, Pass: work.Pass, Buckets: buckets}, nil)
		}
	} else if morsels := d.cut(skew.Probe, d.InStep); rowsOf(morsels) > 0 {
		d.Dealt.Scanned = morsels
		d.add(plan.Work{Action: plan.Scanning, Stage: d.Lookup}, morsels)
	}
}

// tell adds a Reflagging if any flags have gaps. It reports whether the round leaves none of those out.
func (d *dealer) tell() (all bool) {
	untold := d.Set.untold()
	if len(untold.Morsels) > 0 {
		d.IDs++
		d.Dealt.Told = d.halvedMorsels(untold.Morsels, d.Set.ReflaggingHalvings)
		d.add(plan.Work{Action: plan.Reflagging, Stage: d.Lookup, Set: d.Held, Buckets: untold.Buckets, ID: d.IDs}, d.Dealt.Told)
	}
	return len(d.Dealt.Told) == len(untold.Morsels)
}

// decide adds a Deciding. A rank that decides saves neither rows nor flags, so one of only some buckets waits for a round of its own.
func (d *dealer) decide() {
	work := plan.Work{Action: plan.Deciding, Stage: d.Decide, Set: d.Held, Buckets: d.Set.Undecided}
	if h := d.Set.DecidingHalvings; h > 0 {
		if len(d.Dealt.Work) > 0 {
			return
		}
		work.Buckets = d.halved(work.Buckets, h)
	}
	if len(work.Buckets) > 0 {
		d.add(work, nil)
	}
}

// fill adds a table's open pass, or else a new one if that has any rows. It returns the buckets that are to take it.
func (d *dealer) fill(side skew.Side, work plan.Work) plan.Ranges {
	pass := d.Tables[side].Open
	if pass != nil {
		work.Again = new(pass.Sizes)
	} else if morsels := d.cut(side, false); len(morsels) > 0 {
		d.IDs++
		pass = &d.Dealt.Passes[side]
		*pass = Pass{ID: d.IDs, Morsels: morsels, Sizes: d.Sizes, Lacking: plan.Below(d.Set.Buckets)}
	} else {
		return nil
	}
	pass.Recut = pass.Recut || d.InStep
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
func (d *dealer) cut(side skew.Side, keepEmpty bool) (morsels []Morsel) {
	for rank, slice := range d.Tables[side].slices(d.Parts, side == skew.Build) {
		d.Dealt.Rows[side] = append(d.Dealt.Rows[side], slice.Rows())
		// Rows that may go anywhere stay in the partition of which the rank has the most.
		stay := (2*rank + 1) * d.Set.Buckets / place.Cut / (2 * d.Ranks)
		for _, span := range d.Morsels(side, slice) {
			if span.Rows() > 0 || keepEmpty {
				morsels = append(morsels, Morsel{Span: span, Maker: rank, Stay: stay})
			}
		}
	}
	return morsels
}

func (d *dealer) add(work plan.Work, morsels []Morsel) {
	at := len(d.Dealt.Work)
	for rank := range d.shares {
		d.shares[rank].Morsels = append(d.shares[rank].Morsels, nil)
	}
	for _, m := range morsels {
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
	d.Dealt.Work = append(d.Dealt.Work, work)
}

// DealSample returns a round that samples all splits. Nothing of it is to be taken.
func (p *Progress) DealSample(s Stages, small bool) ([]plan.Work, []plan.Share) {
	d := dealer{Progress: &Progress{Ranks: p.Ranks}, shares: make([]plan.Share, p.Ranks)}
	for side, stage := range [2]int{skew.Build: s.Fill, skew.Probe: s.Lookup} {
		var morsels []Morsel
		for rank := range plan.Below(p.Ranks).Without(p.Away).All {
			morsels = append(morsels, Morsel{Span: p.Tables[side].Splits[rank], Maker: rank, Stay: rank})
		}
		d.add(plan.Work{Action: plan.Sampling, Stage: stage, Set: s.Held, Small: small}, morsels)
	}
	return d.Dealt.Work, d.shares
}

// DealFinish returns a round in which one rank writes a file with no rows. Nothing of it is to be taken.
func (p *Progress) DealFinish(s Stages) ([]plan.Work, []plan.Share) {
	d := dealer{Progress: &Progress{Ranks: p.Ranks}, shares: make([]plan.Share, p.Ranks)}
	d.add(plan.Work{Action: plan.Finishing, Stage: s.Lookup}, []Morsel{{Maker: plan.Below(p.Ranks).Without(p.Away)[0].From}})
	return d.Dealt.Work, d.shares
}
