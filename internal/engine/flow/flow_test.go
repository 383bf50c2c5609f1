package flow

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

var (
	bigint    = expr.Type{Kind: expr.BigInt}
	twoFields = schemaOf(bigint, bigint).Marshal()
	byBoth    = []plan.SortKey{{Value: expr.Column(0, bigint)}, {Value: expr.Column(1, bigint)}}
)

func below(a, b int) *expr.Expr {
	return &expr.Expr{Op: expr.OpLess, Args: []*expr.Expr{expr.Column(a, bigint), expr.Column(b, bigint)}}
}

func node(rows float64, inputs ...*Node) *Node {
	return &Node{Schema: twoFields, Size: Size{rows, rowBytes}, Inputs: inputs}
}

func scan(table int, rows float64) *Node {
	n := node(rows)
	n.Scan = &Scan{Scan: plan.Scan{Table: table, Fields: []int{0, 1}}, Read: rows}
	return n
}

func inner(build, probe *Node) *Node {
	n := node(probe.Rows, build, probe)
	n.Join = &Join{Keys: [2][]int{{0}, {0}}, Held: []int{1}, Pairs: true, Fields: [2][]int{skew.Probe: {0, 2}}}
	return n
}

func drawJoin(r *rand.Rand) *Join {
	j := &Join{Keys: [2][]int{{r.IntN(2)}, {r.IntN(2)}}, Held: []int{0, 1}, FewKeys: r.IntN(6) == 0}
	j.Selective = j.Keys[0][0] > j.Keys[1][0]
	if r.IntN(3) == 0 {
		j.Condition = below(r.IntN(2), 2+r.IntN(2))
	}
	if r.IntN(3) == 0 {
		side, semi := r.IntN(2), r.IntN(2) == 0
		j.Fields[skew.Probe] = []int{plan.Null, plan.Null}
		j.Alone[side], j.Fields[side] = plan.Unpaired{Matched: semi, Unmatched: !semi}, []int{1, 0}
		return j
	}
	j.Pairs, j.Alone = true, [2]plan.Unpaired{{Unmatched: r.IntN(3) == 0}, {Unmatched: r.IntN(3) == 0}}
	j.Fields = [2][]int{{r.IntN(2) - 1, 1}, {1, 3}}
	return j
}

// draw returns a tree whose estimates are wild.
func draw(r *rand.Rand, depth, tables int) *Node {
	rows := []float64{0, 1, 30, 100, 300, 2000}[r.IntN(6)]
	if depth == 0 {
		return scan(r.IntN(tables), rows)
	}
	n := node(rows, draw(r, r.IntN(depth), tables))
	switch r.IntN(9) {
	case 0:
		n.Map = &plan.Operator{Filter: below(0, 1)}
	case 1:
		count, _ := expr.NewAggregate("count", nil, nil)
		n.Aggregate = &plan.Aggregate{Groups: []*expr.Expr{expr.Column(r.IntN(2), bigint)}, Calls: []*expr.Aggregate{count}}
	case 2:
		if n.Sort = (&plan.Order{Keys: byBoth}); r.IntN(2) == 0 {
			n.Sort.Limit = new(r.Int64N(80))
		} else if r.IntN(2) == 0 {
			n = node(rows, n)
			n.Sort = &plan.Order{Limit: new(r.Int64N(80))}
		}
	case 3:
		n.Union, n.Inputs = true, append(n.Inputs, draw(r, depth-1, tables))
	default:
		n.Join, n.Inputs = drawJoin(r), append(n.Inputs, draw(r, depth-1, tables))
	}
	return n
}

func drawTable(r *rand.Rand) (rows []row) {
	hot := r.IntN(3)
	for range []int{0, 5, 60, 150}[r.IntN(4)] {
		key := r.Int64N(120)
		if r.IntN(8) < hot {
			key = []int64{7, 7, null}[r.IntN(3)]
		}
		rows = append(rows, row{key, r.Int64N(120)})
	}
	return rows
}

