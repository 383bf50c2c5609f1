package optimize

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/sql"
)

// Each table has the columns k, j, x, f, s, d and st. The first two count from 0 to so many keys, again and again.
var sizes = map[string]struct{ rows, k, j int }{"huge": {1e7, 1000, 50}, "big": {20_000, 1000, 50}, "mid": {1000, 1000, 10}, "other": {50, 50, 50}, "tiny": {10, 10, 10}}

var schema = func() *columnar.Schema {
	of := func(k expr.Kind) expr.Type { return expr.Type{Kind: k} }
	record := expr.Type{Kind: expr.Struct, Names: []string{"a", "b", "c"}, Children: []expr.Type{of(expr.BigInt), of(expr.BigInt), of(expr.Varchar)}}
	return columnar.Flat(columnar.Spec{Name: "k", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "j", Kind: columnar.Int, Width: 8}).Concat(columnar.SchemaOf(
		of(expr.Integer).Field("x"), of(expr.Double).Field("f"), of(expr.Varchar).Field("s"), of(expr.Date).Field("d"), record.Field("st")))
}()

func survey(scans []*Scan) error {
	for _, s := range scans {
		size := sizes[s.Table]
		if s.Rows, s.FieldBytes = float64(size.rows), func(int) float64 { return 8 }; len(s.Sampled) == 0 {
			continue
		}
		b := columnar.NewBatch(schema.Select(s.Sampled...))
		for i := range b.Columns {
			for row, c := 0, &b.Columns[i]; row < min(size.rows, 20_000); row++ {
				switch c.Leaf.Path[0] {
				case "k":
					columnar.AppendValue(c, int64(row%size.k))
				case "j":
					columnar.AppendValue(c, int64(row%size.j))
				case "x":
					columnar.AppendValue(c, int32(row))
				default:
					c.AppendNull()
				}
			}
		}
		s.Sample = []*columnar.Batch{b}
	}
	return nil
}

func tryPlan(t *testing.T, text string) (*Result, error) {
	t.Helper()
	schemas := map[string]*columnar.Schema{}
	for name := range sizes {
		schemas[name] = schema
	}
	statement, err := sql.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	q, err := statement.Bind(schemas)
	if err != nil {
		t.Fatal(err)
	}
	return Plan(q, schemas, survey)
}

