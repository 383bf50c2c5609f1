package expressions_test

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/exactjson"
)

var (
	seeds     = flag.Int("seeds", 8, "how many tables to draw, each with 100 expressions and 25 aggregates")
	firstSeed = flag.Int("first-seed", 0, "that of the first table")
)

func forEachTable(t *testing.T, test func(*testing.T, *table, generator)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(seed), 0))
			tb := drawTable(t, r)
			test(t, tb, generator{r, expr.TypesOf(tb.schema)})
		})
	}
}

func TestExpressionsMeanWhatTheyDoInDuckDB(t *testing.T) {
	forEachTable(t, func(t *testing.T, tb *table, g generator) {
		for range 100 {
			e := g.draw(anything, 1+g.IntN(3))
			if difference := tb.compareExpression(t, e); difference != "" {
				t.Errorf("%s: %s", e.sql, difference)
			}
		}
	})
}

// DuckDB computes some constants while it binds, and so fails even if no row would get to them.
const failsEarly = "a constant fails"

func hasBadConstant(e *expr.Expr) bool {
	return e != nil && (e.Check() != nil || slices.ContainsFunc(e.Args, hasBadConstant))
}

func (tb *table) compareType(text string, ours expr.Type, e *expr.Expr) (difference string) {
	theirs, err := tb.typeOf(text)
	if err != nil && !strings.HasPrefix(err.Error(), "Binder Error") && hasBadConstant(e) {
		return failsEarly
	}
	if err != nil {
		return fmt.Sprintf("only DuckDB refuses it: %.200q", err)
	}
	if theirs != ours.String() && (theirs != "INTEGER" || ours.Kind != expr.Null) {
		return fmt.Sprintf("the type is %v, and DuckDB's %s", ours, theirs)
	}
	return ""
}

func TestNumbersAreRoundedAndSpelledAsInDuckDB(t *testing.T) {
	tb := &table{db: openDuck(t), dir: t.TempDir()}
	const rows = 8000
	tb.load(t, fmt.Sprintf(`SELECT x AS c0, x::FLOAT AS c1, x::DECIMAL(38,15) AS c2, id
		FROM (SELECT (hash(range) %% 10 ** (range %% 13) + 0.5) * 10 ** (range %% 17 - 9) * (range %% 3 - 1) AS x, range AS id FROM range(%d))`, rows), func(b *columnar.Batch) { tb.batch = b })
	for i, typ := range expr.TypesOf(tb.schema)[:3] {
		c := term{fmt.Sprint("c", i), expr.Column(i, typ)}
		all := []term{cast(c, "TEXT"), cast(c, "FLOAT"), cast(c, "DOUBLE"), cast(c, "HUGEINT"), cast(c, "DECIMAL", 38, 2), cast(c, "DECIMAL", 38, 9), cast(cast(c, "TEXT"), "DECIMAL", 30, 3)}
		for _, digits := range []string{"-2", "0", "1", "2", "7", "15", "25"} {
			all = append(all, apply("round(%s, %s)", "round", c, number(digits)))
		}
		for _, e := range all {
			schema := columnar.SchemaOf(e.Type.Field("v"))
			result, difference := columnar.NewBatch(schema), ""
			ct.Check(t, must(expr.Compile(e.Expr, tb.schema)).Eval(result.Columns, tb.batch, expr.All(rows)))
			ct.Check(t, tb.db.QueryRow(fmt.Sprintf(`SELECT coalesce(count(*) || ' differ, as for ' || min(concat(%s::DOUBLE, ': got ', v, ', and DuckDB ', %s)), '')
				FROM t JOIN %s ON id = file_row_number WHERE v <> %[2]s`, c.sql, e.sql, tb.save(t, schema, result))).Scan(&difference))
			if difference != "" {
				t.Errorf("%s: %s", e.sql, difference)
			}
		}
	}
}

