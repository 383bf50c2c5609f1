package expr

import (
	"math"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// CASE, coalesce, AND and OR compute an operand only for the rows that those before it left open. So it cannot fail for the others.

// A subset is some of a kernel's rows, with their places in its result.
type subset struct {
	rows, places       []int32
	rowRoom, placeRoom []int32
}

func (s *subset) begin(rows []int32) { s.rows, s.places = rows, All(len(rows)) }

// keep makes s those of from, which may be s itself, whose flag is want.
func (s *subset) keep(from *subset, flags []byte, want byte) {
	oldRows, oldPlaces := from.rows[:len(flags)], from.places[:len(flags)]
	rows, places, n := mem.Resize(&s.rowRoom, len(flags))[:len(flags)], mem.Resize(&s.placeRoom, len(flags))[:len(flags)], 0
	for i, flag := range flags {
		rows[n], places[n] = oldRows[i], oldPlaces[i]
		n += mem.Bit(flag == want)
	}
	s.rows, s.places = rows[:n], places[:n]
}

// flagsOf returns 1 for each boolean that is want, and 0 for the others and for NULL.
func flagsOf(v *vector, want int64, room *[]byte) []byte {
	flags := mem.Resize(room, v.n)[:len(v.ints)]
	for i, x := range v.ints {
		flags[i] = byte(mem.Bit(x == want))
	}
	for i, null := range v.null {
		flags[i] &^= null
	}
	return flags
}

// condition is compile for a place where NULL counts as false, so that it too ends an AND.
func (c compiler) condition(e *Expr) kernel {
	if e.Op != OpAnd && e.Op != OpOr {
		return c.compile(e)
	}
	var args []kernel
	truth := newVector(e.Type)
	for _, arg := range e.Args {
		args = append(args, strictInto(truth, isTrue, c.condition(arg)))
	}
	return logic(e.Op, args, new(subset))
}

func isTrue(out *vector, args []*vector) {
	copy(out.ints, args[0].ints)
	for i, null := range out.null {
		out.ints[i] &= int64(null) - 1
	}
	out.null = out.null[:0]
}

func (c compiler) logic(e *Expr) kernel { return logic(e.Op, c.compileAll(e.Args), new(subset)) }

// logic returns the kernel of AND or OR. While an operand is computed, open has its rows.
//
//go:noinline
func logic(op Op, args []kernel, open *subset) kernel {
	var flags []byte
	out, decisive := new(vector), int64(mem.Bit(op == OpOr))
	return func(columns []columnar.Column, rows []int32) *vector {
		out.reset(Boolean, len(rows))
		open.begin(rows)
		for i := 0; i < len(args) && len(open.rows) > 0; i++ {
			v := args[i](columns, open.rows)
			for j, null := range v.null {
				out.nulls()[open.places[j]] |= null
			}
			open.keep(open, flagsOf(v, decisive, &flags), 0)
		}
		results := out.ints
		for i := range results {
			results[i] = decisive
		}
		for _, place := range open.places {
			results[place] ^= 1
		}
		for i := range out.null {
			out.null[i] &= byte(results[i] ^ decisive)
		}
		return out
	}
}

// A patchwork puts a result together from the values of subsets of the rows. A later value replaces an earlier one.
type patchwork struct {
	values  *vector
	sources []int32 // for each row, the place of its value
	out     vector
	chunks  *chunker
}

func (c compiler) patchwork(t Type) *patchwork {
	return &patchwork{values: newVector(t), chunks: c.chunks}
}

// add copies values that no row has yet.
func (p *patchwork) add(v *vector) {
	if v.kind.isBytes() {
		p.chunks.reserve(v.textBytes(), p.values, &p.out)
	}
	p.values.append(v)
}

func (p *patchwork) begin(n int) {
	p.values.clear()
	mem.Resize(&p.sources, n)
}

func (p *patchwork) put(places []int32, v *vector) {
	sources, first := p.sources, int32(p.values.n)
	for i, place := range places {
		sources[place] = first + int32(i)
	}
	p.add(v)
}

func (p *patchwork) result() *vector { return p.out.pick(p.values, p.sources) }

func choose(p *patchwork, args []kernel) kernel {
	var open, taken subset
	var room []byte
	last := len(args) - 1
	return func(columns []columnar.Column, rows []int32) *vector {
		p.begin(len(rows))
		open.begin(rows)
		for i := 0; i < last && len(open.rows) > 0; i += 2 {
			flags := flagsOf(args[i](columns, open.rows), 1, &room)
			if taken.keep(&open, flags, 1); len(taken.rows) > 0 {
				p.put(taken.places, args[i+1](columns, taken.rows))
				open.keep(&open, flags, 0)
			}
		}
		if len(open.rows) > 0 {
			p.put(open.places, args[last](columns, open.rows))
		}
		return p.result()
	}
}

func coalesce(p *patchwork, args []kernel) kernel {
	var open subset
	return func(columns []columnar.Column, rows []int32) *vector {
		p.begin(len(rows))
		open.begin(rows)
		for i := 0; i < len(args) && len(open.rows) > 0; i++ {
			v := args[i](columns, open.rows)
			if v.n == len(rows) && len(v.null) == 0 {
				return v
			}
			p.put(open.places, v)
			open.keep(&open, v.null, 1)
		}
		return p.result()
	}
}

// extreme returns the kernel of least or greatest, which ignore NULLs.
func extreme(t Type, better int, p *patchwork, args []kernel) kernel {
	return func(columns []columnar.Column, rows []int32) *vector {
		p.begin(len(rows))
		p.put(All(len(rows)), args[0](columns, rows))
		for _, arg := range args[1:] {
			v := arg(columns, rows)
			for i := range v.present {
				if best := int(p.sources[i]); p.values.isNull(best) || compareValues(v, i, p.values, best) == better {
					p.sources[i] = int32(p.values.n + i)
				}
			}
			p.add(v)
		}
		for i := 0; t.Kind == Float && len(args) > 1 && i < p.values.n; i++ {
			if f := &p.values.floats()[i]; *f == 0 || math.IsNaN(*f) { // In DuckDB these lose their sign.
				*f = math.Abs(*f)
			}
		}
		return p.result()
	}
}

// element returns the kernel of list[position]. The first is 1 and the last -1, and outside the list it is NULL.
func element(t Type, p *patchwork, list, position kernel) kernel {
	var places, chosen []int32
	var elements vector
	null := oneNull(t)
	return func(columns []columnar.Column, rows []int32) *vector {
		lists, positions := list(columns, rows), position(columns, rows)
		places, chosen = places[:0], chosen[:0]
		for i := range lists.present {
			if at, ok := fromEitherEnd(positions.ints[i], lists.ends[i]-lists.starts[i]); ok && !positions.isNull(i) {
				places, chosen = append(places, int32(i)), append(chosen, int32(lists.starts[i]+at))
			}
		}
		p.begin(len(rows))
		clear(p.sources)
		p.values.append(null)
		p.put(places, elements.pick(lists.children[0], chosen))
		return p.result()
	}
}

// fromEitherEnd turns a position among n things, 1 to n or -n to -1, into an index.
func fromEitherEnd(position int64, n int) (index int, ok bool) {
	if position < 0 {
		position += int64(n) + 1
	}
	return int(position - 1), 1 <= position && position <= int64(n)
}

//go:noinline
func isNull(arg kernel) kernel {
	out := new(vector)
	return func(columns []columnar.Column, rows []int32) *vector {
		null := arg(columns, rows).null
		out.reset(Boolean, len(rows))
		clear(out.ints)
		convert(out.ints, null, All(len(null)))
		return out
	}
}

func not(out *vector, args []*vector) {
	for i, x := range args[0].ints {
		out.ints[i] = x ^ 1
	}
}
