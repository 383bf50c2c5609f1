package expr

import (
	"errors"
	"fmt"
	"slices"
)

// An aggregate is all that is known of one function of a group's rows. As with a function, there are no defaults.
type aggregate struct {
	Entry
	// values is how many arguments it takes of each row. With parameter, a constant may follow them.
	values    int
	parameter bool
	// expand makes a call of another aggregate. It takes the place of the fields below.
	expand func(a *Aggregate) error
	// bind sets a's Type, and may cast its Args.
	bind func(a *Aggregate) error
	// sorts says that its result depends on the order of the rows, so that it keeps an ORDER BY.
	sorts bool
	// start returns an accumulator, and the type of the states that it sends to another.
	start func(a *Aggregate) (accumulator, Type)
	// states is the same for aggregates whose accumulators differ only in how they finish. Their states are kept once.
	states string
	size   StateSize
	// rollup gives its result for a group from its results for the group's parts. Without one it is never split.
	// An aggregate that has one ignores rows in which an argument is NULL.
	rollup Op
	// counts says that it is 0 for no rows, and not NULL. It also takes a star.
	counts bool
}

// errTypes is a bind's way to say that it has no such signature.
var errTypes = errors.New("wrong types")

// A StateSize says how much of a group's rows an aggregate keeps.
type StateSize int

// The sizes.
const (
	FixedState StateSize = iota + 1
	OneRowState
	AllRowsState
)

func defineAggregates(title string, lists ...[]aggregate) {
	for _, a := range slices.Concat(lists...) {
		lacksKernel := a.bind == nil || a.start == nil || a.states == "" || a.size == 0
		if a.Meaning == 0 || a.Usage == "" && a.Meaning != Internal || a.values == 0 || (a.Meaning == Expands) != (a.expand != nil) || a.expand == nil && lacksKernel {
			panic(fmt.Sprintf("expr: the entry of %s is incomplete", a.Name))
		}
		register(aggregates, title, a.Entry, &a)
	}
}

// AggregateFunction returns the entry of a function that an Aggregate can have.
func AggregateFunction(name Op) (_ Entry, ok bool) {
	if a := aggregates[name]; a != nil && a.Meaning != Internal {
		return a.Entry, true
	}
	return Entry{}, false
}

// An Aggregate is a function of the rows of a group. It is plain data, as an Expr is.
type Aggregate struct {
	Op   Op
	Type Type    // of the result
	Args []*Expr `json:",omitempty"` // none for count(*)
	// Parameter is a constant such as a quantile's fraction. In a call as it was written, that is the last of the Args.
	Parameter *Expr `json:",omitempty"`
	// Order is that in which it takes the rows. Rows with equal keys come in the order of their values.
	Order  []SortKey `json:",omitempty"`
	Filter *Expr     `json:",omitempty"`
}

// NewAggregate returns op(arg) FILTER (WHERE filter). Arg is nil for count(*), and filter may be nil.
func NewAggregate(op Op, arg, filter *Expr) (*Aggregate, error) {
	a := Aggregate{Op: op, Filter: filter}
	if arg != nil {
		a.Args = []*Expr{arg}
	}
	return a.Bind()
}

// Expanded takes a call as it was written, and returns the one that it stands for. That has its Parameter, but no Type yet.
func (a Aggregate) Expanded() (_ Aggregate, err error) {
	if a.Filter != nil {
		if a.Filter, err = Condition(a.Filter); err != nil {
			return a, err
		}
	}
	entry := aggregates[a.Op]
	switch n := len(a.Args); {
	case entry == nil:
		return a, unsupported(string(a.Op), a.Args...)
	case entry.parameter && n == entry.values+1:
		a.Args, a.Parameter = a.Args[:n-1], a.Args[n-1]
	case n != entry.values && (n > 0 || !entry.counts):
		return a, fmt.Errorf("%w; write %s", unsupported(string(a.Op), a.Args...), entry.Usage)
	}
	switch a.Op = entry.Name; {
	case entry.expand != nil:
		err = entry.expand(&a)
	case !entry.sorts && a.Order != nil && entry.size == AllRowsState: // In DuckDB it could reverse a quantile.
		err = fmt.Errorf("%s takes no ORDER BY", a.Op)
	case !entry.sorts:
		a.Order = nil
	}
	return a, err
}

