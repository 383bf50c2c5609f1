package flow

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// This file has two slow ways to a query's rows: straight from its tree, and by its steps, in a memory that is counted.
// Every condition is a < b, every aggregate counts rows by one field, and every sort is by all fields.

type row = []int64

const (
	null     = math.MinInt64
	rowBytes = 32
)

func less(e *expr.Expr, r row) bool {
	return e == nil || r[e.Args[0].Index] != null && r[e.Args[0].Index] < r[e.Args[1].Index]
}

func pick(r row, fields []int) (picked row) {
	for _, f := range fields {
		if picked = append(picked, null); f != plan.Null {
			picked[len(picked)-1] = r[f]
		}
	}
	return picked
}

func hash(v int64, seed uint64) uint64 {
	h := (uint64(v) ^ seed) * 0xff51afd7ed558ccd
	return (h ^ h>>29) * 0xc4ceb9fe1a85ec53
}

// match returns what a lookup gives, and which rows of each side have a partner.
func match(l *plan.Lookup, set *plan.Set, build, probe []row) (out []row, matched [2][]bool) {
	matched = [2][]bool{make([]bool, len(build)), make([]bool, len(probe))}
	for i, p := range probe {
		for k, b := range build {
			if p[l.Key[0]] == null || p[l.Key[0]] != b[set.Key[0]] {
				continue
			}
			if pair := slices.Concat(p, pick(b, set.Held)); less(l.Condition, pair) {
				if matched[skew.Build][k], matched[skew.Probe][i] = true, true; l.Pairs {
					out = append(out, pair)
				}
			}
		}
		if !l.Alone.Include(matched[skew.Probe][i]) {
			continue
		}
		if l.Pairs {
			p = slices.Concat(p, slices.Repeat(row{null}, len(set.Held)))
		}
		out = append(out, p)
	}
	return out, matched
}

func alone(build []row, matched []bool, only plan.Unpaired, held []int) (out []row) {
	for k, b := range build {
		if only.Include(matched[k]) {
			out = append(out, pick(b, held))
		}
	}
	return out
}

type model struct {
	tables   [][]row
	spools   map[[2]int][]row
	outcomes [2]plan.Outcomes
	room     Room
	step     *Step
	sets     [][]row
	kept     map[int][]row
	flags    []bool
	output   []row
}

func (m *model) count(matched [2][]bool, tally [2]plan.Unpaired) {
	for side := range matched {
		for _, is := range matched[side] {
			if tally[side].Include(is) {
				m.outcomes[side].Count(is, 1)
			}
		}
	}
}

func (m *model) direct(n *Node) (out []row) {
	var in [][]row
	for _, input := range n.Inputs {
		in = append(in, m.direct(input))
	}
	switch j := n.Join; {
	case n.Scan != nil:
		return m.tables[n.Scan.Table]
	case n.Map != nil:
		return m.apply(in[0], *n.Map)
	case n.Aggregate != nil:
		return m.apply(in[0], plan.Operator{Combine: n.Aggregate}, plan.Operator{Merge: n.Aggregate})
	case n.Sort != nil:
		return m.apply(in[0], plan.Operator{Top: n.Sort})
	case j != nil:
		l := &plan.Lookup{Key: j.Keys[skew.Probe], Condition: j.Condition, Pairs: j.Pairs, Alone: j.Alone[skew.Probe]}
		found, matched := match(l, &plan.Set{Key: j.Keys[skew.Build], Held: j.Held}, in[0], in[1])
		if j.Counted {
			m.count(matched, [2]plan.Unpaired{everyRow, everyRow})
		}
		return slices.Concat(m.apply(found, projection(n, skew.Probe)), m.apply(alone(in[0], matched[0], j.Alone[0], j.Held), projection(n, skew.Build)))
	}
	return slices.Concat(in...)
}

func (m *model) apply(rows []row, operators ...plan.Operator) []row {
	for _, o := range operators {
		var out []row
		switch {
		case o.Lookup != nil:
			var matched [2][]bool
			if out, matched = match(o.Lookup, &m.step.Sets[o.Lookup.Set].Set, m.sets[o.Lookup.Set], rows); o.Lookup.Set == Own {
				m.count(matched, m.step.Tally)
				m.flags = matched[skew.Build]
			}
		case o.Top != nil:
			if out = slices.Clone(rows); o.Top.Keys != nil {
				slices.SortFunc(out, slices.Compare)
			}
			if o.Top.Limit != nil {
				out = out[:min(int(*o.Top.Limit), len(out))]
			}
		case o.Sort != nil:
			scale := m.step.Sets[Own].Scale
			for _, r := range slices.SortedFunc(slices.Values(rows), func(a, b row) int {
				return cmp.Or(cmp.Compare(uint64(a[len(a)-1])*scale, uint64(b[len(b)-1])*scale), slices.Compare(a, b))
			}) {
				if o.Sort.Limit == nil || len(out) < int(*o.Sort.Limit) || r[len(r)-1] != 0 { // A limit is of one bucket.
					out = append(out, r[:len(r)-1])
				}
			}
		default:
			for i, r := range rows {
				out = m.applyTo(out, &o, i, r)
			}
		}
		rows = out
	}
	return rows
}

