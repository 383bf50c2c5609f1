package op_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/broadcast"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/plan"
)

// A row of these tests has a number, a key and two values. A partner has a key, two values and a number.
const (
	ownID, ownKey, ownFrom, ownTo         = 0, 1, 2, 3
	theirKey, theirFrom, theirTo, theirID = 4, 5, 6, 7
)

// apply takes a field for an int, and a number for a string.
func apply(o expr.Op, args ...any) *expr.Expr {
	operands := make([]*expr.Expr, len(args))
	for i, arg := range args {
		operands[i] = operand(arg)
	}
	return must(expr.Call(o, operands...))
}

func operand(arg any) *expr.Expr {
	switch arg := arg.(type) {
	case int:
		return expr.Column(arg, expr.Type{Kind: expr.BigInt})
	case string:
		return must(expr.Number(arg))
	}
	return arg.(*expr.Expr)
}

func cast(arg any, k expr.Kind) *expr.Expr { return must(expr.Cast(operand(arg), expr.Type{Kind: k})) }

func atMost(a, b int64) bool { return a != null && b != null && a <= b }
func below(a, b int64) bool  { return atMost(a, b) && a != b }
func within(r row) bool      { return atMost(r[theirFrom], r[ownFrom]) && atMost(r[ownFrom], r[theirTo]) }

func withinAs(k expr.Kind) *expr.Expr {
	return apply(expr.OpBetween, cast(ownFrom, k), cast(theirFrom, k), cast(theirTo, k))
}

type condition struct {
	*expr.Expr
	holds func(row) bool
}

var conditions = map[string]condition{
	"none":           {nil, func(row) bool { return true }},
	"within":         {withinAs(expr.BigInt), within},
	"within floats":  {withinAs(expr.Double), within},
	"within 128 bit": {withinAs(expr.HugeInt), within},
	"within strings": {withinAs(expr.Varchar), func(r row) bool {
		at := fmt.Sprint(r[ownFrom])
		return min(r[ownFrom], r[theirFrom], r[theirTo]) != null && fmt.Sprint(r[theirFrom]) <= at && at <= fmt.Sprint(r[theirTo])
	}},
	"far apart": {apply(expr.OpBetween, apply("*", ownFrom, "-1234567890123"), apply("*", theirTo, "-1234567890123"), apply("*", theirFrom, "-1234567890123")), within},
	"around": {apply(expr.OpAnd, apply("<", ownFrom, theirFrom), apply(">", ownTo, theirFrom)), func(r row) bool {
		return below(r[ownFrom], r[theirFrom]) && below(r[theirFrom], r[ownTo])
	}},
	"overlap and a third bound": {apply(expr.OpAnd, apply(">", ownID, theirID), apply("<", theirFrom, ownTo), apply(">=", theirTo, ownFrom)), func(r row) bool {
		return r[ownID] > r[theirID] && below(r[theirFrom], r[ownTo]) && atMost(r[ownFrom], r[theirTo])
	}},
	"one side": {apply(">", theirFrom, apply("+", ownFrom, "800")), func(r row) bool { return r[ownFrom] != null && r[theirFrom] > r[ownFrom]+800 }},
	"no bound": {apply("=", apply("%", apply("+", ownID, theirID), "97"), "0"), func(r row) bool { return (r[ownID]+r[theirID])%97 == 0 }},
	"own only": {apply("<", ownFrom, "20"), func(r row) bool { return below(r[ownFrom], 20) }},
	"within and more": {apply(expr.OpAnd, withinAs(expr.BigInt), apply("<>", apply("%", ownID, "3"), apply("%", theirID, "3"))), func(r row) bool {
		return within(r) && r[ownID]%3 != r[theirID]%3
	}},
	"guarded row": {apply(expr.OpAnd, apply("<", ownID, "100"), apply("<", theirFrom, cast(ownID, expr.TinyInt))), func(r row) bool {
		return r[ownID] < 100 && below(r[theirFrom], r[ownID])
	}},
	"guarded partner": {apply(expr.OpAnd, apply("<", theirFrom, "100"), apply("<", ownFrom, cast(theirFrom, expr.TinyInt))), func(r row) bool {
		return r[theirFrom] < 100 && below(r[ownFrom], r[theirFrom])
	}},
}

