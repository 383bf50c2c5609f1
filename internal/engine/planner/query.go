package planner

import (
	"slices"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// stages numbers those of these that the step has:
//
//	Build -> fill own
//	Probe -> Paired -> sink
//	load own -> Loaded -> sink
//	Probe -> fill passing          in a shuffle, these two
//	load passing -> Paired -> sink
//
// A shuffle has the second too, since a lookup may have given way to it.
func (p *step) stages() schedule.Stages {
	next := 0
	number := func(has bool) int {
		if !has {
			return plan.NoStage
		}
		next++
		return next - 1
	}
	s, shuffles := p.spec, p.Plan == PlanShuffle
	return schedule.Stages{
		Fill: number(s.Build != nil), Lookup: number(s.Probe != nil), Decide: number(s.Load != nil),
		Send: number(shuffles), Join: number(shuffles), Held: flow.Own, Passing: flow.Passing,
	}
}

// query returns the step as the workers know it.
func (p *step) query() plan.Query {
	s := p.spec
	q := plan.Query{Seed: p.job.Seed, Tables: make([]plan.Table, len(p.tables)), Sets: make([]plan.Set, len(s.Sets))}
	for id, set := range s.Sets {
		q.Sets[id] = p.Kept[set.Name].Set
	}
	var scans [2]plan.Source
	for at, pipe := range pipesOf(s) {
		scan, t := pipe.Scan.Scan, p.tables[at]
		scan.Table, q.Tables[at] = at, t.Table
		q.Tables[at].Admitted = t.Spooled && p.job.isCapped() // But for the cap, these rows might never have been read back.
		if at < len(scans) {
			scans[at].Scan = &scan
			continue
		}
		q.Sets[at] = s.Sets[at].Set
		q.Sets[at].Broadcast = &plan.Broadcast{Scan: scan, Pieces: t.Catalog.piecesFor(p.saved.Memory, split.Span{To: t.Rows}), Operators: pipe.Operators}
	}
	add := func(source plan.Source, operators []plan.Operator, sink plan.Sink) {
		q.Stages = append(q.Stages, plan.Stage{Source: source, Operators: operators, Sink: sink})
	}
	if s.Build != nil {
		q.Sets[flow.Own] = p.ownSet()
		add(scans[skew.Build], s.Build.Operators, plan.Sink{Fill: &plan.Fill{Set: flow.Own}})
	}
	if s.Probe != nil {
		add(scans[skew.Probe], slices.Concat(s.Probe.Operators, s.Paired), p.sink(PlanLookup, p.pairs()))
	}
	if s.Load != nil {
		add(plan.Source{Load: s.Load}, s.Loaded, p.sink(p.Plan, false))
	}
	if p.Plan == PlanShuffle {
		pipe, key, against := p.keyed(skew.Probe)
		q.Sets[flow.Passing] = plan.Set{
			Schema: pipe.Schema, Against: against, Key: key, Buckets: p.Progress.Set.Buckets, Side: skew.Probe,
			KeepsNull: p.unpaired(skew.Probe).Unmatched, Rows: p.passed(skew.Probe), RowBytes: p.Sides[skew.Probe].RowBytes,
		}
		add(scans[skew.Probe], pipe.Operators, plan.Sink{Fill: &plan.Fill{Set: flow.Passing}})
		add(plan.Source{Load: &plan.Load{Set: flow.Passing}}, s.Paired, p.sink(PlanShuffle, p.pairs()))
	}
	return q
}

// ownSet returns the one that the step fills. Each try at that has an epoch of its own, and so a name that is none of flow's.
func (p *step) ownSet() plan.Set {
	set := p.spec.Sets[flow.Own].Set
	set.Name, set.Buckets, set.Saved, set.Grids = -1-p.Progress.Epoch, p.Progress.Set.Buckets, true, p.Grids
	set.Combines, set.Codes, set.Rows, set.RowBytes = p.Combines, p.Codes, p.Held, p.Sides[skew.Build].RowBytes
	return set
}

// isOrdered reports whether the output's files have the rows in the order of a sort or of an input.
func (p *step) isOrdered(kind PlanKind) bool {
	return p.spec.Sorted || kind == PlanLookup && p.spec.Probe != nil && !p.tables[skew.Probe].Spooled && p.keepsOrder(kind)
}

func (p *step) sink(kind PlanKind, pairs bool) plan.Sink {
	if p.spec.Spool != nil {
		sink := *p.spec.Spool
		sink.Codec = p.SpoolCodec
		return plan.Sink{Spool: &sink}
	}
	out := &p.job.Output
	return plan.Sink{Write: &plan.Write{
		PartitionBy: p.job.PartitionBy, MaySort: p.divides() && !p.spec.Sorted, Ordered: p.isOrdered(kind), Regroup: pairs && !p.keepsOrder(kind),
		Codec: parquet.Codec(out.Codec), Plain: p.job.PlainEncoding, Unique: out.Unique, Repeated: out.Repeated, Metadata: out.Metadata, Unrounded: out.Unrounded, Into: p.job.Into,
	}}
}
