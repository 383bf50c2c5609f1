package sql

import (
	"fmt"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/lazy"
)

// A speller writes the name that DuckDB gives the column of an expression with no alias.
type speller struct{ strings.Builder }

func nameOf(t *term) string {
	var s speller
	s.term(t)
	return s.String()
}

// write takes strings, queries, terms, and lists of terms.
func (s *speller) write(parts ...any) {
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			s.WriteString(part)
		case *term:
			s.term(part)
		case *query:
			s.query(part)
		case []*term:
			s.join(part, ", ")
		}
	}
}

func (s *speller) join(terms []*term, separator string) {
	for i, t := range terms {
		if i > 0 {
			s.WriteString(separator)
		}
		s.term(t)
	}
}

func (s *speller) term(t *term) {
	if t.spelling != nil {
		s.write(t.spelling...)
		return
	}
	switch t.kind {
	case lambdaTerm:
		s.write("(lambda ", strings.Join(mapped(t.path, identifier), ", "), ": ", t.args, ")")
	case windowTerm:
		s.window(t)
	case rowTerm:
		s.write(`"row"(`, t.args, ")")
	case namedTerm:
		s.write(identifier(t.text), " := ", t.args)
	case unnestTerm:
		s.write("unnest(", t.args, map[string]string{recursively: `, "recursive" := true`}[t.text], ")")
	case nameTerm:
		s.write(identifier(t.path[0]))
		for _, name := range t.path[1:] {
			s.write(".", identifier(name))
		}
	case numberTerm, wordTerm:
		s.write(t.text)
	case stringTerm:
		s.write(quote(t.text, "'"))
	case intervalTerm:
		s.write(t.spelled)
	case operatorTerm:
		s.operator(expr.Op(t.text), t)
	case functionTerm:
		s.write(strings.Replace(identifier(t.text), `"coalesce"`, "COALESCE", 1), "(", t.args, ")")
	case aggregateTerm:
		s.aggregate(t)
	case subqueryTerm:
		s.subquery(t)
	case groupingTerm:
		s.write("GROUPING(", t.args, ")")
	case starTerm:
		if t.text != "" {
			s.write(identifier(t.text), ".")
		}
		s.write("*")
	case caseTerm:
		s.write("CASE ")
		for i := 1; i < len(t.args); i += 2 {
			s.write(" WHEN (", t.args[i-1], ") THEN (", t.args[i], ")")
		}
		s.write(" ELSE ", t.args[len(t.args)-1], " END")
	case castTerm:
		s.write("CAST(", t.args, " AS ", t.spelled, ")")
	case tryCastTerm:
		s.write("TRY_CAST(", t.args, " AS ", t.spelled, ")")
	case memberTerm:
		s.write("(", t.args, ").", identifier(t.text))
	case extractTerm:
		s.write("date_part(", quote(t.text, "'"), ", ", t.args, ")")
	}
}

func (s *speller) aggregate(t *term) {
	values, keys, filter := t.parts()
	switch {
	case len(values) == 0 && t.window == nil:
		s.write("count_star(")
	case t.call.distinct:
		s.write(identifier(t.text), "(DISTINCT ", values)
	default:
		s.write(identifier(t.text), "(", values)
	}
	for i, key := range keys {
		s.write([]string{" ORDER BY ", ", "}[min(i, 1)], key, t.call.order[i].spelled)
	}
	if t.window != nil && t.window.ignoreNulls {
		s.write(" IGNORE NULLS")
	}
	if s.write(")"); filter != nil {
		s.write(" FILTER (WHERE ", filter, ")")
	}
}

var operatorNames = map[expr.Op]string{expr.OpNotEqual: "!=", expr.OpLike: "~~", notLike: "!~~", expr.OpILike: "~~*", notILike: "!~~*"}

