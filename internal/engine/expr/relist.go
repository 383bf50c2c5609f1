package expr

import (
	"math"
	"slices"
	"unicode/utf8"

	"lockstep/internal/data/columnar/mem"
)

// relistingFunctions returns those that make lists of other lists or of numbers, and those that are built on these.
func relistingFunctions() []function {
	return []function{
		{
			Entry: Entry{
				Name: "list_slice", Aliases: []Op{"array_slice"}, Usage: "list_slice(list, first, last)",
				About: "Also `list[first:last]`, where either may be left out, and of a string", Meaning: Collects,
			},
			bind: taking(3, 3, bindSlice), kernel: slicer, bytes: sharesBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "text[position]", Meaning: Expands, Usage: "text[position]", About: "One character"},
			expand: taking(2, 2, func(b Builder, args []*Expr) (*Expr, error) {
				return b.Call("list_slice", args[0], args[1], args[1])
			}),
		},
		{
			Entry: Entry{Name: "flatten", Usage: "flatten(lists)", About: "One list of the elements of a list of lists", Meaning: Collects},
			bind:  ofOneList(func(element Type) (Type, bool) { return element, element.Kind == List }), nulls: AnyOperand, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel { return c.strictly(e, flattening(c.chunks), nil) },
		},
		{
			Entry: Entry{Name: "list_reverse", Aliases: []Op{"array_reverse"}, Usage: "list_reverse(list)", Meaning: Collects},
			bind:  ofOneList(func(element Type) (Type, bool) { return ListOf(element), true }), kernel: reversing, fails: neverFails,
		},
		series("range", "Without the stop", false),
		series("generate_series", "With the stop", true),
		composed("list_concat(list, ...)", "Leaves out lists that are NULL", 1, many, concatenated, "list_cat", "array_concat", "array_cat"),
		composed("list || list", "NULL if either is", 2, 2, func(args ...*Expr) (*Expr, error) {
			if isUntyped(args[1]) {
				return args[1], nil
			}
			both, err := concatenated(args...)
			if both == nil {
				return nil, err
			}
			return Case(test(OpOr, test(OpIsNull, args[0]), test(OpIsNull, args[1])), NullValue(), both)
		}),
		composed("list_append(list, x)", "", 2, 2, func(args ...*Expr) (*Expr, error) {
			return withElement(args, 1)
		}, "array_append"),
		composed("list_prepend(x, list)", "", 2, 2, func(args ...*Expr) (*Expr, error) {
			return withElement(args, 0)
		}, "array_prepend"),
		composed("list_first(list)", "", 1, 1, func(args ...*Expr) (*Expr, error) { return Call(OpElement, args[0], bigConstant(1)) }),
		composed("list_last(list)", "", 1, 1, func(args ...*Expr) (*Expr, error) { return Call(OpElement, args[0], bigConstant(-1)) }),
		composed("list_unique(list)", "How many values it has, other than NULL", 1, 1, func(args ...*Expr) (*Expr, error) {
			distinct, err := Call("list_distinct", args[0])
			if err != nil {
				return nil, err
			}
			return Cast(must(Call("length", distinct)), Type{Kind: UBigInt})
		}),
		composed("list_intersect(a, b)", "Without NULLs, and in ascending order", 2, 2, func(args ...*Expr) (*Expr, error) {
			args, err := Unify(args...)
			if err != nil {
				return nil, err
			}
			common, err := among(args[0], args[1], true)
			if common == nil {
				return nil, err
			}
			return Call("list_distinct", common)
		}, "array_intersect"),
		composed("list_has_any(a, b)", "Whether they share a value, other than NULL", 2, 2, func(args ...*Expr) (*Expr, error) {
			return countedAmong(args[0], args[1], true, OpGreater)
		}, "array_has_any"),
		composed("list_has_all(a, b)", "Whether `a` has each value of `b`, other than NULL", 2, 2, func(args ...*Expr) (*Expr, error) {
			return countedAmong(args[1], args[0], false, OpEqual)
		}, "array_has_all"),
	}
}

// composed returns a function of lists, structs or maps that stands for calls of others.
func composed(usage, about string, least, most int, build func(args ...*Expr) (*Expr, error), aliases ...Op) function {
	name := usage
	if i := slices.Index([]byte(usage), '('); i >= 0 {
		name = usage[:i]
	}
	return function{
		Entry: Entry{Name: Op(name), Aliases: aliases, Usage: usage, About: about, Meaning: Collects}, rewritten: true,
		bind: taking(least, most, func(_ *function, args []*Expr) (*Expr, error) { return build(args...) }),
	}
}

func concatenated(lists ...*Expr) (*Expr, error) {
	all, err := Call("list_value", lists...)
	if err != nil || all.Type.Children[0].Kind != List {
		return nil, err
	}
	return Call("flatten", all)
}

// withElement concatenates some operands, of which one is an element.
func withElement(args []*Expr, element int) (_ *Expr, err error) {
	args = slices.Clone(args)
	if args[element], err = Call("list_value", args[element]); err != nil {
		return nil, err
	}
	return concatenated(args...)
}

