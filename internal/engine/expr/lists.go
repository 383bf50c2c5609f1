package expr

import (
	"errors"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

func listFunctions() []function {
	return []function{
		{
			Entry: Entry{Name: "list_value", Usage: "list_value(a, ...)", About: "Also `[a, ...]`", Meaning: Collects},
			bind:  bindListValue, lazy: compiler.listValue, nulls: NoOperand, fails: neverFails,
		},
		{
			Entry: Entry{
				Name: "string_split", Aliases: []Op{"str_split", "string_to_array", "split"}, Usage: "string_split(text, separator)",
				About: "Into characters if the separator is empty", Meaning: Searches,
			},
			forms: formOf(nil, List, Varchar, Varchar), lazy: compiler.split, nulls: FirstOperand, fails: neverFails,
			bind: func(f *function, args []*Expr) (*Expr, error) {
				e, err := f.resolve(args)
				if e != nil {
					e.Type = ListOf(Type{Kind: Varchar})
				}
				return e, err
			},
		},
		{
			Entry: Entry{Name: "array_to_string", Usage: "array_to_string(list, separator)", About: "Leaves out NULLs", Meaning: Collects},
			bind:  taking(2, 2, bindJoinElements), kernel: fixed(joinElements), fails: neverFails,
			bytes: bytesOfEach(func(args []*vector, i int) (bytes float64) {
				for at := args[0].starts[i]; at < args[0].ends[i]; at++ {
					bytes += float64(len(args[0].children[0].text(at)) + len(args[1].text(i)))
				}
				return bytes
			}),
		},
		{
			Entry: Entry{Name: "list_contains", Aliases: []Op{"list_has", "array_contains", "array_has"}, Usage: "list_contains(list, x)", Meaning: Collects},
			bind:  bindSearch(Boolean), nulls: FirstOperand, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel {
				return strict(e.Type, func(out *vector, args []*vector) {
					for i := range out.ints {
						if out.ints[i] = min(positionIn(args, i), 1); out.isNull(i) && !args[0].isNull(i) && args[0].starts[i] == args[0].ends[i] {
							out.null[i] = 0 // Not even a NULL is in an empty list.
						}
					}
				}, c.compileAll(e.Args)...)
			},
		},
		{
			Entry: Entry{Name: "list_position", Aliases: []Op{"array_position", "list_indexof"}, Usage: "list_position(list, x)", About: "From 1, or NULL if it is not there", Meaning: Collects},
			bind:  bindSearch(Integer), nulls: FirstOperand, fails: neverFails,
			lazy: func(c compiler, e *Expr) kernel {
				return strict(e.Type, func(out *vector, args []*vector) {
					for i := range out.ints {
						out.ints[i] = positionIn(args, i)
						out.nulls()[i] = byte(mem.Bit(out.ints[i] == 0 || args[0].isNull(i)))
					}
				}, c.compileAll(e.Args)...)
			},
		},
		sortingList("list_sort", "NULLs come last", 1, false, "array_sort"),
		sortingList("list_reverse_sort", "", -1, false),
		sortingList("list_distinct", "Without NULLs, and in ascending order", 1, true, "array_distinct"),
		{
			Entry: Entry{
				Name: "list_aggregate", Aliases: []Op{"list_aggr", "array_aggregate", "aggregate"}, Usage: "list_aggregate(list, 'name'[, parameter])",
				About: "Any aggregate of one value, of the elements in their order", Meaning: Collects,
			},
			bind: taking(2, 3, bindListAggregate), rewritten: true,
		},
		ofElements("count"), ofElements("sum"), ofElements("avg"), ofElements("min"), ofElements("max"), ofElements("median"),
		ofElements("bool_and"), ofElements("bool_or"), ofElements("any_value"), ofElements("string_agg"), ofElements("stddev_samp"), ofElements("var_samp"),
	}
}

// ListOf returns the type of a list.
func ListOf(element Type) Type { return Type{Kind: List, Children: []Type{element}} }

func bindListValue(f *function, args []*Expr) (_ *Expr, err error) {
	var element Type
	if len(args) > 0 {
		if args, err = Unify(args...); err != nil {
			return nil, err
		}
		element = args[0].Type
	}
	return &Expr{Op: f.Name, Type: ListOf(element), Args: args}, nil
}

func (c compiler) listValue(e *Expr) kernel {
	args, p, out := c.compileAll(e.Args), c.patchwork(e.Type.Children[0]), newVector(e.Type)
	return func(columns []columnar.Column, rows []int32) *vector {
		p.begin(len(rows) * len(args))
		for j, arg := range args {
			for i := range rows {
				p.sources[i*len(args)+j] = int32(p.values.n + i)
			}
			p.add(arg(columns, rows))
		}
		out.reset(List, len(rows))
		for i := range rows {
			out.starts[i], out.ends[i] = i*len(args), (i+1)*len(args)
		}
		out.children[0] = p.result()
		return out
	}
}

// split gives the whole text if the separator is NULL. The parts are not copied.
func (c compiler) split(e *Expr) kernel {
	const partBytes = 16
	split := func(out *vector, args []*vector) {
		texts, parts := args[0], out.children[0]
		out.null = out.null[:0]
		out.addNulls(texts)
		parts.reset(Varchar, 0)
		for i, at := range texts.starts {
			add := func(part string) {
				parts.starts, parts.ends = append(parts.starts, at), append(parts.ends, at+len(part))
			}
			switch out.starts[i] = len(parts.starts); {
			case texts.isNull(i):
			case args[1].isNull(i):
				add(texts.text(i))
			default:
				for part := range strings.SplitSeq(texts.text(i), args[1].text(i)) {
					add(part)
					at += len(part) + len(args[1].text(i))
				}
			}
			out.ends[i] = len(parts.starts)
		}
		parts.data, parts.n = texts.data, len(parts.starts)
	}
	return strict(e.Type, c.chunks.reserving(split, bytesOfEach(func(args []*vector, i int) float64 {
		return float64(partBytes * (1 + strings.Count(args[0].text(i), args[1].text(i))))
	})), c.compileAll(e.Args)...)
}

func bindJoinElements(f *function, args []*Expr) (*Expr, error) {
	text := Type{Kind: Varchar}
	if args[0].Type.Kind != List {
		return nil, nil
	}
	if _, ok := args[1].constantText(); !ok {
		return nil, errors.New("the separator must be a constant string")
	}
	texts, err := Cast(args[0], ListOf(text))
	return &Expr{Op: f.Name, Type: text, Args: []*Expr{texts, must(Cast(args[1], text))}}, err
}

// joinElements gives NULL for a list that has elements, and only NULLs.
func joinElements(out *vector, args []*vector) {
	lists, data := args[0], out.data[:0]
	for i := range out.n {
		joined := 0
		out.starts[i] = len(data)
		for at := lists.starts[i]; at < lists.ends[i] && !lists.isNull(i); at++ {
			if lists.children[0].isNull(at) {
				continue
			}
			if joined++; joined > 1 {
				data = append(data, args[1].text(i)...)
			}
			data = append(data, lists.children[0].text(at)...)
		}
		if out.ends[i] = len(data); joined == 0 && lists.starts[i] < lists.ends[i] {
			out.nulls()[i] = 1
		}
	}
	out.data = data
}

// bindSearch gives a list's elements and a value one type.
func bindSearch(result Kind) func(*function, []*Expr) (*Expr, error) {
	return taking(2, 2, func(f *function, args []*Expr) (*Expr, error) {
		if args[0].Type.Kind != List {
			return nil, nil
		}
		both, err := Unify(Column(0, args[0].Type.Children[0]), args[1])
		if err != nil || !both[1].Type.Ordered() {
			return nil, err
		}
		list, err := Cast(args[0], ListOf(both[1].Type))
		return &Expr{Op: f.Name, Type: Type{Kind: result}, Args: []*Expr{list, both[1]}}, err
	})
}

// positionIn returns that of the ith value in the ith list, from 1, or else 0. A NULL equals a NULL.
func positionIn(args []*vector, i int) int64 {
	lists, elements, value := args[0], args[0].children[0], args[1]
	if k := value.kind; !value.isNull(i) && len(elements.null) == 0 && !k.isBytes() && !k.isNested() && !k.isFloat() && !value.isWide() && !elements.isWide() {
		return int64(slices.Index(elements.ints[lists.starts[i]:lists.ends[i]], value.ints[i]) + 1)
	}
	for at := lists.starts[i]; at < lists.ends[i]; at++ {
		if compareValues(lists.children[0], at, args[1], i) == 0 {
			return int64(at - lists.starts[i] + 1)
		}
	}
	return 0
}

// ofOneList returns a bind for a function of a list. Result returns its type, given that of the elements.
func ofOneList(result func(element Type) (_ Type, ok bool)) func(*function, []*Expr) (*Expr, error) {
	return taking(1, 1, func(f *function, args []*Expr) (*Expr, error) {
		if args[0].Type.Kind == List {
			if t, ok := result(args[0].Type.Children[0]); ok {
				return &Expr{Op: f.Name, Type: t, Args: args}, nil
			}
		}
		return nil, nil
	})
}

// appendPlaces appends those of the elements of the ith list, unless that is NULL.
func appendPlaces(places []int32, lists *vector, i int) []int32 {
	for at := lists.starts[i]; at < lists.ends[i] && !lists.isNull(i); at++ {
		places = append(places, int32(at))
	}
	return places
}

func sortingList(name Op, about string, direction int, distinct bool, aliases ...Op) function {
	kernel := func(*Expr) operation {
		var places []int32
		var sorted vector
		return func(out *vector, args []*vector) {
			elements := args[0].children[0]
			compare := func(a, b int32) int {
				if elements.isNull(int(a)) || elements.isNull(int(b)) {
					return compareValues(elements, int(a), elements, int(b))
				}
				return direction * compareValues(elements, int(a), elements, int(b))
			}
			places = places[:0]
			for i := range out.n {
				out.starts[i], places = len(places), appendPlaces(places, args[0], i)
				own := places[out.starts[i]:]
				if slices.SortStableFunc(own, compare); distinct {
					own = slices.CompactFunc(own, func(a, b int32) bool { return compare(a, b) == 0 })
					own = slices.DeleteFunc(own, func(at int32) bool { return elements.isNull(int(at)) })
				}
				out.ends[i] = out.starts[i] + len(own)
				places = places[:out.ends[i]]
			}
			out.children[0] = sorted.pick(elements, places)
		}
	}
	return function{
		Entry: Entry{Name: name, Aliases: aliases, Usage: string(name) + "(list)", About: about, Meaning: Collects},
		bind:  ofOneList(func(element Type) (Type, bool) { return ListOf(element), element.Ordered() }), kernel: kernel, fails: neverFails,
	}
}

// OpWithoutRepeats is made by WithoutRepeats.
const OpWithoutRepeats Op = "without repeats"

// WithoutRepeats returns the first of each set of equal elements of a list, in the list's order.
func WithoutRepeats(list *Expr) *Expr {
	return &Expr{Op: OpWithoutRepeats, Type: list.Type, Args: []*Expr{list}}
}

func withoutRepeats(*Expr) operation {
	var places []int32
	var kept vector
	return func(out *vector, args []*vector) {
		elements := args[0].children[0]
		compare := func(a, b int32) int { return compareValues(elements, int(a), elements, int(b)) }
		places = places[:0]
		for i := range out.n {
			out.starts[i], places = len(places), appendPlaces(places, args[0], i)
			own := places[out.starts[i]:]
			slices.SortStableFunc(own, compare)
			own = slices.CompactFunc(own, func(a, b int32) bool { return compare(a, b) == 0 })
			slices.Sort(own)
			out.ends[i] = out.starts[i] + len(own)
			places = places[:out.ends[i]]
		}
		out.children[0] = kept.pick(elements, places)
	}
}
