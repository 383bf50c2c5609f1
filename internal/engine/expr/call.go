package expr

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// Functions are those that Call knows by name.
var Functions = []Op{"abs", "coalesce", "greatest", "least", "length", "lower", "nullif", "replace", "round", "split_part", "starts_with", "substring", "upper"}

// signatures has the overloads whose types have no parameters: the result, then the operands.
var signatures = map[Op][][]Kind{
	OpAdd: {
		{Date, Date, Integer}, {Date, Integer, Date}, {Timestamp, Timestamp, Interval}, {Timestamp, Interval, Timestamp},
		{TimestampTZ, TimestampTZ, Interval}, {TimestampTZ, Interval, TimestampTZ}, {TimestampNS, TimestampNS, Interval}, {TimestampNS, Interval, TimestampNS},
		{TimestampTZNS, TimestampTZNS, Interval}, {TimestampTZNS, Interval, TimestampTZNS},
	},
	OpSubtract:    {{BigInt, Date, Date}, {Date, Date, Integer}, {Timestamp, Timestamp, Interval}, {TimestampTZ, TimestampTZ, Interval}, {TimestampNS, TimestampNS, Interval}, {TimestampTZNS, TimestampTZNS, Interval}},
	OpLike:        {{Boolean, Varchar, Varchar}},
	"length":      {{BigInt, Varchar}},
	"lower":       {{Varchar, Varchar}},
	"upper":       {{Varchar, Varchar}},
	"replace":     {{Varchar, Varchar, Varchar, Varchar}},
	"split_part":  {{Varchar, Varchar, Varchar, BigInt}},
	"starts_with": {{Boolean, Varchar, Varchar}},
	"substring":   {{Varchar, Varchar, BigInt}, {Varchar, Varchar, BigInt, BigInt}},
}

// Call applies an operator, or one of Functions.
func Call(op Op, args ...*Expr) (*Expr, error) {
	switch n := len(args); {
	case n == 0:
	case op == OpAnd, op == OpOr, op == OpNot && n == 1:
		args, err := castAll(Type{Kind: Boolean}, args)
		return test(op, args...), err
	case op == OpIsNull && n == 1:
		return test(op, args...), nil
	case outcomes[op] != 0 && n == 2, op == OpIn && n > 1, op == OpBetween && n == 3:
		return comparison(op, args)
	case op == "coalesce", op == "least", op == "greatest":
		args, err := Unify(args...)
		if err != nil {
			return nil, err
		}
		if t := args[0].Type; op == "coalesce" || t.Ordered() {
			return &Expr{Op: op, Type: t, Args: args}, nil
		}
	case op == "nullif" && n == 2:
		same, err := Call(OpEqual, args...)
		if err != nil {
			return nil, err
		}
		return Case(same, NullValue(), args[0])
	case op == OpConcat && n == 2:
		if i := slices.IndexFunc(args, isUntyped); i >= 0 {
			return args[i], nil
		}
		t := Type{Kind: Varchar}
		if args[0].Type.Kind == Blob && args[1].Type.Kind == Blob {
			t.Kind = Blob
		}
		args, err := castAll(t, args)
		return &Expr{Op: op, Type: t, Args: args}, err
	case op == OpElement && n == 2 && args[0].Type.Kind == Struct && args[1].Literal && args[1].Type.Kind == Varchar:
		return Member(args[0], args[1].Text)
	case op == OpElement && n == 2 && args[0].Type.Kind == List && isUntyped(args[1]):
		return args[1], nil
	case op == OpElement && n == 2 && args[0].Type.Kind == List && castCost(args[1], BigInt) != never:
		return &Expr{Op: op, Type: args[0].Type.Children[0], Args: []*Expr{args[0], must(Cast(args[1], Type{Kind: BigInt}))}}, nil
	case op == "length" && n == 1 && args[0].Type.Kind == List:
		return &Expr{Op: op, Type: Type{Kind: BigInt}, Args: args}, nil
	default:
		if kinds := overload(op, args); kinds != nil {
			return apply(op, kinds, args)
		}
	}
	return nil, unsupported(string(op), args...)
}

