// Package join is the front end of a join. It makes a query for the planner of a join's Args.
//
//	args.go       the arguments, kind.go the kinds of join, and spellings.go the ways to write the same ones
//	join.go       opens the tables, and makes the query
//	keys.go       settles the keys, and layout.go the columns
//	guard.go      fails a join that is not as expected, and examples.go finds keys that show why
package join

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
	"lockstep/store"
)

var front = planner.Front{Query: prepare, Guard: checkGuard}

// Inputs is the join's lockstep.Program.Inputs. It names the files of both tables.
func Inputs(ctx context.Context, encoded []byte) ([]lockstep.Input, any, error) {
	var args Args
	if err := exactjson.Unmarshal(encoded, &args); err != nil {
		return nil, nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	return planner.List(ctx, args.sources())
}

// Plan is the join's lockstep.Program.Plan. Only a plain function counts as a part of the library, which any build of that may run.
func Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return front.Plan(ctx, s)
}

// Replan is the join's lockstep.Program.Replan.
func Replan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return front.Replan(ctx, s)
}

// Ahead is the join's lockstep.Program.Ahead. Only a join that reads all rows and columns fetches its files whole.
func Ahead(s *lockstep.Saved) []store.Object {
	var a Args
	if exactjson.Unmarshal(s.Args, &a) != nil || !a.How.Pairs() || a.LeftColumns != nil || a.RightColumns != nil || a.LeftWhere+a.RightWhere != "" {
		return nil
	}
	return planner.Ahead(s)
}

// Forecast is the join's lockstep.Program.Forecast.
func Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	return front.Forecast(ctx, s)
}

func (a *Args) sources() []listing.Source {
	return []listing.Source{
		left:  {URL: a.Left, List: a.LeftList},
		right: {URL: a.Right, List: a.RightList},
	}
}

func (a *Args) options() planner.Options {
	return planner.Options{
		PartitionBy: a.PartitionBy, Plan: a.Plan, Codec: a.Codec, PlainEncoding: a.PlainEncoding, AnyOrder: a.AnyOrder, MinRounds: a.MinRounds, Compress: a.Compress, Into: a.Into,
	}
}

func (a *Args) guard() guard { return guard{a.How, a.Expect, a.MinMatched} }

// prepare makes a query of the Args.
func prepare(ctx context.Context, s *lockstep.Saved) (*planner.Query, error) {
	a, l, err := openJoin(ctx, s)
	if err != nil {
		return nil, err
	}
	both := l.operands()
	both[right].KeysOnly = !a.How.Pairs()
	build, err := planner.ChooseBuildSide(ctx, s, [2]*planner.Operand{&both[left].Operand, &both[right].Operand})
	q := &planner.Query{Options: a.options(), Root: joinTree(a.How, l, &both, build), Tables: l.tables[:], Columns: l.columns, Guarded: a.Expect != "" || a.MinMatched > 0}
	if err == nil && a.Expect == ManyToOne && !a.How.Pairs() {
		q.Root, err = withSurplus(q.Root, l, &both)
	} else {
		q.Mirror = joinTree(a.How, l, &both, 1-build)
	}
	return q, err
}

// openJoin checks the arguments, and reads the tables' footers.
func openJoin(ctx context.Context, s *lockstep.Saved) (*Args, *layout, error) {
	var a Args
	if err := exactjson.Unmarshal(s.Args, &a); err != nil {
		return nil, nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	if !slices.Contains([]Kind{"", Inner, Left, Right, Full, Semi, Anti}, a.How) {
		return nil, nil, fmt.Errorf("there is no %q join: use inner, left, right, full, semi or anti", a.How)
	}
	options := a.options()
	_, err := planner.WatchInputs(s, a.sources(), a.PartitionBy) // These need no footer, so they come first.
	if err := cmp.Or(options.Check(s.Ranks), a.guard().check(), err); err != nil {
		return nil, nil, err
	}
	opened, err := planner.Open(ctx, s, a.sources())
	if err != nil {
		return nil, nil, err
	}
	l, err := newLayout(ctx, &a, [2]*table.Table(opened))
	return &a, &l, err
}

// joinTree returns a join as flow takes it. build is left or right.
func joinTree(how Kind, l *layout, both *[2]operand, build int) *flow.Node {
	j := &flow.Join{Held: slices.Compact(l.given(build)), Pairs: how.Pairs(), Counted: true}
	n := &flow.Node{Schema: l.output.Marshal(), Join: j}
	if j.Pairs {
		n.Rows = both[1-build].Passed() * both[build].Passing()
	}
	for side, which := range [2]int{skew.Build: build, skew.Probe: 1 - build} {
		o := &both[which]
		in := o.node()
		n.Inputs, j.Keys[side], j.Alone[side] = append(n.Inputs, in), o.Key, how.Unpaired()[which]
		if j.Alone[side].Any() {
			n.Rows = max(n.Rows, in.Rows)
		}
		if j.Pairs || j.Alone[side].Any() {
			n.RowBytes += in.RowBytes
		}
	}
	// A full join's key comes from the probe row if there is one.
	for _, from := range l.origins {
		paired, alone := from[1-build], plan.Null
		if place, ok := slices.BinarySearch(j.Held, from[build]); ok {
			alone = place
		}
		if paired == noField && j.Pairs {
			paired = len(both[1-build].schema.Fields) + alone
		}
		j.Fields[skew.Probe], j.Fields[skew.Build] = append(j.Fields[skew.Probe], paired), append(j.Fields[skew.Build], alone)
	}
	return n
}

// An operand is the left or the right table of a join.
type operand struct {
	planner.Operand
	schema *columnar.Schema
	added  []*expr.Expr // its last fields, which are computed
}

// operands returns the left and the right one, with no samples yet.
func (l *layout) operands() (both [2]operand) {
	for i, t := range l.tables {
		o := operand{Operand: planner.Operand{Table: t, Scan: plan.Scan{Table: i, Fields: l.read[i], Where: l.where[i]}}, schema: l.schemas[i]}
		for _, k := range l.keys {
			value := l.onScan(k.values[i], i)
			if value.Op == expr.OpColumn && !slices.Contains(o.Key, value.Index) { // No field is in a key twice.
				o.Key = append(o.Key, value.Index)
			} else {
				o.Key = append(o.Key, o.add(value))
			}
		}
		both[i] = o
	}
	for i, o := range both {
		both[1-i].Against = o.schema.Select(o.Key...).Marshal()
	}
	return both
}

// onScan returns a value of a whole table as one of the fields that are read.
func (l *layout) onScan(value *expr.Expr, which int) *expr.Expr {
	return value.MapColumns(func(field int) int { return slices.Index(l.read[which], field) })
}

// node returns its rows as flow takes them.
func (o *operand) node() *flow.Node {
	const keyBytes = 16 // a guess
	n := &flow.Node{Schema: o.scanned().Marshal(), Size: flow.Size{Rows: o.Passed(), RowBytes: o.Table.RowBytes}, Scan: &flow.Scan{Scan: o.Scan, Read: float64(o.Table.Rows)}}
	if o.added == nil {
		return n
	}
	size := flow.Size{Rows: n.Rows, RowBytes: n.RowBytes + keyBytes*float64(len(o.added))}
	return &flow.Node{Schema: o.schema.Marshal(), Size: size, Inputs: []*flow.Node{n}, Map: &plan.Operator{Compute: o.values()}}
}