func (tb *table) compareExpression(t *testing.T, e term) (difference string) {
	if difference := tb.compareType(e.sql, e.Type, e.Expr); difference == failsEarly {
		return ""
	} else if difference != "" {
		return difference
	}
	if e.Columns() == nil && e.Check() != nil && slices.ContainsFunc(e.Args, hasBadConstant) {
		return "" // DuckDB drops a bad constant if another operand is NULL.
	}
	data, err := exactjson.Marshal(e.Expr)
	ct.Check(t, err)
	var travelled expr.Expr
	ct.Check(t, exactjson.Unmarshal(data, &travelled))
	v, err := expr.Compile(&travelled, tb.schema)
	ct.Check(t, err)

	// Row by row first, to see which fail. Then all the others at once, which takes other paths.
	schema := columnar.SchemaOf(e.Type.Field("v"))
	singly, together := columnar.NewBatch(schema), columnar.NewBatch(schema)
	var good []int32
	errs := make([]error, len(tb.rows()))
	for _, row := range tb.rows() {
		one := columnar.NewBatch(schema)
		if errs[row] = v.Eval(one.Columns, tb.batch, []int32{row}); errs[row] == nil {
			good = append(good, row)
			singly.Append(one, 0, 1)
			continue
		}
		for i := range singly.Columns {
			singly.Columns[i].AppendNull()
		}
	}
	flat := tb.batch.Take(tb.rows())
	if err := v.Eval(columnar.NewBatch(schema).Columns, flat, tb.rows()); (err == nil) != (len(good) == len(errs)) {
		return fmt.Sprintf("%d rows are good by themselves, and all together give %v", len(good), err)
	}
	ct.Check(t, v.Eval(together.Columns, tb.batch, good))
	ct.Check(t, v.Eval(together.Columns, flat.Take(good), expr.All(len(good))))
	if !slices.Equal(ct.Spell(together), ct.Spell(singly.Take(slices.Concat(good, good)))) {
		return "rows differ when they are computed together"
	}
	if e.Type.Kind == expr.Boolean {
		selected, err := v.Select(nil, tb.batch, good)
		if want := slices.DeleteFunc(good, func(row int32) bool { return singly.Columns[0].Data[row] == 0 }); err != nil || !slices.Equal(selected, want) {
			return fmt.Sprintf("it selects %v (%v), but is true for %v", selected, err, want)
		}
	}

	rows, err := tb.db.Query(fmt.Sprintf("SELECT id, v::VARCHAR, theirs IS NULL, theirs[1] FROM (SELECT id, TRY([%s::VARCHAR]) AS theirs FROM t) JOIN %s ON id = file_row_number",
		written(e.sql, e.Type), tb.save(t, schema, singly)))
	if err != nil {
		return fmt.Sprintf("DuckDB fails: %.200q", err)
	}
	defer rows.Close()
	differences := map[int]string{}
	for range errs {
		var id int
		var ours, theirs sql.NullString
		var fails bool
		rows.Next()
		ct.Check(t, rows.Scan(&id, &ours, &fails, &theirs))
		if fails && (errs[id] != nil || skipsOperands(e.Expr)) || !fails && errs[id] == nil && (ours == theirs || isNear(e.Op, ours.String, theirs.String)) || errs[id] != nil && tb.failsBesideNull(t, e.Expr, id) {
			continue
		}
		differences[id] = fmt.Sprintf("got %v (%v), and DuckDB %v (fails: %v)", ours, errs[id], theirs, fails)
	}
	rows.Close()
	for id, text := range differences {
		difference += "\n" + text + ", for" + tb.spellRow(t, id, e.Columns())
	}
	return difference
}

// errorsOf has the functions that C's library and ours round in their own ways, and by how many parts in 2^52 they may differ.
var errorsOf = map[expr.Op]float64{
	"sqrt": 0, "exp": 1, "ln": 1, "log2": 1, "log10": 1, "pow": 1, "**": 1, "^": 1, "log": 4, "cbrt": 4, "gamma": 16, "lgamma": 16,
	"sin": 32, "cos": 32, "tan": 32, "asin": 4, "acos": 4, "atan": 4, "atan2": 4, "sinh": 4, "cosh": 4, "tanh": 4,
}

