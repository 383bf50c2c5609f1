package expr

import (
	"slices"
	"strconv"
	"strings"
)

// A node takes about 200 bytes, so a worker could not hold an IN list of a megabyte as nodes. Pack keeps the first constant of each
// form in Args, and moves the others to the list's Text. There each is the place in Args of its form, and then its quoted text.

// longList is how many items a list must have to be packed.
const longList = 256

// Pack changes e, so that its long lists take little memory. Only this package can then tell their items, so it comes after all optimizing.
func (e *Expr) Pack() {
	e.Walk(func(list *Expr) bool {
		if list.Op != OpIn || len(list.Args) < longList || list.Text != "" {
			return true
		}
		var text []byte
		var forms []int
		args := []*Expr{list.Args[0]}
		for _, item := range list.Args[1:] {
			item = item.asString()
			if literal, ok := item.literal(); ok {
				if i := slices.IndexFunc(forms, func(at int) bool { return args[at].withLiteral(literal).Equal(item) }); i >= 0 {
					text = strconv.AppendQuote(strconv.AppendInt(text, int64(forms[i]), 10), literal)
					continue
				}
				forms = append(forms, len(args))
			}
			args = append(args, item)
		}
		list.Args, list.Text = args, string(text)
		return true
	})
}

// Compact changes e, so that it has one node for each column, however often it reads that.
func (e *Expr) Compact() {
	columns := map[int]*Expr{}
	e.Walk(func(n *Expr) bool {
		for i, arg := range n.Args {
			if first := columns[arg.Index]; arg.Equal(first) {
				n.Args[i] = first
			} else if arg.Op == OpColumn {
				columns[arg.Index] = arg
			}
		}
		return true
	})
}

// asString returns the value of a short string that is computed from constants, as a collation makes each item. Otherwise it returns e.
func (e *Expr) asString() *Expr {
	const longest = 1024 // or a repeat could fill the plan
	if e.Op == OpConstant || !e.Type.Equal(Type{Kind: Varchar}) {
		return e
	}
	v, err := fold(e)
	if err != nil || v.isNull(0) || v.ends[0]-v.starts[0] > longest {
		return e
	}
	return constant(e.Type, string(v.data[v.starts[0]:v.ends[0]]))
}

// Terms counts the nodes that a worker must hold for e. A literal in a list is one, whatever its casts, and none if it is packed.
func (e *Expr) Terms() (terms int64) {
	const comparison, table = 1, 1 // of an item that is compared by itself, and of those that are not
	e.Walk(func(n *Expr) bool {
		if terms++; n.Op != OpIn {
			return true
		}
		terms += n.Args[0].Terms() + table
		var constants int64
		for _, item := range n.Args[1:] {
			if _, ok := item.literal(); ok {
				constants++
			} else if item.isConstant() {
				constants += item.Terms()
			} else {
				terms += item.Terms() + comparison
			}
		}
		terms += constants * 4 / 5 // They keep no kernel.
		return false
	})
	return terms
}

// literal returns the text of a constant that is at most cast, and does not fail.
func (e *Expr) literal() (text string, ok bool) {
	inner := e
	for inner.Op == OpCast {
		inner = inner.Args[0]
	}
	if inner.Op != OpConstant {
		return "", false
	}
	_, err := fold(e)
	return inner.Text, err == nil
}

// withLiteral returns a copy with another literal.
func (e *Expr) withLiteral(text string) *Expr {
	return e.Rewrite(func(n *Expr) *Expr {
		if n.Op != OpConstant {
			return nil
		}
		return constant(n.Type, text)
	})
}

// items yields those of an IN list, whether it is packed or not.
func (e *Expr) items(yield func(*Expr) bool) {
	for _, item := range e.Args[1:] {
		if !yield(item) {
			return
		}
	}
	for rest := e.Text; rest != ""; { // Pack has written it, so it has no errors.
		digits := strings.IndexByte(rest, '"')
		form, _ := strconv.Atoi(rest[:digits])
		quoted, _ := strconv.QuotedPrefix(rest[digits:])
		literal, _ := strconv.Unquote(quoted)
		if rest = rest[digits+len(quoted):]; !yield(e.Args[form].withLiteral(literal)) {
			return
		}
	}
}
