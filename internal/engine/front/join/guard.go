package join

import (
	"context"
	"fmt"
	"math/big"
	"strconv"

	"github.com/dustin/go-humanize"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
)

// A guard is what must be true of a join before it is committed. It goes by counts that every join keeps, and that are
// exact whatever the plan and the faults: the rows with and without a partner, and those written. See journal/guards.md.
type guard struct {
	How        Kind
	Expect     Expectation
	MinMatched float64
}

func (g guard) check() error {
	switch {
	case g.Expect != "" && g.Expect != ManyToOne:
		return fmt.Errorf("a join cannot be expected to be %q: use %s", g.Expect, ManyToOne)
	case !(g.MinMatched >= 0 && g.MinMatched <= 1):
		return fmt.Errorf("the part of the left rows that must have a partner is %g, and not from 0 to 1", g.MinMatched)
	}
	return nil
}

const aboutGuards = "Nothing was committed. To join other files, or with other flags, add --overwrite"

// checkGuard is for a join whose steps are all done.
func checkGuard(ctx context.Context, s *lockstep.Saved, c planner.Counts) error {
	var a Args
	if err := exactjson.Unmarshal(s.Args, &a); err != nil {
		return err
	}
	g, l := a.guard(), c.Left
	if surplus := c.Written - g.rowsOfManyToOne(l, c.Right); g.Expect == ManyToOne && surplus > 0 {
		found := fmt.Sprintf("%s of the left rows had more than one partner", humanize.Comma(surplus))
		if g.How.Pairs() {
			found = fmt.Sprintf("some left rows have more than one partner: there are %s pairs for the %s with any", humanize.Comma(l.Matched+surplus), humanize.Comma(l.Matched))
		}
		return fmt.Errorf("--expect is %s, but %s.%s %s", ManyToOne, found, repeatedKey(drawExamples(ctx, s)), aboutGuards)
	}
	if g.tooFew(l) {
		return fmt.Errorf("%s of the %s left rows have a partner, which is %.6g%%, and --min-matched is %.12g%%.%s %s", humanize.Comma(l.Matched), humanize.Comma(l.Rows()),
			100*float64(l.Matched)/float64(l.Rows()), 100*g.MinMatched, unlikeKeys(drawExamples(ctx, s)), aboutGuards)
	}
	return nil
}

// tooFew goes by MinMatched as it is written. In floats, 7% of 100 rows are more than 7.
func (g guard) tooFew(l plan.Outcomes) bool {
	least, _ := new(big.Rat).SetString(strconv.FormatFloat(g.MinMatched, 'g', -1, 64))
	return l.Rows() > 0 && big.NewRat(l.Matched, l.Rows()).Cmp(least) < 0
}

// rowsOfManyToOne returns how many the output has if no left row has two partners. Otherwise it has more.
func (g guard) rowsOfManyToOne(l, r plan.Outcomes) (rows int64) {
	if g.How != Anti {
		rows = l.Matched
	}
	for i, o := range [2]plan.Outcomes{left: l, right: r} {
		if g.How.Unpaired()[i].Unmatched {
			rows += o.Unmatched
		}
	}
	return rows
}

// withSurplus is for a semi or an anti join, which gives no more rows for a second partner.
// It adds the left rows that have one, so that the output is too long exactly if the guard must fail.
func withSurplus(join *flow.Node, l *layout, both *[2]operand) (*flow.Node, error) {
	r, keys := &both[right], len(both[right].Key)
	count, _ := expr.NewAggregate("count", nil, nil) // count(*) has nothing to refuse
	groups, types := &plan.Aggregate{Calls: []*expr.Aggregate{count}}, expr.TypesOf(r.schema)
	var fields []columnar.Field
	for i, field := range r.Key {
		f, t := r.schema.Fields[field], types[field]
		if leaf := &r.schema.Leaves[f.First]; leaf.Kind == columnar.Null {
			return join, nil
		} else if !expr.ComparesAsStored(t, leaf, leaf) {
			return nil, fmt.Errorf("--expect cannot count the partners in a semi or anti join on %q, which is %s: use an inner or a left join", f.Name, f.Type)
		}
		groups.Groups, fields = append(groups.Groups, expr.Column(field, t)), append(fields, t.Field(strconv.Itoa(i)))
	}
	one, _ := expr.Number("1")
	several, err := expr.Call(expr.OpGreater, expr.Column(keys, count.Type), one)
	in, schema := r.node(), columnar.SchemaOf(append(fields, count.Type.Field("rows"))...).Marshal()
	counted := &flow.Node{Schema: schema, Size: in.Size, Inputs: []*flow.Node{in}, Aggregate: groups}
	repeated := &flow.Node{Schema: schema, Size: flow.Size{RowBytes: in.RowBytes}, Inputs: []*flow.Node{counted}, Map: &plan.Operator{Filter: several}}
	semi := &flow.Join{Keys: [2][]int{skew.Build: upTo(keys), skew.Probe: both[left].Key}, Alone: [2]plan.Unpaired{skew.Probe: {Matched: true}}}
	for _, from := range l.origins {
		semi.Fields[skew.Probe] = append(semi.Fields[skew.Probe], from[left])
	}
	surplus := &flow.Node{Schema: join.Schema, Size: flow.Size{RowBytes: join.RowBytes}, Inputs: []*flow.Node{skew.Build: repeated, skew.Probe: both[left].node()}, Join: semi}
	return &flow.Node{Schema: join.Schema, Size: join.Size, Inputs: []*flow.Node{surplus, join}, Union: true}, err
}
