package sql

import "lockstep/internal/engine/expr"

// A Key is one of a join of two tables: an expression that both can compute, or LEFT = RIGHT.
type Key struct {
	Text  string
	sides [2]*term
}

// ParseKey reads the key with which a text begins. A comma or the end must follow. Its error is an *Error.
func ParseKey(text string) (_ *Key, err error) {
	defer catch(text, &err)
	checkText(text)
	p := &parser{lexer: lexer{text: text}}
	t := p.expression()
	p.whole(func() {})
	if p.peek().kind != endToken && p.peek().key != "," {
		p.unexpected("a comma", "the end")
	}
	k := &Key{text[:p.peek().at], [2]*term{t, t}}
	if t.is(expr.OpEqual) {
		k.sides = [2]*term(t.args)
	}
	return k, nil
}

// Column returns the name, if the key is only one.
func (k *Key) Column() (name string, ok bool) {
	if t := k.sides[0]; t == k.sides[1] && t.kind == nameTerm && len(t.path) == 1 {
		return t.path[0], true
	}
	return "", false
}

// Bind returns the operands of the key's equality, each over the fields of its own table. Its error is an *Error.
func (k *Key) Bind(tables [2]Table) (operands [2]*expr.Expr, err error) {
	defer catch(k.Text, &err)
	for i, given := range tables {
		b := newBinder(map[string]Table{"t": given})
		resolved := resolver{binder: b, scope: b.scopeOf(b.table(&source{table: "t"}, environment{}))}.resolve(k.sides[i])
		if operands[i] = b.typed(resolved, nil); !resolved.hasColumn {
			refuse(resolved.at, "each side of a key must read a column of its table; a comparison with a constant belongs in a filter")
		}
		// "a=a AND b=b" would be true of every row, and so match all with all.
		if t := k.sides[i]; t == k.sides[1-i] && t.kind != nameTerm && operands[i].Type.Kind == expr.Boolean {
			refuse(t.at, "a key is a value or LEFT=RIGHT, and not a condition: put commas between keys, or use lockstep sql")
		}
	}
	return [2]*expr.Expr(call(0, expr.OpEqual, operands[:]...).Args), nil
}
