package sql

import (
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

// starOptions parses the EXCLUDE and the REPLACE after a star.
func (p *parser) starOptions(star selectItem) selectItem {
	if p.skip("exclude") {
		star.excluded = oneOrList(p, func() *term {
			t := &term{kind: nameTerm, at: p.peek().at, path: []string{p.name("a column's name").text}}
			if p.skip(".") {
				t.path = append(t.path, p.label().text)
			}
			return t
		})
	}
	if p.skip("replace") {
		star.replaced = oneOrList(p, func() selectItem {
			value := p.expression()
			p.expect("as")
			return selectItem{value: value, alias: p.label().text}
		})
	}
	return star
}

func oneOrList[T any](p *parser, item func() T) []T {
	if p.peek().key != "(" {
		return []T{item()}
	}
	return parenthesized(p, func() []T { return list(p, item) })
}

// withoutStar returns the items that a star stands for. Any other item stands for itself.
func (k *block) withoutStar(star selectItem) (items []selectItem) {
	t, s := star.value, k.scope
	if t.kind != starTerm {
		return []selectItem{star}
	}
	if t.text != "" {
		if s = s.table(t.at, t.text); s == nil {
			whole := k.column(k.scope, &term{at: t.at, path: []string{t.text}})
			if whole == nil || k.peek(whole).Kind != expr.Struct {
				refuse(t.at, "no table or struct is called %q here", t.text)
			}
			s = &scope{columns: k.membersOf(whole, false)}
		}
	}
	places, dropped := placesOf(s.names()), make([]bool, len(s.columns))
	for _, name := range star.excluded {
		found := places[columnar.LowerName(name.path[len(name.path)-1])]
		if len(name.path) > 1 {
			c, members := k.scope.find(name.at, name.path)
			found = slices.DeleteFunc(slices.Clone(found), func(i int) bool {
				return c == nil || len(members) > 0 || s.columns[i].merged != nil || s.columns[i].value.shape != c.value.shape
			})
		}
		if len(found) == 0 {
			refuse(name.at, "the star has no column %q to exclude; it has %s", strings.Join(name.path, "."), listed(s.names(), "and"))
		}
		for _, i := range found {
			dropped[i] = true
		}
	}
	for _, c := range s.columns {
		items = append(items, selectItem{value: c.value.movedTo(t.at), alias: c.name, isOfStar: true})
	}
	for _, item := range star.replaced {
		found := places[columnar.LowerName(item.alias)]
		if len(found) != 1 || dropped[found[0]] || !items[found[0]].isOfStar {
			refuse(item.value.at, "REPLACE needs one column called %q that is not excluded or replaced already; the star has %s", item.alias, listed(s.names(), "and"))
		}
		items[found[0]] = item
	}
	kept := items[:0]
	for i, item := range items {
		if !dropped[i] {
			kept = append(kept, item)
		}
	}
	return kept
}