func TestStepsGiveTheRowsOfTheTreeInAnyMemory(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 1))
		tables := [][]row{drawTable(r), drawTable(r), drawTable(r)}
		root := draw(r, 1+r.IntN(3), len(tables))
		if j := root.Join; j != nil && j.Condition == nil {
			j.Counted = r.IntN(3) == 0
		}
		reference := model{tables: tables}
		want := slices.Clone(reference.direct(root))
		if len(want) > 3000 {
			continue
		}
		room := Room{1 + r.IntN(3), []float64{12, 400, 1e5}[r.IntN(3)] * plan.Footprint(1, rowBytes)}
		if data, _ := exactjson.Marshal(root); strings.Contains(string(data), `"Sort"`) {
			room.Bytes = max(room.Bytes, 400*plan.Footprint(1, rowBytes)) // for its samples
		} else if strings.Contains(string(data), `"Aggregate"`) {
			room.Bytes = max(room.Bytes, 60*plan.Footprint(1, rowBytes)) // for one group's row from every step before
		}
		m := model{tables: tables, room: room, spools: map[[2]int][]row{}}
		q, err := New(root, len(tables), room)
		for steps := 0; err == nil && q.Step != nil; steps++ {
			if err := runnable(q.Step); err != nil || steps > 20_000 {
				t.Fatalf("seed %d, step %d: %v", seed, steps, err)
			}
			if steps < 8 {
				data, _ := exactjson.Marshal(q)
				if q = new(Query); exactjson.Unmarshal(data, q) != nil {
					t.Fatalf("seed %d: the state cannot be read", seed)
				}
			}
			if b := q.Step.Build; b != nil && b.Scan.Span != nil && b.Scan.Span.From > 0 {
				seen["by rows"]++
			}
			seen[q.Step.Label]++
			if s := q.Step; s.Spool == nil && s.Schema != nil && root.Sort == nil && !s.Sorted && room.Bytes >= 400*plan.Footprint(1, rowBytes) && r.IntN(8) == 0 {
				seen["scattered"]++
				err = q.GiveUp(Shortage{SortBy: byBoth[:1]}, room)
			} else if made, short := m.do(s); short == nil {
				err = q.Done(made, room)
			} else {
				seen["given up"]++
				short.OneKey = s.Sets[short.Set].Key != nil && r.IntN(8) == 0
				err = q.GiveUp(*short, room)
			}
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if root.Sort == nil {
			slices.SortFunc(want, slices.Compare)
			slices.SortFunc(m.output, slices.Compare)
		}
		if !slices.EqualFunc(m.output, want, slices.Equal) || m.outcomes != reference.outcomes {
			t.Fatalf("seed %d: %d rows and %v, want %d and %v", seed, len(m.output), m.outcomes, len(want), reference.outcomes)
		}
	}
	for _, kind := range []string{"scan", "join", "hold", "group", "sort", "spill", "by rows", "given up", "scattered"} {
		if seen[kind] < 5 {
			t.Errorf("too few steps were %q: %v", kind, seen)
		}
	}
}

func labels(t *testing.T, root *Node, room Room) string {
	q, err := New(root, 5, room)
	if err != nil {
		t.Fatal(err)
	}
	before, _ := exactjson.Marshal(q)
	steps, err := q.Forecast(room)
	if after, _ := exactjson.Marshal(q); err != nil || !slices.Equal(before, after) {
		t.Fatalf("the forecast has changed the query, or failed: %v", err)
	}
	var all []string
	for _, s := range steps {
		all = append(all, s.Label)
	}
	return strings.Join(all, " ")
}

func TestSeveralJoinsNeedNoIntermediate(t *testing.T) {
	for rows, want := range map[float64]string{1e4: "scan", 1e8: "hold hold hold join"} {
		root := scan(0, 1e9)
		for table := 1; table <= 4; table++ {
			root = inner(scan(table, rows), root)
		}
		if got := labels(t, root, Room{16, 4 * plan.GiB}); got != want {
			t.Errorf("with tables of %g rows the steps are %q, want %q", rows, got, want)
		}
	}
}

func TestASelectiveJoinIsSiftedByItsBroadcastKeys(t *testing.T) {
	n := inner(scan(0, 1e5), scan(1, 1e8))
	n.Join.Alone[skew.Build].Unmatched, n.Join.Fields[skew.Build], n.Join.Selective = true, []int{0, 1}, true
	room, spooled := Room{8, 1e9}, n.held().Size
	q, err := New(n, 2, room)
	if err == nil {
		err = q.Done([]Size{spooled}, room)
	}
	if err != nil || len(q.Step.Probe.Operators) == 0 || q.Step.Sets[q.Step.Probe.Operators[0].Lookup.Set].BroadcastPipe == nil {
		t.Errorf("its probe rows are not first looked up in a broadcast: %v", err)
	}
}

func TestAJoinIsSiftedBeforeItsConditionMakesItHoldItsProbeRows(t *testing.T) {
	steps := func(selective bool) string {
		n := inner(scan(0, 1e5), scan(1, 1e9))
		n.Rows, n.Join.Pairs, n.Join.Selective, n.Join.Condition = 1e5, false, selective, below(1, 2)
		n.Join.Alone[skew.Build].Matched, n.Join.Fields = true, [2][]int{skew.Build: {0, 0}}
		return labels(t, n, Room{8, 1e9})
	}
	if sifted, whole := steps(true), steps(false); strings.Contains(sifted, "spill") || !strings.Contains(whole, "spill") {
		t.Errorf("the steps are %q if few rows match, and otherwise %q", sifted, whole)
	}
}

func TestManyRanksDoNotEachReadEveryRanksSamples(t *testing.T) {
	root := node(1e8, scan(0, 1e8))
	root.Sort = &plan.Order{Keys: byBoth}
	for ranks, want := range map[int]string{16: "scan sort", 1000: "scan sort sort"} {
		if got := labels(t, root, Room{ranks, 4 * plan.GiB}); got != want {
			t.Errorf("on %d ranks the steps are %q, want %q", ranks, got, want)
		}
	}
}

