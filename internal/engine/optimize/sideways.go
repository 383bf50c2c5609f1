package optimize

import "lockstep/internal/engine/expr"

// A Source says that a join drops each row of a scan whose Value is not the Key of a row that passes another scan.
// If that one is small, a Survey can read it whole and rule out row groups by its keys. Each reads the fields of its own table.
type Source struct {
	Value, Key *expr.Expr
	From       *Scan
}

// mostSources bounds those of one scan.
const mostSources = 8

// ofScan returns a key if it is a column of a scan, or a cast of one, and otherwise nil. Nothing makes a value of a NULL with which a join has padded it.
func (o *optimizer) ofScan(key *expr.Expr) *expr.Expr {
	if c := uncast(key); isColumn(c) && o.columns[c.Index].maker.op == scanning && !key.MayFail() {
		return key
	}
	return nil
}

func uncast(e *expr.Expr) *expr.Expr {
	for e.Op == expr.OpCast {
		e = e.Args[0]
	}
	return e
}

// noteSources takes the hints that have reached a scan.
func (o *optimizer) noteSources(n *node, conditions []condition) {
	for _, c := range conditions {
		if c.among == nil || len(n.scan.Sources) == mostSources {
			continue
		}
		from := o.columns[uncast(c.among).Index].maker
		s := Source{Value: o.inline(n, c.Args[0].Args[0]), Key: o.inline(from, c.among), From: &from.scan.Scan}
		if t := s.Key.Type; isColumn(uncast(s.Value)) && isColumn(uncast(s.Key)) && (t.IsInteger() || t.Kind == expr.Date || t.Equal(expr.Type{Kind: expr.Varchar})) {
			n.scan.Sources = append(n.scan.Sources, s)
		}
	}
}
