package expr

import (
	"cmp"
	"math"
	"slices"

	"lockstep/internal/data/columnar"
)

// A conjunction learns in which order to test its conjuncts: first those that drop most rows for their cost. That changes only the time.
type conjunction struct {
	steps []step
	// movable is how many come before the first that may fail. Those after it stay, so that it is always given the same rows.
	movable, chunks int
}

// A step is the test of one conjunct.
type step struct {
	filter
	// cost is that of a row, in tests of a range. It is as low as that if its only column has a small dictionary.
	cost   float64
	column int
	// It has lately been given so many rows, and passed so many.
	given, passed int
}

const noColumn = -1

// costOf is infinite for a condition that makes strings or lists. An earlier one may keep it from a row that it has no room for.
func costOf(e *Expr) (cost float64) {
	const ofNumber, ofString = 2, 16
	e.Walk(func(n *Expr) bool {
		switch isLarge := n.Type.Kind.isBytes() || n.Type.Kind.isNested(); {
		case n.Op == OpConstant:
		case !isLarge:
			cost += ofNumber
		case n.Path() != nil:
			cost += ofString
		default:
			cost = math.Inf(1)
		}
		return n.Path() == nil
	})
	return cost
}

func (c *conjunction) add(s step, conjunct *Expr) {
	if c.movable == len(c.steps) && !conjunct.MayFail() {
		c.movable++
	}
	c.steps = append(c.steps, s)
}

func (c *conjunction) run(columns []columnar.Column, rows []int32) []int32 {
	const chunksToATurn = 32
	if c.chunks++; c.chunks%chunksToATurn == 0 {
		c.reorder(columns)
	}
	for i := 0; i < len(c.steps) && len(rows) > 0; i++ {
		s := &c.steps[i]
		passed := s.filter(columns, rows)
		if s.given, s.passed = s.given+len(rows), s.passed+len(passed); len(passed) < len(rows) { // Otherwise they may still be known to be consecutive.
			rows = passed
		}
	}
	return rows
}

func (c *conjunction) reorder(columns []columnar.Column) {
	const fewEntries = 4 * chunkRows
	costOfADroppedRow := func(s step) float64 {
		if s.column != noColumn && !math.IsInf(s.cost, 1) {
			if in := &columns[s.column]; in.Dictionary != nil && in.Dictionary.Len() <= fewEntries && len(in.Def) == 0 {
				s.cost = 1
			}
		}
		return s.cost * float64(s.given+2) / float64(s.given-s.passed+1)
	}
	slices.SortStableFunc(c.steps[:c.movable], func(a, b step) int { return cmp.Compare(costOfADroppedRow(a), costOfADroppedRow(b)) })
	for i := range c.steps {
		c.steps[i].given, c.steps[i].passed = c.steps[i].given/2, c.steps[i].passed/2
	}
}
