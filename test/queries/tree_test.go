package queries_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
	"lockstep/test/duck"
)

// sqlOf spells a tree as SQL that leaves DuckDB nothing to resolve: each column has a name of its own, and each node is a subquery.
func sqlOf(node sql.Node) string {
	from := func(input sql.Node) string { return " FROM (" + sqlOf(input) + ")" }
	as := func(query string) string { return "FROM (" + query + ") _(" + commas(valuesOf(node.Columns())) + ")" }
	switch n := node.(type) {
	case *sql.Scan:
		return as("FROM " + n.Table)
	case *sql.Values:
		var lists []string
		for i, list := range n.Lists {
			lists = append(lists, "unnest(["+commas(valuesOf(list))+"]) AS "+valueOf(n.Out[i]))
		}
		return "SELECT " + commas(lists)
	case *sql.Filter:
		return from(n.Input) + " WHERE " + valueOf(n.Condition)
	case *sql.Project:
		return as("SELECT " + commas(valuesOf(n.Values)) + from(n.Input))
	case *sql.Join:
		on := []string{"true"}
		for i := range n.LeftKeys {
			on = append(on, valueOf(n.LeftKeys[i])+" = "+valueOf(n.RightKeys[i]))
		}
		if rest := valuesOf(n.Condition.Conjuncts()); rest != nil { // Without the CASE, DuckDB would test rows that have no partner.
			on = append(on, "CASE WHEN "+strings.Join(slices.Concat(on, rest), " AND ")+" THEN true END")
		}
		return fmt.Sprintf("%s %s JOIN (%s) ON %s", from(n.Left), n.Kind, sqlOf(n.Right), strings.Join(on, " AND "))
	case *sql.Aggregate:
		values, groups := valuesOf(n.Groups), []string{"()"}
		for i := range values {
			groups = append(groups, fmt.Sprint(i+1))
		}
		for _, c := range n.Calls {
			values = append(values, callOf(c))
		}
		// There may be neither groups nor calls, and SQL needs a column.
		return "FROM (SELECT " + commas(append(values, "count(*)")) + from(n.Input) + " GROUP BY " + commas(groups) + ") _(" + commas(append(valuesOf(n.Out), "unused")) + ")"
	case *sql.Shared:
		return sqlOf(n.Input)
	case *sql.Window:
		values := valuesOf(n.Input.Columns())
		for _, c := range n.Calls {
			values = append(values, windowOf(&n.Window, c, n.Input.Columns()))
		}
		return as("SELECT " + commas(values) + from(n.Input))
	case *sql.Unnest:
		values, lists := []string{commas(valuesOf(n.Input.Columns()))}, valuesOf(n.Lists)
		if n.Outer {
			values = append(values, fmt.Sprintf("unnest(if(len(%s) > 0, %[1]s, [NULL]))", lists[0]))
		}
		for _, list := range lists[len(values)-1:] {
			values = append(values, "unnest("+list+")")
		}
		if n.Position != nil {
			values = append(values, "unnest(range(1, len("+lists[0]+") + 1))")
		}
		return as("SELECT " + commas(values) + from(n.Input))
	case *sql.Distinct:
		return "SELECT DISTINCT *" + from(n.Input)
	case *sql.Sort:
		return from(n.Input) + orderOf(n.Keys)
	case *sql.Limit:
		return fmt.Sprint(from(n.Input), " LIMIT ", n.Rows, " OFFSET ", n.Offset)
	}
	var parts []string
	for _, input := range node.(*sql.UnionAll).Inputs {
		parts = append(parts, from(input))
	}
	return as(strings.Join(parts, " UNION ALL "))
}