// ranges returns rows and partners whose keys are so far apart. A few keys have most partners. Some bounds are NULL, inverted or span all.
func ranges(apart int64) (probe, build []row) {
	random := rand.New(rand.NewPCG(3, 4))
	orNull := func(v int64) int64 { return []int64{null, v}[min(random.IntN(30), 1)] }
	draw := func(keys int64) row {
		from := 5 + random.Int64N(1000)
		to := []int64{2000, from - 5 + random.Int64N(40)}[min(random.IntN(100), 1)]
		return row{orNull(apart * random.Int64N(1+random.Int64N(1+random.Int64N(keys)))), orNull(from), orNull(to)}
	}
	for i := range int64(6000) {
		probe = append(probe, append(row{i}, draw(300)...))
	}
	for i := range int64(1500) {
		build = append(build, append(draw(40), i))
	}
	return probe, build
}

// nestedLoop returns what a lookup should give, and how many rows have a partner.
func nestedLoop(probe, build []row, l plan.Lookup, holds func(row) bool) (rows []row, matched int64) {
	partners := map[int64][]row{}
	for _, b := range build {
		partners[b[0]] = append(partners[b[0]], b)
	}
	delete(partners, null)
	for _, p := range probe {
		found, both := false, slices.Concat(p, slices.Repeat(row{null}, len(build[0])))
		padded := slices.Clone(both)
		for _, b := range partners[p[ownKey]] {
			if copy(both[len(p):], b); !holds(both) {
				continue
			}
			if found = true; l.Pairs {
				rows = append(rows, slices.Clone(both))
			}
		}
		if found {
			matched++
		}
		if l.Alone.Include(found) {
			rows = append(rows, map[bool]row{true: padded, false: p}[l.Pairs])
		}
	}
	return rows, matched
}

func broadcastOf(t *testing.T, build []row, key []int, room int64) (*broadcast.Table, error) {
	set := &plan.Set{Against: schemaOf(len(key)).Marshal(), Key: key, Held: schemaOf(len(build[0])).LeavesOf(nil)}
	return broadcast.Build(t.Context(), scanned(t, stored(t, build), ""), set, room)
}

// ways are those in which partners come.
var ways = map[string]func(*testing.T, op.Rows, []row, plan.Lookup) (op.Rows, *pair.Matcher){
	"answered": lookUp,
	"found": func(_ *testing.T, in op.Rows, build []row, l plan.Lookup) (op.Rows, *pair.Matcher) {
		held, m := hold(build), matcherOf(in, build, l)
		return m.Found(in, formatOf(in.Schema(), ownKey), func(int) *pair.Local { return held }), m
	},
	"broadcast": func(t *testing.T, in op.Rows, build []row, l plan.Lookup) (op.Rows, *pair.Matcher) {
		table := must(broadcastOf(t, build, []int{0, 1}[:len(l.Key)], math.MaxInt32))
		lookup := must(table.Lookup(&l, in.Schema(), joinedSchema(in, build, l), 64<<10))
		return lookup.Of(in), lookup.Matcher
	},
}

func TestEveryWayOfLookingUpGivesWhatANestedLoopDoes(t *testing.T) {
	probe, build := ranges(1)
	dir, passing := stored(t, probe), slices.DeleteFunc(slices.Clone(probe), func(r row) bool { return r[ownID] >= 2000 && r[ownID] < 2500 })
	for name, c := range conditions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for kind, l := range lookups {
				l.Key, l.Condition = []int{ownKey}, c.Expr
				want, matched := nestedLoop(passing, build, l, c.holds)
				if matched == 0 {
					t.Fatal("no row has a partner")
				}
				for way, lookUp := range ways {
					t.Log(kind, way)
					rows, m := lookUp(t, scanned(t, dir, "f0 < 2000 OR f0 >= 2500"), build, l)
					same(t, sorted(collect(t, rows, 3)), sorted(want))
					if count := (pair.Count{Taken: 6000, Matched: matched, Unmatched: 5500 - matched, Rejected: 500, Given: int64(len(want))}); m.Count() != count {
						t.Fatalf("the count is %+v, not %+v", m.Count(), count)
					}
				}
			}
		})
	}
}

