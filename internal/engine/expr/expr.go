// Package expr has typed expressions and aggregates, and the kernels that compute them on
// batches. They mean what they do in DuckDB, with UTC as its time zone.
//
// A binder builds a tree from its leaves with Column, Number, String, Bool, NullValue, IntervalOf,
// Call, Case, Cast, Member and Extract. Those work out each node's type and put in the implicit casts.
// Their errors are for users, and lack only the position.
//
// Each operation has one entry, which says all about it: see function.go and aggregate.go. To add one, write its
// entry, give it values in test/expressions, and run go test ./internal/engine/expr -update for docs/functions.md.
//
// Compile turns a tree into an Evaluator for the batches of one schema.
package expr

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// An Op says what a node computes. That of a function is its name in lower case.
type Op string

// The operations that are no functions. Call takes those from OpAdd on.
const (
	OpColumn   Op = "column"   // the field Index of the input
	OpConstant Op = "constant" // Text, cast to the node's type
	OpNull     Op = "null"
	OpMember   Op = "member" // the member Index of a struct
	OpCast     Op = "cast"
	OpTryCast  Op = "try cast"
	OpCase     Op = "case"    // condition, result, condition, result..., and the result otherwise
	OpExtract  Op = "extract" // the part that Text names
	OpKey      Op = "key"     // see KeyOf

	OpAdd          Op = "+" // also with one operand
	OpSubtract     Op = "-" // also with one operand
	OpMultiply     Op = "*"
	OpDivide       Op = "/"
	OpQuotient     Op = "//"
	OpRemainder    Op = "%"
	OpEqual        Op = "="
	OpNotEqual     Op = "<>"
	OpLess         Op = "<"
	OpLessEqual    Op = "<="
	OpGreater      Op = ">"
	OpGreaterEqual Op = ">="
	OpAnd          Op = "and" // of any number of operands
	OpOr           Op = "or"  // likewise
	OpNot          Op = "not" // also makes IS NOT NULL, NOT IN, NOT BETWEEN and NOT LIKE
	OpIsNull       Op = "is null"
	OpIn           Op = "in"      // the value, then the list
	OpBetween      Op = "between" // value, low, high. In a tree it is the AND of two comparisons
	OpLike         Op = "like"    // value, pattern
	OpILike        Op = "ilike"
	OpDistinct     Op = "is distinct from"
	OpConcat       Op = "||"
	OpElement      Op = "[]" // list, position
)

// An Expr is a node of a tree. It is plain data, which package exactjson carries, and is never changed.
// The operands of a comparison have one type.
type Expr struct {
	Op    Op
	Type  Type
	Args  []*Expr `json:",omitempty"`
	Index int     `json:",omitempty"`
	Text  string  `json:",omitempty"`
	// Literal marks a string or a whole number as it was written, which takes the type of what it meets if it can.
	Literal bool `json:",omitempty"`

	roomKiB uint32 // see Limit
}

// Column returns a field of the input, of the type that TypesOf gives it, or of the type whose Field it is.
// Until Compile the number can be any that the caller likes.
func Column(field int, t Type) *Expr { return &Expr{Op: OpColumn, Type: t, Index: field} }

// NullValue returns the literal NULL.
func NullValue() *Expr { return &Expr{Op: OpNull} }

// Bool returns TRUE or FALSE.
func Bool(b bool) *Expr { return constant(Type{Kind: Boolean}, strconv.FormatBool(b)) }

// String returns a string literal. DATE '2024-02-29' and the like are a Cast of one.
func String(s string) *Expr {
	return &Expr{Op: OpConstant, Type: Type{Kind: Varchar}, Text: s, Literal: true}
}

func constant(t Type, text string) *Expr { return &Expr{Op: OpConstant, Type: t, Text: text} }