// clausesOf returns a query for each node of a tree, from its leaves up, and one for some values of all its rows.
// A join has its keys for all rows, and its condition for all pairs with equal keys.
func clausesOf(node sql.Node, values ...*expr.Expr) (all []string) {
	switch n := node.(type) {
	case *sql.Filter:
		n.Input = guarded(n.Input, n.Condition) // for the nodes above it too
		all = clausesOf(n.Input, n.Condition)
	case *sql.Project:
		all = clausesOf(n.Input, n.Values...)
	case *sql.Aggregate:
		unguarded := slices.Clone(n.Groups)
		for _, call := range n.Calls {
			if call.Filter != nil {
				unguarded = append(unguarded, call.Filter)
			} else {
				unguarded = append(unguarded, call.Inputs()...)
			}
		}
		all = clausesOf(n.Input, unguarded...)
	case *sql.Shared:
		all = clausesOf(n.Input)
	case *sql.Window:
		all = clausesOf(n.Input, n.Inputs()...)
	case *sql.Unnest:
		all = clausesOf(n.Input, n.Lists...)
	case *sql.Distinct:
		all = clausesOf(n.Input)
	case *sql.Sort:
		all = clausesOf(n.Input)
	case *sql.Limit:
		all = clausesOf(n.Input)
	case *sql.UnionAll:
		for _, input := range n.Inputs {
			all = append(all, clausesOf(input)...)
		}
	case *sql.Join:
		pairs := *n
		pairs.Kind = sql.Inner
		all = append(slices.Concat(clausesOf(n.Left, n.LeftKeys...), clausesOf(n.Right, n.RightKeys...)), sqlOf(&pairs))
	}
	return append(all, "SELECT "+commas(append(operandsOf(values), "*"))+" FROM ("+sqlOf(node)+")")
}

// operandsOf returns some values, and those parts of them that no condition guards. DuckDB skips an operand if another is all NULL.
func operandsOf(values []*expr.Expr) (all []string) {
	for _, e := range values {
		switch all = append(all, valueOf(e)); e.Op {
		case expr.OpTrueIfFails:
		case expr.OpCase, expr.OpAnd, expr.OpOr, expr.OpIn, "coalesce", expr.OpTransform, expr.OpFilter, expr.OpReduce:
			all = append(all, operandsOf(e.Args[:1])...)
		default:
			all = append(all, operandsOf(e.Args)...)
		}
	}
	return all
}

// guarded gives each side of an inner join its own parts of the WHERE, as far as they do not fail, since a comma's keys stand beside them.
func guarded(node sql.Node, where *expr.Expr) sql.Node {
	join, ok := node.(*sql.Join)
	if !ok || join.Kind != sql.Inner {
		return node
	}
	join = new(*join)
	for _, side := range []*sql.Node{&join.Left, &join.Right} {
		lacks := func(column int) bool { return !slices.Contains(valuesOf((*side).Columns()), fmt.Sprint("c", column)) }
		for _, c := range where.Conjuncts() {
			if !slices.ContainsFunc(c.Columns(), lacks) {
				*side = &sql.Filter{Input: *side, Condition: expr.Lenient(c)}
			}
		}
	}
	return join
}

func commas(all []string) string { return strings.Join(all, ", ") }

func orderOf(keys []expr.SortKey) (order string) {
	for i, k := range keys {
		order += []string{" ORDER BY ", ", "}[min(i, 1)] + valueOf(k.Value) + map[bool]string{true: " DESC"}[k.Descending] + map[bool]string{true: " NULLS FIRST"}[k.NullsFirst]
	}
	return order
}

func windowOf(w *expr.Window, c *expr.WindowCall, columns []*expr.Expr) string {
	call, order, unit, nulls := string(c.Op)+"()", slices.Clone(w.Order), "ROWS", map[bool]string{true: " IGNORE NULLS"}[c.IgnoreNulls]
	var bounds [2]string
	for i, b := range c.Frame {
		directions := [2]string{" PRECEDING", " FOLLOWING"}
		switch bounds[i] = fmt.Sprint(max(b.Offset, -b.Offset), directions[min(max(b.Offset, 0), 1)]); b.Unit {
		case expr.Unbounded:
			bounds[i] = "UNBOUNDED" + directions[i]
		case expr.Peers:
			if unit != "RANGE" {
				unit = "GROUPS"
			}
			bounds[i] = strings.Replace("#"+bounds[i], "#0 PRECEDING", "#CURRENT ROW", 1)[1:]
		case expr.Values:
			limit := b.Limit
			for limit.Op == expr.OpCast {
				limit = limit.Args[0]
			}
			unit, bounds[i] = "RANGE", valueOf(limit.Args[1])+directions[map[bool]int{true: 1}[limit.Op == expr.OpAdd != order[0].Descending]]
			order[0].Value = limit.Args[0]
		}
	}
	switch {
	case c.Aggregate != nil:
		call = callOf(sql.Call{Aggregate: c.Aggregate})
	case c.Op == expr.Ntile:
		call = fmt.Sprintf("ntile(%d)", c.N)
	case c.N == -1:
		call = fmt.Sprintf("last_value(%s%s)", valueOf(c.Value), nulls)
	case c.N < 0:
		call = fmt.Sprintf("lag(%s, %d%s)", valueOf(c.Value), -c.N, nulls)
	case c.N > 0:
		call = fmt.Sprintf("nth_value(%s, %d%s)", valueOf(c.Value), c.N, nulls)
	}
	for i := 0; unit == "ROWS" && w.SeesTies() && (c.Op == expr.RowNumber || c.N != 0 || c.Aggregate != nil) && i < len(columns); i++ { // so that all calls agree on ties
		order = append(order, expr.SortKey{Value: columns[i]})
	}
	return fmt.Sprintf("%s OVER (PARTITION BY %s%s %s BETWEEN %s AND %s EXCLUDE %s)",
		call, commas(append(valuesOf(w.Partition), "true")), orderOf(order), unit, bounds[0], bounds[1], cmp.Or(c.Exclude, "NO OTHERS"))
}

