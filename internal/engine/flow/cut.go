package flow

import (
	"math"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// A cutter finds the next step. It looks at the first branch of a target, and does one thing that
// brings a step nearer: it rewrites a node, or turns to a spool that the branch needs. Then it looks again.
type cutter struct {
	*Query
	Room
	err error
}

func (q *Query) advance(room Room) error {
	c := cutter{Query: q, Room: Room{max(room.Ranks, 1), room.Bytes}}
	for q.Step, q.For = nil, output; len(q.Output.Branches) > 0 && c.err == nil; {
		t := q.target(q.For)
		if n := t.Branches[0]; c.prepared(n) && c.fitted(n) && c.single(t) {
			q.Step = c.assemble(t)
			break
		}
	}
	return c.err
}

// prepared reports whether all that a node's spine reads is at hand: spools are complete, and each set can be filled from one scan.
func (c *cutter) prepared(top *Node) bool {
	for _, n := range top.spine() {
		switch t := c.scanned(n); {
		case t != nil && len(t.Branches) > 0:
			c.For = n.Scan.Table - c.Tables
		case n.traits().lower != nil:
			n.traits().lower(c, n)
		case n.needsSwap() && c.worthWitnessing(n, top):
			c.witness(n)
		case n.needsSwap() && !c.worthSifting(n): // Its probe rows will be held, so it matters most that they are few.
			lowerCondition(n)
		case n.Join != nil && !n.needsSwap() && c.spareKeys(n):
		case n.Join != nil && c.worthSifting(n):
			c.sift(n)
		case n.held() == nil || c.local(n.held()) && !c.thinSamples(n) && c.readOnce(n):
			continue
		}
		return false
	}
	return true
}

// local reports whether any rank can make a node's rows by itself, from a scan. If it cannot, they are spooled.
func (c *cutter) local(top *Node) bool {
	if top.placesOnOne() { // Such places stay out of spools, so that divide can still replace them.
		return c.local(top.streamed())
	}
	if !c.prepared(top) {
		return false
	}
	load := 0.0
	for i, n := range top.spine() {
		if n.Join != nil {
			load += c.load(n)
		}
		if i == 0 && n.Scan == nil || n.Join != nil && (!c.broadcasts(n) || n.Holding.Verdict > untried || load > broadcastRoom) {
			c.spool(top)
			return false
		}
	}
	return true
}

// readOnce spools the rows of a broadcast if every rank would otherwise read many more to find them, or too many files.
func (c *cutter) readOnce(n *Node) bool {
	source := n.held().spine()[0]
	read, files := max(source.Scan.Read, c.size(source).Rows), source.Scan.Files
	if c.Ranks > 1 && c.broadcasts(n) && (read > 2*max(c.size(n.held()).Rows, tinyRows) || !c.canAllRead(files) && files > 2*c.spoolFiles(n.held())) {
		c.spool(n.held())
		return false
	}
	// A part stays as it is, so that it can still be found lopsided.
	if t := c.scanned(source); t != nil && !t.OneWriter && !t.Spills && c.broadcasts(n) && c.load(n) <= broadcastRoom && !c.canAllRead(c.spoolFiles(source)) {
		c.spool(n.held().onOneRank()).OneWriter = true
		return false
	}
	return true
}

// fitted reports whether the sets of a spine can be in one step. If one cannot, the rows before it are spooled, or it is divided.
func (c *cutter) fitted(top *Node) bool {
	spine := top.spine()
	// Ranks ask each other only of the rows of a scan. A lookup that leaves match flags is the only one that asks.
	used, mayAsk, asks := 0.0, spine[0].Scan != nil, false
	for _, n := range spine {
		if n.Join == nil && n.Gather == nil {
			continue
		}
		if !c.fits(n) {
			c.err = c.divide(n)
			return false
		}
		load, asking := min(c.load(n), 1), n.Join != nil && !c.broadcasts(n)
		if n.Holding.Verdict == notBeside {
			load = 2
		}
		flags := asking && n.Join.decides(skew.Build)
		if crowded := used > 0 && used+load > 1; crowded || asking && !mayAsk || flags && asks {
			c.spool(n.streamed()).Spills = crowded
			return false
		}
		used, mayAsk, asks = used+max(load, math.SmallestNonzeroFloat64), mayAsk && !flags, asks || asking // A set that should be empty need not be.
	}
	return true
}

// single reports whether a target's first branch has one source. If it has a union, the first of that gets a branch of its own.
func (c *cutter) single(t *Target) bool {
	union := t.Branches[0].spine()[0]
	if !union.Union && union.Each == nil {
		return true
	}
	c.nameBroadcasts(t.Branches[0]) // Workers can then keep them.
	branch := t.Branches[0].clone()
	first, more := union.Inputs[0].clone(), len(union.Inputs) > 1
	if parts := union.Each; parts != nil {
		for _, in := range first.Inputs {
			in.Scan = &Scan{Scan: in.Scan.Scan, Part: parts.From}
		}
		union.Each, more = &plan.Range{From: parts.From + 1, To: parts.To}, parts.From+1 < parts.To
	} else {
		union.Inputs = union.Inputs[1:]
	}
	share := min(first.Rows/max(union.Rows, 1), 1)
	for _, n := range branch.spine() {
		n.Rows *= share
	}
	for _, n := range t.Branches[0].spine() {
		n.Rows *= 1 - share
	}
	*branch.spine()[0] = *first
	if !more {
		t.Branches = t.Branches[1:]
	}
	t.Branches = slices.Insert(t.Branches, 0, branch)
	return false
}

// nameBroadcasts names those of a spine that have no name yet.
func (c *cutter) nameBroadcasts(top *Node) {
	for _, n := range top.spine() {
		if n.held() != nil && n.Holding.Name == 0 && c.broadcasts(n) {
			c.name(n)
		}
	}
}

func (q *Query) name(n *Node) {
	q.Names++
	n.Holding.Name = q.Names
}
