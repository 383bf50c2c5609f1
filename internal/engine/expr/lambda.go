package expr

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A lambda's parameters have its Index, which Lambda sets above that of any lambda within it. So a lambda has one
// spelling. The nearest with an Index is meant, so a tree that has no parameters but its own lambdas' can be put into any other.
const (
	OpLambda    Op = "lambda"    // its one operand, for each element of a list
	OpParameter Op = "parameter" // the element
	OpPosition  Op = "position of the parameter"
	OpSoFar     Op = "result so far" // of an OpReduce

	OpTransform Op = "list_transform"
	OpFilter    Op = "list_filter"
	OpReduce    Op = "list_reduce"
)

// Lambda returns an operand for OpTransform or OpFilter. In its body, one column stands for the element, and another, unless that is nil, for its position.
func Lambda(body, element, position *Expr) *Expr {
	lambda := &Expr{Op: OpLambda, Type: body.Type}
	body.Walk(func(e *Expr) bool {
		if e.Op == OpLambda {
			lambda.Index = max(lambda.Index, e.Index+1)
		}
		return true
	})
	lambda.Args = []*Expr{body.Rewrite(func(e *Expr) *Expr {
		switch {
		case e.Op != OpColumn:
		case e.Index == element.Index:
			return &Expr{Op: OpParameter, Type: e.Type, Index: lambda.Index}
		case position != nil && e.Index == position.Index:
			return &Expr{Op: OpPosition, Type: e.Type, Index: lambda.Index}
		}
		return nil
	})}
	return lambda
}

// overElements is Call with a lambda that body makes of an element. Only one may be under construction at a time.
func overElements(op Op, list *Expr, body func(element *Expr) (*Expr, error)) (*Expr, error) {
	element := Column(-1, list.Type.Children[0])
	value, err := body(element)
	if err != nil {
		return nil, err
	}
	return Call(op, list, Lambda(value, element, nil))
}

func lambdaFunctions() []function {
	return []function{
		{
			Entry: Entry{
				Name: OpTransform, Aliases: []Op{"list_apply", "array_transform", "array_apply", "apply"}, Usage: "list_transform(list, lambda x[, position]: value)",
				About: "Also `[value FOR x IN list IF condition]`, and with `x -> value`", Meaning: Maps,
			},
			bind: bindLambda, lazy: compiler.transform, nulls: FirstOperand, guards: true, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpFilter, Aliases: []Op{"array_filter", "filter"}, Usage: "list_filter(list, lambda x[, position]: condition)", Meaning: Maps},
			bind:  bindLambda, lazy: compiler.sieve, nulls: FirstOperand, guards: true, fails: neverFails,
		},
		{
			Entry: Entry{
				Name: OpReduce, Aliases: []Op{"array_reduce", "reduce"}, Usage: "list_reduce(list, lambda so_far, x[, position]: value[, first])",
				About: "Without `first` it begins with the first element, and fails for an empty list", Meaning: Maps,
			},
			bind: taking(2, 3, bindReduce), lazy: compiler.reduce, nulls: FirstOperand, guards: true, fails: func(e *Expr) bool { return len(e.Args) == 2 },
		},
	}
}

func bindLambda(f *function, args []*Expr) (e *Expr, err error) {
	if len(args) != 2 || args[0].Type.Kind != List || args[1].Op != OpLambda {
		return nil, nil
	}
	list, lambda := args[0], *args[1]
	e = &Expr{Op: f.Name, Type: ListOf(lambda.Type), Args: []*Expr{list, &lambda}}
	if f.Name == OpFilter {
		e.Type, lambda.Type = list.Type, Type{Kind: Boolean}
	} else if lambda.Type.Kind == Interval {
		return nil, errInterval
	}
	lambda.Args, err = castAll(lambda.Type, lambda.Args)
	return e, err
}

func (e *Expr) isParameter() bool {
	return e.Op == OpParameter || e.Op == OpPosition || e.Op == OpSoFar
}

// uses reports whether e reads a parameter of some lambda around it.
func (e *Expr) uses(lambda int) bool {
	if e.Index == lambda && (e.isParameter() || e.Op == OpLambda) {
		return e.isParameter()
	}
	return slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.uses(lambda) })
}

// isConstant reports whether e reads no column, and no parameters but those of its own lambdas.
func (e *Expr) isConstant() bool { return e.Op != OpLambda && e.readsOnly(nil) }

func (e *Expr) readsOnly(lambdas []int) bool {
	switch {
	case e.Op == OpColumn:
		return false
	case e.isParameter():
		return slices.Contains(lambdas, e.Index)
	case e.Op == OpLambda:
		lambdas = append(lambdas, e.Index)
	}
	return !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.readsOnly(lambdas) })
}

// A spread is the elements of the lists of some rows, one after another. They are the rows of the kernels of a lambda's body.
type spread struct {
	lambda int
	outer  compiler // of the lists
	lists  *vector
	rows   []int32 // of the lists
	// For each element: its place in the lists' child, and which list has it.
	places, owners []int32
	soFar          *vector // of a reduction, which has one element of each list at a time
}

// spread returns the compiler for the body of a lambda.
func (c compiler) spread(lambda *Expr) compiler {
	c.elements, c.caching = &spread{lambda: lambda.Index, outer: c}, true
	return c
}