// isUntyped reports whether e has the type of a bare NULL. A function that has yet to choose its type then gives e itself.
// A column on which the files disagree has that type too, and is refused only if it stays in the plan.
func isUntyped(e *Expr) bool { return e.Type.Kind == Null }

func unsupported(name string, args ...*Expr) error {
	var types []string
	for _, arg := range args {
		types = append(types, arg.Type.String())
	}
	return fmt.Errorf("%s is not supported for (%s)", name, strings.Join(types, ", "))
}

// The outcomes of comparing two values, as bits.
const less, equal, greater = 1, 2, 4

// outcomes has those for which each comparison is true.
var outcomes = map[Op]byte{OpEqual: equal, OpNotEqual: less | greater, OpLess: less, OpLessEqual: less | equal, OpGreater: greater, OpGreaterEqual: greater | equal}

func comparison(op Op, args []*Expr) (*Expr, error) {
	// BETWEEN, nullif and CASE x WHEN repeat their first operand, so each that is nested in it doubles the tree.
	const mostNodes = 10_000
	nodes := 0
	if args[0].Walk(func(*Expr) bool { nodes++; return nodes <= mostNodes }); nodes > mostNodes {
		return nil, fmt.Errorf("the value that is compared has more than %d parts", mostNodes)
	}
	args, err := unify(op, args)
	switch {
	case err != nil:
		return nil, err
	case !args[0].Type.Ordered():
		return nil, fmt.Errorf("values of type %v cannot be compared", args[0].Type)
	case op == OpBetween:
		return And(test(OpGreaterEqual, args[0], args[1]), test(OpLessEqual, args[0], args[2])), nil
	}
	return test(op, args...), nil
}

// overloads returns the signatures of an operation, with one for each kind of number that it takes.
func overloads(op Op) [][]Kind {
	all := slices.Clone(signatures[op])
	for k := TinyInt; k <= Double; k++ {
		switch {
		case op == OpAdd, op == OpSubtract:
			all = append(all, []Kind{k, k}, []Kind{k, k, k})
		case op == OpMultiply, op == OpRemainder, op == OpQuotient && k != Decimal, op == OpDivide && k.isFloat():
			all = append(all, []Kind{k, k, k})
		case op == "abs":
			all = append(all, []Kind{k, k})
		case op == "round" && !k.isUnsigned():
			all = append(all, []Kind{k, k}, []Kind{k, k, Integer})
		}
	}
	return all
}

// overload returns the cheapest signature that takes args, or nil.
func overload(op Op, args []*Expr) (best []Kind) {
	least := never
	for _, kinds := range overloads(op) {
		if len(kinds) != 1+len(args) {
			continue
		}
		cost := 0
		for i, arg := range args {
			cost += castCost(arg, kinds[1+i])
		}
		if cost < least {
			best, least = kinds, cost
		}
	}
	return best
}

// ofDecimals marks a remainder that fails for a divisor of zero, even if it has to be computed in doubles.
const ofDecimals = "of decimals"

func apply(op Op, kinds []Kind, args []*Expr) (_ *Expr, err error) {
	if first := args[0]; op == OpSubtract && len(args) == 1 && first.Literal && first.Type.Kind.isInteger() {
		return Number(strings.TrimPrefix("-"+first.Text, "--"))
	}
	if k := kinds[0]; op == OpSubtract && len(args) == 1 && k < HugeInt {
		if v, err := fold(args[0]); err == nil && !v.isNull(0) && v.exact(0) == spanOf(Type{Kind: k}).least { // A constant gets room for its negative.
			kinds = []Kind{k + 1, k + 1}
		}
	}
	types := make([]Type, len(kinds))
	for i, k := range kinds {
		types[i].Kind = k
	}
	if kinds[0] == Decimal {
		if i := slices.IndexFunc(args, isUntyped); i >= 0 {
			return args[i], nil
		}
		if err := chooseDigits(op, args, types); err != nil {
			return nil, err
		}
	}
	e := &Expr{Op: op, Type: types[0], Args: make([]*Expr, len(args))}
	for i, arg := range args {
		if e.Args[i], err = Cast(arg, types[1+i]); err != nil {
			return nil, err
		}
	}
	switch {
	case op == OpAdd && len(args) == 1:
		return e.Args[0], nil
	case op == OpAdd && kinds[2].hasDate():
		slices.Reverse(e.Args)
	case op == OpRemainder && kinds[0] == Decimal:
		e.Text = ofDecimals
	}
	return e, nil
}

