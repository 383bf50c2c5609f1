package expr

import (
	"errors"
	"fmt"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A kernel computes a node for some rows, of which there is at least one. The caller
// must not change the result, which is valid until the next call or until the columns change.
//
// Small functions that return a kernel or an operation are marked noinline: in the copy of a closure
// that inlining makes, the compiler inlines nothing. See journal/sql-kernels.md.
type kernel func(columns []columnar.Column, rows []int32) *vector

// A failure is what kernels panic with when a value is at fault. It never leaves the package.
type failure struct{ error }

func fail(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// try returns the failure of f, if it has one.
func try(f func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case failure:
			err = r.error
		default:
			panic(r)
		}
	}()
	f()
	return nil
}

// An Evaluator computes one expression. One goroutine owns it. After an error it can be used again.
type Evaluator struct {
	// Most need only one of these, and each takes about half a kilobyte for a node.
	kernel func() kernel
	filter func() filter
	writer *writer
	chunks *chunker
}

// Compile prepares e for batches of a schema, in which e's columns are fields.
// Of a struct's columns, only those of the members that e reads need have rows.
func Compile(e *Expr, input *columnar.Schema) (*Evaluator, error) {
	if e.Type.Kind == Interval {
		return nil, errInterval
	}
	c, err := newCompiler(input, e)
	if err != nil {
		return nil, err
	}
	return &Evaluator{
		kernel: sync.OnceValue(func() kernel { return c.compile(e) }), filter: sync.OnceValue(func() filter { return c.filter(e) }),
		writer: newWriter(e.Type), chunks: c.chunks,
	}, nil
}

// Eval appends a value for each of the given rows of b to dst, which has the leaves of the Field of the expression's
// type, and ends up flat. Rows may repeat, in any order. An error is the data's: an overflow, a division by zero or a bad cast.
func (v *Evaluator) Eval(dst []columnar.Column, b *columnar.Batch, rows []int32) error {
	return v.chunks.each(len(rows), func(from, to int) { v.writer.write(dst, v.kernel()(b.Columns, rows[from:to])) })
}

// EvalWithin is Eval, but may stop once several rows take more than so many bytes. It reports whether dst has got all of them.
func (v *Evaluator) EvalWithin(dst []columnar.Column, b *columnar.Batch, rows []int32, room int) (whole bool, _ error) {
	err := v.chunks.each(len(rows), func(from, to int) {
		if whole = room >= 0 || len(rows) == 1; !whole {
			return
		}
		values := v.kernel()(b.Columns, rows[from:to])
		bytes := values.textBytes()
		v.chunks.reserve(max(bytes-v.chunks.bytes, 0)) // One constant or one entry may be copied for each row.
		v.writer.write(dst, values)
		room -= bytes
	})
	return whole, err
}

// Select appends to dst those of the given rows for which a condition is true. Dst may be rows[:0], unless those are All's.
func (v *Evaluator) Select(dst []int32, b *columnar.Batch, rows []int32) ([]int32, error) {
	err := v.chunks.each(len(rows), func(from, to int) { dst = append(dst, v.filter()(b.Columns, rows[from:to])...) })
	return dst, err
}

// Check returns the error of a part of e that reads no column, such as DATE '2024-13-01', so that a query
// can be refused before it runs. It leaves out CASE and coalesce, whose branches no row may take, and
// what follows a constant that decides an AND or an OR: scripts guard a parameter that is not set in that way.
func (e *Expr) Check() error {
	if _, err := fold(e); !errors.Is(err, errNotConstant) {
		return err
	}
	for i := 0; i < len(e.Args) && !e.function().guards; i++ {
		if err := e.Args[i].Check(); err != nil {
			return err
		}
		if e.Op == OpAnd || e.Op == OpOr {
			if v, err := fold(e.Args[i]); err == nil && v.is(int64(mem.Bit(e.Op == OpOr))) {
				break
			}
		}
	}
	return nil
}