func TestALookupThatAsksMayFollowABroadcastOrACondition(t *testing.T) {
	probe, build := ranges(1)
	dir := stored(t, probe)
	for _, name := range []string{"none", "within and more", "guarded row"} {
		for _, way := range []string{"answered", "broadcast"} {
			t.Run(name+" "+way, func(t *testing.T) {
				t.Parallel()
				for _, first := range lookups {
					second := plan.Lookup{Key: []int{ownFrom}, Pairs: true}
					if first.Key, first.Condition = []int{ownKey}, conditions[name].Expr; first.Pairs {
						second.Key = []int{theirID}
					}
					between, matched := nestedLoop(probe[10:], build, first, conditions[name].holds)
					for _, w := range []plan.Write{{Ordered: true}, {Regroup: true}} {
						rows, m := ways[way](t, scanned(t, dir, "f0 >= 10"), build, first)
						rows, _ = lookUp(t, rows, uneven, second)
						got, _ := written(t, rows, w)
						if w.Ordered && !slices.IsSortedFunc(got, func(a, b row) int { return int(a[ownID] - b[ownID]) }) || m.Count().Matched != matched {
							t.Errorf("the rows are out of order, or %d are matched and not %d", m.Count().Matched, matched)
						}
						same(t, sorted(got), sorted(reference(between, uneven, second)))
					}
				}
			})
		}
	}
}

func TestAChainOfLeftJoinsOnUniqueKeysPassesRowsThrough(t *testing.T) {
	probe := probeRows(40_000)
	dir, l := stored(t, probe), lookups["padded"]
	l.Key = []int{ownKey}
	for where, want := range map[string][]row{"": probe, "f0 >= 10": probe[10:]} {
		_, matched := nestedLoop(want, single, l, conditions["none"].holds)
		rows, matchers := scanned(t, dir, where), make([]*pair.Matcher, 5)
		for i := range matchers {
			rows, matchers[i] = ways[[]string{"broadcast", "answered"}[i%2]](t, rows, single, l)
			want = reference(want, single, l)
		}
		got, _ := written(t, rows, plan.Write{Ordered: true})
		same(t, got, want)
		if slices.ContainsFunc(matchers, func(m *pair.Matcher) bool { return m.Count().Matched != matched }) {
			t.Errorf("with the filter %q, a count is wrong", where)
		}
	}
}

func TestABroadcastFindsKeysThatAreDenseSparseOrOfTwoColumns(t *testing.T) {
	for _, apart := range []int64{1, 33, 1 << 40} {
		probe, build := ranges(apart)
		for _, key := range [][]int{{ownKey}, {ownKey, ownFrom}} {
			for _, l := range lookups {
				l.Key = key
				rows, _ := ways["broadcast"](t, scanned(t, stored(t, probe), "f0 >= 10"), build[:300], l)
				want, _ := nestedLoop(probe[10:], build[:300], l, func(r row) bool { return len(key) == 1 || r[ownFrom] == r[theirFrom] && r[ownFrom] != null })
				same(t, collect(t, rows, 1), want)
			}
		}
	}
}

func TestABroadcastThatDoesNotFitSaysHowFarItGot(t *testing.T) {
	const rows, room = 50_000, 1 << 20
	_, err := broadcastOf(t, probeRows(rows), []int{0}, room)
	if o, ok := errors.AsType[*broadcast.Overflow](err); !ok || o.Bytes <= room || o.Bytes > 2*room || o.Rows < rows/10 || o.Rows > rows/2 {
		t.Errorf("the error is %v", err)
	}
}

