package sql

import (
	"cmp"

	"lockstep/internal/engine/expr"
)

// A query is one SELECT, or other queries with an operator between them.
type query struct {
	at       int
	tokens   []byte // of one in an expression: see parser.taken
	with     []withTable
	single   *selection
	parts    []*query
	operator string
	byName   bool
	order    []orderItem
	limit    *int64 // noLimit if there is only an OFFSET
	offset   int64
	limitAt  int
}

type withTable struct {
	name    token
	columns []token
	query   *query
}

// A selection is the clauses from SELECT to QUALIFY.
type selection struct {
	distinct               bool
	items                  []selectItem
	from                   []*source
	where, having, qualify *term
	distinctOn             []orderItem
	groups                 []*term
	groupByAll             bool
	sets                   []groupingSet // nil if there is one, of all groups
}

type selectItem struct {
	value *term
	alias string
	// Of a star: the names after EXCLUDE, and the values after REPLACE.
	excluded []*term
	replaced []selectItem
	// isOfStar says that it is a column of a star that is written out. Its value is resolved, and its alias is only its name.
	isOfStar bool
}

// name returns that of the item's column.
func (item selectItem) name() string {
	switch t := item.value; {
	case item.alias != "":
		return item.alias
	case t.kind == nameTerm:
		return t.path[len(t.path)-1]
	}
	return nameOf(item.value)
}

type orderItem struct {
	value                  *term
	descending, nullsFirst bool
	spelled                string // the words after the value, as they are in the name of a column
}

// A source is a named table, a subquery, VALUES, the elements of a list, or a join.
type source struct {
	at         int
	table      string
	query      *query
	rows       [][]*term
	list       *term // of the function that table names
	ordinality bool
	alias      string
	columns    []token

	kind        JoinKind
	left, right *source
	on          *term
	using       []token
	natural     bool
	isComma     bool // see withoutCommas
}

// noFrom returns what a SELECT without FROM reads.
func noFrom(at int) []*source { return []*source{{at: at, rows: [][]*term{{}}}} }

func (s *source) isNone() bool { return s.rows != nil && len(s.rows[0]) == 0 }

type termKind uint8

const (
	nameTerm      termKind = iota // path
	starTerm                      // of the table that text names, if any
	columnTerm                    // what a name is resolved to: value, which text names
	numberTerm                    // text
	stringTerm                    // text
	wordTerm                      // text is NULL, true or false
	intervalTerm                  // text
	operatorTerm                  // text is its expr.Op, or one of negations
	functionTerm                  // text
	aggregateTerm                 // text and call
	caseTerm                      // as expr.Case takes them, with the ELSE
	castTerm                      // to
	tryCastTerm                   // to
	memberTerm                    // text, and member once it is resolved
	extractTerm                   // text is the part
	subqueryTerm                  // query, and text is its kind
	groupingTerm                  // GROUPING(...)
	rowTerm                       // values in parentheses
	lambdaTerm                    // path has its parameters
	parameterTerm                 // what the name of one is resolved to: text counts back from the innermost
	namedTerm                     // text := its argument
	unnestTerm                    // in a SELECT. text is empty, recursively or flattened
	windowTerm                    // text, call and window
	outerTerm                     // what a name is resolved to that a lateral borrows: value
	listedTerm                    // what a subqueryTerm is resolved to that reads only lists
	literalTerm                   // only in a filter: text, of the type that is spelled
)

// These differ from a NOT before the other operator only in the name of their column.
const notLike, notILike, isNotNull, notDistinct expr.Op = "not like", "not ilike", "is not null", "is not distinct from"

