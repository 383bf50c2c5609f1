package route

import (
	"math"

	"lockstep/internal/proto/wire"
)

// Capacity says what forwarders and relays can carry, as far as the kinds of NAT show it. A slowdown is how
// many times as long an all-to-all takes for them as it would on direct links. See journal/the-store-as-a-route.md.
type Capacity struct {
	Topology
	// Symmetric has, by rank, whether its gateway is. A rank that has yet to register counts as a cone. Balance must follow a change.
	Symmetric []bool
	// A symmetric rank punches every cone of an axis if they are at most AllUpTo, and otherwise Helpers of them.
	AllUpTo, Helpers int

	// lines are the rows and the columns. They are nil while no rank is symmetric.
	lines [Axes][]line
	// tooFewCones says that they should forward nothing.
	tooFewCones bool
}

// line is the ranks of one row or column.
type line struct{ symmetric, cones float64 }

func (c *Capacity) line(axis Axis, through wire.Rank) *line {
	if axis == Row {
		return &c.lines[Row][through/c.Columns]
	}
	return &c.lines[Column][through%c.Columns]
}

// unlinked returns how many workers' links it takes to carry what a line's symmetric ranks have for each other.
func (l line) unlinked() float64 {
	return l.symmetric * (l.symmetric - 1) / max(l.symmetric+l.cones-1, 1)
}

// Crowded reports whether the symmetric ranks of a rank's row or column should not count on its cones.
func (c *Capacity) Crowded(axis Axis, through wire.Rank) bool {
	return c.lines[axis] != nil && c.line(axis, through).symmetric > 1 && (c.tooFewCones || c.line(axis, through).cones == 0)
}

// Lighter returns the axis along which a frame should begin, so that it burdens the fewest and least busy cones. If both ways are alike, that is the usual one.
// A line with few cones is then mostly gone round, and all cones have about the same load.
func (c *Capacity) Lighter(from, to wire.Rank, usual Axis) Axis {
	if c.lines[Row] == nil || c.Shared(from, to) != Apart {
		return usual
	}
	burden := func(first Axis) (sum float64) {
		corner := from - from%c.Columns + to%c.Columns
		if first == Column {
			corner = to - to%c.Columns + from%c.Columns
		}
		if corner >= c.Ranks {
			return math.Inf(1)
		}
		const relayAsCones = 0.25 // A line without any has only the relays, which all such lines share.
		cones := [...]float64{max(c.line(first, from).cones, relayAsCones), max(c.line(first.Crossing(), to).cones, relayAsCones)}
		if !c.Symmetric[corner] {
			return 1 / max(cones[0], cones[1])
		}
		for leg, end := range [...]wire.Rank{from, to} {
			if c.Symmetric[end] {
				sum += 1 / cones[leg]
			}
		}
		return sum
	}
	if burden(usual.Crossing()) < burden(usual) {
		return usual.Crossing()
	}
	return usual
}

// Balance gives what has no link to the cones, or to relays that have the capacity of so many workers' links, whichever is quicker.
// It reports whether that is quicker than the store, which otherwise takes it unless the cones hardly notice it.
func (c *Capacity) Balance(relays, byStore float64) (relaysSuffice bool) {
	const least = 2 // A smaller slowdown is not worth a relay.
	byCones, unlinked, withoutCones := c.count()
	byRelays := unlinked / relays
	if unlinked > float64(c.Ranks) { // Most frames would cross them twice.
		byRelays = math.Inf(1)
	}
	if c.tooFewCones = byCones > max(byRelays, least); !c.tooFewCones && withoutCones > 0 {
		byRelays = withoutCones / relays
	} else if !c.tooFewCones {
		byRelays = 0
	}
	relaysSuffice = byRelays <= byStore && (c.tooFewCones || byCones <= byStore)
	c.tooFewCones = c.tooFewCones || !relaysSuffice && byCones > least // Every exchange then waits for the store anyway.
	return relaysSuffice
}

// count sets the lines. It returns the slowdown if the cones forward all that has no link, and how many links' worth that is,
// in all and in lines that have no cone.
func (c *Capacity) count() (byCones, unlinked, withoutCones float64) {
	c.lines = [Axes][]line{Row: make([]line, (c.Ranks+c.Columns-1)/c.Columns), Column: make([]line, c.Columns)}
	for r := range c.Ranks {
		for axis := range Axes {
			if l := c.line(axis, r); c.Symmetric[r] {
				l.symmetric++
			} else {
				l.cones++
			}
		}
	}
	var own, forwarded, all, bare float64
	for _, l := range append(c.lines[Row], c.lines[Column]...) {
		size := l.symmetric + l.cones
		if size < 2 {
			continue
		}
		all, own, unlinked = all+1, own+l.cones, unlinked+l.unlinked()
		if l.cones == 0 {
			bare, withoutCones = bare+1, withoutCones+l.unlinked()
		} else if l.cones > float64(c.AllUpTo) {
			forwarded += 2 * l.symmetric * (l.cones - float64(c.Helpers)) / (size - 1)
		}
	}
	if unlinked+forwarded == 0 {
		c.lines = [Axes][]line{}
		return 1, 0, 0
	}
	// Such a line keeps its own pairs, and those whose other way has no cone either.
	return 1 + (unlinked+forwarded)/own, unlinked, withoutCones * min(bare/all+1/float64(c.Columns), 1)
}