func callOf(c sql.Call) string {
	args, filter := commas(valuesOf(c.Args)), ""
	if c.Parameter != nil && c.Op != "median" {
		args += ", " + valueOf(c.Parameter)
	}
	keys := c.Order
	if n := len(keys); c.Distinct && n > 0 && c.Distinguished()[0] != c.Args[0] { // The binder has added the value before its cast, which DuckDB would refuse.
		keys = keys[:n-1]
	}
	for i := 0; c.Sorts() && i < len(c.Args); i++ {
		keys = append(slices.Clip(keys), expr.SortKey{Value: c.Args[i]})
	}
	if c.Filter != nil {
		filter = " FILTER (WHERE " + valueOf(c.Filter) + ")"
	}
	return fmt.Sprintf("%s(%s%s%s)%s", c.Op, map[bool]string{true: "DISTINCT "}[c.Distinct], args, orderOf(keys), filter)
}

func valuesOf(all []*expr.Expr) (values []string) {
	for _, e := range all {
		values = append(values, valueOf(e))
	}
	return values
}

func valueOf(e *expr.Expr) string {
	args, op := valuesOf(e.Args), string(e.Op)
	cast := func(value string) string {
		if e.Type.Kind == expr.Null {
			return "coalesce(" + value + ")"
		}
		return fmt.Sprintf("CAST(%s AS %v)", value, e.Type)
	}
	switch e.Op {
	case expr.OpColumn:
		return fmt.Sprint("c", e.Index)
	case expr.OpConstant:
		return cast(duck.Quote(e.Text))
	case expr.OpNull:
		return cast("NULL")
	case expr.OpCast:
		return cast(args[0])
	case expr.OpWhole:
		if values := e.Args[0].Args; len(values) == 1 && values[0].Type.Kind == expr.List { // It will be unfolded.
			return valueOf(values[0])
		}
		return "CAST(row(" + commas(valuesOf(e.Args[0].Args)) + ") AS VARCHAR)"
	case expr.OpUnfolded:
		return args[0]
	case expr.OpTryCast:
		return "TRY_" + cast(args[0])
	case expr.OpDistinct:
		return "(" + args[0] + " IS DISTINCT FROM " + args[1] + ")"
	case expr.OpMember:
		return fmt.Sprintf("(%s).%q", args[0], e.Args[0].Type.Names[e.Index])
	case expr.OpElement:
		return fmt.Sprintf("(%s)[%s]", args[0], args[1])
	case expr.OpExtract:
		return fmt.Sprintf("date_part('%s', %s)", e.Text, args[0])
	case expr.OpTrueIfFails:
		return "coalesce(TRY(" + args[0] + " IS TRUE), true)"
	case expr.OpMean:
		return "(" + args[0] + " / " + args[1] + ")"
	case expr.OpAtMostOne:
		return "CASE WHEN " + args[0] + " > 1 THEN error('More than one row') WHEN " + args[0] + " <= 1 THEN true END"
	case expr.OpLambda:
		return fmt.Sprintf("lambda x%d, i%[1]d: %s", e.Index, args[0])
	case expr.OpParameter:
		return fmt.Sprint("x", e.Index)
	case expr.OpPosition:
		return fmt.Sprint("i", e.Index)
	case expr.OpPack:
		for i, name := range e.Type.Names {
			args[i] = duck.Quote(name) + ": " + args[i]
		}
		return "{" + commas(args) + "}"
	case expr.OpOfElements:
		return ofElements(e, args[0])
	case "list_distinct": // DuckDB's has no order.
		return "list_sort(list_distinct(" + args[0] + "))"
	case expr.OpWithoutRepeats:
		return fmt.Sprintf("list_filter(%s, lambda kept, place: list_position(%[1]s, kept) = place)", args[0])
	case "key":
		return args[0]
	case expr.OpIsNull:
		return "(" + args[0] + " IS NULL)"
	case expr.OpIn:
		return "(" + args[0] + " IN (" + commas(args[1:]) + "))"
	case expr.OpCase:
		text := "CASE"
		for ; len(args) > 1; args = args[2:] {
			text += " WHEN " + args[0] + " THEN " + args[1]
		}
		return text + " ELSE " + args[0] + " END"
	}
	if len(args) == 1 || 'a' <= op[0] && op[0] <= 'z' && e.Op != expr.OpAnd && e.Op != expr.OpOr && e.Op != expr.OpLike {
		return "(" + op + "(" + commas(args) + "))"
	}
	return cast(strings.Join(args, " "+op+" "))
}

