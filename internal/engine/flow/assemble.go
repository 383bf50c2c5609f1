package flow

import (
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// An assembler makes one step.
type assembler struct {
	*cutter
	step *Step
}

// assemble returns the step for a target's first branch. If that has a chain of lookups, the step
// fills the first one's set. The others' are filled before, by a step each.
func (c *cutter) assemble(t *Target) *Step {
	top := t.Branches[0]
	a := assembler{c, &Step{Sets: make([]Set, Passing+1)}}
	spine, s := top.spine(), a.step
	chain := slices.DeleteFunc(slices.Clone(spine), func(n *Node) bool { return n.Join == nil || c.broadcasts(n) })
	for _, n := range chain[min(1, len(chain)):] {
		if !slices.Contains(c.Kept, n.Holding.Name) {
			s.Label = "hold"
			a.fill(n)
			for _, other := range chain {
				if slices.Contains(c.Kept, other.Holding.Name) {
					a.add(other)
				}
			}
			return s
		}
	}

	s.Schema, s.Size, s.Sorted, s.Spills = top.Schema, c.size(top), c.sorted(top), t.Spills
	if c.For != output {
		s.Spool, s.Into, s.Sorted = new(t.Sink), c.Tables+c.For, t.Sink.Ordered
	}
	switch source := spine[0]; {
	case source.Gather != nil:
		s.Label = source.traits().label
		a.fill(source)
		s.Load, s.Loaded = &plan.Load{Set: Own}, append([]plan.Operator{source.Gather.Operator}, a.operators(spine[1:])...)
	case len(chain) > 0:
		n, j := chain[0], chain[0].Join
		a.fill(n)
		after := a.operators(spine[slices.Index(spine, n)+1:])
		s.Label, s.Probe, s.Paired = "join", a.pipe(n.streamed()), slices.Concat(lookup(n, Own), after)
		s.Tally = [2]plan.Unpaired{j.tally(skew.Build), j.tally(skew.Probe)}
		// A shuffle may spread one key's build rows, and then no rank sees all of a row's partners.
		s.MayShuffle = len(chain) == 1 && (j.Condition == nil || !j.decides(skew.Probe))
		if alone := j.Alone[skew.Build]; alone.Any() {
			s.Load, s.Loaded = &plan.Load{Set: Own, Only: alone}, append([]plan.Operator{projection(n, skew.Build)}, after...)
		}
	default:
		if s.Label, s.Probe = "scan", a.pipe(top); t.Spills {
			s.Label = "spill"
		}
	}
	return s
}

// fill makes a node's set the step's own. It gets a new name, so that no worker takes an earlier try for it.
func (a *assembler) fill(n *Node) {
	a.name(n)
	build := a.pipe(n.held())
	a.step.Build, a.step.Sets[Own] = build, a.set(n)
}

// add adds a node's set to the step's.
func (a *assembler) add(n *Node) plan.SetID {
	if n.Holding.Name == 0 {
		a.name(n)
	}
	set := a.set(n)
	if a.broadcasts(n) {
		set.BroadcastPipe = a.pipe(n.held())
	}
	a.step.Sets = append(a.step.Sets, set)
	return plan.SetID(len(a.step.Sets) - 1)
}

func (a *assembler) set(n *Node) Set {
	size := a.size(n.held())
	set := plan.Set{Name: n.Holding.Name, Schema: n.held().Schema, Rows: size.Rows, RowBytes: size.RowBytes}
	if j := n.Join; j != nil {
		set.Key, set.Against, set.Held = j.Keys[skew.Build], n.keys(skew.Probe), j.Held
		set.KeepsNull, set.Combines = j.Alone[skew.Build].Unmatched, j.keysOnly()
		return Set{Set: set}
	}
	if set.Held = upTo(len(n.held().fields().Fields)); n.Gather != nil {
		set.Scale = n.Gather.Scale
	}
	return Set{Set: set}
}

func (a *assembler) pipe(top *Node) *Pipe {
	spine := top.spine()
	scan := *spine[0].Scan
	if span := scan.Span; span != nil {
		scan.Span = &split.Span{From: span.From, To: span.From + int64(a.size(spine[0]).Rows)}
	}
	return &Pipe{Scan: scan, Operators: a.operators(spine[1:]), Schema: top.Schema, Size: a.size(top)}
}

// operators returns those of some nodes of a spine, and adds their sets.
func (a *assembler) operators(nodes []*Node) (operators []plan.Operator) {
	for _, n := range nodes {
		if n.Join != nil {
			operators = append(operators, lookup(n, a.add(n))...)
			continue
		}
		o := *n.Map
		if o.Schema = n.Schema; n.held() != nil && o.Window != nil {
			o.Window = new(*o.Window)
			o.Window.Summaries = new(a.add(n))
		} else if n.held() != nil {
			o.Place = &plan.Order{Keys: o.Place.Keys, Samples: new(a.add(n))}
		}
		operators = append(operators, o)
	}
	return operators
}

// lookup returns the operators that make a join's rows of its probe rows.
func lookup(n *Node, set plan.SetID) []plan.Operator {
	j, found := n.Join, n.streamed().fields()
	if j.Pairs {
		found = found.Concat(n.held().fields().Select(j.Held...))
	}
	l := &plan.Lookup{Set: set, Key: j.Keys[skew.Probe], Condition: j.Condition, Pairs: j.Pairs, Alone: j.Alone[skew.Probe]}
	return []plan.Operator{{Schema: found.Marshal(), Lookup: l}, projection(n, skew.Probe)}
}

func projection(n *Node, side skew.Side) plan.Operator {
	return plan.Operator{Schema: n.Schema, Project: &plan.Project{Fields: n.Join.Fields[side]}}
}
