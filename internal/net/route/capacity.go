package route

import (
	"math"

	"lockstep/internal/proto/wire"
)

// Capacity says what forwarders and relays can carry, as far as the kinds of NAT show it. A slowdown is how
// many times as long an all-to-all takes for them as it would on direct links.
type Capacity struct {
	Topology
	// Symmetric has, by rank, whether its gateway is. A rank that has yet to register counts as a cone.
	Symmetric []bool
	// A symmetric rank punches every cone of an axis if they are at most AllUpTo, and otherwise Helpers of them.
	AllUpTo, Helpers int
	// tolerated is the slowdown up to which cones forward.
	tolerated float64
}

// line is the ranks of one row or column.
type line struct{ symmetric, cones int }

func (c Capacity) line(axis Axis, through wire.Rank) (l line) {
	first, end, step := through-through%c.Columns, min(through-through%c.Columns+c.Columns, c.Ranks), wire.Rank(1)
	if axis == Column {
		first, end, step = through%c.Columns, c.Ranks, c.Columns
	}
	for r := first; r < end; r += step {
		if c.Symmetric[r] {
			l.symmetric++
		} else {
			l.cones++
		}
	}
	return l
}

// unlinked returns how many of a line's ordered pairs can have no link.
func (l line) unlinked() float64 { return float64(l.symmetric * (l.symmetric - 1)) }

func (c Capacity) isCrowded(l line) bool {
	forwarded := l.unlinked()
	if l.cones > c.AllUpTo {
		forwarded += float64(2 * l.symmetric * (l.cones - c.Helpers))
	}
	own := float64(l.cones * (l.symmetric + l.cones - 1))
	return l.unlinked() > 0 && (own == 0 || own+forwarded > c.tolerated*own)
}

// Crowded reports, after Balance, whether the cones in a rank's row or column are too few to forward for the rest.
func (c Capacity) Crowded(axis Axis, through wire.Rank) bool {
	return c.isCrowded(c.line(axis, through))
}

// relayed returns how many workers' links it takes to carry what the crowded lines leave to the relays.
func (c Capacity) relayed() (links float64) {
	count := func(axis Axis, through wire.Rank) {
		if l := c.line(axis, through); c.isCrowded(l) {
			links += l.unlinked() / float64(l.symmetric+l.cones-1)
		}
	}
	for r := wire.Rank(0); r < c.Ranks; r += c.Columns {
		count(Row, r)
	}
	for r := range c.Columns {
		count(Column, r)
	}
	return links
}

// Balance leaves the most crowded lines to relays that have the capacity of so many workers' links, until those are as slow as the
// busiest cones. It reports whether the slowdown is then below the store's, and most frames cross a relay only once. If not, the
// store takes all lines whose cones would be slower than the least: every exchange then waits for the store anyway.
func (c *Capacity) Balance(relays, byStore float64) (relaysSuffice bool) {
	const least, step = 2, 1.25 // A smaller slowdown is not worth a relay.
	for c.tolerated = least; c.tolerated < min(byStore, float64(c.Ranks)*step); c.tolerated *= step {
		if load := c.relayed(); load <= float64(c.Ranks) && load <= c.tolerated*relays {
			return true
		}
	}
	if c.tolerated = least; math.IsInf(byStore, 1) {
		c.tolerated = byStore
	}
	return false
}
