package exec

import (
	"context"
	"slices"

	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// A columnMap is the layout in terms of leaf columns, as a worker needs it.
type columnMap struct {
	output *columnar.Schema
	files  *hive.Layout
	unique map[string]bool // the Job's, by name
	// held is the build columns that the output has, which are all that a partition
	// stores, and heldColumns are their places among those read.
	held        *columnar.Schema
	heldColumns []int
	// from has, for each output column and by skew.Side, its place among the
	// held columns and among the probe table's, or spec.NoField.
	from [][2]int
	// goesWithPartner says, for each output column, that it is a key of the probe table, and the same in all rows with one partner.
	goesWithPartner []bool
}

func newColumnMap(j *spec.Job, sources [2]*scan.Table) (*columnMap, error) {
	schema, err := columnar.ParseSchema(j.Layout.Output)
	if err != nil {
		return nil, err
	}
	build, heldFields := sources[skew.Build].Schema, j.Layout.Given(j.Which(skew.Build))
	w := &columnMap{output: schema, held: build.Select(heldFields...), unique: map[string]bool{}}
	for _, field := range j.Unique {
		w.unique[schema.Fields[field].Name] = true
	}
	for _, field := range heldFields {
		for column := build.Fields[field].First; column < build.Fields[field].End; column++ {
			w.heldColumns = append(w.heldColumns, column)
		}
	}
	for i, field := range schema.Fields {
		origins := spec.LeftRight(j, j.Layout.Origins[i])
		for leaf := range field.End - field.First {
			from := [2]int{spec.NoField, spec.NoField}
			if origins[skew.Build] != spec.NoField {
				from[skew.Build] = w.held.Fields[slices.Index(heldFields, origins[skew.Build])].First + leaf
			}
			if origins[skew.Probe] != spec.NoField {
				from[skew.Probe] = sources[skew.Probe].Schema.Fields[origins[skew.Probe]].First + leaf
			}
			// The padding is the partner of rows with any key. A decimal of no fixed width, or an INT96, has several spellings.
			l := &schema.Leaves[field.First+leaf]
			isKey := from[skew.Build] == spec.NoField && slices.Contains(sources[skew.Probe].Format.Fields, origins[skew.Probe])
			isSpelledOneWay := l.Physical != format.Int96 && (l.Kind != columnar.Decimal || l.Width > 0)
			w.from, w.goesWithPartner = append(w.from, from), append(w.goesWithPartner, isKey && isSpelledOneWay && !j.Unpaired(skew.Probe).Any())
		}
	}
	w.files, err = hive.NewLayout(schema, j.PartitionBy)
	return w, err
}

// An output is a file that a rank writes, or one for each directory, and the matchers that fill it.
type output struct {
	job      *spec.Job
	plan     spec.PlanKind
	sizes    *spec.Sizes
	columns  *columnMap
	matchers []*matcher
	files    *hive.Writer
}

// newOutput returns an output that lasts as long as ctx. If the probe table's order is
// kept, firstRow is where the file belongs in it.
func (s *step) newOutput(ctx context.Context, firstRow int64) *output {
	if !s.Job.KeepsOrder(s.Plan) || s.Plan != spec.PlanLookup {
		firstRow = -1
	}
	o := &output{job: &s.Job, plan: s.Plan, sizes: &s.Sizes, columns: s.columns, files: hive.NewWriter(ctx, s.round, s.columns.files, hive.Options{
		Position: firstRow, Room: directoriesRoom(&s.Job, &s.Sizes, s.round.Ranks(), s.round.Memory()), Streams: s.matchers(),
		WriteOptions: parquet.WriteOptions{Codec: parquet.Codec(s.Job.Codec), Plain: s.Job.PlainEncoding, Unique: s.columns.unique, GroupBytes: s.Sizes.GroupBytes, Metadata: s.Job.Layout.Metadata},
	})}
	for range s.matchers() {
		o.matchers = append(o.matchers, newMatcher(o, s.tables[skew.Probe].Schema))
	}
	return o
}

// directoriesRoom grows if the job was resumed with more memory. The round then keeps its plan,
// in whose room it may have failed for its many small files.
func directoriesRoom(j *spec.Job, z *spec.Sizes, ranks int, memory int64) int {
	// The planner gives a partitioned output this part of the shared room, and no more than most.
	const part, most = 3, 256 * spec.MiB
	if z.Directories == 0 {
		return int(z.Directories)
	}
	now, _ := j.SharedRoom(ranks, memory)
	planned, _ := j.SharedRoom(ranks, z.PlannedFor)
	return int(max(z.Directories, min(z.Directories+(now-planned)/part, most)))
}

// match runs feed on all matchers at once, with some partners.
func (o *output) match(ctx context.Context, p *partners, feed func(context.Context, *matcher) error) error {
	running, ctx := errgroup.WithContext(ctx)
	for _, m := range o.matchers {
		m.use(p)
		running.Go(func() error {
			defer m.release()
			if err := feed(ctx, m); err != nil {
				return err
			}
			return m.stream.Flush()
		})
	}
	return running.Wait()
}

// commit finishes an output's files, and only then counts its rows.
func (s *step) commit(o *output) error {
	s.mark(spec.Matched)
	rows, err := o.files.Commit()
	if err != nil {
		return err
	}
	s.result.Written += rows
	for _, m := range o.matchers {
		s.result.Tables[skew.Probe].Add(&spec.RowCount{Received: m.received, Outcomes: spec.Outcomes{Unmatched: m.masks[0].rows, Matched: m.masks[1].rows}})
		s.result.Joined += m.joinedRows
	}
	s.mark(spec.Written)
	return nil
}

// writeEmpty writes the file that gives an empty result its schema.
func (s *step) writeEmpty(ctx context.Context) error {
	o := s.newOutput(ctx, 0)
	if err := o.files.WriteEmpty(); err != nil {
		return err
	}
	return s.commit(o)
}