// Number returns a literal such as 12, -0.50 or 1e-3. Call with OpSubtract also makes a negative literal of a positive one.
func Number(text string) (*Expr, error) {
	text = strings.ReplaceAll(text, "_", "")
	if _, err := strconv.ParseFloat(text, 64); err != nil || strings.Trim(text, "0123456789.eE+-") != "" {
		return nil, fmt.Errorf("%.50s is no number, or is too large", text)
	}
	if n, ok := new(big.Int).SetString(text, 10); ok {
		text = n.String()
		if n.Sign() < 0 && n.BitLen() > 32 { // To DuckDB the least INTEGER is a BIGINT.
			n.Not(n)
		}
		for kind := Integer; kind <= HugeInt; kind++ {
			if n.BitLen() < 8<<(kind-TinyInt) {
				return &Expr{Op: OpConstant, Type: Type{Kind: kind}, Text: text, Literal: true}, nil
			}
		}
		return nil, fmt.Errorf("%s is too large for a whole number; write it with an exponent", text)
	}
	whole, fraction, _ := strings.Cut(strings.TrimLeft(text, "+-"), ".")
	if digits := len(whole + fraction); digits <= mostDigits && !strings.ContainsAny(text, "eE") {
		return constant(decimal(digits, len(fraction)), text), nil
	}
	return constant(Type{Kind: Double}, text), nil
}

// Equal reports whether two trees are the same.
func (e *Expr) Equal(other *Expr) bool {
	if e == nil || other == nil || e == other {
		return e == other
	}
	return e.Op == other.Op && e.Index == other.Index && e.Text == other.Text && e.Type.Equal(other.Type) && slices.EqualFunc(e.Args, other.Args, (*Expr).Equal)
}

// Walk visits e, and the nodes below each one for which visit returns true.
func (e *Expr) Walk(visit func(*Expr) bool) {
	if e != nil && visit(e) {
		for _, arg := range e.Args {
			arg.Walk(visit)
		}
	}
}

// Columns returns the fields that e reads, in order, each once.
func (e *Expr) Columns() (fields []int) {
	e.Walk(func(n *Expr) bool {
		if n.Op == OpColumn {
			fields = append(fields, n.Index)
		}
		return true
	})
	slices.Sort(fields)
	return slices.Compact(fields)
}

// Path returns the field that e is, followed by the members that lead from it to e. It is nil for any other expression.
func (e *Expr) Path() []int {
	if e.Op == OpColumn {
		return []int{e.Index}
	}
	if e.Op == OpMember {
		if path := e.Args[0].Path(); path != nil {
			return append(path, e.Index)
		}
	}
	return nil
}

// Rewrite returns e with some nodes replaced by others of the same type. It goes
// from the root down, and on into each node for which replace returns nil.
func (e *Expr) Rewrite(replace func(*Expr) *Expr) *Expr {
	if e == nil {
		return nil
	}
	if other := replace(e); other != nil {
		return other
	}
	copied := *e
	copied.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		copied.Args[i] = arg.Rewrite(replace)
	}
	return &copied
}

// MapColumns returns e for an input whose fields have other numbers.
func (e *Expr) MapColumns(to func(field int) int) *Expr {
	return e.Rewrite(func(n *Expr) *Expr {
		if n.Op != OpColumn {
			return nil
		}
		return Column(to(n.Index), n.Type)
	})
}

// Conjuncts returns the conditions whose AND e is. The nil Expr has none.
func (e *Expr) Conjuncts() []*Expr { return e.operandsOf(OpAnd) }

// operandsOf returns those of a chain of one operation, in order.
func (e *Expr) operandsOf(op Op) (all []*Expr) {
	e.Walk(func(n *Expr) bool {
		if n.Op != op {
			all = append(all, n)
		}
		return n.Op == op
	})
	return all
}

// And is the inverse of Conjuncts. The conditions must be Boolean.
func And(conditions ...*Expr) *Expr {
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return test(OpAnd, conditions...)
}

func test(op Op, args ...*Expr) *Expr { return &Expr{Op: op, Type: Type{Kind: Boolean}, Args: args} }
