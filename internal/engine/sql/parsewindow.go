package sql

import (
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

// A windowSpec is what follows OVER, or a name in WINDOW. One that has a name is filled in when its definition comes.
type windowSpec struct {
	name      token
	defined   bool
	base      *windowSpec
	partition []*term
	order     []orderItem
	unit      string // ROWS, RANGE or GROUPS, or empty if it has no frame
	bounds    [2]frameBound
	exclude   expr.Exclusion
}

// A frameBound is UNBOUNDED or CURRENT ROW if it has no offset.
type frameBound struct {
	direction int // -1 for PRECEDING, 1 for FOLLOWING, and 0 for CURRENT ROW
	offset    *term
}

// A windowCall says how a window function was written. Once its term is resolved, that has as further arguments the partition, the order and the offsets.
type windowCall struct {
	*windowSpec
	ignoreNulls bool
	operands    int // the term's own arguments
}

// windowFunctions has the least and the most arguments of those that are no aggregates.
var windowFunctions = map[string][2]int{
	"row_number": {}, "rank": {}, "dense_rank": {}, "rank_dense": {}, "percent_rank": {}, "cume_dist": {}, "ntile": {1, 1},
	"lag": {1, 3}, "lead": {1, 3}, "first_value": {1, 1}, "last_value": {1, 1}, "nth_value": {2, 2},
}

// over parses what follows the parentheses of a call that has a window.
func (p *parser) over(t term, ignoreNulls bool) *term {
	p.expect("over")
	if name, ok := map[string]string{"first": "first_value", "last": "last_value"}[t.text]; ok && len(t.args) == 1 {
		t.text = name
	}
	if counts, ok := windowFunctions[t.text]; ok && (t.call.distinct || len(t.args) != t.call.values) {
		refuse(t.at, "%s takes no DISTINCT, FILTER or ORDER BY of its own", t.text)
	} else if ok && (len(t.args) < counts[0] || len(t.args) > counts[1]) {
		refuse(t.at, "%s is not supported with %d arguments", t.text, len(t.args))
	} else if ignoreNulls && (counts[0] == 0 || t.text == "ntile") {
		refuse(t.at, "%s takes no IGNORE NULLS", t.text)
	}
	t.kind, t.window = windowTerm, &windowCall{ignoreNulls: ignoreNulls, operands: len(t.args)}
	if p.peek().key == "(" {
		t.window.windowSpec = &windowSpec{}
		p.windowSpec(t.window.windowSpec)
	} else {
		t.window.windowSpec = p.namedWindow()
	}
	return t.over(t.args...)
}

func (p *parser) namedWindow() *windowSpec {
	name := p.name("the name of a window")
	key := columnar.LowerName(name.text)
	if p.windows[key] == nil {
		if p.windows == nil {
			p.windows = map[string]*windowSpec{}
		}
		p.windows[key] = &windowSpec{name: name}
	}
	return p.windows[key]
}

// windowDefinition parses one of a WINDOW clause.
func (p *parser) windowDefinition() *windowSpec {
	at, w := p.peek().at, p.namedWindow()
	if p.expect("as"); w.defined {
		refuse(at, "two windows are called %q", w.name.text)
	}
	if p.windowSpec(w); w.base != nil && (w.base == w || !w.base.defined) {
		refuse(at, "a window can build only on one that is defined before it")
	}
	return w
}

var frameUnits = wordSet("rows range groups")

func (p *parser) windowSpec(w *windowSpec) {
	p.expect("(")
	if next := p.peek(); isName(next) && next.key != "partition" && !frameUnits[next.key] {
		w.base = p.namedWindow()
	}
	if p.accept("partition by") {
		w.partition = p.expressions()
	}
	if p.accept("order by") {
		w.order = list(p, p.orderItem)
	}
	if at := p.peek().at; frameUnits[p.peek().key] {
		w.unit = strings.ToUpper(p.next().key)
		between := p.accept("between")
		if w.bounds[0] = p.frameBound(); between {
			p.expect("and")
			w.bounds[1] = p.frameBound()
		}
		if first, last := w.bounds[0], w.bounds[1]; first.direction > last.direction || first == (frameBound{direction: 1}) || last == (frameBound{direction: -1}) {
			refuse(at, "this frame would end before it begins")
		}
		if p.skip("exclude") {
			w.exclude = p.exclusion()
		}
	}
	p.expect(")")
	w.defined = true
}

func (p *parser) exclusion() expr.Exclusion {
	for _, e := range []expr.Exclusion{expr.ExcludeRow, expr.ExcludeGroup, expr.ExcludeTies} {
		if p.accept(strings.ToLower(string(e))) {
			return e
		}
	}
	p.expect("no others")
	return ""
}

func (p *parser) frameBound() (b frameBound) {
	if p.peekAt(1).key == "row" && p.accept("current row") {
		return b
	}
	if !p.accept("unbounded") {
		b.offset = p.operators(concatLevel)
	}
	if b.direction = -1; !p.accept("preceding") {
		p.expect("following")
		b.direction = 1
	}
	return b
}

// whole returns the window with all that it has from others.
func (w *windowSpec) whole() windowSpec {
	if !w.defined {
		refuse(w.name.at, "no window is called %q", w.name.text)
	}
	all := *w
	if all.base = nil; w.base != nil {
		base := w.base.whole()
		if base.unit != "" || w.partition != nil && base.partition != nil || w.order != nil && base.order != nil {
			refuse(w.base.name.at, "a window can only add clauses to %q, which cannot have a frame", w.base.name.text)
		}
		all.partition, all.order = append(base.partition[:len(base.partition):len(base.partition)], w.partition...), append(base.order[:len(base.order):len(base.order)], w.order...)
	}
	return all
}

// terms returns its partition, its order and its offsets.
func (w *windowSpec) terms() (all []*term) {
	all = append(append(all, w.partition...), mapped(w.order, func(item orderItem) *term { return item.value })...)
	for _, b := range w.bounds {
		if b.offset != nil {
			all = append(all, b.offset)
		}
	}
	return all
}

func (s *speller) window(t *term) {
	w, space := t.window.whole(), ""
	s.aggregate(t)
	if s.write(" OVER ("); w.partition != nil {
		s.write("PARTITION BY ", w.partition)
		space = " "
	}
	for i, item := range w.order {
		s.write(before(i, space+"ORDER BY ", ", "), item.value, item.spelled)
		space = " "
	}
	if w.unit != "" && (w.unit != "RANGE" || w.exclude != "" || w.bounds != [2]frameBound{{direction: -1}, {}}) {
		if w.bounds == [2]frameBound{{direction: -1}, {direction: 1}} {
			w.unit = "ROWS"
		}
		for i, b := range w.bounds {
			switch s.write(before(i, space+w.unit+" BETWEEN ", " AND ")); {
			case b.offset != nil:
				s.write(b.offset)
			case b.direction != 0:
				s.write("UNBOUNDED")
			}
			s.write([]string{" PRECEDING", "CURRENT ROW", " FOLLOWING"}[b.direction+1])
		}
		if w.exclude != "" {
			s.write(" EXCLUDE ", string(w.exclude))
		}
	}
	s.write(")")
}