// isNear also takes a NaN of either sign for the same.
func isNear(op expr.Op, ours, theirs string) bool {
	parts, rounds := errorsOf[op]
	x, err1 := strconv.ParseFloat(ours, 64)
	y, err2 := strconv.ParseFloat(theirs, 64)
	return rounds && (strings.HasSuffix(ours, "nan") && strings.HasSuffix(theirs, "nan") || err1 == nil && err2 == nil && x != y && math.Abs(x-y) <= parts*0x1p-52*min(math.Abs(x), math.Abs(y)))
}

func written(text string, t expr.Type) string {
	if t.Kind == expr.HugeInt {
		return text + "::DECIMAL(38,0)"
	}
	return text
}

// skipsOperands reports whether e has a part that is not computed where the result is known without it. DuckDB
// skips such a part in WHERE and not in SELECT, so it may fail where we do not.
func skipsOperands(e *expr.Expr) bool {
	return e != nil && (e.Op == expr.OpAnd || e.Op == expr.OpOr || e.Op == expr.OpIn || slices.ContainsFunc(e.Args, skipsOperands))
}

// failsBesideNull reports whether an operand fails for a row, after another of the same function was NULL.
// TRY makes DuckDB go row by row, and only then does it stop at the NULL.
func (tb *table) failsBesideNull(t *testing.T, e *expr.Expr, id int) bool {
	afterNull := false
	for _, arg := range e.Args {
		isNull, _ := expr.Call(expr.OpIsNull, arg)
		v, err := expr.Compile(isNull, tb.schema)
		ct.Check(t, err)
		rows, err := v.Select(nil, tb.batch, []int32{int32(id)})
		if err != nil && (afterNull || tb.failsBesideNull(t, arg, id)) {
			return true
		}
		afterNull = afterNull || len(rows) > 0 && e.Op != expr.OpCase && e.Op != "coalesce"
	}
	return false
}

func (tb *table) spellRow(t *testing.T, id int, fields []int) (text string) {
	for _, field := range fields {
		var kind, value string
		ct.Check(t, tb.db.QueryRow(fmt.Sprintf("SELECT typeof(c%d), coalesce(c%[1]d::VARCHAR, 'NULL') FROM t WHERE id = %d", field, id)).Scan(&kind, &value))
		text += fmt.Sprintf(" c%d = %s %q", field, kind, value)
	}
	return text
}

func TestAggregatesMeanWhatTheyDoInDuckDB(t *testing.T) {
	forEachTable(t, func(t *testing.T, tb *table, g generator) {
		for compared := 0; compared < 25; {
			op, arg, filter := pick[expr.Op](g.Rand, "avg", "count", "max", "min", "sum"), g.draw(pick(g.Rand, numbers, anything), g.IntN(2)), term{sql: "true"}
			if g.IntN(2) == 0 {
				filter = g.draw(truths, g.IntN(2))
			}
			if op == "count" && g.IntN(3) == 0 {
				arg = term{sql: "*"}
			}
			a, err := expr.NewAggregate(op, arg.Expr, filter.Expr)
			if err != nil || tb.fails(t, arg.Expr) || tb.fails(t, a.Filter) {
				continue
			}
			compared++
			text := fmt.Sprintf("(%s(%s) FILTER (WHERE %s))", op, arg.sql, filter.sql)
			if difference := tb.compareAggregate(t, text, arg.sql, a, 1+g.IntN(20)); difference != "" {
				t.Errorf("%s: %s", text, difference)
			}
		}
	})
}

func (tb *table) fails(t *testing.T, e *expr.Expr) bool {
	if e == nil {
		return false
	}
	v, err := expr.Compile(e, tb.schema)
	ct.Check(t, err)
	return v.Eval(columnar.NewBatch(columnar.SchemaOf(e.Type.Field("v"))).Columns, tb.batch, tb.rows()) != nil
}

