package flow

import (
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// Bytes returns those of all the rows.
func (s Size) Bytes() float64 { return s.Rows * s.RowBytes }

func (s Size) times(factor float64) Size { return Size{s.Rows * factor, s.RowBytes} }

func (s Size) plus(other Size) Size {
	if rows := s.Rows + other.Rows; rows > 0 {
		return Size{rows, (s.Bytes() + other.Bytes()) / rows}
	}
	return s
}

// size returns a node's estimate, corrected by as much as the spools below it have differed from theirs.
func (q *Query) size(n *Node) Size {
	if t := q.scanned(n); t != nil {
		s := t.Made[n.Scan.Part]
		for _, branch := range t.Branches {
			s = s.plus(q.size(branch).times(1 / float64(len(t.Made))))
		}
		if span := n.Scan.Span; span != nil {
			s.Rows = max(min(s.Rows, float64(span.To))-float64(span.From), 0)
		}
		return s
	}
	inputs := n.Inputs
	if j := n.Join; j != nil && !j.Pairs && !j.Alone[skew.Probe].Any() {
		inputs = []*Node{n.held()}
	} else if n.streamed() != nil {
		inputs = []*Node{n.streamed()}
	}
	var expected, found float64
	for _, in := range inputs {
		expected, found = expected+in.Rows, found+q.size(in).Rows
	}
	if expected == 0 {
		return Size{max(n.Rows, found), n.RowBytes}
	}
	// Fewer build rows match fewer probe rows. In a part of a divided join, though, both sides are smaller by the same keys.
	if j := n.Join; j != nil && inputs[0] == n.streamed() && !j.Alone[skew.Probe].Unmatched && n.held().Rows > 0 {
		if held := q.size(n.held()).Rows / n.held().Rows; held < 1 {
			return n.times(min(held, found/expected))
		}
	}
	return n.times(found / expected)
}

// footprint returns the memory that a node's set is expected to need.
func (q *Query) footprint(n *Node) float64 {
	s := q.size(n.held())
	return max(plan.Footprint(s.Rows, s.Bytes()), n.Holding.Footprint)
}

// A table is broadcast if each rank gets it in about a second and has ample room for it. Unless it is tiny, hashing
// it on every rank must also take less CPU time than sending it to buckets and asking those would.
const (
	tinyRows       = 1 << 16
	broadcastBytes = 64 * plan.MiB
	broadcastRoom  = 0.25
	askingCost     = 2 // of a row, in rows that are hashed
)

// broadcasts reports whether every rank is to hold all of a node's set.
func (c *cutter) broadcasts(n *Node) bool {
	switch j := n.Join; {
	case j == nil:
		return n.Map != nil
	case j.Counted || j.decides(skew.Build):
		return false
	case j.FewKeys:
		return true
	}
	build, probe := c.size(n.held()), c.size(n.streamed())
	return n.Holding.Verdict == untried && build.Bytes() <= broadcastBytes && c.footprint(n) <= broadcastRoom*c.Bytes &&
		(build.Rows <= tinyRows || float64(c.Ranks-2)*build.Rows <= askingCost*probe.Rows) && c.canAllRead(c.fewestFiles(n.held()))
}

// canAllRead reports whether every rank should ask for so many files. One gets 128 in the time of a short
// round, and S3 answers 16,384 requests in 3 s, which is less than sending a large table to buckets would take.
func (c *cutter) canAllRead(files int) bool {
	return c.Ranks == 1 || files <= 1<<7 && c.Ranks*files <= 1<<14
}

// spoolFiles returns how many a spool of a node's rows would have: each rank writes its own.
func (c *cutter) spoolFiles(n *Node) int { return int(min(float64(c.Ranks), c.size(n).Rows)) }

// fewestFiles returns from how few a node's rows can be read, as they are or once they are spooled.
func (c *cutter) fewestFiles(n *Node) int {
	if scan := n.spine()[0].Scan; scan != nil && scan.Table < c.Tables {
		return min(scan.Files, c.spoolFiles(n))
	}
	return c.spoolFiles(n)
}

// load returns the part of each rank's room that a node's set is expected to take.
func (c *cutter) load(n *Node) float64 {
	if c.broadcasts(n) {
		return c.footprint(n) / c.Bytes
	}
	return c.footprint(n) / c.Bytes / float64(c.Ranks)
}

// fits reports whether a node's set is worth trying to fill. That of distinct keys is, since they may be far fewer than the rows.
func (c *cutter) fits(n *Node) bool {
	return n.Holding.Verdict < notAlone && (c.load(n) <= 1 || n.Join != nil && n.Join.keysOnly() && !c.broadcasts(n) || n.indivisible())
}
