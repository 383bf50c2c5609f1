package expr

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// structural returns the operations that no query calls by name. Each has a function that builds it.
func structural() []function {
	internal := func(op Op) Entry { return Entry{Name: op, Meaning: Internal} }
	return []function{
		{Entry: internal(OpColumn), lazy: compiler.read, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpNull), lazy: func(_ compiler, e *Expr) kernel { return repeat(oneNull(e.Type)) }, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpConstant), lazy: compiler.constant, nulls: NoOperand, fails: func(e *Expr) bool { return !e.Literal && e.Type.Kind != Varchar }},
		{Entry: internal(OpMember), lazy: compiler.member, nulls: AnyOperand, fails: neverFails},
		{Entry: internal(OpLambda), lazy: withinLambda, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpParameter), lazy: withinLambda, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpSoFar), lazy: withinLambda, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpPosition), lazy: withinLambda, nulls: NoOperand, fails: neverFails},
		{Entry: internal(OpOfElements), kernel: aggregating, bytes: sharesBytes, fails: func(e *Expr) bool { return e.AggregateOfElements().mayFail() }},
		{Entry: internal(OpCase), lazy: compiler.cases, nulls: NoOperand, guards: true, fails: neverFails},
		{
			Entry: internal(OpCast), kernel: func(e *Expr) operation { return caster(e.Args[0].Type, e.Type) }, bytes: copiesBytes,
			fails: func(e *Expr) bool { return castMayFail(e.Args[0].Type, e.Type) },
		},
		{Entry: internal(OpTryCast), kernel: func(e *Expr) operation { return tryCaster(e.Args[0].Type, e.Type) }, bytes: copiesBytes, fails: neverFails},
		{Entry: internal(OpExtract), kernel: func(e *Expr) operation { return extractor(e.Text) }, fails: neverFails},
		{Entry: internal(OpWithoutRepeats), kernel: withoutRepeats, fails: neverFails},
		{Entry: internal(OpMean), kernel: mean, fails: neverFails},
		{Entry: internal(OpAtMostOne), kernel: fixed(atMostOne), fails: mayFail},
		{Entry: internal(OpKey), kernel: fixed(keyOperation), bytes: copiesBytes, fails: mayFail},
		{Entry: internal(OpWhole), kernel: fixed(wholeOperation), bytes: func(_ *vector, args []*vector) int { return args[0].copiedBytes(0, args[0].n) }, fails: neverFails},
		{Entry: internal(OpUnfolded), lazy: compiler.unfolded, nulls: AnyOperand, fails: neverFails},
		{Entry: internal(OpHash), kernel: hashing, fails: neverFails},
		{Entry: internal(OpPartition), kernel: partitioner, bytes: copiesBytes, fails: mayFail},
		{Entry: internal(OpNumbered), kernel: func(*Expr) operation { return numberer() }, bytes: copiesBytes, fails: mayFail},
		{Entry: internal(OpRanked), kernel: func(e *Expr) operation { return ranker(e.Text) }, bytes: copiesBytes, fails: mayFail},
		{
			Entry: internal(OpProleptic), nulls: AnyOperand, fails: mayFail,
			lazy: func(c compiler, e *Expr) kernel { return toProleptic(e.Type, e.Text, c.compile(e.Args[0])) },
		},
		{
			Entry: internal(OpTrueIfFails), nulls: NoOperand, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel { return trueIfFails(c.condition(e.Args[0])) },
		},
	}
}

func withinLambda(_ compiler, e *Expr) kernel { panic("expr: a " + e.Op + " by itself") }

// read returns the kernel of an expression that has a Path.
func (c compiler) read(e *Expr) kernel {
	if c.given == nil {
		return c.layout(e.Path()).reader(e.Type, c.leaves)
	}
	out := new(vector)
	return func(_ []columnar.Column, rows []int32) *vector { return out.pick(c.given, rows) }
}

func (compiler) constant(e *Expr) kernel {
	text := &vector{kind: Varchar, n: 1, data: []byte(e.Text), starts: []int{0}, ends: []int{len(e.Text)}}
	return strict(e.Type, caster(Type{Kind: Varchar}, e.Type), repeat(text))
}

func (c compiler) member(e *Expr) kernel {
	whole := c.compile(e.Args[0])
	return func(columns []columnar.Column, rows []int32) *vector { return whole(columns, rows).children[e.Index] }
}

func (c compiler) cases(e *Expr) kernel {
	args := make([]kernel, len(e.Args))
	for i, arg := range e.Args {
		if i%2 == 0 && i < len(args)-1 {
			args[i] = c.condition(arg)
		} else {
			args[i] = c.compile(arg)
		}
	}
	return choose(c.patchwork(e.Type), args)
}

// Member returns a member of a struct.
func Member(e *Expr, name string) (*Expr, error) {
	if e.Type.Kind != Struct || e.Type.Variant {
		return nil, fmt.Errorf("a value of type %v has no members", e.Type)
	}
	i, err := e.Type.MemberIndex(name)
	if err != nil {
		return nil, err
	}
	return MemberAt(e, i), nil
}

// MemberAt returns the ith member of a struct.
func MemberAt(e *Expr, i int) *Expr {
	return &Expr{Op: OpMember, Type: e.Type.Children[i], Args: []*Expr{e}, Index: i}
}

// MemberIndex returns that of the struct's member with a name. The case of its letters matters only if several members have it.
func (t Type) MemberIndex(name string) (int, error) {
	if i := slices.Index(t.Names, name); i >= 0 {
		return i, nil
	}
	isIt := func(other string) bool { return columnar.SameName(name, other) }
	i := slices.IndexFunc(t.Names, isIt)
	if i < 0 {
		return 0, fmt.Errorf("the struct has no member %q; it has %s", name, strings.Join(t.Names, ", "))
	}
	if j := slices.IndexFunc(t.Names[i+1:], isIt); j >= 0 {
		return 0, fmt.Errorf("the struct has both %q and %q: write one of them exactly", t.Names[i], t.Names[i+1+j])
	}
	return i, nil
}

// OpAtMostOne is true, or fails if its operand is over 1.
const OpAtMostOne Op = "at most one"

// AtMostOne checks the count of the rows of a subquery that stands for a value.
func AtMostOne(count *Expr) *Expr { return test(OpAtMostOne, count) }

func atMostOne(out *vector, args []*vector) {
	for i := range out.present {
		if rows := args[0].ints[i]; rows > 1 {
			fail("a subquery that stands for one value has %d rows: use an aggregate, or ORDER BY and LIMIT 1", rows)
		}
		out.ints[i] = 1
	}
}
