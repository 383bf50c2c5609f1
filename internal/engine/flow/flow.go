// Package flow cuts a query into steps, each of which fills at most one set of buckets and fits in the workers' memory.
// Steps run one after another, and pass rows on through spools: tables in the store. Each is cut when
// the last is done, so it goes by the true sizes of what has been made. The package does no I/O.
//
//	node.go      a query as a tree
//	traits.go    what each kind of node needs and keeps
//	step.go      a step
//	flow.go      what remains of a query
//	size.go      how many rows a node gives, and the memory for its set
//	cut.go       rewrites the tree until a part of it is one step
//	assemble.go  that part as a Step
//	lower.go     groups, sorts and some joins, in terms of simpler nodes
//	witness.go   outer joins with a condition, whose kept side is the smaller
//	quantile.go  quantiles of groups that no rank has room for
//	window.go    windows, also of partitions that no rank has room for
//	either.go    choices that wait for a count of rows
//	sample.go    the samples of a sort
//	divide.go    spilling: a set that does not fit, in terms of smaller ones
//	partitions.go  sorts that bring the output's partitions together
package flow

import (
	"slices"

	"lockstep/internal/engine/plan"
)

// A Query is what remains to be done. It is plain data, which package exactjson carries.
type Query struct {
	// Step is the one that is under way, or nil if the query is done.
	Step *Step

	// Tables is how many the query has. The number of Spools[i] is Tables+i.
	Tables int
	Output Target
	Spools []*Target
	// Names counts those of sets. Kept has those that have been filled for a step that is yet to come.
	Names int
	Kept  []int `json:",omitempty"`
	// For is the place among Spools of the target whose first branch the Step is for, or -1 for the Output.
	For int
	// Resorted says that some of the output was sorted for want of memory, and so has lost any order that it had.
	Resorted bool `json:",omitempty"`
}

// A Target is the output or a spool.
type Target struct {
	// Branches give the rows that it still lacks.
	Branches []*Node    `json:",omitempty"`
	Sink     plan.Spool `json:",omitzero"`
	Spills   bool       `json:",omitempty"`
	// OneWriter says that one rank makes all its rows, so that it has few files.
	OneWriter bool `json:",omitempty"`
	// Made is what each of its parts has so far.
	Made []Size `json:",omitempty"`
}

// Room is what the workers have for sets: so many Ranks, each with so many Bytes of plan.Footprint.
type Room struct {
	Ranks int
	Bytes float64
}

// New begins a query of so many tables. A node that is an input of several is computed once.
func New(root *Node, tables int, room Room) (*Query, error) {
	if err := root.check(); err != nil {
		return nil, err
	}
	q := &Query{Tables: tables}
	q.Output.Branches = []*Node{q.adopt(root)}
	return q, q.advance(room)
}

// adopt copies a tree, and spools the nodes that it has twice. So it does with some that lowerCondition may copy. The copy of a limit might
// pick other rows, and that of groups the other of 0 and -0. A chain of joins that copy their own inputs would double at each.
func (q *Query) adopt(root *Node) *Node {
	copies := map[*Node]*Node{}
	var visit func(n *Node, copied bool) *Node
	visit = func(n *Node, copied bool) *Node {
		if first := copies[n]; first != nil {
			if q.scanned(first) == nil {
				q.spool(first)
			}
			return first.clone()
		}
		c := new(*n)
		copies[n], c.Inputs = c, nil
		for _, in := range n.Inputs {
			c.Inputs = append(c.Inputs, visit(in, copied || n.needsSwap()))
		}
		if copied && (n.traits().chooses || n.needsTwoJoins()) {
			q.spool(c)
		}
		return c
	}
	return visit(root, false)
}

// Done ends the step and begins the next. made is what the step has added to each part of its spool, or else to its set or the output.
func (q *Query) Done(made []Size, room Room) error {
	if s := q.Step; s.Probe == nil && s.Load == nil {
		// A set lasts only while each step has it. On other workers, one that was filled may have been left out as a broadcast.
		dropped := func(name int) bool {
			return !slices.ContainsFunc(s.Sets, func(set Set) bool { return set.Name == name })
		}
		q.Kept = append(slices.DeleteFunc(q.Kept, dropped), s.Sets[Own].Name)
		return q.advance(room)
	}
	t := q.target(q.For)
	t.Branches, q.Kept = t.Branches[1:], nil
	for part := range min(len(made), len(t.Made)) {
		t.Made[part] = t.Made[part].plus(made[part])
	}
	return q.advance(room)
}

