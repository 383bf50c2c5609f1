// Package optimize turns a bound query into the tree that package flow runs. It does no I/O.
//
//	tree.go, distinct.go   a tree of its own, in which a column keeps one number however often it is renamed
//	traits.go              what the passes know of each kind of node
//	push.go                each condition goes as far down as it may
//	sideways.go            the keys of a small table may rule out row groups of a large one
//	limit.go               a limit picks its rows once, and may shorten scans
//	unnest.go              only the members of elements that are read become columns
//	window.go              a window computes only the calls that are read
//	reduce.go              a grouping below a join may first drop the rows whose keys the join cannot match
//	order.go               joins are put in order, by the estimates of estimate.go
//	extremes.go            a semi join by one comparison may need only the least and the greatest value of each key
//	early.go               an input of a join may be grouped first
//	check.go               after each of these, every node must still get the columns that it reads
//	lower.go, join.go      only the columns that are read become fields, and each join gets its build side
//	common.go              parts of the result that are alike are computed once
//
// One rule keeps a query from failing where its text would not: an expression that may fail is never given a
// row that the text would have kept from it. Only a join's keys are computed for all rows of its inputs.
package optimize

import (
	"fmt"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sql"
)

// A Result is a query that is ready to run.
type Result struct {
	Root *flow.Node
	// Scans are by the number of the table in Root. Each is read in one place at most.
	Scans []*Scan
	// Meanings has one for each field of the output.
	Meanings []*annotation.Column
	Wider    *Wider
}

// Wider is the planner's.
type Wider struct {
	Misfit  *expr.Expr
	Columns []*annotation.Column
}

// A Scan is one use of a table. Fields are numbered as in the whole table.
type Scan struct {
	Table string
	// Schema is the table's. In a Result it allows NULL where a join pads rows.
	Schema  *columnar.Schema
	Filter  *expr.Expr // or nil
	Sources []Source
	// Enough, if not 0, says that no more than the first so many rows are needed.
	Enough int64
	// Sampled is the fields that the estimates need, and Fields, in a Result, those that are read. Both are in order.
	Sampled, Fields []int
	// Members, in a Result, are as in a plan.Scan.
	Members [][]int

	// A Survey sets the rest.

	Rows float64 // in the row groups that Filter and Narrowed do not rule out
	// Narrowed has the conditions that have followed from Sources, and have ruled some out. No row is tested by them.
	Narrowed   []*expr.Expr
	FieldBytes func(field int) float64
	// Sample has a batch of the Sampled fields for each of some runs of rows, from all over those row groups.
	Sample []*columnar.Batch
}

// A Survey looks at the tables.
type Survey func([]*Scan) error

const (
	// Copies of conditions are there only for speed, and may have so many terms in all. They could double at each subquery.
	copiedTerms = 1 << 20
	// Each DISTINCT in an aggregate may read its input again, and so may those in that input.
	maxScans = 4 * sql.MaxTables
	// maxMakers does the same for a query that reads only VALUES.
	maxMakers = 32 * maxScans
)

// An optimizer has what the passes share.
type optimizer struct {
	schemas   map[string]*columnar.Schema
	columns   []column
	names     map[string]bool
	bound     map[int]*expr.Expr        // the columns, by the numbers that the binder gave them
	originals map[*expr.Expr]*expr.Expr // of the conditions that others imply
	scans     []*scanned
	makers    int
	spare     int  // of copiedTerms
	unwanted  bool // while push is below a node that gives no rows
	// copies says how many the tree has of each limit, by its origin, and adopted how many so far.
	copies, adopted map[sql.Origin]int
	lowered         map[sql.Origin]*flow.Node // the one copy that is run
}

func newOptimizer(schemas map[string]*columnar.Schema, copies map[sql.Origin]int) *optimizer {
	return &optimizer{
		schemas: schemas, names: map[string]bool{}, bound: map[int]*expr.Expr{}, originals: map[*expr.Expr]*expr.Expr{},
		spare: copiedTerms, copies: copies, adopted: map[sql.Origin]int{}, lowered: map[sql.Origin]*flow.Node{},
	}
}

// Plan optimizes a query that was bound to some schemas. It calls survey once.
func Plan(q *sql.Query, schemas map[string]*columnar.Schema, survey Survey) (_ *Result, err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case refusal:
			err = r.error
		default:
			panic(r)
		}
	}()
	counting := newOptimizer(schemas, nil)
	counting.adopt(q.Root, !q.AnyOrder)
	o := newOptimizer(schemas, counting.adopted)
	root := o.adopt(q.Root, !q.AnyOrder)
	output := o.translateAll(q.Root.Columns())
	o.check(root, "adopting")
	root = o.push(root, nil)
	o.proposeReductions(root)
	o.check(root, "pushing conditions")

	o.chooseSampled(root)
	result := &Result{}
	for _, s := range o.scans {
		result.Scans = append(result.Scans, &s.Scan)
	}
	if err := survey(result.Scans); err != nil {
		return nil, err
	}
	o.weighCarried(output)
	root = o.order(o.withdrawReductions(root))
	o.check(root, "ordering joins")

	rows := o.lower(root, columnsOf(output...), false)
	fields := o.fieldsFor(rows, output)
	for i, c := range q.Root.Columns() {
		fields[i].Name = q.Names[i]
		output[i] = expr.Column(output[i].Index, c.Type)
	}
	meant := slices.Clone(output)
	meaning.Describable(output, fields, q.ForArrow)
	result.Meanings = mapped(output, meaning.Of)
	result.Root = o.reshape(rows, output, fields).Node
	o.readPartsOfLists(result.Root, map[*flow.Node]bool{})
	o.shareCommon(result.Root)
	result.narrowSums(meant)
	return result, nil
}

// narrowSums has the output's sums of durations written as durations, if they all turn out to fit.
func (r *Result) narrowSums(meant []*expr.Expr) {
	wide := must(columnar.ParseSchema(r.Root.Schema))
	fields, meanings := slices.Clone(wide.Fields), slices.Clone(r.Meanings)
	var values, misfits []*expr.Expr
	for i, t := range expr.TypesOf(wide) {
		values = append(values, expr.Column(i, t))
		if narrow, misfit := meaning.Narrowed(expr.Column(i, meant[i].Type)); narrow != nil {
			values[i], fields[i], meanings[i], misfits = narrow, narrow.Type.Field(fields[i].Name), meaning.Of(narrow), append(misfits, misfit)
		}
	}
	if misfits != nil {
		r.Wider, r.Meanings = &Wider{test(expr.OpOr, misfits...), r.Meanings}, meanings
		r.Root = &flow.Node{Schema: columnar.SchemaOf(fields...).Marshal(), Size: r.Root.Size, Inputs: []*flow.Node{r.Root}, Map: &plan.Operator{Compute: values}}
	}
}

// A refusal is the panic that ends Plan with an error.
type refusal struct{ error }

func must[T any](v T, err error) T {
	if err != nil {
		panic(refusal{fmt.Errorf("planning the query: %w", err)})
	}
	return v
}