// ofElements spells an aggregate of a list without a subquery, which a lambda cannot have.
func ofElements(e *expr.Expr, list string) string {
	a := e.AggregateOfElements()
	if a.Order != nil {
		var keys []string
		for _, k := range a.Order {
			keys = append(keys, valueOf(k.Value), duck.Quote(map[bool]string{false: "ASC", true: "DESC"}[k.Descending]+map[bool]string{false: " NULLS LAST", true: " NULLS FIRST"}[k.NullsFirst]))
		}
		keyed := strings.ReplaceAll(fmt.Sprintf("{k: create_sort_key(%s), v: %s}", commas(keys), valueOf(a.Args[0])), "c0", "e")
		list = "[e.v FOR e IN list_sort([" + keyed + " FOR e IN " + list + "])]"
	}
	if list += ", " + duck.Quote(string(a.Op)); a.Parameter != nil && a.Op != "median" {
		list += ", " + valueOf(a.Parameter)
	}
	return "list_aggregate(" + list + ")"
}

// checkTree returns an error if a node reads a column that its inputs lack, which in SQL might be found further out.
func checkTree(node sql.Node) (err error) {
	reads := func(values []*expr.Expr, inputs ...sql.Node) {
		has := map[int]expr.Type{}
		for _, input := range inputs {
			for _, c := range input.Columns() {
				has[c.Index] = c.Type
			}
		}
		for _, v := range values {
			v.Walk(func(e *expr.Expr) bool {
				if t, ok := has[e.Index]; e.Op == expr.OpColumn && (!ok || !t.Equal(e.Type)) {
					err = fmt.Errorf("a %T reads c%d as %v, which its input lacks", node, e.Index, e.Type)
				}
				return true
			})
		}
	}
	only := func(input sql.Node, values ...*expr.Expr) {
		if reads(values, input); err == nil {
			err = checkTree(input)
		}
	}
	switch n := node.(type) {
	case *sql.Filter:
		only(n.Input, n.Condition)
	case *sql.Project:
		only(n.Input, n.Values...)
	case *sql.Join:
		only(n.Left, n.LeftKeys...)
		only(n.Right, n.RightKeys...)
		reads(n.Condition.Conjuncts(), n.Left, n.Right)
	case *sql.Aggregate:
		only(n.Input, n.Groups...)
		for _, c := range n.Calls {
			reads(c.Inputs(), n.Input)
		}
	case *sql.Sort:
		only(n.Input)
		for _, k := range n.Keys {
			reads([]*expr.Expr{k.Value}, n.Input)
		}
	case *sql.Shared:
		only(n.Input)
	case *sql.Window:
		only(n.Input, n.Inputs()...)
	case *sql.Unnest:
		only(n.Input, n.Lists...)
	case *sql.Distinct:
		only(n.Input)
	case *sql.Limit:
		only(n.Input)
	case *sql.UnionAll:
		for _, input := range n.Inputs {
			only(input)
		}
	}
	return err
}
