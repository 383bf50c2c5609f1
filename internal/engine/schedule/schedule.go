// Package schedule says which morsels and buckets a round gives to which ranks, and which of their results count.
// It does no I/O and reads no clock. Only the Dealer is told the time, and no result depends on that.
//
// Nothing that has counted belongs to a rank, so any ranks may be there for the next round, and any number of them.
// Whatever no seal covers is planned again. A round is these calls:
//
//	Attend   who is there, and so who has which rows      schedule.go, table.go, portions.go
//	Plan     the round's work and shares                  round.go
//	Dealer   who takes over what while it runs, and when it ends   dealer.go, rows.go, buckets.go, links.go
//	Take     which seals count, and whether they add up   cover.go, take.go, set.go, gap.go, contents.go
package schedule

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// Progress is how far a step has got in which one table fills a set, and another's rows are looked up in that. Either may have no rows.
// The zero value has done nothing. It is plain data, and travels in each round's plan.
type Progress struct {
	// Epoch, Ranks, Away and Portions are as in plan.Task, for the round that was last attended.
	Epoch, Ranks int
	Away         plan.Ranges
	Portions     []byte `json:",omitempty"`

	Shape  Shape
	Tables [2]Table // by skew.Side
	Set    Set
	// Written is the rows that the sink has taken. If that is a spool, Spooled says where they are.
	Written int64
	Spooled [][]byte
	// Found has the keys of the counted probe rows that have a partner, and Flagged those that the decided buckets had flags for.
	Found, Flagged plan.Sketch
	// Behind says that a round has had all rows that remained, so that later ones only catch up.
	Behind bool
	// Stalled is how many rounds in a row have counted nothing.
	Stalled int

	// Planned is the round that was last planned, and IDs counts the names that its plan.Work and earlier ones got.
	Planned Round
	IDs     uint64
}

// A Shape says what a step lacks of a join that counts its rows.
type Shape struct {
	// NoDeciding says that nothing is done with the set's buckets after the lookups, so they need no match flags.
	NoDeciding bool
	// Dispensable says that only the summary needs them. They are then given up if any are lost, and FlagsLost says so.
	Dispensable, FlagsLost bool
	// Uncounted says, by skew.Side, that a table's Outcomes need not add up to its rows.
	Uncounted [2]bool
}

// Attendance is who can take part in a round.
type Attendance struct {
	Ranks  int
	Absent plan.Ranges
	// Least is how many ranks it takes to hold the set. If fewer are there, absent ones get work too.
	Least int
	// Buckets, if not zero, is how many a set that is not begun gets. Otherwise it gets a partition for each rank.
	Buckets int
	// Portions are those that the ranks' links call for, or nil. Zero means that a rank's is not known.
	Portions []byte
}

// Attend settles who is Away in the next round, and gives the others splits of both tables. It may be called again before Plan.
func (p *Progress) Attend(a Attendance, sources [2]Source) {
	if !p.Begun() {
		if p.Set = (Set{Buckets: cmp.Or(a.Buckets, a.Ranks*place.Cut)}); !p.Shape.NoDeciding {
			p.Set.Undecided = plan.Below(p.Set.Buckets)
		}
	}
	p.Ranks, p.Away = a.Ranks, nil
	for rank := range a.Absent.All {
		if p.Away.Len() < a.Ranks-max(a.Least, 1) {
			p.Away.Add(rank)
		}
	}
	present := slices.Collect(plan.Below(p.Ranks).Without(p.Away).All)
	if p.Portions = nil; len(a.Portions) == p.Ranks {
		p.Portions = allot(a.Portions, present, a.Least)
	}
	for side := range p.Tables {
		if p.Tables[side].source = sources[side]; p.Portions == nil {
			p.Tables[side].attend(p.Ranks, present)
		} else {
			p.Tables[side].apportion(p.Portions)
		}
	}
}

