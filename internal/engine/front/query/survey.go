package query

import (
	"context"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/optimize"
	"lockstep/internal/engine/plan"
)

// A scan's sample is the first rows of some row groups. That many show how many keys a table has, up to about 100 million.
const (
	sampleRows   = 1 << 16
	sampleGroups = 8
	sampleBytes  = 256 * plan.MiB // of all scans together
	readsAtOnce  = 64
)

// survey returns a table for each scan, without the row groups that its filter rules out, and tells the scans what those hold.
func survey(ctx context.Context, tables map[string]*table.Table, scans []*optimize.Scan) (pruned []*table.Table, err error) {
	for _, s := range scans {
		t := tables[s.Table].Clone()
		for _, field := range s.Sampled {
			if err := t.Conflict(field); err != nil {
				return nil, err
			}
		}
		if err := prune(ctx, t, s.Filter); err != nil {
			return nil, err
		}
		if s.Enough > 0 {
			t.KeepFirst(s.Enough)
		}
		pruned = append(pruned, t)
	}
	if err := narrow(ctx, tables, scans, pruned); err != nil {
		return nil, err
	}
	var windows []func(context.Context) error
	for i, s := range scans {
		t := pruned[i]
		groups, err := spread(ctx, t)
		if err != nil {
			return nil, err
		}
		s.Rows, s.FieldBytes = float64(t.Rows), fieldBytes(groups)
		if len(s.Sampled) == 0 {
			continue
		}
		s.Sample = make([]*columnar.Batch, len(groups))
		for i, g := range groups {
			windows = append(windows, func(ctx context.Context) (err error) {
				s.Sample[i], err = t.FirstRows(ctx, g.file, g.Group, s.Sampled,
					parquet.ReadOptions{BatchRows: sampleRows / len(groups), BatchBytes: sampleBytes / len(scans) / len(groups), Window: plan.MiB})
				return err
			})
		}
	}
	return pruned, sideBySide(ctx, windows)
}

func sideBySide(ctx context.Context, all []func(context.Context) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, read := range all {
		reads.Go(func() error { return read(ctx) })
	}
	return reads.Wait()
}

func prune(ctx context.Context, t *table.Table, filter *expr.Expr) error {
	if filter == nil {
		return nil
	}
	pruner, err := expr.NewPruner(filter, t.Schema)
	if err != nil {
		return err
	}
	return t.Prune(ctx, func(groups int, of table.Bounded) []bool { return pruner.MayPass(groups, expr.StatisticsOf(of)) })
}

type rowGroup struct {
	parquet.Group
	file  *table.DataFile
	weigh func(field int) int64
}

// spread returns the row groups that have the middle rows of some equal parts of a table.
func spread(ctx context.Context, t *table.Table) (groups []rowGroup, _ error) {
	middlesBefore := func(row int64) int64 { return (2*sampleGroups*row + t.Rows) / (2 * t.Rows) }
	var row int64
	for i, f := range t.Files {
		for _, g := range f.Groups {
			if row += g.Rows; middlesBefore(row) == middlesBefore(row-g.Rows) && !isFirstOfGzip(f, g, groups) || f.Text.IsFar(g.First) {
				continue
			}
			weigh, err := t.Weigher(ctx, &t.Files[i], g)
			if err != nil {
				return nil, err
			}
			groups = append(groups, rowGroup{g, &t.Files[i], weigh})
		}
	}
	return groups, nil
}

// isFirstOfGzip picks the groups that stand in for those which take long to reach.
func isFirstOfGzip(f table.DataFile, g parquet.Group, picked []rowGroup) bool {
	return f.Text.Sequential() && g.First == 0 && len(picked) < sampleGroups
}

func fieldBytes(groups []rowGroup) func(field int) float64 {
	return func(field int) float64 {
		var rows, bytes int64
		for _, g := range groups {
			rows, bytes = rows+g.Rows, bytes+g.weigh(field)
		}
		if bytes == 0 { // A partition column is in no file.
			return 8
		}
		return float64(bytes) / float64(rows)
	}
}