// chooseDigits fills in the types of an operation on decimals: the result, then the operands.
func chooseDigits(op Op, args []*Expr, types []Type) error {
	a := args[0].Type
	if op == "round" {
		scale := 0
		if len(args) > 1 {
			digits, err := fold(must(Cast(args[1], types[2])))
			if err != nil || digits.isNull(0) {
				return errors.New("to round a DECIMAL, write the digits as a number")
			}
			scale = int(digits.ints[0])
		}
		types[0], types[1] = decimal(a.Precision, max(0, min(scale, a.Scale))), a
		if -a.Precision <= scale && scale < 0 && a.Scale == 0 {
			types[0].Precision = min(a.Precision+1, mostDigits)
		}
		return nil
	}
	if len(args) == 1 {
		types[0], types[1] = a, a
		return nil
	}
	b := args[1].Type
	a, b = decimal(a.wholeDigits()+a.Scale, a.Scale), decimal(b.wholeDigits()+b.Scale, b.Scale)
	scale := max(a.Scale, b.Scale)
	digits := max(a.wholeDigits(), b.wholeDigits()) + scale
	switch op {
	case OpMultiply:
		digits, scale = a.Precision+b.Precision, a.Scale+b.Scale
	case OpAdd, OpSubtract:
		digits++
	}
	if scale > mostDigits {
		return fmt.Errorf("the product would have %d digits after its point, and a DECIMAL has at most %d; CAST a factor to DOUBLE", scale, mostDigits)
	}
	// DuckDB would rather risk an overflow than go from 64 bits to 128.
	if op == OpMultiply && max(a.Precision, b.Precision) <= wordDigits && scale < wordDigits {
		digits = min(digits, wordDigits)
	}
	result := decimal(min(digits, mostDigits), scale)
	if op == OpRemainder && digits > mostDigits {
		result = Type{Kind: Double}
	}
	types[0], types[1], types[2] = result, result, result
	if op == OpMultiply {
		types[1], types[2] = a, b
	}
	return nil
}

// Case takes a condition and its result, any number of times, and then the ELSE if there is one.
// CASE x WHEN y is CASE WHEN x = y.
func Case(args ...*Expr) (*Expr, error) {
	args = slices.Clone(args)
	if len(args)%2 == 0 {
		args = append(args, NullValue())
	}
	last := len(args) - 1
	results := []*Expr{args[last]}
	for i := 1; i < last; i += 2 {
		results = append(results, args[i])
	}
	results, err := Unify(results...)
	for i := 0; i < last && err == nil; i += 2 {
		args[i+1] = results[1+i/2]
		args[i], err = Condition(args[i])
	}
	if err != nil {
		return nil, err
	}
	args[last] = results[0]
	return &Expr{Op: OpCase, Type: results[0].Type, Args: args}, nil
}

// Member returns a member of a struct.
func Member(e *Expr, name string) (*Expr, error) {
	if e.Type.Kind != Struct || e.Type.Variant {
		return nil, fmt.Errorf("a value of type %v has no members", e.Type)
	}
	i := slices.IndexFunc(e.Type.Names, func(other string) bool { return columnar.SameName(name, other) })
	if i < 0 {
		return nil, fmt.Errorf("the struct has no member %q; it has %s", name, strings.Join(e.Type.Names, ", "))
	}
	return &Expr{Op: OpMember, Type: e.Type.Children[i], Args: []*Expr{e}, Index: i}, nil
}