func (p *Progress) servers(s *Set) place.Servers {
	return place.Servers{Buckets: s.Buckets, Ranks: p.Ranks, Together: 4, Away: slices.Collect(p.Away.All), Starts: place.Starts(p.Portions, s.Buckets)}
}

// served returns the buckets of a set that each rank is given.
func (p *Progress) served(s *Set) []plan.Ranges {
	servers, served := p.servers(s), make([]plan.Ranges, p.Ranks)
	for bucket := range s.Buckets {
		served[servers.Owner(bucket)].Add(bucket)
	}
	return served
}

// Fullest returns the largest part of the set's buckets that one rank is given.
func (p *Progress) Fullest() float64 {
	most := (p.Set.Buckets + p.Ranks - 1) / p.Ranks
	if len(p.Away)+len(p.Portions) > 0 {
		for _, buckets := range p.served(&p.Set) {
			most = max(most, buckets.Len())
		}
	}
	return float64(most) / float64(p.Set.Buckets)
}

// Begun reports whether any round of this epoch has been taken. That fixes the set's buckets.
func (p *Progress) Begun() bool { return p.Tables[skew.Build].Rounds+p.Tables[skew.Probe].Rounds > 0 }

// Restart begins a new epoch, in which nothing has been done: for another step or another try at this one. Attend must follow, and may change the number of buckets.
func (p *Progress) Restart() {
	*p = Progress{Epoch: p.Epoch + 1, Ranks: p.Ranks, Shape: p.Shape, IDs: p.IDs, Set: Set{Buckets: p.Set.Buckets}}
}

// A round may count nothing, if the few ranks that had work died. So that a job cannot go on like that for ever, the dealer waits for every
// live worker after patientStalls such rounds, and no more ranks may be closed after closingStalls. The coordinator's own limits
// on errors and deaths then apply. Every other round does a row or a bucket for the first time, or tells flags that only such a round can lose.
const patientStalls, closingStalls = 2, 8

// MayClose reports whether the next round may do without ranks that it gives work.
func (p *Progress) MayClose() bool { return p.Stalled < closingStalls }

// Done returns the rows that have counted. Those of an open pass count by the share of the buckets that have taken it.
func (p *Progress) Done() (rows int64) {
	for side := range p.Tables {
		t := &p.Tables[side]
		if rows += t.Done(); t.Open != nil {
			rows += t.Open.Rows() * int64(p.Set.Buckets-t.Open.Lacking.Len()) / int64(p.Set.Buckets)
		}
	}
	return rows
}

// Finished reports whether there is nothing more to deal.
func (p *Progress) Finished() bool {
	build, probe := &p.Tables[skew.Build], &p.Tables[skew.Probe]
	return !build.Unread() && build.Open == nil && !probe.Unread() && probe.Open == nil && len(p.Set.Undecided) == 0
}

// Check is the last one of a step. The morsels that have counted, which Take found free of overlaps, must be
// all of both tables. Each bucket must have every pass once, and each row must have been found to have a partner or none.
func (p *Progress) Check(tables [2]plan.Table) error {
	for side, t := range p.Tables {
		switch rows, url := tables[side].Rows, tables[side].URL; {
		case rows > 0 && !slices.Equal(t.Covered, plan.Below(int(rows))):
			return fmt.Errorf("the saved rounds do not cover all %d rows of %s", rows, url)
		case t.Outcomes.Rows() != rows && !p.Shape.Uncounted[side]:
			return fmt.Errorf("%d rows were found to have a partner or none, but %s has %d", t.Outcomes.Rows(), url, rows)
		}
	}
	if build := &p.Tables[skew.Build]; !p.Shape.NoDeciding && !p.Shape.Uncounted[skew.Build] && build.Passed != build.Outcomes.Matched+build.Outcomes.Unmatched {
		return fmt.Errorf("%d rows of %s have passed its filter, but %d were found to have a partner or none", build.Passed, tables[skew.Build].URL, build.Outcomes.Matched+build.Outcomes.Unmatched)
	}
	return p.Set.check()
}
