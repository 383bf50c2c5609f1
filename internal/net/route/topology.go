// Package route is what one rank knows of the ways to the others: who its
// neighbours are, which of them it has a route to, where a frame goes next, and
// who has been out of reach for too long.
//
// It has no socket or clock, so the mesh and the simulator run the same rules.
package route

import (
	"math"
	"slices"

	"lockstep/internal/proto/wire"
)

// Topology lays the ranks out in rows, of which the last may be short. Ranks
// are neighbours if they share a row or a column. The full mesh is one row.
type Topology struct{ Ranks, Columns wire.Rank }

// NewTopology returns the grid, or else the full mesh.
func NewTopology(ranks int, grid bool) Topology {
	if !grid {
		return Topology{wire.Rank(ranks), wire.Rank(ranks)}
	}
	return Topology{wire.Rank(ranks), wire.Rank(math.Ceil(math.Sqrt(float64(ranks))))}
}

// An Axis is a row or a column. The ranks along one are all neighbours of each other, so
// any of them can forward between two others.
type Axis int

// The axes, their number, and what ranks share that are not neighbours.
const (
	Row Axis = iota
	Column
	Axes
	Apart Axis = -1
)

// Crossing returns the other axis.
func (a Axis) Crossing() Axis { return Row + Column - a }

// Shared returns the axis that two different ranks have in common.
func (t Topology) Shared(a, b wire.Rank) Axis {
	switch {
	case a/t.Columns == b/t.Columns:
		return Row
	case a%t.Columns == b%t.Columns:
		return Column
	}
	return Apart
}

// ByColumns returns how many ranks come before one, if they are counted down each column in turn.
func (t Topology) ByColumns(r wire.Rank) int {
	row, column := r/t.Columns, r%t.Columns
	return int(column*(t.Ranks/t.Columns) + min(column, t.Ranks%t.Columns) + row)
}

// Ring returns all ranks in a circle in which each is a neighbour of the next, except on a
// grid of three, which has none. It snakes down all columns but the first, and comes back by that.
func (t Topology) Ring() (ring []wire.Rank) {
	// The snake's last row must go from left to right, since it may be short.
	last := max(t.Ranks-2, 0) / t.Columns
	for row := range last + 1 {
		start := len(ring)
		for r := row*t.Columns + 1; r < min((row+1)*t.Columns, t.Ranks); r++ {
			ring = append(ring, r)
		}
		if (last-row)%2 == 1 {
			slices.Reverse(ring[start:])
		}
	}
	for row := last; row >= 0; row-- {
		ring = append(ring, row*t.Columns)
		if alone := (last + 1) * t.Columns; row == last && alone < t.Ranks {
			ring = append(ring, alone)
		}
	}
	return ring
}

// corners returns the two ranks that are neighbours of both from and to, which
// are apart. The one in from's row is first. If one would lie beyond the end of
// the last row, the other is returned twice.
func (t Topology) corners(from, to wire.Rank) (first, second wire.Rank) {
	first = from - from%t.Columns + to%t.Columns
	second = to - to%t.Columns + from%t.Columns
	switch {
	case first >= t.Ranks:
		return second, second
	case second >= t.Ranks:
		return first, first
	}
	return first, second
}

// Reaches reports whether a frame has a way around the ranks that are absent: by a corner, or by a neighbour that has one.
// If it has, so has the reply.
func (t Topology) Reaches(from, to wire.Rank, absent func(wire.Rank) bool) bool {
	hasCorner := func(r wire.Rank) bool {
		first, second := t.corners(r, to)
		return t.Shared(r, to) != Apart || !absent(first) || !absent(second)
	}
	leads := func(by wire.Rank) bool { return by < t.Ranks && !absent(by) && hasCorner(by) }
	reaches := hasCorner(from)
	for i := wire.Rank(0); i < t.Columns && !reaches; i++ {
		reaches = leads(from-from%t.Columns+i) || leads(i*t.Columns+from%t.Columns)
	}
	return reaches
}
