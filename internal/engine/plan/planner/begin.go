package planner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

// A sampler learns what the sizes in the footers do not show of a table.
type sampler func(ctx context.Context, j *job, in *table.Table, format *key.Format, t *tableState, ranks int) error

// readSample is the sampler that reads a few rows.
func readSample(ctx context.Context, _ *job, in *table.Table, format *key.Format, t *tableState, ranks int) error {
	looks, ctx := errgroup.WithContext(ctx)
	looks.Go(func() error { return in.Peek(ctx) })
	looks.Go(func() (err error) {
		t.Pilot, err = drawPilot(ctx, &scan.Table{Opener: in.Opener, Format: format}, &t.Catalog, ranks, 1)
		return err
	})
	return looks.Wait()
}

// begin checks the arguments and the inputs, and chooses the build side and the plan.
func begin(ctx context.Context, s *lockstep.Saved, sample sampler) (*planner, error) {
	p := &planner{saved: s, Progress: schedule.Progress{Ranks: s.Ranks}, Pace: pace{Slowdown: firstSlowdown}}
	j := &p.Job
	if err := exactjson.Unmarshal(s.Args, &j.Args); err != nil {
		return nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	if err := checkArgs(&j.Args, s.Ranks); err != nil {
		return nil, err
	}
	p.NamedCodec = j.Codec != "" && j.Codec != CodecAuto
	names := sources(&j.Args)
	if err := p.watchInputs(names); err != nil {
		return nil, err
	}
	inputs, err := inspect(ctx, names, s)
	if err != nil {
		return nil, err
	}
	// Every rank gets the job in every round, and none needs the lists.
	j.Left, j.Right, j.LeftList, j.RightList, j.Seed = names[left].String(), names[right].String(), nil, nil, rand.Uint64()
	j.Layout, err = newLayout(ctx, &j.Args, inputs)
	if err != nil {
		return nil, err
	}
	if err := checkWidth(inputs, s.Memory); err != nil {
		return nil, err
	}
	if j.Footers, err = fitFooters(inputs, s.Memory); err != nil {
		return nil, err
	}
	p.notes = inputNotes(inputs)
	p.notes["partition_columns"] = j.Layout.InPath
	if err := p.sampleTables(ctx, inputs, sample); err != nil {
		return nil, err
	}

	p.chooseBuildSide(inputs, 1.0/pilotWindows) // The rows between two of the pilot's windows may all pass.
	if p.checkFit() != nil && j.LeftWhere+j.RightWhere != "" {
		if err := p.chooseAgain(ctx, inputs); err != nil {
			return nil, err
		}
	}
	expected, err := p.limitOutput(ctx, inputs[0].Rows+inputs[0].Pruned+inputs[1].Rows+inputs[1].Pruned)
	if err != nil {
		return nil, err
	}
	p.choose()
	p.chooseEncodings(inputs, expected)
	return p, p.checkFit()
}

// chooseBuildSide chooses the table that takes less memory to hold. Until then Tables are the left and the right one.
// It allows for more rows passing a filter than the pilot sample shows, by doubt of the table.
func (p *planner) chooseBuildSide(inputs [2]*table.Table, doubt float64) {
	j, ranks := &p.Job, float64(p.ranks())
	var size [2]float64
	for i, in := range inputs {
		t, rows := &p.Tables[i], float64(in.Rows)
		most := rows
		t.SortedBy, t.Combines = in.SortedBy, i == right && !j.How.Pairs() && t.Pilot.repeats()
		if t.Combines {
			most = ranks * t.Pilot.mostDistinct(rows/ranks)
		}
		t.Held = min(rows*t.Pilot.passing(), most)
		most = min(rows*(t.Pilot.passing()+doubt), most)
		size[i] = plan.Footprint(most, in.Bytes*most/max(rows, 1))
		j.Rows[i], j.RowBytes[i], j.Passing[i] = in.Rows, in.Bytes/max(rows, 1), t.Pilot.passing()
	}
	j.BuildIsLeft = true
	if size[left] >= size[right] {
		p.swapSides()
	}
	p.startBuild()
}

// chooseAgain comes before a refusal, which must not rest on what a filter makes of the first rows of sorted files.
func (p *planner) chooseAgain(ctx context.Context, inputs [2]*table.Table) error {
	if !p.Job.BuildIsLeft {
		p.swapSides()
	}
	for i := range p.Tables {
		t := &p.Tables[i]
		if p.Job.Where(i) == "" {
			continue
		}
		if err := t.Pilot.recount(ctx, &t.Catalog); err != nil {
			return err
		}
	}
	p.chooseBuildSide(inputs, 0)
	return nil
}

// swapSides makes the build table the probe table. startBuild must follow.
func (p *planner) swapSides() {
	j := &p.Job
	j.BuildIsLeft = !j.BuildIsLeft
	slices.Reverse(p.Tables[:])
	slices.Reverse(j.Rows[:])
	slices.Reverse(j.RowBytes[:])
	slices.Reverse(j.Passing[:])
}

// startBuild sets all that follows from which table is held.
func (p *planner) startBuild() {
	j, build := &p.Job, &p.Tables[skew.Build]
	build.WholeFiles, p.Tables[skew.Probe].WholeFiles = true, false
	j.Combines, j.Held, j.Outgrown, j.SortedBy = build.Combines, build.Held, 0, ""
	if j.Writes(skew.Probe) {
		j.SortedBy = p.Tables[skew.Probe].SortedBy
	}
	p.Estimates, p.Spread = plan.Sample{Output: j.Passed(skew.Probe) * j.Passing[skew.Build]}, skew.Spread{}
	p.attend()
	p.NeedsSampling = p.canSample()
}

func checkArgs(a *Args, ranks int) error {
	switch {
	case !slices.Contains([]Compression{"", CompressAuto, CompressOn, CompressOff}, a.Compress):
		return fmt.Errorf("%q is no choice of shuffle compression: use auto, on or off", a.Compress)
	case !slices.Contains([]PlanKind{"", PlanAuto, PlanShuffle, PlanLookup}, a.Plan):
		return fmt.Errorf("there is no plan %q: use auto, shuffle or lookup", a.Plan)
	case !slices.Contains([]Kind{"", Inner, Left, Right, Full, Semi, Anti}, a.How):
		return fmt.Errorf("there is no %q join: use inner, left, right, full, semi or anti", a.How)
	case !slices.Contains([]parquet.Codec{"", CodecAuto, parquet.Snappy, parquet.Zstd, parquet.Uncompressed}, parquet.Codec(a.Codec)):
		return fmt.Errorf("there is no codec %q: use auto, snappy, zstd or none", a.Codec)
	case ranks > skew.MaxRanks:
		return fmt.Errorf("a join can use at most %d workers", skew.MaxRanks)
	}
	return nil
}

// sampleTables sets Tables to the left and the right table, unread but for what sample learns of them.
func (p *planner) sampleTables(ctx context.Context, inputs [2]*table.Table, sample sampler) error {
	formats, err := p.Job.Formats(inputs[left].Schema, inputs[right].Schema)
	if err != nil {
		return err
	}
	looks, ctx := errgroup.WithContext(ctx)
	for i, in := range inputs {
		looks.Go(func() error {
			p.Tables[i], p.Job.Keys[i] = newTableState(in, formats[i].Fields), formats[i].Fields
			p.Tables[i].KeyIsWritten = slices.ContainsFunc(p.Job.Layout.Given(i), func(field int) bool { return slices.Contains(formats[i].Fields, field) })
			return sample(ctx, &p.Job, in, formats[i], &p.Tables[i], p.ranks())
		})
	}
	return looks.Wait()
}