func (m *model) applyTo(out []row, o *plan.Operator, i int, r row) []row {
	switch {
	case o.Project != nil:
		return append(out, pick(r, o.Project.Fields))
	case o.Filter != nil && less(o.Filter, r), o.Sample != nil && int64(i)%o.Sample.Every == 0:
		return append(out, r)
	case o.Combine != nil, o.Merge != nil:
		if o.Combine != nil {
			group := r[o.Combine.Groups[0].Index]
			r = row{group, 1, int64(hash(group, 1))}
		} else {
			r = slices.Clone(r[:2])
		}
		at := slices.IndexFunc(out, func(g row) bool { return g[0] == r[0] })
		if at < 0 {
			return append(out, r)
		}
		out[at][1] += r[1]
	case o.Place != nil && o.Place.Samples == nil:
		return append(out, slices.Concat(r, row{0}))
	case o.Place != nil:
		samples := m.sets[*o.Place.Samples]
		if i == 0 {
			slices.SortFunc(samples, slices.Compare)
		}
		from, _ := slices.BinarySearchFunc(samples, r, slices.Compare)
		to := sort.Search(len(samples), func(k int) bool { return slices.Compare(samples[k], r) > 0 })
		unit := math.MaxUint64 / uint64(len(samples)+1)
		return append(out, slices.Concat(r, row{int64(uint64(from)*unit + hash(int64(i), 2)%max(uint64(to-from)*unit, 1))}))
	}
	return out
}

func (m *model) pipe(p *Pipe) []row {
	rows := m.spools[[2]int{p.Scan.Table, p.Scan.Part}]
	if p.Scan.Table < len(m.tables) {
		rows = m.tables[p.Scan.Table]
	} else if span := p.Scan.Span; span != nil {
		rows = rows[span.From:span.To:len(rows)]
	}
	return m.apply(slices.Clone(rows), p.Operators...)
}

// do does a step, unless its sets do not fit. A key's rows are all at one rank.
func (m *model) do(s *Step) ([]Size, *Shortage) {
	m.step, m.sets = s, make([][]row, len(s.Sets))
	used, kept := make([]float64, m.room.Ranks), map[int][]row{}
	for _, id := range append(upTo(len(s.Sets))[Passing+1:], int(Own)) {
		set := &s.Sets[id]
		switch {
		case set.BroadcastPipe != nil:
			m.sets[id] = m.pipe(set.BroadcastPipe)
		case id > 0:
			m.sets[id] = m.kept[set.Name]
		case s.Build != nil:
			m.sets[id] = m.pipe(s.Build)
		}
		kept[set.Name] = m.sets[id]
		for _, r := range m.sets[id] {
			for rank := range used {
				if set.Scale != 0 && rank == place.BucketOf(uint64(r[len(r)-1])*set.Scale, len(used)) ||
					set.Key != nil && (set.BroadcastPipe != nil || rank == place.BucketOf(hash(r[set.Key[0]], 0), len(used))) {
					used[rank] += plan.Footprint(1, rowBytes)
				}
			}
		}
		if slices.Max(used) > m.room.Bytes {
			return nil, &Shortage{Set: plan.SetID(id)}
		}
	}
	m.kept = kept
	var rows []row
	if s.Probe != nil {
		rows = m.apply(m.pipe(s.Probe), s.Paired...)
	}
	if loaded := m.sets[Own]; s.Load != nil {
		if s.Load.Only.Any() {
			loaded = alone(loaded, m.flags, s.Load.Only, s.Sets[Own].Held)
		}
		rows = append(rows, m.apply(loaded, s.Loaded...)...)
	}
	if !s.Sorted {
		slices.Reverse(rows)
	}
	if s.Spool == nil {
		m.output = append(m.output, rows...)
		return nil, nil
	}
	made := make([]Size, max(s.Spool.Parts, 1))
	for _, r := range rows {
		h := uint64(r[len(r)-1]) * s.Spool.Scale
		if s.Spool.Key != nil {
			h = hash(r[s.Spool.Key[0]], s.Spool.Seed)
		}
		part := place.BucketOf(h, len(made))
		m.spools[[2]int{s.Into, part}] = append(m.spools[[2]int{s.Into, part}], r)
		made[part] = Size{made[part].Rows + 1, rowBytes}
	}
	return made, nil
}

// runnable checks what the workers need of a step.
func runnable(s *Step) error {
	asks := func(operators []plan.Operator) bool {
		return slices.ContainsFunc(operators, func(o plan.Operator) bool {
			return o.Lookup != nil && o.Lookup.Set != Own && s.Sets[o.Lookup.Set].BroadcastPipe == nil
		})
	}
	for _, set := range s.Sets {
		if set.BroadcastPipe != nil && asks(set.BroadcastPipe.Operators) {
			return fmt.Errorf("the broadcast %d asks other ranks", set.Name)
		}
	}
	if s.Build != nil && asks(s.Build.Operators) || s.Probe != nil && asks(s.Probe.Operators) || asks(s.Loaded) || asks(s.Paired) && (s.MayShuffle || s.Tally[skew.Build].Any()) {
		return fmt.Errorf("a %s asks other ranks where it may not", s.Label)
	}
	return nil
}
