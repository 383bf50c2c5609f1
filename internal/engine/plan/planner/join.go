package planner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

// Inputs is the join's lockstep.Program.Inputs. It names the files of both tables.
func Inputs(ctx context.Context, encoded []byte) ([]lockstep.Input, any, error) {
	var args Args
	if err := exactjson.Unmarshal(encoded, &args); err != nil {
		return nil, nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	return List(ctx, args.sources())
}

// Plan is the join's lockstep.Program.Plan. Only a plain function counts as a part of the library, which any build of that may run.
func Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return Front(Join).Plan(ctx, s)
}

// Forecast is the join's lockstep.Program.Forecast.
func Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	return Front(Join).Forecast(ctx, s)
}

func (a *Args) sources() []listing.Source {
	return []listing.Source{
		left:  {URL: a.Left, List: a.LeftList},
		right: {URL: a.Right, List: a.RightList},
	}
}

func (a *Args) options() Options {
	return Options{a.PartitionBy, a.Plan, a.Codec, a.PlainEncoding, a.AnyOrder, a.MinRounds, a.Compress, a.Into}
}

func (a *Args) guard() guard { return guard{a.How, a.Expect, a.MinMatched} }

// Join is the Front whose arguments are Args.
func Join(ctx context.Context, s *lockstep.Saved) (*Query, error) {
	a, l, err := openJoin(ctx, s)
	if err != nil {
		return nil, err
	}
	both := l.operands()
	both[right].keysOnly = !a.How.Pairs()
	build, err := chooseBuildSide(ctx, s, &both)
	q := &Query{Options: a.options(), Root: joinTree(a.How, l, &both, build), Tables: l.tables[:], Columns: l.columns}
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
	_, err := watchInputs(s, a.sources(), a.PartitionBy) // These need no footer, so they come first.
	if err := cmp.Or(options.check(s.Ranks), a.guard().check(), err); err != nil {
		return nil, nil, err
	}
	opened, err := Open(ctx, s, a.sources())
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
		n.Rows = both[1-build].passed() * both[build].pilot.passing()
	}
	for side, which := range [2]int{skew.Build: build, skew.Probe: 1 - build} {
		o := &both[which]
		in := o.node()
		n.Inputs, j.Keys[side], j.Alone[side] = append(n.Inputs, in), o.key, how.Unpaired()[which]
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
	table   *Table
	scan    plan.Scan
	schema  *columnar.Schema
	added   []*expr.Expr // its last fields, which are computed
	key     []int
	against []byte
	// keysOnly says that the join needs only its distinct keys.
	keysOnly bool
	pilot    pilotSample
}

// operands returns the left and the right one, with no samples yet.
func (l *layout) operands() (both [2]operand) {
	for i, t := range l.tables {
		o := operand{table: t, scan: plan.Scan{Table: i, Fields: l.read[i], Where: l.where[i]}, schema: t.in.Schema}
		for _, k := range l.keys {
			value := l.onScan(k.values[i], i)
			if value.Op == expr.OpColumn && !slices.Contains(o.key, value.Index) { // No field is in a key twice.
				o.key = append(o.key, value.Index)
			} else {
				o.key = append(o.key, o.add(value))
			}
		}
		both[i] = o
	}
	for i, o := range both {
		both[1-i].against = o.schema.Select(o.key...).Marshal()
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
	n := &flow.Node{Schema: o.scanned().Marshal(), Size: flow.Size{Rows: o.passed(), RowBytes: o.table.RowBytes}, Scan: &flow.Scan{Scan: o.scan, Read: float64(o.table.Rows)}}
	if o.added == nil {
		return n
	}
	size := flow.Size{Rows: n.Rows, RowBytes: n.RowBytes + keyBytes*float64(len(o.added))}
	return &flow.Node{Schema: o.schema.Marshal(), Size: size, Inputs: []*flow.Node{n}, Map: &plan.Operator{Compute: o.values()}}
}

func (o *operand) passed() float64 { return float64(o.table.Rows) * o.pilot.passing() }

// footprint returns the memory that holding it takes. It allows for more rows passing a filter than the pilot sample shows, by doubt of the table.
func (o *operand) footprint(ranks int, doubt float64) float64 {
	rows := float64(o.table.Rows)
	most := rows * min(o.pilot.passing()+doubt, 1)
	if o.keysOnly && o.pilot.repeats() {
		most = min(most, float64(ranks)*o.pilot.mostDistinct(rows/float64(ranks)))
	}
	return plan.Footprint(most, most*o.table.RowBytes)
}

// chooseBuildSide returns the table that takes less memory to hold. A forecast must find the size
// that the plan will, and only a sample shows what is left of a table by a filter, or by combining its keys.
func chooseBuildSide(ctx context.Context, s *lockstep.Saved, both *[2]operand) (int, error) {
	looks, looking := errgroup.WithContext(ctx)
	for i := range both {
		o := &both[i]
		looks.Go(func() error { return o.table.peek(looking) })
		looks.Go(func() (err error) {
			if o.added == nil && (s.Thorough || o.scan.Where != "" || both[right].keysOnly) {
				o.pilot, err = o.table.pilot(looking, &o.scan, o.key, o.against)
			}
			return err
		})
	}
	if err := looks.Wait(); err != nil {
		return 0, err
	}
	smaller := func(doubt float64) int {
		if both[left].footprint(s.Ranks, doubt) < both[right].footprint(s.Ranks, doubt) {
			return left
		}
		return right
	}
	// The rows between two of the pilot's windows may all pass.
	if build := smaller(1.0 / pilotWindows); margin*both[build].footprint(s.Ranks, 0) <= float64(s.Ranks)*plan.PartitionRoom(s.Memory) {
		return build, nil
	}
	// Spilling must not rest on what a filter makes of the first rows of sorted files.
	err := cmp.Or(both[left].pilot.recount(ctx, both[left].table), both[right].pilot.recount(ctx, both[right].table))
	return smaller(0), err
}
