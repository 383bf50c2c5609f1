package expr

import "lockstep/internal/data/columnar"

// JoinKeys takes the two operands of an equality. It returns values that package key finds equal just where
// that is true. stored returns the first leaf of a column that the first or the second operand reads.
func JoinKeys(operands [2]*Expr, stored func(operand, column int) *columnar.Leaf) (keys [2]*Expr, err error) {
	var leaves [2]*columnar.Leaf
	for i, e := range operands {
		if keys[i] = withoutWidening(e); keys[i].Op == OpColumn {
			leaves[i] = stored(i, keys[i].Index)
		} else {
			leaves[i] = &columnar.SchemaOf(keys[i].Type.Field("key")).Leaves[0]
		}
	}
	for i := 0; i < len(keys) && err == nil && !ComparesAsStored(operands[0].Type, leaves[0], leaves[1]); i++ {
		keys[i], err = KeyOf(operands[i])
	}
	return keys, err
}

// withoutWidening leaves out a cast that changes no value, since package key compares integers and decimals by value.
func withoutWidening(e *Expr) *Expr {
	if e.Op == OpCast && e.Type.Kind.isExact() && e.Args[0].Type.Kind.isExact() && e.Type.Scale >= e.Args[0].Type.Scale && !e.MayFail() {
		return e.Args[0]
	}
	return e
}

// ComparesAsStored reports whether package key finds the values of two leaves equal just where DuckDB does, if that compares them as some type.
func ComparesAsStored(t Type, a, b *columnar.Leaf) bool {
	switch t.Kind {
	case Boolean, Varchar, Blob, UUID, Date, Time, TimeNS:
		return true
	case Timestamp, TimestampNS, TimestampTZ, TimestampTZNS: // DuckDB drops the nanoseconds of an INT96.
		return a.Kind == columnar.Timestamp && b.Kind == columnar.Timestamp && a.UTC == b.UTC
	}
	return t.Kind.isExact()
}
