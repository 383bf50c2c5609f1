package flow

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

const (
	// divideTo is the part of the room that each piece should take. The rest is for waves, and for pieces that come out larger.
	divideTo = 0.6
	// mostParts keeps a spool's row groups from being tiny. A part that is still too large is divided again.
	mostParts = 256
	// A part is lopsided if it has so many times its share of the rows.
	lopsidedShare = 1.5
	// mostScale leaves a place enough bits to tell buckets apart.
	mostScale = 1 << 32
)

// ErrNoRoom says that a set exceeds the Room, and cannot be divided.
var ErrNoRoom = errors.New("a worker has no room")

func errNoRoom(what string) error {
	return fmt.Errorf("%w for %s: give the workers more memory", ErrNoRoom, what)
}

// indivisible reports whether all rows of a node's set must go to one bucket.
func (n *Node) indivisible() bool { return n.traits().together == allRows }

// footprintOf returns that of a set which would be divided into so many pieces.
func (r Room) footprintOf(pieces int) float64 {
	return (float64(pieces) - 0.5) * divideTo * r.Bytes * float64(r.Ranks)
}

// divide rewrites a node whose set does not fit.
func (c *cutter) divide(n *Node) error {
	pieces := max(int(math.Ceil(min(c.load(n)/divideTo, math.MaxInt32))), 2)
	switch {
	case n.sortsOnOne():
		*n = Node{Schema: n.Schema, Size: n.Size, Inputs: n.held().Inputs, Sort: n.Gather.Operator.Sort, Holding: Holding{Verdict: notBroadcast}}
	case n.traits().together == nearRows && n.Gather.Scale > 1 && c.lopsided(n.held()):
		return c.sortAgain(n)
	case n.indivisible(), n.Gather != nil && n.Gather.Scale >= mostScale:
		return errNoRoom("the values of one group or one row")
	case n.Gather != nil:
		// With a power of two, the bits of a place that are left say where it is within its part.
		parts, g := 1<<bits.Len(uint(min(pieces, mostParts)-1)), *n.Gather
		n.Gather = &Gather{g.Operator, g.Scale * uint64(parts), g.Whole}
		c.inParts(n, plan.Spool{Parts: parts, Scale: g.Scale})
	case n.Holding.Lopsided || c.lopsided(n.held()):
		return c.byRows(n, pieces)
	default:
		var sinks []plan.Spool
		for side := range skew.Side(len(n.Inputs)) {
			sinks = append(sinks, plan.Spool{Parts: min(pieces, mostParts), Key: n.Join.Keys[side], Against: n.keys(side.Other()), Seed: seed(len(c.Spools))})
		}
		c.inParts(n, sinks...)
	}
	return nil
}

// seed returns one that has nothing in common with those of other numbers.
func seed(number int) uint64 { return uint64(number+1) * 0x9e3779b97f4a7c15 }

// inParts spools a node's inputs, and makes it the union of what it gives for each part of those.
func (c *cutter) inParts(n *Node, sinks ...plan.Spool) {
	share := 1 / float64(sinks[0].Parts)
	for i, in := range n.Inputs {
		t := c.spool(in)
		t.Sink, t.Spills, t.Made = sinks[i], true, make([]Size, sinks[i].Parts)
		in.Size = in.times(share)
	}
	part := *n
	part.Size, part.Holding = n.times(share), Holding{Samplings: n.Holding.Samplings}
	*n = Node{Schema: n.Schema, Size: n.Size, Inputs: []*Node{&part}, Each: &plan.Range{To: sinks[0].Parts}}
}

// lopsided reports whether a node scans a part that a few keys must have most of.
func (c *cutter) lopsided(n *Node) bool {
	t := c.scanned(n)
	if t == nil {
		return false
	}
	var all Size
	for _, part := range t.Made {
		all = all.plus(part)
	}
	part, limit := t.Made[n.Scan.Part], all.times(lopsidedShare/float64(len(t.Made)))
	return part.Rows >= limit.Rows || part.Bytes() > limit.Bytes()
}

var everyRow = plan.Unpaired{Matched: true, Unmatched: true}

// byRows cuts the first of so many pieces off a join's build rows, which are in a spool. The pairs are
// those of that piece and those of the rest, and so are the build rows by themselves. But
// a probe row has a partner if either has one. So the rest is asked only for those that the piece has none for.
func (c *cutter) byRows(n *Node, pieces int) error {
	j, rows := n.Join, int64(c.size(n.held()).Rows)
	if rows < 2 {
		return errNoRoom("one row")
	}
	known := n.Holding.Footprint
	if ofBuild := j.Pairs || j.decides(skew.Build); ofBuild && j.decides(skew.Probe) {
		n.Holding.Lopsided = true
		n.unite(n.with(func(j *Join) { j.Alone[skew.Probe], j.Uncounted[skew.Probe] = plan.Unpaired{}, everyRow }), n.probeRowsOnly())
		return nil
	}
	whole := split.Span{To: rows}
	if span := n.held().Scan.Span; span != nil {
		whole = split.Span{From: span.From, To: span.From + rows}
	}
	cut := whole.From + max(rows/int64(pieces), 1)
	var both []*Node
	for _, span := range []split.Span{{From: whole.From, To: cut}, {From: cut, To: whole.To}} {
		piece, share := n.clone(), float64(span.Rows())/float64(rows)
		piece.Size, piece.Holding = n.times(share), Holding{Footprint: known * share, Lopsided: true}
		piece.held().Scan = &Scan{Scan: n.held().Scan.Scan, Part: n.held().Scan.Part, Span: &span}
		both = append(both, piece)
	}
	if probe := n.streamed(); j.decides(skew.Probe) {
		unmatched := both[0].with(func(j *Join) {
			j.Alone[skew.Probe], j.Uncounted[skew.Probe].Unmatched = plan.Unpaired{Unmatched: true}, true
			j.Fields[skew.Probe] = upTo(len(probe.fields().Fields))
		})
		unmatched.Schema, unmatched.Size = probe.Schema, probe.Size
		c.spool(unmatched).Spills = true
		both[1].Inputs[skew.Probe] = unmatched
		both[0] = both[0].with(func(j *Join) { j.Alone[skew.Probe].Unmatched, j.Uncounted[skew.Probe] = false, everyRow })
		if !j.Alone[skew.Probe].Matched {
			both = both[1:]
		}
	}
	n.unite(both...)
	return nil
}

// probeRowsOnly returns the join that gives and counts only n's probe rows by themselves.
func (n *Node) probeRowsOnly() *Node {
	width := len(n.streamed().fields().Fields)
	only := n.with(func(j *Join) {
		j.Pairs, j.Alone[skew.Build], j.Uncounted[skew.Build] = false, plan.Unpaired{}, everyRow
		if j.Condition == nil {
			j.Held = nil
		}
		j.Fields = [2][]int{}
		for _, field := range n.Join.Fields[skew.Probe] {
			if field >= width {
				field = plan.Null
			}
			j.Fields[skew.Probe] = append(j.Fields[skew.Probe], field)
		}
	})
	if only.Join.keysOnly() && !n.Join.keysOnly() {
		only.Holding = Holding{Lopsided: true}
	}
	return only
}
