package flow

import (
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// sifted returns those of a join's probe rows whose keys the build rows have.
func (n *Node) sifted() *Node {
	j, build, probe := n.Join, n.held(), n.streamed()
	key := j.Keys[skew.Build]
	keys := &Node{
		Schema: n.keys(skew.Build), Size: Size{build.Rows, min(build.RowBytes, keyBytes*float64(len(key)))},
		Inputs: []*Node{build.clone()}, Map: &plan.Operator{Project: &plan.Project{Fields: key}},
	}
	return &Node{Schema: probe.Schema, Size: Size{min(probe.Rows, n.Rows), probe.RowBytes}, Inputs: []*Node{skew.Build: keys, skew.Probe: probe}, Join: &Join{
		Keys:  [2][]int{skew.Build: upTo(len(key)), skew.Probe: j.Keys[skew.Probe]},
		Alone: [2]plan.Unpaired{skew.Probe: {Matched: true}}, Fields: [2][]int{skew.Probe: upTo(len(probe.fields().Fields))},
	}}
}

// keyBytes is a guess at the size of a field of a key.
const keyBytes = 8

// worthSifting reports whether a selective join's keys can be broadcast, though its rows cannot. Ranks then ask each other only of rows that match.
func (c *cutter) worthSifting(n *Node) bool {
	j := n.Join
	return j.Selective && !j.Counted && !j.Alone[skew.Probe].Unmatched && n.Holding.Verdict == untried && !c.broadcasts(n) && c.broadcasts(n.sifted())
}

// sift first has the build rows spooled, since they are read twice. Their number is then known, too.
func (c *cutter) sift(n *Node) {
	if c.scanned(n.held()) == nil {
		c.spool(n.held())
	} else if c.prepared(n.held()) {
		n.Inputs[skew.Probe], n.Join = n.sifted(), new(*n.Join)
		n.Join.Selective = false
	}
}
