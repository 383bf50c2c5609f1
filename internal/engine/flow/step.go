package flow

import "lockstep/internal/engine/plan"

// A Step is what the rounds do next. It is at most these stages, and never lacks both Build and Probe:
//
//	Build -> fill Sets[Own]
//	Probe -> Paired -> sink               Paired begins with the lookup in Sets[Own], and is empty without a Build
//	load Sets[Own] -> Loaded -> sink      if Load is not nil
//
// A step with only a Build has no sink. Its set is kept for as long as the steps after it have its Name among their Sets.
type Step struct {
	// Label says in a few words what it does.
	Label        string
	Build, Probe *Pipe           `json:",omitempty"`
	Paired       []plan.Operator `json:",omitempty"`
	Load         *plan.Load      `json:",omitempty"`
	Loaded       []plan.Operator `json:",omitempty"`
	// Sets has Own and Passing, which are zero if they are not used. The rest are broadcast, or kept from earlier steps.
	Sets []Set
	// MayShuffle says that the Probe's rows may be sent to their buckets, since no other lookup asks another rank.
	MayShuffle bool `json:",omitempty"`
	// Tally says, by skew.Side, which outcomes of the lookup in Sets[Own] are added to those of the Counted join.
	Tally [2]plan.Unpaired

	// Schema and Size are of the rows that its sink takes.
	Schema []byte `json:",omitempty"`
	Size
	// Spool, if not nil, is its sink, and adds to the table that has the number Into. Otherwise it adds to the output.
	Spool *plan.Spool `json:",omitempty"`
	Into  int         `json:",omitempty"`
	// Spills says that the spool is there only for want of memory.
	Spills bool `json:",omitempty"`
	// Sorted says that its rows must be in their source's order, after those of earlier steps.
	Sorted bool `json:",omitempty"`
}

// The first two sets of a step. The planner makes the second if it chooses a shuffle.
const (
	Own plan.SetID = iota
	Passing
)

// A Pipe is a scan and the operators after it. Schema and Size are of the rows that those give.
type Pipe struct {
	Scan      Scan
	Operators []plan.Operator `json:",omitempty"`
	Schema    []byte
	Size
}

// A Set lacks what the planner decides: Buckets, Saved, Grids and Broadcast.
type Set struct {
	plan.Set
	// BroadcastPipe, if not nil, is the rows of a set that is broadcast.
	BroadcastPipe *Pipe `json:"Whole,omitempty"`
}