// onlyInput returns the one column or member that e reads, or nil.
func (e *Expr) onlyInput() (input *Expr) {
	several := false
	e.Walk(func(n *Expr) bool {
		if n.Path() == nil {
			return !several
		}
		input, several = n, several || input != nil && !input.Equal(n)
		return false
	})
	if several {
		return nil
	}
	return input
}

var errNotConstant = errors.New("not a constant")

// fold returns the one value of a constant.
func fold(e *Expr) (v *vector, err error) {
	if !e.isConstant() {
		return nil, errNotConstant
	}
	err = try(func() { v = compiler{folding: true}.compile(e)(nil, All(1)) })
	return v, err
}

// constantText returns the value of a constant string that is not NULL.
func (e *Expr) constantText() (text string, ok bool) {
	if v, err := fold(e); err == nil && v.kind == Varchar && !v.isNull(0) {
		return v.text(0), true
	}
	return "", false
}

type compiler struct {
	input  *columnar.Schema
	chunks *chunker     // nil for a constant
	leaves map[int]bool // that are read, of the fields that have several
	// given, if not nil, stands for every input: rows are places in it.
	given *vector
	// These say that a node above is computed only once, or once for each entry of a dictionary.
	folding, caching bool
	// elements is set in the body of a lambda.
	elements *spread
}

func newCompiler(input *columnar.Schema, trees ...*Expr) (compiler, error) {
	c, err := newBlindCompiler(input, trees...)
	for i := 0; i < len(trees) && err == nil && input != nil && len(input.Leaves) > len(input.Fields); i++ {
		c.reads(trees[i].Paths())
	}
	return c, err
}

// newBlindCompiler returns one that has yet to be told what it reads.
func newBlindCompiler(input *columnar.Schema, trees ...*Expr) (c compiler, err error) {
	for _, e := range trees {
		e.Walk(func(n *Expr) bool {
			if n.Op != OpColumn {
				return true
			}
			if n.Index < 0 || n.Index >= len(input.Fields) {
				err = fmt.Errorf("an expression reads column %d of %d", n.Index+1, len(input.Fields))
			} else if types := TypesOf(columnar.SchemaOf(input.Fields[n.Index], n.Type.Field(""))); !types[0].Equal(n.Type) && !types[0].Equal(types[1]) {
				err = fmt.Errorf("column %q is %v, but an expression takes it for %v", input.Fields[n.Index].Name, types[0], n.Type)
			}
			return false
		})
	}
	return compiler{input: input, chunks: newChunker(trees...), leaves: map[int]bool{}}, err
}

func (c compiler) layout(path []int) *layout {
	field := c.input.Fields[path[0]]
	l := layoutOf(field, field.First)
	for _, member := range path[1:] {
		l = l.children[member]
	}
	return l
}

func (c compiler) compile(e *Expr) kernel {
	if c.elements != nil {
		if own := c.elements.own(e); own != nil {
			return own
		}
	}
	if e.Path() != nil {
		return c.read(e)
	}
	if !c.folding && e.isConstant() {
		v, err := fold(e)
		if err != nil { // It counts only if a row gets here.
			return func([]columnar.Column, []int32) *vector { panic(failure{err}) }
		}
		return repeat(v)
	}
	// Arithmetic costs less than looking up its result.
	if input := e.onlyInput(); !c.caching && c.given == nil && input != nil && (input.Type.Kind.isBytes() || input.Type.Kind.hasDate()) && c.chunks.takeCache() {
		c.caching = true
		return (&entryCache{compute: c.compile(e), column: c.layout(input.Path()).first, results: newVector(e.Type)}).run
	}
	f := e.function()
	if f.lazy != nil {
		return f.lazy(c, e)
	}
	return c.strictly(e, f.operation(e), f.bytes)
}

