package expr

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// numeric returns a form for each kind of number, whose result and so many operands are of that kind. A kernel may be nil.
func numeric(operands int, exact, float maker) (forms []form) {
	for k := TinyInt; k <= Double; k++ {
		kernel := exact
		if k.isFloat() {
			kernel = float
		}
		if kernel != nil {
			forms = append(forms, form{kernel, k, slices.Repeat([]Kind{k}, operands)})
		}
	}
	return forms
}

func without(forms []form, excluded func(Kind) bool) []form {
	return slices.DeleteFunc(forms, func(s form) bool { return excluded(s.result) })
}

func isDecimal(k Kind) bool { return k == Decimal }

// withDigits adds an INTEGER to the operands of each form.
func withDigits(forms []form) []form {
	for i := range forms {
		forms[i].operands = append(forms[i].operands, Integer)
	}
	return forms
}

func arithmeticFunctions() []function {
	later := formOf(dateArithmetic, Date, Date, Integer)
	for _, k := range []Kind{Timestamp, TimestampTZ, TimestampNS, TimestampTZNS} {
		later = append(later, form{dateArithmetic, k, []Kind{k, Interval}})
	}
	var reversed []form
	for _, s := range later {
		reversed = append(reversed, form{s.kernel, s.result, []Kind{s.operands[1], s.operands[0]}})
	}
	adding, subtracting := exactly(addWords, int128.add), exactly(subtractWords, int128.sub)
	negating := exactly(negateWords, func(x, _ int128) (int128, bool) { return int128{}.sub(x) })
	return []function{
		{
			Entry: Entry{Name: OpAdd, Usage: "a + b", About: "Also a date plus days, and a date or a timestamp plus an `INTERVAL`", Meaning: Adds},
			forms: slices.Concat(later, reversed, numeric(1, adding, inFloats(addFloats)), numeric(2, adding, inFloats(addFloats))),
			bind:  bindAdd, digits: sumDigits, fails: unlessFloat,
		},
		{
			Entry: Entry{Name: OpSubtract, Usage: "a - b", About: "Also `-a`, and the days between two dates", Meaning: Adds},
			forms: slices.Concat(formOf(dateArithmetic, BigInt, Date, Date), later, numeric(1, negating, inFloats(negateFloats)), numeric(2, subtracting, inFloats(subtractFloats))),
			bind:  bindSubtract, digits: sumDigits, fails: unlessFloat,
		},
		{
			Entry: Entry{Name: OpMultiply, Usage: "a * b", Meaning: Multiplies},
			forms: numeric(2, exactly(multiplyWords, int128.mul), inFloats(multiplyFloats)), digits: productDigits, fails: unlessFloat,
		},
		{
			Entry: Entry{Name: OpDivide, Usage: "a / b", About: "In floats", Meaning: Divides},
			forms: numeric(2, nil, inFloats(divideFloats)), fails: neverFails,
		},
		{
			Entry:  Entry{Name: OpQuotient, Usage: "a // b", About: "Of integers, without the remainder", Meaning: Divides},
			forms:  without(numeric(2, dividing(true), func(e *Expr) operation { return needingDivisor(inFloats(divideFloats)(e)) }), isDecimal),
			rounds: true, fails: unlessPositive,
		},
		{
			Entry: Entry{Name: OpRemainder, Aliases: []Op{"mod"}, Usage: "a % b", Meaning: Adds},
			forms: numeric(2, dividing(false), floatModulo), bind: bindRemainder, digits: remainderDigits, rounds: true, fails: unlessPositive,
		},
		{
			Entry:  Entry{Name: "abs", Usage: "abs(x)", Meaning: KeepsUnit},
			forms:  numeric(1, exactly(absWords, func(x, _ int128) (int128, bool) { return x.abs().withSign(1) }), inFloats(absFloats)),
			digits: sumDigits, fails: unlessFloat,
		},
		{
			Entry:  Entry{Name: "round", Usage: "round(x[, digits])", About: "Halves go away from zero", Meaning: KeepsUnit},
			forms:  without(append(numeric(1, roundExactly, inFloats(roundFloats)), withDigits(numeric(1, roundExactly, fixed(roundFloatsTo)))...), Kind.isUnsigned),
			digits: roundedDigits, rounds: true, fails: unlessFloat,
		},
	}
}

func bindAdd(f *function, args []*Expr) (*Expr, error) {
	e, err := f.resolve(args)
	switch {
	case e == nil || isUntyped(e):
	case len(args) == 1:
		return e.Args[0], nil
	case e.Args[1].Type.Kind.hasDate():
		slices.Reverse(e.Args)
	}
	return e, err
}

func bindSubtract(f *function, args []*Expr) (*Expr, error) {
	s := cheapest(f.forms, args)
	switch {
	case s == nil:
		return nil, nil
	case len(args) > 1:
	case args[0].Literal && args[0].Type.Kind.isInteger():
		return Number(strings.TrimPrefix("-"+args[0].Text, "--"))
	case s.result < HugeInt:
		if v, err := fold(args[0]); err == nil && !v.isNull(0) && v.exact(0) == spanOf(Type{Kind: s.result}).least { // A constant gets room for its negative.
			s = &form{result: s.result + 1, operands: []Kind{s.result + 1}}
		}
	}
	return f.apply(s, args)
}

// ofDecimals marks a remainder that fails for a divisor of zero, even if it has to be computed in doubles.
const ofDecimals = "of decimals"

func bindRemainder(f *function, args []*Expr) (*Expr, error) {
	e, err := f.resolve(args)
	if e != nil && !isUntyped(e) && cheapest(f.forms, args).result == Decimal {
		e.Text = ofDecimals
	}
	return e, err
}

func floatModulo(e *Expr) operation {
	if e.Text == ofDecimals {
		return needingDivisor(inFloats(modFloats)(e))
	}
	return inFloats(modFloats)(e)
}

func asDecimal(t Type) Type { return decimal(t.wholeDigits()+t.Scale, t.Scale) }

// commonDigits returns a decimal that holds both operands. It may have too many digits.
func commonDigits(args []*Expr) Type {
	a, b := args[0].Type, args[1].Type
	scale := max(a.Scale, b.Scale)
	return decimal(max(a.wholeDigits(), b.wholeDigits())+scale, scale)
}

func sumDigits(args []*Expr, types []Type) error {
	t := args[0].Type
	if len(args) > 1 {
		t = commonDigits(args)
		t.Precision = min(t.Precision+1, mostDigits)
	}
	copy(types, []Type{t, t, t})
	return nil
}

func remainderDigits(args []*Expr, types []Type) error {
	t := commonDigits(args)
	if t.Precision > mostDigits {
		t = Type{Kind: Double}
	}
	copy(types, []Type{t, t, t})
	return nil
}

func productDigits(args []*Expr, types []Type) error {
	a, b := asDecimal(args[0].Type), asDecimal(args[1].Type)
	digits, scale := a.Precision+b.Precision, a.Scale+b.Scale
	if scale > mostDigits {
		return fmt.Errorf("the product would have %d digits after its point, and a DECIMAL has at most %d; CAST a factor to DOUBLE", scale, mostDigits)
	}
	// DuckDB would rather risk an overflow than go from 64 bits to 128.
	if max(a.Precision, b.Precision) <= wordDigits && scale < wordDigits {
		digits = min(digits, wordDigits)
	}
	copy(types, []Type{decimal(min(digits, mostDigits), scale), a, b})
	return nil
}

func roundedDigits(args []*Expr, types []Type) error {
	a, scale := args[0].Type, 0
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
