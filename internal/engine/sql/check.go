package sql

import (
	"fmt"

	"lockstep/internal/engine/expr"
)

// checkTree panics if a node reads a column that its inputs lack, has a column twice, or lies below itself. Only a bug in the
// binder can cause that, and the later passes might answer from the wrong column.
func checkTree(root Node) {
	finished := map[Node]bool{}
	var visit func(Node)
	visit = func(node Node) {
		if done, seen := finished[node]; done {
			return
		} else if seen {
			panic(fmt.Sprintf("sql: a %T lies below itself", node))
		}
		finished[node] = false
		inputs, values := partsOf(node)
		for _, input := range inputs {
			visit(input)
		}
		if j, ok := node.(*Join); ok {
			checkReads(j, j.LeftKeys, j.Left)
			checkReads(j, j.RightKeys, j.Right)
		}
		if values != nil {
			checkReads(node, values, inputs...)
		}
		finished[node] = true
	}
	visit(root)
}

func checkReads(node Node, values []*expr.Expr, inputs ...Node) {
	has := map[int]bool{}
	for _, input := range inputs {
		for _, c := range input.Columns() {
			if has[c.Index] {
				panic(fmt.Sprintf("sql: a %T is given column %d twice", node, c.Index))
			}
			has[c.Index] = true
		}
	}
	for _, column := range (&expr.Expr{Args: values}).Columns() {
		if !has[column] {
			panic(fmt.Sprintf("sql: a %T reads column %d, which its input lacks", node, column))
		}
	}
}

// partsOf returns a node's inputs, and what it computes of their rows, other than the keys of a join.
func partsOf(node Node) (inputs []Node, values []*expr.Expr) {
	switch n := node.(type) {
	case *Filter:
		return []Node{n.Input}, []*expr.Expr{n.Condition}
	case *Project:
		return []Node{n.Input}, n.Values
	case *Join:
		return []Node{n.Left, n.Right}, n.Condition.Conjuncts()
	case *Aggregate:
		values = append(values, n.Groups...)
		for _, c := range n.Calls {
			values = append(values, c.Inputs()...)
		}
		return []Node{n.Input}, values
	case *Sort:
		return []Node{n.Input}, mapped(n.Keys, func(key SortKey) *expr.Expr { return key.Value })
	case *Unnest:
		return []Node{n.Input}, n.Lists
	case *Window:
		return []Node{n.Input}, n.Inputs()
	case *Distinct:
		return []Node{n.Input}, nil
	case *Limit:
		return []Node{n.Input}, nil
	case *Shared:
		return []Node{n.Input}, nil
	case *UnionAll:
		return n.Inputs, nil
	}
	return nil, nil
}
