package fit

import (
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// A Fit says how the rows of one schema become a table's. It is never changed.
type Fit struct {
	// Schema has the Directories, and then the columns of the table's files.
	Schema *columnar.Schema
	// Names has, for each field of the result, its name in the files.
	Names []string
	// Dividing has what decides a row's partition.
	Dividing []Divider

	result, table *columnar.Schema
	origins       []origin // by leaf of the table
	stored        []int    // the leaves of the table that its files have
	partitions    []partitioner
}

// An origin says where a leaf of the table gets its slots.
type origin struct {
	leaf int
	name string
	// levels turns the result's definition levels into the table's, or into forbidden.
	levels []byte
	// absent says that the result has no values for it. Then leaf only shows where its parent is present, whose repetition level is rep.
	absent bool
	rep    byte
	// convert is nil if the values' bytes stay as they are.
	convert conversion
}

// forbidden is the level of a NULL where the table allows none.
const forbidden = 255

// New returns the Fit of a result to the table that is described, or says why no rows could fit.
// Columns and members are matched by name, and those that the result lacks are NULL.
func New(result *columnar.Schema, description string) (*Fit, error) {
	t, err := parse(description)
	if err != nil {
		return nil, err
	}
	f := &Fit{result: result, Names: make([]string, len(result.Fields))}
	if f.table, err = schemaOf(t.Columns); err != nil {
		return nil, err
	}
	places, err := f.traceMembers(t.Columns, result.Types(), origin{levels: []byte{0}})
	if err != nil {
		return nil, fmt.Errorf("the result does not fit the table: %w", err)
	}
	var written []column
	for i, p := range t.Partitions {
		field := slices.IndexFunc(t.Columns, func(c column) bool { return c.Name == p.Column && len(c.Children) == 0 })
		if field < 0 {
			return nil, fmt.Errorf("the table is partitioned by %q, which is not one of its top-level columns", p.Column)
		}
		one, err := p.bind(f.table, field)
		if err != nil {
			return nil, err
		}
		f.partitions, written = append(f.partitions, one), append(written, column{Name: directory(i), Type: one.gives})
		if places[field] >= 0 {
			f.Dividing = append(f.Dividing, Divider{places[field], f.table.Fields[field], p.Transform, p.By})
		}
	}
	for field, c := range t.Columns {
		if places[field] >= 0 {
			f.Names[places[field]] = f.table.Fields[field].Name
		}
		if !c.Omitted {
			written, f.stored = append(written, c), append(f.stored, f.table.LeavesOf([]int{field})...)
		}
	}
	f.Schema, err = schemaOf(written)
	return f, err
}

func schemaOf(columns []column) (_ *columnar.Schema, err error) {
	elements := []format.SchemaElement{{NumChildren: thrift.New(int32(len(columns)))}}
	for _, c := range columns {
		if elements, err = c.appendElements(elements); err != nil {
			return nil, err
		}
	}
	return columnar.NewSchema(elements)
}

// traceMembers is trace for those of a struct, or of the root. It returns the place of each among the result's, or -1.
func (f *Fit) traceMembers(members []column, own []columnar.Type, parent origin) ([]int, error) {
	places, firsts := slices.Repeat([]int{-1}, len(members)), []int{parent.leaf}
	for place, t := range own {
		i := slices.IndexFunc(members, func(c column) bool { return c.Name == t.Name })
		if i < 0 {
			i = slices.IndexFunc(members, func(c column) bool { return columnar.SameName(c.Name, t.Name) })
		}
		if i < 0 || places[i] >= 0 {
			return nil, fmt.Errorf("the table has no column %q: leave it out of the result, or add it to the table", parent.name+t.Name)
		}
		places[i], firsts = place, append(firsts, firsts[place]+countLeaves(t))
	}
	for i, c := range members {
		at, t := parent, (*columnar.Type)(nil)
		if at.name += c.Name; places[i] >= 0 {
			at.leaf, t = firsts[places[i]], &own[places[i]]
		}
		if err := f.trace(c, t, at); err != nil {
			return nil, err
		}
	}
	return places, nil
}

func countLeaves(t columnar.Type) int {
	n := mem.Bit(t.Form == columnar.Value)
	for _, child := range t.Children {
		n += countLeaves(child)
	}
	return n
}

var forms = map[string]columnar.Form{"struct": columnar.Struct, "list": columnar.List, "map": columnar.Map}

// trace appends the origins of the leaves below c, which the result has as own, or lacks.
// The last of at.levels is for a slot in which their parent is present.
func (f *Fit) trace(c column, own *columnar.Type, at origin) error {
	if own == nil || own.Form == columnar.Value && own.Leaf.Kind == columnar.Null {
		if c.Required {
			return fmt.Errorf("column %q is NOT NULL in the table, and the result has no values for it", at.name)
		}
		f.traceAbsent(c, at)
		return nil
	}
	last := len(at.levels) - 1
	null, present := at.levels[last], at.levels[last]+1
	if c.Required {
		null, present = forbidden, null
	}
	if at.levels = slices.Clone(at.levels[:last]); own.Nullable {
		at.levels = append(at.levels, null)
	}
	at.levels = append(at.levels, present)
	ok := own.Form == forms[c.Type]
	if ok && own.Form == columnar.Value {
		at.convert, ok = converter(own.Leaf, &f.table.Leaves[len(f.origins)])
	}
	switch {
	case !ok:
		field := f.result.Fields[slices.IndexFunc(f.result.Fields, func(field columnar.Field) bool { return at.leaf < field.End })]
		return fmt.Errorf("column %q is %s in the table, and the result's %q is %.300s: CAST it in a query", at.name, c.typeName(), field.Name, field.Type)
	case own.Form == columnar.Value:
		f.origins = append(f.origins, at)
	case own.Form == columnar.Struct:
		at.name += "."
		_, err := f.traceMembers(c.Children, own.Children, at)
		return err
	default:
		name := at.name
		at.levels, at.rep = append(at.levels, present+1), at.rep+1
		for i, child := range c.Children {
			at.name = name + "." + child.Name
			if err := f.trace(child, &own.Children[i], at); err != nil {
				return err
			}
			at.leaf += countLeaves(own.Children[i])
		}
	}
	return nil
}

func (f *Fit) traceAbsent(c column, at origin) {
	if at.absent = true; len(c.Children) == 0 {
		f.origins = append(f.origins, at)
	}
	for _, child := range c.Children {
		f.traceAbsent(child, at)
	}
}

// A Fitter carries out a Fit for one goroutine.
type Fitter struct {
	fit        *Fit
	table      []columnar.Column // share memory with the result's batch, and with own
	own, parts []columnar.Column
	out        columnar.Batch
}

// NewFitter is goroutine-safe.
func (f *Fit) NewFitter() *Fitter {
	n := len(f.origins)
	return &Fitter{fit: f, table: make([]columnar.Column, n), own: make([]columnar.Column, n), parts: make([]columnar.Column, len(f.partitions))}
}

// Rows returns those of b in the Fit's Schema, or names a value that the table cannot hold.
// They must not be changed, and are valid as long as b is, and until the next call.
func (r *Fitter) Rows(b *columnar.Batch) (*columnar.Batch, error) {
	for i := range r.table {
		o := &r.fit.origins[i]
		r.own[i].Reset(&r.fit.table.Leaves[i])
		if err := o.fill(&r.table[i], &r.own[i], &b.Columns[o.leaf]); err != nil {
			return nil, fmt.Errorf("the result does not fit the table: column %q has %w", o.name, err)
		}
	}
	r.out.Columns = r.out.Columns[:0]
	for i, p := range r.fit.partitions {
		r.parts[i].Reset(&r.fit.Schema.Leaves[i])
		if !p.fill(&r.parts[i], &r.table[p.leaf]) {
			return nil, fmt.Errorf("the result does not fit the table: column %q has a value so small that its type cannot hold its partition: "+
				"filter such rows out", r.fit.origins[p.leaf].name)
		}
		r.out.Columns = append(r.out.Columns, r.parts[i])
	}
	for _, leaf := range r.fit.stored {
		r.out.Columns = append(r.out.Columns, r.table[leaf])
	}
	return &r.out, nil
}
