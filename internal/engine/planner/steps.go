package planner

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/op/spool"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// spec returns the step that is under way. After the query's last comes one that scans no rows, in case the output needs its empty file.
func (j *job) spec() *flow.Step {
	if j.flow.Step != nil {
		return j.flow.Step
	}
	schema := j.Setting.Output.Schema
	scan := flow.Scan{Scan: plan.Scan{Table: -1, Fields: upTo(len(fieldsOf(schema).Fields))}}
	return &flow.Step{Probe: &flow.Pipe{Scan: scan, Schema: schema}, Sets: make([]flow.Set, flow.Passing+1), Schema: schema}
}

// pipesOf yields those of a step, each with its table's place in the plan.Query: the build table, the probe table, and then by set.
func pipesOf(s *flow.Step) iter.Seq2[int, *flow.Pipe] {
	return func(yield func(int, *flow.Pipe) bool) {
		pipes := []*flow.Pipe{skew.Build: s.Build, skew.Probe: s.Probe}
		for _, set := range s.Sets[len(pipes):] {
			pipes = append(pipes, set.BroadcastPipe)
		}
		for at, pipe := range pipes {
			if pipe != nil && !yield(at, pipe) {
				return
			}
		}
	}
}

// link gives a step what it shares with the job.
func (j *job) link(p *step, spec *flow.Step) {
	p.job, p.saved, p.spec, p.tables = &j.Setting, j.Setting.saved, spec, slices.Repeat([]*Table{{}}, len(spec.Sets))
	for at, pipe := range pipesOf(spec) {
		p.tables[at] = cmp.Or(p.Spools[at], j.Tables[pipe.Scan.Table])
	}
	for side := range p.Sides {
		p.Sides[side].table = p.tables[side]
	}
}

// beginStep makes the flow's step the job's. It opens the spools that the step reads, and draws its pilot samples.
func (j *job) beginStep(ctx context.Context) error {
	spec, last := j.spec(), j.Step
	if j.Wider.Schema != nil && spec.Spool == nil && bytes.Equal(spec.Schema, j.Wider.Schema) {
		j.Setting.Output, j.Wider = j.Wider, output{}
	}
	p := &step{Spools: map[int]*Table{}, Kept: map[int]keptSet{}, After: j.Setting.saved.Round}
	p.Pace.Slowdown = cmp.Or(j.Totals.Speeds[spec.Label].Slowdown, firstSlowdown)
	if last != nil {
		p.Progress, p.Position = last.Progress, last.Position+last.Sides[skew.Probe].Rows+int64(last.Progress.Set.Buckets)+1
		p.Progress.Restart()
		for _, set := range spec.Sets {
			if kept, ok := last.Kept[set.Name]; ok {
				p.Kept[set.Name] = kept
			}
		}
	}
	if err := j.openSpools(ctx, p, spec); err != nil {
		return err
	}
	j.link(p, spec)
	if err := p.sample(ctx); err != nil {
		return err
	}
	j.Step, j.LaterRows, j.LaterSeconds = p, 0, map[string]float64{}
	if p.begin(j.expected); j.flow.Step == nil {
		p.Phase = finishing
		return nil
	}
	guarded := j.Setting.Guarded && j.Totals.Sides[skew.Build] == LeftTable
	p.Progress.Shape.Dispensable = spec.Load == nil && spec.Tally[skew.Build] == plan.Unpaired{Matched: true, Unmatched: true} && !guarded
	if why := p.foreseenShortage(); why != nil {
		if err := j.flow.GiveUp(*why, j.Setting.room()); err != nil {
			return lockstep.Fatal(err)
		}
		return j.beginStep(ctx)
	}
	// An estimate may call for more than there is room for. If the truth does, that step says so.
	steps, _ := j.foresee()
	for _, later := range steps[1:] {
		j.LaterRows += later.rows
		j.LaterSeconds[later.spec.Label] += later.effort.seconds
	}
	return nil
}

