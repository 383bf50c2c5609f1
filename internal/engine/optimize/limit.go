package optimize

import (
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

func (o *optimizer) adoptLimit(b *sql.Limit, in *node) *node {
	n := over(sorting, in)
	n.order.Limit, n.offset = new(b.Offset+b.Rows), b.Offset
	return o.share(n, b.Origin, b.Columns())
}

// share has the copies of one origin share their rows, since each might pick others. A union
// of one input stands between them and the rest of the query, so that all copies stay alike.
func (o *optimizer) share(n *node, origin sql.Origin, columns []*expr.Expr) *node {
	if o.adopted[origin]++; o.copies[origin] < 2 {
		return n
	}
	n = o.unite([]*node{n}, [][]*expr.Expr{o.translateAll(columns)})
	n.shared = origin
	return o.extend(n, n.made, columns)
}

// limited returns the first rows of n, without the first offset of those. A sort does less if it knows the limit.
func limited(n *node, rows, offset int64) *node {
	if n.op == extending {
		n.inputs[0] = limited(n.inputs[0], rows, offset)
		return n
	}
	if n.op != sorting {
		n.readAtMost(rows)
		n = over(sorting, n)
	}
	if rows += n.offset; n.order.Limit == nil || rows < *n.order.Limit {
		n.order.Limit = &rows
	}
	n.offset = min(n.offset+offset, *n.order.Limit)
	return n
}

// readAtMost shortens the scans of which each row gives a row of n, since any so many of those will do.
func (n *node) readAtMost(rows int64) {
	switch scope, _ := n.together(); {
	case n.op == scanning && n.scan.Filter == nil:
		n.scan.Enough = rows
	case n.op == joining && n.kind == sql.Left:
		n.inputs[left].readAtMost(rows)
	case n.traits().keepsRows && scope == eachRow:
		for _, in := range n.inputs {
			in.readAtMost(rows)
		}
	}
}
