package where

import (
	"slices"
	"strings"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// A predicate is a test of one column.
type predicate struct {
	*column
	condition *expr.Expr // nil for IS [NOT] NULL
	null      bool       // NULL passes
	// belowNaN marks a BETWEEN that NaN fails. Its lower end alone rules out no row group, since NaN is above that.
	belowNaN bool

	step    int // how many rows its kernels take at once
	testers spares[tester]
	pruners spares[expr.Pruner]
}

type tester struct {
	*expr.Evaluator
	passed []int32
}

func (p *predicate) test(c *columnar.Column) []bool {
	results := make([]bool, c.Rows())
	if p.condition != nil && !p.testEntries(c, results) {
		must(results, p.testValues(c, results))
		return results
	}
	if p.condition == nil && !p.null {
		for row := range results {
			results[row] = true
		}
	}
	null := mem.Bit(p.null)
	for row, def := range p.levels(c) {
		isNull := mem.Bit(def == 0)
		results[row] = mem.Bit(results[row])&^isNull|null&isNull == 1
	}
	return results
}

// levels returns one for each row, which is 0 if the field is NULL there. It may return none if there is no NULL.
func (p *predicate) levels(c *columnar.Column) []byte {
	if t := p.stored.Fields[0].Type; strings.HasPrefix(t, "required ") || strings.HasPrefix(t, "repeated ") {
		return nil
	}
	if c.Leaf.MaxRep == 0 || len(c.Def) == 0 {
		return c.Def
	}
	firsts := make([]byte, c.Rows())
	for row := range firsts {
		firsts[row] = c.Def[c.Starts[row]]
	}
	return firsts
}

// testEntries tests each entry of a small dictionary once, and reports whether it could.
func (p *predicate) testEntries(c *columnar.Column, results []bool) bool {
	if c.Dictionary == nil || c.Dictionary.Len() >= len(results) {
		return false
	}
	entries, passes := c.Dictionary.Entries, make([]bool, c.Dictionary.Len())
	if entries.Def = nil; p.testValues(&entries, passes) != nil { // The entry of a NULL partition is empty, and cannot be cast.
		return false
	}
	for row, entry := range c.Indexes {
		results[row] = passes[entry]
	}
	return true
}

func (p *predicate) testValues(c *columnar.Column, results []bool) (err error) {
	t := p.testers.take(func() *tester { return &tester{Evaluator: must(expr.Compile(p.condition, p.stored))} })
	defer p.testers.give(t)
	// Given a dictionary, the kernels of each of thousands of predicates would keep a table of its entries.
	flat, _, _ := c.Flat(0, len(results), new(columnar.Column))
	b := &columnar.Batch{Columns: []columnar.Column{*flat}}
	b.Columns[0].Leaf = &p.stored.Leaves[0]
	for rows := range slices.Chunk(expr.All(len(results)), p.step) {
		if t.passed, err = t.Select(t.passed[:0], b, rows); err != nil {
			return err
		}
		for _, row := range t.passed {
			results[row] = true
		}
	}
	return nil
}

func (p *predicate) mayPass(bounds []columnar.Bounds) (results []bool) {
	if p.condition == nil {
		for _, b := range bounds {
			results = append(results, p.null && b.Nulls || !p.null && b.Values)
		}
		return results
	}
	bounds = slices.Clone(bounds)
	for i := range bounds {
		bounds[i].NaNs = bounds[i].NaNs && !p.belowNaN
	}
	pruner := p.pruners.take(func() *expr.Pruner { return must(expr.NewPruner(p.condition, p.stored)) })
	defer p.pruners.give(pruner)
	return pruner.MayPass(len(bounds), func([]int) []columnar.Bounds { return bounds })
}

// spares holds at most one value for each goroutine that has used them at once.
// A sync.Pool would drop them at collections, and a long list is slow to compile again.
type spares[T any] struct {
	mu   sync.Mutex
	idle []*T
}

func (s *spares[T]) take(create func() *T) *T {
	s.mu.Lock()
	n := len(s.idle)
	if n == 0 {
		s.mu.Unlock()
		return create()
	}
	defer s.mu.Unlock()
	v := s.idle[n-1]
	s.idle = s.idle[:n-1]
	return v
}

func (s *spares[T]) give(v *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, v)
}

// must is for errors that Compile has ruled out.
func must[T any](v T, err error) T {
	if err != nil {
		panic("where: " + err.Error())
	}
	return v
}
