package run

import (
	"fmt"
	"runtime"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/project"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// A planned stage is a plan.Stage with its schemas read. It has at most one lookup, which is its first operator, and none before a Fill.
type planned struct {
	*plan.Stage
	table  *scan.Table // if it scans
	lookup *plan.Lookup
	// schemas are those of the source's rows, and then of each operator's.
	schemas []*columnar.Schema
	// keyed says to which buckets the source's rows or their keys go, if to any.
	keyed *shuffle.Set
}

func (s *step) openStages() error {
	for i := range s.Query.Stages {
		st, err := s.openStage(&s.Query.Stages[i])
		if err != nil {
			return fmt.Errorf("stage %d: %w", i, err)
		}
		s.stages = append(s.stages, st)
	}
	for _, st := range s.stages {
		if st.lookup == nil {
			continue
		}
		if err := s.pairKeys(st); err != nil {
			return err
		}
	}
	return nil
}

func (s *step) openStage(p *plan.Stage) (_ *planned, err error) {
	st := &planned{Stage: p, schemas: make([]*columnar.Schema, 1+len(p.Operators))}
	if load := p.Source.Load; load == nil {
		if st.table, err = s.openTable(p.Source.Scan); err != nil {
			return nil, err
		}
		st.schemas[0] = st.table.Schema
	} else if st.schemas[0] = s.filler(load.Set).schemas[0]; s.Query.Sets[load.Set].Saved {
		st.schemas[0] = st.schemas[0].Select(s.Query.Sets[load.Set].Held...)
	}
	for i, o := range p.Operators {
		if p.Sink.Fill != nil || o.Lookup != nil && i > 0 {
			return nil, fmt.Errorf("operator %d cannot be run in its place", i)
		}
		if st.schemas[i+1], err = columnar.ParseSchema(o.Schema); err != nil {
			return nil, err
		}
		st.lookup = p.Operators[0].Lookup
	}
	return st, nil
}

func (s *step) openTable(p *plan.Scan) (_ *scan.Table, err error) {
	name := fmt.Sprint(*p)
	if s.tables[name] == nil {
		s.tables[name], err = scan.Open(&s.Query.Tables[p.Table], p)
	}
	return s.tables[name], err
}

// filler returns the stage that fills a set.
func (s *step) filler(id plan.SetID) *planned {
	return s.stages[slices.IndexFunc(s.stages, func(st *planned) bool { return st.Sink.Fill != nil && st.Sink.Fill.Set == id })]
}

// pairKeys gives a lookup and its set one form for their keys, and one router. A set whose rows are looked up goes by the same.
func (s *step) pairKeys(st *planned) error {
	set, filler := &s.Query.Sets[st.lookup.Set], s.filler(st.lookup.Set)
	own, other, partitions := st.schemas[0], filler.schemas[0], set.Buckets/place.Cut
	if filler.keyed == nil {
		routes, err := skew.NewRouter(partitions, set.Grids)
		if err != nil {
			return err
		}
		filler.keyed = &shuffle.Set{
			Schema: other, Format: key.Of(other, set.Key, own, st.lookup.Key, s.Query.Seed), Partitions: partitions, Routes: routes, Side: set.Side,
			KeepsNull: set.KeepsNull, Combines: set.Combines,
		}
	}
	st.keyed = &shuffle.Set{Schema: own, Format: key.Of(own, st.lookup.Key, other, set.Key, s.Query.Seed), Partitions: partitions, Routes: filler.keyed.Routes, Side: set.Side.Other()}
	if load := st.Source.Load; load != nil {
		st.keyed.KeepsNull, s.filler(load.Set).keyed = s.Query.Sets[load.Set].KeepsNull, st.keyed
	}
	return nil
}

// held says how a saved set's rows are held.
func (s *step) held(id plan.SetID) *bucket.Set {
	set := &s.Query.Sets[id]
	pads := func(st *planned) bool {
		return st.lookup != nil && st.lookup.Set == id && st.lookup.Pairs && st.lookup.Alone.Any()
	}
	return &bucket.Set{Set: s.filler(id).keyed, Held: set.Held, Padded: slices.ContainsFunc(s.stages, pads), Rows: set.Rows, RowBytes: set.RowBytes}
}

func (s *step) matcher(st *planned) *pair.Matcher {
	return pair.NewMatcher(st.lookup, st.schemas[0], st.schemas[1], s.Sizes.BatchBytes)
}

// project applies the stage's projections, which follow its lookup.
func (st *planned) project(rows op.Rows) op.Rows {
	for i, o := range st.Operators {
		if o.Project != nil {
			rows = project.New(o.Project, st.schemas[i+1]).Of(rows)
		}
	}
	return rows
}

// matchers returns how many goroutines should write the output.
func (s *step) matchers() int { return min(runtime.GOMAXPROCS(0), s.Sizes.Matchers) }

// limits returns those of a scan whose rows travel to other ranks, or else are paired where they are. The limits on
// pages and rows are not in the plan, so that a job that fails for want of them can be resumed with more memory.
func (s *step) limits(z *plan.Sizes, travels bool) scan.Limits {
	memory := s.round.Memory()
	l := scan.Limits{
		Window: z.Window, BatchRows: z.MatchRows, BatchBytes: z.MatchBytes, KeyBytes: z.BatchBytes,
		PageBytes: plan.PageBytes(memory, 1), RowBytes: z.LargestRow(memory, s.matchers(), travels), Crowded: z.Crowded,
	}
	if travels {
		l.BatchRows, l.BatchBytes = z.BatchRows, z.BatchBytes
	}
	return l
}