// among returns the elements of a list, other than NULL, that another has or lacks.
func among(list, other *Expr, has bool) (*Expr, error) {
	if list.Type.Kind != List || other.Type.Kind != List {
		return nil, nil
	}
	return overElements(OpFilter, list, func(element *Expr) (*Expr, error) {
		found, err := Call("list_contains", other, element)
		if err != nil || has {
			return found, err
		}
		return And(IsKnown(element), test(OpNot, found)), nil
	})
}

// countedAmong compares the count of those with 0.
func countedAmong(list, other *Expr, has bool, comparison Op) (*Expr, error) {
	found, err := among(list, other, has)
	if found == nil {
		return nil, err
	}
	return Case(test(OpIsNull, other), NullValue(), test(comparison, must(Call("length", found)), bigConstant(0)))
}

func bindSlice(f *function, args []*Expr) (*Expr, error) {
	t := args[0].Type
	if t.Kind != List && t.Kind != Varchar || t.JSON || castCost(args[1], BigInt) == never || castCost(args[2], BigInt) == never {
		return nil, nil
	}
	return &Expr{Op: f.Name, Type: t, Args: []*Expr{must(Cast(args[0], t)), asBig(args[1]), asBig(args[2])}}, nil
}

// sliceOf returns the indexes of the first and one past the last of n things, which count from 1 or back from -1.
func sliceOf(n int, args []*vector, i int) (from, to int) {
	index := func(position int64) int64 { return position + int64(n+1)*int64(mem.Bit(position < 0)) }
	first := min(max(index(args[1].ints[i]), 1)-1, int64(n))
	return int(first), int(min(max(index(args[2].ints[i]), first), int64(n)))
}

func slicer(e *Expr) operation {
	if e.Type.Kind == Varchar {
		return slicing(func(s string, args []*vector, i int) (from, to int) {
			first, end := sliceOf(utf8.RuneCountInString(s), args, i)
			from = skip(s, int64(first))
			return from, from + skip(s[from:], int64(end-first))
		})
	}
	return func(out *vector, args []*vector) {
		lists := args[0]
		for i, start := range lists.starts {
			from, to := sliceOf(lists.length(i), args, i)
			out.starts[i], out.ends[i] = start+from, start+to
		}
		out.children[0] = lists.children[0]
	}
}

func flattening(chunks *chunker) operation {
	var places []int32
	var elements vector
	return func(out *vector, args []*vector) {
		outer, inner, total := args[0], args[0].children[0], 0
		for i := range outer.present {
			for at := outer.starts[i]; at < outer.ends[i]; at++ {
				total += inner.length(at)
			}
		}
		chunks.reserveFor(total * elementBytes)
		places = places[:0]
		for i, start := range outer.starts {
			out.starts[i] = len(places)
			for at := range outer.length(i) {
				places = appendPlaces(places, inner, start+at)
			}
			out.ends[i] = len(places)
		}
		out.children[0] = elements.pick(inner.children[0], places)
	}
}

func reversing(*Expr) operation {
	var places []int32
	var elements vector
	return func(out *vector, args []*vector) {
		places = places[:0]
		for i := range out.n {
			out.starts[i], places = len(places), appendPlaces(places, args[0], i)
			out.ends[i] = len(places)
			slices.Reverse(places[out.starts[i]:])
		}
		out.children[0] = elements.pick(args[0].children[0], places)
	}
}

// series returns a function that lists whole numbers.
func series(name Op, about string, withStop bool) function {
	count := func(args []*vector, i int) int {
		start, stop, step := args[0].ints[i], args[1].ints[i], args[2].ints[i]
		if step < 0 {
			start, stop, step = stop, start, -step
		}
		if step == 0 || stop < start || stop == start && !withStop {
			return 0
		}
		return int(min((uint64(stop-start)-uint64(mem.Bit(!withStop)))/uint64(step), math.MaxInt32) + 1)
	}
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "([start, ]stop[, step])", About: about + ". Also a table, in `FROM`", Meaning: Collects},
		nulls: AnyOperand, fails: neverFails,
		bind: taking(1, 3, func(f *function, args []*Expr) (*Expr, error) {
			if slices.ContainsFunc(args, func(arg *Expr) bool { return castCost(arg, BigInt) == never }) {
				return nil, nil
			}
			all := []*Expr{bigConstant(0), nil, bigConstant(1)}
			copy(all[mem.Bit(len(args) == 1):], must(castAll(Type{Kind: BigInt}, args)))
			return &Expr{Op: f.Name, Type: ListOf(Type{Kind: BigInt}), Args: all}, nil
		}),
		lazy: func(c compiler, e *Expr) kernel {
			return c.strictly(e, func(out *vector, args []*vector) {
				total := 0
				for i := range out.n {
					if out.starts[i] = total; !out.isNull(i) {
						total += count(args, i)
					}
					out.ends[i] = total
				}
				c.chunks.reserveFor(8 * total)
				numbers := out.children[0]
				numbers.reset(BigInt, total)
				for i, start := range out.starts {
					for at := start; at < out.ends[i]; at++ {
						numbers.ints[at] = args[0].ints[i] + int64(at-start)*args[2].ints[i]
					}
				}
			}, nil)
		},
	}
}
