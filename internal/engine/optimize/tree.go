package optimize

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sql"
)

// The inputs of a join.
const left, right = 0, 1

// A node makes rows. Its columns are in no order.
type node struct {
	op     operation
	inputs []*node
	// below has the numbers of the nodes that make columns, from this one down.
	number int
	below  big.Int
	// These are estimates, once joins are ordered: its rows, and those of each input of a join that have a partner.
	rows    float64
	matched [2]float64

	scan       *scanned
	conditions []*expr.Expr // of a scan, a filter or a join. Each is tested on the rows that pass those before it
	kind       sql.JoinKind // never Right
	keys       [2][]*expr.Expr
	made       []*expr.Expr   // the groups, or the columns of a union or a window
	branches   [][]*expr.Expr // of a union, the values of each input. Of a listing, those of each column
	unnest     *unnested
	window     *expr.Window
	order      plan.Order
	offset     int64      // of a sort. Its limit counts these rows too
	shared     sql.Origin // of a union: that of the limit or the windows whose copies share its rows
	onlyFirst  bool       // of a window: see flow.Window
	tellsApart bool       // of a window: see sql.Window
	reduces    bool       // of a semi join: it is there only for speed
	empty      *bool      // once it is known
}

// A column is made by one node, as its value or its call. The value of a scan's column reads the table's fields.
// That of a union's column is only the first branch's.
type column struct {
	self  *expr.Expr
	name  string // its own in the query
	maker *node
	value *expr.Expr
	call  *expr.Aggregate
}

func over(op operation, inputs ...*node) *node {
	n := &node{op: op, inputs: inputs}
	for _, in := range inputs {
		n.below.Or(&n.below, &in.below)
	}
	return n
}

// maker is over for a node that makes columns.
func (o *optimizer) maker(op operation, inputs ...*node) *node {
	if o.makers == maxMakers {
		panic(refusal{errors.New("the query is too large, since the subquery of an IN may be computed twice: nest fewer of them")})
	}
	n := over(op, inputs...)
	n.number = o.makers
	n.below.SetBit(&n.below, n.number, 1)
	o.makers++
	return n
}

func (o *optimizer) add(c column, t expr.Type) *expr.Expr {
	for c.name == "" || o.names[strings.ToLower(c.name)] {
		c.name += fmt.Sprint("#", len(o.columns))
	}
	c.self, o.names[strings.ToLower(c.name)] = expr.Column(len(o.columns), t), true
	o.columns = append(o.columns, c)
	return c.self
}

func (o *optimizer) define(n *node, value *expr.Expr) *expr.Expr {
	return o.add(column{maker: n, value: value}, value.Type)
}

func (o *optimizer) has(n *node, column int) bool {
	return n.below.Bit(o.columns[column].maker.number) == 1
}

// within reports whether n has all columns that e reads.
func (o *optimizer) within(n *node, e *expr.Expr) bool {
	return !contains(e, func(e *expr.Expr) bool { return e.Op == expr.OpColumn && !o.has(n, e.Index) })
}

// inline returns e with the values of the columns that n makes.
func (o *optimizer) inline(n *node, e *expr.Expr) *expr.Expr {
	return replaceColumns(e, func(c *expr.Expr) *expr.Expr {
		if o.columns[c.Index].maker == n {
			return o.columns[c.Index].value
		}
		return c
	})
}

// adopt copies a bound tree, with new columns each time. Ordered says whether the order of its rows matters.
func (o *optimizer) adopt(bound sql.Node, ordered bool) *node {
	var in *node
	if input := sql.OrderedInput(bound); input != nil {
		_, limits := bound.(*sql.Limit)
		in = o.adopt(input, ordered || limits)
	}
	switch b := bound.(type) {
	case *sql.Scan:
		return o.adoptScan(b)
	case *sql.Values:
		n := o.maker(listing)
		n.branches = b.Lists
		for _, c := range b.Out {
			n.made = append(n.made, o.add(column{maker: n}, c.Type))
		}
		return o.extend(n, n.made, b.Out)
	case *sql.Filter:
		n := over(filtering, in)
		n.conditions = o.translate(b.Condition).AsDates().Conjuncts()
		return n
	case *sql.Project:
		return o.extend(in, o.translateAll(b.Values), b.Out)
	case *sql.Join:
		first, bound := o.adopt(b.Left, false), map[int]*expr.Expr{}
		if b.RepeatsLeft {
			for _, c := range b.Left.Columns() {
				bound[c.Index] = o.bound[c.Index]
			}
		}
		n := over(joining, first, o.adopt(b.Right, false))
		maps.Copy(o.bound, bound)
		n.kind, n.conditions = b.Kind, o.translate(b.Condition).AsDates().Conjuncts()
		n.keys = [2][]*expr.Expr{o.translateAll(b.LeftKeys), o.translateAll(b.RightKeys)}
		if n.kind == sql.Right {
			n.mirror()
		}
		return n
	case *sql.Aggregate:
		return o.adoptAggregate(b)
	case *sql.Distinct:
		return o.adoptAggregate(&sql.Aggregate{Input: b.Input, Groups: b.Columns(), Out: b.Columns()})
	case *sql.Sort:
		if in = o.adopt(b.Input, false); !ordered {
			return in
		}
		n := over(sorting, in)
		for _, k := range b.Keys {
			n.order.Keys = append(n.order.Keys, plan.SortKey{Value: o.translate(k.Value), Descending: k.Descending, NullsFirst: k.NullsFirst})
		}
		return n
	case *sql.Unnest:
		return o.adoptUnnest(b, in)
	case *sql.Window:
		return o.adoptWindow(b)
	case *sql.Shared:
		return o.share(o.adopt(b.Input, false), b.Origin, b.Columns())
	case *sql.Limit:
		return o.adoptLimit(b, in)
	case *sql.UnionAll:
		var inputs []*node
		var branches [][]*expr.Expr
		for _, in := range b.Inputs {
			inputs = append(inputs, o.adopt(in, false))
			branches = append(branches, o.translateAll(in.Columns()))
		}
		n := o.unite(inputs, branches)
		return o.extend(n, n.made, b.Out)
	}
	panic(fmt.Sprintf("optimize: a node of type %T", bound))
}

