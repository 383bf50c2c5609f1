package planner

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// A join is these stages, where B is the build table and P the probe table:
//
//	scan B -> fill held
//	scan P -> lookup held -> project -> write
//	load held, only some -> project -> write       if the output has build rows by themselves
//	scan P -> fill passing                         in a shuffle, these two
//	load passing -> lookup held -> project -> write
//
// A shuffle has the second too, since a lookup may have given way to it.
const heldSet, passingSet plan.SetID = 0, 1

func (j *job) stages() schedule.Stages {
	s := schedule.Stages{Fill: 0, Lookup: 1, Decide: plan.NoStage, Send: 2, Join: 3, Held: heldSet, Passing: passingSet}
	if j.Unpaired(skew.Build).Any() {
		s.Decide, s.Send, s.Join = 2, 3, 4
	}
	return s
}

// tables returns those of the query, by skew.Side.
func (j *job) tables() (tables [2]plan.Table) {
	for side := range skew.Side(len(tables)) {
		tables[side] = plan.Table{URL: j.URL(side), Rows: j.Rows[side], RowBytes: j.RowBytes[side], Schema: j.Layout.Tables[j.Which(side)], Own: j.Layout.Own[j.Which(side)]}
	}
	return tables
}

// query returns the join as the workers know it.
func (p *planner) query() (plan.Query, error) {
	j, tables := &p.Job, p.Job.tables()
	joins, err := j.joins()
	fill := func(set plan.SetID) plan.Sink { return plan.Sink{Fill: &plan.Fill{Set: set}} }
	held := p.set(skew.Build)
	held.Saved, held.Grids, held.Combines, held.Held, held.Rows = true, p.Grids, j.Combines, j.held(), j.Held
	q := plan.Query{Seed: j.Seed, Tables: tables[:], Sets: []plan.Set{heldSet: held}, Stages: []plan.Stage{
		{Source: j.scan(skew.Build), Sink: fill(heldSet)},
		{Source: j.scan(skew.Probe), Operators: joins, Sink: j.write(PlanLookup, j.How.Pairs())},
	}}
	if alone := j.Unpaired(skew.Build); alone.Any() {
		q.Stages = append(q.Stages, plan.Stage{
			Source:    plan.Source{Load: &plan.Load{Set: heldSet, Only: alone}},
			Operators: []plan.Operator{j.project(plan.Null, 0)}, Sink: j.write(p.Plan, false),
		})
	}
	if p.Plan == PlanShuffle {
		q.Sets = append(q.Sets, p.set(skew.Probe))
		q.Stages = append(q.Stages,
			plan.Stage{Source: j.scan(skew.Probe), Sink: fill(passingSet)},
			plan.Stage{Source: plan.Source{Load: &plan.Load{Set: passingSet}}, Operators: joins, Sink: j.write(PlanShuffle, j.How.Pairs())})
	}
	return q, err
}

func (p *planner) set(side skew.Side) plan.Set {
	j := &p.Job
	read := func(side skew.Side) *columnar.Schema {
		whole, _ := columnar.ParseSchema(j.Layout.Tables[j.Which(side)]) // joins reports an error
		return whole.Select(j.Layout.Read[j.Which(side)]...)
	}
	return plan.Set{
		Name: -1 - p.Progress.Epoch, Schema: read(side).Marshal(), Against: read(side.Other()).Select(j.Keys[j.Which(side.Other())]...).Marshal(),
		Key: j.Keys[j.Which(side)], Buckets: p.Progress.Set.Buckets, Side: side,
		KeepsNull: j.Unpaired(side).Unmatched, Rows: j.Passed(side), RowBytes: j.RowBytes[side],
	}
}

// held returns the fields of the build table that the output has.
func (j *job) held() []int { return j.Layout.Given(j.Which(skew.Build)) }

func (j *job) scan(side skew.Side) plan.Source {
	return plan.Source{Scan: &plan.Scan{Table: int(side), Fields: j.Layout.Read[j.Which(side)], Where: j.Where(j.Which(side))}}
}

// joins returns the operators that make rows of the output from probe rows.
func (j *job) joins() ([]plan.Operator, error) {
	var read [2]*columnar.Schema
	for side := range skew.Side(len(read)) {
		whole, err := columnar.ParseSchema(j.Layout.Tables[j.Which(side)])
		if err != nil {
			return nil, err
		}
		read[side] = whole.Select(j.Layout.Read[j.Which(side)]...)
	}
	found, partners := read[skew.Probe], plan.Null
	if j.How.Pairs() {
		found, partners = found.Concat(read[skew.Build].Select(j.held()...)), len(found.Fields)
	}
	lookup := &plan.Lookup{Set: heldSet, Key: j.Keys[j.Which(skew.Probe)], Pairs: j.How.Pairs(), Alone: j.Unpaired(skew.Probe)}
	return []plan.Operator{{Schema: found.Marshal(), Lookup: lookup}, j.project(0, partners)}, nil
}

// project returns the operator that makes the output of rows in which the probe table's fields and the held ones begin at some
// places, or are plan.Null. A full join's key comes from the probe row if there is one.
func (j *job) project(probeAt, heldAt int) plan.Operator {
	fields, held := slices.Repeat([]int{plan.Null}, len(j.Layout.Origins)), j.held()
	for i, origin := range j.Layout.Origins {
		if from := leftRight(j, origin); probeAt != plan.Null && from[skew.Probe] != noField {
			fields[i] = probeAt + from[skew.Probe]
		} else if place, ok := slices.BinarySearch(held, from[skew.Build]); ok && heldAt != plan.Null {
			fields[i] = heldAt + place
		}
	}
	return plan.Operator{Schema: j.Layout.Output, Project: &plan.Project{Fields: fields}}
}

func (j *job) write(kind PlanKind, pairs bool) plan.Sink {
	return plan.Sink{Write: &plan.Write{
		PartitionBy: j.PartitionBy, Ordered: kind == PlanLookup && j.KeepsOrder(kind), Regroup: pairs && !j.KeepsOrder(kind),
		Codec: parquet.Codec(j.Codec), Plain: j.PlainEncoding, Unique: j.Unique, Metadata: j.Layout.Metadata,
	}}
}
