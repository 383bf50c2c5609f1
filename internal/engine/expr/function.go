package expr

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// An Entry is what other packages know of a function, an operator or an aggregate.
type Entry struct {
	Name    Op
	Aliases []Op
	// Usage and About are its row in docs/functions.md. An operation that only this package builds has neither.
	Usage, About string
	Meaning      Treatment
}

// A Treatment says what an operation does with the meaning of its operands, such as the unit of a duration. Package meaning carries it out.
type Treatment int

// The treatments. The zero value is none, and no entry may have it.
const (
	Expands  Treatment = iota + 1 // it stands for other calls, each of which has its own treatment
	Internal                      // package meaning has a function for it, or never meets it
	Ignores                       // only whether a value is NULL, true or false matters
	Equates
	Orders
	MatchesPrefix  // compares strings under their collation
	MatchesPattern // likewise, and counts their characters
	PicksOne       // the result is one of the values
	PicksExtreme   // likewise, by their order
	TakesPart      // of a struct or a list
	Computes       // from plain numbers, strings and times. It refuses durations and codes
	Searches       // likewise, and refuses a collation too
	Adds           // durations, in one unit
	Multiplies     // a duration by a number
	Divides        // a duration by a number or by another
	KeepsUnit      // of its first operand, as abs and avg do
	Interpolates   // KeepsUnit for numbers and times, and PicksExtreme for the rest
	Maps           // the elements of a list, by a lambda
	Collects       // into a list or from one. It refuses any meaning that would be lost
)

// A function is all that is known of one operation on rows. There are no defaults: define refuses an entry that leaves something unsaid.
type function struct {
	Entry

	// How a call gets its types. With only forms, it takes the cheapest of those. With bind too, that decides.
	forms []form
	bind  func(f *function, args []*Expr) (*Expr, error)
	// overloads names the function that is meant if the first operand is of some kind.
	overloads map[Kind]Op
	// digits fills in the types of a form that has decimals: the result, then the operands.
	digits func(args []*Expr, types []Type) error
	// rewritten says that bind returns only other operations, so that nothing below is needed.
	rewritten bool
	// expand takes the place of all other fields.
	expand func(b Builder, args []*Expr) (*Expr, error)

	// How it is computed: by the kernel of its form, by kernel, or by lazy. The first two give NULL if an operand is NULL.
	kernel maker
	// lazy computes the operands itself, and so must say what it makes of nulls.
	lazy  func(c compiler, e *Expr) kernel
	nulls NullRule
	// guards says that an operand is computed only for the rows that those before it select.
	guards bool
	// rounds says that it drops a part of a number, after which no factor converts a duration.
	rounds bool

	// fails is false only if no row can make the node itself fail.
	fails func(e *Expr) bool
	// bytes returns about those of the strings that a kernel will make for out. Only one that makes strings needs it.
	bytes func(out *vector, args []*vector) int
}

// A maker returns the operation for a node.
type maker func(e *Expr) operation

// A form is one signature of a function, and the kernel for it.
type form struct {
	kernel   maker
	result   Kind
	operands []Kind
}

func formOf(kernel maker, result Kind, operands ...Kind) []form {
	return []form{{kernel, result, operands}}
}

// A NullRule says which operands make the result NULL by being NULL.
type NullRule int

// The rules.
const (
	AnyOperand NullRule = iota + 1
	FirstOperand
	AllOperands
	NoOperand
)

func neverFails(*Expr) bool { return false }
func mayFail(*Expr) bool    { return true }

// fixed returns the maker of an operation that keeps nothing between calls.
func fixed(op operation) maker { return func(*Expr) operation { return op } }

var (
	functions  = map[Op]*function{} // by name and by alias
	aggregates = map[Op]*aggregate{}
	sections   []Section
)

// A Section is some entries that the documents list together.
type Section struct {
	Title   string
	Entries []Entry
}

// Catalogue returns all that a query can call.
func Catalogue() []Section { return sections }

func init() {
	define("", structural())
	define("Logic and comparisons", logicFunctions())
	define("Numbers", arithmeticFunctions(), mathematicalFunctions())
	define("Strings", stringFunctions(), characterFunctions(), formatFunctions())
	define("Patterns", patternFunctions())
	define("Dates and times", calendarFunctions(), timeFormatFunctions())
	define("Lists", listFunctions(), lambdaFunctions(), relistingFunctions())
	define("Structs and maps", structFunctions(), mapFunctions())
	defineAggregates("Aggregates", basicAggregates(), momentAggregates(), quantileAggregates(), pickingAggregates(), collectingAggregates())
}

func define(title string, lists ...[]function) {
	for _, f := range slices.Concat(lists...) {
		if lacks := f.lacks(); lacks != "" {
			panic(fmt.Sprintf("expr: the entry of %s lacks %s", f.Name, lacks))
		}
		register(functions, title, f.Entry, &f)
	}
}

func register[T any](table map[Op]*T, title string, e Entry, value *T) {
	for _, name := range append([]Op{e.Name}, e.Aliases...) {
		if functions[name] != nil || aggregates[name] != nil {
			panic("expr: two entries are called " + name)
		}
		table[name] = value
	}
	if e.Meaning == Internal {
		return
	}
	if len(sections) == 0 || sections[len(sections)-1].Title != title {
		sections = append(sections, Section{Title: title})
	}
	last := &sections[len(sections)-1]
	last.Entries = append(last.Entries, e)
}

