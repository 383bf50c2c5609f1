package expr

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Reduction is Lambda for OpReduce, where one more column stands for the result so far. That has the type of the whole call.
func Reduction(body, soFar, element, position *Expr) *Expr {
	lambda := Lambda(body, element, position)
	lambda.Type, lambda.Args[0] = soFar.Type, lambda.Args[0].Rewrite(func(e *Expr) *Expr {
		if e.Op == OpColumn && e.Index == soFar.Index {
			return &Expr{Op: OpSoFar, Type: e.Type, Index: lambda.Index}
		}
		return nil
	})
	return lambda
}

func bindReduce(f *function, args []*Expr) (_ *Expr, err error) {
	if args[0].Type.Kind != List || args[1].Op != OpLambda {
		return nil, nil
	}
	lambda := *args[1]
	if lambda.Type.Kind == Interval {
		return nil, errInterval
	}
	if lambda.Args, err = castAll(lambda.Type, lambda.Args); err != nil {
		return nil, err
	}
	first, err := castAll(lambda.Type, args[2:])
	if len(args) == 2 {
		_, err = castOfFirst(args[0], lambda.Type)
	}
	return &Expr{Op: f.Name, Type: lambda.Type, Args: append([]*Expr{args[0], &lambda}, first...)}, err
}

func castOfFirst(list *Expr, to Type) (*Expr, error) {
	return Cast(Column(0, list.Type.Children[0]), to)
}

// A reducer takes the nth elements of all lists together.
type reducer struct {
	*spread
	list, body, first kernel
	firsts            *vector // of the lists, which first casts. It is nil if the call has a first value
	chunks            *chunker
	// spare takes turns with soFar. done has the results of the lists that have ended, and sources where.
	spare, done         *vector
	sources, goOn, ends []int32
	out, picked         vector
}

func (c compiler) reduce(e *Expr) kernel {
	inner := c.spread(e.Args[1])
	r := &reducer{spread: inner.elements, list: c.compile(e.Args[0]), body: inner.compile(e.Args[1].Args[0]), chunks: c.chunks}
	if r.soFar, r.spare, r.done = newVector(e.Type), newVector(e.Type), newVector(e.Type); len(e.Args) > 2 {
		r.first = c.compile(e.Args[2])
	} else {
		r.firsts = new(vector)
		r.first = compiler{chunks: c.chunks, given: r.firsts}.compile(must(castOfFirst(e.Args[0], e.Type)))
	}
	return r.run
}

func (r *reducer) run(columns []columnar.Column, rows []int32) *vector {
	r.lists, r.rows = r.list(columns, rows), rows
	r.done.clear()
	r.done.appendNull()
	clear(mem.Resize(&r.sources, len(rows)))
	r.owners = slices.DeleteFunc(append(r.owners[:0], All(len(rows))...), func(list int32) bool { return r.lists.isNull(int(list)) })
	if convert(mem.Resize(&r.places, len(r.owners)), r.lists.starts, r.owners); len(r.owners) > 0 {
		r.keep(r.begin(columns))
	}
	for len(r.owners) > 0 {
		before := r.chunks.mark()
		values := r.body(columns, All(len(r.owners)))
		for i := range r.places {
			r.places[i]++
		}
		r.chunks.release(before) // The next turn uses the same memory.
		r.keep(values)
	}
	return r.out.pick(r.done, r.sources)
}

// begin returns the first result of each list that is not NULL.
func (r *reducer) begin(columns []columnar.Column) *vector {
	if r.firsts == nil {
		return r.first(columns, gather(&r.goOn, r.rows, r.owners))
	}
	for _, list := range r.owners {
		if r.lists.starts[list] == r.lists.ends[list] {
			fail("list_reduce cannot take an empty list: give it a first value")
		}
	}
	r.firsts.pick(r.lists.children[0], r.places)
	for i := range r.places {
		r.places[i]++
	}
	return r.first(nil, All(len(r.places)))
}

// keep takes the results so far, and leaves out the lists that have no more elements.
func (r *reducer) keep(values *vector) {
	r.goOn, r.ends = r.goOn[:0], r.ends[:0]
	for i, list := range r.owners {
		if n := len(r.goOn); int(r.places[i]) < r.lists.ends[list] {
			r.goOn, r.owners[n], r.places[n] = append(r.goOn, int32(i)), list, r.places[i]
		} else {
			r.ends, r.sources[list] = append(r.ends, int32(i)), int32(r.done.n+len(r.ends))
		}
	}
	r.owners, r.places = r.owners[:len(r.goOn)], r.places[:len(r.goOn)]
	if len(r.ends) > 0 {
		ended := r.picked.pick(values, r.ends)
		r.chunks.reserveFor(ended.copiedBytes(0, ended.n))
		r.done.append(ended)
		values = r.picked.pick(values, r.goOn)
	}
	r.spare.clear()
	r.spare.append(values)
	r.soFar, r.spare = r.spare, r.soFar
}