func (j *job) openSpools(ctx context.Context, p *step, spec *flow.Step) error {
	opening, ctx := errgroup.WithContext(ctx)
	for at, pipe := range pipesOf(spec) {
		scan, t := &pipe.Scan, &Table{}
		if j.Tables[scan.Table] != nil {
			continue
		}
		if p.Spools[at] = t; j.flow.Step == nil {
			t.Schema = spec.Schema
			continue
		}
		schema := fieldsOf(j.scanOf(scan.Table).Schema)
		opening.Go(func() error {
			in, err := spool.Open(ctx, j.Spools[scan.Table], schema, scan.Part, scan.Span)
			if err == nil {
				err = t.choose(ctx, in, schema, scan.Fields)
			}
			t.URL, t.Spooled = "the rows of an earlier step", true
			return err
		})
	}
	return opening.Wait()
}

// scanOf returns a node that has yet to scan a table or a spool, if there is one.
func (j *job) scanOf(number int) *flow.Node {
	for _, target := range append([]*flow.Target{&j.flow.Output}, j.flow.Spools...) {
		if n := find(target.Branches, func(n *flow.Node) bool { return n.Scan != nil && n.Scan.Table == number }); n != nil {
			return n
		}
	}
	return nil
}

// find returns the first node of some trees that is wanted, or nil.
func find(trees []*flow.Node, wanted func(*flow.Node) bool) *flow.Node {
	for _, n := range trees {
		if wanted(n) {
			return n
		}
		if found := find(n.Inputs, wanted); found != nil {
			return found
		}
	}
	return nil
}

// endStep checks that a finished step adds up, and has the flow go on from what it has made.
func (j *job) endStep(ctx context.Context) error {
	p, spec := j.Step, j.flow.Step
	if err := p.Progress.Check([2]plan.Table{p.tables[skew.Build].Table, p.tables[skew.Probe].Table}); p.mustRead() && err != nil {
		return lockstep.Fatal(err)
	}
	var made []flow.Size
	switch {
	case spec.Spool != nil:
		parts, err := spool.Sizes(ctx, p.Progress.Spooled, max(spec.Spool.Parts, 1))
		if err != nil {
			return err
		}
		var all spilled
		for _, part := range parts {
			made = append(made, flow.Size{Rows: float64(part.Rows), RowBytes: float64(part.Bytes) / float64(max(part.Rows, 1))})
			all.add(part.Rows, part.Stored)
		}
		if all.Rows != p.Progress.Written {
			return lockstep.Fatal(fmt.Errorf("a step gave %d rows, but the store has %d of them", p.Progress.Written, all.Rows))
		}
		if j.Spools[spec.Into] = append(j.Spools[spec.Into], p.Progress.Spooled...); spec.Spills {
			j.Totals.Spilled.add(all.Rows, all.Bytes)
		}
	case p.writesOutput():
		j.Setting.Output.Written += p.Progress.Written
	default:
		p.Kept = maps.Collect(maps.All(p.Kept)) // gob makes an empty map nil
		p.Kept[spec.Sets[flow.Own].Name] = keptSet{p.ownSet(), p.Progress.Set, p.Progress.Set.Footprint()}
	}
	j.Totals.add(p)
	j.Totals.Unordered = j.Totals.Unordered || j.flow.Resorted
	if err := j.flow.Done(made, j.Setting.room()); err != nil {
		return lockstep.Fatal(err)
	}
	maps.DeleteFunc(j.Tables, func(number int, _ *Table) bool { return j.scanOf(number) == nil })
	maps.DeleteFunc(j.Spools, func(number int, _ [][]byte) bool { return j.scanOf(number) == nil })
	if j.flow.Step == nil && j.Totals.Counted && j.front.Guard != nil {
		return lockstep.Fatal(j.front.Guard(ctx, j.Setting.saved, j.counts()))
	}
	return nil
}

func (j *job) counts() Counts {
	t := &j.Totals
	c := Counts{Left: t.Outcomes[skew.Probe], Right: t.Outcomes[skew.Build], Written: j.Setting.Output.Written}
	if t.Sides[skew.Build] == LeftTable {
		c.Left, c.Right = c.Right, c.Left
	}
	return c
}

// fieldsOf reads a schema that flow has checked or made.
func fieldsOf(schema []byte) *columnar.Schema {
	s, _ := columnar.ParseSchema(schema)
	return s
}

func upTo(n int) []int { return slices.Collect(plan.Below(n).All) }