// Testing every pair would take hours.
func TestAKeyWithVeryManyPartnersCostsARowOnlyItsMatches(t *testing.T) {
	const n = 400_000
	build, probe := []row{{1, 0, 4 * n, 0}}, []row(nil)
	for i := range int64(n) { // One spans all. The others lie within each other, and end before any position.
		build, probe = append(build, row{1, 1 + i, 2*n - i, 1 + i}), append(probe, row{i, 1, 2*n + 1 + i, 0})
	}
	in := scanned(t, stored(t, probe), "")
	for _, l := range []plan.Lookup{{Pairs: true, Condition: withinAs(expr.BigInt)}, {Alone: plan.Unpaired{Matched: true}, Condition: apply("<>", ownID, theirID)}} {
		l.Key = []int{ownKey}
		if rows, _ := ways["broadcast"](t, in, build, l); len(collect(t, rows, 2)) != n {
			t.Errorf("not every row of %v is given once", l)
		}
	}

	ctx, cancel := context.WithCancel(t.Context())
	rows, _ := ways["broadcast"](t, in, build, plan.Lookup{Key: []int{ownKey}, Pairs: true, Condition: apply("<", apply("+", ownID, theirID), "20000")})
	err := rows.Read(ctx, op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		if cancel(); b.Size() > 64<<10 {
			t.Errorf("a batch has %d bytes", b.Size())
		}
		return nil
	}})
	if cancel(); !errors.Is(err, context.Canceled) {
		t.Errorf("a reading that was cancelled ended with %v", err)
	}
}

func TestAConditionFailsOnBadDataOrWhereNoBucketCanDecide(t *testing.T) {
	probe, build := ranges(1)
	in, held, nowhere := scanned(t, stored(t, probe), ""), hold(build), op.Consumer{Take: func(op.Batch) error { return nil }}
	read := func(l plan.Lookup, condition *expr.Expr) error {
		l.Key, l.Condition = []int{ownKey}, condition
		return matcherOf(in, build, l).Found(in, formatOf(in.Schema(), ownKey), func(int) *pair.Local { return held }).Read(t.Context(), op.Want{Last: true}, nowhere)
	}
	if err := read(lookups["pairs"], withinAs(expr.TinyInt)); err == nil || !strings.Contains(err.Error(), "TINYINT") {
		t.Errorf("a cast that fails gives %v", err)
	}
	held.Decides = func(uint64) bool { return false }
	columnartest.Check(t, read(lookups["pairs"], withinAs(expr.BigInt)))
	if read(lookups["padded"], withinAs(expr.BigInt)) == nil {
		t.Error("a bucket with some of a key's partners has padded rows")
	}
}

func TestOnlyOneOfTheBucketsThatGetACopyOfARowCountsIt(t *testing.T) {
	probe, build := ranges(1)
	for name, condition := range map[string]*expr.Expr{"without a condition": nil, "with a condition": withinAs(expr.BigInt)} {
		count := func(decides func(hash uint64) bool) pair.Count {
			in, held := scanned(t, stored(t, probe), ""), hold(build)
			held.Decides = decides
			m := matcherOf(in, build, plan.Lookup{Key: []int{ownKey}, Pairs: true, Condition: condition})
			collect(t, m.Found(in, formatOf(in.Schema(), ownKey), func(int) *pair.Local { return held }), 2)
			return m.Count()
		}
		all, keyless := count(nil), count(func(uint64) bool { return false })
		odd, even := count(func(hash uint64) bool { return hash%2 == 1 }), count(func(hash uint64) bool { return hash%2 == 0 })
		if all.Matched == 0 || keyless.Matched != 0 || keyless.Given != all.Given ||
			odd.Matched+even.Matched != all.Matched || odd.Unmatched+even.Unmatched-keyless.Unmatched != all.Unmatched {
			t.Errorf("%s, the buckets that decide for all, no, odd and even keys count %+v, %+v, %+v and %+v", name, all, keyless, odd, even)
		}
	}
}
