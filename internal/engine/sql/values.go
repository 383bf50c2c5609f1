package sql

import (
	"fmt"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// atValues reports whether VALUES begins so many tokens ahead. The word can also be a name.
func (p *parser) atValues(ahead int) bool {
	return p.peekAt(ahead).key == "values" && p.peekAt(ahead+1).key == "("
}

func (p *parser) values() [][]*term {
	p.next()
	width := 0
	return list(p, func() []*term {
		at, row := p.peek().at, parenthesized(p, p.expressions)
		if width != 0 && len(row) != width {
			refuse(at, "the rows of VALUES need the same number of values: this has %d, and the first has %d", len(row), width)
		}
		width = len(row)
		return row
	})
}

// values binds VALUES. A SELECT without FROM reads one row of no values, which gets a column that has no name.
func (b *binder) values(s *source) relation {
	node, r := &Values{}, resolver{binder: b, scope: &scope{}}
	var names []string
	for i := range s.rows[0] {
		var column []*expr.Expr
		for _, row := range s.rows {
			column = append(column, b.typed(r.resolve(row[i]), nil))
		}
		column, err := expr.Unify(column...)
		check(s.rows[0][i].at, err)
		for j, value := range column {
			check(s.rows[j][i].at, value.Check())
		}
		meant, err := meaning.United(column[0].Type, column...)
		check(s.rows[0][i].at, err)
		node.Lists, node.Out, names = append(node.Lists, column), append(node.Out, b.newColumn(column[0].Type.WithMeaning(meant))), append(names, fmt.Sprint("col", i))
	}
	if names == nil {
		node = b.oneRow()
	}
	return relation{node, names}
}

func (b *binder) oneRow() *Values {
	return &Values{[][]*expr.Expr{{expr.Bool(true)}}, []*expr.Expr{b.newColumn(expr.Type{Kind: expr.Boolean})}}
}