func planOf(t *testing.T, text string) *Result {
	t.Helper()
	r, err := tryPlan(t, text)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// spell shows a scan with its fields and its filter, and a join as its probe side and then its build side.
// A side has + if its rows are given when they match nothing, and ? if by themselves when they match.
func (r *Result) spell(n *flow.Node) string {
	inputs := mapped(n.Inputs, r.spell)
	switch {
	case n.Scan != nil:
		names := mapped(n.Scan.Fields, func(f int) string { return schema.Fields[f].Name })
		text := r.Scans[n.Scan.Table].Table + "[" + strings.Join(names, " ")
		for _, c := range n.Scan.Filter.Conjuncts() {
			text += "; " + spell(c, names)
		}
		if n.Scan.Members != nil {
			text += fmt.Sprint("; ", n.Scan.Members)
		}
		return text + "]"
	case n.Join != nil:
		for side, alone := range n.Join.Alone {
			inputs[side] += map[bool]string{true: "+"}[alone.Unmatched] + map[bool]string{true: "?"}[alone.Matched]
		}
		return "(" + inputs[skew.Probe] + map[bool]string{true: " = ", false: " =if "}[n.Join.Condition == nil] + inputs[skew.Build] + ")"
	case n.Union:
		return "union(" + strings.Join(inputs, ", ") + ")"
	case n.Aggregate != nil:
		return inputs[0] + ".group"
	case n.Sort != nil:
		return inputs[0] + map[bool]string{true: ".sort"}[n.Sort.Keys != nil] + map[bool]string{true: "/limit"}[n.Sort.Limit != nil]
	case n.Map.Filter != nil:
		return inputs[0] + ".filter"
	case n.Map.Project != nil:
		return inputs[0] + ".project"
	}
	return inputs[0] + ".compute"
}

func spell(e *expr.Expr, names []string) string {
	args := mapped(e.Args, func(e *expr.Expr) string { return spell(e, names) })
	switch {
	case e.Op == expr.OpColumn:
		return names[e.Index]
	case e.Op == expr.OpTrueIfFails:
		return "try(" + args[0] + ")"
	case len(args) == 1:
		return fmt.Sprintf("%s(%s)", e.Op, args[0])
	case e.Op == expr.OpOr:
		return strings.Join(args, " or ")
	}
	return e.Text + strings.Join(args, string(e.Op))
}

func TestPlans(t *testing.T) {
	for _, c := range []struct{ claim, text, want string }{
		{"a plain join has no operator", "SELECT * FROM mid JOIN big USING (k)", "(big[k j x f s d st] = mid[k j x f s d st])"},
		{"keys of two widths stay plain", "SELECT big.s FROM mid LEFT JOIN big ON mid.x = big.k", "(big[k s] = mid[x]+)"},
		{"floats and structs get computed keys", "SELECT big.s FROM big JOIN mid USING (f, st)", "(big[f s st].compute = mid[f st].compute)"},
		{"members leave their structs at once", "SELECT b.st.a FROM (SELECT * FROM big) b JOIN mid USING (k)", "(big[k st; [[1 0]]].compute = mid[k])"},
		{"a struct that is given is read whole", "SELECT st, st.a FROM big", "big[st].compute"},
		{"a correlated subquery groups only the keys that a filter leaves", "SELECT x FROM mid WHERE j = 3 AND x > (SELECT max(x) FROM huge WHERE k = mid.k)", "((huge[k x]? = mid[k j; j=3].project).group =if mid[k j x; j=3].project)"},
		{"but all keys if it leaves most", "SELECT x FROM mid WHERE j > 3 AND x > (SELECT max(x) FROM huge WHERE k = mid.k)", "(huge[k x].group =if mid[k j x; j>3].project)"},
		{"a single row is joined before a table", "SELECT big.s FROM big JOIN mid USING (k) WHERE mid.x > (SELECT max(x) FROM tiny)", "(big[k s] = (mid[k x].compute =if tiny[x].group.compute))"},
		{"a join without a key comes last", "SELECT big.s FROM tiny, other, big WHERE big.k = other.k", "((big[k s] = other[k]).compute = tiny[k].compute)"},
		{"a single row completes a key", "SELECT big.s FROM mid, big WHERE mid.k = big.k + (SELECT max(k) FROM tiny)", "((big[k s].compute = tiny[k].group.compute).compute = mid[k])"},
		{"one comparison needs only a key's extremes", "SELECT s FROM mid SEMI JOIN big ON mid.j = big.j AND mid.x <> big.x", "(mid[j x s]? =if big[j x].group)"},
		{"unread calls are left out", "SELECT k FROM (SELECT k, sum(x) FROM big GROUP BY k)", "big[k].group"},
		{
			"a filter crosses keys", "SELECT big.s FROM tiny JOIN mid USING (k) JOIN big ON big.k = mid.k WHERE tiny.k < 5",
			"(big[k s; k<5] = (tiny[k; k<5] = mid[k; k<5]))",
		},
		{
			"a filter passes projections, groups and unions",
			"SELECT n FROM (SELECT y, count(*) n FROM (SELECT k y FROM big UNION ALL SELECT j FROM mid) GROUP BY y) WHERE y > 3 AND n > 1",
			"union(big[k; k>3].project, mid[j; j>3].project).group.filter.project",
		},
		{"a filter stops at a limit", "SELECT k FROM (SELECT k FROM big ORDER BY k LIMIT 3) WHERE k > 1", "big[k].sort/limit.filter"},
		{"a sort under a join is made above it", "SELECT k FROM (SELECT k FROM big ORDER BY x) JOIN mid USING (k)", "(big[k x] = mid[k]).sort.project"},
		{"a sort that nothing needs is dropped", "SELECT count(*) FROM (SELECT k FROM big ORDER BY x) JOIN mid USING (k)", "(big[k] = mid[k]).group"},
		{"a join is not sorted for the sake of a few top rows", "SELECT k FROM (SELECT k FROM mid ORDER BY k LIMIT 3) JOIN big USING (k)", "(big[k] = mid[k].sort/limit)"},
		{
			"an OR implies a filter for each table", "SELECT k FROM big b JOIN mid m USING (k) WHERE b.j = 1 AND m.j = 2 OR b.j = 2 AND m.j = 1",
			"(big[k j; j=1 or j=2] =if mid[k j; j=2 or j=1])",
		},
		{"a filter makes an outer join inner", "SELECT k FROM big LEFT JOIN mid USING (k) WHERE mid.x > 1", "(big[k] = mid[k x; x>1].project)"},
		{"but not one that NULL passes", "SELECT k FROM big LEFT JOIN mid USING (k) WHERE coalesce(mid.x, 2) > 1", "(big[k]+ = mid[k x]).filter.project"},
		{"so does a later join", "SELECT big.s FROM big LEFT JOIN mid USING (k) JOIN tiny ON mid.j = tiny.k", "(big[k s] = (mid[k j] = tiny[k]))"},
		{
			"ON filters only the side that is not kept", "SELECT b.k FROM big b LEFT JOIN mid m ON b.k = m.k AND b.x > 1 AND m.x > 2",
			"(big[k x]+ =if mid[k x; x>2].project)",
		},
		{"what may fail stays after the join", "SELECT k FROM big JOIN mid USING (k) WHERE mid.x * 2 > 1", "(big[k] =if mid[k x; try(x*2>1)])"},
		{
			"a key that may fail waits for the joins before it", "SELECT big.k FROM big JOIN mid USING (k) JOIN tiny ON mid.s::BIGINT = tiny.k",
			"((big[k] = mid[k s]).compute = tiny[k])",
		},
		{
			"the selective join is first", "SELECT big.s FROM big LEFT JOIN tiny ON big.x = tiny.k JOIN other ON big.j = other.k JOIN mid ON big.k = mid.k WHERE mid.j = 1",
			"(((big[k j x s] = mid[k j; j=1].project) = other[k])+ = tiny[k])",
		},
		{
			"a semi join goes to the table that it filters", "SELECT big.s FROM big JOIN mid USING (k) WHERE mid.j IN (SELECT k FROM tiny WHERE x = 1)",
			"(big[k s] = (mid[k j]? = tiny[k x; x=1].project))",
		},
		{
			"ranges with margins reach their own joins",
			"SELECT b.s FROM big b JOIN mid m USING (j) JOIN mid n USING (j) WHERE b.x BETWEEN m.x - 9 AND m.x + 9 AND b.k BETWEEN n.k - 9 AND n.k + 9",
			"((big[k j x s] =if mid[j x]) =if mid[k j])",
		},
		{
			"a left join goes to a smaller table with equal keys", "SELECT big.s, other.x FROM big JOIN mid USING (k) LEFT JOIN other ON big.k = other.k",
			"(big[k s] = (mid[k]+ = other[k x]))",
		},
		{"an equality in WHERE is a key", "SELECT j FROM big JOIN mid USING (j) WHERE mid.s::BIGINT = big.k", "(big[k j] = mid[j s].compute)"},
		{"a remainder by a constant cannot fail", "SELECT k FROM big JOIN mid USING (k) WHERE mid.x % 2 = 0", "(big[k] = mid[k x; x%2=0].project)"},
		{"no rows need no reading", "SELECT count(*) FROM big LIMIT 0", "big[k; false].group.filter/limit.filter.project"},
		{"a small table is held for its semi join", "SELECT s FROM tiny SEMI JOIN big USING (k)", "(big[k] = tiny[k s]?)"},
		{"a date is compared as a date", "SELECT k FROM big JOIN mid USING (k) WHERE mid.d < DATE '2024-01-31' + INTERVAL 1 MONTH", "(big[k] = mid[k d; d<cast(cast(cast(2024-01-31))+1 month)].project)"},
		{"a huge table is grouped before its join", "SELECT m.x, count(*) FROM mid m LEFT JOIN huge USING (k) GROUP BY 1", "(mid[k x]+ = huge[k].group).group.compute"},
		{"also by its other groups", "SELECT m.x, huge.s, count(*) FROM mid m JOIN huge USING (k) GROUP BY ALL", "(huge[k s].group = mid[k x]).group.compute"},
		{"a part of a union that has no rows is dropped", "SELECT k FROM (SELECT k, 1 AS n FROM big UNION ALL SELECT k, 2 FROM mid) WHERE n = 2", "union(mid[k; 2=2].project).project"},
		{"but not for a few groups", "SELECT m.j, count(*) FROM mid m JOIN huge USING (k) GROUP BY 1", "(huge[k] = mid[k j]).group"},
		{"nor if most of it has no partner", "SELECT k, count(*) FROM tiny JOIN huge USING (k) GROUP BY 1", "(huge[k] = tiny[k]).group"},
		{"nor for a sum of floats", "SELECT k, sum(huge.f) FROM mid JOIN huge USING (k) GROUP BY 1", "(huge[k f] = mid[k]).group"},
		{"one distinct count takes one pass", "SELECT j, count(DISTINCT k), count(*), max(x) FROM big GROUP BY j", "big[k j x].group.group.compute"},
		{"so do two of one value", "SELECT count(DISTINCT k) FILTER (WHERE x > 1), count(DISTINCT k) FROM big", "big[k x].group.group"},
		{"two values take two", "SELECT count(DISTINCT k), count(DISTINCT j) FROM big", "union(big[k].group.group.compute, big[j].group.group.compute).group"},
	} {
		if r := planOf(t, c.text); r.spell(r.Root) != c.want {
			t.Errorf("%s: the plan is\n%s, not\n%s", c.claim, r.spell(r.Root), c.want)
		}
	}
}

// Any of these would never end if its work doubled at each level.
func TestQueriesAtTheLimitsArePlanned(t *testing.T) {
	repeat := func(n int, text, format string) string {
		for i := 1; i < n; i++ {
			text = fmt.Sprintf(format, text, i, i-1)
		}
		return text
	}
	const n = sql.MaxTables
	for name, text := range map[string]string{
		"star":     repeat(n, "SELECT * FROM big t0", "%s JOIN mid t%d ON t0.k = t%[2]d.k") + " WHERE t9.k < 7",
		"chain":    repeat(n, "SELECT t0.x FROM mid t0", "%s JOIN mid t%d ON t%[2]d.k = t%[3]d.j AND t%[2]d.x + 1 > t0.x"),
		"outer":    repeat(n, "SELECT * FROM big t0", "%s LEFT JOIN mid t%d ON t%[2]d.k = t%[3]d.k AND t%[2]d.k <> %[2]d"),
		"doubling": repeat(n, "SELECT f FROM mid", "SELECT f + f AS f FROM (%s) WHERE f > %[2]d"),
		"groups":   repeat(n, "SELECT f FROM mid", "SELECT DISTINCT f + f AS f FROM (%s) WHERE f > %[2]d"),
		"filters":  repeat(5000, "SELECT k FROM big JOIN mid USING (k) JOIN tiny USING (k) WHERE true", "%s AND k <> %[2]d"),
	} {
		t.Run(name, func(t *testing.T) {
			if r := planOf(t, text); !(r.Root.Rows >= 1 && r.Root.Rows <= mostRows) {
				t.Errorf("it has %v rows", r.Root.Rows)
			}
		})
	}
	_, err := tryPlan(t, repeat(40, "SELECT k, j FROM tiny", "SELECT count(DISTINCT k) k, count(DISTINCT j) j FROM (%[1]s)"))
	if err == nil || !strings.Contains(err.Error(), "each DISTINCT in an aggregate") {
		t.Errorf("2^39 scans are not refused: %v", err)
	}
}

func TestDistinctValuesAreEstimatedWithinAFactorOfThree(t *testing.T) {
	const rows, windows, window = 60_000_000, 8, 8192
	random := rand.New(rand.NewPCG(1, 2))
	for want, value := range map[float64]func(row uint64) uint64{
		rows:      func(row uint64) uint64 { return row },
		rows / 4:  func(row uint64) uint64 { return row / 4 },
		20:        func(row uint64) uint64 { return row * 20 / rows },
		25:        func(uint64) uint64 { return random.Uint64N(25) },
		100_000:   func(uint64) uint64 { return random.Uint64N(100_000) },
		8_000_000: func(uint64) uint64 { return random.Uint64N(8_000_000) },
	} {
		runs := make([][]uint64, windows)
		for i := range uint64(windows * window) {
			runs[i/window] = append(runs[i/window], value(i/window*rows/windows+i%window))
		}
		got := extrapolate(runs, float64(windows*window)/rows)
		if t.Logf("%.0f for %.0f", got, want); got < want/3 || got > want*3 {
			t.Fail()
		}
	}
}

func TestTheGroupsOfElementsAreEstimatedFromTheSample(t *testing.T) {
	if rows := planOf(t, "SELECT e, count(*) FROM huge, unnest([j, j + 10]) u(e) GROUP BY e").Root.Rows; rows < 30 || rows > 120 {
		t.Errorf("60 groups are taken for %g", rows)
	}
}

func TestAConditionDoesNotDoubleAtEachSubquery(t *testing.T) {
	text := "SELECT k FROM big"
	for i := range 20 {
		text = fmt.Sprintf("SELECT CASE WHEN k = %d THEN 100 ELSE k END AS k FROM (%s)", i, text)
	}
	n, size := planOf(t, "SELECT k FROM ("+text+") WHERE k > 50").Root, 0
	for ; n.Scan == nil; n = n.Inputs[0] {
		if n.Map.Filter != nil {
			size += terms(n.Map.Filter)
		}
	}
	if n.Scan.Filter != nil {
		size += terms(n.Scan.Filter)
	}
	if size == 0 || size > 2000 {
		t.Errorf("its filters have %d terms", size)
	}
}

func TestAJoinOfTwoLargeTablesNeedsAnEqualityOrARange(t *testing.T) {
	for condition, want := range map[string]error{"a.x < b.x": ErrNoEquality, "a.x = b.x OR a.k = b.k": ErrNoEquality, "a.x BETWEEN b.k AND b.x": nil} {
		if _, err := tryPlan(t, "SELECT count(*) FROM huge a, huge b WHERE "+condition); !errors.Is(err, want) {
			t.Errorf("%s: %v", condition, err)
		}
	}
}