// strictly returns the kernel of a node that is NULL if any operand is.
func (c compiler) strictly(e *Expr, op operation, bytes func(*vector, []*vector) int) kernel {
	args := c.compileAll(e.Args)
	for i := 0; i < len(args) && !c.folding && outcomes[e.Op] == 0; i++ {
		if v, err := fold(e.Args[i]); err == nil && v.isNull(0) { // The other operands cannot fail then.
			return repeat(oneNull(e.Type))
		}
	}
	if e.Type.Kind.isBytes() {
		op = c.chunks.reserving(op, bytes)
	}
	return strict(e.Type, op, args...)
}

func (c compiler) compileAll(all []*Expr) []kernel {
	kernels := make([]kernel, len(all))
	for i, e := range all {
		kernels[i] = c.compile(e)
	}
	return kernels
}

// An operation fills in the values of out, which has room for them, and is already NULL wherever an operand is.
type operation func(out *vector, args []*vector)

// strict returns the kernel of an operation whose result is NULL if any operand is.
func strict(t Type, op operation, args ...kernel) kernel {
	return strictInto(newVector(t), op, args...)
}

// strictInto is strict with a vector for the result. Kernels may share one if each result is used up before the next is called.
func strictInto(out *vector, op operation, args ...kernel) kernel {
	values := make([]*vector, len(args))
	return func(columns []columnar.Column, rows []int32) *vector {
		for i, arg := range args {
			values[i] = arg(columns, rows)
		}
		return op.apply(out, values)
	}
}

func (op operation) apply(out *vector, args []*vector) *vector {
	out.reset(out.kind, args[0].n)
	for _, arg := range args {
		out.addNulls(arg)
	}
	op(out, args)
	return out
}

var zeros [chunkRows]int32

// repeat returns the kernel of a constant. It is a whole vector, so that no operation needs a second loop for one.
func repeat(one *vector) kernel {
	var out vector
	filled := 0
	one.magnitude()
	return func(_ []columnar.Column, rows []int32) *vector {
		n := len(rows)
		if n > filled || one.kind == Struct {
			filled = out.pick(one, zeros[:n]).n
		}
		out.n, out.null, out.ints, out.high = n, out.null[:n*len(one.null)], out.ints[:n*len(one.ints)], out.high[:n*len(one.high)]
		out.starts, out.ends = out.starts[:n*len(one.starts)], out.ends[:n*len(one.ends)]
		return &out
	}
}

// An entryCache computes a function of one column once for each entry of its dictionary.
// It does so when a row first has the entry, since one that no row has must cause no error.
type entryCache struct {
	compute    kernel
	column     int
	dictionary *columnar.Dictionary
	results    *vector
	// table has one more than the place of each result: first that of NULL, then that of each entry. Known lists those that are not 0.
	table, known []int32

	entries, places, fresh []int32
	out                    vector
}

func (e *entryCache) run(columns []columnar.Column, rows []int32) *vector {
	const mostBytes = 4 * columnar.CachedBytes // No memory is reserved for the results.
	c := &columns[e.column]
	if c.Dictionary == nil {
		return e.compute(columns, rows)
	}
	if failed := len(e.known) != e.results.n; failed || c.Dictionary != e.dictionary || e.results.size() > mostBytes {
		for _, key := range e.known {
			e.table[key] = 0
		}
		e.dictionary, e.known = c.Dictionary, e.known[:0]
		e.results.clear()
	}
	clear(mem.Extend(&e.table, max(1+c.Dictionary.Len()-len(e.table), 0)))
	e.fresh = e.fresh[:0]
	table, places, def := e.table, mem.Resize(&e.places, len(rows)), c.Def
	for i, entry := range entriesOf(c, rows, &e.entries) {
		key := entry + 1
		if len(def) > 0 {
			key *= int32(mem.Bit(def[rows[i]] == c.Leaf.MaxDef))
		}
		if table[key] == 0 {
			e.known, e.fresh = append(e.known, key), append(e.fresh, rows[i])
			table[key] = int32(len(e.known))
		}
		places[i] = table[key] - 1
	}
	if len(e.fresh) > 0 {
		e.results.append(e.compute(columns, e.fresh))
	}
	return e.out.pick(e.results, places)
}