func TestEachTableIsSpilledOnce(t *testing.T) {
	got := labels(t, inner(scan(0, 9e8), scan(1, 6e9)), Room{10, 2 * plan.GiB})
	if want := "spill spill" + strings.Repeat(" join", 7); got != want {
		t.Errorf("the steps are %q, want %q", got, want)
	}
}

func TestTheStateDoesNotGrowWithTheSquareOfTheParts(t *testing.T) {
	room := Room{1, plan.MiB}
	q, err := New(inner(scan(0, 1.5e6), scan(1, 1e7)), 2, room)
	for err == nil && q.Step.Spool != nil {
		parts := q.Step.Spool.Parts
		err = q.Done(slices.Repeat([]Size{q.Step.times(1 / float64(parts))}, parts), room)
	}
	if data, _ := exactjson.Marshal(q); err != nil || len(q.Spools[0].Made) < 200 || len(data) > 32<<10 {
		t.Errorf("with %d parts the state has %d bytes: %v", len(q.Spools[0].Made), len(data), err)
	}
}

func TestASmallTableOfManyFilesIsNotReadByEveryRank(t *testing.T) {
	for _, c := range []struct {
		ranks, files int
		want         string
	}{{16, 10, "scan"}, {16, 5000, "scan scan"}, {1000, 10, "scan"}, {1000, 100, "join"}, {1000, 5000, "join"}, {1, 5000, "scan"}} {
		small := scan(1, 1e4)
		small.Scan.Files = c.files
		if got := labels(t, inner(small, scan(0, 1e9)), Room{c.ranks, 4 * plan.GiB}); got != c.want {
			t.Errorf("%+v has the steps %q", c, got)
		}
	}
}

func TestRowsArePlacedBySamplesBeforeATopReordersThem(t *testing.T) {
	joined := inner(scan(0, 100), scan(1, 4e5))
	joined.Rows = 8e6
	root, room := node(22e4, joined), Room{4, plan.GiB}
	root.Sort = &plan.Order{Keys: byBoth, Limit: new(int64(root.Rows))}
	q, err := New(root, 2, room)
	if err == nil {
		err = q.Done([]Size{q.Step.Size}, room) // the samples
	}
	if err != nil {
		t.Fatal(err)
	}
	operators := q.Step.Build.Operators
	if last := operators[len(operators)-2:]; last[0].Place == nil || last[0].Place.Samples == nil || last[1].Top == nil {
		t.Errorf("the sort's last operators are %+v", last)
	}
}

func TestASetThatAStepHasDroppedIsFilledAgain(t *testing.T) {
	root := inner(scan(3, 1e7), inner(scan(2, 1e5), inner(scan(1, 1e7), scan(0, 1e5))))
	q, err := New(root, 4, Room{6, 4 * plan.GiB})
	var last []Set
	for ranks := 4; err == nil && q.Step != nil; ranks = 6 { // Only on 4 is table 2 broadcast.
		for _, set := range q.Step.Sets[Passing+1:] {
			if set.BroadcastPipe == nil && !slices.ContainsFunc(last, func(s Set) bool { return s.Name == set.Name }) {
				t.Errorf("a %s needs set %d, which the step before did not have", q.Step.Label, set.Name)
			}
		}
		last = q.Step.Sets
		err = q.Done(nil, Room{ranks, 4 * plan.GiB})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestASortOfMoreRowsThanExpectedSpillsAfterItsBroadcastHasOverflowed(t *testing.T) {
	var rows []row
	for i := range int64(1000) {
		rows = append(rows, row{i, i})
	}
	root, room := node(10, inner(scan(0, 10), scan(1, 10))), Room{2, 400 * plan.Footprint(1, rowBytes)}
	root.Sort = &plan.Order{Keys: byBoth}
	m := model{tables: [][]row{rows, rows}, room: room, spools: map[[2]int][]row{}}
	q, err := New(root, 2, room)
	for err == nil && q.Step != nil {
		if made, short := m.do(q.Step); short == nil {
			err = q.Done(made, room)
		} else {
			err = q.GiveUp(*short, room)
		}
	}
	if err != nil || !slices.EqualFunc(m.output, rows, slices.Equal) {
		t.Errorf("it gave %d rows: %v", len(m.output), err)
	}
}

func TestEachFullJoinWithAConditionAddsAFewSteps(t *testing.T) {
	const joins = 8
	root := scan(0, 100)
	for range joins {
		root = inner(scan(1, 100), root)
		j := root.Join
		j.Condition, j.Alone, j.Fields[skew.Build] = below(1, 2), [2]plan.Unpaired{{Unmatched: true}, {Unmatched: true}}, []int{plan.Null, 0}
	}
	if steps := len(strings.Fields(labels(t, root, Room{2, plan.GiB}))); steps > 3*joins {
		t.Errorf("%d joins take %d steps", joins, steps)
	}
}