// mirror makes a left join that keeps the rows of what was the right input.
func (n *node) mirror() {
	n.kind = sql.Left
	slices.Reverse(n.inputs)
	slices.Reverse(n.keys[:])
}

func (o *optimizer) adoptScan(b *sql.Scan) *node {
	if len(o.scans) == maxScans {
		panic(refusal{fmt.Errorf("the query would read its tables more than %d times, once for each DISTINCT in an aggregate and twice for an IN: divide it into several", maxScans)})
	}
	n := o.newScan(b.Table)
	for i, c := range b.Out {
		o.bound[c.Index] = o.add(column{name: n.scan.Schema.Fields[i].Name, maker: n, value: expr.Column(i, c.Type)}, c.Type)
	}
	return n
}

func (o *optimizer) newScan(table string) *node {
	n := o.maker(scanning)
	n.scan = &scanned{Scan: Scan{Table: table, Schema: o.schemas[table]}, number: len(o.scans), parts: map[string]*expr.Expr{}}
	o.scans = append(o.scans, n.scan)
	return n
}

// extend makes some values the binder's columns out. It adds a node only if one of them is no column yet.
func (o *optimizer) extend(in *node, values, out []*expr.Expr) *node {
	n := in
	for i, value := range values {
		if value.Op != expr.OpColumn {
			if n == in {
				n = o.maker(extending, in)
			}
			value = o.define(n, value)
		}
		o.bound[out[i].Index] = value
	}
	return n
}

func (o *optimizer) unite(inputs []*node, branches [][]*expr.Expr) *node {
	n := o.maker(uniting, inputs...)
	n.branches = branches
	for _, value := range branches[0] {
		n.made = append(n.made, o.define(n, value))
	}
	return n
}

// inBranch returns an expression of a union's columns for one of its inputs.
func (n *node) inBranch(input int, e *expr.Expr) *expr.Expr {
	return replaceColumns(e, func(c *expr.Expr) *expr.Expr { return n.branches[input][c.Index-n.made[0].Index] })
}

// translate returns a bound expression with the tree's columns. A member or an element
// of a table's column becomes a column of the scan, so that the rest of it goes no further.
func (o *optimizer) translate(e *expr.Expr) *expr.Expr {
	return e.Rewrite(func(e *expr.Expr) *expr.Expr {
		if e.Op == expr.OpColumn {
			return o.bound[e.Index]
		}
		if e.Op == expr.OpOr { // A script may switch a test off with OR TRUE.
			return test(e.Op, safeFirst(o.translateAll(e.Args))...)
		}
		if e.Op != expr.OpMember && (e.Op != expr.OpElement || e.Args[1].Op != expr.OpConstant) {
			return nil
		}
		part := *e
		part.Args = o.translateAll(e.Args)
		if e.Op == expr.OpMember && isColumn(part.Args[0]) && o.columns[part.Args[0].Index].maker.op == unnesting {
			return o.memberOfElement(&part)
		}
		if part.Args[0].Op != expr.OpColumn || o.columns[part.Args[0].Index].maker.op != scanning {
			return &part
		}
		whole := o.columns[part.Args[0].Index]
		n, name := whole.maker, fmt.Sprint(whole.self.Index, "#", e.Index, "#", e.Args[len(e.Args)-1].Text)
		if n.scan.parts[name] == nil {
			n.scan.parts[name] = o.add(column{name: whole.name, maker: n, value: o.inline(n, &part)}, e.Type)
		}
		return n.scan.parts[name]
	})
}

func (o *optimizer) translateAll(all []*expr.Expr) []*expr.Expr { return mapped(all, o.translate) }

func mapped[A, B any](all []A, f func(A) B) (results []B) {
	for _, a := range all {
		results = append(results, f(a))
	}
	return results
}
