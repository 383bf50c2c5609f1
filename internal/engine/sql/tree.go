package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// A Query is a bound statement. Its tree follows the text: no filter is pushed down, and no column is left out.
// Only tables between commas may be joined in another order than they were written, so that a join has an equality where it can.
type Query struct {
	Root  Node
	Names []string // of Root's columns. One that is taken has a suffix, as in a file that DuckDB writes
	// AnyOrder says that the output need not be in the order of Root.
	AnyOrder bool
	// ForArrow is for its caller to set, if only Arrow will read the result.
	ForArrow bool
}

// A Node is a *Scan, *Values, *Filter, *Project, *Join, *Aggregate, *Distinct, *Sort, *Limit, *UnionAll, *Unnest, *Window or *Shared.
// Each use of a WITH table has its own copy. Only the rows of a subquery, or of the query around one, may be in a tree twice, and no node has their columns twice.
type Node interface {
	// Columns returns those of its rows, each as an expr.Column. A column's number is its own in the whole query,
	// so expressions still hold when nodes are moved. A node's expressions read only its inputs' columns.
	Columns() []*expr.Expr
}

// Scan reads a table.
type Scan struct {
	Table string       // as Bind was given it
	Out   []*expr.Expr // one for each field of the table's schema
}

// Values gives constants. It has a list for each column, and all lists have one length.
type Values struct {
	Lists [][]*expr.Expr
	Out   []*expr.Expr
}

// Filter keeps the rows for which a condition is true.
type Filter struct {
	Input     Node
	Condition *expr.Expr
}

// Project computes a column from each of its values.
type Project struct {
	Input  Node
	Values []*expr.Expr
	Out    []*expr.Expr
}

// A JoinKind says which rows a join gives.
type JoinKind string

// The kinds of join. Semi and anti joins give only the left columns.
const (
	Inner JoinKind = "inner"
	Left  JoinKind = "left"
	Right JoinKind = "right"
	Full  JoinKind = "full"
	Semi  JoinKind = "semi"
	Anti  JoinKind = "anti"
)

func (k JoinKind) filters() bool { return k == Semi || k == Anti }

// Join matches two rows if their keys are equal and not NULL, and its condition is true of them.
type Join struct {
	Kind                JoinKind
	Left, Right         Node
	LeftKeys, RightKeys []*expr.Expr // maybe none. The two of a pair have one type
	Condition           *expr.Expr   // or nil
	// RepeatsLeft says that Right has a node of Left in it, though none of its columns.
	RepeatsLeft bool
}

func (n *Join) isCross() bool { return n.Kind == Inner && n.LeftKeys == nil && n.Condition == nil }

// Aggregate gives a row for each group. With no Groups it gives exactly one, even for no rows.
type Aggregate struct {
	Input  Node
	Groups []*expr.Expr
	Calls  []Call
	Out    []*expr.Expr // the groups, then the calls
}

// A Call is one use of an aggregate function.
type Call struct {
	*expr.Aggregate
	// Distinct says that it takes each value of its Args once. The keys of its Order then read only those.
	Distinct bool

	reversed bool // it is a last without keys of its own, and so the first in the reverse of the order that it follows
	ties     int  // the last keys of its Order that the text lacks: see order.go
}

// InTermsOf returns e with each of some values replaced by another.
func InTermsOf(e *expr.Expr, values, others []*expr.Expr) *expr.Expr {
	return e.Rewrite(func(e *expr.Expr) *expr.Expr {
		if i := slices.IndexFunc(values, e.Equal); i >= 0 {
			return others[i]
		}
		return nil
	})
}

// Distinct keeps one of each set of equal rows.
type Distinct struct{ Input Node }

// Sort orders rows. OrderedInput says which nodes above it keep that order.
type Sort struct {
	Input Node
	Keys  []SortKey

	// derived says that it is not in the text, and keeps the order of a DISTINCT's input or of a union's parts.
	// unshown says that this order is not worth sorting the output for.
	derived, unshown bool
}

// A SortKey is one expression of an ORDER BY.
type SortKey = expr.SortKey

// Limit keeps the first Rows that follow the first Offset.
type Limit struct {
	Input        Node
	Rows, Offset int64
	Origin       Origin
}

// UnionAll gives the rows of all its inputs, whose columns have the types of Out, in order.
type UnionAll struct {
	Inputs []Node
	Out    []*expr.Expr
}

// Unnest gives each row once for each position that any of its Lists has, with their elements there. Those of a shorter list are NULL.
type Unnest struct {
	Input    Node
	Lists    []*expr.Expr
	Out      []*expr.Expr
	Position *expr.Expr // from 1, or nil
	// Outer says that a row without elements is given once, with NULLs.
	Outer bool

	row   *expr.Expr // or nil: see tellApart
	asked bool       // for its order. A limit above may rely on its input from then on
}

// Window gives each row with the result of each call.
type Window struct {
	Input Node
	expr.Window
	Out []*expr.Expr
	// TellsApart says that it only gives a partition's rows different numbers, so it may be given fewer of them.
	TellsApart bool

	follows bool // its Order is that of its input
}

// Shared gives the rows of its input, which must be the same in all copies that have one Origin.
// A window decides its ties by the columns that are read, and those could differ.
type Shared struct {
	Input  Node
	Origin Origin
}

func (n *Window) Columns() []*expr.Expr { return slices.Concat(n.Input.Columns(), n.Out) }
func (n *Shared) Columns() []*expr.Expr { return n.Input.Columns() }

func (n *Unnest) Columns() []*expr.Expr {
	all := slices.Concat(n.Input.Columns(), n.Out)
	if n.Position != nil {
		all = append(all, n.Position)
	}
	return all
}

func (n *Scan) Columns() []*expr.Expr      { return n.Out }
func (n *Values) Columns() []*expr.Expr    { return n.Out }
func (n *Filter) Columns() []*expr.Expr    { return n.Input.Columns() }
func (n *Project) Columns() []*expr.Expr   { return n.Out }
func (n *Aggregate) Columns() []*expr.Expr { return n.Out }
func (n *Distinct) Columns() []*expr.Expr  { return n.Input.Columns() }
func (n *Sort) Columns() []*expr.Expr      { return n.Input.Columns() }
func (n *Limit) Columns() []*expr.Expr     { return n.Input.Columns() }
func (n *UnionAll) Columns() []*expr.Expr  { return n.Out }

func (n *Join) Columns() []*expr.Expr {
	if n.Kind.filters() {
		return n.Left.Columns()
	}
	return slices.Concat(n.Left.Columns(), n.Right.Columns())
}