func (s *speller) operator(op expr.Op, t *term) {
	name, ok := operatorNames[op]
	if !ok {
		name = strings.ToUpper(t.text)
	}
	switch first := t.args[0]; {
	case op == expr.OpElement:
		s.write(first, "[", t.args[1], "]")
	case op == expr.OpAnd, op == expr.OpOr:
		s.write("(")
		s.join(operands(nil, t, op), " "+name+" ")
		s.write(")")
	case op == expr.OpNot:
		s.write("(NOT ", first, ")")
	case op == expr.OpIsNull, op == isNotNull:
		s.write("(", first, " ", name, ")")
	case op == expr.OpIn:
		s.write("(", first, " IN (", t.args[1:], "))")
	case op == expr.OpBetween:
		s.write("(", first, " BETWEEN ", t.args[1], " AND ", t.args[2], ")")
	case len(t.args) == 1:
		s.write("(", name, "(", first, "))")
	default:
		s.write("(", first, " ", name, " ", t.args[1], ")")
	}
}

func quote(text, mark string) string { return mark + strings.ReplaceAll(text, mark, mark+mark) + mark }

var plainName = lazy.Compile(`^(_|[A-Za-z]\w*|_[A-Za-z_]\w*)$`)

func identifier(name string) string {
	if key := columnar.LowerName(name); reserved[key] || suffixes[key] || otherKeywords[key] || !plainName.MatchString(name) {
		return quote(name, `"`)
	}
	return name
}

// standardTypes have one spelling in a name. Other types are spelled as they were written.
var standardTypes = map[string]string{
	"boolean": "BOOLEAN", "smallint": "SMALLINT", "int": "INTEGER", "integer": "INTEGER", "bigint": "BIGINT",
	"dec": "DECIMAL", "decimal": "DECIMAL", "numeric": "DECIMAL", "real": "FLOAT", "float": "FLOAT", "double precision": "DOUBLE",
	"char": "VARCHAR", "varchar": "VARCHAR", "time": "TIME", "timestamp": "TIMESTAMP",
	"timestamp without time zone": "TIMESTAMP", "timestamp with time zone": "TIMESTAMP WITH TIME ZONE",
}

// A unit of time has one spelling as a part to extract, and a format for an interval.
type unit struct{ part, interval string }

// units has them by their keywords, singular and plural.
var units = func() map[string]unit {
	const fraction = "CAST(%s AS DOUBLE)"
	const short, long = "CAST(trunc(" + fraction + ") AS INTEGER)", "CAST(trunc(" + fraction + ") AS BIGINT)"
	all := map[string]unit{}
	for _, u := range []struct{ one, many, part, amount string }{
		{"millennium", "millennia", "MILLENNIUM", short}, {"century", "centuries", "CENTURY", short}, {"decade", "decades", "DECADE", short},
		{"year", "years", "YEAR", short}, {"quarter", "quarters", "QUARTER", short}, {"month", "months", "MONTH", short},
		{"week", "weeks", "WEEK", short}, {"day", "days", "DAY", short}, {"hour", "hours", "HOUR", long},
		{"minute", "minutes", "MINUTE", long}, {"second", "seconds", "SECOND", fraction},
		{"millisecond", "milliseconds", "MILLISECONDS", fraction}, {"microsecond", "microseconds", "MICROSECONDS", long},
	} {
		all[u.one] = unit{u.part, "to_" + u.many + "(" + u.amount + ")"}
		all[u.many] = all[u.one]
	}
	return all
}()

// distinctNames gives each name that is taken the first free suffix of _1, _2...
func distinctNames(names []string) []string {
	distinct, taken, suffix := make([]string, len(names)), map[string]bool{}, map[string]int{}
	for i, name := range names {
		key := columnar.LowerName(name)
		for distinct[i] = name; taken[columnar.LowerName(distinct[i])]; {
			suffix[key]++
			distinct[i] = fmt.Sprint(name, "_", suffix[key])
		}
		taken[columnar.LowerName(distinct[i])] = true
	}
	return distinct
}