// Bind takes a call as it was written, or Expanded, and returns it with its Type and its casts.
func (a Aggregate) Bind() (_ *Aggregate, err error) {
	if a, err = a.Expanded(); err != nil {
		return nil, err
	}
	op, args := a.Op, a.Args
	if slices.ContainsFunc(a.Inputs(), func(e *Expr) bool { return e.Type.Kind == Interval }) {
		return nil, errInterval
	}
	a.Args = slices.Clone(args)
	if err = aggregates[op].bind(&a); errors.Is(err, errTypes) {
		err = unsupported(string(op), args...)
	}
	return &a, err
}

// Distinguished returns the Args without their casts to text. Those change no row, but would order numbers as strings.
func (a *Aggregate) Distinguished() []*Expr {
	args := slices.Clone(a.Args)
	for i, arg := range args {
		if arg.Op == OpCast && arg.Type.Kind == Varchar && arg.Args[0].Type.Ordered() && arg.Args[0].Type.IsExact() {
			args[i] = arg.Args[0]
		}
	}
	return args
}

// tuple returns what its accumulator gets of a row.
func (a *Aggregate) tuple() []*Expr {
	all := slices.Clip(a.Args)
	for _, key := range a.Order {
		all = append(all, key.Value)
	}
	return all
}

// Inputs returns all that it computes of a row.
func (a *Aggregate) Inputs() []*Expr {
	if a.Filter == nil {
		return a.tuple()
	}
	return append(a.tuple(), a.Filter)
}

// Rewrite returns a copy with other Inputs, of the same types.
func (a *Aggregate) Rewrite(rewrite func(*Expr) *Expr) *Aggregate {
	c := &Aggregate{Op: a.Op, Type: a.Type, Parameter: a.Parameter}
	for _, arg := range a.Args {
		c.Args = append(c.Args, rewrite(arg))
	}
	for _, key := range a.Order {
		c.Order = append(c.Order, SortKey{rewrite(key.Value), key.Descending, key.NullsFirst})
	}
	if a.Filter != nil {
		c.Filter = rewrite(a.Filter)
	}
	return c
}

// SameRows reports whether two aggregates take the same rows in the same order.
func (a *Aggregate) SameRows(b *Aggregate) bool {
	return a.Filter.Equal(b.Filter) && slices.EqualFunc(a.Order, b.Order, func(x, y SortKey) bool {
		return x.Value.Equal(y.Value) && x.Descending == y.Descending && x.NullsFirst == y.NullsFirst
	})
}

// SameStates reports whether two aggregates have the same partial states, as the sum and the avg of one value do.
func (a *Aggregate) SameStates(b *Aggregate) bool {
	return aggregates[a.Op].states == aggregates[b.Op].states && slices.EqualFunc(a.Args, b.Args, (*Expr).Equal) && a.SameRows(b)
}

// Partial returns the type of a group's state, in whose Field it is sent or spilled.
func (a *Aggregate) Partial() Type {
	_, t := aggregates[a.Op].start(a)
	return t
}

// StateSize says how much it keeps of a group.
func (a *Aggregate) StateSize() StateSize { return aggregates[a.Op].size }

// KeptBytes estimates what its states keep of each row that has so many.
func (a *Aggregate) KeptBytes(rowBytes float64) float64 {
	const wordBytes = 8
	switch {
	case a.StateSize() != AllRowsState:
		return 0
	case a.Op == "bracket" || len(a.Args) > 1: // See bracket.go.
		return float64(wordBytes) / bracketStride
	case a.Order == nil && a.Args[0].Type.FitsWord():
		return wordBytes
	}
	return max(rowBytes, wordBytes)
}

// Sorts reports whether its result depends on the order of the rows.
func (a *Aggregate) Sorts() bool { return aggregates[a.Op].sorts }

// Counts reports whether its result for no rows is 0. Otherwise that is NULL.
func (a *Aggregate) Counts() bool { return aggregates[a.Op].counts }

// RollsUp reports whether RollUp can be used.
func (a *Aggregate) RollsUp() bool { return aggregates[a.Op].rollup != "" && a.Order == nil }

// RollUp returns a's result for a group, from its results for the parts of that. Column returns the value of a call on those parts.
// A sum of floats is then rounded twice.
func (a *Aggregate) RollUp(parts *Expr, column func(*Aggregate) *Expr) *Expr {
	whole := must(Cast(column(must(NewAggregate(aggregates[a.Op].rollup, parts, nil))), a.Type))
	if a.Counts() {
		return must(Call("coalesce", whole, must(Number("0"))))
	}
	return whole
}
