package expr

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar/mem"
)

// OpOfElements is an aggregate of each list, as of a group. The elements are its tuples, and its Parameter is a second operand.
// Text has its name, and after a space two letters for each key of its Order.
const OpOfElements Op = "aggregate of elements"

// OfElements returns an aggregate of each list's elements, which is NULL for a NULL list.
// It has no Filter. Its Inputs read the element as a column, and its position as another.
func OfElements(a *Aggregate, list, element, position *Expr) (_ *Expr, err error) {
	tuple := a.tuple()
	switch len(tuple) {
	case 0:
		return Call("length", list)
	case 1:
	default:
		tuple = []*Expr{Pack(tuple...)}
	}
	if !tuple[0].Equal(element) {
		list, err = Call(OpTransform, list, Lambda(tuple[0], element, position))
	}
	e := &Expr{Op: OpOfElements, Type: a.Type, Args: []*Expr{list}, Index: len(a.Args), Text: string(a.Op) + " "}
	for _, key := range a.Order {
		e.Text += string([]byte{"ad"[mem.Bit(key.Descending)], "lf"[mem.Bit(key.NullsFirst)]})
	}
	if a.Parameter != nil {
		e.Args = append(e.Args, a.Parameter)
	}
	return e, err
}

// AggregateOfElements returns that of an OpOfElements. Its Inputs read the element as column 0.
func (e *Expr) AggregateOfElements() *Aggregate {
	name, order, _ := strings.Cut(e.Text, " ")
	a, element := &Aggregate{Op: Op(name), Type: e.Type}, Column(0, e.Args[0].Type.Children[0])
	tuple := []*Expr{element}
	if e.Index+len(order) > 1 {
		tuple = nil
		for i := range element.Type.Children {
			tuple = append(tuple, MemberAt(element, i))
		}
	}
	tuple[0].roomKiB, a.Args = e.roomKiB, tuple[:e.Index]
	for i, key := range tuple[e.Index:] {
		a.Order = append(a.Order, SortKey{key, order[2*i] == 'd', order[2*i+1] == 'f'})
	}
	if len(e.Args) > 1 {
		a.Parameter = e.Args[1]
	}
	return a
}

// mayFail reports whether the accumulator can, other than for want of memory. Only a sum of 128-bit numbers has room to overflow.
func (a *Aggregate) mayFail() bool {
	t := a.Args[0].Type
	return a.StateSize() != OneRowState && !a.Sorts() && !a.Counts() && (aggregates[a.Op].states != "sum" || !t.FitsWord())
}

func aggregating(e *Expr) operation {
	a := e.AggregateOfElements()
	states, _ := aggregates[a.Op].start(a)
	var places, groups []int32
	var elements vector
	return func(out *vector, args []*vector) {
		lists := args[0]
		update := func() {
			if len(places) > 0 {
				states.update(elements.pick(lists.children[0], places), groups)
			}
			places, groups = places[:0], groups[:0]
		}
		states.resize(0)
		states.resize(out.n)
		places, groups = places[:0], groups[:0]
		for i := range out.present {
			for at := lists.starts[i]; at < lists.ends[i]; at++ {
				if places, groups = append(places, int32(at)), append(groups, int32(i)); len(places) == chunkRows {
					update()
				}
			}
		}
		update()
		states.finish(out, All(out.n))
		out.addNulls(lists)
	}
}

// ofElements returns the function that applies an aggregate to each list.
func ofElements(op Op) function {
	return function{
		Entry: Entry{Name: "list_" + op, Usage: "list_" + string(op) + "(list)", Meaning: Collects}, rewritten: true,
		bind: taking(1, 1, func(f *function, args []*Expr) (*Expr, error) {
			return bindListAggregate(f, []*Expr{args[0], String(string(op))})
		}),
	}
}

func bindListAggregate(_ *function, args []*Expr) (*Expr, error) {
	name, ok := args[1].constantText()
	if !ok || args[0].Type.Kind != List {
		return nil, nil
	}
	entry, ok := AggregateFunction(Op(strings.ToLower(name)))
	if !ok {
		return nil, fmt.Errorf("the aggregate %.40q is not supported", name)
	}
	element, position := Column(-1, args[0].Type.Children[0]), Column(-2, Type{Kind: BigInt})
	written := Aggregate{Op: entry.Name, Args: slices.Concat([]*Expr{element}, args[2:])}
	if known := aggregates[entry.Name]; known.sorts || known.expand != nil {
		written.Order = []SortKey{{Value: position}}
	}
	a, err := written.Bind()
	if err != nil {
		return nil, err
	}
	return OfElements(a, args[0], element, position)
}
