package query

import (
	"context"
	"maps"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/optimize"
	"lockstep/internal/engine/plan"
)

// A source is read whole if it has at most sourceRows in sourceGroups, and the table that it may narrow has tableToASourceRow times as many in several.
// Its keys are used if at most mostKeys differ. More would leave few row groups without one. See journal/sideways.md.
const (
	sourceRows, sourceGroups, sourceBytes = 1 << 17, 16, 64 * plan.MiB // the last of all scans together
	tableToASourceRow, mostKeys           = 16, 1 << 12
)

// narrow replaces the tables of some scans with ones that also lack the row groups in which no key of a small source can be.
func narrow(ctx context.Context, whole map[string]*table.Table, scans []*optimize.Scan, tables []*table.Table) error {
	var reads []func(context.Context) error
	conditions := make([][]*expr.Expr, len(scans))
	for i, s := range scans {
		conditions[i] = make([]*expr.Expr, len(s.Sources))
		for n, source := range s.Sources {
			from := tables[slices.Index(scans, source.From)]
			if s.Enough > 0 || from.IsText() || from.Rows > sourceRows || groupsOf(from) > sourceGroups || tableToASourceRow*from.Rows > tables[i].Rows || groupsOf(tables[i]) < 2 {
				continue
			}
			reads = append(reads, func(ctx context.Context) (err error) {
				conditions[i][n], err = among(ctx, source, from, sourceBytes/min(len(reads), readsAtOnce))
				return err
			})
		}
	}
	if err := sideBySide(ctx, reads); err != nil {
		return err
	}
	for i, s := range scans {
		known := slices.DeleteFunc(conditions[i], func(e *expr.Expr) bool { return e == nil })
		if len(known) == 0 {
			continue
		}
		t := whole[s.Table].Clone() // None can be pruned twice.
		if err := prune(ctx, t, expr.And(append(s.Filter.Conjuncts(), known...)...)); err != nil {
			return err
		}
		if t.Rows < tables[i].Rows {
			tables[i], s.Narrowed = t, known
		}
	}
	return nil
}

func groupsOf(t *table.Table) (n int) {
	for _, f := range t.Files {
		n += len(f.Groups)
	}
	return n
}

// among returns the condition that a source's Value is one of its keys, or nil if those are too many or cannot all be had in so many bytes at a time.
func among(ctx context.Context, s optimize.Source, from *table.Table, room int) (*expr.Expr, error) {
	fields := (&expr.Expr{Args: []*expr.Expr{s.Key, s.From.Filter}}).Columns()
	compile := func(e *expr.Expr) (*expr.Evaluator, error) {
		return expr.Compile(e.MapColumns(func(field int) int { return slices.Index(fields, field) }), from.Schema.Select(fields...))
	}
	spelled, err := expr.Cast(s.Key, expr.Type{Kind: expr.Varchar})
	if err != nil {
		return nil, err
	}
	key, err := compile(spelled)
	if err != nil {
		return nil, err
	}
	passes, err := compile(expr.And(append(s.From.Filter.Conjuncts(), expr.IsKnown(s.Key))...))
	if err != nil {
		return nil, err
	}
	keys, texts := map[string]bool{}, columnar.NewBatch(columnar.SchemaOf(spelled.Type.Field("key")))
	for i, f := range from.Files {
		for _, g := range f.Groups {
			b, err := from.FirstRows(ctx, &from.Files[i], g, fields, parquet.ReadOptions{BatchRows: sourceRows, BatchBytes: room, Window: plan.MiB})
			if err != nil || int64(b.Rows()) != g.Rows {
				return nil, err
			}
			texts.Reset()
			rows, failure := passes.Select(nil, b, expr.All(b.Rows()))
			if failure != nil || key.Eval(texts.Columns, b, rows) != nil {
				return nil, nil //nolint:nilerr // It is for the job to find, if it reads that row.
			}
			for row := range rows {
				if keys[string(texts.Columns[0].Bytes(row))] = true; len(keys) > mostKeys {
					return nil, nil
				}
			}
		}
	}
	list := []*expr.Expr{s.Value}
	for _, text := range slices.Sorted(maps.Keys(keys)) {
		value, err := expr.Cast(expr.String(text), s.Key.Type)
		if err != nil {
			return nil, err
		}
		list = append(list, value)
	}
	if len(keys) == 0 {
		return expr.Bool(false), nil
	}
	return expr.Call(expr.OpIn, list...)
}
