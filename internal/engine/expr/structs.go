package expr

import (
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
)

// OpPack makes a struct.
const OpPack Op = "struct_pack"

func structFunctions() []function {
	return []function{{
		Entry: Entry{Name: OpPack, Usage: "struct_pack(name := x, ...)", About: "Also `{'name': x, ...}`", Meaning: Collects},
		nulls: NoOperand, fails: neverFails,
		bind: taking(1, many, func(_ *function, args []*Expr) (*Expr, error) {
			if slices.ContainsFunc(args, func(arg *Expr) bool { return arg.Type.Kind == Interval }) {
				return nil, errInterval
			}
			return Pack(args...), nil
		}),
		lazy: func(c compiler, e *Expr) kernel { return c.pack(e.Args) },
	}}
}

// Pack returns a struct of some values, whose members are called v1, v2 and so on.
func Pack(values ...*Expr) *Expr {
	e := &Expr{Op: OpPack, Type: Type{Kind: Struct}}
	for i, v := range values {
		e.Args = append(e.Args, must(Cast(v, v.Type)))
		e.Type.Children, e.Type.Names = append(e.Type.Children, v.Type), append(e.Type.Names, fmt.Sprint("v", i+1))
	}
	return e
}

func (c compiler) pack(values []*Expr) kernel {
	members, out := c.compileAll(values), &vector{kind: Struct, children: make([]*vector, len(values))}
	return func(columns []columnar.Column, rows []int32) *vector {
		for i, member := range members {
			out.children[i] = member(columns, rows)
		}
		out.n = len(rows)
		return out
	}
}

// A map is a list of entries, and its functions are those of that list.
func mapFunctions() []function {
	return []function{
		{
			Entry: Entry{Name: "map", Usage: "map(keys, values)", About: "Also `MAP {key: value, ...}`", Meaning: Collects},
			bind:  taking(2, 2, bindMap), kernel: mapping, fails: mayFail,
		},
		{
			Entry: Entry{Name: "map_entries", Usage: "map_entries(map)", About: "A list of structs, with the members `key` and `value`", Meaning: Collects},
			bind: taking(1, 1, func(f *function, args []*Expr) (*Expr, error) {
				if args[0].Type.Kind != Map {
					return nil, nil
				}
				return &Expr{Op: f.Name, Type: ListOf(args[0].Type.Children[0]), Args: args}, nil
			}),
			fails: neverFails,
			kernel: fixed(func(out *vector, args []*vector) {
				out.pick(args[0], All(out.n)).kind = List
			}),
		},
		composed("map_keys(map)", "", 1, 1, func(args ...*Expr) (*Expr, error) { return ofEntries(args[0], "key") }),
		composed("map_values(map)", "", 1, 1, func(args ...*Expr) (*Expr, error) { return ofEntries(args[0], "value") }),
		composed("cardinality(map)", "", 1, 1, func(args ...*Expr) (*Expr, error) {
			entries, err := Call("map_entries", args[0])
			if err != nil {
				return nil, err
			}
			return Cast(must(Call("length", entries)), Type{Kind: UBigInt})
		}),
		composed("map_contains(map, key)", "", 2, 2, func(args ...*Expr) (*Expr, error) {
			keys, err := ofEntries(args[0], "key")
			if err != nil {
				return nil, err
			}
			return Call("list_contains", keys, args[1])
		}),
		composed("map_extract_value(map, key)", "Also `map[key]` and `map.key`. NULL if it lacks the key", 2, 2, func(args ...*Expr) (*Expr, error) {
			entries, err := Call("map_entries", args[0])
			if err != nil {
				return nil, err
			}
			found, err := overElements(OpFilter, entries, func(entry *Expr) (*Expr, error) {
				both, err := Unify(must(Member(entry, "key")), args[1])
				if err != nil {
					return nil, err
				}
				return Call(OpEqual, both...)
			})
			if err != nil {
				return nil, err
			}
			return Member(must(Call(OpElement, found, bigConstant(1))), "value")
		}),
	}
}

// ofEntries returns the list of a map's keys or values.
func ofEntries(m *Expr, member string) (*Expr, error) {
	entries, err := Call("map_entries", m)
	if err != nil {
		return nil, err
	}
	return overElements(OpTransform, entries, func(entry *Expr) (*Expr, error) { return Member(entry, member) })
}

func bindMap(f *function, args []*Expr) (*Expr, error) {
	if args[0].Type.Kind != List || args[1].Type.Kind != List || !args[0].Type.Ordered() || args[0].Type.Children[0].Kind == Null {
		return nil, nil
	}
	entry := Type{Kind: Struct, Names: []string{"key", "value"}, Children: slices.Concat(args[0].Type.Children, args[1].Type.Children)}
	return &Expr{Op: f.Name, Type: Type{Kind: Map, Children: []Type{entry}}, Args: args}, nil
}

func mapping(*Expr) operation {
	var places [2][]int32
	var sorted []int32
	return func(out *vector, args []*vector) {
		keys, entries := args[0].children[0], out.children[0]
		compare := func(a, b int32) int { return compareValues(keys, int(a), keys, int(b)) }
		places = [2][]int32{places[0][:0], places[1][:0]}
		for i := range out.n {
			if out.starts[i] = len(places[0]); !out.isNull(i) {
				places = [2][]int32{appendPlaces(places[0], args[0], i), appendPlaces(places[1], args[1], i)}
			}
			out.ends[i], sorted = len(places[0]), append(sorted[:0], places[0][out.starts[i]:]...)
			slices.SortFunc(sorted, compare)
			switch n := len(sorted); {
			case len(places[0]) != len(places[1]):
				fail("a map needs as many keys as values")
			case n > 0 && keys.isNull(int(sorted[n-1])), len(slices.CompactFunc(sorted, func(a, b int32) bool { return compare(a, b) == 0 })) < n:
				fail("the keys of a map must differ, and cannot be NULL")
			}
		}
		entries.reset(Struct, len(places[0]))
		for j, member := range entries.children {
			member.pick(args[j].children[0], places[j])
		}
	}
}