// lacks names what an entry leaves unsaid.
func (f *function) lacks() string {
	hasForm := func(test func(form) bool) bool { return slices.ContainsFunc(f.forms, test) }
	switch {
	case f.Meaning == 0, (f.Meaning == Expands) != (f.expand != nil):
		return "a treatment of meanings"
	case f.Meaning != Internal && f.Usage == "":
		return "a usage"
	case f.expand != nil, f.rewritten && f.bind != nil:
		return ""
	case f.Meaning != Internal && f.forms == nil && f.bind == nil:
		return "signatures"
	case f.lazy == nil && f.kernel == nil && (f.forms == nil || hasForm(func(s form) bool { return s.kernel == nil })):
		return "a kernel"
	case f.fails == nil:
		return "whether it may fail"
	case f.lazy != nil && f.nulls == 0:
		return "what it makes of NULL"
	case f.digits == nil && hasForm(func(s form) bool { return slices.Contains(s.operands, Decimal) }):
		return "the digits of its decimals"
	case f.lazy == nil && f.bytes == nil && hasForm(func(s form) bool { return s.result.isBytes() }):
		return "the size of its strings"
	}
	return ""
}

// Function returns the entry of a function or an operator that Call takes.
func Function(name Op) (_ Entry, ok bool) {
	if f := functions[name]; f != nil && f.Meaning != Internal {
		return f.Entry, true
	}
	return Entry{}, false
}

// IsCalled reports whether a query can write name(...) for it. The Name of an operator is no such name.
func (e Entry) IsCalled(name Op) bool {
	return slices.Contains(e.Aliases, name) || strings.HasPrefix(e.Usage, string(name)+"(")
}

// function returns the entry of a node.
func (e *Expr) function() *function {
	f := functions[e.Op]
	if f == nil || f.expand != nil || f.rewritten {
		panic("expr: no kernel for " + e.Op)
	}
	return f
}

// Nulls says which operands make e NULL.
func (e *Expr) Nulls() NullRule {
	if f := e.function(); f.lazy != nil {
		return f.nulls
	}
	return AnyOperand
}

// Rounds reports whether e's operation drops a part of a number.
func (e *Expr) Rounds() bool { return e.function().rounds }

// operation returns that of a node whose function is not lazy.
func (f *function) operation(e *Expr) operation {
	if f.kernel != nil {
		return f.kernel(e)
	}
	for _, s := range f.forms {
		if slices.EqualFunc(s.operands, e.Args, func(k Kind, arg *Expr) bool { return k == arg.Type.Kind }) {
			return s.kernel(e)
		}
	}
	panic("expr: " + unsupported(string(e.Op), e.Args...).Error())
}

// A Builder makes the calls that another stands for. Package meaning has its own.
type Builder struct {
	Call    func(op Op, args ...*Expr) (*Expr, error)
	Case    func(args ...*Expr) (*Expr, error)
	Extract func(part string, e *Expr) (*Expr, error)
}

// Expand returns what a function stands for, if its treatment is Expands.
func (b Builder) Expand(op Op, args ...*Expr) (*Expr, error) {
	e, err := functions[op].expand(b, args)
	if e == nil && err == nil {
		err = unsupported(string(op), args...)
	}
	return e, err
}

// Overload returns the function that a name means for some operands.
func Overload(op Op, args []*Expr) Op {
	if f := functions[op]; f != nil && len(args) > 0 {
		return cmp.Or(f.overloads[args[0].Type.Kind], op)
	}
	return op
}

// Call applies an operator or a function.
func Call(op Op, args ...*Expr) (e *Expr, err error) {
	switch f := functions[Overload(op, args)]; {
	case f == nil || f.Meaning == Internal:
	case f.expand != nil:
		return Builder{Call, Case, Extract}.Expand(f.Name, args...)
	case f.bind != nil:
		e, err = f.bind(f, args)
	default:
		e, err = f.resolve(args)
	}
	if e == nil && err == nil { // An entry's way to say that it has no such signature.
		err = unsupported(string(op), args...)
	}
	return e, err
}

func unsupported(name string, args ...*Expr) error {
	var types []string
	for _, arg := range args {
		types = append(types, arg.Type.String())
	}
	return fmt.Errorf("%s is not supported for (%s)", name, strings.Join(types, ", "))
}

// isUntyped reports whether e has the type of a bare NULL. A function that has yet to choose its type then gives e itself.
func isUntyped(e *Expr) bool { return e.Type.Kind == Null }

// cheapest returns the form that takes args at the least cost, or nil.
func cheapest(forms []form, args []*Expr) (best *form) {
	least := never
	for i, s := range forms {
		if len(s.operands) != len(args) {
			continue
		}
		cost := 0
		for j, arg := range args {
			cost += castCost(arg, s.operands[j])
		}
		if cost < least {
			best, least = &forms[i], cost
		}
	}
	return best
}

// resolve calls the cheapest form. It returns nil if there is none.
func (f *function) resolve(args []*Expr) (*Expr, error) {
	if s := cheapest(f.forms, args); s != nil {
		return f.apply(s, args)
	}
	return nil, nil
}

func (f *function) apply(s *form, args []*Expr) (_ *Expr, err error) {
	types := []Type{{Kind: s.result}}
	for i, k := range s.operands {
		if types = append(types, Type{Kind: k}); k.isNested() {
			types[1+i] = args[i].Type
		}
	}
	if slices.Contains(s.operands, Decimal) {
		if i := slices.IndexFunc(args, isUntyped); i >= 0 {
			return args[i], nil
		}
		if err := f.digits(args, types); err != nil {
			return nil, err
		}
	}
	e := &Expr{Op: f.Name, Type: types[0], Args: make([]*Expr, len(args))}
	for i, arg := range args {
		if e.Args[i], err = Cast(arg, types[1+i]); err != nil {
			return nil, err
		}
	}
	return e, nil
}
