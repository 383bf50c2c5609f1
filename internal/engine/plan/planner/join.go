package planner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/key"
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

func (a *Args) sources() []table.Source {
	return []table.Source{left: {URL: a.Left, List: a.LeftList}, right: {URL: a.Right, List: a.RightList}}
}

// Join is the Front whose arguments are Args.
func Join(ctx context.Context, s *lockstep.Saved) (*Query, error) {
	var a Args
	if err := exactjson.Unmarshal(s.Args, &a); err != nil {
		return nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	if !slices.Contains([]Kind{"", Inner, Left, Right, Full, Semi, Anti}, a.How) {
		return nil, fmt.Errorf("there is no %q join: use inner, left, right, full, semi or anti", a.How)
	}
	options := Options{a.PartitionBy, a.Plan, a.Codec, a.PlainEncoding, a.AnyOrder, a.MinRounds, a.Compress}
	_, err := watchInputs(s, a.sources(), a.PartitionBy) // These need no footer, so they come first.
	if err := cmp.Or(options.check(s.Ranks), err); err != nil {
		return nil, err
	}
	opened, err := Open(ctx, s, a.sources())
	if err != nil {
		return nil, err
	}
	l, err := newLayout(ctx, &a, [2]*table.Table(opened))
	if err != nil {
		return nil, err
	}
	formats, err := key.Pair(opened[left].Schema, opened[right].Schema, a.On, 0)
	if err != nil {
		return nil, err
	}
	var both [2]operand
	for i, t := range l.tables {
		both[i] = operand{
			table: t, scan: plan.Scan{Table: i, Fields: l.read[i], Where: a.Where(i)}, keysOnly: i == right && !a.How.Pairs(),
			schema: opened[i].Schema, key: formats[i].Fields, against: opened[1-i].Schema.Select(formats[1-i].Fields...).Marshal(),
		}
	}
	build, err := chooseBuildSide(ctx, s, &both)
	return &Query{Options: options, Root: joinTree(a.How, &l, &both, build), Tables: l.tables[:], Columns: l.columns}, err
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
		in := &flow.Node{Schema: o.schema.Marshal(), Size: flow.Size{Rows: o.passed(), RowBytes: o.table.RowBytes}, Scan: &flow.Scan{Scan: o.scan, Read: float64(o.table.Rows)}}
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
			paired = len(l.read[1-build]) + alone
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
	key     []int
	against []byte
	// keysOnly says that the join needs only its distinct keys.
	keysOnly bool
	pilot    pilotSample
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
			if s.Thorough || o.scan.Where != "" || both[right].keysOnly {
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
