package skew

import (
	"cmp"
	"math"
	"slices"
)

// A load is a key's rows of input or of output, whichever is more, as a part
// of what the mean rank has.
const (
	// Keys up to a load of t, placed by hash, leave the busiest of some
	// hundred ranks near 1 + 3√t times the mean.
	heavyLoad = 1.0 / 64
	// cellLoad is the most that a grid puts on one rank, if there are enough.
	cellLoad = 1.0 / 16
	// worstCellLoad is the most that it puts there if the sample was unlucky.
	worstCellLoad = 1.0 / 4
	// stayExcess is how far above the mean a rank's load may rise by the probe rows that stay on it.
	stayExcess = 0.15

	maxHeavy = 1 << 15
)

// Heavy is a key that has a grid.
type Heavy struct {
	Grid
	Rows [2]float64 // by Side: an estimate
	Load float64
	// Overloads says that it would overload one rank. It is false for a key that has a grid only to save traffic.
	Overloads bool

	worstLoad float64 // the load, if the sample was unlucky
	held      float64 // bytes of its build rows: right in the sum over many keys
	byRank    []rankDraws
}

// Plan finds the heavy keys in all parts of a sample and gives each a grid.
// The heaviest come first. Copies that only save traffic may take spare bytes
// of each rank's memory. It also estimates the rows of output.
func (s Sampling) Plan(parts []Aggregate, spare float64) (heavy []Heavy, output float64) {
	p := gridPlanner{Sampling: s, spare: spare, stayed: make([]float64, s.Ranks)}
	var rows [2]float64
	for _, part := range parts {
		output += part.Output
		for side, draws := range part.Draws {
			rows[side] += float64(draws) * s.Weight[side]
		}
	}
	mean := func(rows float64) float64 { return max(rows/float64(s.Ranks), 1) }
	p.meanIn, p.meanOut = [2]float64{mean(rows[Build]), mean(rows[Probe])}, mean(output)
	for _, h := range p.find(parts) {
		if p.shape(&h); h.Overloads || h.Stay {
			heavy = append(heavy, h)
		}
	}
	p.place(heavy)
	return heavy, output
}

type gridPlanner struct {
	Sampling
	spare   float64
	meanIn  [2]float64 // rows a rank, by Side
	meanOut float64
	stayed  []float64 // by rank: output from rows that stay
}

func (p *gridPlanner) load(rows [2]float64) float64 {
	return max(rows[Build]/p.meanIn[Build], rows[Probe]/p.meanIn[Probe], rows[Build]*rows[Probe]/p.meanOut)
}

func (p *gridPlanner) find(parts []Aggregate) (heavy []Heavy) {
	for _, part := range parts {
		for c := range part.candidates {
			if h := p.weigh(c); h.Overloads || p.copiesPay(&h) {
				heavy = append(heavy, h)
			}
		}
	}
	slices.SortStableFunc(heavy, func(a, b Heavy) int { return cmp.Compare(b.Load, a.Load) })
	return heavy[:min(len(heavy), maxHeavy)]
}

func (p *gridPlanner) weigh(c candidate) Heavy {
	h := Heavy{Grid: Grid{Class: c.class}, Rows: p.rows(c.draws), byRank: c.byRank}
	h.Load = p.load(h.Rows)
	h.worstLoad = h.Load
	// A key that repeats in the build table multiplies whatever probe rows it
	// has, also those that the sample missed.
	if c.draws[Build] > 1 {
		h.worstLoad = p.load([2]float64{h.Rows[Build] + 2*(p.Weight[Build]-1), h.Rows[Probe] + 3*(p.Weight[Probe]-1)})
	}
	h.held = max(float64(c.draws[Build])*p.Weight[Build], 1) * p.RowBytes[Build]
	h.Overloads = h.Load >= heavyLoad || h.worstLoad >= worstCellLoad
	return h
}

// shape chooses a grid's size by the key's load, and its lines and columns so
// that the fewest bytes are copied.
func (p *gridPlanner) shape(h *Heavy) {
	ranks := float64(p.Ranks)
	buildBytes := h.Rows[Build] * p.RowBytes[Build]
	probeBytes := h.Rows[Probe] * p.RowBytes[Probe]
	cells := int(min(math.Ceil(max(h.Load/cellLoad, h.worstLoad/worstCellLoad)), ranks))
	least := math.Inf(1)
	for lines := 1; lines <= cells; lines++ {
		columns := cells / lines
		traffic := buildBytes*float64(columns) + probeBytes*float64(lines)
		if traffic < least && 10*lines*columns >= 9*cells {
			least, h.Lines, h.Columns = traffic, uint16(lines), uint16(columns)
		}
	}
	if (int(h.Columns) == p.Ranks || p.copiesPay(h)) && p.stay(h) {
		h.Stay, h.Lines, h.Columns = true, 1, uint16(p.Ranks)
		p.spare -= h.held
	}
}

// copiesPay reports whether to copy a key's build rows to every rank, so that
// its probe rows can stay. That saves each rank its part of those. The copies
// may all have to leave one rank, as when the build table is sorted and the
// hot keys are neighbours, and must pay even then.
func (p *gridPlanner) copiesPay(h *Heavy) bool {
	ranks := float64(p.Ranks)
	return h.held <= p.spare && h.Rows[Build]*p.RowBytes[Build]*ranks <= h.Rows[Probe]*p.RowBytes[Probe]/ranks
}

// stay adds a key's output to the ranks that read its probe rows, unless that
// would be uneven.
func (p *gridPlanner) stay(h *Heavy) bool {
	each := p.Weight[Probe] * max(h.Rows[Build], 1)
	add := func(rows float64) {
		for _, r := range h.byRank {
			p.stayed[r.rank] += rows * float64(r.draws)
		}
	}
	add(each)
	var sum float64
	for _, rows := range p.stayed {
		sum += rows
	}
	if slices.Max(p.stayed)-sum/float64(p.Ranks) > stayExcess*p.meanOut {
		add(-each)
		return false
	}
	return true
}

// place lays the grids end to end around the ranks, heaviest cells first, so
// that ranks differ by about one cell.
func (p *gridPlanner) place(heavy []Heavy) {
	order := make([]*Heavy, len(heavy))
	for i := range heavy {
		order[i] = &heavy[i]
	}
	slices.SortStableFunc(order, func(a, b *Heavy) int {
		return cmp.Compare(b.Load/float64(b.Ranks()), a.Load/float64(a.Ranks()))
	})
	next := 0
	for _, h := range order {
		h.First = uint16(next)
		next = (next + h.Ranks()) % p.Ranks
	}
}

// Ranks returns how many ranks a grid has.
func (g Grid) Ranks() int { return int(g.Lines) * int(g.Columns) }