// A term is an expression that has no type yet. It is never changed, and may be an argument of several others.
type term struct {
	kind    termKind
	call    *aggregateCall
	window  *windowCall
	at      int
	text    string
	spelled string // an interval or a cast's type, as it is in the name of a column
	path    []string
	args    []*term
	to      *expr.Type
	query   *query
	// spelling, if not nil, makes the name of its column.
	spelling []any

	below, depth  int // how many terms are below it once it is written out, and how far
	hasAggregates bool
	hasSubquery   bool
	hasUnnest     bool
	hasWindow     bool
	inFilter      bool

	// These are set once its names are resolved.
	value        *expr.Expr
	subquery     *subquery
	block        *block // of an unnest, an aggregate or a window
	shape        int    // the same for equal terms
	hasColumn    bool   // outside of aggregates
	hasAlias     bool
	hasParameter bool
	member       int        // of a struct, from 1
	held         *expr.Type // of such a member
}

// over returns t with the given arguments, unless that is too deep.
func (t term) over(args ...*term) *term {
	t.args, t.below, t.depth, t.hasAggregates = args, 0, 0, t.kind == aggregateTerm || t.kind == groupingTerm
	t.hasSubquery, t.hasUnnest, t.hasWindow = t.kind == subqueryTerm, t.kind == unnestTerm, t.kind == windowTerm
	for _, arg := range args {
		t.hasSubquery, t.hasUnnest, t.hasWindow = t.hasSubquery || arg.hasSubquery, t.hasUnnest || arg.hasUnnest, t.hasWindow || arg.hasWindow
		t.hasAggregates, t.inFilter = t.hasAggregates || arg.hasAggregates, arg.inFilter
		t.below, t.depth = t.below+arg.below+1, max(t.depth, arg.depth+1)
	}
	if t.is(expr.OpBetween) || t.kind == functionTerm && t.text == "nullif" && len(args) > 0 {
		t.below += args[0].below + 1 // which package expr uses twice
	}
	checkDepth(t.at, t.depth, t.inFilter)
	t.below = min(t.below, MaxTerms+1)
	return &t
}

func (t term) movedTo(at int) *term {
	t.at = at
	return &t
}

func (t term) isLiteral() bool {
	return t.kind == numberTerm || t.kind == stringTerm || t.kind == wordTerm
}

// comparison returns that of an IN, an ANY or an ALL.
func (t term) comparison() expr.Op { return cmp.Or(expr.Op(t.spelled), expr.OpEqual) }

// checkOfRow refuses a term that does not have one value for each row that its SELECT reads.
func checkOfRow(t *term, where string) {
	if t.hasWindow {
		refuse(t.at, "a window function cannot be in %s: use QUALIFY, or compute it in a subquery", where)
	}
	checkNoUnnest(t, where)
}

func checkNoUnnest(t *term, where string) {
	if t.hasUnnest {
		refuse(t.at, "unnest cannot be in %s: put it in FROM, as in FROM t, unnest(t.list) AS u(element)", where)
	}
}

func (t term) is(op expr.Op) bool { return t.kind == operatorTerm && t.text == string(op) }

func operator(at int, op expr.Op, args ...*term) *term {
	return term{kind: operatorTerm, at: at, text: string(op)}.over(args...)
}

// operands appends those of an AND or an OR, and of any like it within them. Another term is its own only operand.
func operands(all []*term, t *term, op expr.Op) []*term {
	if !t.is(op) {
		return append(all, t)
	}
	for _, arg := range t.args {
		all = operands(all, arg, op)
	}
	return all
}

func checkDepth(at, depth int, inFilter bool) {
	limit := MaxDepth
	if inFilter {
		limit = maxFilterDepth
	}
	if depth > limit {
		refuse(at, "this is nested too deeply: the limit is %d levels of parentheses and operators", limit)
	}
}

func checkTerms(at, terms int) {
	if terms > MaxTerms {
		refuse(at, "the query is too large: written out in full, it passes the limit of %d columns, literals and operators", MaxTerms)
	}
}

func checkTables(at, tables int) {
	if tables > MaxTables {
		refuse(at, "the query is too large: with each use of a WITH table written out, it passes the limit of %d tables and subqueries", MaxTables)
	}
}