// aggregate groups by id modulo a number, in some parts that are then merged.
func (tb *table) aggregate(t *testing.T, a *expr.Aggregate, groups int, all []int32, parts int, result *columnar.Batch) error {
	part, err := expr.NewStates(a, tb.schema)
	ct.Check(t, err)
	whole, err := expr.NewStates(a, nil)
	ct.Check(t, err)
	whole.Grow(groups)
	for rows := range slices.Chunk(all, len(all)/parts) {
		var of []int32
		for _, row := range rows {
			of = append(of, row%int32(groups))
		}
		part.Reset()
		part.Grow(groups)
		partial, all := columnar.NewBatch(columnar.SchemaOf(a.Partial().Field("state"))).Columns, expr.All(groups)
		if err := cmp.Or(part.Update(tb.batch, rows, of), part.AppendPartial(partial, all)); err != nil {
			return err
		}
		if err := whole.Merge(partial, all, all); err != nil {
			return err
		}
	}
	return whole.Finish(result.Columns, expr.All(groups))
}

func (tb *table) compareAggregate(t *testing.T, text, arg string, a *expr.Aggregate, groups int) (difference string) {
	if difference := tb.compareType(text, a.Type, nil); difference != "" {
		return difference
	}
	schema := columnar.SchemaOf(a.Type.Field("v"))
	result := columnar.NewBatch(schema)
	query := fmt.Sprintf("SELECT id %% %d AS g, %s AS theirs FROM t GROUP BY g", groups, written(text, a.Type))
	_, theirs := tb.db.Exec(query)
	if ours := tb.aggregate(t, a, groups, tb.rows(), 3, result); ours == nil && theirs != nil && slices.ContainsFunc(a.Inputs(), skipsOperands) {
		return ""
	} else if (ours == nil) != (theirs == nil) {
		return fmt.Sprintf("the error is %v, and DuckDB's %v", ours, theirs)
	} else if ours != nil {
		return ""
	}
	near := "false"
	if (a.Op == "sum" || a.Op == "avg") && (a.Args[0].Type.Kind == expr.Float || a.Args[0].Type.Kind == expr.Double) {
		// Each addition may round by a bit of the largest value, even if that is cancelled later.
		near = fmt.Sprintf("coalesce(isfinite(theirs) AND abs(v - theirs) <= %[3]g * (SELECT max(abs(%[1]s)) FROM t WHERE id %% %[2]d = g AND isfinite(%[1]s)), false)",
			arg, groups, 1e-13*float64(tb.batch.Rows())/tableRows)
	}
	if strings.Contains("var_samp var_pop stddev_samp stddev_pop covar_samp covar_pop corr regr_slope ", string(a.Op)+" ") { // DuckDB rounds at each row.
		near = "coalesce(abs(v - theirs) <= 1e-9 * greatest(abs(theirs), 1e-3) OR NOT (isfinite(v) OR isfinite(theirs)), false)"
	}
	if a.Op == "median" || a.Op == "quantile_cont" { // Between two long numbers or times, DuckDB's doubles may give one that is outside them.
		number := map[bool]string{false: "%s::DOUBLE", true: "epoch(%s)"}[a.Type.Kind >= expr.Date]
		near = strings.ReplaceAll("coalesce(abs(# - "+fmt.Sprintf(number, "v")+") <= 3e-16 * abs(#), false)", "#", fmt.Sprintf(number, "theirs"))
	}
	ct.Check(t, tb.db.QueryRow(fmt.Sprintf(`SELECT coalesce(min(concat('got ', v, ', and DuckDB ', theirs)), '')
		FROM (SELECT v::VARCHAR AS v, theirs::VARCHAR AS theirs FROM (%s) FULL JOIN %s ON g = file_row_number WHERE v IS DISTINCT FROM theirs AND NOT %s)`,
		query, tb.save(t, schema, result), near)).Scan(&difference))
	return difference
}
