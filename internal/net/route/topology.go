// Package route is what one rank knows of the ways to the others: who its
// neighbours are, which of them it has a route to, where a frame goes next, and
// who has been out of reach for too long.
//
// It has no socket or clock, so the mesh and the simulator run the same rules.
package route

import (
	"math"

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

// Path returns all ranks in an order that begins at first, in which each is a neighbour
// of the one before, unless the last row has a single rank.
func (t Topology) Path(first wire.Rank) []wire.Rank {
	path, column := make([]wire.Rank, 0, t.Ranks), first%t.Columns
	for row := first - column; len(path) < int(t.Ranks); row = min(row+t.Columns, t.Ranks) % t.Ranks {
		end := min(row+t.Columns, t.Ranks)
		entry := min(row+column, end-1)
		path = append(path, entry)
		// Going backwards leaves a row by one of the first two columns, which the next row has too.
		for r := end - 1; r >= row; r-- {
			if r != entry {
				path = append(path, r)
			}
		}
		column = path[len(path)-1] - row
	}
	return path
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
