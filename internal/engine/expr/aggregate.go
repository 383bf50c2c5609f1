package expr

import (
	"fmt"
	"slices"
)

// An aggregate is all that is known of one function of a group's rows. As with a function, there are no defaults.
type aggregate struct {
	Entry
	// bind sets a's Type, and may cast its Args. It reports whether it takes them.
	bind func(a *Aggregate) bool
	// start returns an accumulator, and the type of the states that it sends to another.
	start func(a *Aggregate) (accumulator, Type)
	// states is the same for aggregates whose accumulators differ only in how they finish. Their states are kept once.
	states string
	size   StateSize
	// rollup gives its result for a group from its results for the group's parts. Without one it is never split.
	// An aggregate that has one ignores rows in which an argument is NULL.
	rollup Op
	// counts says that it is 0 for no rows, and not NULL.
	counts bool
}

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
		if a.Meaning == 0 || a.Usage == "" || a.bind == nil || a.start == nil || a.states == "" || a.size == 0 {
			panic(fmt.Sprintf("expr: the entry of %s is incomplete", a.Name))
		}
		register(aggregates, title, a.Entry, &a)
	}
}

// AggregateFunction returns the entry of a function that NewAggregate takes.
func AggregateFunction(name Op) (_ Entry, ok bool) {
	if a := aggregates[name]; a != nil {
		return a.Entry, true
	}
	return Entry{}, false
}

// An Aggregate is a function of the rows of a group. It is plain data, as an Expr is.
type Aggregate struct {
	Op     Op
	Type   Type    // of the result
	Args   []*Expr `json:",omitempty"` // none for count(*)
	Filter *Expr   `json:",omitempty"`
}

// NewAggregate returns op(arg) FILTER (WHERE filter). Arg is nil for count(*), and filter may be nil.
func NewAggregate(op Op, arg, filter *Expr) (*Aggregate, error) {
	a := Aggregate{Op: op, Filter: filter}
	if arg != nil {
		a.Args = []*Expr{arg}
	}
	return a.Bind()
}

// Bind takes a call as it was written, and returns it with its Type and its casts.
func (a Aggregate) Bind() (_ *Aggregate, err error) {
	if a.Filter != nil {
		if a.Filter, err = Condition(a.Filter); err != nil {
			return nil, err
		}
	}
	name, args, entry := a.Op, a.Args, aggregates[a.Op]
	if entry != nil {
		if a.Op, a.Args = entry.Name, slices.Clone(args); entry.bind(&a) {
			return &a, nil
		}
	}
	return nil, unsupported(string(name), args...)
}

// Inputs returns all that it computes of a row.
func (a *Aggregate) Inputs() []*Expr {
	if a.Filter == nil {
		return slices.Clip(a.Args)
	}
	return append(slices.Clip(a.Args), a.Filter)
}

// Rewrite returns a copy with other Inputs, of the same types.
func (a *Aggregate) Rewrite(rewrite func(*Expr) *Expr) *Aggregate {
	c := &Aggregate{Op: a.Op, Type: a.Type}
	for _, arg := range a.Args {
		c.Args = append(c.Args, rewrite(arg))
	}
	if a.Filter != nil {
		c.Filter = rewrite(a.Filter)
	}
	return c
}

// SameStates reports whether two aggregates have the same partial states, as the sum and the avg of one value do.
func (a *Aggregate) SameStates(b *Aggregate) bool {
	return aggregates[a.Op].states == aggregates[b.Op].states && slices.EqualFunc(a.Args, b.Args, (*Expr).Equal) && a.Filter.Equal(b.Filter)
}

// Partial returns the type of a group's state, in whose Field it is sent or spilled.
func (a *Aggregate) Partial() Type {
	_, t := aggregates[a.Op].start(a)
	return t
}

// StateSize says how much it keeps of a group.
func (a *Aggregate) StateSize() StateSize { return aggregates[a.Op].size }

// Counts reports whether its result for no rows is 0. Otherwise that is NULL.
func (a *Aggregate) Counts() bool { return aggregates[a.Op].counts }

// RollsUp reports whether RollUp can be used.
func (a *Aggregate) RollsUp() bool { return aggregates[a.Op].rollup != "" }

// RollUp returns a's result for a group, from its results for the parts of that. Column returns the value of a call on those parts.
// A sum of floats is then rounded twice.
func (a *Aggregate) RollUp(parts *Expr, column func(*Aggregate) *Expr) *Expr {
	whole := must(Cast(column(must(NewAggregate(aggregates[a.Op].rollup, parts, nil))), a.Type))
	if a.Counts() {
		return must(Call("coalesce", whole, must(Number("0"))))
	}
	return whole
}
