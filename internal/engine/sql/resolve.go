package sql

import (
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

// A resolver replaces the names in the expressions of one clause.
type resolver struct {
	*binder
	scope      *scope
	list       *selectList // whose aliases the clause can use, or nil
	having     *grouping   // set in HAVING, where an alias comes before a column that is not a group
	stage      *stage      // takes the joins of its subqueries, or is nil if it can have none
	correlated *correlated // set in the WHERE of a subquery that may use the query around it
	lateral    *lateral    // set in a query that reads only lists
	inWhere    bool
	selecting  *block   // takes its unnests, or is nil if it can have none
	parameters []string // of the lambdas around it
	unseen     []*scope // those of outer queries, only for a better refusal
}

// correlated is what a subquery sees of the query around it, and the columns of that which it has used.
type correlated struct {
	outer    *scope
	borrowed []*term
}

func (r resolver) resolve(t *term) *term {
	switch {
	case t.kind == nameTerm:
		return r.name(t)
	case t.kind == subqueryTerm:
		return r.resolveSubquery(t)
	case t.kind == aggregateTerm:
		return r.resolveAggregate(t)
	case t.kind == memberTerm:
		return r.member(*t, r.resolve(t.args[0]))
	case t.kind == windowTerm:
		return r.resolveWindow(t)
	case t.kind == lambdaTerm:
		r.parameters = slices.Concat(r.parameters, t.path)
	case t.kind == unnestTerm && (r.selecting == nil || t.args[0].hasUnnest || r.parameters != nil):
		checkNoUnnest(t, "this place")
	case t.kind == unnestTerm:
		t = new(*t)
		t.block = r.selecting
	}
	return r.resolved(*t, mapped(t.args, r.resolve)...)
}

// resolveAggregate gives a call to the nearest query whose columns it reads.
func (r resolver) resolveAggregate(t *term) *term {
	if r.parameters = nil; r.having != nil {
		r.having, r.list = nil, nil
	}
	giveBack := r.lateral.mark()
	own := r.resolved(*t, mapped(t.args, r.resolve)...)
	if own.block = r.selecting; r.lateral == nil || own.readsOwn() || !own.readsOuter() {
		return own
	}
	giveBack()
	r.spend(t.at, own.below)
	return r.lateral.borrow(t.at, r.lateral.around.resolveAggregate(t))
}

// sessionValues are names that DuckDB gives a value of its own, unless a column has them.
var sessionValues = wordSet("current_catalog current_date current_role current_schema current_time current_timestamp current_user localtime localtimestamp session_user user")

func (r resolver) name(t *term) *term {
	value := r.find(t)
	if value == nil {
		r.refuseName(t)
	}
	return value
}

// find returns what a name means here, or nil.
func (r resolver) find(t *term) *term {
	if value := r.parameter(t); value != nil {
		return value
	}
	name := bareName(t)
	_, isAlias := r.list.alias(name)
	if isAlias = isAlias && !sessionValues[name]; isAlias && r.having != nil && !r.isGroup(name) {
		return r.list.use(t)
	}
	if value := r.column(r.scope, t); value != nil && !r.meansOuter(t) {
		return value
	}
	if name != "" && r.scope.table(t.at, name) != nil {
		refuse(t.at, "%q is a table, and a whole row is not supported as a value: name one of its columns, or choose another alias", t.path[0])
	}
	if isAlias {
		return r.list.use(t)
	}
	if r.correlated != nil && !sessionValues[name] {
		if value := r.column(r.correlated.outer, t); value != nil {
			r.correlated.borrow(value)
			return value
		}
	}
	return r.lateral.find(t)
}

// meansOuter reports whether the query around has a name with dots that here begins with a column without members.
func (r resolver) meansOuter(t *term) bool {
	c, members := r.scope.find(t.at, t.path)
	if r.correlated == nil || len(members) == 0 {
		return false
	}
	held := r.peek(c.value) // To DuckDB, maps and JSON have members too.
	return held.Kind != expr.Struct && held.Kind != expr.Map && !held.JSON && r.column(r.correlated.outer, t) != nil
}

func (r resolver) isGroup(name string) bool {
	found := r.scope.candidates(name)
	return len(found) == 1 && r.having.columns[r.scope.columns[found[0]].value.shape] != nil
}

// column returns the column or the member of one that t names in a scope, or nil.
func (r resolver) column(s *scope, t *term) *term {
	c, members := s.find(t.at, t.path)
	if c == nil {
		return nil
	}
	return r.members(c.value.movedTo(t.at), members)
}

func (r resolver) refuseName(t *term) {
	whole, s := strings.Join(t.path, "."), r.scope
	if sessionValues[bareName(t)] {
		refuse(t.at, "%s is not supported, and only a column of a table in this FROM can be called so: write a literal, or choose another alias", strings.ToUpper(whole))
	}
	for _, outer := range slices.Backward(r.unseen) {
		if r.column(outer, t) != nil {
			refuse(t.at, "%q belongs to an outer query: a subquery can use only the query right around it, in the WHERE of its one SELECT", whole)
		}
	}
	if len(t.path) > 1 {
		if s = s.table(t.at, t.path[0]); s == nil {
			refuse(t.at, "no table or column is called %q here", t.path[0])
		}
	}
	refuse(t.at, "there is no column %q here; there are %s", whole, listed(s.names(), "and"))
}

// bareName returns the lower case of a name without dots. For any other term it is empty.
func bareName(t *term) string {
	if len(t.path) != 1 {
		return ""
	}
	return columnar.LowerName(t.path[0])
}

// ordinal returns the index of the column that a whole number means in GROUP BY or ORDER BY.
func ordinal(t *term, columns int) (_ int, ok bool) {
	n, err := strconv.Atoi(strings.ReplaceAll(t.text, "_", ""))
	if t.kind != numberTerm || err != nil {
		return 0, false
	}
	if n < 1 || n > columns {
		refuse(t.at, "a whole number here means a column of the result, and must be from 1 to %d", columns)
	}
	return n - 1, true
}
