// Package schedule says which morsels and buckets a round gives to which ranks, and which of their results count.
// It does no I/O and has no clock, so every coordinator gets the same answer.
//
// Nothing that has counted belongs to a rank, so any ranks may be there for the next round, and any number of them.
// Whatever a rank was given and has not done is dealt out again. A round is three calls:
//
//	Attend   who is there, and so who has which rows   schedule.go, table.go
//	Deal     the round's work and shares               deal.go
//	Take     what counts, and whether it adds up       take.go, set.go, contents.go
package schedule

import (
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// Progress is how far a step has got in which one table fills a set, and another's rows are looked up in that. Either may have no rows.
// The zero value has done nothing. It is plain data, and travels in each round's plan.
type Progress struct {
	// Epoch, Ranks and Away are as in plan.Task, for the round that was last attended.
	Epoch, Ranks int
	Away         plan.Ranges

	Shape  Shape
	Tables [2]Table // by skew.Side
	Set    Set
	// Written is the rows that the sink has taken. If that is a spool, Spooled says where they are.
	Written int64
	Spooled [][]byte
	// Found has the keys of the counted probe rows that have a partner, and Flagged those that the decided buckets had flags for.
	Found, Flagged plan.Sketch
	// Stalled is how many rounds in a row have counted nothing.
	Stalled int

	// Late has the ranks that have left work for that reason, and Lost those that lost theirs with a worker in the last round.
	Late map[int]Rest
	Lost plan.Ranges

	// Dealt is the round that was last dealt, and IDs counts the names that its plan.Work and earlier ones got.
	Dealt Round
	IDs   uint64
}

// A Shape says what a step lacks of a join that counts its rows.
type Shape struct {
	// NoDeciding says that nothing is done with the set's buckets after the lookups, so they need no match flags.
	NoDeciding bool
	// Uncounted says, by skew.Side, that a table's Outcomes need not add up to its rows.
	Uncounted [2]bool
}

// A Rest keeps a late rank away for so many more Rounds. They double each time, so a rank
// that stays slow holds up few rounds, and one that has recovered is missed in few.
type Rest struct{ Times, Rounds int }

// Attendance is who can take part in a round.
type Attendance struct {
	Ranks  int
	Absent plan.Ranges
	// Least is how many ranks it takes to hold the set. If fewer are there, absent ones get work too.
	Least int
}

// Attend settles who is Away in the next round, and gives the others splits of both tables. It may be called again before Deal.
func (p *Progress) Attend(a Attendance, sources [2]Source) {
	if a.Ranks != p.Ranks {
		p.Away, p.Late, p.Lost = nil, nil, nil
	}
	if !p.Begun() {
		if p.Set = (Set{Buckets: a.Ranks * place.Cut}); !p.Shape.NoDeciding {
			p.Set.Undecided = plan.Below(p.Set.Buckets)
		}
	}
	before := p.Away
	p.Ranks, p.Away = a.Ranks, p.away(a)
	present := slices.Collect(plan.Below(p.Ranks).Without(p.Away).All)
	for side := range p.Tables {
		p.Tables[side].source = sources[side]
		p.Tables[side].attend(p.Ranks, present, before.Without(p.Away))
	}
}

// away returns the absent ranks, and those that would hold the round up: the late ones, and in a round that only
// catches up also the new workers, whose buckets their second servers have already. The latter are never most of the ranks.
func (p *Progress) away(a Attendance) (away plan.Ranges) {
	spare := a.Ranks - max(a.Least, 1)
	for rank := range a.Absent.All {
		if spare > 0 {
			spare--
			away.Add(rank)
		}
	}
	most := away.Len() + min(spare, (a.Ranks-away.Len())/2)
	probe := &p.Tables[skew.Probe]
	catchesUp := p.Tables[skew.Build].Open != nil || probe.Open != nil || !hasRows(probe.Splits)
	var late plan.Ranges
	for _, rank := range slices.Sorted(maps.Keys(p.Late)) {
		// None returns for such a round, in which it might be the only one with work, and so could not tell that it is late.
		if p.Late[rank].Rounds > 0 || catchesUp && p.Away.Has(rank) {
			late.Add(rank)
		}
	}
	if more := away.Union(late); more.Len() <= away.Len()+spare {
		away = more
	}
	if more := away.Union(p.Lost); catchesUp && more.Len() <= most {
		away = more
	}
	return away
}

// served returns the buckets of a set that each rank is given.
func (p *Progress) served(s *Set) []plan.Ranges {
	servers, served := place.Servers{Buckets: s.Buckets, Ranks: p.Ranks, Away: slices.Collect(p.Away.All)}, make([]plan.Ranges, p.Ranks)
	for bucket := range s.Buckets {
		served[servers.Owner(bucket)].Add(bucket)
	}
	return served
}

// Fullest returns the largest part of the set's buckets that one rank is given.
func (p *Progress) Fullest() float64 {
	most := (p.Set.Buckets + p.Ranks - 1) / p.Ranks
	if len(p.Away) > 0 {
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
	*p = Progress{Epoch: p.Epoch + 1, Ranks: p.Ranks, Shape: p.Shape, Late: p.Late, IDs: p.IDs, Set: Set{Buckets: p.Set.Buckets}}
}

// A round may count nothing, if the few ranks that had work died. So that a job cannot go on like that for ever, no work may be left
// to save time after leavingStalls such rounds, and no more ranks may be closed after closingStalls. The coordinator's own limits
// on errors and deaths then apply. Every other round does a row or a bucket for the first time, or tells flags that only such a round can lose.
const leavingStalls, closingStalls = 2, 8

// MayLeave reports whether the next round's ranks may leave work to save time.
func (p *Progress) MayLeave() bool { return p.Stalled < leavingStalls }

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
		case rows > 0 && !slices.Equal(t.Covered, []split.Span{{To: rows}}):
			return fmt.Errorf("the saved rounds do not cover all %d rows of %s", rows, url)
		case t.Outcomes.Rows() != rows && !p.Shape.Uncounted[side]:
			return fmt.Errorf("%d rows were found to have a partner or none, but %s has %d", t.Outcomes.Rows(), url, rows)
		}
	}
	return p.Set.check()
}
