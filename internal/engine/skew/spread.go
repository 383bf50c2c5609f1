package skew

import (
	"maps"
	"slices"
)

// A Spread corrects the sampled grids, which go by rows and not by bytes, with
// what ranks found when their build rows did not fit. The zero value changes nothing.
type Spread struct {
	// Lines has the fewest lines that the grids of some keys must have.
	Lines map[KeyClass]int
	// NoCopies leaves every grid one column, so that no build row is held twice.
	NoCopies bool
}

// Widen takes the lines that keys are now known to need. If that is nothing new
// it gives up copies instead. It reports whether it had anything left to try.
func (s *Spread) Widen(lines map[KeyClass]int, grids []Grid) bool {
	widened := false
	for class, n := range lines {
		if n <= max(s.Lines[class], 1) {
			continue
		}
		if s.Lines == nil {
			s.Lines = map[KeyClass]int{}
		}
		s.Lines[class], widened = n, true
	}
	if widened || s.NoCopies {
		return widened
	}
	s.NoCopies = true
	return slices.ContainsFunc(grids, func(g Grid) bool { return g.Columns > 1 })
}

// Apply returns a sampling round's grids with the corrections. It lays the grids that it
// widens end to end around the ranks, so that each rank gets as many of their lines.
func (s *Spread) Apply(sampled []Grid, ranks int) (grids []Grid) {
	before := map[KeyClass]Grid{}
	for _, g := range sampled {
		if s.NoCopies {
			g.Columns, g.Stay = 1, false
		}
		before[g.Class] = g
		if int(g.Lines) >= s.Lines[g.Class] {
			grids = append(grids, g)
		}
	}
	next := 0
	for _, class := range slices.Sorted(maps.Keys(s.Lines)) {
		lines := s.Lines[class]
		if int(before[class].Lines) >= lines {
			continue
		}
		columns := min(max(int(before[class].Columns), 1), ranks/lines)
		grids = append(grids, Grid{Class: class, First: uint16(next), Lines: uint16(lines), Columns: uint16(columns)})
		next = (next + lines*columns) % ranks
	}
	return grids
}

// Lines returns how many ways a key's build rows are divided.
func (r *Router) Lines(c KeyClass) int { return max(int(r.find(c).Lines), 1) }
