package expr

import (
	"fmt"
	"slices"
)

func logicFunctions() []function {
	all := []function{
		{
			Entry: Entry{Name: OpAnd, Usage: "a AND b", Meaning: Ignores},
			bind:  bindLogic, lazy: compiler.logic, nulls: AllOperands, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpOr, Usage: "a OR b", Meaning: Ignores},
			bind:  bindLogic, lazy: compiler.logic, nulls: AllOperands, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpNot, Usage: "NOT a", Meaning: Ignores},
			bind:  taking(1, 1, bindLogic), kernel: fixed(not), fails: neverFails,
		},
		{
			Entry: Entry{Name: OpIsNull, Usage: "a IS [NOT] NULL", Meaning: Ignores},
			bind:  taking(1, 1, func(f *function, args []*Expr) (*Expr, error) { return test(f.Name, args...), nil }),
			lazy:  func(c compiler, e *Expr) kernel { return isNull(c.compile(e.Args[0])) }, nulls: NoOperand, fails: neverFails,
		},
	}
	for _, op := range []Op{OpEqual, OpNotEqual, OpLess, OpLessEqual, OpGreater, OpGreaterEqual} {
		f := function{
			Entry: Entry{Name: op, Usage: "a " + string(op) + " b", Meaning: Orders},
			bind:  taking(2, 2, comparison), kernel: func(*Expr) operation { return comparer(outcomes[op]) }, fails: neverFails,
		}
		if op == OpEqual || op == OpNotEqual {
			f.Meaning = Equates
		}
		all = append(all, f)
	}
	return append(all, []function{
		{
			Entry: Entry{Name: OpDistinct, Usage: "a IS [NOT] DISTINCT FROM b", About: "NULL equals only NULL. Also `a IS [NOT] TRUE` and `FALSE`", Meaning: Equates},
			bind:  taking(2, 2, comparison), lazy: compiler.distinct, nulls: NoOperand, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpIn, Usage: "a [NOT] IN (b, ...)", Meaning: Equates},
			bind:  taking(2, many, comparison), lazy: compiler.in, nulls: FirstOperand, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpBetween, Usage: "a [NOT] BETWEEN low AND high", Meaning: Orders},
			bind:  taking(3, 3, comparison), rewritten: true,
		},
		{
			Entry: Entry{Name: "coalesce", Aliases: []Op{"ifnull"}, Usage: "coalesce(a, ...)", About: "The first that is not NULL", Meaning: PicksOne},
			bind:  taking(1, many, bindChoice), nulls: AllOperands, guards: true, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel { return coalesce(c.patchwork(e.Type), c.compileAll(e.Args)) },
		},
		{
			Entry:  Entry{Name: "nullif", Usage: "nullif(a, b)", About: "NULL if they are equal, and otherwise `a`", Meaning: Expands},
			expand: expandNullIf,
		},
		{
			Entry:  Entry{Name: "if", Usage: "if(condition, a, b)", Meaning: Expands},
			expand: taking(3, 3, func(b Builder, args []*Expr) (*Expr, error) { return b.Case(args...) }),
		},
		{
			Entry: Entry{Name: "typeof", Usage: "typeof(a)", About: "The name of its type, which cannot be a list, a struct, a map or `OPAQUE`", Meaning: Ignores}, rewritten: true,
			bind: taking(1, 1, func(_ *function, args []*Expr) (*Expr, error) {
				if kind := args[0].Type.Kind; kind == Null || kind == Other || kind.isNested() {
					return nil, nil
				}
				return constant(Type{Kind: Varchar}, args[0].Type.String()), nil
			}),
		},
		extremeFunction("least", -1),
		extremeFunction("greatest", 1),
		{
			Entry: Entry{
				Name: OpElement, Aliases: []Op{"list_extract", "array_extract", "list_element", "struct_extract"}, Usage: "list[position]",
				About: "The first is 1 and the last -1. Also `text[position]`, `struct['name']` and `map[key]`", Meaning: TakesPart,
			},
			overloads: map[Kind]Op{Map: "map_extract_value", Varchar: "text[position]"},
			bind:      taking(2, 2, bindElement), nulls: AnyOperand, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel {
				return element(e.Type, c.patchwork(e.Type), c.compile(e.Args[0]), c.compile(e.Args[1]))
			},
		},
	}...)
}

const many = 1 << 30

// taking refuses a call with too few or too many operands, and leaves the others to bind.
func taking[T any](least, most int, bind func(T, []*Expr) (*Expr, error)) func(T, []*Expr) (*Expr, error) {
	return func(t T, args []*Expr) (*Expr, error) {
		if len(args) < least || len(args) > most {
			return nil, nil
		}
		return bind(t, args)
	}
}

func bindLogic(f *function, args []*Expr) (*Expr, error) {
	args, err := castAll(Type{Kind: Boolean}, args)
	return test(f.Name, args...), err
}

// bindChoice is for a function whose result is one of its operands.
func bindChoice(f *function, args []*Expr) (*Expr, error) {
	args, err := Unify(args...)
	if err != nil || f.Meaning == PicksExtreme && !args[0].Type.Ordered() {
		return nil, err
	}
	return &Expr{Op: f.Name, Type: args[0].Type, Args: args}, nil
}

func extremeFunction(name Op, better int) function {
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(a, ...)", About: "Ignores NULLs", Meaning: PicksExtreme},
		bind:  taking(1, many, bindChoice), nulls: AllOperands, fails: neverFails,
		lazy: func(c compiler, e *Expr) kernel {
			return extreme(e.Type, better, c.patchwork(e.Type), c.compileAll(e.Args))
		},
	}
}

func expandNullIf(b Builder, args []*Expr) (*Expr, error) {
	if len(args) != 2 {
		return nil, nil
	}
	same, err := b.Call(OpEqual, args...)
	if err != nil {
		return nil, err
	}
	return b.Case(same, NullValue(), args[0])
}

func bindElement(f *function, args []*Expr) (*Expr, error) {
	switch whole, position := args[0], args[1]; {
	case whole.Type.Kind == Struct && position.Literal && position.Type.Kind == Varchar:
		return Member(whole, position.Text)
	case whole.Type.Kind != List || castCost(position, BigInt) == never:
		return nil, nil
	case isUntyped(position):
		return position, nil
	default:
		return &Expr{Op: f.Name, Type: whole.Type.Children[0], Args: []*Expr{whole, asBig(position)}}, nil
	}
}

// The outcomes of comparing two values, as bits.
const less, equal, greater = 1, 2, 4

// outcomes has those for which each comparison is true.
var outcomes = map[Op]byte{OpEqual: equal, OpNotEqual: less | greater, OpLess: less, OpLessEqual: less | equal, OpGreater: greater, OpGreaterEqual: greater | equal}

func comparison(f *function, args []*Expr) (*Expr, error) {
	op := f.Name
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

// IsKnown returns e IS NOT NULL.
func IsKnown(e *Expr) *Expr { return test(OpNot, test(OpIsNull, e)) }
