package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
)

type operation int

const (
	scanning operation = iota
	filtering
	extending // adds columns to its input's
	joining
	grouping
	sorting // also a limit
	uniting
	listing // constants
	unnesting
	windowing
)

// A scope says which rows of its input a node must see together.
type scope int

const (
	eachRow   scope = iota + 1 // by itself
	equalKeys                  // as a grouping does
	allRows
)

// Traits are what the passes know of a kind of node. A new kind needs its traits, a case in adopt, and a function that lowers it.
type traits struct {
	// together also returns the keys, as the node's own columns. It decides which filters may pass: see passes.
	together func(n *node) (scope, []*expr.Expr)
	// push is pushThrough, unless the node has conditions or several inputs.
	push func(o *optimizer, n *node, conditions []condition) *node
	// rows estimates those of n. When it is called, n.rows is those of its inputs.
	rows  func(o *optimizer, n *node) float64
	lower func(o *optimizer, n *node, needed []int, padded bool) relation
	// summarizes says that it gives one row for those that it sees together, and none of their columns.
	summarizes bool
	// keepsRows says that each row of its inputs gives at least one, in no particular order.
	keepsRows bool
}

var traitsOf map[operation]*traits

func init() {
	byItself := func(*node) (scope, []*expr.Expr) { return eachRow, nil }
	asMany := func(_ *optimizer, n *node) float64 { return n.rows }
	traitsOf = map[operation]*traits{
		scanning: {
			together: byItself, push: (*optimizer).pushScan, lower: (*optimizer).lowerScan,
			rows: func(_ *optimizer, n *node) float64 { return n.scan.passing() },
		},
		filtering: {
			together: byItself, push: (*optimizer).pushFilter, lower: (*optimizer).lowerFilter,
			rows: func(_ *optimizer, n *node) float64 { return n.rows * unsampled },
		},
		extending: {together: byItself, push: (*optimizer).pushThrough, rows: asMany, lower: (*optimizer).lowerExtension, keepsRows: true},
		joining: {
			together: func(n *node) (scope, []*expr.Expr) { return equalKeys, slices.Concat(n.keys[:]...) },
			push:     (*optimizer).pushJoin, rows: (*optimizer).joinRows, lower: (*optimizer).lowerJoin,
		},
		grouping: {
			together: func(n *node) (scope, []*expr.Expr) { return byKeys(n.made) },
			push:     (*optimizer).pushThrough, rows: (*optimizer).groupRows, lower: (*optimizer).lowerGroups, summarizes: true,
		},
		sorting: {
			together: func(n *node) (scope, []*expr.Expr) { return allRowsIf(n.order.Limit != nil) },
			push:     (*optimizer).pushSort, rows: (*optimizer).sortRows, lower: (*optimizer).lowerSort,
		},
		listing: {
			together: byItself, lower: (*optimizer).lowerValues,
			push: func(_ *optimizer, n *node, conditions []condition) *node { return filtered(n, tested(conditions)) },
			rows: func(_ *optimizer, n *node) float64 { return float64(len(n.branches[0])) },
		},
		unnesting: {
			together: byItself, push: (*optimizer).pushUnnest, lower: (*optimizer).lowerUnnest,
			rows: func(o *optimizer, n *node) float64 { return n.rows * o.elements(n) },
		},
		windowing: {together: (*node).partitionKeys, push: (*optimizer).pushWindow, rows: (*optimizer).windowRows, lower: (*optimizer).lowerWindow},
		uniting: {
			together: func(n *node) (scope, []*expr.Expr) { return allRowsIf(n.shared != 0) },
			push:     (*optimizer).pushUnion, rows: asMany, lower: (*optimizer).lowerUnion, keepsRows: true,
		},
	}
}

func (n *node) traits() *traits { return traitsOf[n.op] }

func (n *node) together() (scope, []*expr.Expr) { return n.traits().together(n) }

func byKeys(keys []*expr.Expr) (scope, []*expr.Expr) {
	if len(keys) == 0 {
		return allRows, nil
	}
	return equalKeys, keys
}

func allRowsIf(needed bool) (scope, []*expr.Expr) {
	if needed {
		return allRows, nil
	}
	return eachRow, nil
}