// elementBytes is about what an element takes in a spread and in its result.
const elementBytes = 24

// begin makes out lists of the same lengths, whose elements lie end to end. It calls take for each chunk of those.
func (s *spread) begin(out, lists *vector, rows []int32, take func(elements []int32)) {
	out.reset(List, lists.n)
	out.addNulls(lists)
	total := 0
	for i, start := range lists.starts {
		if out.starts[i] = total; !lists.isNull(i) {
			total += lists.ends[i] - start
		}
		out.ends[i] = total
	}
	chunks := s.outer.chunks
	chunks.reserveFor(total * elementBytes)
	s.lists, s.rows = lists, rows
	places, owners := mem.Resize(&s.places, total), mem.Resize(&s.owners, total)
	for i, from := range out.starts {
		for at, shift := from, lists.starts[i]-from; at < out.ends[i]; at++ {
			places[at], owners[at] = int32(at+shift), int32(i)
		}
	}
	for elements := range slices.Chunk(All(total), chunks.rowsAtOnce()) {
		take(elements)
	}
}

// own returns the kernel of a parameter, of a member of one, or of a value that uses none. For any other node it returns nil.
func (s *spread) own(e *Expr) kernel {
	var members []int
	root := e
	for ; root.Op == OpMember; root = root.Args[0] {
		members = slices.Insert(members, 0, root.Index)
	}
	out := new(vector)
	var places []int32
	switch {
	case e.isConstant():
	case !e.uses(s.lambda):
		return s.captured(s.outer.compile(e))
	case root.Op == OpParameter:
		return func(_ []columnar.Column, elements []int32) *vector {
			return out.pick(s.lists.children[0].part(members), convert(mem.Resize(&places, len(elements)), s.places, elements))
		}
	case root.Op == OpSoFar:
		return func(_ []columnar.Column, elements []int32) *vector { return out.pick(s.soFar.part(members), elements) }
	case root.Op == OpPosition:
		return func(_ []columnar.Column, elements []int32) *vector {
			out.reset(BigInt, len(elements))
			for i, element := range elements {
				out.ints[i] = int64(int(s.places[element]) - s.lists.starts[s.owners[element]] + 1)
			}
			return out
		}
	}
	return nil
}

// part returns a member of a member and so on.
func (v *vector) part(members []int) *vector {
	for _, member := range members {
		v = v.children[member]
	}
	return v
}

// captured computes a value once for each list, so that one list can be indexed by the elements of another in linear time.
func (s *spread) captured(value kernel) kernel {
	var rows, places []int32
	out := new(vector)
	return func(columns []columnar.Column, elements []int32) *vector {
		rows, places = rows[:0], places[:0]
		last := int32(-1)
		for _, element := range elements {
			if owner := s.owners[element]; owner != last {
				rows, last = append(rows, s.rows[owner]), owner
			}
			places = append(places, int32(len(rows)-1))
		}
		return out.pick(value(columns, rows), places)
	}
}

func (c compiler) transform(e *Expr) kernel {
	inner := c.spread(e.Args[1])
	list, body, out := c.compile(e.Args[0]), inner.compile(e.Args[1].Args[0]), newVector(e.Type)
	return func(columns []columnar.Column, rows []int32) *vector {
		values := out.children[0]
		values.clear()
		inner.elements.begin(out, list(columns, rows), rows, func(elements []int32) {
			some := body(columns, elements)
			c.chunks.reserveFor(some.copiedBytes(0, some.n))
			values.append(some)
		})
		return out
	}
}

// sieve is the kernel of OpFilter. It copies no strings and no inner lists.
func (c compiler) sieve(e *Expr) kernel {
	inner := c.spread(e.Args[1])
	list, passes, out := c.compile(e.Args[0]), inner.condition(e.Args[1].Args[0]), newVector(e.Type)
	var kept, counts []int32
	var flags []byte
	return func(columns []columnar.Column, rows []int32) *vector {
		s, lists := inner.elements, list(columns, rows)
		kept = kept[:0]
		clear(mem.Resize(&counts, len(rows)))
		s.begin(out, lists, rows, func(elements []int32) {
			n := len(kept)
			mem.Extend(&kept, len(elements))
			for i, flag := range flagsOf(passes(columns, elements), 1, &flags) {
				kept[n], n = s.places[elements[i]], n+int(flag)
				counts[s.owners[elements[i]]] += int32(flag)
			}
			kept = kept[:n]
		})
		at := 0
		for i, count := range counts {
			out.starts[i], at = at, at+int(count)
			out.ends[i] = at
		}
		out.children[0].pick(lists.children[0], kept)
		return out
	}
}

// copiedBytes returns about what a copy of some values takes beyond a word for each.
func (v *vector) copiedBytes(from, to int) (bytes int) {
	for i := 0; v.kind == Struct && i < len(v.children); i++ {
		bytes += 8*(to-from) + v.children[i].copiedBytes(from, to)
	}
	for i := from; i < min(to, len(v.starts)); i++ {
		if start, end := v.starts[i], v.ends[i]; v.kind.isBytes() {
			bytes += end - start
		} else {
			bytes += 8*(end-start) + v.children[0].copiedBytes(start, end)
		}
	}
	return bytes
}
