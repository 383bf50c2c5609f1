package planner

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/fit"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// begin makes the query, and checks it and its inputs. The job has no step yet.
func (f Front) begin(ctx context.Context, s *lockstep.Saved) (*job, *flow.Node, error) {
	q, err := f.Query(ctx, s)
	if err != nil {
		return nil, nil, err
	}
	if q.Into != "" {
		if len(q.PartitionBy) > 0 {
			return nil, nil, errors.New("a table has its own partitions: leave out partition_by")
		}
		q.PartitionBy = fit.Directories(q.Into)
	}
	j := newJob(s)
	j.front, j.Setting.Guarded = f, q.Guarded
	j.Setting.Options, j.Setting.Seed, j.plan.Notes = q.Options, rand.Uint64(), inputNotes(q.Tables)
	var sources []listing.Source
	for number, t := range q.Tables {
		j.Tables[number], sources = t, append(sources, t.in.Source)
		if n := find([]*flow.Node{q.Root}, func(n *flow.Node) bool { return n.Scan != nil && n.Scan.Table == number }); n != nil {
			t.Partial, n.Scan.Files = t.Partial || n.Scan.Members != nil && !t.Estimated, len(t.Catalog.Files)
		}
	}
	j.Reaches, err = WatchInputs(s, sources, q.PartitionBy)
	if err := cmp.Or(q.Check(s.Ranks), err, j.describeOutputs(ctx, q), j.checkTables()); err != nil {
		return nil, nil, err
	}
	for _, t := range q.Tables {
		t.in.FitFooters(s.Memory)
	}
	j.fitFooters()
	if len(q.PartitionBy) > 0 { // A sorted output cannot be sorted again if its files turn out too many.
		keys, err := q.partitionKeys(fieldsOf(q.Root.Schema))
		if err != nil {
			return nil, nil, err
		}
		q.Root = q.Root.SortedFirstBy(keys)
	}
	if q.Wider != nil {
		q.Root = q.Root.Unless(q.Wider.Misfit)
	}
	if j.Mirror, err = exactjson.Marshal(q.Mirror); err != nil {
		return nil, nil, err
	}
	j.Totals.Sides = [2]string{RightTable, LeftTable}
	if counted := find([]*flow.Node{q.Root}, func(n *flow.Node) bool { return n.Join != nil && n.Join.Counted }); counted != nil {
		j.Totals.Counted = true
		for side, in := range counted.Inputs {
			j.Totals.Sides[side] = q.Tables[find(counted.Inputs[side:side+1], func(n *flow.Node) bool { return n.Scan != nil }).Scan.Table].name
			j.Totals.expected[side] = int64(in.Rows)
		}
	}
	only := onlyJoin(q.Root)
	looks, looking := errgroup.WithContext(ctx)
	for _, t := range q.Tables {
		t.list() // Its files now say whether their footers are large.
		looks.Go(func() error {
			for field := 0; only == nil && field < len(t.Fields); field++ { // Later steps have no footers.
				t.clustered(field)
			}
			err := t.peek(looking)
			for field := 0; only == nil && plan.IsSlowLink(s.LinkRate) && field < len(t.Fields); field++ { // Nor have they the sample.
				t.codes(field)
			}
			return err
		})
	}
	looks.Go(func() error { return j.limitOutput(looking, q, only) })
	return j, q.Root, looks.Wait()
}

func (j *job) describeOutputs(ctx context.Context, q *Query) error {
	err := j.describeOutput(ctx, q, &j.Setting.Output)
	if err != nil || q.Wider == nil {
		return err
	}
	return j.describeOutput(ctx, &Query{Options: q.Options, Root: q.Root.Inputs[0], Columns: q.Wider.Columns}, &j.Wider)
}

// describeOutput checks the output's partition columns, and settles the metadata under which its values mean what they did.
func (j *job) describeOutput(ctx context.Context, q *Query, out *output) error {
	schema, err := columnar.ParseSchema(q.Root.Schema)
	if err != nil {
		return err
	}
	if out.Schema = q.Root.Schema; q.Into != "" {
		return checkFit(schema, q)
	}
	files, err := hive.NewLayout(schema, q.PartitionBy)
	if err != nil {
		return err
	}
	columns := make([]*annotation.Column, len(schema.Fields))
	for i := range columns {
		columns[i] = cmp.Or(q.Columns[i], annotation.Plain)
	}
	unrounded, err := annotation.UnroundedLeaves(ctx, schema, columns)
	if err != nil {
		return err
	}
	for _, leaf := range unrounded {
		out.Unrounded = append(out.Unrounded, plan.Unrounded(leaf))
	}
	inPath := map[string]*annotation.Column{}
	for _, i := range files.InPath {
		inPath[schema.Fields[i].Name] = columns[i]
		if err := columns[i].CheckInPath(&schema.Leaves[schema.Fields[i].First]); err != nil {
			return err
		}
	}
	var stored []*annotation.Column
	for _, i := range files.InFiles {
		stored = append(stored, columns[i])
	}
	j.plan.Notes["partition_columns"] = files.Columns()
	if out.Metadata, err = annotation.Metadata(files.Stored, stored); err != nil {
		return err
	}
	annotation.NotePartitions(out.Metadata, inPath)
	return nil
}
