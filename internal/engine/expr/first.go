package expr

import (
	"errors"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// pickingAggregates returns those whose result is the value of one row.
func pickingAggregates() []aggregate {
	bind := func(a *Aggregate) error {
		a.Type = a.Args[0].Type
		return nil
	}
	byValue := func(name Op, descending bool, about string, aliases ...Op) aggregate {
		return aggregate{
			Entry: Entry{Name: name, Aliases: aliases, Usage: string(name) + "(x, by)", About: about, Meaning: Expands}, values: 2,
			expand: func(a *Aggregate) error {
				by := a.Args[1]
				known := IsKnown(by)
				a.Op, a.Args, a.Filter = "any_value", a.Args[:1], And(append(a.Filter.Conjuncts(), known)...)
				a.Order = append([]SortKey{{Value: by, Descending: descending}}, a.Order...)
				return checkOrdered(by)
			},
		}
	}
	return []aggregate{
		{
			Entry:  Entry{Name: "any_value", Usage: "any_value(x [ORDER BY ...])", About: "The first that is not NULL. Without an order, the least", Meaning: PicksOne},
			values: 1, bind: bind, sorts: true, states: "any_value", size: OneRowState, rollup: "any_value",
			start: func(a *Aggregate) (accumulator, Type) {
				if a.Order == nil && a.Type.Ordered() && a.Type.IsExact() {
					return keeping(-1)(a)
				}
				return newFirsts(a, true), Type{Kind: Blob}
			},
		},
		{
			Entry:  Entry{Name: "first", Usage: "first(x ORDER BY ...)", About: "It may be NULL", Meaning: PicksOne},
			values: 1, sorts: true, states: "first", size: OneRowState,
			start: func(a *Aggregate) (accumulator, Type) { return newFirsts(a, false), Type{Kind: Blob} },
			bind: func(a *Aggregate) error {
				if a.Order == nil {
					return errors.New("a table's rows have no order: write first(x ORDER BY y) or last(x ORDER BY y), or any_value(x)")
				}
				return bind(a)
			},
		},
		{
			Entry: Entry{Name: "last", Usage: "last(x ORDER BY ...)", Meaning: Expands}, values: 1,
			expand: func(a *Aggregate) error {
				a.Op, a.Order = "first", slices.Clone(a.Order)
				for i, key := range a.Order {
					a.Order[i] = SortKey{key.Value, !key.Descending, !key.NullsFirst}
				}
				return nil
			},
		},
		byValue("arg_min", false, "`x` in the row with the least `by`, of those in which neither is NULL", "argmin", "min_by"),
		byValue("arg_max", true, "", "argmax", "max_by"),
	}
}

// firsts keeps the least record of each group.
type firsts struct {
	recorder
	least *extremes
	// If the first key FitsWord, leaders has its best value in each group. A row that is behind that needs no record.
	leaders byGroup[uint64]

	records, values *vector
	ranks           []uint64
	groups          []int32
}

func newFirsts(a *Aggregate, skipsNull bool) *firsts {
	blob := Type{Kind: Blob}
	return &firsts{recorder: recorder{a.Order, a.Type, skipsNull}, least: &extremes{better: -1, kept: newVector(blob), t: blob}, records: newVector(blob), values: newVector(a.Type)}
}

func (a *firsts) resize(groups int) {
	a.least.resize(groups)
	a.leaders.resize(groups)
}

func (a *firsts) size() int { return a.least.size() + a.leaders.size() }

// rank returns a number for each row, which is not less for one that comes earlier.
func (a *firsts) rank(keys []*vector, n int) []uint64 {
	ranks := mem.Resize(&a.ranks, n)
	if len(keys) == 0 || !a.order[0].Value.Type.FitsWord() {
		clear(ranks)
		return ranks
	}
	key, flip := keys[0], ^uint64(1<<63)^-uint64(mem.Bit(a.order[0].Descending))
	for i, x := range key.ints[:n] {
		if key.kind.isFloat() {
			x = comparisonKey(key.floats()[i])
		}
		ranks[i] = uint64(x) ^ flip
	}
	for i, null := range key.null {
		if null != 0 {
			ranks[i] = -uint64(mem.Bit(a.order[0].NullsFirst))
		}
	}
	return ranks
}

func (a *firsts) update(tuple *vector, groups []int32) {
	values, keys := a.parts(tuple)
	ranks, leaders := a.rank(keys, len(groups)), a.leaders.states
	for i, g := range groups {
		if ranks[i] > leaders[g] && !(a.skipsNull && values.isNull(i)) {
			leaders[g] = ranks[i]
		}
	}
	records := a.records
	records.clear()
	a.groups = a.groups[:0]
	for i, g := range groups {
		if ranks[i] == leaders[g] && !(a.skipsNull && values.isNull(i)) {
			records.starts, records.data = append(records.starts, len(records.data)), a.append(records.data, values, keys, i)
			records.ends, records.n, a.groups = append(records.ends, len(records.data)), records.n+1, append(a.groups, g)
		}
	}
	a.least.update(records, a.groups)
}

func (a *firsts) absorb(into, from []int32)           { a.least.absorb(into, from) }
func (a *firsts) merge(v *vector, groups []int32)     { a.least.merge(v, groups) }
func (a *firsts) partial(out *vector, groups []int32) { a.least.partial(out, groups) }

func (a *firsts) finish(out *vector, groups []int32) {
	a.values.clear()
	for _, g := range groups {
		if place := int(a.least.states[g]); place == 0 {
			a.values.appendNull()
		} else {
			a.values.appendFrom(valueOf(a.least.kept.bytes(place)))
		}
	}
	out.pick(a.values, All(len(groups)))
}