// A Shortage says why a step is given up.
type Shortage struct {
	Set plan.SetID
	// Footprint is about what all of the set's rows need, if that is known.
	Footprint float64
	// Pieces, if not zero, says that the set fits, but takes too long. It should be divided into so many.
	Pieces int
	// OneKey says that the set fits, but a rank has no room for the partners of one key.
	OneKey bool
	// SortBy, if not nil, says that all sets fit. The output has no room for its files, unless its rows are sorted by these keys.
	SortBy []plan.SortKey
}

// GiveUp puts smaller steps in place of the one that is under way, of which nothing counts.
func (q *Query) GiveUp(why Shortage, room Room) error {
	if why.SortBy != nil {
		q.sortOutput(why.SortBy)
		return q.advance(room)
	}
	set := &q.Step.Sets[why.Set]
	n := q.target(q.For).Branches[0].find(set.Name)
	verdict := notAlone
	switch others := func(s Set) bool { return s.Name != set.Name && (s.Key != nil || s.Scale != 0) }; {
	case n.Map != nil && n.Map.Window != nil:
		return errNoRoom("the rows that the frames of a window reach in other parts of a large partition")
	case n.Map != nil:
		return errNoRoom("the sample of a sort")
	case set.BroadcastPipe != nil && !n.Join.FewKeys:
		verdict = notBroadcast
	case slices.ContainsFunc(q.Step.Sets, others) && n.Holding.Verdict < notBeside:
		verdict = notBeside
	}
	if why.Pieces > 0 && verdict == notAlone {
		why.Footprint = room.footprintOf(why.Pieces)
	}
	n.Holding.Lopsided = n.Holding.Lopsided || why.OneKey && q.scanned(n.held()) != nil // No hash would part its rows.
	n.Holding.Verdict, n.Holding.Footprint, n.Holding.Name, q.Kept = verdict, max(n.Holding.Footprint, why.Footprint), 0, nil
	return q.advance(room)
}

// find returns the node whose set has a name.
func (n *Node) find(name int) *Node {
	if n.Holding.Name == name {
		return n
	}
	for _, in := range n.Inputs {
		if found := in.find(name); found != nil {
			return found
		}
	}
	return nil
}

// mostForecast bounds the steps of a Forecast, in case an estimate is wild.
const mostForecast = 4096

// Forecast returns the steps from this one on, as they would be if every estimate held. It changes nothing.
func (q *Query) Forecast(room Room) (steps []*Step, err error) {
	c := *q
	c.Output, c.Spools, c.Kept = *q.Output.clone(), nil, slices.Clone(q.Kept)
	for _, t := range q.Spools {
		c.Spools = append(c.Spools, t.clone())
	}
	for c.Step != nil && err == nil && len(steps) < mostForecast {
		steps = append(steps, c.Step)
		parts := max(len(c.target(c.For).Made), 1)
		err = c.Done(slices.Repeat([]Size{c.Step.times(1 / float64(parts))}, parts), room)
	}
	return steps, err
}

func (t *Target) clone() *Target {
	c := &Target{Sink: t.Sink, Spills: t.Spills, OneWriter: t.OneWriter, Made: slices.Clone(t.Made)}
	for _, n := range t.Branches {
		c.Branches = append(c.Branches, n.clone())
	}
	return c
}

// output is the Output's place among the Spools.
const output = -1

func (q *Query) target(place int) *Target {
	if place == output {
		return &q.Output
	}
	return q.Spools[place]
}

// scanned returns the spool that a node scans, if it does.
func (q *Query) scanned(n *Node) *Target {
	if n.Scan == nil || n.Scan.Table < q.Tables {
		return nil
	}
	return q.Spools[n.Scan.Table-q.Tables]
}

// spool has a node's rows go to a new spool, and puts a scan of that in its place.
func (q *Query) spool(n *Node) *Target {
	t := &Target{Branches: []*Node{new(*n)}, Sink: plan.Spool{Ordered: q.sorted(n)}, Made: make([]Size, 1)}
	scan := &Scan{Scan: plan.Scan{Table: q.Tables + len(q.Spools), Fields: upTo(len(n.fields().Fields))}}
	*n, q.Spools = Node{Schema: n.Schema, Size: n.Size, Scan: scan}, append(q.Spools, t)
	return t
}

// sorted reports whether a node's rows are in the order of a sort.
func (q *Query) sorted(n *Node) bool {
	switch t := q.scanned(n); {
	case t != nil:
		return t.Sink.Ordered
	case n.traits().sorts:
		return true
	case n.traits().keepsOrder:
		return q.sorted(n.Inputs[0])
	}
	return false
}

func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}
